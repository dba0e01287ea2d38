//! Runs a transaction ahead of its turn on a committed version, and commits it on the overlay later.
//!
//! A transaction is a function of its time, its inputs and what it reads. If no record since the version
//! has written to any key or range that it read, then running it on the overlay would repeat its effects.

use curlew_btree::prefetch_value;
use curlew_types::limits::{MAX_SMALL_RESULT_BYTES, MAX_TASK_CHANGES_PER_CALL};
use curlew_types::msgpack::MAX_SAFE_INTEGER;
use curlew_types::{CallError, CallResult, Catalog, Seq, TableId};
use smallvec::SmallVec;

use crate::encoding::encode_value;
use crate::record::OriginOf;
use crate::revocations::write_pending_revocation;
use crate::rows::read_serial;
use crate::store::{PackedRun, REVOCATIONS_TREE, SERIALS_TREE};
use crate::{CallOrigin, CallOriginOf, Overlay, ReadSet, ReadTracker, TaskKey, Text, TreeSet, Version};

/// For each of some tables, the number of serial keys that one or more records take.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SerialCounts(SmallVec<[(TableId, i64); 1]>);

impl SerialCounts {
    /// Adds `count`, which may be negative, to that of `table`.
    pub fn add_count(&mut self, table: TableId, count: i64) {
        match self.0.iter_mut().find(|entry| entry.0 == table) {
            Some(entry) => entry.1 = entry.1.wrapping_add(count),
            None => self.0.push((table, count)),
        }
    }

    /// Returns each table with its count.
    pub fn list_counts(&self) -> impl Iterator<Item = (TableId, i64)> {
        self.0.iter().copied()
    }

    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }
}

/// What a transaction is expected to find in its turn, although no version has it yet. A speculation that has
/// used a part of it is valid only if that part proves true.
pub struct Prediction {
    /// The number of its record.
    seq: Seq,
    /// The highest serial keys before it.
    highest_serials: SerialCounts,
    slow_run: Option<SlowRun>,
}

#[derive(Clone, Copy)]
pub(crate) struct SlowRun {
    number: u64,
    pub start_ms: u64,
}

impl Prediction {
    /// Lets the transaction's record get any number, and a time after the cluster time `start_ms` at which it starts.
    ///
    /// Its unkeyed tasks are named after its version and `number`. Of the runs on one version that may commit, each needs
    /// its own `number`, within a million. A recurring task's next occurrence is the first after `start_ms`.
    pub fn set_slow_run(self, number: u64, start_ms: u64) -> Self {
        Self { slow_run: Some(SlowRun { number, start_ms }), ..self }
    }
}

/// A transaction that has run and is not yet in the order.
pub struct Speculation {
    /// The version that it read.
    base_seq: Seq,
    /// The number that its record must get, if its effects depend on that.
    required_seq: Option<Seq>,
    time_ms: u64,
    /// Whether its effects or its result depend on `time_ms`.
    has_read_time: bool,
    run: PackedRun,
    read_trees: TreeSet,
    growth_bytes: i64,
    serial_counts: SerialCounts,
    /// Set if the result counts against the budget for large ones.
    large_result: Option<Box<(CallOrigin, CallResult)>>,
    pub(crate) limit_inputs: LimitInputs,
}

/// What the checks of the size limit and the result budget need of a transaction, besides its record.
#[derive(Default)]
pub(crate) struct LimitInputs {
    /// The part of its growth that revocations cause.
    pub revocation_bytes: i64,
    /// The part that counting the call for its rate limit causes. The size limit ignores it.
    pub rate_window_bytes: i64,
    pub is_admin: bool,
    pub has_failed: bool,
}

/// Why a speculation was not committed.
#[derive(Debug, PartialEq)]
pub enum SpeculationError {
    /// Running the transaction now may give another record.
    Conflict,
    /// It depends on its time, which is not that of this turn.
    MissedTime,
    /// Running it now would pass the size limit or the budget for large results, with this error.
    Limit(CallError),
}

impl Speculation {
    /// Returns what it has read.
    pub fn create_reservation(&self) -> ReadSet {
        self.run.create_read_set()
    }

    /// Returns what it has read, with the whole of each table and index that it has read from.
    pub fn create_table_reservation(&self, catalog: &Catalog) -> ReadSet {
        self.create_reservation().cover_whole_tables(catalog, self.read_trees)
    }

    /// Returns whether it writes to `reservation`.
    pub fn has_written_to(&self, reservation: &ReadSet) -> bool {
        self.run.has_written_to(reservation)
    }

    /// Returns the encoded size of its record.
    pub fn get_record_bytes(&self) -> usize {
        self.run.get_record().len()
    }

    /// Starts to load what [`Overlay::commit_speculation`] reads into this core's cache.
    pub fn prefetch(&self) {
        const MAX_PREFETCHED_BYTES: usize = 1 << 10;
        let bytes = self.run.get_bytes();
        prefetch_value(&bytes[..bytes.len().min(MAX_PREFETCHED_BYTES)]);
    }
}

/// Runs transactions on one version, each as if it were the only one. Any thread may have one.
pub struct Speculator(Overlay);

impl Speculator {
    /// Creates a speculator on `base`, which must be or have been the base of the overlay that commits.
    pub fn new(base: Version) -> Self {
        Self(Overlay::new(base))
    }

    /// Returns the transaction that `execute` commits, if any.
    pub fn run(
        &mut self,
        prediction: &Prediction,
        execute: impl FnOnce(&mut Overlay),
    ) -> Option<Speculation> {
        self.0.store.begin_speculation(prediction.seq);
        self.0.slow_run = prediction.slow_run;
        for (table, serial) in prediction.highest_serials.list_counts() {
            self.0.store.predict_value(SERIALS_TREE, &table.0.to_be_bytes(), &encode_value(&serial));
        }
        execute(&mut self.0);
        self.0.speculation.take()
    }

    /// Returns whether the last transaction depended on its time, even if it did not commit.
    pub fn has_read_time(&self) -> bool {
        self.0.store.has_read_time()
    }
}

impl Overlay {
    /// Returns the serial keys that the last record took.
    pub fn get_last_serial_counts(&self) -> &SerialCounts {
        &self.last_serial_counts
    }

    /// Predicts the turn of a transaction that takes serial keys of the tables in `own_counts`, and follows
    /// `earlier_record_count` more records, which take `earlier_counts`.
    pub fn predict_turn(
        &self,
        earlier_record_count: usize,
        earlier_counts: &SerialCounts,
        own_counts: &SerialCounts,
    ) -> Prediction {
        let mut highest_serials = SerialCounts::default();
        for (table, _) in own_counts.list_counts() {
            let earlier_count =
                earlier_counts.list_counts().find(|entry| entry.0 == table).map_or(0, |entry| entry.1);
            let serial = read_serial(&self.store, table).saturating_add(earlier_count);
            // A table that has held no key stores no value, and an explicit key can make any count absurd.
            if (1..MAX_SAFE_INTEGER).contains(&serial) {
                highest_serials.add_count(table, serial);
            }
        }
        Prediction {
            seq: Seq(self.last_seq().0 + earlier_record_count as u64 + 1),
            highest_serials,
            slow_run: None,
        }
    }

    /// Returns the key of the unkeyed task that is change `index` of the open record.
    pub(crate) fn create_task_key(&self, index: u32) -> TaskKey {
        const INDEX_COUNT: u32 = (MAX_TASK_CHANGES_PER_CALL as u32 + 1).next_power_of_two();
        let Some(SlowRun { number: run_number, .. }) = self.slow_run else {
            return TaskKey::Unkeyed { seq: self.last_seq().next(), index };
        };
        // The first range of indexes is that of the version's own last record.
        let range_index = 1 + (run_number % u64::from(u32::MAX / INDEX_COUNT)) as u32;
        TaskKey::Unkeyed { seq: self.base().seq(), index: range_index * INDEX_COUNT + index }
    }

    /// Sets the open record of a speculator's overlay aside, and returns the number that it expects.
    pub(crate) fn capture_record(
        &mut self,
        time_ms: u64,
        origin: &OriginOf<impl Text>,
        result: &CallResult,
    ) -> Seq {
        self.record_body.clear();
        self.effects.append_record_body(origin, result, &mut self.record_body);
        let (run, required_seq) = self.store.pack_run(&self.record_body);
        let is_large = result.as_ref().map_or_else(CallError::size_bytes, |value| value.0.len())
            > MAX_SMALL_RESULT_BYTES;
        self.speculation = Some(Speculation {
            base_seq: self.base().seq(),
            required_seq,
            time_ms,
            has_read_time: self.store.has_read_time(),
            run,
            read_trees: self.store.get_tracker().map(ReadTracker::get_trees).unwrap_or_default(),
            growth_bytes: self.growth_bytes,
            serial_counts: std::mem::take(&mut self.serial_counts),
            large_result: match origin {
                OriginOf::Call(call) if is_large => Some(Box::new((call.to_owned_origin(), result.clone()))),
                _ => None,
            },
            limit_inputs: LimitInputs::default(),
        });
        self.roll_back();
        self.last_seq().next()
    }

    /// Adds the record of `speculation` if it is what running the transaction now would produce, and returns
    /// whether it did. The caller has admitted `call`, which it ran. Without one, it ran a task that is due.
    ///
    /// # Panics
    /// If a deploy is pending.
    pub fn commit_speculation(&mut self, speculation: &Speculation, call: Option<&CallOrigin>) -> bool {
        speculation.time_ms >= self.time_ms()
            && self.commit_late_speculation(speculation, call, speculation.time_ms).is_ok()
    }

    /// Makes the checks that [`Transaction::commit_call`](crate::Transaction::commit_call) leaves out of a speculation.
    fn check_limits(&self, speculation: &Speculation) -> Result<(), SpeculationError> {
        let LimitInputs { revocation_bytes, rate_window_bytes, is_admin, has_failed } =
            speculation.limit_inputs;
        let growth_bytes = speculation.growth_bytes - rate_window_bytes;
        if has_failed && !self.has_capacity_for_growth(growth_bytes) {
            // The failure of a task is never refused, but has a smaller record at the size limit.
            return Err(SpeculationError::Conflict);
        } else if !self.has_capacity_for_record(growth_bytes, revocation_bytes) {
            return Err(SpeculationError::Limit(self.size_limit.create_error()));
        }
        let Some((call, result)) = speculation.large_result.as_deref() else { return Ok(()) };
        self.base().check_result_budget(call, result, is_admin).map_err(SpeculationError::Limit)
    }

    /// Like [`Overlay::commit_speculation`], but the record gets `time_ms`, or the last record's time if that is later. If
    /// the transaction depends on its time, that must be between the times of these two records.
    pub fn commit_late_speculation(
        &mut self,
        speculation: &Speculation,
        call: Option<&CallOriginOf<impl Text>>,
        time_ms: u64,
    ) -> Result<(), SpeculationError> {
        let Speculation { base_seq, required_seq, run, growth_bytes, serial_counts, .. } = speculation;
        let time_ms = time_ms.max(self.time_ms());
        if required_seq.is_some_and(|seq| seq != self.last_seq().next())
            || !self.store.is_unchanged_since(*base_seq, run)
        {
            return Err(SpeculationError::Conflict);
        } else if speculation.has_read_time && !(self.time_ms()..=time_ms).contains(&speculation.time_ms) {
            return Err(SpeculationError::MissedTime);
        }
        self.check_limits(speculation)?;
        self.store.install_writes(run);
        if time_ms > speculation.time_ms {
            // Applying a revocation gives it the record's time.
            for subject in run.list_written_keys(REVOCATIONS_TREE) {
                write_pending_revocation(
                    &mut self.store,
                    str::from_utf8(subject).expect("a subject is UTF-8"),
                    time_ms,
                );
            }
        }
        (self.growth_bytes, self.serial_counts) = (*growth_bytes, serial_counts.clone());
        self.finish_record(time_ms, call, |_, output| output.extend_from_slice(run.get_record()));
        Ok(())
    }
}
