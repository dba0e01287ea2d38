//! A node's view of the cluster, for its caller and for operators.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::Role;
use curlew_types::{Epoch, LogIndex, Term};

use crate::api::Status;
use crate::applier::CheckpointNeed;
use crate::cluster_match::{explain_cluster_ambiguity, is_cluster_gone};
use crate::membership::{History, MemberRole};
use crate::message::Condition;
use crate::node::Node;
use crate::peers::join_names;
use crate::recovery::ProbeRound;
use crate::seal::{KeptFiles, Seal};
use crate::sealing::{find_serving_membership, is_forming_beside_leader};
use crate::trust::list_blocking_peers;
use crate::voting::find_later_commit;

const RECOVER_COMMAND: &str = "curlew recover --accept-data-loss";
/// How long members may take to answer a node that has just started or learned of them. It includes connecting.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn build_status(node: &Node) -> Status {
    let Node { context, group, leadership, .. } = node;
    let has_data = node.get_own_history().is_some();
    let may_serve = !has_data || node.unconfirmed_cluster_reason.is_none();
    let is_ambiguous = !has_data && explain_cluster_ambiguity(context).is_some();
    let membership = if is_ambiguous { Arc::default() } else { Arc::clone(context.peers.get_newest()) };
    let cluster_id = membership.find_cluster_id(&context.config.name);
    Status {
        cluster_id: if may_serve { cluster_id } else { Some(context.sender.boot_id) },
        data_epoch: node.get_own_history().map(|history| Epoch(history.epoch)),
        has_seal: node.seal.is_sealed(),
        role: get_role(node),
        leader: node.get_leader_name(),
        term: Term(group.get_term()),
        membership,
        commit_index: LogIndex(group.get_commit_index()),
        leader_commit_index: LogIndex(node.freshness.get_leader_commit_index().max(group.get_commit_index())),
        durable_index: LogIndex(group.get_durable_index()),
        has_majority: may_serve && node.has_majority(),
        is_settled: node.is_settled(),
        is_removed: is_removed(node),
        not_ready_reason: explain_not_ready(node),
        writable: leadership.as_ref().filter(|_| may_serve).and_then(|leader| leader.get_writable(group)),
    }
}

fn get_role(node: &Node) -> Role {
    match node.trust.get_condition() {
        _ if is_removed(node) => Role::Uninitialized,
        _ if find_blocking_seal(node).is_some() => Role::Sealed,
        Condition::Empty if !is_listed(node) || is_cluster_gone(&node.context) => Role::Uninitialized,
        _ if !node.may_vote() => Role::Recovering,
        _ if node.group.is_leader() => Role::Leader,
        _ if !node.group.is_follower() => Role::Candidate,
        _ if node.group.get_membership().has_vote(node.context.sender.id) => Role::Follower,
        _ if node.is_settled_replica() => Role::Replica,
        _ => Role::Learner,
    }
}

fn is_listed(Node { context, .. }: &Node) -> bool {
    context.peers.get_newest().members.contains_key(&context.config.name)
}

fn is_removed(node: &Node) -> bool {
    let (name, removed_names) = (&node.context.config.name, &node.context.peers.get_newest().removed_names);
    // A recovery may have lost the removal.
    let is_restored = || {
        node.seal.is_sealed()
            && find_serving_membership(node).is_some_and(|serving| serving.members.contains_key(name))
    };
    !node.trust.get_condition().has_valid_id() && removed_names.contains(name) && !is_restored()
}

/// Returns the seal, unless this node is already entering its successor.
fn find_blocking_seal(node: &Node) -> Option<&Seal> {
    let (seal, newest) = (node.seal.get_seal()?, node.context.peers.get_newest());
    let is_abandoned = find_serving_membership(node).is_some_and(|serving| serving.history != newest.history);
    (is_abandoned || !node.seal.may_enter(newest) || !is_listed(node)).then_some(seal)
}

pub(crate) fn explain_not_ready(node: &Node) -> Option<String> {
    let (context, damage) = (&node.context, node.trust.get_damage());
    let (name, newest) = (&context.config.name, context.peers.get_newest());
    let explain_cluster = node
        .get_own_history()
        .map_or_else(|| explain_cluster_ambiguity(context), |_| node.unconfirmed_cluster_reason.clone());
    let add_majority = |reason: &str| format!("{reason}; {}", explain_missing_majority(node));
    Some(match node.trust.get_condition() {
        _ if is_removed(node) => "this node was removed from the cluster".to_owned(),
        _ if let Some(reason) = explain_cluster => reason,
        _ if let Some(seal) = find_blocking_seal(node) => explain_seal(node, seal),
        _ if damage.is_forked && !node.seal.is_sealed() => format!(
            "its log contradicts the cluster's, because a disk was rolled back; it may hold acknowledged writes \
             that the cluster lacks; `curlew member readmit {name}` keeps its files, and lets it rejoin"
        ),
        _ if !node.seal.is_sealed() && is_forming_beside_leader(node) => format!(
            "its forced recovery has not finished, and the previous epoch has a leader; to give the recovery up, \
             run `curlew member readmit {name}`"
        ),
        _ if node.writes.is_disk_full() => "the disk is full".to_owned(),
        _ if let KeptFiles::Failed(_) | KeptFiles::Requested { has_failed: true } = node.seal.get_kept_files() => {
            "it could not keep its data before it rejoins, and tries again; without hard links its disk \
             needs space for a copy of that data, so free some, or save the data directory elsewhere and empty it"
                .to_owned()
        }
        _ if let Some(CheckpointNeed::Replacement { .. }) = node.applier.get_need() => {
            add_majority("fetching a checkpoint in place of its data, after a forced recovery")
        }
        _ if node.seal.is_sealed() => add_majority("joining a new epoch"),
        Condition::Empty if newest.is_empty() => {
            match node.list_silent_names(&node.collect_reports(Duration::ZERO)).join(", ").as_str() {
                "" => "waiting for `curlew init`".to_owned(),
                names => format!("waiting for `curlew init`, and for an answer from {names}"),
            }
        }
        Condition::Empty if !is_listed(node) => "waiting for `curlew member add`".to_owned(),
        Condition::Empty => add_majority("joining with an empty disk"),
        Condition::Damaged | Condition::Copied => add_majority(&format!("rejoining because {}", damage.reason)),
        _ if let Some(CheckpointNeed::CatchUp { min_index: 1.., .. }) = node.applier.get_need() => {
            "fetching a checkpoint from a peer".to_owned()
        }
        Condition::Quarantined => add_majority("checking the disk after a restart"),
        Condition::CatchingUp if !node.has_majority() => add_majority("catching up after a restart"),
        Condition::CatchingUp => "catching up with the leader after a restart".to_owned(),
        Condition::Trusted if newest.is_forming() => {
            let names = join_names(newest.members.keys().filter(|name| newest.awaits(name)));
            let advice = newest.forks.last().map_or("", |_| "; if one is lost, repeat `curlew recover`");
            format!("a new epoch is starting, and waits for {names} to catch up{advice}")
        }
        Condition::Trusted if !node.has_majority() => explain_missing_majority(node),
        Condition::Trusted if node.is_settled() => return None,
        Condition::Trusted => match newest.members.get(name).map(|member| member.role) {
            Some(MemberRole::Replica) => "catching up before it serves as a replica".to_owned(),
            _ => "catching up before it becomes a voter".to_owned(),
        },
    })
}

fn explain_seal(node: &Node, seal: &Seal) -> String {
    let (name, own) = (&node.context.config.name, node.get_own_history());
    let logged = node.group.get_log_end_membership();
    let is_other =
        |history: &&History| own.is_some_and(|own| own != **history) && !logged.contains_epoch(history.epoch);
    let cause = match seal.formed_histories.iter().rfind(is_other) {
        Some(history) => format!("a forced recovery started epoch {} without it", Epoch(history.epoch)),
        None if seal.successor.is_none() => {
            "lost members were serving with other writes when it restarted".to_owned()
        }
        None => "a forced recovery has begun".to_owned(),
    };
    let reason = format!(
        "sealed, because {cause}; `curlew member readmit {name}` keeps its files, and lets it rejoin"
    );
    let parent = logged.forks.last().map(|fork| fork.history);
    match find_serving_membership(node) {
        Some(serving) if node.has_unused_epoch() && parent == Some(serving.history) => {
            format!(
                "sealed, because its recovery has no write, and the members that it left out have served on with all its \
                 data; empty its data directory and start it again, or run `curlew member readmit {name}`, delete \
                 its node-gateway-*.json and restart it"
            )
        }
        Some(serving) if serving.members.contains_key(name) => reason,
        Some(_) => format!("{reason} after `curlew member add`, since the cluster no longer lists it"),
        None => format!("{reason} once it reaches a leader; if no epoch has one, run `{RECOVER_COMMAND}`"),
    }
}

fn explain_missing_majority(node: &Node) -> String {
    let (peers, reports) = (&node.context.peers, node.collect_reports(Duration::ZERO));
    let blocking_names = join_names(list_blocking_peers(&node.context, &reports));
    let foreign = peers.get_recent_reports().filter(|(_, report)| peers.is_foreign(report));
    let members = &peers.get_newest().members;
    let foreign_names = join_names(foreign.map(|(name, _)| name).filter(|name| members.contains_key(*name)));
    let (silent_names, round) = (node.list_silent_names(&reports), ProbeRound::new(&reports, peers));
    match round.choose_bootstrap_node(None) {
        _ if !blocking_names.is_empty() => format!(
            "no answer from {blocking_names}, which --peers lists and this node's membership lacks, so its disk may \
             be old; start them, or take them out of --peers if they were never members"
        ),
        _ if round.has_working_epoch() => match find_later_commit(node, node.group.get_log().get_last()) {
            Some(peer) => format!("waiting for a leader with the entries that {peer} reports as committed"),
            None => "waiting for a leader".to_owned(),
        },
        _ if let Err(error) = round.check_readability() => error.to_string(),
        _ if !foreign_names.is_empty() => format!(
            "no intact majority is reachable, and another cluster's data is on {foreign_names}; \
             give each node its own data directory, or empty those of the cluster that is not needed"
        ),
        _ if !silent_names.is_empty() && peers.get_newest_age() < FIRST_ANSWER_TIMEOUT => {
            format!("waiting for a leader, with no answer from {} yet", silent_names.join(", "))
        }
        _ if !silent_names.is_empty() => format!(
            "no intact majority is reachable, with no answer from {}; \
             if they are lost for good, run `{RECOVER_COMMAND} --lost {}`",
            silent_names.join(", "),
            silent_names.join(",")
        ),
        // The other members have yet to report that they know the new epoch.
        Ok(_) if peers.get_newest().is_forming() && peers.get_newest_age() < FIRST_ANSWER_TIMEOUT => {
            "waiting for the members of a new epoch".to_owned()
        }
        Ok(_) if round.has_complete_logs(peers.get_newest().history, true) => format!(
            "a majority runs on copied files, which may be old; if they are the latest files of every member, \
             add `--latest-copies` when you run `{RECOVER_COMMAND}`"
        ),
        Ok(_) => format!("a majority has lost data; run `{RECOVER_COMMAND}`"),
        Err(error) => error.to_string(),
    }
}
