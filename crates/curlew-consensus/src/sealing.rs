//! When a node seals itself, and when its seal ends. See [`crate::seal`].

use std::sync::Arc;

use crate::membership::Membership;
use crate::message::{Condition, Report};
use crate::node::Node;
use crate::seal::Seal;

/// Returns whether `epoch` is this node's own, or is retired by it.
fn is_in_lineage(node: &Node, epoch: u64) -> bool {
    let identity = node.trust.get_identity();
    node.group.get_log_end_membership().contains_epoch(epoch)
        || identity.is_some_and(|own| own.history.epoch == epoch || own.retired_epochs.contains(&epoch))
}

/// Returns the seal that holds every epoch which this node knows of.
fn build_seal(node: &Node) -> Seal {
    let mut seal = node.seal.get_seal().cloned().unwrap_or_default();
    if let Some(identity) = node.trust.get_identity() {
        seal.known_epochs.extend(identity.retired_epochs.iter().chain([&identity.history.epoch]));
    }
    seal.known_epochs.extend(node.group.get_log_end_membership().list_epochs());
    seal.record_if_formed(node.group.get_membership());
    let newest = node.context.peers.get_newest();
    seal.record_if_formed(newest);
    if node.seal.is_sealed() && node.has_unused_epoch() {
        seal.formed_histories.remove(&node.group.get_log_end_membership().history);
    }
    // A recovery retires that epoch too, so it must ask those members. Only a node without data may know of them.
    if newest.is_formed() && node.get_own_history().is_none() {
        seal.member_names.extend(newest.members.keys().cloned());
    }
    seal
}

/// Seals this node, if it is not sealed, and applies `change` to the seal.
pub(crate) fn update_seal(node: &mut Node, change: impl FnOnce(&mut Seal)) {
    let mut seal = build_seal(node);
    change(&mut seal);
    if !node.seal.is_sealed() {
        tracing::warn!("this node is sealed by a forced recovery, and neither votes nor serves");
        node.seal.set_contested(node.has_majority());
    }
    replace_seal(node, Some(seal));
}

/// Seals this node, and allows it into `epoch`.
pub(crate) fn set_successor(node: &mut Node, epoch: u64) {
    update_seal(node, |seal| {
        seal.successor = Some(epoch);
        seal.known_epochs.insert(epoch);
    });
}

/// Like [`set_successor`], for an operator's command. That also confirms the cluster of the data directory.
pub(crate) fn admit_to_epoch(node: &mut Node, epoch: u64) {
    node.context.config.has_foreign_settings = false;
    set_successor(node, epoch);
}

fn replace_seal(node: &mut Node, seal: Option<Seal>) {
    if node.seal.replace_seal(node.context.now, seal) {
        let followed = node.context.peers.get_newest().history;
        let is_successor = node.seal.get_successor() == Some(followed.epoch);
        if node.get_own_history().is_some_and(|own| own != followed) && !is_successor {
            node.context.peers.set_newest(node.group.get_membership());
        }
        node.stop_participating();
        node.context.probe_now();
    }
}

/// Returns whether the sender of `report` has given up its unused epoch, or will do so for this node's, which holds all its data.
fn is_yielding(node: &Node, report: &Report) -> bool {
    let holds_its_data = || {
        let (history, log) = (node.group.get_log_end_membership().history, node.group.get_log());
        let committed_index = node.group.get_commit_index();
        let fork =
            report.forks.last().filter(|fork| fork.history == history && fork.last.index <= committed_index);
        fork.is_some_and(|fork| log.contains(fork.last))
    };
    report.has_unused_epoch
        && report.membership_key.0 == report.log_end.0
        && (report.seal.is_some() || (holds_its_data() && node.build_report().has_served_past(&report.forks)))
}

/// Seals this node if `report` shows a formed epoch of its cluster that its own epoch has not retired.
pub(crate) fn observe_epochs(node: &mut Node, report: &Report) {
    let Some(own) = node.get_own_history() else { return };
    let reported = report.membership.as_deref().filter(|_| report.condition != Condition::Empty);
    let mut is_superseded = false;
    if let Some(reported) = reported
        && reported.history.cluster_id == own.cluster_id
        && reported.history != own
    {
        let retires_own = reported.contains_epoch(own.epoch);
        let is_awaited = retires_own && reported.awaits(&node.context.config.name);
        let is_latest = node.seal.get_successor().is_none_or(|successor| reported.contains_epoch(successor));
        let is_final = reported.is_formed() && !is_yielding(node, report);
        if is_final && (retires_own || !is_in_lineage(node, reported.history.epoch)) {
            update_seal(node, |seal| seal.record_if_formed(reported));
            is_superseded = true;
        } else if is_awaited && is_latest && node.writes.is_wal_abandoned() {
            // The epoch's command sealed this node, which has restarted without a WAL to store that in.
            set_successor(node, reported.history.epoch);
        }
    }
    let retired = reported.iter().flat_map(|reported| &reported.formed_histories);
    for history in report.seal.iter().flat_map(|seal| &seal.formed_histories).chain(retired) {
        if history.cluster_id == own.cluster_id && !is_in_lineage(node, history.epoch) {
            update_seal(node, |seal| seal.record_formed(*history));
            is_superseded = true;
        }
    }
    if is_superseded {
        let members = reported.iter().flat_map(|reported| reported.members.keys());
        let names = report.seal.iter().flat_map(|seal| &seal.member_names).chain(members);
        update_seal(node, |seal| seal.member_names.extend(names.cloned()));
    }
    let is_successor = report.forks.iter().any(|fork| fork.history == own);
    if is_successor && report.condition == Condition::Trusted && report.seal.is_none() {
        node.seal.set_contested(false);
    }
}

/// Seals a restarted node that no leader has confirmed, if an epoch that its own has retired was serving when it returned, with
/// writes that it lacks. Its recovery may have been abandoned. If that epoch `was_unused`, and the rival has seen it and goes on
/// serving, the seal counts it as never formed. Otherwise only an operator knows which side has the clients.
pub(crate) fn seal_beside_serving_rival(node: &mut Node, was_unused: bool) {
    let logged = Arc::clone(node.group.get_log_end_membership());
    let rival =
        node.context.peers.get_recent_reports().find(|(_, report)| report.has_served_past(&logged.forks));
    let Some((name, rival)) = rival else { return };
    tracing::warn!(
        "{name} was serving an epoch that this node's has retired, and holds writes that this node lacks"
    );
    let is_given_up = was_unused && rival.knows_boot && rival.seal.is_none();
    update_seal(node, |seal| {
        seal.formed_histories.retain(|history| !is_given_up || *history != logged.history)
    });
}

/// Ends the seal once this node is in its successor, unless that leaves a formed epoch unretired.
pub(crate) fn maintain_seal(node: &mut Node) {
    if let Some(seal) = node.seal.get_seal().filter(|_| !node.trust.get_damage().is_forked)
        && node.get_own_history().is_some_and(|own| seal.successor == Some(own.epoch))
        && seal.formed_histories.iter().all(|history| is_in_lineage(node, history.epoch))
    {
        replace_seal(node, None);
    }
}

/// Returns the configuration of a formed epoch that has a leader, and has retired all others that this node knows.
pub(crate) fn find_serving_membership(node: &Node) -> Option<&Arc<Membership>> {
    let newest = node.context.peers.get_newest();
    node.context.peers.get_recent_reports().filter(|(_, report)| report.is_leader).find_map(|(_, report)| {
        let membership = report.membership.as_ref().unwrap_or(newest);
        let is_known =
            membership.history == report.membership_key.0 && !node.context.peers.is_foreign(report);
        let is_latest = build_seal(node).is_covered_by(membership);
        (is_known && is_latest && membership.is_formed()).then_some(membership)
    })
}

/// Returns whether this node's epoch has not formed, and another one has a leader.
pub(crate) fn is_forming_beside_leader(node: &Node) -> bool {
    let newest = node.context.peers.get_newest();
    (node.get_own_history().filter(|own| newest.history != *own || newest.is_forming()))
        .is_some_and(|own| find_serving_membership(node).is_some_and(|serving| serving.history != own))
}
