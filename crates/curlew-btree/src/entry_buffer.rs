//! Entries with whole keys, from which nodes are built in splits, merges and loads.

use std::ops::Range;

use crate::memory::Memory;
use crate::node::{
    MAX_CHILDREN, MAX_LEAF_ENTRIES, MAX_NODE_BYTES, Node, NodePointer, Shape, StoredValue,
    compute_prefix_start, load_head,
};

/// An inner node may have this many children whatever its size, so that both halves of a split have two.
const MIN_SPLIT_CHILDREN: usize = 4;

/// Returns whether a node of this `height`, `entry_count` and `size_bytes` needs no split.
#[inline]
pub(crate) fn is_within_limits(height: u8, entry_count: usize, size_bytes: usize) -> bool {
    let (min_count, max_count) =
        if height == 0 { (1, MAX_LEAF_ENTRIES) } else { (MIN_SPLIT_CHILDREN, MAX_CHILDREN) };
    entry_count <= min_count || (entry_count <= max_count && size_bytes <= MAX_NODE_BYTES)
}

/// Returns whether a node that has shrunk to this `entry_count` and `size_bytes` joins a sibling.
#[inline]
pub(crate) fn is_underfull(height: u8, entry_count: usize, size_bytes: usize) -> bool {
    match height {
        0 => entry_count == 0 || (entry_count < MAX_LEAF_ENTRIES / 4 && size_bytes < MAX_NODE_BYTES / 4),
        _ => entry_count < 2 || (entry_count < MAX_CHILDREN / 4 && size_bytes < MAX_NODE_BYTES / 2),
    }
}

fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// Returns the shortest key that is greater than `lower` and not greater than `upper`.
pub(crate) fn find_separator<'a>(lower: &[u8], upper: &'a [u8]) -> &'a [u8] {
    &upper[..=count_common_bytes(lower, upper)]
}

/// A key and then its value, in `EntryBuffer::bytes`.
#[derive(Clone, Copy)]
struct Entry {
    key_start: usize,
    key_bytes: u16,
    value_bytes: u16,
    is_blob: bool,
}

/// Ascending entries of one level of a tree. Above the leaves, the first key is ignored.
#[derive(Default)]
pub(crate) struct EntryBuffer {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

impl EntryBuffer {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.entries.clear();
    }

    #[inline]
    pub(crate) fn get_key(&self, index: usize) -> &[u8] {
        let entry = self.entries[index];
        &self.bytes[entry.key_start..][..entry.key_bytes.into()]
    }

    #[inline]
    pub(crate) fn get_value(&self, index: usize) -> StoredValue<'_> {
        let Entry { key_start, key_bytes, value_bytes, is_blob } = self.entries[index];
        StoredValue {
            bytes: &self.bytes[key_start + usize::from(key_bytes)..][..value_bytes.into()],
            is_blob,
        }
    }

    pub(crate) fn get_child(&self, index: usize) -> NodePointer {
        NodePointer::decode(self.get_value(index).bytes)
    }

    /// Appends an entry whose key is `prefix` followed by `suffix`.
    #[inline]
    pub(crate) fn push_entry(&mut self, prefix: &[u8], suffix: &[u8], value: StoredValue<'_>) {
        self.entries.push(Entry {
            key_start: self.bytes.len(),
            key_bytes: (prefix.len() + suffix.len()) as u16,
            value_bytes: value.bytes.len() as u16,
            is_blob: value.is_blob,
        });
        for part in [prefix, suffix, value.bytes] {
            self.bytes.extend_from_slice(part);
        }
    }

    pub(crate) fn push_child(&mut self, key: &[u8], child: NodePointer) {
        self.push_entry(&[], key, StoredValue::new_inline(&child.encode()));
    }

    /// Appends the entries of `node` at `indexes`.
    pub(crate) fn push_node_entries(&mut self, node: Node<'_>, indexes: Range<usize>) {
        for index in indexes {
            let child = (node.height() > 0).then(|| node.get_child(index).pointer.encode());
            let value = child
                .as_ref()
                .map_or_else(|| node.get_stored_value(index), |child| StoredValue::new_inline(child));
            self.push_entry(node.prefix(), node.get_suffix(index), value);
        }
    }

    /// Appends the entries of `source`.
    pub(crate) fn push_buffer(&mut self, source: &Self) {
        let base = self.bytes.len();
        self.bytes.extend_from_slice(&source.bytes);
        self.entries
            .extend(source.entries.iter().map(|entry| Entry { key_start: base + entry.key_start, ..*entry }));
    }

    /// Sets the key of the child at `index` to `prefix` followed by `suffix`.
    pub(crate) fn set_child_key(&mut self, index: usize, prefix: &[u8], suffix: &[u8]) {
        self.push_entry(prefix, suffix, StoredValue::new_inline(&self.get_child(index).encode()));
        self.entries.swap_remove(index);
    }

    /// Moves the last `count` entries to the front.
    pub(crate) fn rotate_right(&mut self, count: usize) {
        self.entries.rotate_right(count);
    }

    /// Returns the prefix and the size of a node of the entries at `indexes`.
    pub(crate) fn measure_node(&self, height: u8, indexes: Range<usize>) -> (&[u8], usize) {
        let keyed = indexes.start + usize::from(height > 0)..indexes.end;
        let mut prefix: &[u8] = &[];
        if !keyed.is_empty() {
            let first_key = self.get_key(keyed.start);
            prefix = &first_key[..count_common_bytes(first_key, self.get_key(keyed.end - 1))];
        }
        let suffix_bytes: usize =
            self.entries[keyed].iter().map(|entry| usize::from(entry.key_bytes) - prefix.len()).sum();
        let value_bytes: usize =
            self.entries[indexes.clone()].iter().map(|entry| usize::from(entry.value_bytes)).sum();
        (prefix, compute_prefix_start(height, indexes.len()) + prefix.len() + suffix_bytes + value_bytes)
    }

    /// Returns whether the entries at `indexes` fit one node.
    pub(crate) fn fits_node(&self, height: u8, indexes: Range<usize>) -> bool {
        is_within_limits(height, indexes.len(), self.measure_node(height, indexes).1)
    }

    /// Builds the entries at `indexes` into one node, or into halves if they do not fit, and appends each
    /// node with its lower bound to `output`. The lower bound of the first leaf is left empty.
    pub(crate) fn build_nodes(
        &self,
        memory: &mut Memory,
        height: u8,
        indexes: Range<usize>,
        output: &mut Self,
    ) {
        let (prefix, size_bytes) = self.measure_node(height, indexes.clone());
        if !is_within_limits(height, indexes.len(), size_bytes) {
            let middle = indexes.start.midpoint(indexes.end);
            self.build_nodes(memory, height, indexes.start..middle, output);
            return self.build_nodes(memory, height, middle..indexes.end, output);
        }
        let entry_count = indexes.len() as u8;
        let shape =
            Shape { size_bytes: size_bytes as u32, prefix_bytes: prefix.len() as u16, entry_count, height };
        let get_suffix = |index: usize| match index == indexes.start && height > 0 {
            true => &[],
            false => &self.get_key(index)[prefix.len()..],
        };
        let mut writer = memory.start_node(shape);
        if height > 0 {
            let mut heads = [u32::MAX.to_ne_bytes(); MAX_CHILDREN];
            for (head, index) in heads[1..].iter_mut().zip(indexes.clone().skip(1)) {
                let Entry { key_start, key_bytes, .. } = self.entries[index];
                let suffix = key_start + prefix.len()..key_start + usize::from(key_bytes);
                *head = ((load_head(&self.bytes, suffix) >> 32) as u32).to_ne_bytes();
            }
            heads[0] = [0; 4];
            writer.push_bytes(heads.as_flattened());
        }
        let mut offset = 0u16;
        writer.push_bytes(&offset.to_ne_bytes());
        for index in indexes.clone() {
            offset += get_suffix(index).len() as u16;
            writer.push_bytes(&offset.to_ne_bytes());
        }
        if height == 0 {
            offset = 0;
            writer.push_bytes(&offset.to_ne_bytes());
            for value in indexes.clone().map(|index| self.get_value(index)) {
                offset += value.bytes.len() as u16;
                writer.push_bytes(&(offset | value.get_offset_flag()).to_ne_bytes());
            }
        }
        writer.push_bytes(prefix);
        indexes.clone().for_each(|index| writer.push_bytes(get_suffix(index)));
        indexes.clone().for_each(|index| writer.push_bytes(self.get_value(index).bytes));
        let lower_bound = match (height, indexes.start) {
            (0, 0) => &[],
            (0, start) => find_separator(self.get_key(start - 1), self.get_key(start)),
            (_, start) => self.get_key(start),
        };
        output.push_child(lower_bound, writer.finish());
    }
}
