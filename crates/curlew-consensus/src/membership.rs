//! Who belongs to the cluster, under which Raft ids, and which history the cluster is in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use curlew_types::{Epoch, Lineage, LogIndex, NodeName, Term};
use serde::{Deserialize, Serialize};

/// Starts an encoded configuration, and ends with its format version. Version 1 has no prefix. It starts with a
/// [`History`], which is never three zeros.
const FORMAT_PREFIX: [u8; 4] = [0, 0, 0, 2];

/// The random, nonzero id of one data directory in one history. It is never reused.
pub(crate) type RaftId = u64;
/// Stands for no leader, or no vote.
pub(crate) const NO_ID: RaftId = 0;
/// `AdminError::InvalidMember` states this limit.
pub(crate) const MAX_MEMBER_COUNT: usize = 32;

/// One linear history of one cluster. `init` starts the first, and each forced recovery another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct History {
    pub cluster_id: u64,
    pub recovery_count: u64,
    pub epoch: u64,
}

/// Names a committed configuration of one cluster. The order is meaningful only within one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MembershipVersion {
    recovery_count: u64,
    is_formed: bool,
    epoch: u64,
    index: u64,
}

/// The index and term of a log entry. Positions compare as Raft compares logs: by term first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// The last entry that a forced recovery kept of an earlier history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fork {
    pub history: History,
    pub last: LogPosition,
    /// The last record up to `last`, if the bootstrap node's log showed it.
    pub last_seq: Option<u64>,
}

/// What a member becomes once it has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberRole {
    /// It votes, and counts towards quorums.
    Voter,
    /// It holds the data, and never votes. Only the bootstrap node of a recovery does, until the epoch has formed.
    Replica,
}

/// One named member. Its name outlives its Raft ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub address: String,
    pub role: MemberRole,
    pub voter_id: Option<RaftId>,
    /// The id that replaces `voter_id` once it has caught up.
    pub learner_id: Option<RaftId>,
    /// The history accepts no data until this member votes.
    pub is_awaited: bool,
    /// The index of the entry that added this member or last set `learner_id`. A join request
    /// names it, so that a request from an earlier incarnation cannot evict a later one.
    pub join_index: u64,
}

impl Member {
    /// Returns a member that has no Raft id yet.
    pub fn new(address: String, join_index: u64) -> Self {
        Self {
            address,
            role: MemberRole::Voter,
            voter_id: None,
            learner_id: None,
            is_awaited: false,
            join_index,
        }
    }
}

/// A member as operators see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberInfo<'a> {
    /// Its name.
    pub name: &'a NodeName,
    /// Its `HOST:PORT` for peers.
    pub address: &'a str,
    /// What it becomes once it has caught up.
    pub role: MemberRole,
    /// Whether its current data directory votes.
    pub is_voter: bool,
    /// Whether a recovery left it out, and it has not rejoined.
    pub is_lost: bool,
}

/// The complete configuration that one log entry sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub(crate) history: History,
    /// The entry that holds this value. Index 0 is the empty configuration before the first entry.
    pub(crate) position: LogPosition,
    pub(crate) members: BTreeMap<NodeName, Member>,
    /// The previous voters during joint consensus, and otherwise empty.
    pub(crate) outgoing_voters: BTreeMap<RaftId, NodeName>,
    /// A name that is also in `members` is a bootstrap node whose removal is pending.
    pub(crate) removed_names: BTreeSet<NodeName>,
    /// Where this history left each of its ancestors, oldest first.
    pub(crate) forks: Vec<Fork>,
    /// Every epoch that the nodes of this epoch's recovery knew, ancestors included.
    pub(crate) retired_epochs: BTreeSet<u64>,
    /// Those of them that were known to have formed. They stay final even if this epoch never forms.
    pub(crate) formed_histories: BTreeSet<History>,
    /// The recovery that started this epoch may have given up acknowledged records.
    pub(crate) may_have_lost_records: bool,
}

/// A [`Membership`] in format version 1.
#[derive(Deserialize)]
struct MembershipV1 {
    history: History,
    position: LogPosition,
    members: BTreeMap<NodeName, MemberV1>,
    outgoing_voters: BTreeMap<RaftId, NodeName>,
    removed_names: BTreeSet<NodeName>,
    forks: Vec<(History, LogPosition)>,
}

#[derive(Deserialize)]
struct MemberV1(String, Option<RaftId>, Option<RaftId>, bool, u64);

impl From<MembershipV1> for Membership {
    fn from(stored: MembershipV1) -> Self {
        let MembershipV1 { history, position, members, outgoing_voters, removed_names, forks } = stored;
        let convert_member = |(name, MemberV1(address, voter_id, learner_id, is_awaited, join_index))| {
            (name, Member { address, role: MemberRole::Voter, voter_id, learner_id, is_awaited, join_index })
        };
        Self {
            history,
            position,
            members: members.into_iter().map(convert_member).collect(),
            outgoing_voters,
            removed_names,
            retired_epochs: forks.iter().map(|(history, _)| history.epoch).collect(),
            forks: forks.into_iter().map(|(history, last)| Fork { history, last, last_seq: None }).collect(),
            formed_histories: BTreeSet::new(),
            may_have_lost_records: false,
        }
    }
}

impl Membership {
    /// Returns the members in name order.
    pub fn get_members(&self) -> impl Iterator<Item = MemberInfo<'_>> {
        self.members.iter().map(|(name, member)| MemberInfo {
            name,
            address: &member.address,
            role: member.role,
            is_voter: member.voter_id.is_some() && member.learner_id.is_none(),
            is_lost: member.voter_id.is_none()
                && !member.is_awaited
                && self.forks.last().is_some_and(|fork| member.join_index == fork.last.index + 1),
        })
    }

    /// Returns the epoch of this configuration.
    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.history.epoch)
    }

    /// Returns the cluster, if `name` is one of its members.
    pub fn find_cluster_id(&self, name: &NodeName) -> Option<u64> {
        self.members.contains_key(name).then_some(self.history.cluster_id)
    }

    /// Returns how many epochs since this one's parent may have issued serial keys that its log lacks. It is 0 unless
    /// a recovery that may have lost records started this epoch.
    pub fn count_lossy_recoveries(&self) -> u64 {
        let parent = self.forks.last().filter(|_| self.may_have_lost_records);
        parent.map_or(0, |fork| self.history.recovery_count.saturating_sub(fork.history.recovery_count))
    }

    /// Returns each ancestor of this epoch with the last record that its recovery kept, if that is known.
    pub fn list_ended_epochs(&self) -> impl Iterator<Item = (Epoch, u64)> {
        self.forks.iter().filter_map(|fork| Some((Epoch(fork.history.epoch), fork.last_seq?)))
    }

    /// Returns this epoch and the retired ones. The empty configuration has none.
    pub(crate) fn list_epochs(&self) -> impl Iterator<Item = u64> {
        self.retired_epochs.iter().copied().chain((!self.is_empty()).then_some(self.history.epoch))
    }

    /// Returns whether `epoch` is this epoch or a retired one.
    pub(crate) fn contains_epoch(&self, epoch: u64) -> bool {
        epoch == self.history.epoch || self.retired_epochs.contains(&epoch)
    }

    pub(crate) fn encode(&self) -> Bytes {
        postcard::to_extend(self, FORMAT_PREFIX.to_vec()).expect("a membership is serializable").into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let membership = match bytes.strip_prefix(&FORMAT_PREFIX) {
            Some(body) => postcard::from_bytes(body),
            None => postcard::from_bytes::<MembershipV1>(bytes).map(Self::from),
        };
        membership.ok().filter(Self::has_valid_ids)
    }

    /// Returns whether Raft can be started with these ids. It panics on others.
    fn has_valid_ids(&self) -> bool {
        let mut seen_ids = BTreeSet::from([NO_ID]);
        let mut non_voter_ids = self.get_learners().map(|(id, _)| id).chain([NO_ID]);
        self.get_voters().next().is_some()
            && self.get_voters().chain(self.get_learners()).all(|(id, _)| seen_ids.insert(id))
            && !non_voter_ids.any(|id| self.outgoing_voters.contains_key(&id))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.position.index == 0
    }

    /// Returns what identifies this configuration among those of all clusters.
    pub(crate) fn get_key(&self) -> (History, LogPosition) {
        (self.history, self.position)
    }

    pub(crate) fn get_version(&self) -> MembershipVersion {
        let History { recovery_count, epoch, .. } = self.history;
        MembershipVersion { recovery_count, is_formed: !self.is_forming(), epoch, index: self.position.index }
    }

    /// Returns the index of the first configuration of this history.
    pub(crate) fn get_start_index(&self) -> u64 {
        self.forks.last().map_or(0, |fork| fork.last.index).saturating_add(1)
    }

    pub(crate) fn starts_epoch(&self) -> bool {
        self.position.index == self.get_start_index()
    }

    /// Returns whether `name` is a member, or is remembered as a removed one.
    pub(crate) fn has_had_name(&self, name: &NodeName) -> bool {
        self.members.contains_key(name) || self.removed_names.contains(name)
    }

    /// Returns the members that satisfy `is_kept` if all of them are replicas. A recovery makes those voters.
    pub(crate) fn list_standby_replicas(&self, is_kept: impl Fn(&NodeName) -> bool) -> Vec<NodeName> {
        let kept =
            self.members.iter().filter(|(name, _)| is_kept(name) && !self.removed_names.contains(*name));
        let names = kept.map(|(name, member)| (member.role == MemberRole::Replica).then(|| name.clone()));
        names.collect::<Option<_>>().unwrap_or_default()
    }

    /// Returns one bit for each member, in name order, which is set if that member satisfies `is_counted`.
    pub(crate) fn compute_mask(&self, is_counted: impl Fn(&NodeName, &Member) -> bool) -> u32 {
        self.members.iter().rfold(0, |mask, (name, member)| mask << 1 | u32::from(is_counted(name, member)))
    }

    pub(crate) fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    /// Returns whether the history still waits for its first voters.
    pub fn is_forming(&self) -> bool {
        self.members.values().any(|member| member.is_awaited)
    }

    /// Returns whether the history has its first voters, and so may have taken writes.
    pub(crate) fn is_formed(&self) -> bool {
        !self.is_empty() && !self.is_forming()
    }

    pub(crate) fn awaits(&self, name: &NodeName) -> bool {
        self.members.get(name).is_some_and(|member| member.is_awaited)
    }

    pub(crate) fn get_voters(&self) -> impl Iterator<Item = (RaftId, &NodeName)> + Clone {
        self.members.iter().filter_map(|(name, member)| Some((member.voter_id?, name)))
    }

    pub(crate) fn get_learners(&self) -> impl Iterator<Item = (RaftId, &NodeName)> + Clone {
        self.members.iter().filter_map(|(name, member)| Some((member.learner_id?, name)))
    }

    fn get_outgoing_voters(&self) -> impl Iterator<Item = (RaftId, &NodeName)> + Clone {
        self.outgoing_voters.iter().map(|(id, name)| (*id, name))
    }

    /// Returns every id with its name. An id that votes in both halves of a joint configuration repeats.
    pub(crate) fn get_ids(&self) -> impl Iterator<Item = (RaftId, &NodeName)> {
        self.get_voters().chain(self.get_learners()).chain(self.get_outgoing_voters())
    }

    pub(crate) fn find_name(&self, id: RaftId) -> Option<&NodeName> {
        self.get_ids().find_map(|(other_id, name)| (other_id == id).then_some(name))
    }

    pub(crate) fn contains_id(&self, id: RaftId) -> bool {
        self.find_name(id).is_some()
    }

    pub(crate) fn is_voter(&self, id: RaftId) -> bool {
        self.get_voters().any(|(voter_id, _)| voter_id == id)
    }

    /// Returns whether `id` votes in either half of a joint configuration.
    pub(crate) fn has_vote(&self, id: RaftId) -> bool {
        self.is_voter(id) || self.outgoing_voters.contains_key(&id)
    }

    pub(crate) fn is_sole_voter(&self, id: RaftId) -> bool {
        self.is_voter(id) && self.get_voters().chain(self.get_outgoing_voters()).all(|(other, _)| other == id)
    }

    /// Returns the greatest value that a quorum has reached, in both halves of a joint configuration.
    pub(crate) fn compute_quorum_value<T: Ord + Default>(
        &self,
        get_value: impl Fn(RaftId, &NodeName) -> T,
    ) -> T {
        let compute_median = |voters: &mut dyn Iterator<Item = (RaftId, &NodeName)>| {
            let mut values: Vec<T> = voters.map(|(id, name)| get_value(id, name)).collect();
            values.sort_unstable();
            let median_index = values.len().checked_sub(1)? / 2;
            Some(values.swap_remove(median_index))
        };
        let incoming = compute_median(&mut self.get_voters()).unwrap_or_default();
        match compute_median(&mut self.get_outgoing_voters()) {
            Some(outgoing) => incoming.min(outgoing),
            None => incoming,
        }
    }

    /// Returns whether the voters that satisfy `is_counted` are a quorum.
    pub(crate) fn has_quorum(&self, is_counted: impl Fn(RaftId, &NodeName) -> bool) -> bool {
        self.compute_quorum_value(is_counted)
    }

    /// Returns whether a prefix of `history` that ends at `last` can be a prefix of this history.
    pub(crate) fn extends(&self, history: History, last: LogPosition) -> bool {
        history == self.history
            || self.forks.iter().any(|fork| {
                fork.history == history && last.index <= fork.last.index && last.term <= fork.last.term
            })
    }
}

/// What consensus needs to know about a prefix of the log. A checkpoint's manifest stores it.
///
/// The default value is the empty prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedState {
    /// The index of the prefix's last entry.
    pub index: LogIndex,
    /// The term of that entry.
    pub term: Term,
    /// The configuration at that entry, with the cluster id and the epoch.
    pub membership: Arc<Membership>,
}

impl AppliedState {
    /// Decodes the metadata of a checkpoint whose configuration has format version 1.
    pub fn decode_version_1(bytes: &[u8]) -> Result<Self, postcard::Error> {
        let (index, term, membership): (_, _, MembershipV1) = postcard::from_bytes(bytes)?;
        Ok(Self { index, term, membership: Arc::new(membership.into()) })
    }

    /// Returns the epoch that the prefix ends in, with the epochs that it has retired.
    pub fn get_lineage(&self) -> Lineage {
        let retired_epochs = self.membership.retired_epochs.iter().copied().map(Epoch).collect();
        Lineage { cluster_id: self.get_cluster_id(), epoch: self.get_epoch(), retired_epochs }
    }

    /// Returns the epoch that the prefix ends in.
    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.membership.history.epoch)
    }

    /// Returns the random id that `init` gave the cluster.
    pub fn get_cluster_id(&self) -> u64 {
        self.membership.history.cluster_id
    }

    /// Extends the prefix by `entry`, which must be the next one.
    pub fn advance(&mut self, entry: &CommittedEntry) {
        assert_eq!(entry.index, self.index.next(), "committed entries must be applied in order");
        self.index = entry.index;
        self.term = entry.term;
        if let Some(membership) = &entry.membership {
            self.membership = Arc::clone(membership);
        }
    }

    pub(crate) fn get_position(&self) -> LogPosition {
        LogPosition { term: self.term.0, index: self.index.0 }
    }
}

/// A log entry that is durable on a majority.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommittedEntry {
    /// Its index.
    pub index: LogIndex,
    /// The term in which it was proposed.
    pub term: Term,
    /// What the applier has to do.
    pub payload: EntryPayload,
    /// The configuration that it sets, for [`AppliedState::advance`].
    pub membership: Option<Arc<Membership>>,
}

/// The meaning of a committed entry to the applier.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EntryPayload {
    /// The bytes of a proposal.
    Data(Bytes),
    /// The entry matters only to consensus.
    Empty,
    /// A new epoch starts. The first entry of every cluster is one.
    Epoch(Epoch),
}
