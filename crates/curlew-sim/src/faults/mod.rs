//! Injects the faults that a run's configuration enables, and undoes each after a random time.

mod damage;
mod overload;
mod recovery_steps;
mod split;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_protocol::admin::AdminRequest;
use curlew_storage::DiskImage;
use curlew_types::ErrorOutcome;
use rand::Rng;

pub(crate) use self::recovery_steps::RecoveryStep;
use self::recovery_steps::StepFaults;
use self::split::Split;
use crate::application::REFERENCE_VERSION;
use crate::coverage::Fault;
use crate::host::{Exit, ThreadKind};
use crate::network::{Closure, Disturbance, LongDistance, list_routes, list_routes_between};
use crate::random::Draw;
use crate::world::{HostId, World, trace};

pub(crate) struct FaultState {
    /// The nodes that the operator has made voting members.
    pub members: Vec<HostId>,
    /// The spare node, if it is a replica.
    pub replica: Option<HostId>,
    /// The faults that are not yet undone.
    pub active_count: usize,
    /// The target of each run of `curlew leader transfer` that may still take effect.
    pub transfer_targets: Vec<HostId>,
    /// Since when each node has lacked data that it once confirmed, or has not yet got it.
    damaged_since: BTreeMap<HostId, Duration>,
    /// An old copy of each node's files.
    pub images: BTreeMap<HostId, DiskImage>,
    /// The node that the operator is adding or removing.
    changing_member: Option<HostId>,
    /// The earlier values of `members`. A forced recovery may return to one of them.
    member_sets: BTreeSet<BTreeSet<HostId>>,
    /// Whether a majority was wiped, and has not yet recovered.
    is_recovering: bool,
    /// Whether the operator waits for the result of `curlew member readmit`.
    is_readmitting: bool,
    /// Whether the fault model allows no other fault until the damaged nodes have recovered.
    is_exclusive: bool,
    /// Whether the run has had its flood of calls, which costs as much as the rest of its load.
    has_flooded: bool,
    /// The one node whose clock may be wrong.
    wrong_clock_host: Option<HostId>,
    split: Split,
    steps: StepFaults,
}

impl FaultState {
    pub fn new(member_count: usize) -> Self {
        Self {
            members: (0..member_count).collect(),
            replica: None,
            active_count: 0,
            transfer_targets: Vec::new(),
            damaged_since: BTreeMap::new(),
            images: BTreeMap::new(),
            changing_member: None,
            member_sets: BTreeSet::new(),
            is_recovering: false,
            is_readmitting: false,
            is_exclusive: false,
            has_flooded: false,
            wrong_clock_host: None,
            split: Split::default(),
            steps: StepFaults::default(),
        }
    }

    /// Returns the voting members and the replica.
    pub fn list_serving_nodes(&self) -> Vec<HostId> {
        self.members.iter().copied().chain(self.replica).collect()
    }

    pub fn has_damage(&self) -> bool {
        !self.damaged_since.is_empty()
    }

    #[cfg(test)]
    pub fn record_damage(&mut self, host: HostId, now: Duration) {
        self.damaged_since.insert(host, now);
    }

    pub fn is_damaged_after(&self, host: HostId, time: Duration) -> bool {
        self.damaged_since.get(&host).is_some_and(|damaged_at| *damaged_at > time)
    }

    pub fn is_damaged(&self, host: HostId) -> bool {
        self.damaged_since.contains_key(&host)
    }
}

impl World {
    /// Counts a fault as active until `undo` has run after `duration`.
    pub fn undo_after(&mut self, duration: Duration, undo: impl FnOnce(&mut Self) + 'static) {
        self.faults.active_count += 1;
        self.schedule_after(duration, move |world| {
            world.faults.active_count -= 1;
            undo(world);
        });
    }

    pub fn are_members_ready(&self) -> bool {
        self.faults.members.iter().all(|&host| self.servers[host].is_ready())
    }

    /// Injects faults at random intervals until the time `end`.
    pub fn inject_faults_until(&mut self, end: Duration) {
        let gap = self.random.draw_millis(self.config.max_fault_gap_ms / 32, self.config.max_fault_gap_ms);
        if self.config.faults.is_empty() || self.now + gap >= end {
            return;
        }
        self.schedule_after(gap, move |world| {
            world.inject_random_fault();
            world.inject_faults_until(end);
        });
    }

    fn inject_random_fault(&mut self) {
        if self.faults.is_exclusive || self.config.faults.is_empty() {
            return;
        }
        let fault = self.random.draw_item(&self.config.faults);
        let member = self.random.draw_item(&self.faults.list_serving_nodes());
        let node = self.find_leader().filter(|_| self.random.random_bool(0.4)).unwrap_or(member);
        // Some last longer than the quarantine, and than the wait for a silent link.
        let max_duration_ms = if self.random.random_bool(0.15) { 4500 } else { 1800 };
        let duration = self.random.draw_millis(max_duration_ms / 32, max_duration_ms);
        trace!(self, "FAULT {fault:?} around n{node} for {duration:?}");
        if self.inject_fault(fault, node, duration) {
            self.checker.coverage.record_fault(fault);
        }
    }

    /// Returns whether the fault has happened. One that is armed is counted when it fires.
    fn inject_fault(&mut self, fault: Fault, node: HostId, duration: Duration) -> bool {
        let endpoints = self.list_endpoints();
        let server = if self.random.random_bool(0.25) { self.random.draw_item(&endpoints) } else { node };
        match fault {
            Fault::Kill => self.restart_process(server, Exit::Kill, duration),
            Fault::PowerLoss => self.restart_process(server, Exit::PowerLoss, duration),
            Fault::ClusterPowerLoss => {
                for host in self.faults.list_serving_nodes() {
                    let downtime = self.random.draw_millis(5, 600);
                    self.restart_process(host, Exit::PowerLoss, downtime);
                }
            }
            Fault::CrashInDiskOperation => self.crash_in_disk_operation(node),
            Fault::CrashInCheckpoint | Fault::CrashInInstall | Fault::CrashInBoot => {
                self.servers[node].crash_trigger = Some(fault);
                if fault != Fault::CrashInCheckpoint {
                    self.restart_process(node, Exit::PowerLoss, duration);
                }
                return false;
            }
            Fault::GracefulShutdown => self.begin_shutdown(server),
            Fault::Pause => self.stall_threads(server, &ThreadKind::ALL, duration),
            Fault::StalledThread => {
                let kind = self.random.draw_item(&ThreadKind::ALL);
                trace!(self, "stalling {kind:?} of n{node}");
                self.stall_threads(node, &[kind], duration);
            }
            Fault::SlowThread => {
                let kind = if self.random.random() {
                    ThreadKind::Applier
                } else {
                    self.random.draw_item(&ThreadKind::ALL)
                };
                self.slow_threads(node, &[kind], duration);
            }
            Fault::CrashInProcedure => {
                let host = self.find_leader().unwrap_or(node);
                self.servers[host].crash_trigger = Some(fault);
                return false;
            }
            Fault::StalledDisk => self.stall_threads(node, &ThreadKind::DISK, duration),
            Fault::FullDisk => self.fill_disk(node, duration),
            Fault::FailedSync => {
                self.servers[node].expects_disk_error = true;
                self.servers[node].disk.fail_next_sync();
            }
            Fault::CorruptedFile
            | Fault::CorruptedLiveCheckpoint
            | Fault::TruncatedFile
            | Fault::DeletedFile
            | Fault::Wipe
            | Fault::RollbackToCopy
            | Fault::RollbackWithIdentity => {
                let host = self.faults.changing_member.filter(|_| self.random.random_bool(0.3));
                return self.damage_disk(fault, host.unwrap_or(node), duration);
            }
            Fault::MovedDirectories => return self.move_directories(),
            Fault::ForcedRecovery => return self.destroy_majority(),
            Fault::LeaderTransfer => self.transfer_leadership(server),
            Fault::MembershipChange => return self.change_members(node),
            Fault::Partition | Fault::OneWayPartition | Fault::Isolation => {
                self.partition_network(fault, node, duration)
            }
            Fault::MessageLoss => self.network.loss = self.draw_disturbance(duration),
            Fault::MessageDelay => self.network.delay = self.draw_disturbance(duration),
            Fault::MessageDuplication => self.network.duplication = self.draw_disturbance(duration),
            Fault::SlowLink => self.slow_links(server, duration),
            Fault::WrongClock if self.config.member_count < 3 => return false,
            Fault::WrongClock => {
                let host = *self.faults.wrong_clock_host.get_or_insert(node);
                let error_ms = self.random.draw_scaled(200, 100_000_000) as i64;
                self.servers[host].clock_error_ms = if self.random.random() { error_ms } else { -error_ms };
            }
            Fault::Deploy | Fault::Inspection | Fault::Overload if !self.clients.is_load_running => {
                return false;
            }
            Fault::Deploy => {
                let version = self.random.random_range(1..=REFERENCE_VERSION + 1).min(REFERENCE_VERSION);
                self.deploy_version(server, version);
            }
            Fault::Inspection => self.inspect_cluster(server),
            Fault::Overload => return self.overload_leader(),
            Fault::StaleToken => {
                self.clients.stale_tokens_until = self.now + duration;
                self.undo_after(duration, |_| {});
            }
            Fault::ClientDisconnect | Fault::ClientPartition | Fault::SlowListener => {
                return self.disturb_client(fault, duration);
            }
        }
        true
    }

    fn transfer_leadership(&mut self, gateway: HostId) {
        let target = self.random.draw_item(&self.faults.members);
        let name = self.servers[target].name.clone();
        self.faults.transfer_targets.push(target);
        self.send_disruptive_request(gateway, AdminRequest::TransferLeader { name }, move |world, result| {
            let delay = match result {
                Some(Ok(_)) => Duration::ZERO,
                Some(Err(error)) if error.outcome == ErrorOutcome::NotExecuted => Duration::ZERO,
                // A node goes on with a command whose connection has failed.
                _ => world.config.timeouts.admin,
            };
            world.undo_after(delay, move |world| {
                let targets = &mut world.faults.transfer_targets;
                let index = targets.iter().position(|host| *host == target);
                targets.swap_remove(index.expect("transfer_targets has the target of each pending transfer"));
            });
        });
    }

    /// Crashes the node within its next few disk operations, if `fault` is the one that it waits for.
    pub fn fire_crash_trigger(&mut self, host: HostId, fault: Fault) {
        if self.take_crash_trigger(host, fault) {
            self.crash_in_disk_operation(host);
        }
    }

    /// Returns whether the node must crash now, because `fault` is the one that it waits for.
    pub fn take_crash_trigger(&mut self, host: HostId, fault: Fault) -> bool {
        let is_allowed = self.clients.is_load_running && !self.faults.is_exclusive;
        let must_crash =
            self.servers[host].crash_trigger.take_if(|trigger| *trigger == fault).is_some() && is_allowed;
        if must_crash {
            trace!(self, "FAULT {fault:?} fires on n{host}");
            self.checker.coverage.record_fault(fault);
        }
        must_crash
    }

    fn crash_in_disk_operation(&mut self, host: HostId) {
        let Some(process_id) = self.servers[host].process.as_ref().map(|process| process.id) else { return };
        self.servers[host].disk.fail_after_operations(self.random.draw_scaled(1, 16) - 1);
        self.undo_after(Duration::from_millis(300), move |world| {
            if world.find_process(host, process_id).is_some() {
                world.restart_process(host, Exit::PowerLoss, Duration::from_millis(100));
            }
        });
    }

    fn fill_disk(&mut self, host: HostId, duration: Duration) {
        let server = &mut self.servers[host];
        // Another program takes what the node frees, or else the limit is where the node is now.
        let capacity_bytes = server.disk.get_used_bytes() + self.random.random_range(0..2000);
        server.disk.set_capacity_bytes(Some(if self.random.random() { 0 } else { capacity_bytes }));
        server.full_disk_count += 1;
        server.disk_full_until = server.disk_full_until.max(self.now + duration);
        self.undo_after(duration, move |world| {
            world.servers[host].full_disk_count -= 1;
            world.servers[host].disk.set_capacity_bytes(None);
        });
    }

    fn draw_disturbance(&mut self, duration: Duration) -> Disturbance {
        self.undo_after(duration, |_| {});
        Disturbance { probability: self.random.draw_item(&[0.02, 0.1, 0.4]), until: self.now + duration }
    }

    /// Gives the routes of `host`, or else all routes, the delay and the losses of a long distance.
    fn slow_links(&mut self, host: HostId, duration: Duration) {
        let servers = Vec::from_iter(0..self.servers.len());
        let mut routes = list_routes_between(
            if self.random.random_bool(0.3) { &servers } else { std::slice::from_ref(&host) },
            &servers,
        );
        routes.retain(|(from, to)| from != to);
        let distance = LongDistance {
            one_way_delay: self.random.draw_millis(5, 150),
            loss_probability: self.random.draw_item(&[0.0, 0.01]),
            retransmission_delay: Duration::from_millis(200),
        };
        self.network.set_distance(&routes, Some(distance));
        let last_arrival = self.now + duration + distance.one_way_delay + distance.retransmission_delay;
        self.network.slow_until = self.network.slow_until.max(last_arrival);
        self.undo_after(duration, move |world| world.network.set_distance(&routes, None));
    }

    fn partition_network(&mut self, fault: Fault, node: HostId, mut duration: Duration) {
        let is_alone = fault == Fault::Isolation || self.random.random_bool(0.3);
        let (inside, mut outside): (Vec<_>, Vec<_>) = (0..self.servers.len())
            .partition(|&host| host == node || (!is_alone && self.random.random_bool(0.3)));
        if fault == Fault::Isolation {
            duration = duration.max(self.random.draw_millis(500, 3000));
        } else if self.random.random_bool(0.3) {
            // The others reach both sides.
            outside.retain(|_| self.random.random());
        }
        let routes = match fault {
            Fault::OneWayPartition if self.random.random() => list_routes(&inside, &outside),
            Fault::OneWayPartition => list_routes(&outside, &inside),
            _ => list_routes_between(&inside, &outside),
        };
        self.close_routes_for(routes, duration);
    }

    fn close_routes_for(&mut self, routes: Vec<(HostId, HostId)>, duration: Duration) {
        let closure = self.random.draw_item(&[Closure::Drop, Closure::Hold]);
        trace!(self, "closing {routes:?}: {closure:?}");
        self.close_routes(&routes, closure);
        self.undo_after(duration, move |world| {
            trace!(world, "opening {routes:?}");
            world.open_routes(&routes);
        });
    }

    fn disturb_client(&mut self, fault: Fault, duration: Duration) -> bool {
        let sockets = self.clients.list_sockets();
        if sockets.is_empty() {
            return false;
        }
        let socket = self.random.draw_item(&sockets);
        let (client, gateway) = (socket.client, socket.gateway);
        match fault {
            Fault::ClientDisconnect => self.handle_socket_closed(socket),
            Fault::ClientPartition => {
                let routes =
                    [(gateway, client), (client, gateway)][..self.random.random_range(1..=2)].to_vec();
                self.close_routes_for(routes, duration);
            }
            _ => {
                let capacity_bytes = self.random.random_range(0..600);
                self.set_socket_capacity(socket, Some(capacity_bytes));
                self.undo_after(duration, move |world| world.set_socket_capacity(socket, None));
            }
        }
        true
    }

    /// Limits the bytes that the gateway can write to `socket`, or lifts the limit.
    pub fn set_socket_capacity(&mut self, socket: crate::host::SocketAddress, capacity_bytes: Option<usize>) {
        self.send_on_socket(socket, move |gateway, now, connection| {
            gateway.sockets.get_mut(&connection).expect("the socket is open").capacity_bytes = capacity_bytes;
            gateway.core.handle_writable(now, connection);
        });
    }
}
