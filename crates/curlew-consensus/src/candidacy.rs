//! Estimates how fast the cluster would be under this node's leadership.

use std::time::Duration;

use curlew_paths::{Delay, Penalty};
use curlew_types::NodeName;

use crate::context::Context;
use crate::group::RaftGroup;
use crate::membership::RaftId;
use crate::message::Estimate;
use crate::paths::Paths;
use crate::placement::UNREACHABLE_DELAY;

/// A member counts as near clients if it served some within this time of the last member that did.
const CLIENT_ACTIVITY_DURATION: Duration = Duration::from_secs(60);
/// The base duration for which a node that was slow as the leader is assumed to be as slow again.
const PENALTY_DURATION: Duration = Duration::from_secs(10);

/// All times are `run_time`.
#[derive(Default)]
pub(crate) struct Candidacy {
    clients_served_at: Option<Duration>,
    penalty: Penalty,
}

impl Candidacy {
    pub fn record_clients(&mut self, run_time: Duration) {
        self.clients_served_at = Some(run_time);
    }

    /// See [`crate::message::Report::client_idle_time`].
    pub fn get_client_idle_time(&self, run_time: Duration) -> Option<Duration> {
        self.clients_served_at.map(|served_at| run_time - served_at)
    }

    /// Notes that this node was deposed, or hands over because its `quorum_delay` is too long.
    pub fn record_failed_leadership(&mut self, run_time: Duration, quorum_delay: Duration) {
        self.penalty.record_delay(run_time, quorum_delay, PENALTY_DURATION);
    }

    /// Ends a penalty, because this node has the leader's load again.
    pub fn record_leadership(&mut self, run_time: Duration) {
        self.penalty.record_retry(run_time);
    }

    /// `is_connected` tells whether this node exchanges heartbeats with an id.
    pub fn compute_estimate(
        &self,
        context: &Context,
        paths: &Paths,
        group: &RaftGroup,
        is_connected: impl Fn(RaftId) -> bool,
    ) -> Estimate {
        let membership = group.get_membership();
        let (run_time, own_name) = (context.run_time, &context.config.name);
        let std::cmp::Reverse(delay) = membership.compute_quorum_value(|id, name| {
            let delay = match name == own_name {
                true => Some(Duration::ZERO),
                // A voter that is catching up cannot elect a successor. A leader counts it, because its report
                // may be older than its estimate.
                false => (paths.compute_delay(run_time, name))
                    .filter(|_| group.is_leader() || context.peers.is_voting(id, name)),
            };
            std::cmp::Reverse(delay.unwrap_or(UNREACHABLE_DELAY))
        });
        // A gateway streams from a node near it, so the nodes that serve clients stand for the gateways.
        let reports =
            context.peers.get_recent_reports().filter(|(_, report)| membership.contains_id(report.id));
        let idle_times = reports.map(|(name, report)| (name, report.client_idle_time));
        let least_idle_time =
            idle_times.clone().filter_map(|(_, time)| time).chain(self.get_client_idle_time(run_time)).min();
        let is_near_clients = |&(name, idle_time): &(&NodeName, Option<Duration>)| match least_idle_time {
            Some(least) => idle_time.is_some_and(|time| time - least <= CLIENT_ACTIVITY_DURATION),
            None => membership.get_voters().any(|(_, voter)| voter == name),
        };
        let distances = idle_times.filter(is_near_clients).filter_map(|(name, _)| paths.get_distance(name));
        let penalized_delay = self.penalty.adjust_delay(run_time, Delay { low: delay, high: delay }).high;
        // A leader's heartbeats reach a member whose probes are late too.
        let reachable_mask = membership.compute_mask(|name, member| {
            let mut ids = member.voter_id.into_iter().chain(member.learner_id);
            name == own_name || paths.get_distance(name).is_some() || ids.any(&is_connected)
        });
        Estimate {
            reachable_mask: Some(reachable_mask),
            quorum_delay: if group.is_leader() { delay } else { penalized_delay },
            client_distance: distances.max().unwrap_or_default(),
            priority: context.config.leader_priority,
            is_on_probation: self.penalty.is_on_probation(run_time),
        }
    }
}
