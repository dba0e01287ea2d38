//! Splits the cluster under load, so that the operator recovers one side while the others may go on.
//!
//! The *kept* side has too few intact members to elect a leader. The *lost* side is stopped or cut off from it, and
//! returns before, during or after the recovery. In some runs a third, *rival* side is recovered as well.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::Membership;
use curlew_protocol::admin::AdminRequest;
use curlew_types::Epoch;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::check::EpochSource;
use crate::clients::Repair;
use crate::coverage::{Fault, Path};
use crate::host::{Exit, MAX_CLOCK_ERROR_MS, list_members};
use crate::network::{Closure, list_routes_between};
use crate::random::Draw;
use crate::world::{HostId, World, trace};

/// The regular faults that pause during a split. It damages disks and changes members by itself, and a sole voter
/// cannot outvote its own wrong clock.
const SUSPENDED_FAULTS: [Fault; 11] = [
    Fault::CorruptedFile,
    Fault::CorruptedLiveCheckpoint,
    Fault::TruncatedFile,
    Fault::DeletedFile,
    Fault::Wipe,
    Fault::RollbackToCopy,
    Fault::RollbackWithIdentity,
    Fault::MovedDirectories,
    Fault::ForcedRecovery,
    Fault::MembershipChange,
    Fault::WrongClock,
];
/// How long load and regular faults go on from the split, and from the return of the lost side.
const SPLIT_LOAD_DURATION: Duration = Duration::from_secs(6);
const RETURN_LOAD_DURATION: Duration = Duration::from_secs(3);
const STEP_FAULT_DURATION: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(crate) struct Split {
    /// The epoch before the split.
    old_epoch: Epoch,
    /// The repair of the kept side, and then that of any rival side.
    repairs: Vec<Repair>,
    /// The routes that open when each node outside the kept side returns.
    closed_routes: BTreeMap<HostId, Vec<(HostId, HostId)>>,
    /// The members of the kept side that still have their data.
    data_holders: Vec<HostId>,
    /// Whether the operator has removed a member. A second removal could leave the clients without an endpoint.
    has_removal: bool,
}

impl World {
    /// Splits the cluster, recovers it by the documented steps, and brings every member back.
    pub fn recover_from_split(&mut self) {
        let regular_faults = self.config.faults.clone();
        self.config.faults.retain(|fault| !SUSPENDED_FAULTS.contains(fault));
        for server in &mut self.servers {
            server.clock_error_ms = server.clock_error_ms.clamp(-MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS);
        }
        self.run_for(Duration::from_millis(500));
        (self.checker.may_change_epoch, self.checker.is_loss_accepted) = (true, true);

        self.start_split_load(SPLIT_LOAD_DURATION);
        let lost_nodes = self.split_cluster();
        let epochs = Vec::from_iter(self.wait_for_repairs().iter().map(EpochSource::get_epoch));
        self.checker.coverage.record_if(epochs.len() > 1, Path::RivalEpochsServed);

        let chosen_epoch =
            Some(self.random.draw_item(&epochs)).filter(|epoch| *epoch != self.faults.split.old_epoch);
        self.faults.split.repairs.truncate(1);
        self.faults.split.repairs[0].choose_epoch(chosen_epoch);
        self.start_split_load(RETURN_LOAD_DURATION);
        if chosen_epoch == Some(epochs[0]) && self.random.random_bool(0.3) {
            // The lost side returns during a second recovery, which must lose nothing.
            self.checker.coverage.record(Path::SecondRecovery);
            self.faults.split.data_holders.clone().into_iter().for_each(|host| self.copy_disk(host));
            let delay = self.random.draw_millis(2000, 8000);
            self.undo_after(delay, move |world| world.bring_back_nodes(&lost_nodes));
        } else {
            self.bring_back_nodes(&lost_nodes);
        }
        let final_membership = self.wait_for_repairs().remove(0);
        let final_epoch = final_membership.get_epoch();
        if let Some(epoch) = chosen_epoch {
            let (record_count, kept_count) = self.checker.count_shared_records(epoch, final_epoch);
            assert_eq!(
                kept_count, record_count,
                "P1: {final_epoch} has displaced the recovered epoch {epoch}"
            );
        }
        self.adopt_members(&final_membership);
        (self.config.faults, self.faults.split) = (regular_faults, Split::default());
    }

    fn start_split_load(&mut self, duration: Duration) {
        self.resume_load();
        self.disturb_load_for(duration);
        self.arm_step_faults(STEP_FAULT_DURATION);
        let delay = self.random.draw_millis(50, 600);
        self.run_for(delay);
    }

    /// Divides the nodes into sides, and returns the lost one.
    fn split_cluster(&mut self) -> Vec<HostId> {
        let mut lost = self.faults.members.clone();
        let (member_count, max_minority_count) = (lost.len(), lost.len() / 2);
        lost.shuffle(&mut self.random);
        let max_kept_count = if self.random.random_bool(0.7) { max_minority_count } else { member_count };
        let kept = lost.split_off(member_count - self.random.random_range(1..=max_kept_count));
        let has_rival = !lost.is_empty() && self.random.random_bool(0.25);
        let rival_count =
            if has_rival { self.random.random_range(1..=lost.len().min(max_minority_count)) } else { 0 };
        let rival = lost.split_off(lost.len() - rival_count);
        lost.extend(self.get_nodes().filter(|host| !self.faults.members.contains(host)));
        trace!(self, "FAULT split into the kept {kept:?}, the rival {rival:?} and the lost {lost:?}");
        let old_epoch = self.checker.newest_cursor.expect("a deploy has committed").epoch;
        let repairs = [&kept, &rival].into_iter().filter(|side| !side.is_empty()).cloned().map(Repair::new);
        self.faults.split =
            Split { old_epoch, repairs: repairs.collect(), data_holders: kept.clone(), ..Split::default() };

        if self.random.random_bool(0.3) {
            self.send_unadvised_command();
        }
        if self.random.random_bool(0.25) && !lost.is_empty() {
            let (gateway, host) = (self.random.draw_item(&self.faults.members), self.random.draw_item(&lost));
            self.toggle_member(gateway, host);
        }
        let delay = self.random.draw_millis(1, 200);
        self.run_for(delay);
        self.disconnect_side(&lost, &[&kept[..], &rival].concat());
        self.disconnect_side(&rival, &kept);
        let stop_probability = self.random.draw_item(&[0.0, 0.0, 0.3, 1.0]);
        for &host in &lost {
            if self.random.random_bool(stop_probability) {
                self.stop_process(host, Exit::PowerLoss);
            }
        }
        let intact_count = self.random.random_range(1..=max_minority_count);
        for &host in kept.iter().skip(intact_count) {
            let downtime = self.random.draw_millis(5, 1000);
            if self.random.random() { self.wipe_disk(host, downtime) } else { self.copy_disk(host) }
        }
        self.schedule_lost_side_events(&lost);
        lost
    }

    /// Closes the routes between `side` and `others`. Each standalone gateway reaches one of them or both.
    fn disconnect_side(&mut self, side: &[HostId], others: &[HostId]) {
        let mut routes =
            BTreeMap::from_iter(side.iter().map(|&host| (host, list_routes_between(&[host], others))));
        for gateway in self.get_standalone_gateways() {
            let unreachable = self.random.draw_item(&[side, others, &[], &[]]);
            routes
                .values_mut()
                .take(1)
                .for_each(|routes| routes.extend(list_routes_between(&[gateway], unreachable)));
        }
        let closure = self.random.draw_item(&[Closure::Drop, Closure::Drop, Closure::Hold]);
        routes.values().for_each(|routes| self.close_routes(routes, closure));
        self.faults.split.closed_routes.extend(routes);
    }

    /// Restarts `host` on a copy of its files.
    pub fn copy_disk(&mut self, host: HostId) {
        let downtime = Duration::from_millis(self.random.random_range(1..300));
        self.restart_process(host, Exit::PowerLoss, downtime);
        let disk = &self.servers[host].disk;
        disk.restore_image(&disk.capture_image(), false);
    }

    fn wipe_disk(&mut self, host: HostId, downtime: Duration) {
        trace!(self, "wiping n{host}");
        self.restart_process(host, Exit::PowerLoss, downtime);
        self.servers[host].disk.wipe();
        self.faults.split.data_holders.retain(|holder| *holder != host);
    }

    /// Makes the lost side restart, change members or return, while the operator works on the kept side.
    fn schedule_lost_side_events(&mut self, lost: &[HostId]) {
        if self.random.random_bool(0.3) {
            for &host in lost {
                let delay = self.random.draw_millis(500, 5000);
                self.undo_after(delay, move |world| world.start_process(host));
            }
        }
        if self.random.random_bool(0.2) && !lost.is_empty() {
            let hosts = [self.faults.split.data_holders[0], self.random.random_range(self.get_nodes())];
            let (gateway, host) = (self.random.draw_item(lost), self.random.draw_item(&hosts));
            let delay = self.random.draw_millis(200, 5000);
            self.undo_after(delay, move |world| world.toggle_member(gateway, host));
        }
        if self.random.random_bool(0.2) {
            let delay = self.random.draw_millis(2000, 5900);
            self.undo_after(delay, Self::return_lost_nodes_early);
        }
    }

    /// Asks `gateway` once to remove `host` if it is a member, and otherwise to add it.
    fn toggle_member(&mut self, gateway: HostId, host: HostId) {
        let name = self.servers[host].name.clone();
        let request = if !self.faults.members.contains(&host) {
            self.start_process(host);
            AdminRequest::AddMember { peer_address: name.to_string(), name }
        } else if !std::mem::replace(&mut self.faults.split.has_removal, true) {
            self.faults.members.retain(|member| *member != host);
            AdminRequest::RemoveMember { name }
        } else {
            return;
        };
        self.send_disruptive_request(gateway, request, |world, result| {
            world.checker.coverage.record_if(matches!(result, Some(Ok(_))), Path::MemberChangedInSplit);
        });
    }

    /// Sends a command that no status has asked for, while the operator's own commands go on.
    pub(super) fn send_unadvised_command(&mut self) {
        if !self.faults.split.repairs.is_empty() {
            self.random.draw_item(&self.faults.split.repairs).send_random_command(self);
        }
    }

    /// Wipes a sealed member of the kept side, if no new epoch has formed and another member has data.
    pub(super) fn wipe_sealed_node(&mut self, downtime: Duration) {
        let Split { old_epoch, data_holders, .. } = &self.faults.split;
        let is_allowed = data_holders.len() > 1 && !self.checker.has_unretired_epoch(*old_epoch);
        if let Some(&host) = data_holders.iter().find(|host| self.is_sealed(**host)).filter(|_| is_allowed) {
            self.checker.coverage.record(Path::SealedNodeWiped);
            self.wipe_disk(host, downtime);
        }
    }

    /// Ends the split before the operator has finished. Rival sides first meet when both have been recovered.
    pub(super) fn return_lost_nodes_early(&mut self) {
        if self.faults.split.repairs.len() == 1 && !self.faults.split.closed_routes.is_empty() {
            self.checker.coverage.record(Path::ReturnDuringRecovery);
            self.bring_back_nodes(&[]);
        }
    }

    /// Reconnects and starts each node outside the kept side. It first wipes or removes some of `replaceable`.
    fn bring_back_nodes(&mut self, replaceable: &[HostId]) {
        let max_delay_ms = self.random.draw_item(&[1, 100, 2000]);
        for (host, routes) in std::mem::take(&mut self.faults.split.closed_routes) {
            self.faults.split.repairs[0].add_host(host);
            let delay = self.random.draw_millis(1, max_delay_ms);
            match self.random.random_range(0..8) {
                0 | 1 if replaceable.contains(&host) => self.wipe_disk(host, delay),
                2 if replaceable.contains(&host) => {
                    self.toggle_member(self.faults.split.data_holders[0], host)
                }
                _ => {}
            }
            self.undo_after(delay, move |world| {
                trace!(world, "n{host} returns");
                world.open_routes(&routes);
                world.start_process(host);
            });
        }
    }

    /// Lets the operator work until the faults have ended and each side under repair serves. Returns their members.
    fn wait_for_repairs(&mut self) -> Vec<Arc<Membership>> {
        let advance_repairs = |world: &mut Self| {
            let mut repairs = std::mem::take(&mut world.faults.split.repairs);
            let memberships = Vec::from_iter(repairs.iter_mut().map(|repair| repair.advance(world)));
            world.faults.split.repairs = repairs;
            Option::<Vec<_>>::from_iter(memberships)
        };
        self.wait_until("the load has ended", |world| {
            advance_repairs(world);
            !world.clients.is_load_running
        });
        let mut memberships = None;
        self.wait_until("the documented steps have made every reachable member ready", |world| {
            memberships = advance_repairs(world).filter(|_| world.faults.active_count == 0);
            memberships.is_some()
        });
        self.disarm_step_faults();
        memberships.expect("the wait has ended")
    }

    /// Takes `membership` as the cluster's, since a recovery may keep or lose any change of members.
    pub fn adopt_members(&mut self, membership: &Arc<Membership>) {
        self.faults.members = list_members(membership).collect();
        self.config.lists_spare = false;
        self.update_gateway_addresses();
    }
}
