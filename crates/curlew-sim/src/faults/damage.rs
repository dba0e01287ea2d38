//! The faults that destroy data or change the voters, kept within the fault model of `docs/operations/recovery.md`.
//!
//! Fewer than half of the members are damaged at once. A node counts as damaged until a process
//! that started after the damage is a settled voter.

use std::collections::BTreeSet;
use std::time::Duration;

use curlew_consensus::MemberRole;
use curlew_protocol::admin::AdminRequest;
use rand::Rng;
use rand::seq::SliceRandom;

use super::FaultState;
use crate::coverage::{Fault, Path};
use crate::host::{Exit, Server, parse_host};
use crate::random::Draw;
use crate::world::{HostId, World, trace};

/// How long the operator lets a node run on another cluster's disk.
const FOREIGN_DISK_WIPE_DELAY: Duration = Duration::from_secs(20);

impl World {
    /// Notes the nodes that have recovered, and now and then copies a node's files for a rollback.
    pub fn update_fault_budget(&mut self) {
        self.adopt_recovered_members();
        self.readmit_sealed_member();
        self.wipe_interrupted_restore();
        let servers = &self.servers;
        self.faults.damaged_since.retain(|&host, damaged_at| {
            let is_restarted =
                servers[host].process.as_ref().is_some_and(|process| process.started_at > *damaged_at);
            let is_settled =
                servers[host].get_status().is_some_and(|status| status.not_ready_reason.is_none());
            !(is_restarted && is_settled && servers[host].is_ready())
        });
        self.faults.is_exclusive &= !self.faults.damaged_since.is_empty();
        self.faults.is_recovering &= self.faults.is_exclusive;
        let has_rollbacks = [Fault::RollbackToCopy, Fault::RollbackWithIdentity]
            .iter()
            .any(|fault| self.config.faults.contains(fault));
        if has_rollbacks && self.random.random_bool(0.5) {
            let host = self.random.random_range(self.get_nodes());
            self.faults.images.insert(host, self.servers[host].disk.capture_image());
        }
    }

    /// A forced recovery may lose a membership change. The operator then goes by the members that it kept.
    fn adopt_recovered_members(&mut self) {
        let is_recovering = self.faults.is_recovering;
        let leader = self.find_leader().filter(|&leader| is_recovering && self.servers[leader].is_ready());
        if let Some(status) = leader.and_then(|leader| self.servers[leader].get_status()) {
            let voters = status.membership.get_members().filter(|member| member.role == MemberRole::Voter);
            let members = Vec::from_iter(voters.map(|member| parse_host(member.name)));
            let member_set = BTreeSet::from_iter(members.iter().copied());
            self.faults.member_sets.insert(self.faults.members.iter().copied().collect());
            assert!(
                self.faults.member_sets.contains(&member_set),
                "the recovery has the members {member_set:?}, which the cluster never had"
            );
            self.faults.damaged_since.retain(|host, _| members.contains(host));
            self.faults.members = members;
        }
    }

    /// A node that was rolled back to before a recovery, or was no member in it, holds a retired epoch and is sealed.
    fn readmit_sealed_member(&mut self) {
        let needs_readmission = |host: &HostId| {
            let reason =
                self.servers[*host].get_status().and_then(|status| status.not_ready_reason.as_deref());
            reason.is_some_and(|reason| reason.contains("keeps its files") && !reason.contains("contradicts"))
        };
        let host = self
            .faults
            .damaged_since
            .keys()
            .copied()
            .chain(self.faults.changing_member)
            .find(needs_readmission);
        if let Some(host) = host.filter(|_| self.checker.count_epochs() > 1 && !self.faults.is_readmitting) {
            self.faults.is_readmitting = true;
            let request = AdminRequest::ReadmitMember { name: self.servers[host].name.clone() };
            let gateway = self.random.draw_item(&self.faults.members);
            self.send_admin_request(gateway, request, |world, _| world.faults.is_readmitting = false);
        }
    }

    /// A node that was rolled back to an interrupted restore holds another cluster, so the operator empties it.
    fn wipe_interrupted_restore(&mut self) {
        let get_cluster_id = |host: HostId| self.servers[host].get_status()?.cluster_id;
        let leader =
            self.find_leader().filter(|&host| self.checker.is_restored() && !self.faults.is_damaged(host));
        let Some(cluster_id) = leader.and_then(get_cluster_id) else { return };
        let needs_wipe = |&host: &HostId| {
            get_cluster_id(host).is_some_and(|id| id != cluster_id)
                && self.read_clocks(host).monotonic > FOREIGN_DISK_WIPE_DELAY
        };
        if let Some(host) = self.faults.damaged_since.keys().copied().find(needs_wipe) {
            trace!(self, "wiping n{host}, which holds an interrupted restore");
            self.restart_process(host, Exit::PowerLoss, Duration::from_millis(50));
            self.servers[host].disk.wipe();
        }
    }

    fn is_cluster_intact(&self) -> bool {
        self.clients.is_load_running
            && self.faults.changing_member.is_none()
            && self.faults.damaged_since.is_empty()
    }

    fn is_cluster_undisturbed(&self) -> bool {
        let is_healthy = |server: &Server| !server.expects_disk_error && !server.expects_checkpoint_error;
        self.is_cluster_intact()
            && self.faults.active_count == 0
            && self.are_members_ready()
            && self.servers.iter().all(is_healthy)
    }

    /// During a membership change, the damaged nodes must be fewer than half of both the old and the new members.
    fn may_damage(&self, host: HostId) -> bool {
        let faults = &self.faults;
        // No quorum counts a replica, but it may be the only voter of an epoch that a recovery is starting.
        if faults.replica == Some(host) {
            return self.is_cluster_intact();
        }
        let damaged_count = faults.damaged_since.len() + usize::from(!faults.is_damaged(host));
        let other_count =
            faults.members.iter().filter(|member| Some(**member) != faults.changing_member).count();
        self.clients.is_load_running
            && (faults.members.contains(&host) || faults.changing_member == Some(host))
            && 2 * damaged_count < other_count
    }

    pub(super) fn damage_disk(&mut self, fault: Fault, host: HostId, downtime: Duration) -> bool {
        let disk = self.servers[host].disk.clone();
        let mut files = disk.get_file_sizes();
        files.retain(|(name, _)| fault != Fault::CorruptedLiveCheckpoint || name.starts_with("checkpoint-"));
        let is_possible = match fault {
            Fault::RollbackToCopy => self.faults.images.contains_key(&host),
            // It leaves no trace on the node, so the other members must stay reachable.
            Fault::RollbackWithIdentity => {
                self.faults.images.contains_key(&host) && self.is_cluster_undisturbed()
            }
            _ => !files.is_empty(),
        };
        if !is_possible || !self.may_damage(host) {
            return false;
        }
        self.faults.damaged_since.insert(host, self.now);
        self.checker.coverage.record_if(self.faults.replica == Some(host), Path::ReplicaDamaged);
        self.checker.coverage.record_if(self.faults.changing_member.is_some(), Path::DamageInMemberChange);
        if fault == Fault::CorruptedLiveCheckpoint {
            // A file that rots between its check and its load stops the node, which repairs itself at its start.
            self.servers[host].expects_checkpoint_error = true;
        } else {
            self.restart_process(host, Exit::PowerLoss, downtime);
        }
        files.shuffle(&mut self.random);
        files.truncate(self.random.random_range(1..=3));
        match fault {
            Fault::Wipe => disk.wipe(),
            Fault::RollbackToCopy => disk.restore_image(&self.faults.images[&host], false),
            Fault::RollbackWithIdentity => {
                disk.restore_image(&self.faults.images[&host], true);
                self.faults.is_exclusive = true;
            }
            _ => {
                for (name, size_bytes) in files {
                    let offset = self.random.random_range(0..size_bytes.max(1));
                    trace!(self, "damaging {name} of n{host} at byte {offset} of {size_bytes}");
                    match fault {
                        Fault::DeletedFile => disk.delete_file(&name),
                        Fault::TruncatedFile => disk.truncate_file(&name, offset),
                        _ => disk.flip_bit(&name, offset * 8 + self.random.random_range(0..8)),
                    }
                }
            }
        }
        true
    }

    /// Sometimes corrupts the checkpoint that a peer is about to fetch from `source`.
    pub fn corrupt_source(&mut self, source: HostId) {
        let fault = Fault::CorruptedLiveCheckpoint;
        let is_allowed = self.config.faults.contains(&fault) && !self.faults.is_exclusive;
        if is_allowed && self.random.random() && self.damage_disk(fault, source, Duration::ZERO) {
            self.checker.coverage.record_fault(fault);
        }
    }

    /// Copies every member's directory to a new disk. The operator's `curlew recover` must lose nothing.
    pub(super) fn move_directories(&mut self) -> bool {
        if !self.is_cluster_intact() {
            return false;
        }
        self.checker.may_change_epoch = true;
        for host in self.faults.members.clone() {
            self.copy_disk(host);
            self.faults.damaged_since.insert(host, self.now);
        }
        self.recover_when_all_answer();
        true
    }

    /// Wipes a majority, after which the operator runs `curlew recover --accept-data-loss`.
    pub(super) fn destroy_majority(&mut self) -> bool {
        let mut members = self.faults.members.clone();
        if members.len() < 3 || !self.is_cluster_intact() {
            return false;
        }
        (self.checker.may_change_epoch, self.checker.is_loss_accepted) = (true, true);
        (self.faults.is_exclusive, self.faults.is_recovering) = (true, true);
        members.shuffle(&mut self.random);
        for &host in &members[..members.len() / 2 + 1] {
            trace!(self, "wiping n{host}");
            self.restart_process(host, Exit::PowerLoss, Duration::from_millis(50));
            self.servers[host].disk.wipe();
            self.faults.damaged_since.insert(host, self.now);
        }
        self.recover_when_all_answer();
        true
    }

    /// Wipes every node, and starts the first members again, for a restore.
    pub fn destroy_cluster(&mut self) {
        let has_first_members = self.faults.members.iter().copied().eq(0..self.config.member_count);
        self.faults = FaultState {
            wrong_clock_host: self.faults.wrong_clock_host,
            active_count: self.faults.active_count,
            ..FaultState::new(self.config.member_count)
        };
        for host in self.get_nodes() {
            self.stop_process(host, Exit::PowerLoss);
            self.servers[host].disk.wipe();
        }
        for host in self.faults.members.clone() {
            self.faults.damaged_since.insert(host, self.now);
            self.restart_process(host, Exit::PowerLoss, Duration::from_millis(50));
        }
        // A gateway follows a restore by itself only on the same machines.
        for host in self.get_standalone_gateways().filter(|_| !has_first_members) {
            self.restart_process(host, Exit::Kill, Duration::from_millis(50));
        }
    }

    /// The command names no member as lost, so the operator waits for the faults to end.
    /// After a move, new faults go on while the command runs.
    pub fn recover_when_all_answer(&mut self) {
        self.retry_later(|world| {
            if world.faults.active_count > 0 {
                return world.recover_when_all_answer();
            }
            let gateway = world.random.draw_item(&world.faults.members);
            if !world.faults.is_exclusive && world.clients.is_load_running && world.random.random() {
                // The command takes so little time that the regular faults would rarely meet it.
                let delay = world.random.draw_millis(1, 200);
                world.undo_after(delay, |world| {
                    world.checker.coverage.record(Path::FaultInRecovery);
                    world.inject_random_fault()
                });
            }
            world.send_admin_request(
                gateway,
                AdminRequest::Recover {
                    lost: Vec::new(),
                    from: None,
                    skip_damaged: false,
                    latest_copies: !world.checker.is_loss_accepted,
                },
                |world, result| {
                    if result.is_none_or(|result| result.is_err() && !world.are_members_ready()) {
                        world.recover_when_all_answer();
                    }
                },
            );
        });
    }

    /// Adds the one node that is not a member, or else removes `member`, which keeps running.
    pub(super) fn change_members(&mut self, member: HostId) -> bool {
        let added = self.get_nodes().find(|host| !self.faults.members.contains(host));
        let min_member_count = self.faults.members.len() - usize::from(added.is_none());
        if !self.clients.is_load_running
            || self.faults.replica.is_some()
            || self.faults.changing_member.is_some()
            || self.faults.is_recovering
            || 2 * self.faults.damaged_since.len() >= min_member_count
        {
            return false;
        }
        self.checker.coverage.record_if(self.faults.has_damage(), Path::DamageInMemberChange);
        self.faults.changing_member = Some(added.unwrap_or(member));
        self.faults.member_sets.insert(self.faults.members.iter().copied().collect());
        let name = self.servers[added.unwrap_or(member)].name.clone();
        if let Some(host) = added {
            // A removed node no longer counts as damaged, so it must find a corrupted checkpoint before it votes again.
            if self.servers[host].expects_checkpoint_error {
                self.stop_process(host, Exit::Kill);
            }
            self.start_process(host);
            self.repeat_admin_request(
                AdminRequest::AddMember { peer_address: name.to_string(), name },
                move |world| {
                    world.faults.members.push(host);
                    world.finish_member_change(Path::MemberAdded);
                },
            );
        } else {
            self.faults.members.retain(|host| *host != member);
            let request = AdminRequest::RemoveMember { name };
            self.repeat_admin_request(request, |world| world.finish_member_change(Path::MemberRemoved));
        }
        true
    }

    /// Restarts each unready gateway whose `--nodes` may be outdated, or that may have missed a restore and can no
    /// longer hear the new cluster at every old member's address. One that has served this cluster, and heard of a
    /// current member, must follow it.
    pub(super) fn update_gateway_addresses(&mut self) {
        for host in self.get_standalone_gateways() {
            let process = self.servers[host].process.as_ref();
            let has_served =
                process.and_then(|process| process.gateway.ready_status.as_ref()).is_some_and(|status| {
                    let mut members = status.members.iter().map(|member| parse_host(&member.name));
                    self.checker.is_of_current_cluster(status.epoch)
                        && members.any(|member| self.faults.members.contains(&member))
                });
            let may_be_outdated = !self.config.lists_spare || self.checker.is_restored();
            if may_be_outdated && !has_served && !self.is_gateway_ready(host) {
                self.restart_process(host, Exit::Kill, Duration::from_millis(10));
            }
        }
    }

    fn finish_member_change(&mut self, path: Path) {
        if self.are_members_ready() {
            self.checker.coverage.record(path);
            self.faults.changing_member = None;
            self.faults.damaged_since.retain(|host, _| self.faults.members.contains(host));
            self.update_gateway_addresses();
        } else {
            self.retry_later(move |world| world.finish_member_change(path));
        }
    }
}
