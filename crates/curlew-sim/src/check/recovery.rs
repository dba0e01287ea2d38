//! Checks the promises of `curlew recover` and `curlew member readmit` against what the nodes do.
//!
//! | Promise | Checked by |
//! |---|---|
//! | A refused command changes nothing. | `check_new_seal`, `check_epoch_start` |
//! | A new epoch has every acknowledged record that a member outside `--lost` held. | `check_held_records` |
//! | A sealed node does not vote, acknowledge or serve. | `check_participation`, `check_sender`, `check_sealed_service` |
//! | A node stops at its first contact with an epoch that its own has not retired. | `check_contact` |
//! | Only a command moves a node with data to another epoch. | `check_epoch_move` |
//! | A node keeps its files before it replaces them. | `check_replacement`, `check_kept_states` |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::{Membership, Status};
use curlew_protocol::admin::{AdminRequest, ReadmitReport};
use curlew_protocol::link::Role;
use curlew_replica::Driver;
use curlew_types::{CallError, Cursor, Epoch, ErrorOutcome};

use super::EpochSource;
use super::commands::{Command, CommandIndex, CommandLog};
use super::directories::{HeldRecords, has_kept_files, load_end_cursor};
use crate::coverage::Path;
use crate::faults::RecoveryStep;
use crate::host::{list_members, parse_host};
use crate::world::{HostId, World};

/// How long after its command has ended a node may still accept a step, with a margin for scheduling.
const MAX_COMMAND_DELAY: Duration = Duration::from_millis(3200);
/// How long the other threads of a node without a fault may take to learn of its seal.
const SEAL_PROPAGATION_TIME: Duration = Duration::from_millis(200);
/// Covers the probe by which a node learns of a peer, and its own probe. Each is sent every 250 ms.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(800);

/// The parts of the messages of refusals that show a path.
const REFUSALS: [(&str, Path); 6] = [
    ("gives up every write that only they hold", Path::SilentMemberRefused),
    ("is named in --lost, but answers", Path::AnsweringMemberRefused),
    ("needs no forced recovery", Path::IntactMajorityRefused),
    ("epochs have diverged", Path::DivergedEpochsRefused),
    ("another `curlew recover` is running", Path::SecondCommandRefused),
    ("has no space to keep its files", Path::ReadmitOnFullDisk),
];

#[derive(Default)]
pub(crate) struct RecoveryCheck {
    commands: CommandLog,
    nodes: BTreeMap<HostId, NodeRecord>,
    /// What each member of a new epoch's recovery held when that epoch started.
    held_records: Vec<(Epoch, HostId, HeldRecords)>,
    /// Since when the first node of each pair has taken part in an epoch although it reaches the second.
    contact_times: BTreeMap<(HostId, HostId), Duration>,
    /// Until when each node has reported that its epoch serves. One that is sealed while it serves goes on reporting that.
    serving_ends: BTreeMap<(HostId, Epoch), Duration>,
}

/// What is known of one data directory.
#[derive(Default)]
struct NodeRecord {
    /// The epoch that it last entered, and when.
    epoch: Option<(Epoch, Duration)>,
    earlier_epochs: BTreeSet<Epoch>,
    /// When the running process became sealed, and in which epoch, unless it has taken part in one since.
    seal: Option<(Duration, Epoch)>,
    /// When the running process started, and the epoch of its data then, until it first votes.
    quarantine: Option<(Duration, Epoch)>,
    /// The epochs whose recoveries sealed it.
    awaiting_epochs: Vec<Epoch>,
    /// The members that it knew of when it was last sealed.
    known_members: Vec<HostId>,
    /// The end of each set of files that it must keep.
    kept_ends: Vec<Cursor>,
    /// When it last began to keep its files.
    keep_requested_at: Option<Duration>,
}

fn is_participating(status: &Status) -> bool {
    matches!(status.role, Role::Leader | Role::Candidate | Role::Follower | Role::Learner | Role::Replica)
}

fn is_readmission_of(command: &Command, host: HostId) -> bool {
    matches!(&command.request, AdminRequest::ReadmitMember { name } if parse_host(name) == host)
}

impl World {
    fn get_node_record(&mut self, host: HostId) -> &mut NodeRecord {
        self.checker.recovery.nodes.entry(host).or_default()
    }

    /// Returns the status that the driver of `host` has now, which it may not have reported yet.
    pub fn read_status(&self, host: HostId) -> Option<Status> {
        self.servers[host].get_replica()?.driver.machine.as_ref().map(Driver::get_status)
    }

    /// Returns whether `host` last reported that it is sealed.
    pub fn is_sealed(&self, host: HostId) -> bool {
        self.servers[host].get_status().is_some_and(|status| status.role == Role::Sealed)
    }

    /// Notes that the operator sends `request`, if it is one of the two commands.
    pub fn begin_command(&mut self, request: &AdminRequest) -> Option<CommandIndex> {
        matches!(request, AdminRequest::Recover { .. } | AdminRequest::ReadmitMember { .. })
            .then(|| self.checker.recovery.commands.add_command(request.clone()))
    }

    pub fn check_command_result(&mut self, index: CommandIndex, result: &Result<String, CallError>) {
        let refusal = result.as_ref().err().filter(|error| error.outcome == ErrorOutcome::NotExecuted);
        for (text, path) in REFUSALS {
            self.checker.coverage.record_if(refusal.is_some_and(|error| error.message.contains(text)), path);
        }
        let request =
            self.checker.recovery.commands.end_command(index, self.now, refusal.is_some(), result.is_ok());
        if let (AdminRequest::ReadmitMember { name }, Ok(body)) = (request, result) {
            let host = parse_host(name);
            let report: ReadmitReport = serde_json::from_str(body).expect("the response is a report");
            // A kept file is a link, so it shares later damage. The node must repair earlier damage from its memory.
            let kept_at = self.get_node_record(host).keep_requested_at;
            if kept_at.is_none_or(|time| !self.faults.is_damaged_after(host, time)) {
                self.checker.check_readmit_report(&self.servers[host].disk, &report);
            }
            self.checker.coverage.record(Path::NodeReadmitted);
            self.checker
                .coverage
                .record_if(report.missing_record_count > Some(0), Path::MissingRecordsReported);
        }
    }

    pub fn record_keep_request(&mut self, host: HostId) {
        self.get_node_record(host).keep_requested_at = Some(self.now);
    }

    /// Forgets what a wipe or a rollback has taken from `host`, which has just read its disk.
    pub fn record_boot(&mut self, host: HostId) {
        let status = self.read_status(host).expect("the node has booted");
        let (epoch, now, is_damaged) =
            (status.membership.get_epoch(), self.now, self.faults.is_damaged(host));
        self.end_service(host);
        let node = self.get_node_record(host);
        (node.seal, node.quarantine) = (None, status.data_epoch.map(|epoch| (now, epoch)));
        if epoch == Epoch::default() {
            // A later rollback can restore an image from before the wipe.
            *node = NodeRecord {
                earlier_epochs: std::mem::take(&mut node.earlier_epochs),
                ..NodeRecord::default()
            };
        } else if is_damaged && node.earlier_epochs.contains(&epoch) {
            (node.epoch, node.awaiting_epochs) = (Some((epoch, now)), Vec::new());
        }
    }

    /// Checks the recovery that has started the epoch of `membership` from a log of `parent`.
    pub fn check_epoch_start(&mut self, parent: Epoch, membership: &Arc<Membership>) {
        let epoch = membership.get_epoch();
        for &ancestor in self.checker.epochs[&parent].lineage.retired_epochs.iter().chain([&parent]) {
            assert!(
                self.checker.includes_epoch(epoch, ancestor),
                "the epoch {epoch} does not retire {ancestor}"
            );
        }
        // A recovery also commits an addition that none of its members knew to be committed.
        let (mut lost_hosts, nodes) =
            (self.checker.epochs[&epoch].lost_hosts.clone(), &self.checker.recovery.nodes);
        let kept_nodes = list_members(membership)
            .filter(|host| !lost_hosts.contains(host))
            .filter_map(|host| nodes.get(&host));
        let known_members = BTreeSet::from_iter(kept_nodes.flat_map(|node| &node.known_members));
        lost_hosts.retain(|host| known_members.contains(host));
        self.checker.coverage.record_if(!lost_hosts.is_empty(), Path::MembersLeftOut);
        // The command also seals the members of its members' epochs, which `member add` then lets in.
        for host in self.get_nodes().filter(|host| list_members(membership).all(|member| member != *host)) {
            if self.read_status(host).is_some_and(|status| status.has_seal) {
                self.get_node_record(host).awaiting_epochs.push(epoch);
            }
            self.checker.has_former_members |= self.get_node_record(host).epoch.is_some();
        }
        let mut abandoned_record = None;
        for member in membership.get_members().filter(|member| !member.is_lost) {
            let host = parse_host(member.name);
            self.get_node_record(host).awaiting_epochs.push(epoch);
            let Some(held) = HeldRecords::load(&self.servers[host].disk) else { continue };
            match self.checker.find_missing_record(&held, epoch) {
                Some(record) if held.committed.epoch != parent => abandoned_record = Some(record),
                _ => self.checker.recovery.held_records.push((epoch, host, held)),
            }
        }
        self.checker.coverage.record_if(abandoned_record.is_some(), Path::DivergedEpochAbandoned);
        let effect =
            format!("P1: the epoch {epoch} starts without {lost_hosts:?}, and without {abandoned_record:?}");
        self.checker.recovery.commands.require_cause(effect, |command| {
            let AdminRequest::Recover { lost, from, skip_damaged, .. } = &command.request else {
                return false;
            };
            lost_hosts.iter().all(|&host| lost.iter().any(|name| parse_host(name) == host))
                && (abandoned_record.is_none() || from.is_some() || *skip_damaged)
        });
        self.check_held_records();
    }

    /// The lost members can also commit an entry after the recovery, with an acknowledgement from before it.
    pub fn check_held_records(&self) {
        for (epoch, host, held) in &self.checker.recovery.held_records {
            if let Some(record) = self.checker.find_missing_record(held, *epoch) {
                panic!(
                    "P1: the epoch {epoch} lacks the committed record {record}, which its member n{host} held"
                );
            }
        }
    }

    /// Checks the change from the last reported status of `host` to `status`.
    pub fn check_seal(&mut self, host: HostId, status: &Status) {
        let (now, is_first) = (self.now, self.servers[host].get_status().is_none());
        self.record_service(host, status);
        let node = self.get_node_record(host);
        node.quarantine.take_if(|_| status.is_settled);
        // An empty node stores no seal, and drops it once no node with data reports that epoch.
        if node.epoch.is_none() && status.data_epoch.is_none() && !status.has_seal {
            (node.seal, node.awaiting_epochs) = (None, Vec::new());
        }
        if status.role == Role::Sealed && node.seal.is_none() {
            let epoch = node
                .epoch
                .map(|(epoch, _)| epoch)
                .or(status.data_epoch)
                .unwrap_or(status.membership.get_epoch());
            node.seal = Some((now, epoch));
            node.known_members = list_members(&status.membership).collect();
            if !is_first {
                self.check_new_seal(host, epoch);
            }
        } else if is_participating(status)
            && self.servers[host].get_status().is_none_or(|old| !is_participating(old))
        {
            self.check_participation(host, status.membership.get_epoch());
        }
    }

    fn record_service(&mut self, host: HostId, status: &Status) {
        match status.data_epoch {
            _ if status.has_seal => {}
            Some(epoch) if status.has_majority => {
                self.checker.recovery.serving_ends.insert((host, epoch), Duration::MAX);
            }
            _ => self.end_service(host),
        }
    }

    fn end_service(&mut self, host: HostId) {
        let ends = self.checker.recovery.serving_ends.iter_mut().filter(|((node, _), _)| *node == host);
        ends.for_each(|(_, end)| *end = self.now.min(*end));
    }

    /// Returns whether `host` has not voted since its restart, and a node has since served an epoch that its own has
    /// retired, with an entry that its own lacks.
    fn has_serving_rival(&self, host: HostId) -> bool {
        let RecoveryCheck { nodes, serving_ends, .. } = &self.checker.recovery;
        let Some((started_at, epoch)) = nodes[&host].quarantine else { return false };
        serving_ends.iter().any(|(&(peer, rival), &end)| {
            end >= started_at
                && self
                    .checker
                    .epochs
                    .get(&epoch)
                    .is_some_and(|own| own.lineage.retired_epochs.contains(&rival))
                && self.checker.has_entry_outside(rival, &self.servers[peer].disk, epoch)
        })
    }

    fn check_new_seal(&mut self, host: HostId, epoch: Epoch) {
        let mut statuses = self.get_nodes().filter_map(|peer| self.read_status(peer));
        let is_unretired = |Status { membership, .. }: Status| {
            let other = membership.get_epoch();
            other != Epoch::default()
                && !membership.is_forming()
                && !self.checker.includes_epoch(epoch, other)
        };
        if epoch != Epoch::default()
            && (self.checker.has_unretired_epoch(epoch) || statuses.any(is_unretired))
        {
            return self.checker.coverage.record(Path::SealedBesideNewEpoch);
        }
        if self.has_serving_rival(host) {
            return;
        }
        self.checker.coverage.record(Path::SealedByCommand);
        // A stalled driver reports its seal late.
        let process = self.servers[host].process.as_ref().expect("the node is running");
        let since = self.now.saturating_sub(MAX_COMMAND_DELAY);
        let late_since = (process.disturbed_until > since)
            .then(|| process.disturbed_since.saturating_sub(MAX_COMMAND_DELAY));
        let effect = format!("n{host} is sealed at {:?}", self.now);
        self.checker.recovery.commands.require_cause(effect, |command| {
            let may_seal =
                matches!(command.request, AdminRequest::Recover { .. }) || is_readmission_of(command, host);
            let is_late = late_since.is_some_and(|time| command.was_running_since(time));
            may_seal && (is_late || (command.was_running_since(since) && !command.has_succeeded))
        });
    }

    /// Checks that `host` may take part in `epoch`. Only a readmission returns it to an epoch that it was sealed in.
    fn check_participation(&mut self, host: HostId, epoch: Epoch) {
        let seal = self.get_node_record(host).seal.take().filter(|(_, sealed_epoch)| *sealed_epoch == epoch);
        let node = &self.checker.recovery.nodes[&host];
        let has_stayed = node.epoch.is_some_and(|(own, _)| own == epoch);
        let is_retiring =
            |other: Epoch| has_stayed && other != epoch && self.checker.includes_epoch(other, epoch);
        let is_awaited = node.awaiting_epochs.iter().copied().any(is_retiring);
        if let Some(sealed_at) = seal.map(|(sealed_at, _)| sealed_at).or(is_awaited.then_some(Duration::ZERO))
        {
            self.require_readmission(
                host,
                sealed_at,
                format!("the sealed node n{host} takes part in {epoch}"),
            );
        }
    }

    fn require_readmission(&mut self, host: HostId, since: Duration, effect: String) {
        self.checker.recovery.commands.require_cause(effect, |command| {
            is_readmission_of(command, host)
                && command.was_running_since(since.saturating_sub(MAX_COMMAND_DELAY))
        });
    }

    /// Checks that `host` was allowed to enter the epoch of its `status`, once it has applied an entry of that.
    pub fn check_epoch_move(&mut self, host: HostId, status: &Status) {
        let (now, epoch, server) = (self.now, status.membership.get_epoch(), &self.servers[host]);
        let has_entered =
            server.get_replica().is_some_and(|replica| replica.observations.last_committed.epoch == epoch)
                && self.checker.epochs.contains_key(&epoch);
        let is_lost = self.checker.epochs.get(&epoch).is_some_and(|record| record.lost_hosts.contains(&host));
        let (is_damaged, node) = (self.faults.is_damaged(host), self.get_node_record(host));
        if !has_entered || !is_participating(status) || node.epoch.is_some_and(|(own, _)| own == epoch) {
            return;
        }
        node.earlier_epochs.insert(epoch);
        let Some((previous, entered_at)) = node.epoch.replace((epoch, now)) else { return };
        // A rollback may restore the seal that names this epoch.
        if !node.awaiting_epochs.contains(&epoch) && (is_lost || !is_damaged) {
            self.require_readmission(
                host,
                entered_at,
                format!("n{host} moves from epoch {previous} to {epoch}"),
            );
        }
    }

    /// Checks that `host`, which sends a vote, an acknowledgement or another message of its Raft group, is not sealed.
    pub fn check_sender(&self, host: HostId) {
        assert!(
            !self.is_sealed(host) || self.read_status(host).is_some_and(|status| status.role != Role::Sealed),
            "the sealed node n{host} sends a message of its Raft group"
        );
    }

    /// Checks that `host`, which is about to install a checkpoint, has kept any records that its epoch lacks.
    pub fn check_replacement(&mut self, host: HostId) {
        let epoch = self.read_status(host).expect("the node has booted").membership.get_epoch();
        let is_moving = self.get_node_record(host).epoch.is_some_and(|(own, _)| own != epoch);
        if is_moving
            && self.checker.epochs.contains_key(&epoch)
            && !self.faults.is_damaged(host)
            && let Some(end) = load_end_cursor(&self.servers[host].disk)
            && end.epoch != epoch
            && !self.checker.contains_cursor(epoch, end)
        {
            self.get_node_record(host).kept_ends.push(end);
            self.checker.coverage.record(Path::KeptFilesChecked);
            self.check_kept_states(host);
            self.reach_recovery_step(host, RecoveryStep::InstallingCheckpoint);
        }
    }

    pub fn check_kept_states(&self, host: HostId) {
        for &end in self.checker.recovery.nodes.get(&host).iter().flat_map(|node| &node.kept_ends) {
            let is_kept = has_kept_files(&self.servers[host].disk, end);
            assert!(is_kept, "n{host} has replaced its data through {end}, and has not kept it");
        }
    }

    /// Runs the periodic checks.
    pub(super) fn monitor_seals(&mut self) {
        for host in self.get_nodes() {
            if self.faults.is_damaged(host) {
                self.get_node_record(host).kept_ends.clear();
            }
            if self.servers[host].process.is_none() {
                self.end_service(host);
            }
            self.check_sealed_service(host);
            self.get_nodes().for_each(|peer| self.check_contact(host, peer));
        }
    }

    fn check_sealed_service(&mut self, host: HostId) {
        let Some(process) = &self.servers[host].process else { return };
        let Some(replica) = process.replica.as_ref().filter(|_| self.is_sealed(host)) else { return };
        let sealed_at = replica.observations.settled_at;
        if self.now > sealed_at.max(process.disturbed_until) + SEAL_PROPAGATION_TIME {
            let is_answering = replica.is_answering_queries(self.read_clocks(host).monotonic);
            assert!(
                !replica.observations.is_serving && !is_answering,
                "n{host} serves although it has been sealed since {sealed_at:?}"
            );
        }
    }

    /// Returns whether `host` takes part in an epoch, and can hear from `peer` of a formed one that it has not retired.
    fn has_contact(&self, host: HostId, peer: HostId) -> Option<bool> {
        let [own, other] = [host, peer].map(|host| {
            let server = &self.servers[host];
            let is_healthy = server.process.as_ref()?.disturbed_until < self.now && !server.is_foreign;
            server.get_status().filter(|status| is_healthy && is_participating(status))
        });
        let (own, other) = (&own?.membership, &other?.membership);
        Some(
            !self.checker.includes_epoch(own.get_epoch(), other.get_epoch())
                && !own.get_lineage().contains_epoch(other.get_epoch())
                && own.get_lineage().cluster_id == other.get_lineage().cluster_id
                && !other.is_forming()
                && (list_members(own).any(|member| member == peer)
                    || list_members(other).any(|member| member == host))
                && [host, peer].iter().all(|&host| self.servers[host].disk_full_until < self.now)
                && self.network.get_reliable_since(host, peer)? < self.now,
        )
    }

    fn check_contact(&mut self, host: HostId, peer: HostId) {
        if self.has_contact(host, peer) != Some(true) {
            self.checker.recovery.contact_times.remove(&(host, peer));
            return;
        }
        let since = *self.checker.recovery.contact_times.entry((host, peer)).or_insert(self.now);
        assert!(
            self.now < since + CONTACT_TIMEOUT,
            "n{host} is not sealed, although it has reached the unretired epoch of n{peer} since {since:?}"
        );
    }
}
