//! How a leader changes the configuration: one entry at a time, each after the last has committed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use curlew_types::NodeName;
use curlew_types::limits::{MAJORITY_TIMEOUT_MS, MAX_IDENTIFIER_BYTES};

use crate::error::AdminError;
use crate::membership::{LogPosition, MAX_MEMBER_COUNT, Member, MemberRole, Membership, NO_ID, RaftId};
use crate::message::{ChangeRequest, JoinRequest, MemberChange};
use crate::node::Node;

const MAX_REMOVED_NAME_COUNT: usize = 256;
/// More than all members can have pending. A request that is forgotten waits for one more entry.
const MAX_REMEMBERED_CHANGE_COUNT: usize = 4096;
/// How far a learner may be behind the commit index when it is promoted.
const MAX_PROMOTION_LAG_BYTES: u64 = 4 << 20;
/// How long a node that missed its removal can still report ready: its proof of a majority lasts one
/// timeout, and a status that was taken from that proof another.
const STALE_READINESS_DURATION: Duration = Duration::from_millis(2 * MAJORITY_TIMEOUT_MS);

#[derive(Default)]
pub(crate) struct Reconfiguration {
    pending_joins: BTreeMap<NodeName, JoinRequest>,
    /// The entry that confirms each recent request to change members, by request id and configuration index.
    confirmations: BTreeMap<(u64, u64), LogPosition>,
    /// The last refused requests, by id. A repetition that is already on its way must not succeed once the cause has ended.
    refusals: VecDeque<(u64, AdminError)>,
}

/// Returns whether this node leads, and knows that no other configuration is pending.
fn can_reconfigure(Node { group, leadership, .. }: &Node) -> bool {
    leadership.as_ref().is_some_and(|leadership| !leadership.is_handing_over())
        && group.has_committed_in_term()
        && group.get_log_end_membership().position == group.get_membership().position
}

fn is_responsive(node: &Node, id: RaftId) -> bool {
    node.leadership.as_ref().is_some_and(|leadership| leadership.is_responsive(&node.context, id))
}

fn get_next_position(node: &Node) -> LogPosition {
    LogPosition { term: node.group.get_term(), index: node.group.get_log().get_last_index() + 1 }
}

fn keeps_leader(node: &Node, next: &Membership) -> bool {
    next.members.get(&node.context.config.name).is_some_and(|member| member.voter_id.is_some())
}

/// Proposes `next`. A leader that it removes or demotes hands over instead.
fn propose_membership(node: &mut Node, mut next: Membership) {
    if keeps_leader(node, &next) {
        next.position = get_next_position(node);
        node.group.append_entry(true, next.encode());
        node.observe_group();
    } else if let Node { context, group, leadership: Some(leadership), .. } = node {
        leadership.start_handover(context, group, Duration::MAX, "this node is leaving the voters");
    }
}

impl Reconfiguration {
    pub fn handle_join(&mut self, node: &mut Node, name: &NodeName, request: JoinRequest) {
        if node.group.is_leader()
            && request.id != NO_ID
            && node.group.get_membership().members.contains_key(name)
        {
            self.pending_joins.insert(name.clone(), request);
            node.context.needs_maintenance = true;
        }
    }

    /// Takes the next step that needs no operator: leave joint consensus, admit, promote, or remove.
    pub fn maintain_members(&mut self, node: &mut Node) {
        if !can_reconfigure(node) {
            return self.pending_joins.retain(|_, _| node.group.is_leader());
        }
        let membership = node.group.get_membership();
        let next = if membership.is_joint() {
            Some(Membership { outgoing_voters: Default::default(), ..Membership::clone(membership) })
        } else {
            // A recovery keeps the removal or the demotion of its bootstrap node pending until the others vote.
            let removed = membership.members.keys().find(|name| membership.removed_names.contains(*name));
            let removal = removed.map(|name| MemberChange::Remove { name: name.clone() });
            let demoted = membership
                .get_voters()
                .find(|(_, name)| membership.members[*name].role == MemberRole::Replica);
            let demotion = demoted
                .map(|(_, name)| MemberChange::SetRole { name: name.clone(), role: MemberRole::Replica });
            (self.admit_learners(node).or_else(|| promote_learners(node)))
                .or_else(|| drop_abandoned_learner(node))
                .or_else(|| compute_changed_membership(node, &removal.or(demotion)?).ok()?)
        };
        if let Some(next) = next {
            propose_membership(node, next);
        }
    }

    fn admit_learners(&mut self, node: &Node) -> Option<Membership> {
        let (membership, mut next) = (&**node.group.get_membership(), None);
        for (name, JoinRequest { id, history, join_index }) in std::mem::take(&mut self.pending_joins) {
            let current = next.as_ref().unwrap_or(membership);
            let is_current = current.members.get(&name).is_some_and(|old| old.join_index == join_index);
            if is_current && history == current.history && !current.contains_id(id) {
                let member = next.get_or_insert_with(|| membership.clone()).members.get_mut(&name)?;
                (member.learner_id, member.join_index) = (Some(id), get_next_position(node).index);
                tracing::info!(%name, "admitting a learner");
            }
        }
        next
    }

    /// Returns the result of an operator's change, or `None` while the requester has to ask again.
    pub fn change_members(
        &mut self,
        node: &mut Node,
        request: &ChangeRequest,
    ) -> Option<Result<(), AdminError>> {
        if let Some((_, error)) = self.refusals.iter().find(|(id, _)| *id == request.request_id) {
            return Some(Err(error.clone()));
        }
        let membership = node.group.get_membership().clone();
        // A recovered epoch must not form without a member that another command may have sealed since.
        let is_recovering = membership.is_forming() && !membership.forks.is_empty();
        if is_recovering || !can_reconfigure(node) || !membership.has_quorum(|id, _| is_responsive(node, id))
        {
            return None;
        }
        let confirmation_index = self.append_confirmation(node, request.request_id);
        let next = match compute_changed_membership(node, &request.change) {
            Ok(Some(next)) => next,
            _ if node.group.get_commit_index() < confirmation_index => return None,
            Ok(None) => return Some(Ok(())),
            Err(error) => {
                if self.refusals.len() == MAX_REMEMBERED_CHANGE_COUNT {
                    self.refusals.pop_front();
                }
                self.refusals.push_back((request.request_id, error.clone()));
                return Some(Err(error));
            }
        };
        // The node of a name that was just removed may still report ready. The operator would take that for the end of
        // its rejoin, and count on a vote that it lacks.
        let is_added = |name| next.members.contains_key(name) && !membership.members.contains_key(name);
        let may_be_ready = membership.removed_names.iter().any(is_added)
            && node.context.peers.get_newest_age() < STALE_READINESS_DURATION;
        let is_safe = request.version == membership.get_version()
            && !membership.is_joint()
            && next.has_quorum(|id, _| node.group.get_matched_index(id) >= confirmation_index);
        if (is_safe && !may_be_ready) || !keeps_leader(node, &next) {
            propose_membership(node, next);
        }
        None
    }

    /// Returns the index of an empty entry that was appended for this request after the current configuration
    /// had committed. A voter that acknowledges it follows this leader since the request arrived, can write, and
    /// has stored that commit. So a deposed leader gives no answer, a removal counts on no dead voter, and
    /// every majority remembers an acknowledged change after a power loss.
    fn append_confirmation(&mut self, node: &mut Node, request_id: u64) -> u64 {
        let next = get_next_position(node);
        let has_capacity = self.confirmations.len() < MAX_REMEMBERED_CHANGE_COUNT;
        self.confirmations.retain(|_, position| has_capacity && position.term == next.term);
        let key = (request_id, node.group.get_membership().position.index);
        let position = *self.confirmations.entry(key).or_insert(next);
        if position == next {
            node.group.append_entry(false, Bytes::new());
            node.observe_group();
        }
        position.index
    }
}

/// Drops the learner of a member that is back on its previous data directory.
fn drop_abandoned_learner(node: &Node) -> Option<Membership> {
    let is_reported = |id| id == node.context.sender.id || node.context.peers.find_boot(id).is_some();
    let is_running = |id| is_responsive(node, id) && is_reported(id);
    let (name, _) = (node.group.get_membership().members.iter())
        .find(|(_, member)| member.learner_id.is_some() && member.voter_id.is_some_and(is_running))?;
    let mut next = Membership::clone(node.group.get_membership());
    next.members.get_mut(name)?.learner_id = None;
    Some(next)
}

/// Returns whether the learner `id` can apply the log. An older release exits at the record that raises the cluster version. That
/// record precedes `join_index`, since `upgrade finalize` asks every member that has joined.
fn supports_cluster_version(node: &Node, id: RaftId, join_index: u64) -> bool {
    let version =
        node.applier.find_cluster_version(join_index).unwrap_or(node.context.config.max_cluster_version);
    let mut reports = node.context.peers.get_reports_since(Duration::ZERO);
    reports.any(|(_, report)| report.id == id && report.max_cluster_version >= version)
}

fn promote_learners(node: &Node) -> Option<Membership> {
    let (log, membership) = (node.group.get_log(), node.group.get_membership());
    let is_caught_up = |member: &Member| {
        let Some(id) = member.learner_id.filter(|id| is_responsive(node, *id)) else { return false };
        let matched_index = node.group.get_matched_index(id);
        matched_index >= member.join_index.max(log.get_base().index)
            && log.count_bytes(matched_index, node.group.get_commit_index()) <= MAX_PROMOTION_LAG_BYTES
            && supports_cluster_version(node, id, member.join_index)
    };
    let is_promotable = |member: &Member| member.role == MemberRole::Voter && is_caught_up(member);
    // A forming history keeps its bootstrap node as sole voter until all the others can vote at once.
    let is_complete = membership.members.values().all(|member| !member.is_awaited || is_caught_up(member));
    (is_complete && (membership.is_forming() || membership.members.values().any(is_promotable))).then(|| {
        let mut next = Membership::clone(membership);
        for member in next.members.values_mut() {
            member.is_awaited = false;
            if is_promotable(member) {
                member.voter_id = member.learner_id.take();
                next.outgoing_voters = membership.get_voters().map(|(id, name)| (id, name.clone())).collect();
            }
        }
        next
    })
}

/// Returns the configuration after `change`, or `None` if the current one satisfies it.
fn compute_changed_membership(node: &Node, change: &MemberChange) -> Result<Option<Membership>, AdminError> {
    let mut next = Membership::clone(node.group.get_membership());
    match change {
        MemberChange::Add { name, address, role } => {
            if let Some(member) = next.members.get(name) {
                return if member.role != *role {
                    Err(AdminError::RoleDiffers(name.clone()))
                } else if member.address == *address {
                    // This cancels the pending removal of a bootstrap node.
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
            let member = Member::new(address.clone(), get_next_position(node).index);
            next.members.insert(name.clone(), Member { role: *role, ..member });
        }
        MemberChange::SetRole { name, role } => {
            let member = next.members.get_mut(name).ok_or_else(|| AdminError::UnknownMember(name.clone()))?;
            // A demoted voter rejoins under a new id, and keeps its data.
            let is_demoted = member.voter_id.take_if(|_| *role == MemberRole::Replica).is_some();
            if std::mem::replace(&mut member.role, *role) == *role && !is_demoted {
                return Ok(None);
            }
            if is_demoted {
                member.join_index = get_next_position(node).index;
            }
            if !next.has_quorum(|id, _| is_responsive(node, id)) {
                return Err(AdminError::WouldLoseMajority(name.clone()));
            }
        }
        MemberChange::Remove { name } => {
            if next.members.remove(name).is_none() {
                let is_removed = next.removed_names.contains(name);
                return if is_removed { Ok(None) } else { Err(AdminError::UnknownMember(name.clone())) };
            }
            if !next.has_quorum(|id, _| is_responsive(node, id)) {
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
