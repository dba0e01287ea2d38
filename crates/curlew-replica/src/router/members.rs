//! What the other members report about themselves, and the cluster time and the size limit that follow from it.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::link::{MemberStatus, Role};
use curlew_state::SizeLimit;
use curlew_types::limits::MAJORITY_TIMEOUT_MS;
use curlew_types::{ClusterVersion, NodeName, Release};

use crate::cluster_clock::{ClockOffset, ClockReport, ClusterClock, MemberClock};
use crate::message::Now;
use crate::peer_message::MemberReport;

/// A member that has been silent for this long is unreachable.
const REPORT_LIFETIME: Duration = Duration::from_millis(MAJORITY_TIMEOUT_MS);

#[derive(Default)]
pub(super) struct Members {
    reports: BTreeMap<NodeName, ReceivedReport>,
    clock: ClusterClock,
}

struct ReceivedReport {
    report: MemberReport,
    received_at: Duration,
    clock: MemberClock,
}

/// Returns whether `member` votes, or will once it has caught up, as after the repair of its disk.
fn has_voter_role(member: &MemberStatus) -> bool {
    !member.replica && !member.lost
}

impl Members {
    /// Records a report. A node records its own too.
    pub fn insert(&mut self, now: Now, name: NodeName, report: MemberReport) {
        let mut clock = self.reports.remove(&name).map(|received| received.clock).unwrap_or_default();
        clock.add_report(now.monotonic, report.wall_ms, &report.clock);
        self.clock.inherit_floor(now, &report.clock);
        self.reports.insert(name, ReceivedReport { report, received_at: now.monotonic, clock });
    }

    pub fn create_clock_report(&self, now: Now) -> ClockReport {
        self.clock.create_report(now.monotonic)
    }

    /// Forgets stale reports and estimates cluster time from the rest. `record_time_ms` is the last applied record's time.
    pub fn update_clock(
        &mut self,
        now: Now,
        members: &[MemberStatus],
        is_settled: bool,
        record_time_ms: u64,
    ) -> Option<ClockOffset> {
        self.reports
            .retain(|_, received| now.monotonic.saturating_sub(received.received_at) < REPORT_LIFETIME);
        // A voter that catches up counts only while it reports, because it is no part of a majority.
        let has_clock = |member: &&MemberStatus| {
            member.voter || (has_voter_role(member) && self.reports.contains_key(&member.name))
        };
        let voters = || members.iter().filter(has_clock);
        let clocks = Vec::from_iter(voters().filter_map(|voter| Some(&self.reports.get(&voter.name)?.clock)));
        // While an epoch starts, its founder is the only voter, and its clock may be the wrong one.
        let voter_count = voters().count().max(if is_settled { 1 } else { 2 });
        self.clock.update_estimate(now, &clocks, voter_count, record_time_ms);
        self.get_clock()
    }

    /// Returns the least size limit of the voters if that is not `current`. While a voter is silent, the limit
    /// only falls, because that voter may be the smallest.
    pub fn choose_size_limit(&self, members: &[MemberStatus], current: SizeLimit) -> Option<SizeLimit> {
        let get_limit = |voter: &MemberStatus| {
            self.reports.get(&voter.name).map_or(current, |received| received.report.size_limit)
        };
        let limits = members.iter().filter(|member| has_voter_role(member)).map(get_limit);
        limits.reduce(SizeLimit::intersect).filter(|limit| *limit != current)
    }

    /// Returns a reachable member whose engine may differ from that of `own`, or that can still return to an older one.
    pub fn find_upgrading_member(
        &self,
        members: &[MemberStatus],
        own: &Release,
        version: ClusterVersion,
    ) -> Option<(NodeName, Release)> {
        members.iter().find_map(|member| {
            let release = &self.reports.get(&member.name)?.report.release;
            (release != own || release.versions.max > version).then(|| (member.name.clone(), release.clone()))
        })
    }

    pub fn get_clock(&self) -> Option<ClockOffset> {
        self.clock.get_estimate()
    }

    /// Returns the estimate of cluster time, or the local wall clock before there is one.
    pub fn get_time_ms(&self, now: Now) -> u64 {
        self.get_clock().map_or(now.wall_ms, |clock| clock.to_time_ms(now.monotonic))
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
            client_url: report.and_then(|report| report.client_url.clone()),
            zone: report.and_then(|report| report.zone.clone()),
            environment_hash: report.and_then(|report| report.environment_hash),
            role: report.map(|report| report.role),
            applied_seq: report.map(|report| report.applied_seq),
            // A report can predate the removal or the replacement of the id that made it.
            ready: (member.voter || member.replica) && report.is_some_and(|report| report.is_ready),
            ..member.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Seq;

    use super::*;

    const START_MS: u64 = 100_000_000;
    const HOUR_MS: i64 = 3_600_000;
    const START: Now = Now { monotonic: Duration::ZERO, wall_ms: 0 };

    fn create_report(wall_ms: u64) -> MemberReport {
        MemberReport {
            cluster_id: None,
            wall_ms,
            role: Role::Leader,
            applied_seq: Seq(1),
            is_ready: true,
            size_limit: SizeLimit::NONE,
            max_top_level_bytes: u64::MAX,
            client_url: None,
            environment_hash: None,
            release: Release::get_current(),
            zone: None,
            has_compiler_mismatch: false,
            clock: ClockReport::default(),
        }
    }

    fn create_voters(voter_count: usize) -> Vec<MemberStatus> {
        let create_voter = |number| MemberStatus {
            name: format!("n{number}").as_str().into(),
            peer_address: String::new(),
            voter: true,
            ..MemberStatus::default()
        };
        (1..=voter_count).map(create_voter).collect()
    }

    /// The first voter's view of the wall clocks. No voter reports a floor, as in release 0.4.0.
    struct ClockFixture {
        members: Members,
        voters: Vec<MemberStatus>,
        now: Duration,
    }

    impl ClockFixture {
        fn new(voter_count: usize) -> Self {
            Self { members: Members::default(), voters: create_voters(voter_count), now: Duration::ZERO }
        }

        /// Advances by 100 ms, and delivers the reports of the first voters, which have `errors_ms` on arrival.
        /// Returns the error of the cluster time.
        fn compute_error_ms(&mut self, errors_ms: &[i64]) -> Option<i64> {
            self.now += Duration::from_millis(100);
            let time_ms = START_MS + self.now.as_millis() as u64;
            let now = Now { monotonic: self.now, wall_ms: time_ms.saturating_add_signed(errors_ms[0]) };
            for (voter, &error_ms) in self.voters.iter().zip(errors_ms) {
                let report = create_report(time_ms.saturating_add_signed(error_ms));
                self.members.insert(now, voter.name.clone(), report);
            }
            let clock = self.members.update_clock(now, &self.voters, true, 0)?;
            Some(clock.to_time_ms(self.now).cast_signed() - time_ms.cast_signed())
        }

        /// Repeats [`Self::compute_error_ms`] until no earlier report counts.
        fn compute_settled_error_ms(&mut self, errors_ms: &[i64]) -> Option<i64> {
            (0..20).fold(None, |_, _| self.compute_error_ms(errors_ms))
        }
    }

    #[test]
    fn a_sole_voter_sets_cluster_time_only_once_its_epoch_has_formed() {
        let (mut members, voters) = (Members::default(), create_voters(1));
        members.insert(START, voters[0].name.clone(), create_report(0));
        assert_eq!(members.update_clock(START, &voters, false, 0), None);
        assert!(members.update_clock(START, &voters, true, 0).is_some());
    }

    #[test]
    fn a_minority_of_clocks_does_not_set_cluster_time() {
        let mut fixture = ClockFixture::new(5);
        assert_eq!(fixture.compute_error_ms(&[HOUR_MS, HOUR_MS]), None);
        for errors_ms in [&[0, 0, 0][..], &[0, 0], &[HOUR_MS, HOUR_MS]] {
            assert_eq!(fixture.compute_settled_error_ms(errors_ms), Some(0));
        }
    }

    #[test]
    fn without_floors_one_wrong_clock_moves_cluster_time_only_if_it_is_the_slower_of_two() {
        // Each gives a clock's error after some milliseconds: fast, slow, at a fast rate, at a slow rate, stopped.
        let faults: [fn(i64) -> i64; 5] = [
            |_| HOUR_MS,
            |_| -HOUR_MS,
            |elapsed_ms| elapsed_ms / 20,
            |elapsed_ms| -elapsed_ms / 20,
            |elapsed_ms| -elapsed_ms,
        ];
        for (voter_count, reachable_count) in [(2, 2), (3, 2), (3, 3), (4, 3), (4, 4), (5, 3), (5, 4), (5, 5)]
        {
            for (wrong_index, get_error_ms) in
                (0..reachable_count).flat_map(|index| faults.map(|fault| (index, fault)))
            {
                let (mut fixture, mut errors_ms) = (ClockFixture::new(voter_count), vec![0; reachable_count]);
                for elapsed_ms in (0..60_000).step_by(100) {
                    errors_ms[wrong_index] = get_error_ms(elapsed_ms);
                    // The oldest report that counts is the least affected by a slow rate.
                    let slow_error_ms = get_error_ms((elapsed_ms - 900).max(0)).min(0);
                    let expected_ms = if reachable_count == 2 { slow_error_ms } else { 0 };
                    assert_eq!(fixture.compute_error_ms(&errors_ms), Some(expected_ms), "{errors_ms:?}");
                }
            }
        }
    }

    #[test]
    fn a_node_whose_clock_rate_is_fast_does_not_advance_cluster_time() {
        let mut fixture = ClockFixture::new(3);
        for elapsed_ms in (0..60_000).step_by(100) {
            // Errors are relative to this node's monotonic clock, so the peer's is that of the true time.
            let peer_error_ms = -elapsed_ms / 20;
            let lead_ms = fixture.compute_error_ms(&[0, peer_error_ms]).unwrap() - peer_error_ms;
            assert!((0..=1_000 / 20).contains(&lead_ms), "{lead_ms} ms exceed the drift of one second");
        }
    }

    #[test]
    fn a_slow_clock_does_not_hand_cluster_time_to_a_fast_one() {
        let mut fixture = ClockFixture::new(3);
        assert_eq!(fixture.compute_error_ms(&[-10_000, HOUR_MS]), Some(-10_000));
        assert_eq!(fixture.compute_error_ms(&[-10_000, HOUR_MS, 0]), Some(0));
        assert_eq!(fixture.compute_settled_error_ms(&[-10_000, HOUR_MS]), Some(-10_000));
    }

    #[test]
    fn cluster_time_recovers_with_the_first_report_of_a_corrected_clock_or_a_third_voter() {
        // This node's wall and monotonic clocks stood still for 10 s, so correct clocks seem that far ahead.
        for errors_ms in [&[10_000, 10_000][..], &[0, 10_000, 10_000]] {
            let mut fixture = ClockFixture::new(3);
            assert_eq!(fixture.compute_settled_error_ms(&[0, 10_000]), Some(0));
            assert_eq!(fixture.compute_error_ms(errors_ms), Some(10_000));
        }
    }

    #[test]
    fn cluster_time_recovers_from_delayed_reports() {
        let mut fixture = ClockFixture::new(3);
        assert_eq!(fixture.compute_settled_error_ms(&[0, -5_000]), Some(-5_000));
        assert_eq!(fixture.compute_error_ms(&[0, 0]), Some(0));
    }

    #[test]
    fn delayed_reports_and_one_fast_clock_do_not_move_cluster_time() {
        for third_error_ms in [0, HOUR_MS] {
            let mut fixture = ClockFixture::new(3);
            for delay_ms in [0, 40, 40] {
                assert_eq!(fixture.compute_error_ms(&[0, -delay_ms, third_error_ms - delay_ms]), Some(0));
            }
        }
    }

    #[test]
    fn the_clock_of_a_voter_that_catches_up_counts_while_it_reports() {
        let mut fixture = ClockFixture::new(3);
        fixture.voters[2].voter = false;
        assert_eq!(fixture.compute_settled_error_ms(&[0, -HOUR_MS, 0]), Some(0));

        let mut fixture = ClockFixture::new(2);
        fixture.voters[1].voter = false;
        assert_eq!(fixture.compute_settled_error_ms(&[0]), Some(0));
    }

    #[test]
    fn a_voter_that_catches_up_bounds_the_size_limit_unlike_a_replica_or_a_lost_member() {
        let (mut members, mut voters) = (Members::default(), create_voters(2));
        let small_limit = SizeLimit { max_data_bytes: 1 << 20, memory_bytes: 1 << 30 };
        voters[1].voter = false;
        members.insert(START, voters[0].name.clone(), create_report(0));
        assert_eq!(members.choose_size_limit(&voters, small_limit), None);

        let report = MemberReport { size_limit: small_limit, ..create_report(0) };
        members.insert(START, voters[1].name.clone(), report);
        assert_eq!(members.choose_size_limit(&voters, small_limit), None);
        assert_eq!(members.choose_size_limit(&voters, SizeLimit::NONE), Some(small_limit));

        for is_replica in [false, true] {
            (voters[1].replica, voters[1].lost) = (is_replica, !is_replica);
            assert_eq!(members.choose_size_limit(&voters, small_limit), Some(SizeLimit::NONE));
        }
    }

    #[test]
    fn a_replaced_leader_is_not_shown_as_a_second_one() {
        let (mut members, member) = (Members::default(), create_voters(1).remove(0));
        members.insert(START, member.name.clone(), create_report(0));
        assert_eq!(members.describe(&member, Some(&"n1".into())).role, Some(Role::Leader));
        assert_eq!(members.describe(&member, Some(&"n2".into())), member);
    }
}
