//! How a leader changes the configuration: one entry at a time, each after the last has committed.

use std::time::Duration;

use curlew_types::NodeName;
use curlew_types::limits::{MAJORITY_TIMEOUT_MS, MAX_IDENTIFIER_BYTES};
use raft::eraftpb::Entry;

use crate::api::AdminError;
use crate::consensus::Consensus;
use crate::log::build_entry;
use crate::membership::{History, LogPosition, Member, MemberRole, Membership, MembershipVersion, RaftId};
use crate::message::{MemberChange, WireEntry};

/// [`AdminError::InvalidMember`] states this limit.
pub(crate) const MAX_MEMBER_COUNT: usize = 32;
const MAX_REMOVED_NAME_COUNT: usize = 256;
/// More than all members can have pending. A request that is forgotten waits for one more entry.
const MAX_REMEMBERED_CHANGE_COUNT: usize = 4096;
/// How far a learner may be behind the commit index when it is promoted.
const MAX_PROMOTION_LAG_BYTES: u64 = 4 << 20;
/// How long a node that missed its removal can still report ready: its proof of a majority lasts one
/// timeout, and a status that was taken from that proof another.
const STALE_READINESS_DURATION: Duration = Duration::from_millis(2 * MAJORITY_TIMEOUT_MS);

impl Consensus {
    /// Returns whether this node leads, and knows that no other configuration is pending.
    fn can_reconfigure(&self) -> bool {
        self.leadership.is_some()
            && !self.is_handing_over()
            && self.raft.commit_to_current_term()
            && self.get_log().find_membership_after(self.membership.position.index).is_none()
    }

    fn get_next_index(&self) -> u64 {
        self.get_log().get_last_index() + 1
    }

    pub(crate) fn propose_membership(&mut self, mut next: Membership) {
        let (term, index) = (self.raft.term, self.get_next_index());
        next.position = LogPosition { term, index };
        self.append_entry(build_entry(index, WireEntry { term, is_membership: true, data: next.encode() }));
    }

    pub(crate) fn handle_join(&mut self, name: &NodeName, id: RaftId, history: History, join_index: u64) {
        if let Some(leadership) = &mut self.leadership
            && history == self.membership.history
            && id != raft::INVALID_ID
            && self.membership.members.contains_key(name)
        {
            leadership.pending_joins.insert(name.clone(), (id, join_index));
            self.needs_maintenance = true;
        }
    }

    /// Takes the next step that needs no operator: leave joint consensus, admit, promote, or remove.
    pub(crate) fn maintain_members(&mut self) {
        if !self.can_reconfigure() {
            return;
        }
        let next = if self.membership.is_joint() {
            Some(Membership { outgoing_voters: Default::default(), ..Membership::clone(&self.membership) })
        } else {
            self.admit_learners()
                .or_else(|| self.promote_learners())
                .or_else(|| self.drop_abandoned_learner())
                .or_else(|| self.remove_removed_founder())
        };
        if let Some(next) = next {
            self.propose_membership(next);
        }
    }

    fn admit_learners(&mut self) -> Option<Membership> {
        let joins = std::mem::take(&mut self.leadership.as_mut()?.pending_joins);
        let mut next = None;
        for (name, (id, join_index)) in joins {
            let current = next.as_ref().unwrap_or(&*self.membership);
            if current.contains_id(id)
                || current.members.get(&name).is_none_or(|old| old.join_index != join_index)
            {
                continue;
            }
            let member =
                next.get_or_insert_with(|| Membership::clone(&self.membership)).members.get_mut(&name)?;
            (member.learner_id, member.join_index) = (Some(id), self.get_next_index());
            tracing::info!(%name, "admitting a learner");
        }
        next
    }

    /// Drops the learner of a member that is back on its previous data directory.
    fn drop_abandoned_learner(&self) -> Option<Membership> {
        let is_running =
            |id| self.is_responsive(id) && (id == self.raft.id || self.peers.find_boot(id).is_some());
        let (name, _) = (self.membership.members.iter())
            .find(|(_, member)| member.learner_id.is_some() && member.voter_id.is_some_and(is_running))?;
        let mut next = Membership::clone(&self.membership);
        next.members.get_mut(name)?.learner_id = None;
        Some(next)
    }

    /// Removes a founder whose removal its recovery kept. A founder that still leads hands over first.
    fn remove_removed_founder(&mut self) -> Option<Membership> {
        let Membership { members, removed_names, .. } = &*self.membership;
        let name = members.keys().find(|name| removed_names.contains(*name))?.clone();
        let next = self.compute_changed_membership(&MemberChange::Remove { name }).ok()??;
        if next.members.contains_key(&self.config.name) {
            return Some(next);
        }
        self.start_handover();
        None
    }

    fn promote_learners(&self) -> Option<Membership> {
        let log = self.get_log();
        let is_caught_up = |member: &Member| {
            let Some(id) = member.learner_id.filter(|id| self.is_responsive(*id)) else { return false };
            let matched_index = self.get_matched_index(id);
            matched_index >= member.join_index.max(log.get_base().index)
                && log.count_bytes(matched_index, self.get_commit_index()) <= MAX_PROMOTION_LAG_BYTES
        };
        let members = &self.membership.members;
        // A forming history keeps its founder as sole voter until all the others can vote at once.
        if members.values().any(|member| member.is_awaited && !is_caught_up(member)) {
            return None;
        }
        let names: Vec<_> = members
            .iter()
            .filter(|(_, member)| member.role == MemberRole::Voter && is_caught_up(member))
            .map(|(name, _)| name.clone())
            .collect();
        (!names.is_empty()).then(|| self.membership.promote_learners(&names))
    }

    /// Returns the result of an operator's change, or `None` while the requester has to ask again.
    ///
    /// The change is proposed only on top of `version`, so a delayed request cannot undo a later one.
    pub(crate) fn change_members(
        &mut self,
        request_id: u64,
        version: MembershipVersion,
        change: &MemberChange,
    ) -> Option<Result<(), AdminError>> {
        // A recovered epoch must not form without a member that another command may have sealed since.
        let is_recovering = self.membership.is_forming() && !self.membership.forks.is_empty();
        if is_recovering
            || !self.can_reconfigure()
            || !self.membership.has_quorum(|id, _| self.is_responsive(id))
        {
            return None;
        }
        let confirmation_index = self.append_confirmation(request_id)?;
        let next = match self.compute_changed_membership(change) {
            Ok(Some(next)) => next,
            result => return (self.get_commit_index() >= confirmation_index).then(|| result.map(drop)),
        };
        if !next.members.contains_key(&self.config.name) {
            self.start_handover();
        } else if version == self.membership.get_version()
            && !self.membership.is_joint()
            && !self.may_be_ready_under_old_id(change)
            && next.has_quorum(|id, _| self.get_matched_index(id) >= confirmation_index)
        {
            self.propose_membership(next);
        }
        None
    }

    /// Returns whether `change` adds a name that was removed so lately that its node may still report
    /// ready. The operator would take that for the end of its rejoin, and count on a vote that it lacks.
    fn may_be_ready_under_old_id(&self, change: &MemberChange) -> bool {
        matches!(change, MemberChange::Add { name, .. }
            if self.membership.removed_names.contains(name) && !self.membership.members.contains_key(name))
            && self.now < self.membership_learned_at + STALE_READINESS_DURATION
    }

    /// Returns the index of an empty entry that was appended for this request after the current configuration
    /// had committed. A voter that acknowledges it follows this leader since the request arrived, can write, and
    /// has stored that commit. So a deposed leader gives no answer, a removal counts on no dead voter, and
    /// every majority remembers an acknowledged change after a power loss.
    fn append_confirmation(&mut self, request_id: u64) -> Option<u64> {
        let (key, next_index) = ((request_id, self.membership.position.index), self.get_next_index());
        let confirmations = &mut self.leadership.as_mut()?.confirmation_indexes;
        if confirmations.len() >= MAX_REMEMBERED_CHANGE_COUNT {
            confirmations.clear();
        }
        let index = *confirmations.entry(key).or_insert(next_index);
        if index == next_index {
            self.append_entry(Entry::default());
        }
        Some(index)
    }

    fn get_matched_index(&self, id: RaftId) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    /// Returns the configuration after `change`, or `None` if the current one satisfies it.
    fn compute_changed_membership(&self, change: &MemberChange) -> Result<Option<Membership>, AdminError> {
        let mut next = Membership::clone(&self.membership);
        match change {
            MemberChange::Add { name, address } => {
                if let Some(member) = next.members.get(name) {
                    return if member.address == *address {
                        // This cancels the pending removal of a founder.
                        Ok(next.removed_names.remove(name).then_some(next))
                    } else {
                        Err(AdminError::NameTaken(name.clone()))
                    };
                }
                let is_valid_text = |text: &str| (1..=MAX_IDENTIFIER_BYTES).contains(&text.len());
                if next.members.len() >= MAX_MEMBER_COUNT || !is_valid_text(name) || !is_valid_text(address) {
                    return Err(AdminError::InvalidMember);
                }
                next.removed_names.remove(name);
                next.members.insert(name.clone(), Member::new(address.clone(), self.get_next_index()));
            }
            MemberChange::Remove { name } => {
                if next.members.remove(name).is_none() {
                    let is_removed = next.removed_names.contains(name);
                    return if is_removed { Ok(None) } else { Err(AdminError::UnknownMember(name.clone())) };
                }
                if !next.has_quorum(|id, _| self.is_responsive(id)) {
                    return Err(AdminError::WouldLoseMajority(name.clone()));
                }
                if next.removed_names.len() >= MAX_REMOVED_NAME_COUNT {
                    next.removed_names.pop_first();
                }
                next.removed_names.insert(name.clone());
            }
        }
        Ok(Some(next))
    }
}
