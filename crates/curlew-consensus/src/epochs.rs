//! Seals this node, and moves it between epochs on an operator's command.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::admin::ReadmitReport;
use curlew_types::{Epoch, NodeName};

use crate::api::{AdminError, Output};
use crate::consensus::Consensus;
use crate::membership::{History, Membership};
use crate::message::{Body, Command, Condition, Report, Sender};
use crate::seal::Seal;

const KEEP_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The progress of [`Output::KeepFiles`].
#[derive(Default)]
pub(crate) enum KeptFiles {
    #[default]
    Absent,
    Requested {
        has_failed: bool,
    },
    Failed {
        at: Duration,
    },
    Kept {
        prefix: String,
    },
}

/// The last `member readmit` that this node has handled.
pub(crate) struct Readmission {
    request_id: u64,
    started_at: Duration,
    result: Option<Result<ReadmitReport, AdminError>>,
}

impl Consensus {
    /// Answers an [`Output::KeepFiles`] with the prefix of the kept files, or `None` if the disk is full.
    pub fn handle_files_kept(&mut self, now: Duration, prefix: Option<String>) {
        self.advance_time(now);
        if matches!(self.kept_files, KeptFiles::Requested { .. }) {
            self.kept_files =
                prefix.map_or(KeptFiles::Failed { at: self.now }, |prefix| KeptFiles::Kept { prefix });
            self.needs_maintenance = true;
        }
    }

    /// Returns the prefix of this sealed node's kept files, and asks for them if they are not yet kept.
    pub(crate) fn keep_files(&mut self) -> Option<String> {
        let has_failed = match &self.kept_files {
            KeptFiles::Kept { prefix } => return Some(prefix.clone()),
            KeptFiles::Absent => false,
            KeptFiles::Failed { at } if self.now >= *at + KEEP_RETRY_INTERVAL => true,
            KeptFiles::Failed { .. } | KeptFiles::Requested { .. } => return None,
        };
        if self.is_seal_durable() {
            let logged = Some(self.get_log_end_membership()).filter(|logged| !logged.is_empty());
            let history = logged.map(|logged| logged.history).or(self.get_own_history()).unwrap_or_default();
            let label = format!("{}-{}", Epoch(history.epoch), self.get_log().get_last_index());
            self.kept_files = KeptFiles::Requested { has_failed };
            self.outputs.push_back(Output::KeepFiles { label });
        }
        None
    }

    /// A node without a WAL stores no seal. It has no id either, so it cannot acknowledge anything.
    pub(crate) fn is_seal_durable(&self) -> bool {
        (self.writes.is_wal_abandoned() || self.is_everything_durable()) && !self.catch_up.is_installing
    }

    /// Returns the epoch that this node belongs to, unless it has no data.
    pub(crate) fn get_own_history(&self) -> Option<History> {
        let logged = self.get_log_end_membership();
        (self.identity.as_ref().map(|identity| identity.history))
            .or((!logged.is_empty()).then_some(logged.history))
    }

    /// Returns whether `epoch` is this node's own, or is retired by it.
    fn is_in_lineage(&self, epoch: u64) -> bool {
        self.get_log_end_membership().contains_epoch(epoch)
            || (self.identity.as_ref())
                .is_some_and(|own| own.history.epoch == epoch || own.retired_epochs.contains(&epoch))
    }

    /// Seals this node, if it is not sealed, and applies `change` to the seal.
    fn update_seal(&mut self, change: impl FnOnce(&mut Seal)) {
        let mut seal = self.seal.get_seal().cloned().unwrap_or_default();
        if let Some(identity) = &self.identity {
            seal.known_epochs.extend(identity.retired_epochs.iter().chain([&identity.history.epoch]));
        }
        seal.known_epochs.extend(self.get_log_end_membership().list_epochs());
        for membership in [&self.membership, &self.newest_membership] {
            if membership.is_formed() {
                seal.formed_histories.insert(membership.history);
                seal.known_epochs.extend(membership.list_epochs());
            }
        }
        change(&mut seal);
        self.replace_seal(Some(seal));
    }

    fn replace_seal(&mut self, seal: Option<Seal>) {
        let was_sealed = self.seal.is_sealed();
        if !self.seal.replace_seal(self.now, seal) {
            return;
        }
        self.writes.is_state_changed = true;
        self.probe_now();
        let followed = self.newest_membership.history;
        if self.get_own_history().is_some_and(|own| own != followed)
            && self.seal.get_successor() != Some(followed.epoch)
        {
            self.set_newest_membership(&Arc::clone(&self.membership));
        }
        if !was_sealed {
            self.stop_participating();
            tracing::warn!("{}", self.explain_not_ready().unwrap_or_default());
        } else if !self.seal.is_sealed() {
            (self.kept_files, self.catch_up.replacement) = (KeptFiles::Absent, None);
            self.rejoin.waiting_since = self.run_time;
        }
    }

    /// Seals this node if `report` shows a formed epoch of its cluster that its own epoch has not retired.
    pub(crate) fn observe_epochs(&mut self, report: &Report) {
        let Some(own) = self.get_own_history() else { return };
        let reported = (report.membership.as_deref())
            .filter(|reported| {
                report.condition != Condition::Empty && reported.history.cluster_id == own.cluster_id
            })
            .filter(|reported| reported.history != own);
        if let Some(reported) = reported {
            let retires_own = reported.contains_epoch(own.epoch);
            if reported.is_formed() && (retires_own || !self.is_in_lineage(reported.history.epoch)) {
                self.update_seal(|seal| {
                    seal.formed_histories.insert(reported.history);
                    seal.known_epochs.extend(reported.list_epochs());
                });
            } else if retires_own && reported.awaits(&self.config.name) && self.writes.is_wal_abandoned() {
                // The epoch's command sealed this node, which has restarted without a WAL to store that in.
                let is_outdated = |successor: u64| reported.contains_epoch(successor);
                if self.seal.get_successor().is_none_or(is_outdated) {
                    self.seal_for(reported.history.epoch);
                }
            }
        }
        for history in report.seal.iter().flat_map(|seal| &seal.formed_histories) {
            if history.cluster_id == own.cluster_id && !self.is_in_lineage(history.epoch) {
                self.update_seal(|seal| {
                    seal.formed_histories.insert(*history);
                    seal.known_epochs.insert(history.epoch);
                });
            }
        }
    }

    pub(crate) fn seal_for(&mut self, epoch: u64) {
        self.update_seal(|seal| {
            seal.successor = Some(epoch);
            seal.known_epochs.insert(epoch);
        });
    }

    /// Ends the seal once this node is in its successor, unless that leaves a formed epoch unretired.
    pub(crate) fn maintain_seal(&mut self) {
        if let Some(seal) = self.seal.get_seal()
            && self.get_own_history().is_some_and(|own| seal.successor == Some(own.epoch))
            && !self.rejoin.is_forked
            && seal.formed_histories.iter().all(|history| self.is_in_lineage(history.epoch))
        {
            self.replace_seal(None);
        }
    }

    /// Carries out a step of an admin operation, which is based on this node's report of `observed_at`.
    pub(crate) fn handle_command(
        &mut self,
        from: &NodeName,
        sender: Sender,
        observed_at: Duration,
        command: Command,
    ) {
        if !self.seal.is_current(self.now, observed_at)
            || self.applier.is_discarding
            || self.catch_up.is_installing
        {
            return;
        }
        match command {
            Command::Initialize => self.request_initialization(),
            Command::Seal { epoch } => self.seal_for(epoch),
            Command::StartEpoch(plan) => {
                let log_end = (self.get_log_end_membership().history, self.get_log().get_last());
                if self.seal.get_successor() == Some(plan.history.epoch) && log_end == plan.log_end {
                    self.forget_foreign_peers();
                    self.start_recovered_epoch(plan);
                }
            }
            Command::Readmit { request_id } => {
                if let Some(result) = self.poll_readmission(request_id).map(|result| result.map(Some)) {
                    if *from == self.config.name {
                        self.finish_operation(request_id, result);
                    } else {
                        self.send(
                            from,
                            Body::AdminResponse { to_boot_id: sender.boot_id, request_id, result },
                        );
                    }
                }
            }
        }
    }

    /// Returns the result of a `member readmit` of this node, or `None` while the requester has to ask again.
    fn poll_readmission(&mut self, request_id: u64) -> Option<Result<ReadmitReport, AdminError>> {
        let mut readmission = (self.readmission.take().filter(|last| last.request_id == request_id))
            .unwrap_or(Readmission { request_id, started_at: self.now, result: None });
        readmission.result =
            readmission.result.or_else(|| self.advance_readmission(readmission.started_at).transpose());
        let result = readmission.result.clone();
        self.readmission = Some(readmission);
        result.filter(|result| result.is_err() || !self.seal.is_sealed() || self.is_seal_durable())
    }

    fn advance_readmission(&mut self, started_at: Duration) -> Result<Option<ReadmitReport>, AdminError> {
        let (name, own) = (self.config.name.clone(), self.get_own_history());
        let is_excluded = self.seal.is_sealed() || self.rejoin.is_forked;
        let target = self.find_serving_membership();
        if !is_excluded && !self.is_forming_beside_leader() {
            return Err(AdminError::NotSealed(name));
        }
        let Some(target) = target else { return Ok(None) };
        if !target.members.contains_key(&name) {
            return Err(AdminError::UnknownMember(name));
        }
        if self.rejoin.has_read_error {
            return Err(AdminError::ReadError(name.to_string()));
        }
        if self.writes.is_disk_full || matches!(self.kept_files, KeptFiles::Failed { at } if at >= started_at)
        {
            return Err(AdminError::DiskFull(name));
        }
        self.update_seal(|_| {});
        let mut report = ReadmitReport { kept_prefix: None, missing_record_count: Some(0) };
        if own.is_some_and(|own| own != target.history) || self.rejoin.is_forked {
            let Some(prefix) = self.keep_files() else { return Ok(None) };
            let is_comparable = !self.rejoin.is_forked && !self.writes.is_wal_abandoned();
            let (log, logged) = (self.get_log(), self.get_log_end_membership());
            let count = log.count_records_outside(logged, &target, self.config.read_seq_range);
            report = ReadmitReport {
                kept_prefix: Some(prefix),
                missing_record_count: count.filter(|_| is_comparable),
            };
        }
        self.seal_for(target.history.epoch);
        self.learn_membership(&target);
        Ok(Some(report))
    }

    /// Returns the configuration of a formed epoch that has a leader, and has retired all others that this node knows.
    pub(crate) fn find_serving_membership(&self) -> Option<Arc<Membership>> {
        let newest = &self.newest_membership;
        (self.get_recent_views().filter(|(_, view)| view.report.is_leader))
            .map(|(_, view)| {
                (view.report.membership.as_ref().unwrap_or(newest), view.report.membership_key.0)
            })
            .find(|(membership, history)| {
                membership.history == *history
                    && history.cluster_id == newest.history.cluster_id
                    && membership.is_formed()
                    && self.seal.get_seal().is_none_or(|seal| seal.is_covered_by(membership))
            })
            .map(|(membership, _)| Arc::clone(membership))
    }

    /// Returns whether this node's epoch has not formed, and another one has a leader.
    pub(crate) fn is_forming_beside_leader(&self) -> bool {
        let newest = &self.newest_membership;
        (self.get_own_history().filter(|own| newest.history != *own || newest.is_forming()))
            .is_some_and(|own| self.find_serving_membership().is_some_and(|serving| serving.history != own))
    }

    /// Returns whether this node turns from the epoch of `newest_membership` to that of `other`, in the same cluster.
    pub(crate) fn is_followed_epoch(&self, other: &Membership) -> bool {
        if let Some(epoch) = self.seal.get_successor().or(self.get_own_history().map(|own| own.epoch)) {
            return other.history.epoch == epoch;
        }
        // A node without data loses nothing in any epoch.
        let newest = &*self.newest_membership;
        let replaces = |next: &Membership, previous: &Membership| {
            next.contains_epoch(previous.history.epoch)
                && (next.is_formed() || next.awaits(&self.config.name))
        };
        let has_participant = |membership: &Membership| {
            (self.get_recent_views()).any(|(_, view)| {
                view.report.is_participating() && view.report.membership_key.0 == membership.history
            })
        };
        replaces(other, newest) || (has_participant(other) && !has_participant(newest))
    }
}
