//! The committed state and its one writer, which applies batches and publishes versions.

use std::sync::Arc;

use bytes::Bytes;
use curlew_btree::{MemoryConfig, MemoryUsage};
use curlew_types::{Access, ClusterVersion, Epoch, Lineage, Position, Seq};

use crate::apply::{BatchSpan, WriteTargets, WriteTracking, apply_writes};
use crate::batch::{ApplyRules, BatchView, RecordView, decode_view};
use crate::deploy::Deployment;
use crate::history::History;
use crate::metadata::Metadata;
use crate::outcomes::OutcomeAccounting;
use crate::pauses::{is_paused, write_pause, write_restore_pause};
use crate::read_set::TreeSet;
use crate::revocations::apply_revocation;
use crate::serial_skips::{
    add_pending_recoveries, clear_pending_recoveries, list_serial_tables, skip_keys_of_tables,
};
use crate::store::{METADATA_TREE, Trees, UndoChunk, UndoLog, WriteStore, list_changed_trees};
use crate::{Applied, AppliedRecords, Batch, BatchError, BatchId, Effect, StateConfig, Version, rows};

/// The committed state.
#[derive(Default)]
pub struct State {
    trees: Trees,
    history: History,
    /// What the data and the outcomes left of their limits in the last version.
    spare_bytes: u64,
    metadata: Metadata,
    /// Consensus stores it, so it is in no tree and no hash.
    lineage: Arc<Lineage>,
    deployment: Deployment,
    /// See [`Self::list_stored_hashes`].
    stored_hash_offsets: Vec<u128>,
    watched_trees: TreeSet,
    undo_log: UndoLog,
    /// See [`Self::set_keeping_up`].
    is_keeping_up: bool,
}

impl State {
    /// Creates the state before the first record.
    pub fn new() -> Self {
        Self::default()
    }

    /// Like [`Self::new`], with other limits for the trees' memory.
    pub fn with_memory_config(config: MemoryConfig) -> Self {
        Self { trees: Trees::new(config), ..Self::default() }
    }

    pub(crate) fn from_parts(
        trees: Trees,
        history: History,
        metadata: Metadata,
        deployment: Deployment,
        stored_hash_offsets: Vec<u128>,
    ) -> Self {
        Self { trees, history, metadata, deployment, stored_hash_offsets, ..Self::default() }
    }

    /// Returns the hashes that a state which was just loaded may have had when it was stored, given its `hash` now. There is
    /// one for each format since that of its files, because the release that wrote them may have upgraded them first.
    pub fn list_stored_hashes(&self, hash: u128) -> impl Iterator<Item = u128> {
        self.stored_hash_offsets.iter().chain(&[0]).map(move |offset| hash.wrapping_add(*offset))
    }

    /// Starts `epoch` with `config`, and drops every session and the history. It does nothing if
    /// `epoch` is already the current one.
    pub fn set_epoch(&mut self, epoch: Epoch, config: StateConfig) {
        if epoch == self.metadata.epoch {
            return;
        }
        self.metadata.epoch = epoch;
        self.undo_log = UndoLog::default();
        self.metadata.set_limits(config, self.metadata.size_limit);
        let (trees, Metadata { seq, outcome_bytes, .. }) =
            (self.trees.split_partitions().outcomes, &mut self.metadata);
        OutcomeAccounting { trees, total_bytes: outcome_bytes }.remove_all_sessions();
        self.history = History::new((*seq > Seq(0)).then(|| Position::end_of(*seq)));
    }

    /// Makes later records list their keys in `trees`, as [`written_keys`](crate::AppliedRecord::written_keys).
    pub fn watch_trees(&mut self, trees: TreeSet) {
        self.watched_trees = trees;
    }

    /// Says whether the calling thread keeps up with the batches by itself. It then wakes no
    /// [helper](crate::run_apply_helper), which costs CPU time and can be preempted within its job.
    pub fn set_keeping_up(&mut self, is_keeping_up: bool) {
        self.is_keeping_up = is_keeping_up;
    }

    /// Says whether the events of the last few seconds may exceed the history's limit, until the next epoch. A paused room
    /// of a restricted link continues from the history, which otherwise may evict a hot room's events as they arrive.
    pub fn set_keeping_recent_events(&mut self, keeps_recent_events: bool) {
        self.history.keeps_recent_events = keeps_recent_events;
    }

    /// Sets the result of [`Version::get_lineage`] for later versions.
    pub fn set_lineage(&mut self, lineage: Lineage) {
        self.lineage = Arc::new(lineage);
    }

    /// Makes every present and future table skip `block_count` blocks of serial keys, because lost records may have assigned them.
    /// It adds no record, so it is only for the start of an epoch. [`crate::Overlay::commit_recovery_serial_skip`] skips more.
    pub fn advance_serial_keys(&mut self, block_count: u16) {
        let key_count = u64::from(block_count) * rows::SERIAL_BLOCK_KEY_COUNT;
        for table in list_serial_tables(&self.deployment.catalog) {
            rows::skip_serial_keys(&mut self.trees, table, key_count);
        }
        if self.metadata.cluster_version >= ClusterVersion::SECOND {
            add_pending_recoveries(&mut self.trees, block_count);
        }
    }

    /// Like [`Self::advance_serial_keys`], for a restore, which skips any number of keys.
    /// With `is_from_block_start`, they count from the start of the block that a table is in, so that two states of one
    /// cluster get the same keys for the same `key_count`. That must then be two blocks or more.
    pub fn skip_serial_keys(&mut self, key_count: u64, is_from_block_start: bool) {
        let tables = list_serial_tables(&self.deployment.catalog);
        skip_keys_of_tables(&mut self.trees, &tables, key_count, is_from_block_start);
        // `key_count` replaces their skip, which later restores could not know of.
        clear_pending_recoveries(&mut self.trees);
    }

    /// Stores the time of a restore without a record, so it is only for a state that no cluster has yet.
    pub fn set_restore_time(&mut self, time_ms: u64) {
        self.trees.put(METADATA_TREE, crate::RESTORE_TIME_KEY, &crate::encoding::encode_value(&time_ms));
    }

    /// Adds those of `revocations` that it lacks without a record, so it is only for a state that no cluster has yet.
    /// Returns how many subjects that changes.
    pub fn add_revocations(&mut self, revocations: &crate::RevocationTimes) -> usize {
        revocations.write_missing(&mut self.trees)
    }

    /// Pauses every declared task without a record, so it is only for a state that no cluster has yet.
    pub fn pause_all_tasks(&mut self) {
        for task in self.deployment.catalog.tasks() {
            if !is_paused(&self.trees, &task.name) {
                write_pause(&mut self.trees, &task.name, true, true);
            }
        }
    }

    /// Pauses every declared action without a record, so it is only for the start of an epoch.
    pub fn pause_all_actions(&mut self) {
        let (catalog, is_finalized) =
            (&self.deployment.catalog, self.metadata.cluster_version >= ClusterVersion::SECOND);
        if is_finalized && catalog.tasks().any(|task| catalog.get_action(task.id).is_some()) {
            crate::restored_actions::mark_recovery(&mut self.trees);
        }
        self.write_action_pauses(is_finalized);
    }

    /// Like [`Self::pause_all_actions`], for a state that no cluster has yet. No member of an earlier release repeats it.
    pub fn pause_restored_actions(&mut self) {
        self.write_action_pauses(true);
    }

    fn write_action_pauses(&mut self, stores_cause: bool) {
        let catalog = &self.deployment.catalog;
        for task in catalog.tasks().filter(|task| catalog.get_action(task.id).is_some()) {
            if stores_cause {
                write_restore_pause(&mut self.trees, &task.name);
            } else {
                write_pause(&mut self.trees, &task.name, true, false);
            }
        }
    }

    /// Applies an encoded batch, or skips it if it was executed on another state. Bytes that cannot
    /// be decoded change nothing.
    ///
    /// # Panics
    /// If the batch names the right predecessor but does not fit the state, which no executor produces.
    pub fn apply_batch(&mut self, bytes: &[u8]) -> Result<Applied, BatchError> {
        let mut records = AppliedRecords::default();
        let is_skipped = self.apply_batches(&Bytes::copy_from_slice(bytes), [], &mut records)? == 0;
        Ok(Applied { batch_id: Batch::decode_ids(bytes)?.0, is_skipped, records: records.to_owned_records() })
    }

    /// Like [`Self::apply_batch`], and applies some of the `following` batches together with the first. That overlaps their
    /// cache misses, and lets helpers share small batches. It stops after a verify marker. The state is the same as after
    /// applying them one by one.
    ///
    /// Adds their records to `records`, and returns how many batches it applied, which is 0 if it skipped the first.
    pub fn apply_batches<'a>(
        &mut self,
        bytes: &'a Bytes,
        following: impl IntoIterator<Item = &'a Bytes>,
        records: &mut AppliedRecords,
    ) -> Result<usize, BatchError> {
        let (batch_id, predecessor) = Batch::decode_ids(bytes)?;
        let mut group = decode_view(bytes)?;
        if predecessor != self.metadata.last_batch_id {
            return Ok(0);
        }
        records.add_batch(batch_id, bytes, &group, self.watched_trees);
        let is_deploy = group.other_effects.iter().any(|(_, effect)| matches!(effect, Effect::Deploy { .. }));
        let (previous_seq, replaced_deployment) =
            (self.metadata.seq, is_deploy.then(|| self.deployment.clone()));
        self.start_batch(batch_id, &group);
        let mut spans = vec![BatchSpan::new(None, &group, self.metadata.time_ms)];
        // A staged deploy reads the rows after each batch.
        let mut is_closed = self.deployment.staged.is_some() || group.has_verify_marker();
        let mut following = following.into_iter();
        while !is_closed
            && let Some(bytes) = following.next()
            && let Some((batch_id, next)) = self.decode_successor(bytes)
        {
            records.add_batch(batch_id, bytes, &next, self.watched_trees);
            self.start_batch(batch_id, &next);
            spans.push(BatchSpan::new(spans.last(), &next, self.metadata.time_ms));
            is_closed = next.has_verify_marker();
            group.append_batch(next);
        }
        self.trees.allow_cells(self.metadata.size_limit.memory_bytes);
        let max_history_bytes = self.metadata.compute_history_limit(self.spare_bytes);
        let Self { trees, history, metadata, deployment, watched_trees, is_keeping_up, .. } = self;
        let keeps_values = deployment.catalog.rooms().any(|room| room.access == Access::Function);
        let written_keys = records.get_last_written_keys(group.records.len());
        let values = apply_writes(
            &group,
            &spans,
            WriteTargets { trees, metadata, history, max_history_bytes },
            &deployment.catalog,
            WriteTracking { written_keys, watched_trees: *watched_trees, keeps_values },
            !*is_keeping_up,
        );
        let has_writes = !group.row_writes.is_empty() || !group.task_writes.is_empty();
        self.undo_log.push_chunk(UndoChunk {
            previous_seq,
            times_ms: group.records.iter().map(|record| record.time_ms).collect(),
            values,
            has_lost_values: has_writes && !keeps_values,
            lost_trees: (replaced_deployment.iter())
                .flat_map(|previous| list_changed_trees(&previous.catalog, &self.deployment.catalog))
                .collect(),
            replaced_deployment,
        });
        self.deployment.finish_batch(&mut self.trees, bytes);
        Ok(spans.len())
    }

    /// Decodes a batch, if it is valid and can be applied together with those that have been started.
    fn decode_successor<'a>(&self, bytes: &'a [u8]) -> Option<(BatchId, BatchView<'a>)> {
        let (batch_id, _) =
            Batch::decode_ids(bytes).ok().filter(|ids| ids.1 == self.metadata.last_batch_id)?;
        Some((batch_id, decode_view(bytes).ok().filter(|batch| !batch.has_schema_or_limit_change())?))
    }

    /// Returns the current state as an immutable version.
    pub fn publish(&mut self) -> Version {
        self.trees.put(METADATA_TREE, &[], &self.metadata.encode());
        let version = Version::new(
            self.trees.take_snapshot(),
            self.history.publish_view(self.metadata.config.history_retention_ms),
            self.metadata,
            Arc::clone(&self.lineage),
            self.deployment.clone(),
            self.undo_log.clone(),
        );
        self.spare_bytes = version.count_spare_bytes();
        version
    }

    /// Returns the memory of the trees and the history, with what older versions pin.
    pub fn get_memory_usage(&self) -> MemoryUsage {
        let history_bytes = self.history.compute_memory_bytes();
        let history =
            MemoryUsage { live_bytes: history_bytes, pinned_bytes: 0, reserved_bytes: history_bytes };
        [self.trees.get_memory_usage(), history].into_iter().sum()
    }

    /// Advances the sequence number and the time past `batch`, and applies its `other_effects`.
    fn start_batch(&mut self, batch_id: BatchId, batch: &BatchView<'_>) {
        if self.metadata.seq == Seq(0) && batch.rules == ApplyRules::Current {
            self.metadata.raise_cluster_version(&mut self.trees, ClusterVersion::SECOND);
        }
        self.metadata.set_last_batch(&mut self.trees, batch_id);
        if let Some(record) = batch.records.first() {
            crate::restored_actions::set_recovery_time(&mut self.trees, record.time_ms);
        }
        for &RecordView { seq, time_ms, .. } in &batch.records {
            assert_eq!(seq, self.metadata.seq.next(), "a record's seq must follow the last applied seq");
            assert!(
                time_ms >= self.metadata.time_ms,
                "record {seq} has time_ms {time_ms}, before its predecessor's"
            );
            (self.metadata.seq, self.metadata.time_ms) = (seq, time_ms);
        }
        for (record_index, effect) in &batch.other_effects {
            let (RecordView { seq, time_ms, .. }, trees) = (&batch.records[*record_index], &mut self.trees);
            match *effect {
                Effect::AdvanceSerial { table, serial } => rows::write_serial(trees, table, serial),
                Effect::Revoke { subject } => apply_revocation(trees, subject, *seq, *time_ms, batch.rules),
                Effect::RevokeThrough { subject, time_ms: through_ms } => {
                    apply_revocation(trees, subject, *seq, through_ms.max(*time_ms), batch.rules);
                }
                Effect::SetPaused { name, is_paused } => {
                    write_pause(trees, name, is_paused, batch.rules == ApplyRules::Current)
                }
                Effect::WriteBuiltinEntry { table, key, value } => table.write_entry(trees, key, value),
                Effect::SetSizeLimit(limit) => self.metadata.set_limits(self.metadata.epoch_config, limit),
                Effect::RaiseClusterVersion(version) => {
                    if self.metadata.cluster_version == ClusterVersion::FIRST {
                        self.deployment.schedule_clearing(trees);
                    }
                    self.metadata.raise_cluster_version(trees, version)
                }
                Effect::DeployStep(ref step) => self.deployment.apply_step(trees, *seq, step, batch.rules),
                Effect::Deploy { catalog, code, source_map } => {
                    self.deployment.apply_deploy(trees, *seq, catalog, code, source_map, batch.rules)
                }
                Effect::WriteRow { .. } | Effect::Emit { .. } | Effect::WriteTask { .. } => {
                    unreachable!("a batch has a list for each of these effects")
                }
            }
        }
    }
}
