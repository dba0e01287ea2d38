//! The branches that a history has left, against which a cursor is checked.

use serde::{Deserialize, Serialize};

use crate::branch::Branch;
use crate::{Cursor, Seq};

/// The branches that a history has left, oldest first, each with its last record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedBranches(Vec<(Branch, Seq)>);

impl EndedBranches {
    /// How many are remembered. A cursor of an older one counts as one of another history.
    pub const MAX_COUNT: usize = 4096;

    /// Adds `branch`, which ends with record `last_seq`.
    pub fn push(&mut self, branch: Branch, last_seq: Seq) {
        if self.0.len() >= Self::MAX_COUNT {
            self.0.remove(0);
        }
        self.0.push((branch, last_seq));
    }

    /// Keeps only `branch`, which is all that [`Self::excludes_cursor`] needs for a cursor of it.
    #[must_use]
    pub fn select_branch(mut self, branch: Branch) -> Self {
        self.0.retain(|(ended, _)| *ended == branch);
        self
    }

    /// Returns the first of them that reaches record `seq`.
    pub fn find_branch(&self, seq: Seq) -> Option<Branch> {
        self.0.get(self.0.partition_point(|(_, last_seq)| *last_seq < seq)).map(|(branch, _)| *branch)
    }

    /// Returns the last record of the last branch.
    pub fn get_last_seq(&self) -> Option<Seq> {
        Some(self.0.last()?.1)
    }

    /// Returns the last record that these branches share with `other`, if both remember a named branch.
    pub fn find_last_shared_seq(&self, other: &Self) -> Option<Seq> {
        self.0.iter().rev().filter(|(branch, _)| branch.is_random()).find_map(|(branch, last_seq)| {
            other.0.iter().rfind(|(name, _)| name == branch).map(|(_, other_seq)| *last_seq.min(other_seq))
        })
    }

    /// Returns whether `cursor` has only an epoch and a sequence number. That is the form of [`Branch::FIRST`], and
    /// names no branch in a history whose first record started a later one.
    pub fn is_plain_cursor(&self, cursor: Cursor) -> bool {
        cursor.branch == Some(Branch::FIRST) && self.0.first() == Some(&(Branch::FIRST, Seq(0)))
    }

    /// Returns whether `cursor` was issued on records that the history lacks, if that is now in `current`. It takes
    /// the epoch and the position for granted, and a cursor that names no branch.
    pub fn excludes_cursor(&self, current: Option<Branch>, cursor: Cursor) -> bool {
        let is_covering = |&(branch, last_seq): &(Branch, Seq)| {
            Some(branch) == cursor.branch && cursor.position.seq <= last_seq
        };
        cursor.branch.is_some()
            && cursor.branch != current
            && !self.is_plain_cursor(cursor)
            && !self.0.iter().any(is_covering)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_a_cursor_keeps_its_text_and_branch() {
        let later = Some(Branch(2_147_483_648));
        for (text, is_record_end, branch) in [
            ("9f-12", true, Some(Branch::FIRST)),
            ("9f-12-2147483648", true, later),
            ("9f-12-4294967295", true, None),
            ("9f-12-3", false, None),
            ("9f-12-3-0", false, Some(Branch::FIRST)),
            ("9f-12-3-2147483648", false, later),
        ] {
            let cursor: Cursor = text.parse().unwrap();
            assert_eq!((cursor.position.is_record_end(), cursor.branch), (is_record_end, branch), "{text}");
            assert_eq!(cursor.to_string(), text);
        }
        for text in ["9f-12-3-", "9f-12-3-7", "9f-12-3-0-0", "9f-12-2147483648-0", "9f-12-4294967295-0"] {
            assert!(text.parse::<Cursor>().is_err(), "{text}");
        }
    }

    #[test]
    fn two_histories_share_the_records_through_the_earlier_end_of_their_last_common_branch() {
        let create_branches = |ends: &[(u64, u64)]| {
            let ends = ends.iter().map(|&(name, seq)| (Branch::from_random(name), Seq(seq)));
            EndedBranches([(Branch::FIRST, Seq(0))].into_iter().chain(ends).collect())
        };
        let own = create_branches(&[(1, 4), (2, 9), (3, 20)]);
        for (other_ends, expected) in [
            (&[(1, 4), (2, 6), (4, 30)][..], Some(Seq(6))),
            (&[(1, 4), (2, 12)], Some(Seq(9))),
            (&[(5, 4)], None),
        ] {
            let other = create_branches(other_ends);
            assert_eq!([own.find_last_shared_seq(&other), other.find_last_shared_seq(&own)], [expected; 2]);
        }
    }

    #[test]
    fn a_plain_cursor_is_accepted_if_the_first_branch_has_no_records() {
        let mut ended = EndedBranches::default();
        ended.push(Branch::FIRST, Seq(0));
        assert!(!ended.excludes_cursor(Some(Branch::from_random(0)), "1-5".parse().unwrap()));
    }

    #[test]
    fn a_branch_covers_the_records_through_its_end_while_it_is_remembered() {
        let mut ended = EndedBranches::default();
        ended.push(Branch::FIRST, Seq(5));
        let current = Some(Branch::from_random(0));
        let is_excluded =
            |ended: &EndedBranches, text: &str| ended.excludes_cursor(current, text.parse().unwrap());
        for text in ["1-5", "1-5-0-0", "1-9-0", "1-9-2147483648", "1-2-2147483648"] {
            assert!(!is_excluded(&ended, text), "{text}");
        }
        for text in ["1-6", "1-6-0-0", "1-2-2147483649"] {
            assert!(is_excluded(&ended, text), "{text}");
        }
        (0..EndedBranches::MAX_COUNT as u64)
            .for_each(|index| ended.push(Branch::from_random(index + 1), Seq(6 + index)));
        assert!(is_excluded(&ended, "1-5"));
    }
}
