//! Overlaps the cache misses of many lookups with each other, and with the writes that follow them.
//!
//! The searches for a list of keys advance together, one level at a time, down to the leaves' headers.
//! Each later write then follows the path that its search found, and starts to load the leaf of a write
//! that comes a little later.

use smallvec::SmallVec;

use crate::TreeView;
use crate::node::{CACHE_LINE_BYTES, Node, NodePointer, load_head};

/// The leaves that are loading while a write runs. More would exceed the misses that a core can track.
const LOOKAHEAD_LEAF_COUNT: usize = 4;

/// The reads that advance together. The nodes of more would evict each other from the cache before they are used.
const READ_GROUP_LENGTH: usize = 32;

/// The child indexes of a path, one byte for each height, with height 1 in the lowest. Writes may have
/// changed the tree since, so it is only a guess.
#[derive(Clone, Copy)]
pub(crate) struct PathHint(u64);

impl PathHint {
    /// Returns the index of one of the children of the inner `node`.
    #[inline]
    pub(crate) fn get_child_index(self, node: Node<'_>) -> usize {
        let index = self.0.unbounded_shr(8 * u32::from(node.height() - 1)) as u8;
        usize::from(index).min(node.entry_count() - 1)
    }
}

struct Search<'a, 'k> {
    key: &'k [u8],
    node: Node<'a>,
    /// The node's height, which is known before the node has loaded.
    height: u8,
    path: PathHint,
}

/// Returns the leaf of each key of a tree that is not empty, after `prefetch_leaf` has started to load it.
#[inline]
fn descend_together<'a, 'k>(
    lookups: impl Iterator<Item = (TreeView<'a>, &'k [u8])>,
    prefetch_leaf: impl Fn(NodePointer),
) -> SmallVec<[Search<'a, 'k>; 128]> {
    let start_search = |key, node: Node<'a>| Search { key, node, height: node.height(), path: PathHint(0) };
    let mut searches: SmallVec<[_; 128]> =
        lookups.filter_map(|(tree, key)| Some(start_search(key, tree.root?))).collect();
    let max_height = searches.iter().map(|search| search.height).max().unwrap_or(0);
    for level in (1..=max_height).rev() {
        for Search { key, node, height, path } in searches.iter_mut().filter(|search| search.height == level)
        {
            let index = node.find_child_index(key);
            (*node, *height, path.0) = (node.get_child(index), level - 1, path.0 << 8 | index as u64);
            if level == 1 { prefetch_leaf(node.pointer) } else { node.pointer.prefetch_for_search() }
        }
    }
    searches
}

impl<'a> TreeView<'a> {
    /// Returns what [`Self::get`] returns for each of `keys`. It is faster if their nodes are not cached.
    pub fn get_many(self, keys: &[&[u8]]) -> Vec<Option<&'a [u8]>> {
        let mut values = Vec::with_capacity(keys.len());
        for group in keys.chunks(READ_GROUP_LENGTH) {
            let lookups = group.iter().map(|&key| (self, key));
            for Search { key, node: leaf, .. } in descend_together(lookups, NodePointer::prefetch_for_search)
            {
                values.push(leaf.find_key(key).ok().map(|index| leaf.get_value(index)));
            }
        }
        // An empty tree has no leaves.
        values.resize(keys.len(), None);
        values
    }
}

struct UpcomingWrite {
    /// Tells most writes that were not announced from this one.
    key_tail: u64,
    path: PathHint,
    /// It may have been freed since, so it is only prefetched.
    leaf: NodePointer,
    leaf_bytes: usize,
}

/// The announced writes.
#[derive(Default)]
pub(crate) struct WriteQueue {
    writes: Vec<UpcomingWrite>,
    next_index: usize,
}

#[inline]
fn load_tail(key: &[u8]) -> u64 {
    load_head(key, key.len().saturating_sub(size_of::<u64>())..key.len())
}

impl WriteQueue {
    /// Replaces the queue by a write of each key, and loads the paths to their leaves.
    pub(crate) fn find_leaves<'a>(&mut self, lookups: impl Iterator<Item = (TreeView<'a>, &'a [u8])>) {
        let searches = descend_together(lookups, |leaf| leaf.prefetch(0..1));
        self.writes.clear();
        self.writes.extend(searches.iter().map(|&Search { key, node, path, .. }| UpcomingWrite {
            key_tail: load_tail(key),
            path,
            leaf: node.pointer,
            leaf_bytes: node.as_bytes().len(),
        }));
        self.next_index = 0;
        (0..LOOKAHEAD_LEAF_COUNT).for_each(|index| self.prefetch_leaf(index));
    }

    /// Returns the path to `key` if it is that of the next announced write.
    #[inline]
    pub(crate) fn start_write(&mut self, key: &[u8]) -> Option<PathHint> {
        let path = self.writes.get(self.next_index).filter(|write| write.key_tail == load_tail(key))?.path;
        self.prefetch_leaf(self.next_index + LOOKAHEAD_LEAF_COUNT);
        self.next_index += 1;
        Some(path)
    }

    #[inline]
    fn prefetch_leaf(&self, index: usize) {
        if let Some(write) = self.writes.get(index) {
            write.leaf.prefetch(CACHE_LINE_BYTES..write.leaf_bytes);
        }
    }
}
