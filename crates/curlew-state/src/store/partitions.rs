//! The applier's trees, divided among forests that different threads can write at the same time.

use curlew_btree::{Forest, ForestLoader, LoadError, MemoryConfig, MemoryUsage, Snapshot, TreeView};

use super::{
    FIRST_APPLICATION_TREE, KEY_SUBJECTS_TREE, OUTCOME_EXPIRY_TREE, OUTCOMES_TREE, SUBJECT_BYTES_TREE,
    TreeId, USED_KEYS_BY_SUBJECT_TREE, USED_KEYS_BY_TIME_TREE, USED_KEYS_TREE,
};

/// The partitions of the tables and indexes. They come first.
pub(crate) const APPLICATION_PARTITION_COUNT: usize = 2;
const OUTCOMES_PARTITION: usize = APPLICATION_PARTITION_COUNT;
/// Holds the tasks, and the trees that are rarely written.
const SYSTEM_PARTITION: usize = OUTCOMES_PARTITION + 1;
const PARTITION_COUNT: usize = SYSTEM_PARTITION + 1;

/// Enough for the sessions and subjects of two million clients.
const MAX_CELL_COUNT: u64 = 1 << 22;
/// At about 200 bytes each, the cells of one partition take at most a 64th of a node's memory.
const MEMORY_BYTES_PER_CELL: u64 = 64 * 200;

/// Returns the partition of `tree`. Nothing that is stored or hashed depends on it.
#[inline]
pub(crate) fn find_partition(tree: TreeId) -> usize {
    match tree {
        // A table and its indexes usually have consecutive ids, so even one busy table uses every partition.
        FIRST_APPLICATION_TREE.. => tree as usize % APPLICATION_PARTITION_COUNT,
        OUTCOMES_TREE
        | OUTCOME_EXPIRY_TREE
        | SUBJECT_BYTES_TREE
        | USED_KEYS_TREE
        | USED_KEYS_BY_SUBJECT_TREE
        | KEY_SUBJECTS_TREE
        | USED_KEYS_BY_TIME_TREE => OUTCOMES_PARTITION,
        _ => SYSTEM_PARTITION,
    }
}

/// All committed trees.
#[derive(Default)]
pub(crate) struct Trees([Forest; PARTITION_COUNT]);

/// The forests of [`Trees`], borrowed separately.
pub(crate) struct Partitions<'a> {
    pub(crate) application: &'a mut [Forest; APPLICATION_PARTITION_COUNT],
    pub(crate) outcomes: &'a mut Forest,
    pub(crate) system: &'a mut Forest,
}

impl Trees {
    pub(crate) fn new(config: MemoryConfig) -> Self {
        Self(std::array::from_fn(|_| Forest::new(config)))
    }

    /// Lets often updated keys have cells, as far as a node with `memory_bytes` can afford them.
    pub(crate) fn allow_cells(&mut self, memory_bytes: u64) {
        let max_cell_count = MAX_CELL_COUNT.min(memory_bytes / MEMORY_BYTES_PER_CELL) as usize;
        self.0.iter_mut().for_each(|forest| forest.set_max_cell_count(max_cell_count));
    }

    pub(crate) fn split_partitions(&mut self) -> Partitions<'_> {
        let [application @ .., outcomes, system] = &mut self.0;
        Partitions { application, outcomes, system }
    }

    /// Returns the forest that holds `tree`.
    #[inline]
    pub(crate) fn get_forest(&mut self, tree: TreeId) -> &mut Forest {
        &mut self.0[find_partition(tree)]
    }

    #[inline]
    pub(crate) fn get_tree(&self, tree: TreeId) -> TreeView<'_> {
        self.0[find_partition(tree)].get_tree(tree)
    }

    pub(crate) fn remove_tree(&mut self, tree: TreeId) {
        self.get_forest(tree).remove_tree(tree);
    }

    pub(crate) fn take_snapshot(&mut self) -> Snapshot {
        Forest::take_joint_snapshot(&mut self.0)
    }

    pub(crate) fn get_memory_usage(&self) -> MemoryUsage {
        self.0.iter().map(Forest::get_memory_usage).sum()
    }
}

/// Builds [`Trees`] from sorted runs.
#[derive(Default)]
pub(crate) struct TreesLoader([ForestLoader; PARTITION_COUNT]);

impl TreesLoader {
    /// Returns the loader of the forest that holds `tree`.
    pub(crate) fn get_loader(&self, tree: TreeId) -> &ForestLoader {
        &self.0[find_partition(tree)]
    }

    pub(crate) fn finish(self) -> Result<Trees, LoadError> {
        let mut trees = Trees::default();
        for (forest, loader) in trees.0.iter_mut().zip(self.0) {
            *forest = loader.finish()?;
        }
        Ok(trees)
    }
}
