//! A set of sequence numbers, such as those at which a watch has a known result.

use std::ops::RangeInclusive;

use curlew_types::Seq;

/// Disjoint, non-empty ranges in decreasing order.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct SeqRanges(Vec<RangeInclusive<Seq>>);

impl SeqRanges {
    /// Returns the part of `ranges` within `bounds`. The starts of `ranges` must not increase, and they may overlap.
    pub fn collect_within(
        bounds: RangeInclusive<Seq>,
        ranges: impl IntoIterator<Item = RangeInclusive<Seq>>,
    ) -> Self {
        let ((min_seq, mut max_seq), mut collected) = (bounds.into_inner(), Vec::new());
        for (start, end) in ranges.into_iter().map(RangeInclusive::into_inner) {
            collected.extend(Some(start.max(min_seq)..=end.min(max_seq)).filter(|range| !range.is_empty()));
            if start <= min_seq {
                break;
            }
            max_seq = max_seq.min(Seq(start.0 - 1));
        }
        Self(collected)
    }

    pub fn from_range(range: RangeInclusive<Seq>) -> Self {
        Self::collect_within(range.clone(), [range])
    }

    pub fn get_max(&self) -> Option<Seq> {
        self.0.first().map(|range| *range.end())
    }

    pub fn contains(&self, seq: Seq) -> bool {
        self.0.iter().any(|range| range.contains(&seq))
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let (mut left_index, mut right_index, mut common) = (0, 0, Vec::new());
        while let (Some(left), Some(right)) = (self.0.get(left_index), other.0.get(right_index)) {
            let range = *left.start().max(right.start())..=*left.end().min(right.end());
            common.extend(Some(range).filter(|range| !range.is_empty()));
            if left.start() > right.start() {
                left_index += 1;
            } else {
                right_index += 1;
            }
        }
        Self(common)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ranges(pairs: &[(u64, u64)]) -> SeqRanges {
        SeqRanges::collect_within(Seq(2)..=Seq(20), pairs.iter().map(|&(start, end)| Seq(start)..=Seq(end)))
    }

    #[test]
    fn ranges_are_clipped_and_intersected() {
        let left = create_ranges(&[(22, 21), (15, 30), (9, 15), (5, 5), (0, 3), (0, 1)]);
        assert_eq!(left.0, [Seq(15)..=Seq(20), Seq(9)..=Seq(14), Seq(5)..=Seq(5), Seq(2)..=Seq(3)]);
        let common = left.intersect(&create_ranges(&[(14, 15), (3, 8)]));
        assert_eq!(common, create_ranges(&[(15, 15), (14, 14), (5, 5), (3, 3)]));
        assert_eq!(left.intersect(&create_ranges(&[(6, 8)])).get_max(), None);
    }
}
