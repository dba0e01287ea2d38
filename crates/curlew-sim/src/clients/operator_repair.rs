//! An operator who repairs a cluster by `docs/operations/recovery.md`, with the commands that statuses and refusals name.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::Membership;
use curlew_protocol::admin::AdminRequest;
use curlew_types::{Epoch, NodeName};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::operator::AdminResult;
use crate::check::EpochSource;
use crate::host::{list_members, parse_host};
use crate::random::Draw;
use crate::world::{HostId, World};

/// How long the operator waits for a command before interrupting it. Its node goes on with it.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub(crate) struct Repair {
    /// The nodes that the operator can reach, or is bringing back. It names none of them as lost.
    hosts: Vec<HostId>,
    /// The epoch whose writes must continue if epochs have diverged.
    chosen_epoch: Option<Epoch>,
    /// The message of the last refusal of `curlew recover`.
    refusal: String,
    needs_source: bool,
    skips_damaged: bool,
    /// Holds the result of the running command once it has one.
    response: Rc<RefCell<Option<AdminResult>>>,
    next_command_at: Duration,
}

impl Repair {
    pub fn new(hosts: Vec<HostId>) -> Self {
        Self { hosts, ..Self::default() }
    }

    pub fn add_host(&mut self, host: HostId) {
        self.hosts.push(host);
    }

    pub fn choose_epoch(&mut self, epoch: Option<Epoch>) {
        self.chosen_epoch = epoch;
    }

    /// Sends the next command, if one is due. Returns the configuration whose reachable members are all ready.
    pub fn advance(&mut self, world: &mut World) -> Option<Arc<Membership>> {
        if let Some(result) = self.response.take() {
            self.refusal =
                result.and_then(Result::err).map_or(String::new(), |error| error.message.to_string());
            self.needs_source |= self.refusal.contains("add `--from NAME`");
            self.skips_damaged |= self.refusal.contains("add `--skip-damaged`");
            self.next_command_at = world.now + world.random.draw_millis(10, 400);
        }
        if world.now < self.next_command_at {
            return None;
        }
        let membership = self.find_serving_membership(world);
        self.hosts.shuffle(&mut world.random);
        if membership.is_none()
            && let Some((gateway, request)) =
                self.hosts.iter().find_map(|&host| self.follow_advice(world, host))
        {
            (self.response, self.next_command_at) = (Rc::default(), world.now + COMMAND_TIMEOUT);
            let response = Rc::clone(&self.response);
            world.send_disruptive_request(gateway, request, move |_, result| {
                *response.borrow_mut() = Some(result)
            });
        }
        membership
    }

    /// Sends a command as a second operator would who has read no status. It may name any member as lost.
    pub fn send_random_command(&self, world: &mut World) {
        let (gateway, other) = (world.random.draw_item(&self.hosts), world.random.draw_item(&self.hosts));
        let request = match world.random.random_range(0..4) {
            0 => AdminRequest::ReadmitMember { name: world.servers[other].name.clone() },
            1 => AdminRequest::Recover {
                lost: Vec::new(),
                from: None,
                skip_damaged: false,
                latest_copies: false,
            },
            _ => AdminRequest::Recover {
                lost: self.list_lost_names(world, gateway),
                from: None,
                skip_damaged: false,
                latest_copies: false,
            },
        };
        world.send_disruptive_request(gateway, request, |_, _| {});
    }

    fn find_serving_membership(&self, world: &World) -> Option<Arc<Membership>> {
        let get_ready_status = |host: HostId| {
            let server = &world.servers[host];
            server.get_status().filter(|status| server.is_ready() && status.not_ready_reason.is_none())
        };
        let statuses = Vec::from_iter(self.hosts.iter().filter_map(|&host| get_ready_status(host)));
        let leader = statuses.iter().find(|status| status.writable.is_some())?;
        let is_serving = statuses.iter().all(|status| status.membership == leader.membership)
            && list_members(&leader.membership)
                .all(|host| !self.hosts.contains(&host) || get_ready_status(host).is_some());
        let epoch = leader.membership.get_epoch();
        // No recovery retires an unused epoch that its nodes have given up.
        let is_given_up = |other: Epoch| {
            let (record_count, shared_count) = world.checker.count_shared_records(other, epoch);
            let has_left = |host: HostId| {
                world.servers[host].get_status().is_some_and(|status| status.data_epoch != Some(other))
            };
            record_count == shared_count && world.get_nodes().all(has_left)
        };
        // A node of a rival epoch that is no member has yet to seal this one.
        let is_final = self.hosts.len() < world.get_nodes().len()
            || world.checker.list_unretired_epochs(epoch).all(is_given_up);
        (is_serving && is_final).then(|| Arc::clone(&leader.membership))
    }

    /// Returns the command that the status of `host` asks for, and where to send it.
    fn follow_advice(&self, world: &mut World, host: HostId) -> Option<(HostId, AdminRequest)> {
        let reason = world.servers[host].get_status()?.not_ready_reason.clone()?;
        let mut statuses = self.hosts.iter().filter_map(|&other| world.servers[other].get_status());
        let leader = statuses.find(|status| status.writable.is_some());
        if leader.is_some_and(|leader| list_members(&leader.membership).all(|member| member != host)) {
            None
        } else if reason.contains("curlew recover") || reason.contains("add `--from NAME`") {
            let (mut lost, from) = (self.list_lost_names(world, host), self.choose_source(world)?);
            if self.refusal.is_empty() && world.random.random_bool(0.2) {
                lost.clear();
            }
            Some((
                host,
                AdminRequest::Recover { lost, from, skip_damaged: self.skips_damaged, latest_copies: false },
            ))
        } else if reason.contains("curlew member readmit") {
            let gateway = if world.random.random() { host } else { world.random.draw_item(&self.hosts) };
            Some((gateway, AdminRequest::ReadmitMember { name: world.servers[host].name.clone() }))
        } else {
            None
        }
    }

    /// Returns the unreachable members that the last refusal names, or else those that `host` lists.
    fn list_lost_names(&self, world: &World, host: HostId) -> Vec<NodeName> {
        let members = match self.refusal.split_once("--accept-data-loss --lost ") {
            Some((_, flags)) => {
                flags.split([' ', '`']).take(1).flat_map(|names| names.split(',')).map(parse_host).collect()
            }
            None => Vec::from_iter(
                world.servers[host]
                    .get_status()
                    .into_iter()
                    .flat_map(|status| list_members(&status.membership)),
            ),
        };
        let lost = members.into_iter().filter(|member| !self.hosts.contains(member));
        lost.map(|member| world.servers[member].name.clone()).collect()
    }

    /// Returns the value of `--from`, or `None` if it is needed and no node of the chosen epoch is running.
    fn choose_source(&self, world: &mut World) -> Option<Option<NodeName>> {
        if !self.needs_source {
            return Some(None);
        }
        let World { servers, checker, random, .. } = world;
        let has_chosen_writes = |host: &&HostId| {
            let epoch =
                servers[**host].get_replica().map(|replica| replica.observations.last_committed.epoch);
            epoch.filter(|epoch| *epoch != Epoch::default()).is_some_and(|epoch| {
                self.chosen_epoch.is_none_or(|chosen| {
                    let (record_count, shared_count) = checker.count_shared_records(chosen, epoch);
                    checker.includes_epoch(epoch, chosen) && shared_count == record_count
                })
            })
        };
        self.hosts
            .iter()
            .filter(has_chosen_writes)
            .choose(random)
            .map(|&host| Some(servers[host].name.clone()))
    }
}
