//! The committed state and its one writer, which applies batches and publishes versions.

use std::sync::Arc;

use curlew_btree::{Forest, MemoryConfig, MemoryUsage};
use curlew_types::{CallId, Epoch, Event, Payload, Position, Seq};

use crate::deploy::Deployment;
use crate::encoding::encode_value;
use crate::history::{HistoryWriter, UnwrittenEvents, list_event_keys};
use crate::metadata::Metadata;
use crate::outcomes::{OutcomeAccounting, list_outcome_keys, store_outcome};
use crate::pauses::write_pause;
use crate::revocations::apply_revocation;
use crate::rows::IndexChanges;
use crate::store::{DeferringStore, KeyList, METADATA_TREE, TASKS_TREE, WriteStore};
use crate::tasks::write_task;
use crate::watch::{TreeSet, WrittenKeys};
use crate::{Batch, BatchError, BatchId, Effect, Origin, Outcome, Record, StateConfig, Version, rows};

/// The expired outcomes, and the expired events, that each record and each event may remove. Each
/// adds at most two entries, so removal keeps up even when the load drops.
const EXPIRY_STEPS_PER_ITEM: usize = 16;
/// The same for a time record, which an idle leader commits for no other purpose.
const EXPIRY_STEPS_PER_TIME_RECORD: usize = 2048;
/// The records whose leaves are prefetched together.
const PREFETCH_RECORD_COUNT: usize = 16;

/// What applying a batch did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// The batch.
    pub batch_id: BatchId,
    /// Whether the batch changed nothing, because its predecessor is not the last applied batch.
    pub is_skipped: bool,
    /// Its records, unless it was skipped.
    pub records: Vec<AppliedRecord>,
}

/// What listeners and callers learn from a record, once the version that holds it is published.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppliedRecord {
    /// The record.
    pub seq: Seq,
    /// The call that it answers.
    pub call: Option<AppliedCall>,
    /// Its events.
    pub events: Vec<Event>,
    /// The id of the verification, if it is a verify marker.
    pub verify_marker: Option<u128>,
    /// The attempt at a task that it records.
    pub task: Option<AppliedTask>,
    /// What it wrote that an access function can read.
    pub written_keys: WrittenKeys,
    /// Whether it replaced the application.
    pub is_deploy: bool,
}

/// An applied attempt at a task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppliedTask {
    /// The task's exported name.
    pub name: Arc<str>,
    /// The time from the occurrence's due time to this attempt, if it is the first.
    pub lateness_ms: Option<u64>,
    /// Whether the handler failed.
    pub has_failed: bool,
}

/// A call whose outcome has been stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppliedCall {
    /// The caller's subject.
    pub subject: Option<Arc<str>>,
    /// The call's id.
    pub call_id: CallId,
    /// Its outcome.
    pub outcome: Outcome,
}

/// The committed state.
#[derive(Default)]
pub struct State {
    trees: Forest,
    metadata: Metadata,
    deployment: Deployment,
    /// See [`Self::compute_stored_hash`].
    stored_hash_offset: u128,
    index_changes: IndexChanges,
    prefetched_keys: KeyList,
    /// Empty between batches.
    index_writes: KeyList<bool>,
    /// Empty between batches.
    unwritten_events: UnwrittenEvents,
    watched_trees: TreeSet,
}

impl State {
    /// Creates the state before the first record.
    pub fn new() -> Self {
        Self::default()
    }

    /// Like [`Self::new`], with other limits for the trees' memory.
    pub fn with_memory_config(config: MemoryConfig) -> Self {
        Self { trees: Forest::new(config), ..Self::default() }
    }

    pub(crate) fn from_parts(
        trees: Forest,
        metadata: Metadata,
        deployment: Deployment,
        stored_hash_offset: u128,
    ) -> Self {
        Self { trees, metadata, deployment, stored_hash_offset, ..Self::default() }
    }

    /// Returns the hash that a state which was just loaded had when it was stored, given its `hash` now.
    /// The two differ if loading upgraded its format.
    pub fn compute_stored_hash(&self, hash: u128) -> u128 {
        hash.wrapping_add(self.stored_hash_offset)
    }

    /// Starts `epoch` with `config`, and drops every session and the history. It does nothing if
    /// `epoch` is already the current one.
    pub fn set_epoch(&mut self, epoch: Epoch, config: StateConfig) {
        if epoch == self.metadata.epoch {
            return;
        }
        self.metadata.epoch = epoch;
        self.metadata.set_limits(config, self.metadata.size_limit);
        let seq = self.metadata.seq;
        self.get_outcome_accounting().remove_all_sessions();
        self.get_history_writer().clear(seq);
    }

    /// Makes later records list their keys in `trees`, as [`AppliedRecord::written_keys`].
    pub fn watch_trees(&mut self, trees: TreeSet) {
        self.watched_trees = trees;
    }

    /// Pauses every declared task without a record, so it is only for a state that no cluster has yet.
    pub fn pause_all_tasks(&mut self) {
        self.deployment.catalog.tasks().for_each(|task| write_pause(&mut self.trees, &task.name, true));
    }

    /// Applies an encoded batch, or skips it if it was executed on another state. Bytes that cannot
    /// be decoded change nothing.
    ///
    /// # Panics
    /// If the batch names the right predecessor but does not fit the state, which no executor produces.
    pub fn apply_batch(&mut self, bytes: &[u8]) -> Result<Applied, BatchError> {
        let Batch { id: batch_id, predecessor, records } = Batch::decode(bytes)?;
        if predecessor != self.metadata.last_batch_id {
            return Ok(Applied { batch_id, is_skipped: true, records: Vec::new() });
        }
        let time_record_count = records.iter().filter(|record| record.origin == Origin::Time).count();
        let records = self.apply_records(records);
        self.metadata.last_batch_id = batch_id;
        self.deployment.finish_batch(&mut self.trees, bytes);

        // Batches are the same on every node, so their records can pool their expiry work.
        let item_count: usize = records.iter().map(|record| 1 + record.events.len()).sum();
        let budget = item_count * EXPIRY_STEPS_PER_ITEM + time_record_count * EXPIRY_STEPS_PER_TIME_RECORD;
        let time_ms = self.metadata.time_ms;
        self.get_outcome_accounting().remove_expired(time_ms, budget);
        self.get_history_writer().finish_batch(time_ms, budget);
        Ok(Applied { batch_id, is_skipped: false, records })
    }

    /// Returns the current state as an immutable version.
    pub fn publish(&mut self) -> Version {
        self.trees.put(METADATA_TREE, &[], &encode_value(&self.metadata));
        Version::new(self.trees.take_snapshot(), self.metadata, self.deployment.clone())
    }

    /// Returns the memory of the trees, with what older versions pin.
    pub fn get_memory_usage(&self) -> MemoryUsage {
        self.trees.get_memory_usage()
    }

    fn apply_records(&mut self, records: Vec<Record<'_>>) -> Vec<AppliedRecord> {
        let mut applied = Vec::with_capacity(records.len());
        let mut records = records.into_iter();
        while !records.as_slice().is_empty() {
            records
                .as_slice()
                .iter()
                .take(PREFETCH_RECORD_COUNT)
                .for_each(|record| self.list_record_keys(record));
            self.prefetched_keys.drain_prefetched(&mut self.trees, |_, _, _, ()| {});
            applied
                .extend(records.by_ref().take(PREFETCH_RECORD_COUNT).map(|record| self.apply_record(record)));
            self.get_deferring_store().flush_index_writes();
        }
        applied
    }

    /// Lists the keys that applying `record` searches for, as far as they are known without a read.
    fn list_record_keys(&mut self, record: &Record<'_>) {
        // A record with more effects is a bulk write, whose keys are usually adjacent.
        const MAX_EFFECT_COUNT: usize = 32;
        let keys = &mut self.prefetched_keys;
        for effect in record.effects.iter().take(MAX_EFFECT_COUNT) {
            match effect {
                Effect::WriteRow { table, key, .. } => keys.push_key(rows::get_table_tree(*table), key, ()),
                Effect::Emit { room, .. } => list_event_keys(room, keys),
                Effect::WriteTask { key, .. } => keys.push_key(TASKS_TREE, &encode_value(key), ()),
                Effect::Revoke { .. }
                | Effect::AdvanceSerial { .. }
                | Effect::SetSizeLimit(_)
                | Effect::SetPaused { .. }
                | Effect::Deploy { .. }
                | Effect::DeployStep(_) => {}
            }
        }
        if let Origin::Call(call) = &record.origin {
            list_outcome_keys(call, keys);
        }
    }

    fn apply_record(&mut self, record: Record<'_>) -> AppliedRecord {
        let Record { seq, time_ms, origin, result, effects } = record;
        assert_eq!(seq, self.metadata.seq.next(), "a record's seq must follow the last applied seq");
        assert!(
            time_ms >= self.metadata.time_ms,
            "record {seq} has time_ms {time_ms}, before its predecessor's"
        );
        (self.metadata.seq, self.metadata.time_ms) = (seq, time_ms);

        let mut applied = AppliedRecord {
            seq,
            call: None,
            events: Vec::new(),
            verify_marker: None,
            task: None,
            written_keys: WrittenKeys::default(),
            is_deploy: false,
        };
        for effect in effects {
            self.apply_effect(effect, &mut applied);
        }
        match origin {
            Origin::Call(call) => {
                let write =
                    store_outcome(&mut self.trees, &self.metadata.config, &call, (seq, time_ms), &result);
                self.get_outcome_accounting().add_outcome(write, time_ms);
                let outcome = Outcome { seq, fingerprint: call.fingerprint, result };
                applied.call = Some(AppliedCall { subject: call.subject, call_id: call.call_id, outcome });
            }
            Origin::VerifyMarker { id } => applied.verify_marker = Some(id),
            Origin::Task(task) => {
                let lateness_ms = (task.attempt == 1).then(|| time_ms.saturating_sub(task.due_ms));
                applied.task =
                    Some(AppliedTask { name: task.name, lateness_ms, has_failed: result.is_err() });
            }
            Origin::Time | Origin::DeployStep => {}
        }
        applied
    }

    fn apply_effect(&mut self, effect: Effect<'_>, applied: &mut AppliedRecord) {
        match effect {
            Effect::WriteRow { table, key, row } => {
                let schema = self
                    .deployment
                    .catalog
                    .get_table_by_id(table)
                    .expect("a record writes only existing tables");
                let mut store =
                    DeferringStore { trees: &mut self.trees, index_writes: &mut self.index_writes };
                rows::replace_row(&mut store, schema, key, row, &mut self.index_changes);
                applied.written_keys.add_key(self.watched_trees, rows::get_table_tree(table), || key);
                for (tree, key) in self.index_changes.list_keys() {
                    applied.written_keys.add_key(self.watched_trees, tree, || key);
                }
            }
            Effect::AdvanceSerial { table, serial } => rows::write_serial(&mut self.trees, table, serial),
            Effect::Emit { room, name, data } => {
                let position = Position { seq: applied.seq, index: applied.events.len() as u32 };
                let event = Event {
                    position,
                    room: room.into(),
                    name: name.into(),
                    data: Payload::copy_from_slice(data),
                };
                let time_ms = self.metadata.time_ms;
                self.get_history_writer().append_event(position, time_ms, room, name, data);
                applied.events.push(event);
            }
            Effect::WriteTask { key, task } => {
                applied.written_keys.add_key(self.watched_trees, TASKS_TREE, || encode_value(&key));
                write_task(&mut self.get_deferring_store(), &key, task.as_ref());
            }
            Effect::Revoke { subject } => {
                apply_revocation(&mut self.trees, subject, applied.seq, self.metadata.time_ms)
            }
            Effect::SetPaused { name, is_paused } => write_pause(&mut self.trees, name, is_paused),
            Effect::SetSizeLimit(limit) => self.metadata.set_limits(self.metadata.epoch_config, limit),
            Effect::DeployStep(step) => self.deployment.apply_step(&mut self.trees, applied.seq, &step),
            Effect::Deploy { catalog, code, source_map } => {
                applied.is_deploy = true;
                self.get_deferring_store().flush_index_writes();
                self.deployment.apply_deploy(&mut self.trees, applied.seq, catalog, code, source_map);
            }
        }
    }

    fn get_deferring_store(&mut self) -> DeferringStore<'_> {
        DeferringStore { trees: &mut self.trees, index_writes: &mut self.index_writes }
    }

    fn get_outcome_accounting(&mut self) -> OutcomeAccounting<'_> {
        OutcomeAccounting { trees: &mut self.trees, total_bytes: &mut self.metadata.outcome_bytes }
    }

    fn get_history_writer(&mut self) -> HistoryWriter<'_> {
        HistoryWriter {
            trees: &mut self.trees,
            summary: &mut self.metadata.history,
            unwritten: &mut self.unwritten_events,
            config: &self.metadata.epoch_config,
            max_bytes: self.metadata.config.max_history_bytes,
        }
    }
}
