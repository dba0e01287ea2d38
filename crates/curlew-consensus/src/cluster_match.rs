//! Decides from `--peers` and the peers' reports which cluster a node is meant for. Several may share its secret.

use std::time::Duration;

use curlew_types::NodeName;

use crate::context::Context;
use crate::membership::Membership;
use crate::message::{Condition, Report};
use crate::peers::{DISCOVERY_DURATION, NON_MEMBER_TIMEOUT, join_names};

/// Returns how many names in `--peers` answer with data of the cluster `cluster_id`.
fn count_cluster_peers(Context { config, peers, .. }: &Context, cluster_id: u64) -> usize {
    (peers.get_recent_reports())
        .filter(|(name, report)| config.peers.contains_key(*name) && report.condition != Condition::Empty)
        .filter(|(_, report)| report.membership_key.0.cluster_id == cluster_id)
        .count()
}

/// Returns the cluster of a peer in `--peers`, if that is another cluster and lists this node.
fn find_listing_cluster(context: &Context, (name, report): (&NodeName, &Report)) -> Option<u64> {
    let cluster_id = report.membership.as_ref()?.find_cluster_id(&context.config.name)?;
    (context.peers.is_foreign(report) && context.config.peers.contains_key(name)).then_some(cluster_id)
}

/// Returns whether a node without a cluster turns from the one that it follows to that of `other`.
pub(crate) fn is_preferred_cluster(context: &Context, other: &Membership) -> bool {
    let get_rank = |membership: &Membership| {
        let member = membership.members.get(&context.config.name)?;
        Some((member.is_awaited, count_cluster_peers(context, membership.history.cluster_id)))
    };
    get_rank(other) > get_rank(context.peers.get_newest())
}

/// Returns whether all of `--peers` answer, and only removed nodes have lately answered with data of the known cluster.
pub(crate) fn is_cluster_gone(Context { config, peers, now, .. }: &Context) -> bool {
    let is_answering = |name| peers.get_recent_reports().any(|(other, _)| other == name);
    config.peers.keys().all(|name| *name == config.name || is_answering(name))
        && peers.get_reports_since(now.saturating_sub(NON_MEMBER_TIMEOUT)).all(|(name, report)| {
            let is_removed =
                peers.get_newest().removed_names.contains(name) && !report.condition.has_valid_id();
            report.condition == Condition::Empty || peers.is_foreign(report) || is_removed
        })
}

/// Returns why `--peers` may be meant for another cluster than the node's data. A peer's last report counts however
/// old it is.
pub(crate) fn explain_unconfirmed_cluster(context: &Context) -> Option<String> {
    let Context { config, peers, .. } = context;
    let reports = peers.get_reports_since(Duration::ZERO);
    let cluster_ids = reports.clone().filter_map(|peer| find_listing_cluster(context, peer));
    let has_most_peers =
        |id| 2 * cluster_ids.clone().filter(|other| *other == id).count() > config.peers.len();
    if let Some((peer, _)) =
        reports.clone().find(|peer| find_listing_cluster(context, *peer).is_some_and(has_most_peers))
    {
        return Some(format!(
            "its data directory is of another cluster than {peer} in --peers; correct --peers, \
             or empty the data directory to make it join"
        ));
    }
    let has_answered =
        |name| reports.clone().any(|(other, report)| other == name && !peers.is_foreign(report));
    let is_listed = |name| !config.has_foreign_settings && peers.get_newest().has_had_name(name);
    let is_confirmed = |name| name == &config.name || is_listed(name) || has_answered(name);
    let names = config.peers.keys().filter(|name| !is_confirmed(*name));
    (!peers.get_newest().is_empty() && 2 * names.clone().count() >= config.peers.len()).then(|| {
        if config.has_foreign_settings {
            return format!(
                "its data directory last served with another secret and other addresses, and no answer from {} confirms \
                 its cluster; start them, or if the directory is the right one, delete its node-settings.json and restart",
                join_names(names)
            );
        }
        format!(
            "no answer from {}, which --peers lists and this node's membership lacks, confirms its cluster, so its \
             data directory may be old or another cluster's; start them, correct --peers, or empty the directory",
            join_names(names)
        )
    })
}

/// Returns why a node without data does not join the cluster that it follows, which lists it. Another
/// cluster may list it too, and `--peers` tells which one it is meant for.
pub(crate) fn explain_cluster_ambiguity(context: &Context) -> Option<String> {
    let (config, newest) = (&context.config, context.peers.get_newest());
    if newest.members.get(&config.name)?.is_awaited {
        return None;
    }
    let is_known_peer = |name| name != &config.name && newest.has_had_name(name);
    if config.peers.len() > 1 && !config.peers.keys().any(is_known_peer) {
        let reason = "a cluster lists this node, but none of the other nodes in --peers; add one of its members to \
                      --peers, or remove this node from that cluster";
        return Some(reason.to_owned());
    }
    let peer_count = count_cluster_peers(context, newest.history.cluster_id);
    let is_competitor = |cluster_id| count_cluster_peers(context, cluster_id) >= peer_count;
    let mut reports = context.peers.get_recent_reports();
    if let Some((name, _)) =
        reports.find(|peer| find_listing_cluster(context, *peer).is_some_and(is_competitor))
    {
        return Some(format!(
            "two clusters list this node, and {name} in --peers is of the other one; correct --peers, or stop \
             the nodes of the cluster that is not needed"
        ));
    }
    (context.run_time < DISCOVERY_DURATION && 2 * (peer_count + 1) <= config.peers.len())
        .then(|| "waiting for more of --peers to answer before it joins a cluster".to_owned())
}
