//! What a speculation read, in a form against which other records' writes are checked before they commit.

use curlew_types::Seq;

use super::TreeId;
use super::footprint::Footprint;
use super::write_log::Write;

/// The keys and ranges that must stay unchanged if a repetition of a speculation is to be valid.
pub struct Reservation {
    /// Sorted.
    key_hashes: Vec<u64>,
    /// A tree, an inclusive start and an exclusive end. They are sorted and disjoint.
    ranges: Vec<(TreeId, Vec<u8>, Option<Vec<u8>>)>,
}

fn is_before_end(key: &[u8], end: &Option<Vec<u8>>) -> bool {
    end.as_deref().is_none_or(|end| key < end)
}

impl Reservation {
    pub(crate) fn new(footprint: &Footprint) -> Self {
        let mut key_hashes = Vec::from_iter(footprint.list_read_hashes());
        key_hashes.sort_unstable();
        let mut ranges: Vec<_> = footprint
            .list_read_ranges()
            .map(|(tree, range)| (tree, range.start.to_vec(), range.end.map(<[u8]>::to_vec)))
            .collect();
        ranges.sort_unstable();
        ranges.dedup_by(|(tree, start, end), (previous_tree, _, previous_end)| {
            let overlaps = tree == previous_tree && is_before_end(start, previous_end);
            if overlaps && previous_end.as_deref().is_some_and(|key| is_before_end(key, end)) {
                *previous_end = end.take();
            }
            overlaps
        });
        Self { key_hashes, ranges }
    }

    fn covers_key(&self, tree: TreeId, key: &[u8]) -> bool {
        let count = self.ranges.partition_point(|range| (range.0, &*range.1) <= (tree, key));
        self.ranges[..count].last().is_some_and(|range| range.0 == tree && is_before_end(key, &range.2))
    }

    pub(super) fn covers_write(&self, write: &Write<'_>) -> bool {
        self.key_hashes.binary_search(&write.hash).is_ok() || self.covers_key(write.tree, write.key)
    }

    /// Returns whether `footprint` writes to a reserved key or range.
    pub(crate) fn covers_footprint(&self, footprint: &Footprint) -> bool {
        footprint.list_writes(Seq(0)).any(|write| self.covers_write(&write))
    }
}

#[cfg(test)]
mod tests {
    use curlew_btree::KeyRange;
    use rand::{Rng, SeedableRng};

    use super::super::footprint::ReadSet;
    use super::*;

    #[test]
    fn a_reservation_covers_exactly_the_keys_of_its_ranges() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for range_count in 0..150 {
            let (mut reads, mut covered) = (ReadSet::default(), std::collections::BTreeSet::new());
            for _ in 0..range_count {
                let (tree, start) = (random.random_range(40..43), random.random_range(0..250u8));
                let end = random.random_ratio(99, 100).then(|| [start + random.random_range(0..6)]);
                reads.add_range(tree, KeyRange { start: &[start], end: end.as_ref().map(|end| &end[..]) });
                covered.extend((start..end.map_or(u8::MAX, |end| end[0])).map(|key| (tree, key)));
            }
            let reservation = Reservation::new(&Footprint::new(&reads, std::iter::empty(), &[]));
            for (tree, key) in (39..44).flat_map(|tree| (0..u8::MAX).map(move |key| (tree, key))) {
                assert_eq!(reservation.covers_key(tree, &[key]), covered.contains(&(tree, key)));
            }
        }
    }
}
