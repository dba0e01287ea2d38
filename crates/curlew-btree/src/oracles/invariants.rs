//! Checks a forest's structure, and that every allocated byte is accounted for.

use std::collections::BTreeSet;

use crate::Forest;
use crate::cell::get_cell_key;
use crate::cell_index::hash_key;
use crate::entry_buffer::is_within_limits;
use crate::memory::compute_allocated_bytes;
use crate::node::{BLOB_HEIGHT, MAX_INLINE_VALUE_BYTES, Node, NodePointer};

/// The nodes that have been reached.
#[derive(Default)]
struct Census {
    pointers: BTreeSet<NodePointer>,
    cells: Vec<NodePointer>,
    total_bytes: usize,
}

impl Census {
    fn add_node(&mut self, node: Node<'_>) {
        assert!(self.pointers.insert(node.pointer), "a node has two owners");
        self.total_bytes += compute_allocated_bytes(node.header());
    }

    /// Checks a subtree whose keys must be from `start` to `end`, and returns its entry count.
    fn check_subtree(&mut self, node: Node<'_>, start: &[u8], end: Option<&[u8]>) -> usize {
        self.add_node(node);
        let (height, count) = (node.height(), node.entry_count());
        if node.is_cell() {
            self.cells.push(node.pointer);
            self.add_node(node.prefetch_outer_value());
        }
        if height == BLOB_HEIGHT || node.is_cell() {
            return 0;
        }
        assert!(count > usize::from(height > 0), "a node of height {height} has {count} entries");
        assert!(is_within_limits(height, count, node.as_bytes().len()), "a node is overfull");
        let mut keys: Vec<_> =
            (0..count).map(|index| [node.prefix(), node.get_suffix(index)].concat()).collect();
        if height > 0 {
            keys[0] = start.to_vec();
        }
        assert!(keys.is_sorted_by(|left, right| left < right), "a node's keys do not ascend");
        assert!(
            *keys[0] >= *start && end.is_none_or(|end| *keys[count - 1] < *end),
            "a key is out of bounds"
        );
        let mut entry_count = 0;
        for (index, key) in keys.iter().enumerate() {
            if height > 0 {
                let child = node.get_child(index);
                assert_eq!((node.find_child_index(key), child.height()), (index, height - 1));
                assert!(
                    { child.header().birth } <= node.find_last_change() || height > 1,
                    "a leaf is newer than the last change of its parent"
                );
                entry_count += self.check_subtree(child, key, keys.get(index + 1).map(Vec::as_slice).or(end));
                continue;
            }
            assert_eq!(node.find_key(key), Ok(index));
            let blob = node.get_blob(index);
            match blob.filter(|blob| blob.is_cell()) {
                Some(cell) => assert_eq!(get_cell_key(cell).1, key),
                None => assert_eq!(blob.is_some(), node.get_value(index).len() > MAX_INLINE_VALUE_BYTES),
            }
            blob.map(|blob| self.check_subtree(blob, &[], None));
            entry_count += 1;
        }
        entry_count
    }
}

/// Panics if a tree is malformed, or if a node is leaked or has two owners.
pub(crate) fn check_invariants(forest: &Forest) {
    let mut census = Census::default();
    for root in &forest.roots {
        let (tree, earlier_cell_count) = (forest.get_tree(root.id), census.cells.len());
        assert_eq!(tree.root.map_or(0, |node| census.check_subtree(node, &[], None)), tree.len());
        assert_eq!(census.cells.len() - earlier_cell_count, root.cell_count);
        for cell in &census.cells[earlier_cell_count..] {
            // SAFETY: The cell is in a tree of `forest`, which is borrowed.
            let (_, key) = get_cell_key(unsafe { cell.as_node() });
            let found = forest.memory.find_cell(hash_key(root.id, key), root.id, key);
            assert!(found.is_some_and(|found| found.pointer == *cell), "a cell is not indexed");
        }
        let mut entry_bytes = 0;
        tree.range(crate::KeyRange::ALL, crate::Direction::Ascending)
            .for_each(|key, value| entry_bytes += key.len() + value.len());
        assert_eq!(entry_bytes, tree.entry_bytes());
    }
    assert_eq!(
        forest.memory.cell_index.list_cells().count(),
        census.cells.len(),
        "an indexed cell is in no tree"
    );
    for pointer in &forest.memory.removed_subtrees {
        // SAFETY: A removed subtree is not retired yet, and `forest` is borrowed.
        census.check_subtree(unsafe { pointer.as_node() }, &[], None);
    }
    let usage = forest.get_memory_usage();
    assert_eq!(census.total_bytes, usage.live_bytes, "live_bytes differs from the reachable nodes");
    for dead in forest.memory.list_dead_nodes() {
        // SAFETY: A node in a dead list is allocated, and only its header is read.
        census.add_node(unsafe { dead.pointer.as_node() });
    }
    assert_eq!(
        census.total_bytes - usage.live_bytes,
        usage.pinned_bytes,
        "pinned_bytes differs from the dead lists"
    );
}
