//! Relates an epoch to the other epochs of its cluster.
//!
//! An epoch's upper bits are a tag of its cluster. A node can therefore tell three kinds of other epochs apart: one that
//! its own has retired, one of another cluster, as before a restore, and one of its own cluster that it does not know.
//! The last may hold acknowledged writes that the node lacks, so a client that comes from it gets no data, unless a
//! later recovery has *superseded* it.
//!
//! For that, the name of a recovered epoch holds the second of its command. The recovery also retires its *cutoff*, the
//! least name of that second, which no epoch has. That tells such a name from a random one in every stored format.

use serde::{Deserialize, Serialize};

use crate::{CallError, Epoch, SystemCode};

/// The bits of an epoch that are those of its cluster's id. The other 40 are random, or a time and a suffix.
const CLUSTER_TAG_MASK: u64 = u64::MAX << 40;
/// The bits that distinguish the recoveries of one second.
const SUFFIX_BIT_COUNT: u32 = 10;
/// How many suffixes each of the at most 32 members has, and the other nodes together.
const SUFFIXES_PER_MEMBER: u64 = 31;
/// The Unix time of the start of 2024. Names hold the times from then until 2058.
const MIN_RECOVERY_TIME_S: u64 = 1_704_067_200;

/// Returns the greatest cutoff among `epochs` that belongs to one of them.
fn find_cutoff(cluster_id: u64, epochs: impl Iterator<Item = Epoch> + Clone) -> Option<Epoch> {
    let tagged = epochs.clone().filter(|epoch| epoch.has_tag(cluster_id) && epoch.get_cutoff() != *epoch);
    let cutoffs = tagged.map(Epoch::get_cutoff).filter(|cutoff| epochs.clone().any(|other| other == *cutoff));
    cutoffs.max_by_key(|cutoff| cutoff.0)
}

impl Epoch {
    /// Returns a new epoch of the cluster `cluster_id`. It is never 0, the epoch of the empty state.
    pub fn from_random(cluster_id: u64, random: u64) -> Self {
        Self(cluster_id & CLUSTER_TAG_MASK | (random & !CLUSTER_TAG_MASK).max(1))
    }

    /// Returns the epoch of a recovery at the Unix time `wall_ms`, with the cutoff that it has to retire. None of
    /// `known_epochs` supersedes it. A clock that contradicts them gives a random name without a cutoff.
    ///
    /// `member_index` is that of the node with the command, so that simultaneous commands get different names.
    pub fn from_recovery_time(
        cluster_id: u64,
        wall_ms: u64,
        member_index: Option<usize>,
        random: u64,
        known_epochs: &[Self],
    ) -> (Self, Option<Self>) {
        let (tag, step) = (cluster_id & CLUSTER_TAG_MASK, 1 << SUFFIX_BIT_COUNT);
        let max = tag | !CLUSTER_TAG_MASK;
        let min = find_cutoff(cluster_id, known_epochs.iter().copied()).map_or(tag, |cutoff| cutoff.0);
        let start = (wall_ms / 1000)
            .checked_sub(MIN_RECOVERY_TIME_S)
            .and_then(|seconds| seconds.checked_mul(step)?.checked_add(tag))
            .filter(|start| *start >= min);
        let mut cutoffs = start.into_iter().flat_map(|start| (start..max).step_by(step as usize)).map(Self);
        match cutoffs.find(|cutoff| known_epochs.iter().all(|known| known.get_cutoff() != *cutoff)) {
            Some(cutoff) => {
                let member_index = member_index.map_or(32, |index| index.min(32)) as u64;
                let suffix = 1 + member_index * SUFFIXES_PER_MEMBER + random % SUFFIXES_PER_MEMBER;
                (Self(cutoff.0 + suffix), Some(cutoff))
            }
            None => (Self(min + 1 + random % (max - min)), None),
        }
    }

    /// Returns whether one of `epochs` is of a recovery that began after this epoch's, which is of the cluster `cluster_id`.
    pub fn is_superseded_by(self, cluster_id: u64, epochs: impl Iterator<Item = Self> + Clone) -> bool {
        self.has_tag(cluster_id) && find_cutoff(cluster_id, epochs).is_some_and(|cutoff| self.0 < cutoff.0)
    }

    fn has_tag(self, cluster_id: u64) -> bool {
        (self.0 ^ cluster_id) & CLUSTER_TAG_MASK == 0
    }

    fn get_cutoff(self) -> Self {
        Self(self.0 >> SUFFIX_BIT_COUNT << SUFFIX_BIT_COUNT)
    }
}

/// An epoch, with its cluster and the epochs that it replaces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The id that `init` or `restore` drew.
    pub cluster_id: u64,
    /// The current epoch. One that an earlier release started has no cluster tag.
    pub epoch: Epoch,
    /// The epochs that the current one has retired, and the cutoffs of their recoveries and its own.
    pub retired_epochs: Vec<Epoch>,
}

impl Lineage {
    /// Returns whether `epoch` is the current epoch or a retired one.
    pub fn contains_epoch(&self, epoch: Epoch) -> bool {
        epoch == self.epoch || self.retired_epochs.contains(&epoch)
    }

    /// Returns whether `epoch` is the current epoch, a retired one, or one whose recovery began before this lineage's last.
    pub fn covers_epoch(&self, epoch: Epoch) -> bool {
        let epochs = self.retired_epochs.iter().copied().chain([self.epoch]);
        self.contains_epoch(epoch) || epoch.is_superseded_by(self.cluster_id, epochs)
    }

    /// Returns whether a release without cluster tags has recovered the cluster, and so started two of its epochs.
    pub fn has_untagged_recovery(&self) -> bool {
        let epochs = self.retired_epochs.iter().chain([&self.epoch]);
        epochs.filter(|epoch| !epoch.has_tag(self.cluster_id)).nth(1).is_some()
    }

    /// Checks that a client that has seen `epoch` may be served in the current epoch.
    ///
    /// # Errors
    /// `unknown_epoch` if `epoch` has this cluster's tag, and is not current, retired or superseded.
    pub fn check_epoch(&self, epoch: Epoch) -> Result<(), CallError> {
        if self.covers_epoch(epoch) || !epoch.has_tag(self.cluster_id) {
            return Ok(());
        }
        let message = format!(
            "the request comes from epoch {epoch} of this cluster, which this node's epoch {} has not retired; \
             use a node that took part in the latest recovery",
            self.epoch
        );
        Err(CallError::system(SystemCode::UnknownEpoch, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER_ID: u64 = 0x1234_5678_9abc_def0;

    #[test]
    fn only_an_unretired_epoch_of_the_same_cluster_is_refused() {
        let [retired, current, unknown] = [1, 2, 3].map(|random| Epoch::from_random(CLUSTER_ID, random));
        let (untagged, foreign) = (Epoch(77), Epoch::from_random(!CLUSTER_ID, 3));
        for epoch in [current, untagged] {
            let lineage = Lineage { cluster_id: CLUSTER_ID, epoch, retired_epochs: vec![retired] };
            for accepted in [epoch, retired, untagged, foreign] {
                assert_eq!(lineage.check_epoch(accepted), Ok(()));
            }
            let error = lineage.check_epoch(unknown).unwrap_err();
            assert_eq!(error.system_code(), Some(SystemCode::UnknownEpoch));
        }
    }

    const TIME_MS: u64 = 1_800_000_000_000;

    fn create_first_lineage(random: u64) -> Lineage {
        Lineage {
            cluster_id: CLUSTER_ID,
            epoch: Epoch::from_random(CLUSTER_ID, random),
            ..Lineage::default()
        }
    }

    fn recover_lineage(parent: &Lineage, wall_ms: u64, member_index: Option<usize>, random: u64) -> Lineage {
        let mut retired_epochs = [&parent.retired_epochs[..], &[parent.epoch]].concat();
        let (epoch, cutoff) =
            Epoch::from_recovery_time(CLUSTER_ID, wall_ms, member_index, random, &retired_epochs);
        assert!(epoch.has_tag(CLUSTER_ID) && !retired_epochs.contains(&epoch));
        retired_epochs.extend(cutoff);
        Lineage { cluster_id: CLUSTER_ID, epoch, retired_epochs }
    }

    #[test]
    fn only_the_later_of_two_separate_recoveries_serves_the_clients_of_the_other() {
        let first = create_first_lineage(u64::MAX);
        let earlier = recover_lineage(&recover_lineage(&first, TIME_MS, None, 1), TIME_MS + 1000, None, 30);
        let later = recover_lineage(&first, TIME_MS + 2000, Some(0), 0);
        assert_eq!(later.check_epoch(earlier.epoch), Ok(()));
        assert!(earlier.check_epoch(later.epoch).is_err());
        assert_eq!(recover_lineage(&later, 0, None, 5).check_epoch(earlier.epoch), Ok(()));
    }

    #[test]
    fn simultaneous_recoveries_on_different_members_differ_and_refuse_each_others_clients() {
        let first = create_first_lineage(1);
        let indexes = (0..32).map(Some).chain([None]);
        let lineages = Vec::from_iter(
            indexes.flat_map(|index| [0, 30].map(|random| recover_lineage(&first, TIME_MS, index, random))),
        );
        for (index, lineage) in lineages.iter().enumerate() {
            let accepted = lineages.iter().filter(|other| lineage.check_epoch(other.epoch).is_ok());
            assert_eq!(Vec::from_iter(accepted), [&lineages[index]]);
        }
    }

    #[test]
    fn no_epoch_serves_the_clients_of_a_descendant_with_any_clock() {
        let last_ms = (MIN_RECOVERY_TIME_S + (1 << 30) - 1) * 1000;
        let times_ms = [0, TIME_MS - 5000, TIME_MS, last_ms, last_ms + 1000, u64::MAX];
        for random in [0, 12_345, u64::MAX] {
            // Release 0.4.0 gives a recovered epoch a random name.
            let root = Lineage { retired_epochs: vec![Epoch(7)], ..create_first_lineage(random) };
            for [first_ms, second_ms] in
                times_ms.iter().flat_map(|first| times_ms.map(|second| [*first, second]))
            {
                let child = recover_lineage(&root, first_ms, Some(1), random ^ 0x5555);
                let grandchild = recover_lineage(&child, second_ms, Some(1), random ^ 0x3333);
                for (ancestor, descendant) in [(&root, &child), (&root, &grandchild), (&child, &grandchild)] {
                    assert!(ancestor.check_epoch(descendant.epoch).is_err(), "{first_ms} {second_ms}");
                }
            }
        }
    }

    #[test]
    fn a_new_epoch_is_never_that_of_the_empty_state() {
        assert_ne!(Epoch::from_random(0, 0), Epoch::default());
    }
}
