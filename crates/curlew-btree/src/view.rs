//! Reads of one tree.

use crate::node::{Node, NodePointer};
use crate::{Cursor, Direction, KeyRange};

/// Covers the header and the offsets of a typical leaf of rows.
const LEAF_OFFSETS_BYTES: usize = 128;

/// Names a tree within its forest.
pub type TreeId = u32;

/// One version of one tree.
#[derive(Clone, Copy)]
pub(crate) struct Root {
    pub(crate) id: TreeId,
    /// `None` if the tree is empty.
    pub(crate) node: Option<NodePointer>,
    pub(crate) entry_count: usize,
    /// The total length of the keys and values.
    pub(crate) entry_bytes: usize,
    /// The entries whose values are in cells.
    pub(crate) cell_count: usize,
    /// The length of the longest value that the tree has had since it was created or loaded.
    pub(crate) max_value_bytes: usize,
    /// The version in which its nodes came from another tree, or 0.
    pub(crate) moved_version: u64,
}

/// Returns the index of tree `id` in `roots`, which ascend by id, or the index at which it belongs.
#[inline]
pub(crate) fn find_root(roots: &[Root], id: TreeId) -> Result<usize, usize> {
    roots.binary_search_by_key(&id, |root| root.id)
}

/// A borrowed reader of one tree of a [`Forest`](crate::Forest) or a [`Snapshot`](crate::Snapshot).
#[derive(Clone, Copy, Default)]
pub struct TreeView<'a> {
    pub(crate) root: Option<Node<'a>>,
    entry_count: usize,
    entry_bytes: usize,
    max_value_bytes: usize,
    moved_version: u64,
    pub(crate) has_cells: bool,
}

impl<'a> TreeView<'a> {
    /// Returns tree `id` of `roots`, which are those of `version`, or an empty tree.
    ///
    /// # Safety
    /// The tree's nodes must be neither freed nor modified while `roots` is borrowed.
    #[inline]
    pub(crate) unsafe fn find(roots: &'a [Root], id: TreeId, version: u64) -> Self {
        let Ok(index) = find_root(roots, id) else { return Self::default() };
        let Root { node, entry_count, entry_bytes, cell_count, max_value_bytes, moved_version, .. } =
            roots[index];
        // SAFETY: The caller guarantees it for `'a`.
        let root = node.map(|node| unsafe { node.as_node_at(version) });
        Self { root, entry_count, entry_bytes, max_value_bytes, moved_version, has_cells: cell_count > 0 }
    }

    /// Returns the value of `key`.
    pub fn get(self, key: &[u8]) -> Option<&'a [u8]> {
        let mut node = self.root?;
        while node.height() > 0 {
            node = node.get_child(node.find_child_index(key));
            node.pointer.prefetch_for_search();
        }
        node.find_key(key).ok().map(|index| node.get_value(index))
    }

    /// Returns a cursor at the first entry of `range` in `direction`.
    #[inline]
    pub fn range(self, range: KeyRange<'_>, direction: Direction) -> Cursor<'a> {
        Cursor::new(self.root, range, direction)
    }

    /// Returns the total length of the keys and values. It does not depend on how the nodes divide them.
    pub fn entry_bytes(self) -> usize {
        self.entry_bytes
    }

    /// Returns a length that no value exceeds. Two trees with the same entries may return different lengths.
    pub fn get_max_value_bytes(self) -> usize {
        self.max_value_bytes
    }

    /// Returns the number of entries.
    pub fn len(self) -> usize {
        self.entry_count
    }

    /// Returns whether there are no entries.
    pub fn is_empty(self) -> bool {
        self.entry_count == 0
    }

    /// Returns ascending keys that divide the tree into at least `min_part_count` ranges of whole
    /// subtrees, or into its leaves if those are fewer.
    pub fn list_split_keys(self, min_part_count: usize) -> Vec<Vec<u8>> {
        let mut nodes = Vec::from_iter(self.root);
        while nodes.len() < min_part_count && nodes.first().is_some_and(|node| node.height() > 0) {
            let list_children =
                |node: Node<'a>| (0..node.entry_count()).map(move |index| node.get_child(index));
            nodes = nodes.into_iter().flat_map(list_children).collect();
        }
        let get_first_key = |node| {
            let cursor = Cursor::new(Some(node), KeyRange::ALL, Direction::Ascending);
            cursor.get_entry().map(|(key, _)| key.to_vec())
        };
        nodes.into_iter().skip(1).filter_map(get_first_key).collect()
    }

    /// Returns true only if `range` has the same entries as in the snapshot of `version`, which must be
    /// of this forest or of one that was dropped before this one was created, and not newer than this view.
    /// It reads the range's inner nodes and the leaves of those that changed, or all its leaves if the tree has cells.
    /// A change next to `range`, compaction or an empty tree can make it return false.
    pub fn is_range_unchanged(self, range: KeyRange<'_>, version: u64) -> bool {
        self.moved_version <= version
            && self.root.is_some_and(|root| self.is_subtree_unchanged(root, range, version))
    }

    fn is_subtree_unchanged(self, node: Node<'_>, range: KeyRange<'_>, version: u64) -> bool {
        // An override in a lower node leaves no trace in its ancestors, and neither does a cell's new value.
        match node.height() {
            0 => {
                return node.header().birth <= version
                    && !(self.has_cells && node.has_cell_changed_after(version));
            }
            1 if self.has_cells => {
                node.list_references().for_each(|leaf| leaf.prefetch(0..LEAF_OFFSETS_BYTES))
            }
            1 if node.find_last_change() <= version => return true,
            _ => {}
        }
        let last_index = range.end.map_or(node.entry_count() - 1, |end| node.find_child_index(end));
        (node.find_child_index(range.start)..=last_index)
            .all(|index| self.is_subtree_unchanged(node.get_child(index), range, version))
    }
}
