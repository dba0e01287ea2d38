//! An immutable view of the committed state, which queries, streams and checkpoints pin.

use std::fmt;
use std::ops::{ControlFlow, RangeBounds};
use std::sync::Arc;

use curlew_btree::{Direction, KeyRange, Snapshot, TreeView};
use curlew_types::parallel::{RunParallel, map_in_parallel, run_serially};
use curlew_types::{CallId, Catalog, Cursor, EndedBranches, Epoch, Lineage, Seq, TableId};
use xxhash_rust::xxh3::xxh3_128;

use crate::deploy::{Bundle, Deployment, StagedDeploy, find_catalog};
use crate::history::HistoryView;
use crate::metadata::{Metadata, read_ended_branches};
use crate::outcomes::{self, Admission, Outcome};
use crate::rows::{get_table_tree, read_serial};
use crate::size_limit::{SizeLimit, count_data_bytes};
use crate::store::{HISTORY_GAPS_TREE, HISTORY_TREE, TreeId, UNKEYED_ACTIONS_TREE, UndoLog};
use crate::{BatchId, CallOrigin, ReadTracker, StateConfig, Transaction};

/// The entries that one thread hashes at a time, at most and on average.
const HASH_PART_ENTRY_COUNT: usize = 1 << 18;

/// The state after a prefix of the records. A clone shares it.
#[derive(Clone)]
pub struct Version(Arc<Contents>);

/// It does not share a cache line with the counts of its `Arc`, which threads write while others read it.
#[repr(align(128))]
struct Contents {
    trees: Snapshot,
    history: HistoryView,
    metadata: Metadata,
    lineage: Arc<Lineage>,
    deployment: Deployment,
    data_bytes: u64,
    undo_log: UndoLog,
}

impl Version {
    pub(crate) fn new(
        trees: Snapshot,
        history: HistoryView,
        metadata: Metadata,
        lineage: Arc<Lineage>,
        deployment: Deployment,
        undo_log: UndoLog,
    ) -> Self {
        let data_bytes = count_data_bytes(&trees);
        Self(Arc::new(Contents { trees, history, metadata, lineage, deployment, data_bytes, undo_log }))
    }

    pub(crate) fn metadata(&self) -> &Metadata {
        &self.0.metadata
    }

    pub(crate) fn history(&self) -> &HistoryView {
        &self.0.history
    }

    pub(crate) fn deployment(&self) -> &Deployment {
        &self.0.deployment
    }

    /// Returns the last applied record.
    pub fn seq(&self) -> Seq {
        self.metadata().seq
    }

    /// Returns the epoch, which is the default one until the first is set.
    pub fn epoch(&self) -> Epoch {
        self.metadata().epoch
    }

    /// Returns the epochs that its own has retired, by which a request's cursor is checked.
    pub fn get_lineage(&self) -> &Lineage {
        &self.0.lineage
    }

    /// Returns the end of the last applied record.
    pub fn cursor(&self) -> Cursor {
        Cursor { branch: Some(self.last_batch_id().get_branch()), ..Cursor::end_of(self.epoch(), self.seq()) }
    }

    /// Returns the end of the applied record `seq`, in its own branch.
    pub fn get_record_cursor(&self, seq: Seq) -> Cursor {
        let branch = self.read_ended_branches().find_branch(seq).or(self.cursor().branch);
        Cursor { branch, ..Cursor::end_of(self.epoch(), seq) }
    }

    /// Returns the branches before that of [`Self::cursor`].
    pub fn read_ended_branches(&self) -> EndedBranches {
        read_ended_branches(self.store())
    }

    /// Returns whether `cursor` names a branch that this version lacks, or that it left before that position.
    pub fn excludes_cursor(&self, cursor: Cursor) -> bool {
        let current = self.cursor().branch;
        cursor.branch != current && self.read_ended_branches().excludes_cursor(current, cursor)
    }

    /// Returns the cluster time of the last applied record.
    pub fn time_ms(&self) -> u64 {
        self.metadata().time_ms
    }

    /// Returns the last applied batch.
    pub fn last_batch_id(&self) -> BatchId {
        self.metadata().last_batch_id
    }

    /// Returns the limits that were set with the epoch, as far as the size limit leaves memory for them.
    pub fn config(&self) -> &StateConfig {
        &self.metadata().config
    }

    /// Returns the schema, which is empty before the first deploy.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.0.deployment.catalog
    }

    /// Returns the deployed code, or `None` before the first deploy.
    pub fn bundle(&self) -> Option<&Arc<Bundle>> {
        self.0.deployment.bundle.as_ref()
    }

    /// Returns the last record that changed the catalog, or 0.
    pub fn get_deploy_seq(&self) -> Seq {
        find_catalog(self.store(), self.seq()).map_or(Seq(0), |(seq, _)| seq)
    }

    /// Returns whether a deploy is in progress.
    pub fn has_staged_deploy(&self) -> bool {
        self.get_staged_deploy().is_some()
    }

    #[inline]
    pub(crate) fn get_staged_deploy(&self) -> Option<&StagedDeploy> {
        self.0.deployment.staged.as_deref()
    }

    /// Returns every replicated tree that has entries, by ascending id. Together they are the state, without the history.
    pub fn trees(&self) -> impl Iterator<Item = (TreeId, TreeView<'_>)> {
        self.0.trees.list_trees().filter(|(id, _)| *id != UNKEYED_ACTIONS_TREE)
    }

    /// Returns the trees of a checkpoint, in the ascending order in which it must scan them.
    pub fn list_stored_trees(&self) -> Vec<TreeId> {
        let mut ids = Vec::from_iter(self.trees().map(|(id, _)| id).chain([HISTORY_TREE, HISTORY_GAPS_TREE]));
        ids.sort_unstable();
        ids
    }

    /// Calls `visit` with each entry in `range` of one of those trees, in ascending order, until it breaks.
    pub fn scan_entries(
        &self,
        tree: TreeId,
        range: KeyRange<'_>,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        match tree {
            HISTORY_TREE => self.scan_events(range, visit),
            HISTORY_GAPS_TREE if RangeBounds::<[u8]>::contains(&range.to_bounds(), &[][..]) => {
                let _ = visit(&[], self.encode_gaps().as_ref());
            }
            _ => {
                let mut cursor = self.store().get_tree(tree).range(range, Direction::Ascending);
                while cursor.get_entry().is_some_and(|(key, value)| visit(key, value).is_continue()) {
                    cursor.advance();
                }
            }
        }
    }

    /// Returns a copy of each entry of one of those trees.
    pub fn copy_entries(&self, tree: TreeId) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut entries = Vec::new();
        self.scan_entries(tree, KeyRange::ALL, |key, value| {
            entries.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        });
        entries
    }

    /// Returns the snapshot that holds [`Self::trees`].
    pub fn store(&self) -> &Snapshot {
        &self.0.trees
    }

    /// Returns the tree that maps the encoded primary keys of `table` to its stored rows.
    pub fn get_rows(&self, table: TableId) -> TreeView<'_> {
        self.store().get_tree(get_table_tree(table))
    }

    /// Returns the highest serial key that `table` has stored or reserved, or 0.
    pub fn get_highest_serial(&self, table: TableId) -> i64 {
        read_serial(self.store(), table)
    }

    /// Hashes every entry of every tree. It takes time proportional to the size of the state.
    pub fn compute_hash(&self) -> u128 {
        self.compute_hash_in_parallel(run_serially)
    }

    /// Like [`Self::compute_hash`], on the host's threads. The hash is the sum of the entries' hashes, so
    /// it does not depend on where a node's trees divide.
    pub fn compute_hash_in_parallel(&self, run_parallel: RunParallel) -> u128 {
        let parts = self.list_hash_parts(|_| true);
        let sums = map_in_parallel(run_parallel, &parts, |(id, start, end)| {
            sum_entry_hashes(*id, self.store().get_tree(*id), KeyRange { start, end: end.as_deref() })
        });
        sums.into_iter().fold(0, u128::wrapping_add)
    }

    /// Divides the trees for which `is_selected` holds into ranges for one thread each, given by their start and end.
    pub(crate) fn list_hash_parts(
        &self,
        is_selected: impl Fn(TreeId) -> bool,
    ) -> Vec<(TreeId, Vec<u8>, Option<Vec<u8>>)> {
        let mut parts = Vec::new();
        for (id, tree) in self.trees().filter(|(id, _)| is_selected(*id)) {
            let mut start = Vec::new();
            for end in tree.list_split_keys(tree.len() / HASH_PART_ENTRY_COUNT) {
                parts.push((id, std::mem::replace(&mut start, end.clone()), Some(end)));
            }
            parts.push((id, start, None));
        }
        parts
    }

    /// Returns the stored outcome of `subject`'s call, unless it was freed or has expired.
    pub fn get_outcome(&self, subject: Option<&str>, call_id: &CallId) -> Option<Outcome> {
        let outcome = outcomes::get_outcome(self.store(), subject, call_id, self.time_ms())?;
        Some(Outcome { result: outcome.result.map(|value| self.catalog().restore_names(value)), ..outcome })
    }

    /// Decides whether `call` could run on this version at `time_ms`, or at the version's time if
    /// that is later.
    pub fn admit_call(&self, call: &CallOrigin, time_ms: u64) -> Admission {
        outcomes::admit_call(self.store(), self.config(), call, time_ms.max(self.time_ms()))
    }

    /// Returns whether a later call of its session has run without `call`, which therefore never ran and never will.
    pub fn is_call_skipped(&self, call: &CallOrigin, time_ms: u64) -> bool {
        outcomes::is_call_skipped(self.store(), self.config(), call, time_ms.max(self.time_ms()))
    }

    /// Returns the size of the rows, indexes and tasks, which [`Self::size_limit`] bounds.
    pub fn data_bytes(&self) -> u64 {
        self.0.data_bytes
    }

    /// Returns the size limit.
    pub fn size_limit(&self) -> SizeLimit {
        self.metadata().size_limit
    }

    /// Returns the size of the event history.
    pub fn history_bytes(&self) -> u64 {
        self.history().size_bytes
    }

    /// Starts a read-only transaction at cluster time `time_ms`, or at the version's if that is later.
    pub fn begin(&self, time_ms: u64) -> Transaction<'_> {
        Transaction::new_read_only(self, time_ms.max(self.time_ms()), None)
    }

    /// Like [`Self::begin`], and adds the transaction's reads to `tracker`.
    pub fn begin_tracked<'a>(&'a self, time_ms: u64, tracker: &'a ReadTracker) -> Transaction<'a> {
        Transaction::new_read_only(self, time_ms.max(self.time_ms()), Some(tracker))
    }

    /// Returns the earliest `seq` for [`Self::read_past_state`]. It grows as the node applies records.
    pub fn get_earliest_past_seq(&self) -> Seq {
        self.0.undo_log.get_start_seq().unwrap_or(self.seq())
    }

    /// Returns the deploy before which [`Self::read_past_state`] has another application, if any. It may follow this version.
    pub fn find_past_deploy_seq(&self) -> Option<Seq> {
        self.0.undo_log.find_deploy_seq()
    }

    /// Runs `read` on the application, rows and keyed tasks after the earlier record `seq`, at the time of the next
    /// record. Returns `None` if the node no longer knows that state, or the part of it that was read. Rows and tasks
    /// are known only while the application has a room with an access function.
    pub fn read_past_state<T>(&self, seq: Seq, read: impl FnOnce(&mut Transaction<'_>) -> T) -> Option<T> {
        let state = self.0.undo_log.rewind_version(self, seq)?;
        let result = read(&mut Transaction::new_past(&state));
        (!state.has_read_lost_tree.get()).then_some(result)
    }
}

/// Sums the hashes of entries.
#[derive(Default)]
pub(crate) struct EntryHasher {
    sum: u128,
    entry: Vec<u8>,
}

impl EntryHasher {
    #[inline]
    pub(crate) fn add_entry(&mut self, tree: TreeId, key: &[u8], value: &[u8]) {
        self.entry.clear();
        self.entry.extend_from_slice(&(u64::from(tree) << 32 | key.len() as u64).to_le_bytes());
        self.entry.extend_from_slice(key);
        self.entry.extend_from_slice(value);
        self.sum = self.sum.wrapping_add(xxh3_128(&self.entry));
    }

    pub(crate) fn get_sum(&self) -> u128 {
        self.sum
    }
}

/// Returns what the entries in `range` of `tree`, whose id is `id`, add to the state's hash.
pub(crate) fn sum_entry_hashes(id: TreeId, tree: TreeView<'_>, range: KeyRange<'_>) -> u128 {
    let mut hasher = EntryHasher::default();
    tree.range(range, Direction::Ascending).for_each(|key, value| hasher.add_entry(id, key, value));
    hasher.get_sum()
}

impl fmt::Debug for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Version({})", self.cursor())
    }
}
