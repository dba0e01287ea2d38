//! Watches the messages between a node's machines, to feed the checker and to count recovery paths.

use std::time::Duration;

use curlew_consensus::{AppliedState, CommittedEntry, Status};
use curlew_protocol::link::{LinkResponse, Role};
use curlew_replica::{
    ApplierInput, CheckpointerInput, Driver, DriverInput, ExecutorInput, LogWriterInput, Output, RouterInput,
};
use curlew_types::Term;
use rand::Rng;

use super::parse_host;
use crate::check::{EntryId, WaitingTasks};
use crate::coverage::{Fault, Path};
use crate::faults::RecoveryStep;
use crate::world::{HostId, World, trace};

/// The parts of a node's `not_ready_reason` that show a recovery path.
const REASONS: [(&str, Path); 4] = [
    ("after a restart", Path::Quarantine),
    ("its log is damaged", Path::DamageDetected),
    ("its disk is old", Path::OldDiskDetected),
    ("its files are copies", Path::CopiedFilesDetected),
];

/// What has been seen of one process of a node.
#[derive(Default)]
pub(crate) struct Observations {
    pub status: Option<Status>,
    /// When it last changed its role, its reason for not being ready, or whether it takes writes.
    pub settled_at: Duration,
    /// When it first reported its current term.
    pub term_changed_at: Duration,
    /// When it was last the only voter, and so a majority by itself.
    pub sole_voter_at: Duration,
    pub waiting_tasks: WaitingTasks,
    pub is_ready: bool,
    pub is_serving: bool,
    pub is_ready_to_exit: bool,
    /// The last entry that the driver has passed to the applier.
    pub last_committed: EntryId,
    /// The mutations that have reached the executor, and the batches that it has proposed.
    pub received_call_count: usize,
    pub proposal_count: usize,
    /// The jobs that it has sent to the speculation worker.
    pub worker_job_count: usize,
    /// The replacements of its state that were sent to the applier.
    pub replacement_count: usize,
    last_permit_term: Option<Term>,
}

impl World {
    pub(super) fn observe_boot(&mut self, host: HostId, applied: &AppliedState) {
        self.checker.coverage.record_if(applied.index.0 > 0, Path::BootFromCheckpoint);
        self.record_boot(host);
        self.observe_loaded_state(host, applied);
        self.observe_status(host);
    }

    fn observe_loaded_state(&mut self, host: HostId, applied: &AppliedState) {
        let replica = self.servers[host].get_replica_mut().expect("the node is running");
        replica.observations.last_committed = EntryId::from(applied);
        self.checker.record_loaded_entry(EntryId::from(applied));
        self.check_epoch_move(host, &self.read_status(host).expect("the node has booted"));
        self.check_state(host);
    }

    /// Checks that the node's state is the one that its last applied entry must give.
    pub fn check_state(&mut self, host: HostId) {
        if let Some(applier) =
            self.servers[host].get_replica().and_then(|replica| replica.applier.machine.as_ref())
            && !self.servers[host].is_foreign
        {
            let (version, applied) = applier.get_published();
            self.checker.check_state(host, EntryId::from(applied), version);
        }
    }

    pub(super) fn observe_output(&mut self, host: HostId, output: &Output) {
        let is_foreign = self.servers[host].is_foreign;
        let observations =
            &mut self.servers[host].get_replica_mut().expect("the node is running").observations;
        let coverage = &mut self.checker.coverage;
        match output {
            Output::Applier(ApplierInput::Entries(entries)) if !is_foreign => {
                self.observe_entries(host, entries)
            }
            Output::Driver(DriverInput::StateReplaced(applied, _)) => {
                trace!(self, "n{host} replaces its state with that at entry {}", applied.index);
                coverage.record(if applied.index.0 > 0 {
                    Path::CheckpointInstalled
                } else {
                    Path::StateDiscarded
                });
                self.observe_loaded_state(host, applied);
            }
            Output::Driver(DriverInput::Applied(..)) if self.random.random_ratio(1, 64) => {
                self.check_state(host)
            }
            Output::Router(RouterInput::Consensus(_)) | Output::Executor(ExecutorInput::SetPermit(None)) => {
                self.observe_status(host)
            }
            Output::Executor(ExecutorInput::SetPermit(Some(_))) => {
                let term = observations.status.as_ref().map(|status| status.term);
                let previous_term = std::mem::replace(&mut observations.last_permit_term, term);
                coverage.record_if(previous_term == term, Path::PermitRenewedInTerm);
                self.observe_status(host);
            }
            Output::Executor(ExecutorInput::Calls(calls)) => observations.received_call_count += calls.len(),
            Output::Driver(DriverInput::Propose { .. }) => observations.proposal_count += 1,
            Output::Applier(ApplierInput::ReplaceState { .. }) => observations.replacement_count += 1,
            Output::SpeculationWorker(_) => observations.worker_job_count += 1,
            Output::Driver(DriverInput::DiskFull) => coverage.record(Path::DiskFullReported),
            Output::Driver(DriverInput::CheckpointWritten(Some(_))) => {
                coverage.record(Path::CheckpointWritten)
            }
            Output::Driver(DriverInput::CheckpointDamaged) => {
                coverage.record(Path::DamagedCheckpointRewritten)
            }
            Output::Driver(DriverInput::WalRead(_, entries)) if !entries.is_empty() => {
                coverage.record(Path::EvictedEntriesRead)
            }
            Output::LogWriter(LogWriterInput::Compact(_)) => coverage.record(Path::LogCompacted),
            Output::Checkpointer(CheckpointerInput::Fetch { peers, .. }) => {
                self.corrupt_source(parse_host(&peers[0]))
            }
            Output::Checkpointer(CheckpointerInput::Write(..)) => {
                self.fire_crash_trigger(host, Fault::CrashInCheckpoint)
            }
            Output::Checkpointer(CheckpointerInput::Install(..)) => {
                self.check_replacement(host);
                self.fire_crash_trigger(host, Fault::CrashInInstall)
            }
            Output::Checkpointer(CheckpointerInput::KeepFiles(_)) => {
                self.record_keep_request(host);
                self.reach_recovery_step(host, RecoveryStep::KeepingFiles)
            }
            _ => {}
        }
    }

    pub(super) fn observe_response(&mut self, host: HostId, response: &LinkResponse) {
        let observations =
            &mut self.servers[host].get_replica_mut().expect("the node is running").observations;
        match response {
            LinkResponse::Status(status) => {
                (observations.is_ready, observations.is_serving) =
                    (status.node.ready, status.unavailable.is_none());
            }
            LinkResponse::Redirect { .. } => self.checker.coverage.record(Path::CallRedirected),
            LinkResponse::Reply { queue_delay_us: 1.., .. } => {
                self.checker.coverage.record(Path::QueueDelayReported)
            }
            _ => {}
        }
    }

    fn observe_entries(&mut self, host: HostId, entries: &[CommittedEntry]) {
        let (status, time_ms) = (self.read_status(host).expect("the node has booted"), self.get_time_ms());
        for entry in entries {
            let replica = self.servers[host].get_replica_mut().expect("the node is running");
            let (parent_epoch, last) =
                (replica.observations.last_committed.epoch, &mut replica.observations.last_committed);
            if !self.checker.record_entry(host, &status, last, entry, time_ms) {
                continue;
            }
            let id = *last;
            trace!(self, "n{host} commits {}", self.checker.describe_entry(id));
            match &entry.membership {
                Some(membership) if id.epoch != parent_epoch && id.index.0 > 1 => {
                    self.check_epoch_start(parent_epoch, membership);
                    self.reach_recovery_step(host, RecoveryStep::EpochStarted);
                }
                Some(membership) if !membership.is_forming() => {
                    self.reach_recovery_step(host, RecoveryStep::VotersChanged)
                }
                _ => {}
            }
        }
        self.check_epoch_move(host, &status);
    }

    fn observe_status(&mut self, host: HostId) {
        let has_bad_disk = self.is_disk_stalled(host) || self.servers[host].full_disk_count > 0;
        let replica = self.servers[host].get_replica_mut().expect("the node is running");
        let status = replica.driver.machine.as_ref().map(Driver::get_status).expect("the node has booted");
        let get_writable_term = |status: &Status| status.writable.map(|writable| writable.term);
        let writable_term = replica.observations.status.as_ref().and_then(get_writable_term);
        let has_changed = writable_term != get_writable_term(&status);
        let has_fewer_members = (replica.observations.status.as_ref()).is_some_and(|old| {
            old.membership.get_members().count() > status.membership.get_members().count()
        });
        // A majority of the new voters need not have been one of the old, so a leader keeps only its time with the old.
        let old_steady_time = (has_fewer_members && writable_term.is_some())
            .then(|| self.measure_steady_time_with_clocks(host));
        if writable_term.is_some() && has_changed && status.role != Role::Sealed {
            self.check_end_of_leadership(host, status.term);
        }
        self.check_seal(host, &status);
        let replica = self.servers[host].get_replica_mut().expect("the node is running");
        if has_changed {
            replica.observations.settled_at = self.now;
        } else if let Some(steady_time) = old_steady_time {
            replica.observations.settled_at = self.now - steady_time;
        }
        let previous = replica.observations.status.take();
        let previous = previous.as_ref();
        if previous.is_none_or(|previous| previous.term != status.term) {
            replica.observations.term_changed_at = self.now;
        }
        let count_voters =
            |status: &Status| status.membership.get_members().filter(|member| member.is_voter).count();
        if previous.is_some_and(|status| status.role == Role::Leader && count_voters(status) == 1) {
            replica.observations.sole_voter_at = self.now;
        }
        let (previous_role, coverage) = (previous.map(|status| status.role), &mut self.checker.coverage);
        let previous_reason = previous.and_then(|status| status.not_ready_reason.as_deref());
        let reason = status.not_ready_reason.as_deref();
        if (previous_role, previous_reason) != (Some(status.role), reason) {
            replica.observations.settled_at = self.now;
            trace!(
                self,
                "n{host} is {:?} in term {}: {}",
                status.role,
                status.term,
                reason.unwrap_or("settled")
            );
            for (text, path) in REASONS {
                let has_text = |reason: Option<&str>| reason.is_some_and(|reason| reason.contains(text));
                coverage.record_if(has_text(reason) && !has_text(previous_reason), path);
            }
        }
        if previous_role != Some(status.role) {
            coverage.record_if(status.role == Role::Leader, Path::LeaderElected);
            coverage
                .record_if(previous_role == Some(Role::Leader) && has_bad_disk, Path::HandoverFromBadDisk);
            coverage.record_if(
                status.role == Role::Learner && self.faults.is_damaged(host),
                Path::RejoinUnderNewId,
            );
        }
        let new_role = Some(status.role).filter(|role| previous_role != Some(*role));
        replica.observations.status = Some(status);
        match new_role {
            Some(Role::Sealed) => self.reach_recovery_step(host, RecoveryStep::Sealed),
            Some(Role::Learner) => self.reach_recovery_step(host, RecoveryStep::Joined),
            _ => {}
        }
    }
}
