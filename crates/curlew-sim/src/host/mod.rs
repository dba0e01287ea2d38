//! A server machine and the life of its process. It does for the simulator what `curlew-node` does
//! with real threads, sockets and files.

mod gateway;
mod observer;
mod origin;
mod replica;
mod threads;

use std::fmt::Write;
use std::time::Duration;

use curlew_consensus::{Membership, Status};
use curlew_protocol::link::Role;
use curlew_replica::{DriverInput, Now, Output, RouterInput};
use curlew_storage::MemoryDisk;
use curlew_types::{ClusterVersion, NodeName, Release, VersionRange};
use rand::Rng;

pub(crate) use self::gateway::{Gateway, SECRET, SocketAddress, SocketOwner};
pub(crate) use self::observer::Observations;
pub(crate) use self::origin::ReceivedRequests;
pub(crate) use self::replica::Replica;
use self::threads::Thread;
pub(crate) use self::threads::ThreadKind;
use crate::coverage::{Fault, Path};
use crate::random::{Draw, Random};
use crate::world::{HostId, World, trace};

/// The most that a correct clock is off by.
pub(crate) const MAX_CLOCK_ERROR_MS: i64 = 20;
/// How long a stopping process waits for a successor, and then for its clients to leave.
const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_secs(5);

/// A machine that runs a node or a standalone gateway.
pub(crate) struct Server {
    pub name: NodeName,
    /// The release that a node reports, from its next start on.
    pub release: Release,
    /// A standalone gateway's stays empty.
    pub disk: MemoryDisk,
    pub clock_error_ms: i64,
    pub process: Option<Process>,
    /// The fault that crashes the node when it next reaches that fault's situation.
    pub crash_trigger: Option<Fault>,
    /// Whether an injected disk fault may stop the process with an error.
    pub expects_disk_error: bool,
    /// Whether a checkpoint file was corrupted while the process ran.
    pub expects_checkpoint_error: bool,
    /// The faults that keep the disk full.
    pub full_disk_count: u32,
    /// When the last of them ends.
    pub disk_full_until: Duration,
    /// Whether its `--peers` lists only itself.
    pub is_sole_peer: bool,
    /// Whether it runs a second cluster with the same secret. The checker does not see that cluster's log, so it
    /// refuses any answer or event that comes from there.
    pub is_foreign: bool,
    is_node: bool,
}

pub(crate) struct Process {
    pub id: u64,
    pub started_at: Duration,
    pub gateway: Gateway,
    pub replica: Option<Replica>,
    /// When the last pause, stall or slowdown of any of its threads ends.
    pub disturbed_until: Duration,
    /// When the series of overlapping faults that ends at `disturbed_until` began.
    pub disturbed_since: Duration,
    pub is_shutting_down: bool,
    threads: [Thread; ThreadKind::ALL.len()],
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    /// Its sockets close, and its unsynced writes stay in the page cache.
    Kill,
    /// Its peers hear nothing, and its unsynced writes are lost or torn.
    PowerLoss,
}

impl Server {
    pub fn new(host: HostId, is_node: bool, random: &mut Random) -> Self {
        Self {
            release: Release {
                versions: VersionRange::from_version(ClusterVersion::LATEST),
                ..Release::get_current()
            },
            name: format!("{}{host}", if is_node { "n" } else { "g" }).into(),
            disk: MemoryDisk::new(random.random()),
            clock_error_ms: random.random_range(-MAX_CLOCK_ERROR_MS..=MAX_CLOCK_ERROR_MS),
            process: None,
            crash_trigger: None,
            expects_disk_error: false,
            expects_checkpoint_error: false,
            full_disk_count: 0,
            disk_full_until: Duration::ZERO,
            is_sole_peer: false,
            is_foreign: false,
            is_node,
        }
    }

    pub fn get_replica(&self) -> Option<&Replica> {
        self.process.as_ref()?.replica.as_ref()
    }

    pub fn get_replica_mut(&mut self) -> Option<&mut Replica> {
        self.process.as_mut()?.replica.as_mut()
    }

    /// Returns the last status that the node's driver reported.
    pub fn get_status(&self) -> Option<&Status> {
        self.get_replica()?.observations.status.as_ref()
    }

    /// Returns whether the node last told its gateways that it is ready.
    pub fn is_ready(&self) -> bool {
        self.get_replica().is_some_and(|replica| replica.observations.is_ready)
    }
}

/// Returns the host with this name, which is also its address.
pub(crate) fn parse_host(name: &str) -> HostId {
    name[1..].parse().expect("a server's name ends with its host id")
}

pub(crate) fn list_members(membership: &Membership) -> impl Iterator<Item = HostId> {
    membership.get_members().map(|member| parse_host(member.name))
}

impl World {
    /// Returns the process of `host`, unless another has replaced the one with `process_id`.
    pub fn find_process(&mut self, host: HostId, process_id: u64) -> Option<&mut Process> {
        self.servers[host].process.as_mut().filter(|process| process.id == process_id)
    }

    /// Returns the node that leads in the highest term.
    pub fn find_leader(&self) -> Option<HostId> {
        let get_term = |host: HostId| {
            self.servers[host]
                .get_status()
                .filter(|status| status.role == Role::Leader)
                .map(|status| status.term)
        };
        self.get_nodes()
            .filter(|&host| !self.servers[host].is_foreign)
            .filter_map(|host| Some((get_term(host)?, host)))
            .max()
            .map(|(_, host)| host)
    }

    pub fn read_clocks(&self, host: HostId) -> Now {
        let server = &self.servers[host];
        let started_at = server.process.as_ref().map_or(self.now, |process| process.started_at);
        let wall_ms = self.get_time_ms().saturating_add_signed(server.clock_error_ms);
        Now { monotonic: self.now - started_at, wall_ms }
    }

    /// Starts the process of `host`, unless it is running.
    pub fn start_process(&mut self, host: HostId) {
        if self.servers[host].process.is_some() {
            return;
        }
        trace!(self, "{} starts", self.servers[host].name);
        let (id, is_node) = (self.allocate_id(), self.servers[host].is_node);
        self.servers[host].process = Some(Process {
            id,
            started_at: self.now,
            gateway: self.create_gateway(host, is_node),
            replica: is_node.then(|| self.create_replica(host)),
            disturbed_until: self.now,
            disturbed_since: self.now,
            is_shutting_down: false,
            threads: Default::default(),
        });
        self.wake_thread(host, ThreadKind::Gateway);
        if is_node {
            self.wake_thread(host, ThreadKind::Router);
            let read_duration = self.random.draw_millis(1, 50);
            self.schedule_after(read_duration, move |world| {
                if world.find_process(host, id).is_some() {
                    world.boot_replica(host);
                }
            });
        }
    }

    /// Ends the process of `host`. A power loss affects the disk even if no process is running.
    pub fn stop_process(&mut self, host: HostId, exit: Exit) {
        trace!(self, "{} stops: {exit:?}", self.servers[host].name);
        let server = &mut self.servers[host];
        (server.expects_disk_error, server.expects_checkpoint_error) = (false, false);
        match exit {
            Exit::Kill => server.disk.restart_process(),
            Exit::PowerLoss => server.disk.crash(),
        }
        let Some(process) = server.process.take().filter(|_| exit == Exit::Kill) else { return };
        self.close_gateway_sockets(host, process.gateway);
        let Some(replica) = process.replica else { return };
        replica.links.into_values().for_each(|link| self.close_link_at_gateway(host, link));
        for peer in self.get_nodes().filter(|peer| *peer != host) {
            let input = DriverInput::PeerDisconnected(self.servers[host].name.clone());
            self.send_on_stream(host, peer, move |world| {
                world.deliver_from_peer(peer, Output::Driver(input))
            });
        }
    }

    /// Ends the process of `host`, and starts it again after `downtime`.
    pub fn restart_process(&mut self, host: HostId, exit: Exit, downtime: Duration) {
        self.stop_process(host, exit);
        self.undo_after(downtime, move |world| world.start_process(host));
    }

    fn restart_soon(&mut self, host: HostId, exit: Exit) {
        let downtime = self.random.draw_millis(5, 1000);
        self.restart_process(host, exit, downtime);
    }

    /// Does what SIGTERM does, and then restarts the process.
    pub fn begin_shutdown(&mut self, host: HostId) {
        let Some(process) = self.servers[host].process.as_mut().filter(|process| !process.is_shutting_down)
        else {
            return;
        };
        process.is_shutting_down = true;
        let process_id = process.id;
        let was_leader = self.find_leader() == Some(host);
        self.deliver_input(host, Output::Router(RouterInput::BeginShutdown));
        self.continue_shutdown(host, process_id, self.now + SHUTDOWN_STEP_TIMEOUT, was_leader);
    }

    fn continue_shutdown(&mut self, host: HostId, process_id: u64, deadline: Duration, was_leader: bool) {
        let is_overdue = self.now >= deadline;
        let Some(process) = self.find_process(host, process_id) else { return };
        if !is_overdue
            && process.replica.as_ref().is_some_and(|replica| !replica.observations.is_ready_to_exit)
        {
            return self.undo_after(Duration::from_millis(5), move |world| {
                world.continue_shutdown(host, process_id, deadline, was_leader);
            });
        }
        let has_successor = self.find_leader().is_some_and(|leader| leader != host);
        self.checker.coverage.record_if(was_leader && has_successor, Path::HandoverAtShutdown);
        self.push_gateway_input(host, |gateway, now| gateway.core.begin_drain(now));
        self.exit_when_drained(host, process_id, self.now + SHUTDOWN_STEP_TIMEOUT);
    }

    fn exit_when_drained(&mut self, host: HostId, process_id: u64, deadline: Duration) {
        self.undo_after(Duration::from_millis(20), move |world| {
            let is_overdue = world.now >= deadline;
            match world.find_process(host, process_id) {
                Some(process) if is_overdue || process.gateway.core.is_idle() => {
                    world.restart_soon(host, Exit::Kill)
                }
                Some(_) => world.exit_when_drained(host, process_id, deadline),
                None => {}
            }
        });
    }

    /// Returns one line for each server, for the message of a failure.
    pub fn describe_servers(&self) -> String {
        let mut text = String::new();
        for server in &self.servers {
            let Some(process) = &server.process else { continue };
            let status = process.gateway.core.get_status(self.now - process.started_at);
            let (role, term, seq, detail) = (status.role, status.term, status.applied_seq, status.detail);
            let (name, epoch) = (&server.name, status.epoch);
            writeln!(text, "  {name}: {role:?}, term {term}, epoch {epoch}, seq {seq}, {detail:?}")
                .expect("a String accepts every write");
        }
        text
    }
}
