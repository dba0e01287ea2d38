//! Applies committed entries to the state, and publishes versions of it.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use curlew_consensus::{AppliedState, CommittedEntry, EntryPayload};
use curlew_state::{AppliedRecords, Batch, BatchError, State, StateConfig, TreeSet, Version};
use curlew_storage::StorageError;

use crate::checkpointer::{LoadCheckpointError, Replacement};
use crate::{DriverInput, ExecutorInput, Measurement, Now, Outbox, Output, RouterInput, Stage, StateMachine};

/// A version is published once it has this many records, so that the first of them is not
/// held up by a long backlog.
const MAX_RECORDS_PER_VERSION: usize = 128;
/// Waiting batches are applied together up to this size, which is about 400 records.
const MAX_GROUP_BYTES: usize = 192 << 10;
/// One thread applies this many bytes of compressed entries in about 5 ms. A smaller backlog needs no helpers.
const MIN_SHARED_BACKLOG_BYTES: usize = 64 << 10;
/// How often a paused applier checks whether the old versions that reached their cap are gone.
const PIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// An input of the [`Applier`].
pub enum ApplierInput {
    /// The next committed entries.
    Entries(Vec<CommittedEntry>),
    /// Whether the executor needs versions. `true` also sends it the current one.
    SetExecutorSubscription(bool),
    /// Asks for the current version, to write a checkpoint from.
    PinVersion,
    /// The trees whose written keys the router needs, until the state is replaced.
    WatchTrees(TreeSet),
    /// A restricted link has opened. See [`State::set_keeping_recent_events`].
    KeepRecentEvents,
    /// Replaces the state.
    ReplaceState(Replacement),
    /// The router has let go of the state that is to be replaced.
    StateReleased,
}

/// The state machine that owns the committed state.
pub struct Applier {
    state: State,
    state_config: StateConfig,
    /// The last entry that `state` holds.
    applied: AppliedState,
    /// Always the version of `state`, between steps.
    version: Version,
    /// Each with the time at which it arrived.
    entries: VecDeque<(CommittedEntry, Duration)>,
    is_executor_subscribed: bool,
    /// What replaces the state once the router has released it.
    replacement: Option<Replacement>,
    /// Whether applying has stopped because old versions pin too much memory.
    is_paused: bool,
    /// Whether it has got [`ApplierInput::KeepRecentEvents`], which also applies to later states and epochs.
    keeps_recent_events: bool,
}

/// Applies the first entry of an epoch, with which `applied` ends.
pub(crate) fn start_epoch(state: &mut State, applied: &AppliedState, config: StateConfig) {
    state.set_epoch(applied.get_epoch(), config);
    if let block_count @ 1.. = applied.membership.count_lossy_recoveries() {
        state.advance_serial_keys(block_count.try_into().unwrap_or(u16::MAX));
        // The lost records may have sent or cancelled any of them.
        state.pause_all_actions();
    }
}

impl Applier {
    pub(crate) fn new(
        mut state: State,
        applied: AppliedState,
        state_config: StateConfig,
        outbox: &mut Outbox,
    ) -> Self {
        // Only the checkpoint of a restore holds the state of another epoch than its own.
        state.set_epoch(applied.get_epoch(), state_config);
        state.set_lineage(applied.get_lineage());
        let version = state.publish();
        outbox.record(Measurement::Memory(state.get_memory_usage()));
        outbox.push(Output::Router(RouterInput::Applied {
            version: version.clone(),
            index: applied.index,
            records: None,
        }));
        Self {
            state,
            state_config,
            applied,
            version,
            entries: VecDeque::new(),
            is_executor_subscribed: false,
            replacement: None,
            keeps_recent_events: false,
            is_paused: false,
        }
    }

    /// Returns the newest version and the last entry that it holds.
    pub fn get_published(&self) -> (&Version, &AppliedState) {
        (&self.version, &self.applied)
    }

    /// Applies `entry`, and returns whether a version must be published before the next one.
    fn apply_entry(
        &mut self,
        entry: &CommittedEntry,
        records: &mut AppliedRecords,
        outbox: &mut Outbox,
    ) -> Result<bool, BatchError> {
        self.applied.advance(entry);
        if entry.membership.is_some() {
            self.state.set_lineage(self.applied.get_lineage());
        }
        Ok(match &entry.payload {
            EntryPayload::Empty => false,
            EntryPayload::Epoch(_) => {
                start_epoch(&mut self.state, &self.applied, self.state_config);
                true
            }
            EntryPayload::Data(bytes) => {
                let batch_count = self.apply_group(bytes, records)?;
                if batch_count == 0 {
                    tracing::warn!(
                        index = entry.index.0,
                        "skipped a batch that was executed on another state"
                    );
                    outbox.push(Output::Driver(DriverInput::BatchSkipped(entry.index)));
                }
                records.record_count() >= MAX_RECORDS_PER_VERSION
                    || records.iter().any(|record| record.get_verify_marker().is_some())
            }
        })
    }

    /// Applies the batch of `entry`, together with as many of the waiting ones as the state takes. Returns how
    /// many it applied.
    fn apply_group(&mut self, entry: &Bytes, records: &mut AppliedRecords) -> Result<usize, BatchError> {
        let first = Batch::decompress(entry)?;
        let mut group_bytes = first.len();
        let candidates = Vec::from_iter(self.entries.iter().map_while(|(entry, _)| {
            let EntryPayload::Data(bytes) = &entry.payload else { return None };
            group_bytes += Batch::get_decompressed_size(bytes);
            (group_bytes <= MAX_GROUP_BYTES).then(|| (bytes, OnceCell::new()))
        }));
        // A malformed entry ends the group, and is reported when it comes first.
        let following = (candidates.iter())
            .map_while(|(bytes, batch)| batch.get_or_init(|| Batch::decompress(bytes)).as_ref().ok());
        self.state.set_keeping_recent_events(self.keeps_recent_events);
        let batch_count = self.state.apply_batches(&first, following, records)?;
        self.entries
            .drain(..batch_count.saturating_sub(1))
            .for_each(|(entry, _)| self.applied.advance(&entry));
        Ok(batch_count)
    }

    fn has_large_backlog(&self) -> bool {
        let mut backlog_bytes = 0;
        self.entries.iter().any(|(entry, _)| {
            if let EntryPayload::Data(bytes) = &entry.payload {
                backlog_bytes += bytes.len();
            }
            backlog_bytes >= MIN_SHARED_BACKLOG_BYTES
        })
    }

    /// Returns whether applying must wait until an old version is dropped. A version cannot be taken from
    /// its reader, so this is what bounds the memory that it pins.
    fn check_pin_cap(&mut self) -> bool {
        if self.version.store().is_pin_cap_reached() {
            // Publishing reclaims the versions that have been dropped.
            self.version = self.state.publish();
        }
        let was_paused = std::mem::replace(&mut self.is_paused, self.version.store().is_pin_cap_reached());
        if self.is_paused && !was_paused {
            let pinned_bytes = self.state.get_memory_usage().pinned_bytes;
            tracing::warn!(pinned_bytes, "applying waits until a checkpoint or a reader drops its version");
        }
        self.is_paused
    }

    fn report_branches(&self, outbox: &mut Outbox) {
        let (ended, current) = (self.version.read_ended_branches(), self.version.cursor().branch);
        outbox.push(Output::Driver(DriverInput::BranchChanged(ended, current)));
    }

    fn publish_to_executor(&self, now: Duration, outbox: &mut Outbox) {
        if self.is_executor_subscribed {
            let delay = self
                .entries
                .front()
                .map_or(Duration::ZERO, |(_, arrived_at)| now.saturating_sub(*arrived_at));
            outbox.push(Output::Executor(ExecutorInput::Published(
                self.version.clone(),
                self.applied.index,
                delay,
            )));
        }
    }

    fn replace_state(&mut self, outbox: &mut Outbox) {
        // The old state is freed first, so that the node never holds two.
        self.state = State::new();
        self.version = self.state.publish();
        let loaded = match self.replacement.take().unwrap_or(Replacement::Empty).load() {
            Err(LoadCheckpointError::Storage(StorageError::Damaged(damage))) => {
                tracing::warn!(%damage, "the received checkpoint is damaged, and will be fetched again");
                Replacement::Empty.load()
            }
            loaded => loaded,
        };
        match loaded {
            Ok((state, applied)) => {
                // The node may have been elected meanwhile.
                *self = Self {
                    is_executor_subscribed: self.is_executor_subscribed,
                    ..Self::new(state, applied.clone(), self.state_config, outbox)
                };
                outbox.push(Output::Driver(DriverInput::StateReplaced(applied, self.version.seq())));
                self.report_branches(outbox);
            }
            Err(error) => outbox.push(Output::Fatal(format!("cannot load the received checkpoint: {error}"))),
        }
    }
}

impl StateMachine for Applier {
    type Input = ApplierInput;

    fn handle_input(&mut self, now: Now, input: ApplierInput, outbox: &mut Outbox) {
        match input {
            ApplierInput::Entries(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry, now.monotonic)))
            }
            ApplierInput::SetExecutorSubscription(is_subscribed) => {
                self.is_executor_subscribed = is_subscribed;
                self.publish_to_executor(now.monotonic, outbox);
            }
            ApplierInput::PinVersion => {
                outbox.push(Output::Driver(DriverInput::VersionPinned(
                    self.version.clone(),
                    self.applied.clone(),
                )));
            }
            ApplierInput::WatchTrees(trees) => self.state.watch_trees(trees),
            ApplierInput::KeepRecentEvents => self.keeps_recent_events = true,
            ApplierInput::ReplaceState(replacement) => {
                self.entries.clear();
                self.replacement = Some(replacement);
                outbox.push(Output::Router(RouterInput::ReleaseState));
            }
            ApplierInput::StateReleased => self.replace_state(outbox),
        }
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        self.entries.front()?;
        if self.check_pin_cap() {
            return Some(now.monotonic + PIN_POLL_INTERVAL);
        }
        self.state.set_keeping_up(!self.has_large_backlog());
        let mut records = AppliedRecords::default();
        while let Some((entry, _)) = self.entries.pop_front() {
            match self.apply_entry(&entry, &mut records, outbox) {
                Ok(true) => break,
                Ok(false) => {}
                Err(BatchError::ClusterVersion(error)) => {
                    outbox.push(Output::Fatal(error.to_string()));
                    return None;
                }
                Err(error) => panic!("committed entry {} cannot be applied: {error}", entry.index),
            }
        }
        // The commit point for clients: only a published version's records are answered and emitted.
        let previous_branch = self.version.cursor().branch;
        self.version = self.state.publish();
        if self.version.cursor().branch != previous_branch {
            self.report_branches(outbox);
        }
        let (version, index) = (self.version.clone(), self.applied.index);
        outbox.push(Output::Router(RouterInput::Applied { version, index, records: Some(records) }));
        self.publish_to_executor(now.monotonic, outbox);
        outbox.push(Output::Driver(DriverInput::Applied(
            index,
            self.version.get_cluster_version(),
            self.version.seq(),
        )));
        outbox.record(Measurement::StageFinished(Stage::Apply, now.monotonic));
        outbox.record(Measurement::Memory(self.state.get_memory_usage()));
        self.entries.front().map(|_| now.monotonic)
    }
}

#[cfg(test)]
mod tests {
    use curlew_btree::MemoryConfig;
    use curlew_state::{BatchId, Overlay};
    use curlew_types::{LogIndex, Seq, Term};

    use super::*;

    /// Returns an applier with three records to apply, and old versions that pin more than the cap.
    fn create_applier(outbox: &mut Outbox) -> (Applier, Vec<Version>) {
        let config = MemoryConfig { min_pin_limit_bytes: 2_000, ..MemoryConfig::default() };
        let mut state = State::with_memory_config(config);
        // Each pins its own copy of the metadata.
        let old_versions = Vec::from_iter((0..200).map(|_| state.publish()));
        let mut applier = Applier::new(state, AppliedState::default(), StateConfig::default(), outbox);
        let mut overlay = Overlay::new(applier.version.clone());
        for number in 1..=3 {
            // A marker ends its step.
            overlay.commit_verify_marker(number, number.into());
            let batch = overlay.take_batch(BatchId { term: Term(1), number }).unwrap();
            let payload = EntryPayload::Data(batch.bytes.into());
            applier.entries.push_back((
                CommittedEntry { index: LogIndex(number), term: Term(1), payload, membership: None },
                Duration::ZERO,
            ));
        }
        (applier, old_versions)
    }

    /// Runs ten steps at `monotonic`, and returns whether one of them stopped the node.
    fn run_steps(applier: &mut Applier, monotonic: Duration, outbox: &mut Outbox) -> bool {
        (0..10).any(|_| {
            applier.run_step(Now { monotonic, wall_ms: 0 }, outbox);
            outbox.drain().any(|output| matches!(output, Output::Fatal(_)))
        })
    }

    /// A node can be elected while it discards a damaged checkpoint.
    #[test]
    fn the_executor_stays_subscribed_when_the_state_is_replaced() {
        let (mut outbox, now) = (Outbox::new("n1".into()), Now { monotonic: Duration::ZERO, wall_ms: 0 });
        let (mut applier, _) = create_applier(&mut outbox);
        let entries = Vec::from_iter(applier.entries.drain(..).map(|(entry, _)| entry));
        for input in [
            ApplierInput::ReplaceState(Replacement::Empty),
            ApplierInput::SetExecutorSubscription(true),
            ApplierInput::StateReleased,
            ApplierInput::Entries(entries),
        ] {
            applier.handle_input(now, input, &mut outbox);
        }
        while applier.run_step(now, &mut outbox).is_some() {}
        assert!(
            outbox.drain().any(|output| matches!(
                output,
                Output::Executor(ExecutorInput::Published(_, LogIndex(3), _))
            ))
        );
    }

    #[test]
    fn applying_waits_at_the_pin_cap_until_the_old_versions_are_dropped() {
        let mut outbox = Outbox::new("n1".into());
        let (mut applier, old_versions) = create_applier(&mut outbox);
        assert!(!run_steps(&mut applier, Duration::ZERO, &mut outbox));
        assert!(!run_steps(&mut applier, Duration::from_secs(3600), &mut outbox));
        assert_eq!(applier.version.seq(), Seq(0));
        drop(old_versions);
        assert!(!run_steps(&mut applier, Duration::from_secs(3601), &mut outbox));
        assert_eq!(applier.version.seq(), Seq(3));
    }
}
