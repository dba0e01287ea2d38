//! Every node's side of a deploy in progress: reading the stored rows, and watching the written ones.
//!
//! Both happen at the end of a batch, on the committed trees. Writes maintain the hidden indexes, so a
//! row is in them once it has been read or its indexed fields have been written. Of two rows that
//! conflict, the one that enters an index later therefore finds the other. A violation fails the deploy,
//! and never the write.

use std::collections::BTreeMap;

use curlew_btree::{Direction, KeyRange};
use curlew_types::limits::{MAX_EVENT_BYTES, MAX_KEY_BYTES, MAX_ROW_BYTES};
use curlew_types::{
    Catalog, DeployPlan, DeployProgress, IndexId, IndexSchema, Reference, RowSize, RowSizer, TableId,
    TableSchema,
};
use serde::{Deserialize, Serialize};

use super::staged::{DeployStep, StagedDeploy};
use super::task_backfill::{TaskCopier, remove_staged_tasks};
use super::{STAGED_PROGRESS_KEY, list_indexes_missing_from};
use crate::batch::ApplyRules;
use crate::encoding::{decode_value, encode_value};
use crate::references::{DanglingReference, get_linked_table};
use crate::rows::{get_index_tree, get_table_tree, read_row};
use crate::store::{BUNDLE_TREE, KeyList, ReadStore, TASKS_TREE, TreeId, Trees, WriteStore};
use crate::{Effect, Record, Version};

/// A row counts as one more for each this many bytes, so that a record's time is bounded for any size.
const BYTES_PER_COUNTED_ROW: usize = 1024;
/// The most that a change event has beyond its table's name, its key and its row.
const CHANGE_EVENT_OVERHEAD_BYTES: usize = 17;
/// Bounds the index keys that [`StagedDeploy::complete_backfill`] buffers.
const COMPLETION_STEP_ROW_COUNT: usize = 4096;

/// One pass over the rows of a table that exists before and after the deploy, or over the tasks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum BackfillJob {
    BuildIndex(TableId, IndexId),
    CheckReference(Reference),
    /// Reads fill in a new field, and a nested one for each element of an array.
    CheckRowSize(TableId),
    /// It is the last job. See `task_backfill`.
    CopyTasks,
}

pub(super) fn count_row(size_bytes: usize) -> usize {
    1 + size_bytes / BYTES_PER_COUNTED_ROW
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(crate) summary: DeployProgress,
    pub(super) state: BackfillState,
}

#[derive(Serialize, Deserialize)]
pub(super) enum BackfillState {
    /// The job has read the rows before `next_key`.
    Running {
        job_index: usize,
        next_key: Vec<u8>,
    },
    Complete,
    Failed {
        reason: String,
    },
}

pub(crate) fn read_progress(store: &impl ReadStore) -> Option<Progress> {
    store.get(BUNDLE_TREE, STAGED_PROGRESS_KEY).map(decode_value)
}

/// Returns the jobs of deploying `plan` on `base`. Indexes come first: once a row's reference
/// is checked, only its index entry shows that deleting the target breaks it.
pub(super) fn list_jobs(base: &Version, plan: &DeployPlan) -> Vec<BackfillJob> {
    let (current, target) = (base.catalog(), &plan.catalog);
    let indexes = list_indexes_missing_from(target, current)
        .map(|(table, index)| BackfillJob::BuildIndex(table.id, index.id));
    let references = (target.tables().flat_map(|table| &table.references))
        .filter(|reference| current.find_reference(reference).is_none())
        .map(|reference| BackfillJob::CheckReference(*reference));
    let has_added_field = |table: &&TableSchema| {
        current.get_table_by_id(table.id).is_some_and(|old| table.has_added_field(old))
    };
    let row_sizes = target.tables().filter(has_added_field).map(|table| BackfillJob::CheckRowSize(table.id));
    let has_task_changes = !(plan.changed_tasks.is_empty() && plan.dropped_tasks.is_empty());
    let jobs: Vec<_> = (indexes.chain(references).chain(row_sizes))
        .filter(|job| job.get_table_id().is_some_and(|id| current.get_table_by_id(id).is_some()))
        .chain(has_task_changes.then_some(BackfillJob::CopyTasks))
        .collect();
    // Calls run during a backfill, and may write what any of the jobs must see.
    if jobs.iter().any(|job| job.needs_backfill(base, target)) { jobs } else { Vec::new() }
}

impl BackfillJob {
    fn get_table_id(self) -> Option<TableId> {
        match self {
            Self::BuildIndex(table, _)
            | Self::CheckRowSize(table)
            | Self::CheckReference(Reference { table, .. }) => Some(table),
            Self::CopyTasks => None,
        }
    }

    /// Returns the tree that it reads.
    pub(super) fn get_tree_id(self) -> TreeId {
        self.get_table_id().map_or(TASKS_TREE, get_table_tree)
    }

    /// Returns false if a deploy of `target` on `base` can do without the job, provided that it takes only one record.
    fn needs_backfill(self, base: &Version, target: &Catalog) -> bool {
        let tree = base.store().get_tree(self.get_tree_id());
        !tree.is_empty()
            && match self {
                Self::BuildIndex(..) | Self::CheckReference(_) => true,
                Self::CheckRowSize(table) => {
                    let table = get_linked_table(target, table);
                    // A key's payload has at most twice the length of its encoding.
                    let event_bytes = CHANGE_EVENT_OVERHEAD_BYTES + table.name.len() + 2 * MAX_KEY_BYTES;
                    table.get_max_added_bytes().is_none_or(|added_bytes| {
                        tree.get_max_value_bytes() + added_bytes + event_bytes
                            > MAX_ROW_BYTES.min(MAX_EVENT_BYTES)
                    })
                }
                Self::CopyTasks => {
                    tree.len() + tree.entry_bytes() / BYTES_PER_COUNTED_ROW
                        > base.config().backfill_rows_per_record as usize
                }
            }
    }

    fn describe(self, catalog: &Catalog) -> String {
        match self {
            Self::BuildIndex(table, index) => {
                let table = get_linked_table(catalog, table);
                format!("index {}.{}", table.name, get_index(table, index).name)
            }
            Self::CheckReference(reference) => catalog.describe_reference(&reference),
            Self::CheckRowSize(table) => {
                format!("new fields of {}", get_linked_table(catalog, table).name)
            }
            Self::CopyTasks => "new task declarations".into(),
        }
    }

    fn describe_failure(self, catalog: &Catalog, reason: &str) -> String {
        format!("cannot add the {}: {reason}", self.describe(catalog))
    }
}

fn get_index(table: &TableSchema, index: IndexId) -> &IndexSchema {
    table.get_index_by_id(index).expect("a job's index is in the new catalog")
}

/// Sets `index_key` to the key of `row` in `index`. Returns the length of its fields if no other row
/// may have them.
fn build_index_key(
    (table, index): (&TableSchema, &IndexSchema),
    (key, row): (&[u8], &[u8]),
    index_key: &mut Vec<u8>,
) -> Result<Option<usize>, String> {
    index_key.clear();
    let layout = (table.write_index_key(index, row, index_key))
        .map_err(|error| format!("in the row with key {}, {error}", table.format_key(key)))?;
    Ok((index.is_unique && !layout.has_null).then_some(layout.fields_length))
}

/// The sizers of the tables whose rows have been checked. Apply must not build a row with its new defaults: no limit
/// of the call that wrote it has counted them.
struct RowSizers<'a> {
    /// The catalog that the deploy replaces.
    current: &'a Catalog,
    /// For each table, the sizer before the deploy and the one after it.
    sizers: BTreeMap<TableId, [RowSizer<'a>; 2]>,
}

impl<'a> RowSizers<'a> {
    fn new(current: &'a Catalog) -> Self {
        Self { current, sizers: BTreeMap::new() }
    }

    /// Fails if `row`, as `table` reads it, could not be written again, or could no longer be published whole.
    fn check_row_size(&mut self, table: &'a TableSchema, (key, row): (&[u8], &[u8])) -> Result<(), String> {
        let old_table = get_linked_table(self.current, table.id);
        let [old_sizer, sizer] =
            self.sizers.entry(table.id).or_insert_with(|| [old_table, table].map(RowSizer::new));
        let describe_error =
            |reason: String| format!("in the row with key {}, {reason}", table.format_key(key));
        let RowSize { row_bytes, object_bytes } = sizer.measure_row(row);
        table.check_row_bytes(row_bytes).map_err(|error| describe_error(error.to_string()))?;
        let header_bytes = CHANGE_EVENT_OVERHEAD_BYTES + table.key_to_payload(key).0.len();
        let event_bytes = header_bytes + table.name.len() + object_bytes;
        // A row that was already too large for an event has a view, or no room.
        if table.is_published
            && event_bytes > MAX_EVENT_BYTES
            && header_bytes + old_table.name.len() + old_sizer.measure_row(row).object_bytes
                <= MAX_EVENT_BYTES
        {
            return Err(describe_error(format!(
                "the event would have {event_bytes} bytes, expected at most {MAX_EVENT_BYTES}"
            )));
        }
        Ok(())
    }
}

/// Fails if the index has another row with the first `unique_length` bytes of `index_key`.
fn check_unique(
    trees: &impl ReadStore,
    (table, index_tree): (&TableSchema, TreeId),
    index_key: &[u8],
    unique_length: Option<usize>,
) -> Result<(), String> {
    let Some((fields, key)) = unique_length.map(|length| index_key.split_at(length)) else { return Ok(()) };
    let mut cursor = trees.range(index_tree, KeyRange::starting_at(fields), Direction::Ascending);
    while let Some(other_key) = cursor.get_entry().and_then(|(entry, _)| entry.strip_prefix(fields)) {
        if other_key != key {
            let [first, second] = [other_key, key].map(|key| table.format_key(key));
            return Err(format!("the rows with keys {first} and {second} have the same unique fields"));
        }
        cursor.advance();
    }
    Ok(())
}

impl StagedDeploy {
    pub(super) fn has_task_job(&self) -> bool {
        self.jobs.last() == Some(&BackfillJob::CopyTasks)
    }

    pub(super) fn start_backfill(&self, trees: &mut Trees) {
        let summary = DeployProgress {
            step: self.jobs[0].describe(&self.plan.catalog),
            read_row_count: 0,
            total_row_count: self.total_row_count,
        };
        let progress =
            Progress { summary, state: BackfillState::Running { job_index: 0, next_key: Vec::new() } };
        trees.put(BUNDLE_TREE, STAGED_PROGRESS_KEY, &encode_value(&progress));
    }

    /// Does the deploy's work for `records`, which are a batch that `trees` holds in full. `current` is the deployed catalog.
    pub(super) fn finish_batch(
        &self,
        trees: &mut Trees,
        current: &Catalog,
        records: &[Record<'_>],
        rules: ApplyRules,
    ) {
        let mut progress = read_progress(trees).expect("a staged deploy has its progress");
        // Reading as many rows as the batch wrote ahead of the job keeps writes from prolonging it.
        let added_row_count =
            if rules == ApplyRules::Version3 { 0 } else { self.count_rows_ahead(&progress.state, records) };
        let (mut sizers, mut copier) = (RowSizers::new(current), TaskCopier::new(&self.plan));
        let mut is_changed = added_row_count > 0;
        for effect in records.iter().flat_map(|record| &record.effects) {
            let result = match *effect {
                _ if matches!(progress.state, BackfillState::Failed { .. }) => break,
                Effect::WriteRow { table, key, .. } => self.check_written_row(trees, &mut sizers, table, key),
                Effect::WriteTask { ref key, .. } if self.has_task_job() => {
                    let key = encode_value(key);
                    let is_ahead = matches!(&progress.state, BackfillState::Running { job_index, next_key }
                        if self.jobs[*job_index] != BackfillJob::CopyTasks || key[..] >= next_key[..]);
                    if is_ahead { Ok(()) } else { copier.copy_written_task(trees, &key) }
                }
                Effect::DeployStep(DeployStep::Backfill { row_count }) => {
                    is_changed = true;
                    self.read_rows(trees, current, &mut progress, row_count as usize)
                }
                Effect::DeployStep(DeployStep::Cancel) => Err("the deploy was cancelled".into()),
                _ => Ok(()),
            };
            if let Err(reason) = result {
                (progress.state, is_changed) = (BackfillState::Failed { reason }, true);
            }
        }
        if added_row_count > 0
            && let Err(reason) = self.read_rows(trees, current, &mut progress, added_row_count)
        {
            progress.state = BackfillState::Failed { reason };
        }
        if is_changed {
            trees.put(BUNDLE_TREE, STAGED_PROGRESS_KEY, &encode_value(&progress));
        }
    }

    /// Completes the jobs before the record that switches to the new application. `current` is the deployed catalog.
    ///
    /// On the cluster that wrote that record they are complete already. A replay on a backup reads its rows at another pace,
    /// because a backup has cleared their dropped fields. It may be behind, or have met a violation that was removed in time.
    ///
    /// # Panics
    /// If a job fails, in which case `trees` do not hold the rows and tasks that the cluster had.
    pub(super) fn complete_backfill(&self, trees: &mut Trees, current: &Catalog) {
        let get_progress = |trees: &Trees| read_progress(trees).expect("a staged deploy has its progress");
        if matches!(get_progress(trees).state, BackfillState::Complete) {
            return;
        }
        // Writes have maintained the hidden indexes after a failure, but not the staged tasks.
        remove_staged_tasks(trees);
        self.start_backfill(trees);
        let mut progress = get_progress(trees);
        while matches!(progress.state, BackfillState::Running { .. }) {
            if let Err(reason) = self.read_rows(trees, current, &mut progress, COMPLETION_STEP_ROW_COUNT) {
                panic!("the log holds a successful deploy that does not fit the state: {reason}");
            }
        }
    }

    /// Counts the rows that `records` write to the part of its table that the running job has yet to read.
    fn count_rows_ahead(&self, state: &BackfillState, records: &[Record<'_>]) -> usize {
        let BackfillState::Running { job_index, next_key } = state else { return 0 };
        let job_table = self.jobs[*job_index].get_table_id();
        let count_effect = |effect: &Effect<'_>| match *effect {
            Effect::WriteRow { table, key, row: Some(row) }
                if Some(table) == job_table && key >= &next_key[..] =>
            {
                count_row(row.len())
            }
            Effect::WriteTask { ref key, task: Some(ref task) }
                if job_table.is_none() && encode_value(key)[..] >= next_key[..] =>
            {
                count_row(task.arguments.0.len())
            }
            _ => 0,
        };
        records.iter().flat_map(|record| &record.effects).map(count_effect).sum()
    }

    fn check_written_row<'a>(
        &'a self,
        trees: &Trees,
        sizers: &mut RowSizers<'a>,
        table: TableId,
        key: &[u8],
    ) -> Result<(), String> {
        let catalog = &self.plan.catalog;
        let Some(table) = catalog.get_table_by_id(table) else { return Ok(()) };
        for &job in &self.jobs {
            let result = match job {
                BackfillJob::BuildIndex(id, index) if id == table.id && get_index(table, index).is_unique => {
                    read_row(trees, id, key).map_or(Ok(()), |row| {
                        let mut index_key = Vec::new();
                        let unique_length =
                            build_index_key((table, get_index(table, index)), (key, row), &mut index_key)?;
                        check_unique(trees, (table, get_index_tree(index)), &index_key, unique_length)
                    })
                }
                BackfillJob::CheckReference(added) if [added.table, added.target].contains(&table.id) => {
                    DanglingReference::find_after_write(trees, catalog, (table, key), |other| {
                        **other == added
                    })
                    .map_or(Ok(()), |dangling| Err(dangling.describe(catalog)))
                }
                BackfillJob::CheckRowSize(id) if id == table.id => {
                    read_row(trees, id, key).map_or(Ok(()), |row| sizers.check_row_size(table, (key, row)))
                }
                _ => Ok(()),
            };
            result.map_err(|reason| job.describe_failure(catalog, &reason))?;
        }
        Ok(())
    }

    fn read_rows(
        &self,
        trees: &mut Trees,
        current: &Catalog,
        progress: &mut Progress,
        row_count: usize,
    ) -> Result<(), String> {
        let BackfillState::Running { job_index, next_key } = &mut progress.state else { return Ok(()) };
        let (catalog, job) = (&self.plan.catalog, self.jobs[*job_index]);
        let Some(table) = job.get_table_id().map(|id| get_linked_table(catalog, id)) else {
            let (task_count, key) = TaskCopier::new(&self.plan).copy_tasks(trees, next_key, row_count)?;
            progress.summary.read_row_count += task_count;
            progress.state = key.map_or(BackfillState::Complete, |next_key| BackfillState::Running {
                job_index: *job_index,
                next_key,
            });
            return Ok(());
        };
        let snapshot = trees.take_snapshot();
        let mut cursor =
            snapshot.range(get_table_tree(table.id), KeyRange::starting_at(next_key), Direction::Ascending);
        let (mut counted_rows, mut index_key, mut index_keys) = (0, Vec::new(), KeyList::default());
        let mut sizers = RowSizers::new(current);
        while let Some((key, row)) = cursor.get_entry().filter(|_| counted_rows < row_count) {
            let result = match job {
                BackfillJob::CheckRowSize(_) => sizers.check_row_size(table, (key, row)),
                BackfillJob::BuildIndex(_, index) => {
                    build_index_key((table, get_index(table, index)), (key, row), &mut index_key).map(
                        |unique_length| index_keys.push_key(get_index_tree(index), &index_key, unique_length),
                    )
                }
                BackfillJob::CheckReference(reference) => {
                    DanglingReference::find_in_row(&snapshot, table, &reference, (key, row))
                        .map_or(Ok(()), |dangling| Err(dangling.describe(catalog)))
                }
                BackfillJob::CopyTasks => unreachable!("it has no table"),
            };
            result.map_err(|reason| job.describe_failure(catalog, &reason))?;
            counted_rows += count_row(row.len());
            progress.summary.read_row_count += 1;
            cursor.advance();
        }
        if let BackfillJob::BuildIndex(_, index) = job {
            let mut result = Ok(());
            let forest = trees.get_forest(get_index_tree(index));
            index_keys.drain_prefetched(forest, |forest, tree, index_key, &unique_length| {
                if result.is_ok() {
                    result = check_unique(forest, (table, tree), index_key, unique_length);
                    forest.put(tree, index_key, &[]);
                }
            });
            result.map_err(|reason| job.describe_failure(catalog, &reason))?;
        }
        progress.state = match (cursor.get_entry(), self.jobs.get(*job_index + 1)) {
            (Some((key, _)), _) => BackfillState::Running { job_index: *job_index, next_key: key.to_vec() },
            (None, Some(next_job)) => {
                progress.summary.step = next_job.describe(catalog);
                BackfillState::Running { job_index: *job_index + 1, next_key: Vec::new() }
            }
            (None, None) => BackfillState::Complete,
        };
        Ok(())
    }
}
