//! How a history starts: at `init`, at a restore and at a forced recovery. Each needs an operator's command, since no
//! copy of a data directory can prove that it is recent.
//!
//! One node, the *bootstrap node*, stores a configuration in which it is the sole voter. The others join it
//! like any node with an empty disk. The history accepts no data until all that it awaits vote.
//!
//! After a restore that configuration is never in a log: a checkpoint with the backup's state covers it. The other
//! nodes are therefore behind the bootstrap node's log, and fetch that checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Epoch, LogIndex, NodeName, Term};
use rand::Rng;

use crate::applier::Activity;
use crate::cluster_match::is_cluster_gone;
use crate::context::Context;
use crate::error::AdminError;
use crate::group::GroupState;
use crate::kept_files::keep_abandoned_files;
use crate::membership::{AppliedState, Fork, History, LogPosition, Member, MemberRole, Membership, NO_ID};
use crate::message::{Condition, RecoveryPlan, WireEntry};
use crate::node::Node;
use crate::peers::{DISCOVERY_DURATION, Reports};
use crate::rejoin::adopt_id;

/// How long a request to create the cluster stays valid. Its sender repeats it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a restore waits for a concurrent one to give up.
const COMPETITOR_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Bootstrap {
    /// When a request to create the cluster arrived.
    requested_at: Option<Duration>,
    /// When a restore on this node began to ask the others.
    restore_started_at: Option<Duration>,
}

/// Returns the nodes that must still answer, or why no cluster may be created. `--peers` may predate a
/// growth, so the members of a cluster that lists a configured peer must be empty too.
pub(crate) fn check_initialization(
    context: &Context,
    reports: &Reports,
) -> Result<Vec<NodeName>, AdminError> {
    let (peers, members) = (&context.config.peers, &context.peers.get_newest().members);
    let lists_peer = peers.keys().any(|name| members.contains_key(name));
    let names: BTreeSet<_> = peers.keys().chain(members.keys().filter(|_| lists_peer)).collect();
    for (name, report) in reports.iter().filter(|(name, _)| names.contains(name)) {
        if report.condition != Condition::Empty {
            return Err(AdminError::AlreadyInitialized(name.clone()));
        } else if peers.contains_key(name) && !report.configured_names.iter().eq(peers.keys()) {
            return Err(AdminError::PeerListMismatch(name.clone()));
        }
    }
    if context.run_time < DISCOVERY_DURATION {
        return Err(AdminError::Discovering);
    }
    Ok(names.into_iter().filter(|name| !reports.contains_key(*name)).cloned().collect())
}

/// Returns the first other node that is about to create a cluster.
fn find_competitor<'a>(context: &'a Context, reports: &Reports) -> Option<&'a NodeName> {
    context.config.peers.keys().find(|name| reports.get(*name).is_some_and(|peer| peer.is_creating_cluster))
}

/// Makes `membership` the first entry of its history, at `position`, with a new id of this node as the sole voter.
fn assign_first_voter(
    context: &mut Context,
    membership: &mut Membership,
    position: LogPosition,
    is_awaited: impl Fn(&NodeName) -> bool,
) {
    membership.position = position;
    let promoted_names = membership.list_standby_replicas(&is_awaited);
    for (name, member) in &mut membership.members {
        let role = if promoted_names.contains(name) { MemberRole::Voter } else { member.role };
        *member = Member { role, ..Member::new(member.address.clone(), position.index) };
        if *name == context.config.name {
            member.voter_id = Some(context.draw_raft_id());
        } else {
            member.is_awaited = is_awaited(name);
        }
    }
}

/// Returns the first entry of a new cluster, which awaits all of `--peers`.
fn draw_first_membership(context: &mut Context, term: u64) -> Membership {
    let cluster_id = context.rng.random();
    let epoch = Epoch::from_random(cluster_id, context.rng.random()).0;
    let peers = context.config.peers.clone().into_iter();
    let members = peers.map(|(name, address)| (name, Member::new(address, 0))).collect();
    let history = History { cluster_id, recovery_count: 0, epoch };
    let mut membership = Membership { history, members, ..Membership::default() };
    assign_first_voter(context, &mut membership, LogPosition { term, index: 1 }, |_| true);
    membership
}

/// Becomes the sole voter of `membership`, and appends that unless the checkpoint covers it.
fn start_history(node: &mut Node, membership: Arc<Membership>) {
    let LogPosition { term, index } = membership.position;
    if index > node.group.get_log().get_last_index() {
        let entry = WireEntry { term, is_membership: true, data: membership.encode() };
        node.group.get_log_mut().put(index, entry);
        node.writes.mark_unwritten(index);
    }
    let (id, _) = membership.get_voters().next().expect("this node is the voter");
    node.group.restart(GroupState { id, term, vote: NO_ID, commit_index: index }, Arc::clone(&membership));
    node.context.peers.set_newest(&membership);
    adopt_id(node, &membership);
}

/// Starts the epoch of `plan`, if this node is still sealed for it and has the log for which it was chosen.
pub(crate) fn start_recovered_epoch(node: &mut Node, plan: RecoveryPlan) {
    let log_end = (node.group.get_log_end_membership().history, node.group.get_log().get_last());
    let is_chosen = node.seal.get_successor() == Some(plan.history.epoch) && log_end == plan.log_end;
    if !is_chosen || !keep_abandoned_files(node, None) {
        return;
    }
    let last_seq = node.find_last_seq();
    let Node { context, group, .. } = node;
    let (logged, last) = (group.get_log_end_membership(), group.get_log().get_last());
    context.peers.forget_foreign_reports();
    // The recovery commits the whole log. Its last configuration may have been acknowledged, although no node has
    // recorded that it committed. With members missing, this node's removal is dropped, since it may be the only one left.
    let (newest, name) = (context.peers.get_newest(), &context.config.name);
    let awaits_every_member = logged.members.keys().all(|member| plan.awaited_names.contains(member));
    let is_log_ahead = logged.history == newest.history
        && logged.position > newest.position
        && (logged.members.contains_key(name) || !plan.may_lose_records || awaits_every_member);
    let mut membership = Membership::clone(if is_log_ahead { logged } else { newest });
    // A removed bootstrap node stays in `removed_names`, so a leader removes it again once the others vote.
    membership.members.entry(name.clone()).or_insert(Member::new(context.config.peers[name].clone(), 0));
    (membership.history, membership.retired_epochs) = (plan.history, plan.retired_epochs);
    membership.formed_histories = plan.formed_histories;
    membership.may_have_lost_records = plan.may_lose_records;
    membership.outgoing_voters.clear();
    membership.forks = [&logged.forks[..], &[Fork { history: logged.history, last, last_seq }]].concat();
    tracing::warn!(last_index = last.index, "forced recovery: starting a new epoch from this node's log");
    let position = LogPosition { term: plan.term, index: last.index + 1 };
    assign_first_voter(context, &mut membership, position, |name| plan.awaited_names.contains(name));
    node.first_unconfirmed_seq =
        group.get_log().find_first_seq_after(group.get_commit_index(), context.config.read_seq_range);
    start_history(node, Arc::new(membership));
}

impl Bootstrap {
    /// A node announces this, and then asks every other, so of two that would create a cluster one sees the other.
    pub fn is_creating_cluster(&self) -> bool {
        self.requested_at.is_some() || self.restore_started_at.is_some()
    }

    pub fn request_initialization(&mut self, context: &mut Context) {
        self.requested_at.get_or_insert(context.now);
        context.probe_now();
    }

    pub fn maintain_initialization(&mut self, node: &mut Node) {
        self.requested_at.take_if(|arrived_at| node.context.now >= *arrived_at + REQUEST_TIMEOUT);
        if let Some(reports) = self.requested_at.map(|arrived_at| node.collect_reports(arrived_at))
            && check_initialization(&node.context, &reports).is_ok_and(|silent_names| silent_names.is_empty())
            && find_competitor(&node.context, &reports).is_none()
        {
            *self = Self::default();
            let membership = draw_first_membership(&mut node.context, 1);
            start_history(node, Arc::new(membership));
        }
    }

    /// See [`crate::Consensus::begin_restore`].
    pub fn begin_restore(&mut self, node: &mut Node, backup_term: Term) -> Result<AppliedState, AdminError> {
        if self.restore_started_at.is_none() {
            node.context.probe_now();
        }
        let result = check_restore(node, *self.restore_started_at.get_or_insert(node.context.now));
        self.restore_started_at.take_if(|_| !matches!(result, Ok(()) | Err(AdminError::Discovering)));
        result?;
        node.applier.set_activity(Activity::Installing);
        // A batch's id holds its term, and must differ from that of the backup's last batch.
        let membership = Arc::new(draw_first_membership(&mut node.context, backup_term.0 + 1));
        Ok(AppliedState { index: LogIndex(1), term: Term(backup_term.0 + 1), membership })
    }

    /// See [`crate::Consensus::finish_restore`].
    pub fn finish_restore(&mut self, node: &mut Node, state: &AppliedState) {
        assert!(self.restore_started_at.take().is_some(), "finish_restore must follow begin_restore");
        node.restart_log_after(state);
        start_history(node, Arc::clone(&state.membership));
    }
}

fn check_restore(node: &Node, started_at: Duration) -> Result<(), AdminError> {
    let (context @ Context { config, .. }, mut reports) =
        (&node.context, node.collect_reports(Duration::ZERO));
    if let Some(own) =
        reports.get_mut(&config.name).filter(|_| node.trust.get_damage().is_restore_interrupted)
    {
        (own.condition, own.configured_names) = (Condition::Empty, config.peers.keys().cloned().collect());
    }
    let mut silent_names = check_initialization(context, &reports)?;
    // A restore may leave out machines that are gone, which a restart of this node would forget too.
    silent_names.retain(|name| config.peers.contains_key(name) || !is_cluster_gone(context));
    match find_competitor(context, &reports) {
        _ if !silent_names.is_empty() => Err(AdminError::NotAnswering(silent_names.join(", "))),
        // Of two concurrent restores, that of the later name gives up.
        Some(name) if *name < config.name || context.now >= started_at + COMPETITOR_TIMEOUT => {
            Err(AdminError::AlreadyInitialized(name.clone()))
        }
        // An earlier answer may precede a competitor's start. It is replaced or expires soon.
        None if node.collect_reports(started_at).len() == reports.len() => Ok(()),
        _ => Err(AdminError::Discovering),
    }
}
