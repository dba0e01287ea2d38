//! Compares read sets, their index and the recent writes with sets of one-byte keys.

use std::collections::{BTreeMap, BTreeSet};

use curlew_btree::Direction;
use curlew_types::Seq;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::tracker::MAX_RANGE_LIST_BYTES;
use super::*;
use crate::store::hash_key;

type Keys = BTreeSet<(TreeId, u8)>;

/// Returns random reads, and the keys that they cover.
fn draw_reads(random: &mut ChaCha8Rng, read_count: usize) -> (ReadSet, Keys) {
    let (tracker, mut keys) = (ReadTracker::default(), Keys::new());
    for _ in 0..read_count {
        let (tree, mut start) = (random.random_range(70..73), random.random_range(0..230u8));
        if random.random() {
            tracker.add_key(tree, &[start]);
            keys.insert((tree, start));
            continue;
        }
        let end_key = random.random_ratio(49, 50).then(|| [start + random.random_range(0..25)]);
        let range = KeyRange { start: &[start], end: end_key.as_ref().map(|end| &end[..]) };
        let mut end = end_key.map_or(u8::MAX, |end| end[0]);
        tracker.add_range(tree, range);
        if start < end && random.random() {
            let (last_key, is_ascending) = (random.random_range(start..end), random.random());
            let direction = if is_ascending { Direction::Ascending } else { Direction::Descending };
            tracker.shorten_last_scan(tree, range, direction, &[last_key]);
            (start, end) = if is_ascending { (start, last_key + 1) } else { (last_key, end) };
        }
        keys.extend((start..end).map(|key| (tree, key)));
    }
    (tracker.into_read_set(), keys)
}

fn write_key(watched_trees: TreeSet, (tree, key): (TreeId, u8)) -> WrittenKeys {
    let mut written_keys = WrittenKeys::default();
    written_keys.add_key(watched_trees, tree, || [key]);
    written_keys
}

fn draw_key(random: &mut ChaCha8Rng) -> (TreeId, u8) {
    (random.random_range(69..74), random.random_range(0..u8::MAX))
}

#[test]
fn a_read_set_covers_exactly_the_keys_that_were_read() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for read_count in 0..150 {
        let (reads, keys) = draw_reads(&mut random, read_count);
        for (tree, key) in (69..74).flat_map(|tree| (0..u8::MAX).map(move |key| (tree, key))) {
            assert_eq!(reads.covers_key(hash_key(tree, &[key]), tree, &[key]), keys.contains(&(tree, key)));
        }
    }
}

#[test]
fn the_index_finds_exactly_the_readers_of_a_written_key() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let (mut index, mut model) = (ReadIndex::default(), BTreeMap::<u32, Keys>::new());
    for _ in 0..5_000 {
        for _ in 0..8 {
            let (reader, (reads, keys)) = (random.random_range(0..300), draw_reads(&mut random, 4));
            index.insert(reader, reads);
            model.insert(reader, keys);
        }
        let key = draw_key(&mut random);
        let expected =
            Vec::from_iter(model.extract_if(.., |_, keys| keys.contains(&key)).map(|entry| entry.0));
        assert_eq!(index.take_readers(&write_key(TreeSet::ALL, key)), expected);
        assert!(index.take_readers(&write_key(TreeSet::ALL, key)).is_empty());
        expected.into_iter().for_each(|reader| assert!(index.remove(reader).is_some()));
    }
    model.into_keys().for_each(|reader| _ = index.remove(reader));
    assert!(index.is_empty() && index.get_trees() == TreeSet::default());
}

#[test]
fn recent_writes_invalidate_exactly_the_earlier_reads_of_their_keys() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let (mut recent_writes, mut written) = (RecentWrites::new(Seq(0)), Vec::new());
    for seq in 1..2_000_usize {
        written.push(draw_key(&mut random));
        recent_writes.append(Seq(seq as u64), &write_key(TreeSet::ALL, written[seq - 1]));
        recent_writes.remove_through(Seq(seq.saturating_sub(40) as u64));
        let (reads, keys) = draw_reads(&mut random, 4);
        let read_seq = seq.saturating_sub(random.random_range(0..50));
        let expected = seq - read_seq <= 40 && !written[read_seq..].iter().any(|key| keys.contains(key));
        assert_eq!(recent_writes.is_unchanged_since(Seq(read_seq as u64), &reads), expected);
    }
}

#[test]
fn an_unlisted_key_affects_every_reader_of_its_tree() {
    let (mut index, mut recent_writes) = (ReadIndex::default(), RecentWrites::new(Seq(0)));
    let written_keys = write_key(TreeSet::default(), (70, 9));
    recent_writes.append(Seq(1), &written_keys);
    for tree in [70, 71] {
        let tracker = ReadTracker::default();
        tracker.add_key(tree, &[1]);
        let reads = tracker.into_read_set();
        assert_eq!(recent_writes.is_unchanged_since(Seq(0), &reads), tree == 71);
        index.insert(tree, reads);
    }
    assert_eq!((written_keys.get_size_bytes(), index.take_readers(&written_keys)), (0, vec![70]));
}

#[test]
fn scans_past_the_size_of_the_list_count_as_reads_of_their_whole_trees() {
    let (tracker, bound) = (ReadTracker::default(), vec![7; 100_000]);
    for tree in [70, 71].repeat(50) {
        tracker.add_range(tree, KeyRange::starting_at(&bound));
        tracker.shorten_last_scan(tree, KeyRange::starting_at(&bound), Direction::Ascending, &bound);
    }
    assert!(tracker.inspect_reads(|reads| reads.ranges.len()) <= MAX_RANGE_LIST_BYTES);
    let reads = tracker.into_read_set();
    assert_eq!([70, 71, 72].map(|tree| reads.covers_key(0, tree, b"any")), [true, true, false]);
}
