//! Keeps a node's proof of a majority from expiring on long links.
//!
//! A proof holds for [`MAJORITY_TIMEOUT_MS`] from its request, whatever the round trip. The leader's is two round trips
//! old when a follower gets it. If that is late, the follower proves the majority with its own probes, which take one.

use std::cmp::Reverse;
use std::time::Duration;

use curlew_types::limits::MAJORITY_TIMEOUT_MS;

use crate::membership::NO_ID;
use crate::node::Node;

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(1);
/// The requests in the time that a proof has left on arrival. Timers and round trips vary.
const RENEWAL_COUNT: u32 = 3;

/// Returns whether this follower's proof may come to depend on its probes.
pub(crate) fn needs_probes(node: &Node) -> bool {
    !node.group.is_leader() && (node.group.get_leader_id() == NO_ID || node.freshness.is_leader_proof_late())
}

/// Returns the longest interval between heartbeats, or between such probes, at which the next proof arrives in time.
/// It is `Duration::MAX` if none would.
pub(crate) fn compute_renewal_interval(node: &Node) -> Duration {
    let Reverse(distance) = node.context.peers.get_newest().compute_quorum_value(|id, name| {
        let own_distance = (id == node.context.sender.id).then_some(Duration::ZERO);
        Reverse(own_distance.or(node.paths.get_distance(name)).unwrap_or(Duration::MAX))
    });
    match Duration::from_millis(MAJORITY_TIMEOUT_MS).checked_sub(distance) {
        Some(remaining) if remaining >= MIN_RENEWAL_INTERVAL => {
            (remaining / RENEWAL_COUNT).max(MIN_RENEWAL_INTERVAL)
        }
        _ => Duration::MAX,
    }
}

/// Takes the time of the latest probes that a majority has answered in this node's term as its proof.
pub(crate) fn renew_from_probes(node: &mut Node) {
    let (context, term) = (&node.context, node.group.get_term());
    if !node.freshness.may_count_probes(context.now, term) || !node.is_settled() {
        return;
    }
    let probed_at = context.peers.get_newest().compute_quorum_value(|id, name| {
        if id == context.sender.id {
            return Some(context.now);
        }
        let (_, report) = context.peers.get_recent_reports().find(|(other, _)| *other == name)?;
        let is_following = report.id == id && report.term == term && report.is_acknowledging();
        is_following.then_some(report.probe_sent_at.min(context.now))
    });
    node.freshness.record_progress(probed_at, 0);
}
