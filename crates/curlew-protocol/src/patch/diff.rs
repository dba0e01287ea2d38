//! Computes a patch, in time proportional to the size of the values times the depth of their changes.

use curlew_types::Payload;
use curlew_types::limits::MAX_NESTING_DEPTH;
use curlew_types::msgpack::{self, PendingHeader, Reader, Token};
use hashbrown::HashMap;

use super::{
    FIELDS_KEY, FROM_KEY, Field, ITEMS_KEY, KEYS_KEY, REMOVE_KEY, SET_KEY, split_array, split_object,
};

/// The size of `{"set": VALUE}` without the value.
const SET_OVERHEAD_BYTES: usize = 2 + SET_KEY.len();

/// Returns the patch that turns `old` into `new`, or `None` if no valid patch is smaller than `new`.
pub fn create_patch(old: &Payload, new: &Payload) -> Option<Payload> {
    let mut writer = PatchWriter { output: Vec::new(), depth: 0 };
    writer.write_edit(&old.0, &new.0, None)?;
    // A patch is nested more deeply than the values, and may pass the limit.
    let is_usable = writer.output.len() < new.0.len() && msgpack::validate_value(&writer.output).is_ok();
    is_usable.then(|| Payload::copy_from_slice(&writer.output))
}

/// Where an item of the new array comes from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// It equals the old item at this index.
    Equal(usize),
    /// It is probably a changed version of the old item at this index.
    Changed(usize),
    New,
}

struct PatchWriter {
    output: Vec<u8>,
    depth: usize,
}

impl PatchWriter {
    /// Appends the smaller one of an edit of `old` and a `set`. An edit names `old_index` as its `from`.
    fn write_patch(&mut self, old: &[u8], new: &[u8], old_index: Option<usize>) {
        let start = self.output.len();
        self.depth += 1;
        let is_edit = self.depth < MAX_NESTING_DEPTH && self.write_edit(old, new, old_index).is_some();
        self.depth -= 1;
        if !is_edit || self.output.len() - start >= new.len() + SET_OVERHEAD_BYTES {
            self.output.truncate(start);
            self.write_set(new);
        }
    }

    fn write_set(&mut self, value: &[u8]) {
        self.write_header(1, None, SET_KEY);
        self.output.extend_from_slice(value);
    }

    /// Starts a patch that has `key_count` keys besides `from`, and appends the first of them.
    fn write_header(&mut self, key_count: u32, old_index: Option<usize>, first_key: &str) {
        msgpack::write_map_len(&mut self.output, key_count + u32::from(old_index.is_some()));
        if let Some(index) = old_index {
            msgpack::write_str(&mut self.output, FROM_KEY);
            msgpack::write_int(&mut self.output, index as i64);
        }
        msgpack::write_str(&mut self.output, first_key);
    }

    /// Returns `None` unless `old` and `new` are both arrays, or both objects with distinct keys.
    fn write_edit(&mut self, old: &[u8], new: &[u8], old_index: Option<usize>) -> Option<()> {
        if let Some(old_items) = split_array(old).ok()? {
            self.write_array_edit(&old_items, &split_array(new).ok()??, old_index);
            return Some(());
        }
        self.write_object_edit(&split_object(old).ok()??, &split_object(new).ok()??, old_index)
    }

    fn write_array_edit(&mut self, old: &[&[u8]], new: &[&[u8]], old_index: Option<usize>) {
        self.write_header(1, old_index, ITEMS_KEY);
        let (header, mut step_count, mut new_index) = (PendingHeader::reserve(&mut self.output), 0, 0);
        let is_one_range = |left: &Source, right: &Source| matches!(*left, Source::Equal(index) if *right == Source::Equal(index + 1));
        for step in match_items(old, new).chunk_by(is_one_range) {
            match step[0] {
                Source::Equal(start) => {
                    msgpack::write_array_len(&mut self.output, 2);
                    msgpack::write_int(&mut self.output, start as i64);
                    msgpack::write_int(&mut self.output, step.len() as i64);
                }
                Source::Changed(index) => self.write_patch(old[index], new[new_index], Some(index)),
                Source::New => self.write_set(new[new_index]),
            }
            step_count += 1;
            new_index += step.len();
        }
        header.finish_array(&mut self.output, step_count);
    }

    fn write_object_edit(
        &mut self,
        old: &[Field<'_>],
        new: &[Field<'_>],
        old_index: Option<usize>,
    ) -> Option<()> {
        let [old_values, new_values] =
            [old, new].map(|fields| fields.iter().copied().collect::<HashMap<_, _>>());
        if old_values.len() < old.len() || new_values.len() < new.len() {
            return None;
        }
        let (kept_keys, removed_keys): (Vec<&str>, Vec<&str>) =
            old.iter().map(|&(key, _)| key).partition(|key| new_values.contains_key(key));
        let new_keys: Vec<&str> = new.iter().map(|&(key, _)| key).collect();
        let key_list = match new_keys.starts_with(&kept_keys) {
            true if removed_keys.is_empty() => None,
            true => Some((REMOVE_KEY, removed_keys)),
            false => Some((KEYS_KEY, new_keys)),
        };

        self.write_header(1 + u32::from(key_list.is_some()), old_index, FIELDS_KEY);
        let (header, mut changed_count) = (PendingHeader::reserve(&mut self.output), 0);
        for &(key, value) in new.iter().filter(|(key, value)| old_values.get(key) != Some(value)) {
            msgpack::write_str(&mut self.output, key);
            match old_values.get(key) {
                Some(old_value) => self.write_patch(old_value, value, None),
                None => self.write_set(value),
            }
            changed_count += 1;
        }
        header.finish_map(&mut self.output, changed_count);
        if let Some((name, keys)) = key_list {
            msgpack::write_str(&mut self.output, name);
            msgpack::write_array_len(&mut self.output, keys.len() as u32);
            keys.iter().for_each(|key| msgpack::write_str(&mut self.output, key));
        }
        Some(())
    }
}

/// Finds the source of each item of `new`. The choice of a [`Source::Changed`] affects only the patch's size.
fn match_items<'a>(old: &[&'a [u8]], new: &[&'a [u8]]) -> Vec<Source> {
    let mut matcher =
        Matcher { old, new, sources: vec![Source::New; new.len()], is_used: vec![false; old.len()] };
    matcher.match_equal_run((0..old.len()).zip(0..new.len()));
    matcher.match_equal_run((0..old.len()).rev().zip((0..new.len()).rev()));
    matcher.match_by_key(Some, Source::Equal);
    matcher.match_by_key(find_row_id, Source::Changed);
    matcher.match_by_key(|_| Some(&[]), Source::Changed);
    matcher.sources
}

struct Matcher<'a, 'b> {
    old: &'b [&'a [u8]],
    new: &'b [&'a [u8]],
    /// By index in `new`.
    sources: Vec<Source>,
    /// By index in `old`.
    is_used: Vec<bool>,
}

impl<'a> Matcher<'a, '_> {
    /// Matches the pairs of an old and a new index, up to the first whose items differ or are matched already.
    fn match_equal_run(&mut self, index_pairs: impl Iterator<Item = (usize, usize)>) {
        for (old_index, new_index) in index_pairs {
            let is_matched = self.is_used[old_index] || self.sources[new_index] != Source::New;
            if is_matched || self.old[old_index] != self.new[new_index] {
                return;
            }
            (self.is_used[old_index], self.sources[new_index]) = (true, Source::Equal(old_index));
        }
    }

    /// Matches each unmatched new item with an unused old item that has the same key.
    fn match_by_key(
        &mut self,
        get_key: fn(&'a [u8]) -> Option<&'a [u8]>,
        create_source: fn(usize) -> Source,
    ) {
        // The old indexes of each key form a linked list, in increasing order.
        let (mut first_indexes, mut next_indexes) = (HashMap::new(), HashMap::new());
        for index in (0..self.old.len()).rev().filter(|&index| !self.is_used[index]) {
            if let Some(key) = get_key(self.old[index])
                && let Some(Some(next_index)) = first_indexes.insert(key, Some(index))
            {
                next_indexes.insert(index, next_index);
            }
        }
        if first_indexes.is_empty() {
            return;
        }
        // Among duplicates, the item that continues the previous range keeps the patch short.
        let mut expected_index = 0;
        for (source, item) in self.sources.iter_mut().zip(self.new) {
            if *source == Source::New
                && let Some(key) = get_key(item)
                && let Some(first_index) = first_indexes.get_mut(key)
            {
                while let Some(index) = first_index.filter(|&index| self.is_used[index]) {
                    *first_index = next_indexes.get(&index).copied();
                }
                let is_expected = self.is_used.get(expected_index) == Some(&false)
                    && get_key(self.old[expected_index]) == Some(key);
                if let Some(index) = if is_expected { Some(expected_index) } else { *first_index } {
                    (self.is_used[index], *source) = (true, create_source(index));
                }
            }
            expected_index = match *source {
                Source::Equal(index) | Source::Changed(index) => index + 1,
                Source::New => expected_index + 1,
            };
        }
    }
}

/// Returns the value that probably identifies the object `row`: that of its field `id`, or else of its first field.
fn find_row_id(row: &[u8]) -> Option<&[u8]> {
    let (mut reader, mut first_value) = (Reader::new(row), None);
    let Token::Map(field_count) = reader.read_token().ok()? else { return None };
    for _ in 0..field_count {
        let (key, value) = (reader.read_string_bytes()?, reader.skip_trusted_value().ok()?);
        if key == b"id" {
            return Some(value);
        }
        first_value.get_or_insert(value);
    }
    first_value
}
