//! What the other members report about themselves, and the cluster time and the size limit that follow from it.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::link::{MemberStatus, Role};
use curlew_state::SizeLimit;
use curlew_types::NodeName;
use curlew_types::limits::MAJORITY_TIMEOUT_MS;

use super::balancer::StreamLoad;
use crate::cluster_clock::{ClockOffset, RecentOffsets, choose_median, is_median_confirmed};
use crate::message::Now;
use crate::peer_message::MemberReport;

/// A member that has been silent for this long is unreachable.
const REPORT_LIFETIME: Duration = Duration::from_millis(MAJORITY_TIMEOUT_MS);
/// A confirmed estimate takes a peer's only if that is further ahead than this, which exceeds any rounding error.
/// Otherwise two nodes would raise each other's estimates without end.
const MAX_ESTIMATE_LAG_MS: u64 = 10;
/// For this long after its confirmation, an estimate may rest on delayed reports alone.
const SETTLING_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Members {
    reports: BTreeMap<NodeName, ReceivedReport>,
    clock: Option<ClockOffset>,
    /// Set if `clock` continues an estimate that more than one clock has supported.
    confirmation: Option<Confirmation>,
}

struct Confirmation {
    confirmed_at: Duration,
    /// The highest estimate since then.
    max_clock: ClockOffset,
}

struct ReceivedReport {
    report: MemberReport,
    received_at: Duration,
    offsets: RecentOffsets,
}

impl Members {
    /// Records a report. A node records its own too.
    pub fn insert(&mut self, now: Duration, name: NodeName, report: MemberReport) {
        let mut offsets = self.reports.remove(&name).map(|received| received.offsets).unwrap_or_default();
        offsets.push_offset(ClockOffset::new(report.wall_ms, now));
        self.reports.insert(name, ReceivedReport { report, received_at: now, offsets });
    }

    /// Forgets stale reports and estimates cluster time from the rest. Without a majority of
    /// reports the last estimate runs on. `committed_time_ms` is the time of the last applied record.
    pub fn update_clock(
        &mut self,
        now: Duration,
        members: &[MemberStatus],
        is_settled_voter: bool,
        committed_time_ms: u64,
    ) -> Option<ClockOffset> {
        self.reports.retain(|_, received| now.saturating_sub(received.received_at) < REPORT_LIFETIME);
        let voters = || members.iter().filter(|member| member.voter);
        let mut samples: Vec<_> =
            voters().filter_map(|voter| self.reports.get(&voter.name)?.offsets.get_least_delayed()).collect();
        // While an epoch starts, its founder is the only voter, and its clock may be the wrong one.
        let voter_count = voters().count().max(if is_settled_voter { 1 } else { 2 });
        // After a restart there is no estimate to outvote a slow clock with, but the last record's time is one.
        let committed = ClockOffset::new(committed_time_ms, now);
        let previous = self.clock.map_or(committed, |clock| clock.max(committed));
        let reports = || voters().filter_map(|voter| self.reports.get(&voter.name));
        let read_estimate = |received: &ReceivedReport| {
            Some(ClockOffset::new(received.report.confirmed_time_ms?, received.received_at))
        };
        let peer_estimate = reports().filter_map(read_estimate).max();
        let previous = if let Some(Confirmation { confirmed_at, max_clock }) = self.confirmation {
            // Delayed reports can have lowered this estimate. No delay raises a peer's.
            let max_time_ms = previous.to_time_ms(now).saturating_add(MAX_ESTIMATE_LAG_MS);
            let estimate =
                peer_estimate.filter(|estimate| estimate.to_time_ms(now) > max_time_ms).unwrap_or(previous);
            // A fast clock rate does, so a peer only restores what this estimate has lost.
            if now < confirmed_at + SETTLING_DURATION {
                estimate
            } else {
                estimate.min(max_clock.max(previous))
            }
        } else if let Some(peer_estimate) = peer_estimate {
            previous.max(peer_estimate)
        } else {
            // If one clock is known to be the wrong one, the others are right. That is only the last resort,
            // because a clock that is slightly slow would hand the time to one that is far ahead.
            let is_slow_clock_known = reports().filter(|received| received.report.is_clock_slow).count() == 1;
            let correct_reports =
                reports().filter(|received| is_slow_clock_known && !received.report.is_clock_slow);
            correct_reports
                .filter_map(|received| received.offsets.get_least_delayed())
                .max()
                .unwrap_or(previous)
        };
        if let Some(median) = choose_median(&mut samples, voter_count, previous) {
            self.clock = Some(median);
            if let Some(Confirmation { max_clock, .. }) = &mut self.confirmation {
                *max_clock = median.max(*max_clock);
            } else if peer_estimate.is_some() || is_median_confirmed(&samples) {
                self.confirmation = Some(Confirmation { confirmed_at: now, max_clock: median });
            }
        }
        self.clock
    }

    /// Returns the cluster time at `now`, if no single wrong clock can have determined the estimate.
    pub fn get_confirmed_time_ms(&self, now: Duration) -> Option<u64> {
        self.clock.filter(|_| self.confirmation.is_some()).map(|clock| clock.to_time_ms(now))
    }

    /// Returns the least size limit of the voters if that is not `current`. While a voter is silent, the limit
    /// only falls, because that voter may be the smallest.
    pub fn choose_size_limit(&self, members: &[MemberStatus], current: SizeLimit) -> Option<SizeLimit> {
        let get_limit = |voter: &MemberStatus| {
            self.reports.get(&voter.name).map_or(current, |received| received.report.size_limit)
        };
        let limits = members.iter().filter(|member| member.voter).map(get_limit);
        limits.reduce(SizeLimit::intersect).filter(|limit| *limit != current)
    }

    /// Returns the streams of the `members` that have reported lately, in the order of their names.
    pub fn list_stream_loads(&self, members: &[MemberStatus]) -> Vec<StreamLoad> {
        let describe_load = |(name, ReceivedReport { report, .. }): (&NodeName, &ReceivedReport)| {
            let member = members.iter().find(|member| member.name == *name)?;
            let accepts_streams = member.voter && report.is_ready && report.role == Role::Follower;
            Some(StreamLoad {
                name: name.clone(),
                stream_count: report.stream_count,
                handicap: report.stream_handicap,
                accepts_streams,
            })
        };
        self.reports.iter().filter_map(describe_load).collect()
    }

    pub fn get_clock(&self) -> Option<ClockOffset> {
        self.clock
    }

    /// Returns the estimate of cluster time, or the local wall clock before there is one.
    pub fn get_time_ms(&self, now: Now) -> u64 {
        self.clock.map_or(now.wall_ms, |clock| clock.to_time_ms(now.monotonic))
    }

    /// Adds what `member` last reported, unless it claimed to lead and this node follows another `leader`.
    pub fn describe(&self, member: &MemberStatus, leader: Option<&NodeName>) -> MemberStatus {
        let is_superseded = |report: &MemberReport| {
            report.role == Role::Leader && leader.is_some_and(|leader| *leader != member.name)
        };
        let report = self
            .reports
            .get(&member.name)
            .map(|received| &received.report)
            .filter(|report| !is_superseded(report));
        MemberStatus {
            role: report.map(|report| report.role),
            applied_seq: report.map(|report| report.applied_seq),
            // A report can predate the removal or the replacement of the id that made it.
            ready: member.voter && report.is_some_and(|report| report.is_ready),
            ..member.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Seq;

    use super::*;

    /// Returns the state after one report of the leader `n1`, and that member.
    fn report_one_leader() -> (Members, MemberStatus) {
        let (mut members, name) = (Members::default(), NodeName::from("n1"));
        let report = MemberReport {
            cluster_id: None,
            wall_ms: 0,
            is_clock_slow: false,
            confirmed_time_ms: None,
            role: Role::Leader,
            applied_seq: Seq(1),
            is_ready: true,
            size_limit: SizeLimit::NONE,
            stream_count: 0,
            stream_handicap: 0,
        };
        members.insert(Duration::ZERO, name.clone(), report);
        let member = MemberStatus {
            name,
            peer_address: String::new(),
            voter: true,
            role: None,
            applied_seq: None,
            ready: false,
        };
        (members, member)
    }

    #[test]
    fn a_sole_voter_sets_cluster_time_only_once_its_epoch_has_formed() {
        let (mut members, member) = report_one_leader();
        let voters = [member];
        assert_eq!(members.update_clock(Duration::ZERO, &voters, false, 0), None);
        assert!(members.update_clock(Duration::ZERO, &voters, true, 0).is_some());
    }

    #[test]
    fn a_slow_clock_does_not_set_a_restarted_node_back_behind_its_records() {
        let (mut members, slow) = report_one_leader();
        let correct = MemberStatus { name: "n2".into(), ..slow.clone() };
        let report = MemberReport {
            cluster_id: None,
            wall_ms: 9000,
            is_clock_slow: false,
            confirmed_time_ms: None,
            role: Role::Follower,
            applied_seq: Seq(1),
            is_ready: true,
            size_limit: SizeLimit::NONE,
            stream_count: 0,
            stream_handicap: 0,
        };
        members.insert(Duration::ZERO, correct.name.clone(), report);
        let clock = members.update_clock(Duration::ZERO, &[slow, correct], true, 8000);
        assert_eq!(clock, Some(ClockOffset::new(8000, Duration::ZERO)));
    }

    /// Returns the cluster time after a restart of two voters whose last record has the time 8 s, at the true time 60 s.
    fn estimate_time_ms(slow_clock_ms: u64) -> u64 {
        let (mut members, member) = report_one_leader();
        let report = members.reports.remove(&member.name).unwrap().report;
        let voters = ["n1", "n2", "n3"].map(|name| MemberStatus { name: name.into(), ..member.clone() });
        for (voter, wall_ms) in voters.iter().zip([slow_clock_ms, 60_000]) {
            let is_clock_slow = crate::cluster_clock::is_clock_slow(wall_ms, 8_000);
            members.insert(
                Duration::ZERO,
                voter.name.clone(),
                MemberReport { wall_ms, is_clock_slow, ..report.clone() },
            );
        }
        members.update_clock(Duration::ZERO, &voters, true, 8_000).unwrap().to_time_ms(Duration::ZERO)
    }

    #[test]
    fn a_clock_that_is_behind_the_last_record_does_not_delay_cluster_time() {
        assert_eq!(estimate_time_ms(1_000), 60_000);
    }

    /// Updates `members` at `elapsed_ms` with the reports of the voters whose clocks have `errors_ms`, and returns
    /// the error of the cluster time. The last record is `record_age_ms` old.
    fn compute_error_ms(
        members: &mut Members,
        elapsed_ms: u64,
        errors_ms: &[i64],
        record_age_ms: u64,
        has_confirmed_peer: bool,
    ) -> i64 {
        let (template, member) = report_one_leader();
        let voters = ["n1", "n2", "n3"].map(|name| MemberStatus { name: name.into(), ..member.clone() });
        let (now, time_ms) = (Duration::from_millis(elapsed_ms), 10_000_000 + elapsed_ms);
        for (voter, &error_ms) in voters.iter().zip(errors_ms) {
            let wall_ms = time_ms.saturating_add_signed(error_ms);
            let report = MemberReport {
                wall_ms,
                is_clock_slow: crate::cluster_clock::is_clock_slow(wall_ms, time_ms - record_age_ms),
                confirmed_time_ms: (has_confirmed_peer && &*voter.name == "n2").then_some(time_ms),
                ..template.reports[&member.name].report.clone()
            };
            members.insert(now, voter.name.clone(), report);
        }
        let clock = members.update_clock(now, &voters, true, time_ms - record_age_ms).unwrap();
        clock.to_time_ms(now).cast_signed() - time_ms.cast_signed()
    }

    #[test]
    fn a_slightly_slow_clock_does_not_hand_a_running_estimate_to_a_fast_one() {
        let mut members = Members::default();
        assert_eq!(compute_error_ms(&mut members, 0, &[-1_500, 3_600_000, 0], 0, false), 0);
        assert_eq!(compute_error_ms(&mut members, 5_000, &[-1_500, 3_600_000], 0, false), 0);
    }

    #[test]
    fn a_restarted_node_continues_the_estimate_of_one_that_kept_running() {
        for (errors_ms, record_age_ms) in [([-1_500, 3_600_000], 0), ([-8_000, 0], 60_000)] {
            let mut members = Members::default();
            assert_eq!(compute_error_ms(&mut members, 0, &errors_ms, record_age_ms, true), 0);
            assert_eq!(compute_error_ms(&mut members, 100, &errors_ms, record_age_ms, false), 0);
        }
    }

    /// Updates `members` at `elapsed_ms` as the voter `n1`, whose clock has `own_error_ms`, and returns the error of
    /// the cluster time. `n2` reports a clock and a confirmed estimate that have `peer_errors_ms` on arrival.
    fn compute_error_with_peer_ms(
        members: &mut Members,
        elapsed_ms: u64,
        own_error_ms: i64,
        peer_errors_ms: [i64; 2],
    ) -> i64 {
        let (template, member) = report_one_leader();
        let voters = ["n1", "n2", "n3"].map(|name| MemberStatus { name: name.into(), ..member.clone() });
        let (now, time_ms) = (Duration::from_millis(elapsed_ms), 10_000_000 + elapsed_ms);
        let [peer_wall_ms, peer_estimate_ms] =
            peer_errors_ms.map(|error_ms| time_ms.saturating_add_signed(error_ms));
        let times_ms = [
            (time_ms.saturating_add_signed(own_error_ms), members.get_confirmed_time_ms(now)),
            (peer_wall_ms, Some(peer_estimate_ms)),
        ];
        for (voter, (wall_ms, confirmed_time_ms)) in voters.iter().zip(times_ms) {
            let report = template.reports[&member.name].report.clone();
            members.insert(now, voter.name.clone(), MemberReport { wall_ms, confirmed_time_ms, ..report });
        }
        members.update_clock(now, &voters, true, 0).unwrap().to_time_ms(now).cast_signed()
            - time_ms.cast_signed()
    }

    #[test]
    fn the_estimate_of_a_node_with_a_slow_clock_recovers_from_delayed_reports() {
        let mut members = Members::default();
        assert_eq!(compute_error_with_peer_ms(&mut members, 0, -3_600_000, [0, 0]), 0);
        for elapsed_ms in (100..=2_000).step_by(100) {
            assert!(compute_error_with_peer_ms(&mut members, elapsed_ms, -3_600_000, [-5_000, -5_000]) <= 0);
        }
        assert_eq!(compute_error_with_peer_ms(&mut members, 2_100, -3_600_000, [0, 0]), 0);
    }

    #[test]
    fn an_estimate_that_started_from_a_delayed_report_recovers() {
        let mut members = Members::default();
        assert_eq!(compute_error_with_peer_ms(&mut members, 0, -3_600_000, [-5_000, -5_000]), -5_000);
        assert_eq!(compute_error_with_peer_ms(&mut members, 100, -3_600_000, [0, 0]), 0);
    }

    #[test]
    fn a_peer_whose_clock_rate_is_fast_does_not_advance_cluster_time() {
        let mut members = Members::default();
        for elapsed_ms in (0..60_000_u64).step_by(100) {
            let peer_error_ms = elapsed_ms.saturating_sub(10_000).cast_signed() / 20;
            assert_eq!(compute_error_with_peer_ms(&mut members, elapsed_ms, 0, [peer_error_ms; 2]), 0);
        }
    }

    /// The same reports arise if this node's rate is right and the peer's is slow.
    #[test]
    #[should_panic(expected = "known issue: with one voter down, a node follows its own fast clock rate")]
    fn a_node_whose_clock_rate_is_fast_does_not_advance_cluster_time() {
        let mut members = Members::default();
        for elapsed_ms in (0..60_000_u64).step_by(100) {
            // Errors are relative to this node's clock, so the peer's is that of the true time.
            let peer_error_ms = -elapsed_ms.cast_signed() / 20;
            assert!(
                compute_error_with_peer_ms(&mut members, elapsed_ms, 0, [peer_error_ms; 2])
                    < peer_error_ms + 1_000,
                "known issue: with one voter down, a node follows its own fast clock rate"
            );
        }
    }

    #[test]
    #[should_panic(
        expected = "known issue: with one voter down, a node whose clocks stood still stays behind"
    )]
    fn the_estimate_of_a_node_whose_clocks_stood_still_recovers() {
        let mut members = Members::default();
        assert_eq!(compute_error_with_peer_ms(&mut members, 0, 0, [0, 0]), 0);
        assert!(
            compute_error_with_peer_ms(&mut members, 6_000, 0, [10_000, 10_000]) == 10_000,
            "known issue: with one voter down, a node whose clocks stood still stays behind"
        );
    }

    #[test]
    fn rounding_errors_of_a_peer_do_not_move_cluster_time_towards_its_fast_clock() {
        let (mut members, mut error_ms) = (Members::default(), 0);
        assert_eq!(compute_error_with_peer_ms(&mut members, 0, 0, [3_600_000, 0]), 0);
        for elapsed_ms in (100..=2_000).step_by(100) {
            error_ms = compute_error_with_peer_ms(&mut members, elapsed_ms, 0, [3_600_000, error_ms + 2]);
        }
        assert_eq!(error_ms, 0);
    }

    #[test]
    #[should_panic(
        expected = "known issue: after a restart of both voters, a slow clock hands the time to a fast one"
    )]
    fn two_wrong_clocks_do_not_advance_cluster_time_after_a_restart() {
        let error_ms = compute_error_ms(&mut Members::default(), 0, &[-10_000, 3_600_000], 5_000, false);
        assert!(
            error_ms <= 0,
            "known issue: after a restart of both voters, a slow clock hands the time to a fast one"
        );
    }

    /// The same reports arise if the true time is 30 s and the other clock is fast.
    #[test]
    #[should_panic(expected = "known issue: one of two clocks is slow by less than the outage")]
    fn a_clock_that_is_slow_by_less_than_the_outage_does_not_delay_cluster_time() {
        assert!(
            estimate_time_ms(30_000) == 60_000,
            "known issue: one of two clocks is slow by less than the outage"
        );
    }

    /// A gateway refuses a token whose issue time is more than 3 s ahead of the cluster time.
    #[test]
    #[should_panic(expected = "known issue: one slow clock of two makes gateways refuse new tokens")]
    fn one_slow_clock_keeps_cluster_time_within_the_activation_delay_of_a_new_token() {
        let (issue_time_ms, max_activation_delay_ms) = (60_000, 3_000);
        assert!(
            estimate_time_ms(issue_time_ms - 8_000) + max_activation_delay_ms >= issue_time_ms,
            "known issue: one slow clock of two makes gateways refuse new tokens"
        );
    }

    #[test]
    fn delayed_reports_and_one_fast_clock_do_not_move_cluster_time() {
        const START_MS: u64 = 1_000_000;
        let (members, member) = report_one_leader();
        let report = members.reports[&member.name].report.clone();
        let voters = ["n1", "n2", "n3"].map(|name| MemberStatus { name: name.into(), ..member.clone() });
        // Each error is that of n2 or n3, while n1 is exact. After the first report, both are delayed by 40 ms.
        for clock_errors_ms in [[0, 0], [0, 9_000_000]] {
            let mut members = Members::default();
            for (elapsed_ms, delay_ms) in [(0, 0), (100, 40), (200, 40)] {
                let (now, time_ms) = (Duration::from_millis(elapsed_ms), START_MS + elapsed_ms);
                let [second_ms, third_ms] = clock_errors_ms.map(|error_ms| time_ms + error_ms - delay_ms);
                for (voter, wall_ms) in voters.iter().zip([time_ms, second_ms, third_ms]) {
                    members.insert(now, voter.name.clone(), MemberReport { wall_ms, ..report.clone() });
                }
                assert_eq!(members.update_clock(now, &voters, true, 0), Some(ClockOffset::new(time_ms, now)));
            }
        }
    }

    #[test]
    fn a_replaced_leader_is_not_shown_as_a_second_one() {
        let (members, member) = report_one_leader();
        assert_eq!(members.describe(&member, Some(&"n1".into())).role, Some(Role::Leader));
        assert_eq!(members.describe(&member, Some(&"n2".into())), member);
    }
}
