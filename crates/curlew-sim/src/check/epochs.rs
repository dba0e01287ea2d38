//! How the epochs of a run relate, and what a read in one of them owes to a cursor of another.
//!
//! Several epochs can commit at once, because `curlew recover --lost` cannot stop the members that it leaves out.

use std::sync::Arc;

use curlew_consensus::{AppliedState, Membership};
use curlew_types::{CallError, CallResult, Cursor, Epoch, Lineage};

use super::history::History;
use super::{Checker, ReadFloor};
use crate::host::parse_host;
use crate::world::HostId;

/// Reads the epoch of a configuration, which consensus exposes only for an applied state.
pub(crate) trait EpochSource {
    fn get_lineage(&self) -> Lineage;

    fn get_epoch(&self) -> Epoch {
        self.get_lineage().epoch
    }
}

impl EpochSource for Arc<Membership> {
    fn get_lineage(&self) -> Lineage {
        let (index, term) = Default::default();
        AppliedState { index, term, membership: Arc::clone(self) }.get_lineage()
    }
}

#[derive(Default)]
pub(super) struct EpochRecord {
    /// The first value of `history_index`, which orders the epochs by their starts.
    pub start_order: usize,
    /// The `start_order` of the restore from which it descends, or 0.
    pub cluster_order: usize,
    pub history_index: usize,
    /// The entries that a quorum of this epoch has committed. Only a recovery has committed the later ones, so this
    /// epoch's own leader may still replace them.
    pub confirmed_entry_count: usize,
    pub lineage: Lineage,
    /// The members that its recovery left out.
    pub lost_hosts: Vec<HostId>,
    pub is_formed: bool,
}

/// Returns the number of records in the entries that both histories start with.
pub(super) fn measure_common_prefix(first: &History, second: &History) -> usize {
    let pairs = first.entries.iter().zip(&second.entries);
    let last_shared = pairs.take_while(|((own, _), (other, _))| own == other).last();
    last_shared.map_or(0, |((_, version), _)| version.seq().0 as usize)
}

impl Checker {
    /// Adds `epoch`, which has the history `history_index`. A restore has no first `membership` in a log.
    pub(super) fn add_epoch(
        &mut self,
        epoch: Epoch,
        history_index: usize,
        membership: Option<&Arc<Membership>>,
    ) {
        let lost =
            membership.into_iter().flat_map(|first| first.get_members()).filter(|member| member.is_lost);
        let record = EpochRecord {
            start_order: history_index,
            cluster_order: self.restored_history_index,
            history_index,
            lineage: membership.map(EpochSource::get_lineage).unwrap_or_default(),
            lost_hosts: lost.map(|member| parse_host(member.name)).collect(),
            ..EpochRecord::default()
        };
        assert!(self.epochs.insert(epoch, record).is_none(), "P2: the epoch {epoch} starts twice");
    }

    fn get_epoch(&self, epoch: Epoch) -> &EpochRecord {
        self.epochs.get(&epoch).unwrap_or_else(|| panic!("a client saw the unknown epoch {epoch}"))
    }

    pub(super) fn get_history(&self, epoch: Epoch) -> &History {
        &self.histories[self.get_epoch(epoch).history_index]
    }

    pub fn count_epochs(&self) -> usize {
        self.epochs.len()
    }

    pub fn has_later_epoch(&self, epoch: Epoch) -> bool {
        self.epochs.values().any(|other| other.start_order > self.get_epoch(epoch).start_order)
    }

    /// Returns whether a recovery has left out members, which may go on in another epoch.
    pub fn has_lost_members(&self) -> bool {
        self.epochs.values().any(|record| !record.lost_hosts.is_empty())
    }

    /// Returns whether `error`, an `unknown_epoch`, is justified: a node was left in an epoch, and the node's epoch that
    /// the message names has not retired the request's. A removed node that has not heard of its removal commits nothing,
    /// so unlike a lost member it excuses no stale read.
    pub(super) fn may_refuse_epoch(&self, error: &CallError) -> bool {
        let mut epochs =
            error.message.split("epoch ").filter_map(|rest| rest.split(' ').next()?.parse().ok());
        let (Some(requested), Some(own)) = (epochs.next(), epochs.next()) else { return false };
        let is_retired =
            self.epochs.get(&own).is_some_and(|record| record.lineage.retired_epochs.contains(&requested));
        (self.has_lost_members() || self.has_former_members) && requested != own && !is_retired
    }

    /// Returns whether `epoch` is `other`, has retired it, or is of a later restore.
    pub fn includes_epoch(&self, epoch: Epoch, other: Epoch) -> bool {
        epoch == other
            || self.epochs.get(&epoch).is_some_and(|record| {
                record.lineage.retired_epochs.contains(&other)
                    || self.epochs.get(&other).is_some_and(|other| other.cluster_order < record.cluster_order)
            })
    }

    /// Returns whether an epoch has formed that `epoch` has not retired.
    pub fn has_unretired_epoch(&self, epoch: Epoch) -> bool {
        self.list_unretired_epochs(epoch).next().is_some()
    }

    pub fn list_unretired_epochs(&self, epoch: Epoch) -> impl Iterator<Item = Epoch> {
        let formed = self.epochs.iter().filter(|(_, record)| record.is_formed).map(|(&other, _)| other);
        formed.filter(move |&other| !self.includes_epoch(epoch, other))
    }

    /// Raises `floor` to `cursor`.
    pub fn raise_floor(&self, floor: &mut ReadFloor, cursor: Option<Cursor>) {
        let get_rank = |cursor: &Cursor| (self.get_epoch(cursor.epoch).start_order, cursor.position);
        floor.0 = floor.0.into_iter().chain(cursor).max_by_key(get_rank);
    }

    /// Checks that a client that has seen `floor` may get data at `cursor`.
    pub(super) fn check_floor(&self, floor: Cursor, cursor: Cursor) {
        assert!(
            self.includes_epoch(cursor.epoch, floor.epoch),
            "P2: a read at {cursor} follows {floor}, whose epoch it has not retired"
        );
        let is_behind = cursor.epoch == floor.epoch && cursor.position < floor.position;
        assert!(!is_behind, "P2: a read at {cursor} misses {floor}");
    }

    /// Checks a read without a cursor. `floor` is the record that had committed last, in any epoch, when it began.
    pub fn check_fresh_read(&self, floor: ReadFloor, result: Option<&CallResult>, cursor: Option<Cursor>) {
        let mut earlier = self.commit_order.iter().rev().skip_while(|record| Some(**record) != floor.0);
        let is_owed = |record: &&Cursor| {
            !self.has_lost_members() || cursor.is_some_and(|cursor| cursor.epoch == record.epoch)
        };
        self.check_read(ReadFloor(earlier.find(is_owed).copied()), result, cursor);
    }

    /// Returns how many records `epoch` has, and how many of them `other` has too.
    pub fn count_shared_records(&self, epoch: Epoch, other: Epoch) -> (usize, usize) {
        let history = self.get_history(epoch);
        (history.records.len(), measure_common_prefix(history, self.get_history(other)))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::config::Config;
    use crate::random::Random;

    #[test]
    fn a_former_member_does_not_excuse_the_refusal_of_a_retired_epoch() {
        let mut checker = Checker::new(&Config::draw(&mut Random::seed_from_u64(0)));
        let [first, second] = [1, 2].map(|random| Epoch::from_random(7, random));
        let refuse = |epoch, requested| {
            Lineage { cluster_id: 7, epoch, ..Lineage::default() }.check_epoch(requested).unwrap_err()
        };
        let lineage = Lineage { cluster_id: 7, epoch: second, retired_epochs: vec![first] };
        checker.epochs.insert(second, EpochRecord { lineage, ..EpochRecord::default() });
        assert!(!checker.may_refuse_epoch(&refuse(first, second)));
        checker.has_former_members = true;
        assert!(checker.may_refuse_epoch(&refuse(first, second)));
        assert!(!checker.may_refuse_epoch(&refuse(second, first)));
    }
}
