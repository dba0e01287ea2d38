//! The executor's view: a committed version, and the records that are executed but not yet applied.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use curlew_types::{CallResult, Catalog, Payload, Seq};

use crate::batch::{BatchBuilder, EffectBuffer};
use crate::deploy::BackfillPace;
use crate::encoding::{decode_value, split_numbered_key};
use crate::outcomes::RootIndex;
use crate::record::OriginOf;
use crate::speculation::SlowRun;
use crate::store::{PendingStore, ReadStore, TASKS_TREE};
use crate::{
    BatchId, CallOriginOf, DueTask, Origin, SerialCounts, SizeLimit, Speculation, TaskPosition, Text,
    Transaction, Version, outcomes, tasks,
};

/// A batch takes no further record once it has this size, so that one Raft entry stays small.
const TARGET_BATCH_BYTES: usize = 256 << 10;
/// Holds a few typical records without reallocation.
const INITIAL_BATCH_CAPACITY_BYTES: usize = 4 << 10;
/// The least time between two records of an idle leader.
const TIME_RECORD_INTERVAL_MS: u64 = 1_000;
/// The same while the last record left expired entries behind.
const BACKLOG_TIME_RECORD_INTERVAL_MS: u64 = 10;

/// A batch that is ready to be proposed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedBatch {
    /// Its id.
    pub id: BatchId,
    /// Its last record.
    pub last_seq: Seq,
    /// The input of [`State::apply_batch`](crate::State::apply_batch).
    pub bytes: Vec<u8>,
}

/// A catalog behind a count that only one overlay uses, so that sharing it needs no atomic operation.
pub type LocalCatalog = Rc<Arc<Catalog>>;

struct UnsentBatch {
    builder: BatchBuilder,
    last_seq: Seq,
    is_open: bool,
    growth_bytes: i64,
}

/// The state on which the leader executes. Nothing read from it may leave the leader uncommitted.
///
/// The caller bounds its size, by not executing while [`Overlay::pending_record_count`] is too high.
pub struct Overlay {
    pub(crate) store: PendingStore,
    /// That of the base.
    catalog: LocalCatalog,
    pub(crate) effects: EffectBuffer,
    pub(crate) roots: RootIndex,
    /// That of every base, since the overlay starts anew after a deploy.
    deploy_seq: Seq,
    /// The time of the last record, pending or applied.
    time_ms: u64,
    unsent_batches: VecDeque<UnsentBatch>,
    /// The batches that are taken and not yet applied, oldest first, each with its growth in bytes.
    taken_batches: VecDeque<(BatchId, i64)>,
    /// By how much the open record grows the data.
    pub(crate) growth_bytes: i64,
    /// By how much the pending records grow the data, apart from deploys and their backfills.
    pub(crate) pending_growth_bytes: i64,
    /// The serial keys that the open record has taken.
    pub(crate) serial_counts: SerialCounts,
    /// The same for the last record.
    pub(crate) last_serial_counts: SerialCounts,
    /// The size of the last batch that was taken, which predicts that of the next.
    last_batch_bytes: usize,
    /// The size of the last record.
    last_record_bytes: usize,
    /// The size limit after the last record.
    pub(crate) size_limit: SizeLimit,
    /// Whether the last pending record is a deploy, whose effects the overlay does not show.
    is_deploy_pending: bool,
    pub(crate) backfill_pace: BackfillPace,
    /// The base of the oldest speculation that may still be committed.
    oldest_speculation_seq: Option<Seq>,
    /// What a speculator's overlay holds instead of a record.
    pub(crate) speculation: Option<Speculation>,
    /// See [`Prediction::set_slow_run`](crate::Prediction::set_slow_run).
    pub(crate) slow_run: Option<SlowRun>,
    /// Scratch space for the encoding of that record.
    pub(crate) record_body: Vec<u8>,
}

impl Overlay {
    /// Creates an overlay without pending records.
    pub fn new(base: Version) -> Self {
        Self {
            time_ms: base.time_ms(),
            size_limit: base.size_limit(),
            roots: RootIndex::new(base.seq()),
            deploy_seq: base.get_deploy_seq(),
            catalog: Rc::new(Arc::clone(base.catalog())),
            store: PendingStore::new(base),
            effects: EffectBuffer::default(),
            unsent_batches: VecDeque::new(),
            taken_batches: VecDeque::new(),
            growth_bytes: 0,
            pending_growth_bytes: 0,
            serial_counts: SerialCounts::default(),
            last_serial_counts: SerialCounts::default(),
            last_batch_bytes: 0,
            last_record_bytes: 0,
            is_deploy_pending: false,
            backfill_pace: BackfillPace::default(),
            oldest_speculation_seq: None,
            speculation: None,
            slow_run: None,
            record_body: Vec::new(),
        }
    }

    /// Returns the committed version below the pending records.
    pub fn base(&self) -> &Version {
        self.store.base()
    }

    /// Returns the base's catalog.
    pub fn share_catalog(&self) -> LocalCatalog {
        Rc::clone(&self.catalog)
    }

    /// Returns [`Version::get_deploy_seq`] of the base, without a search.
    pub fn get_deploy_seq(&self) -> Seq {
        self.deploy_seq
    }

    /// Returns the last record, pending or applied.
    pub fn last_seq(&self) -> Seq {
        self.store.last_seq()
    }

    /// Returns the time of the last record, pending or applied.
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Returns the encoded size of the last record that this overlay added.
    pub fn get_last_record_bytes(&self) -> usize {
        self.last_record_bytes
    }

    /// Returns the number of records that are executed and not yet applied.
    pub fn pending_record_count(&self) -> u64 {
        self.last_seq().0 - self.base().seq().0
    }

    /// Returns whether every record has been applied.
    pub fn is_drained(&self) -> bool {
        self.pending_record_count() == 0
    }

    /// Returns whether a deploy is pending. Nothing may be executed until it is applied.
    pub fn is_deploy_pending(&self) -> bool {
        self.is_deploy_pending
    }

    /// Moves onto `version`, and forgets the records that it has applied. An older version of the
    /// base's epoch is ignored.
    ///
    /// Returns false if pending records were discarded instead, because `version` has another epoch
    /// or ends with a batch that this overlay did not produce.
    pub fn advance(&mut self, version: Version) -> bool {
        let base = self.base();
        if version.epoch() == base.epoch() && version.seq() < base.seq() {
            return true;
        }
        let applied_batch_count = if version.last_batch_id() == base.last_batch_id() {
            Some(0)
        } else {
            self.taken_batches
                .iter()
                .position(|(id, _)| *id == version.last_batch_id())
                .map(|index| index + 1)
        };
        let Some(applied_batch_count) = applied_batch_count.filter(|_| version.epoch() == base.epoch())
        else {
            return std::mem::replace(self, Self::new(version)).is_drained();
        };
        for (_, growth_bytes) in self.taken_batches.drain(..applied_batch_count) {
            self.pending_growth_bytes -= growth_bytes;
        }
        if !Arc::ptr_eq(&*self.catalog, version.catalog()) {
            self.catalog = Rc::new(Arc::clone(version.catalog()));
        }
        self.roots.remove_through(version.seq());
        self.store.rebase(version, self.oldest_speculation_seq.unwrap_or(Seq(u64::MAX)));
        if self.is_deploy_pending && self.is_drained() {
            *self = Self::new(self.base().clone());
        }
        true
    }

    /// Makes [`Overlay::advance`] keep what validates speculations on the version at `seq` or a later one.
    /// Any others may be refused.
    pub fn set_oldest_speculation(&mut self, seq: Option<Seq>) {
        self.oldest_speculation_seq = seq;
    }

    /// Starts the transaction of an admitted call at `time_ms`, or at the last record's time if that
    /// is later. It ends with [`Transaction::commit_call`], or is dropped without a trace.
    ///
    /// # Panics
    /// If a deploy is pending.
    pub fn begin(&mut self, time_ms: u64) -> Transaction<'_> {
        assert!(!self.is_deploy_pending, "nothing may execute while a deploy is pending");
        let time_ms = time_ms.max(self.time_ms);
        Transaction::new_writable(self, time_ms)
    }

    /// Starts the transaction of a task that [`Overlay::get_due_task`] has just returned. It ends
    /// with [`Transaction::commit_task`], or is dropped without a trace.
    ///
    /// # Panics
    /// If a deploy is pending, or if the occurrence is no longer the task's next one.
    pub fn begin_task(&mut self, time_ms: u64, task: &DueTask) -> Transaction<'_> {
        self.begin_delayed_task(time_ms, task, false)
    }

    /// Like [`Overlay::begin_task`]. With `may_catch_up`, a few later occurrences that are already due do not coalesce.
    pub fn begin_delayed_task(
        &mut self,
        time_ms: u64,
        task: &DueTask,
        may_catch_up: bool,
    ) -> Transaction<'_> {
        let mut transaction = self.begin(time_ms);
        transaction.consume_occurrence(&task.occurrence, may_catch_up);
        transaction
    }

    /// Returns the earliest time at which a task that is not paused is to run, or `None` while a deploy is pending.
    pub fn get_next_task_time_ms(&self) -> Option<u64> {
        self.find_first_task().map(|position| position.get_run_at_ms())
    }

    /// Returns the earliest task that is not paused if it is to run by `time_ms`, or `None` while a deploy is pending.
    pub fn get_due_task(&self, time_ms: u64) -> Option<DueTask> {
        let position = self.find_first_task()?;
        (position.get_run_at_ms() <= time_ms.max(self.time_ms)).then(|| self.read_task_at(&position))?
    }

    fn find_first_task(&self) -> Option<TaskPosition> {
        let mut tasks = self.list_tasks_from(&TaskPosition::before_time(0));
        let (position, _) = tasks.find(|(_, handler)| !self.is_task_paused(*handler))?;
        (!self.is_deploy_pending).then_some(position)
    }

    /// Returns the attempt at `position`, unless its task was removed or moved.
    pub fn read_task_at(&self, position: &TaskPosition) -> Option<DueTask> {
        let (run_at_ms, key) = split_numbered_key(&position.0);
        let task = self.store.get(TASKS_TREE, key)?;
        (decode_value::<Option<u64>>(task) == Some(run_at_ms))
            .then(|| tasks::read_due_task(&self.store, self.base().catalog(), key))
    }

    /// Returns when to call [`Overlay::commit_time`] if nothing else is executed first. It is `None`
    /// if nothing will expire, and while records are pending, since applying them does that work.
    pub fn get_time_record_due_ms(&self) -> Option<u64> {
        if !self.is_drained() {
            return None;
        }
        let base = self.base();
        let expiry_ms =
            outcomes::get_next_expiry_ms(base.store()).into_iter().chain(base.history().expiry_ms).min()?;
        let has_backlog = expiry_ms <= self.time_ms;
        let interval_ms = if has_backlog { BACKLOG_TIME_RECORD_INTERVAL_MS } else { TIME_RECORD_INTERVAL_MS };
        Some(expiry_ms.max(self.time_ms.saturating_add(interval_ms)))
    }

    /// Adds a record that only advances time.
    ///
    /// # Panics
    /// If a deploy is pending.
    pub fn commit_time(&mut self, time_ms: u64) -> Seq {
        self.append_record(time_ms, &Origin::Time, &Ok(Payload::NULL))
    }

    /// Adds a verify marker, in a batch of its own.
    ///
    /// # Panics
    /// If a deploy is pending.
    pub fn commit_verify_marker(&mut self, time_ms: u64, id: u128) -> Seq {
        self.close_batch();
        let seq = self.append_record(time_ms, &Origin::VerifyMarker { id }, &Ok(Payload::NULL));
        self.close_batch();
        seq
    }

    /// Finishes a record that replaces the catalog. Nothing may follow it until it is applied.
    pub(crate) fn append_deploy_record(&mut self, time_ms: u64, origin: &Origin, result: &CallResult) -> Seq {
        let seq = self.append_record(time_ms, origin, result);
        self.is_deploy_pending = true;
        seq
    }

    /// Returns whether [`Overlay::take_batch`] has a batch to return.
    pub fn has_batch(&self) -> bool {
        !self.unsent_batches.is_empty()
    }

    /// Returns whether the next batch of [`Overlay::take_batch`] takes no further record.
    pub fn has_full_batch(&self) -> bool {
        self.unsent_batches.front().is_some_and(|batch| !batch.is_open)
    }

    /// Returns the oldest batch that is not yet taken, and names it `id`, which no other batch may
    /// ever have. Several can be waiting. Each must be proposed, in order, or the overlay dropped.
    pub fn take_batch(&mut self, id: BatchId) -> Option<EncodedBatch> {
        let UnsentBatch { builder, last_seq, growth_bytes, .. } = self.unsent_batches.pop_front()?;
        let predecessor = self.taken_batches.back().map_or(self.base().last_batch_id(), |(id, _)| *id);
        assert_ne!(id, predecessor, "a batch id must not be reused");
        self.taken_batches.push_back((id, growth_bytes));
        self.last_batch_bytes = builder.size_bytes().min(TARGET_BATCH_BYTES);
        Some(EncodedBatch { id, last_seq, bytes: builder.finish(id, predecessor) })
    }

    /// Discards the open record's writes and effects.
    pub(crate) fn roll_back(&mut self) {
        self.store.roll_back();
        self.growth_bytes = 0;
        self.serial_counts.clear();
        self.effects.clear();
    }

    /// Finishes the open record. This is the point from which later transactions see its effects.
    pub(crate) fn append_record(
        &mut self,
        time_ms: u64,
        origin: &OriginOf<impl Text>,
        result: &CallResult,
    ) -> Seq {
        if self.store.is_speculative() {
            return self.capture_record(time_ms, origin, result);
        }
        let call = if let OriginOf::Call(call) = origin { Some(call) } else { None };
        self.finish_record(time_ms, call, |effects, output| {
            effects.append_record_body(origin, result, output)
        })
    }

    /// Like [`Self::append_record`], with a function that appends the record's body to its batch.
    pub(crate) fn finish_record(
        &mut self,
        time_ms: u64,
        call: Option<&CallOriginOf<impl Text>>,
        append_body: impl FnOnce(&EffectBuffer, &mut Vec<u8>),
    ) -> Seq {
        assert!(!self.is_deploy_pending, "no record may follow a pending deploy");
        self.time_ms = self.time_ms.max(time_ms);
        self.last_serial_counts = std::mem::take(&mut self.serial_counts);
        let seq = self.last_seq().next();
        if let Some(call) = call {
            self.store_pending_outcome(call, seq);
        }
        self.store.finish_record();

        let version = self.get_cluster_version();
        if !self
            .unsent_batches
            .back()
            .is_some_and(|batch| batch.is_open && batch.builder.has_format_of(version))
        {
            self.close_batch();
            let builder =
                BatchBuilder::new(version, INITIAL_BATCH_CAPACITY_BYTES + self.last_batch_bytes / 4 * 5);
            self.unsent_batches.push_back(UnsentBatch {
                builder,
                last_seq: seq,
                is_open: true,
                growth_bytes: 0,
            });
        }
        let batch = self.unsent_batches.back_mut().expect("an open batch was just ensured");
        let start_bytes = batch.builder.size_bytes();
        batch.builder.push_record(seq, self.time_ms, |output| append_body(&self.effects, output));
        self.last_record_bytes = batch.builder.size_bytes() - start_bytes;
        batch.last_seq = seq;
        batch.growth_bytes += self.growth_bytes;
        self.pending_growth_bytes += std::mem::take(&mut self.growth_bytes);
        batch.is_open = batch.builder.size_bytes() < TARGET_BATCH_BYTES;
        self.effects.clear();
        seq
    }

    fn close_batch(&mut self) {
        if let Some(batch) = self.unsent_batches.back_mut() {
            batch.is_open = false;
        }
    }
}
