//! The committed trees: the applier's writers, or one version's snapshots.

use curlew_btree::{Direction, KeyRange, Snapshot, Tree};

use super::{ReadStore, StoreCursor, TreeId, WriteStore};

/// One `T` for each tree that has been written.
pub(crate) struct Forest<T> {
    /// Ascending, and parallel to `trees`.
    ids: Vec<TreeId>,
    trees: Vec<T>,
}

impl<T> Default for Forest<T> {
    fn default() -> Self {
        Self { ids: Vec::new(), trees: Vec::new() }
    }
}

impl<T: Default> Forest<T> {
    pub(crate) fn get_tree(&self, id: TreeId) -> Option<&T> {
        self.ids.binary_search(&id).ok().map(|index| &self.trees[index])
    }

    pub(crate) fn get_or_create_tree(&mut self, id: TreeId) -> &mut T {
        let index = self.ids.binary_search(&id).unwrap_or_else(|index| {
            self.ids.insert(index, id);
            self.trees.insert(index, T::default());
            index
        });
        &mut self.trees[index]
    }

    pub(crate) fn remove_tree(&mut self, id: TreeId) {
        if let Ok(index) = self.ids.binary_search(&id) {
            self.ids.remove(index);
            self.trees.remove(index);
        }
    }

    /// Returns the trees by ascending id.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (TreeId, &T)> {
        self.ids.iter().copied().zip(&self.trees)
    }
}

impl Forest<Tree> {
    pub(crate) fn take_snapshots(&mut self) -> Forest<Snapshot> {
        Forest { ids: self.ids.clone(), trees: self.trees.iter_mut().map(Tree::take_snapshot).collect() }
    }
}

macro_rules! implement_read_store {
    ($tree:ty) => {
        impl ReadStore for Forest<$tree> {
            fn get(&self, tree: TreeId, key: &[u8]) -> Option<&[u8]> {
                self.get_tree(tree)?.get(key)
            }

            fn range(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_> {
                StoreCursor::new(self.get_tree(tree).map(|tree| tree.range(range, direction)))
            }
        }
    };
}

implement_read_store!(Tree);
implement_read_store!(Snapshot);

impl WriteStore for Forest<Tree> {
    fn put(&mut self, tree: TreeId, key: &[u8], value: &[u8]) {
        self.get_or_create_tree(tree).insert(key, value);
    }

    fn delete(&mut self, tree: TreeId, key: &[u8]) {
        self.get_or_create_tree(tree).remove(key);
    }
}
