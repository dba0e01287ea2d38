//! Overlaps the cache misses of many lookups with each other, and with the writes that follow them.
//!
//! The searches for a list of keys advance together, one level at a time, down to the leaves' headers.
//! Each later write then starts to load one of those leaves, a few writes before it is needed.

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::TreeView;
use crate::node::{CACHE_LINE_BYTES, Node, NodePointer};

/// The leaves that are loading while a write runs. More would exceed the misses that a core can track.
const LOOKAHEAD_LEAF_COUNT: usize = 4;

/// The reads that advance together. The nodes of more would evict each other from the cache before they are used.
const READ_GROUP_LENGTH: usize = 32;

/// A key's node, with the node's height, which is known before the node has loaded.
type Search<'a, 'k> = (Node<'a>, u8, &'k [u8]);

/// Returns the leaf of each key of a tree that is not empty, after `prefetch_leaf` has started to load it.
#[inline]
fn descend_together<'a, 'k>(
    lookups: impl Iterator<Item = (TreeView<'a>, &'k [u8])>,
    prefetch_leaf: impl Fn(NodePointer),
) -> SmallVec<[Search<'a, 'k>; 128]> {
    let mut searches: SmallVec<[_; 128]> =
        lookups.filter_map(|(tree, key)| tree.root.map(|root| (root, root.height(), key))).collect();
    let max_height = searches.iter().map(|(_, height, _)| *height).max().unwrap_or(0);
    for level in (1..=max_height).rev() {
        for (node, height, key) in searches.iter_mut().filter(|(_, height, _)| *height == level) {
            (*node, *height) = (node.get_child(node.find_child_index(key)), level - 1);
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
            for (leaf, _, key) in descend_together(lookups, NodePointer::prefetch_for_search) {
                values.push(leaf.find_key(key).ok().map(|index| leaf.get_value(index)));
            }
        }
        // An empty tree has no leaves.
        values.resize(keys.len(), None);
        values
    }
}

/// The leaves that the next writes will read, with their sizes. They may have been freed since, so they
/// are only prefetched.
#[derive(Default)]
pub(crate) struct LeafQueue(VecDeque<(NodePointer, usize)>);

impl LeafQueue {
    /// Replaces the queue by the leaf of each key, and loads the paths to them.
    pub(crate) fn find_leaves<'a>(&mut self, lookups: impl Iterator<Item = (TreeView<'a>, &'a [u8])>) {
        let searches = descend_together(lookups, |leaf| leaf.prefetch(0..1));
        self.0.clear();
        self.0.extend(searches.iter().map(|(leaf, ..)| (leaf.pointer, leaf.as_bytes().len())));
        (0..LOOKAHEAD_LEAF_COUNT).for_each(|_| self.prefetch_next_leaf());
    }

    #[inline]
    pub(crate) fn prefetch_next_leaf(&mut self) {
        if let Some((leaf, size_bytes)) = self.0.pop_front() {
            leaf.prefetch(CACHE_LINE_BYTES..size_bytes);
        }
    }
}
