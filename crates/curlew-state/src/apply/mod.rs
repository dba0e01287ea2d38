//! Applies the rows, tasks, outcomes and events of one batch, or of several together.
//!
//! Each kind has its own memory, and its own job. No job reads what another writes, except as
//! `tables` describes, so the result is the same on any number of threads. See `journal/parallel-apply.md`.

mod pool;
mod report;
mod tables;

use std::ops::Range;

use curlew_btree::Forest;
use curlew_types::Catalog;
use parking_lot::Mutex;

use self::pool::JOB_POOL;
pub use self::pool::{MAX_APPLY_HELPER_COUNT, run_apply_helper};
pub use self::report::{
    Applied, AppliedCall, AppliedRecord, AppliedRecords, AppliedTask, ReportedEvent, ReportedRecord,
};
use self::tables::TableWriter;
use crate::batch::{ApplyRules, BatchView, OriginView};
use crate::history::History;
use crate::metadata::Metadata;
use crate::outcomes::OutcomeAccounting;
use crate::read_set::{TreeSet, WrittenKeys};
use crate::store::{
    DeferringStore, KeyList, Partitions, ReadStore, ReplacedValues, TASKS_TREE, Trees, UNKEYED_ACTIONS_TREE,
    write_prefetched,
};
use crate::tasks::{build_unkeyed_action_key, write_encoded_task};

/// The expired outcomes that each record and each event may remove. Each
/// adds at most two entries, so removal keeps up even when the load drops.
const EXPIRY_STEPS_PER_ITEM: usize = 16;
/// The same for a time record, which an idle leader commits for no other purpose.
const EXPIRY_STEPS_PER_TIME_RECORD: usize = 2048;
/// A batch with fewer records, rows, tasks and events is applied in about the time that waking the helpers takes.
const MIN_SHARED_ITEM_COUNT: usize = 96;

/// One of the batches that are applied together. What expires depends on where each batch ends, and must not
/// depend on how a node groups them.
pub(crate) struct BatchSpan {
    records: Range<usize>,
    events: Range<usize>,
    /// The cluster time after the batch.
    time_ms: u64,
    /// How many expired outcomes the batch may remove. Batches are the same on
    /// every node, so their records can pool that work.
    expiry_budget: usize,
    rules: ApplyRules,
}

impl BatchSpan {
    /// Returns the span of `batch` if it follows `previous`.
    pub(crate) fn new(previous: Option<&Self>, batch: &BatchView<'_>, time_ms: u64) -> Self {
        let (record_start, event_start) = previous.map_or((0, 0), |span| (span.records.end, span.events.end));
        let time_records = batch.records.iter().filter(|record| matches!(record.origin, OriginView::Time));
        Self {
            records: record_start..record_start + batch.records.len(),
            events: event_start..event_start + batch.events.len(),
            time_ms,
            rules: batch.rules,
            expiry_budget: (batch.records.len() + batch.events.len()) * EXPIRY_STEPS_PER_ITEM
                + time_records.count() * EXPIRY_STEPS_PER_TIME_RECORD,
        }
    }
}

/// What applying notes about the writes to rows, indexes and tasks, for rooms' access functions.
pub(crate) struct WriteTracking<'a> {
    /// One for each record.
    pub(crate) written_keys: &'a mut [WrittenKeys],
    /// The trees whose written keys each record lists.
    pub(crate) watched_trees: TreeSet,
    /// Whether the replaced values are returned.
    pub(crate) keeps_values: bool,
}

/// The parts of the state that a batch writes.
pub(crate) struct WriteTargets<'a> {
    pub(crate) trees: &'a mut Trees,
    pub(crate) metadata: &'a mut Metadata,
    pub(crate) history: &'a mut History,
    pub(crate) max_history_bytes: usize,
}

/// Applies all of `batch` but its `other_effects`, which `metadata` and `catalog` must already reflect. It is the
/// concatenation of `spans`.
pub(crate) fn apply_writes(
    batch: &BatchView<'_>,
    spans: &[BatchSpan],
    WriteTargets { trees, metadata, history, max_history_bytes }: WriteTargets<'_>,
    catalog: &Catalog,
    tracking: WriteTracking<'_>,
    can_use_helpers: bool,
) -> Vec<ReplacedValues> {
    let Partitions { application, outcomes, system } = trees.split_partitions();
    let config = metadata.config;
    let mut outcomes = OutcomeAccounting { trees: outcomes, total_bytes: &mut metadata.outcome_bytes };
    let mut task_values = tracking.keeps_values.then(ReplacedValues::default);
    let tables = TableWriter::new(batch, catalog, tracking, application);
    let item_count =
        batch.records.len() + batch.row_writes.len() + batch.task_writes.len() + batch.events.len();
    // The longest jobs come first, so that each has a thread that prefers it.
    run_jobs(
        [
            &mut || tables.write_partition(0),
            &mut || tables.write_partition(1),
            &mut || {
                for span in spans {
                    history.append_events(&batch.events[span.events.clone()], max_history_bytes);
                    history.enforce_limits(span.time_ms, config.history_retention_ms, max_history_bytes);
                }
            },
            &mut || {
                for span in spans {
                    outcomes.store_outcomes(&config, &batch.records[span.records.clone()]);
                    outcomes.remove_expired(&config, span.rules, span.time_ms, span.expiry_budget);
                }
                outcomes.trees.reclaim_memory();
            },
            &mut || write_tasks(system, batch, task_values.as_mut()),
        ],
        can_use_helpers && item_count >= MIN_SHARED_ITEM_COUNT,
    );
    let mut values = tables.add_written_keys();
    values.extend(task_values);
    values
}

fn run_jobs<const COUNT: usize>(jobs: [&mut (dyn FnMut() + Send); COUNT], should_share: bool) {
    if should_share {
        let jobs = jobs.map(Mutex::new);
        JOB_POOL.run_jobs(COUNT, &|index| jobs[index].lock()());
    } else {
        jobs.into_iter().for_each(|job| job());
    }
}

fn write_tasks(trees: &mut Forest, batch: &BatchView<'_>, mut values: Option<&mut ReplacedValues>) {
    if batch.task_writes.is_empty() {
        return;
    }
    let mut index_writes = KeyList::default();
    let writes = batch.task_writes.iter().map(|write| (TASKS_TREE, write.key, write));
    write_prefetched(trees, writes, |trees, _, key, write| {
        if let Some(values) = &mut values {
            let old_task = trees.get(TASKS_TREE, key);
            values.push_value(write.record_index, TASKS_TREE, key, old_task);
            // A past state needs no undo of an added entry, because it lacks that entry's task.
            if let Some(action_key) = build_unkeyed_action_key(key, old_task) {
                values.push_value(write.record_index, UNKEYED_ACTIONS_TREE, &action_key, Some(&[]));
            }
        }
        write_encoded_task(
            &mut DeferringStore { trees, index_writes: &mut index_writes },
            key,
            write.task,
            write.rules,
        );
    });
    DeferringStore { trees, index_writes: &mut index_writes }.flush_index_writes();
    trees.reclaim_memory();
}
