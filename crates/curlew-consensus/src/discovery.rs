//! Probes the peers, answers their probes, and learns from their reports.

use std::sync::Arc;
use std::time::Duration;

use curlew_types::NodeName;

use crate::api::Output;
use crate::majority_proof;
use crate::message::{Body, Condition, Probe, Report, Sender};
use crate::node::Node;
use crate::peers::{SETTLED_PROBE_INTERVAL, UNSETTLED_PROBE_INTERVAL};
use crate::sealing::observe_epochs;
use crate::trust::Damage;

pub(crate) fn probe_peers(node: &mut Node, has_operation: bool) {
    let interval = if majority_proof::needs_probes(node) {
        UNSETTLED_PROBE_INTERVAL.min(majority_proof::compute_renewal_interval(node))
    } else if !has_operation && node.is_settled() && node.has_majority() {
        SETTLED_PROBE_INTERVAL
    } else {
        UNSETTLED_PROBE_INTERVAL
    };
    let context = &mut node.context;
    for name in context.peers.poll_probes(interval) {
        let address = context.config.peers[&context.config.name].clone();
        let membership_key = context.peers.get_newest().get_key();
        context.send(&name, Body::Probe(Probe { sent_at: context.now, address, membership_key }));
    }
}

/// Completes this node's `report` with what concerns the prober, and sends it.
pub(crate) fn answer_probe(node: &mut Node, from: &NodeName, sender: Sender, probe: Probe, report: Report) {
    let context = &mut node.context;
    if !context.peers.admit_prober(&context.config, from, probe.address) {
        return;
    }
    context.outputs.extend(context.peers.poll_addresses(&context.config).map(Output::Peers));
    let (newest, knows_boot) = (context.peers.get_newest(), context.peers.is_running_boot(from, sender));
    let report = Report {
        to_boot_id: sender.boot_id,
        probe_sent_at: probe.sent_at,
        membership: (probe.membership_key != newest.get_key()).then(|| Arc::clone(newest)),
        knows_boot,
        remembered_sync_count: Some(sender.id).zip(context.peers.find_earlier_sync_count(from, sender)),
        ..report
    };
    context.send(from, Body::Report(Box::new(report)));
    if !knows_boot && context.peers.poll_reply_probe() {
        context.probe_now();
    }
}

pub(crate) fn handle_report(node: &mut Node, from: &NodeName, sender: Sender, report: &Report) {
    let (own, is_new_boot) = (node.context.sender, !node.context.peers.is_running_boot(from, sender));
    if report.to_boot_id != own.boot_id || !node.context.peers.insert_report(from, sender, report) {
        return;
    }
    if is_new_boot {
        node.paths.clear_pings(from);
    }
    node.paths.record_probe(from, node.context.now.saturating_sub(report.probe_sent_at));
    observe_epochs(node, report);
    // An empty node forgets a history that no node with data reports any more. It could otherwise
    // wait forever to join one whose bootstrap node is lost, while another history waits for it.
    let has_data = |report: &Report| report.condition != Condition::Empty;
    if node.trust.get_condition() == Condition::Empty
        && !node.context.peers.is_reported(node.context.peers.get_newest().history, has_data)
        && ((has_data(report) && report.membership.is_some())
            || node.list_silent_names(&node.collect_reports(Duration::ZERO)).is_empty())
    {
        node.context.peers.set_newest(&Arc::default());
        node.seal.replace_seal(node.context.now, None);
    }
    let is_given_up = report.has_unused_epoch && report.seal.is_some();
    if let Some(membership) = report.membership.as_ref().filter(|_| has_data(report) && !is_given_up) {
        node.learn_membership(membership);
    }
    let (history, position) = report.membership_key;
    // A removed voter may be the only node left that knows that its removal committed.
    if has_data(report) && !node.group.is_leader() && history == node.group.get_log_end_membership().history {
        node.group.commit_through(position);
        node.observe_group();
    }
    let is_intact = !matches!(node.trust.get_condition(), Condition::Empty | Condition::Damaged);
    let count = own.boot_sync_count;
    if let Some((_, expected)) =
        report.remembered_sync_count.filter(|&(id, expected)| is_intact && id == own.id && expected > count)
    {
        let reason = format!("its disk is old: it records {count} syncs, but {from} remembers {expected}");
        node.distrust_id(Damage { reason, ..Damage::default() });
    }
    node.context.peers.record_sync_count(from, sender);
    majority_proof::renew_from_probes(node);
    node.context.needs_maintenance = true;
}
