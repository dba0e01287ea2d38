//! Three voters that exchange reports, with faults of their clocks and links.

use super::*;

const START_MS: i64 = 100_000_000;
const HOUR_MS: i64 = 3_600_000;
const TICK_MS: i64 = 100;

/// A node's process. A restart replaces it.
#[derive(Default)]
struct Process {
    monotonic_ms: i64,
    clock: ClusterClock,
    members: [MemberClock; 3],
}

#[derive(Default)]
struct Voter {
    process: Option<Process>,
    error_ms: i64,
    /// How much its wall clock and its monotonic clock gain in each tick.
    gain_ms: i64,
    /// The age of its reports when they arrive.
    delay_ms: u64,
}

struct Cluster {
    voters: [Voter; 3],
    time_ms: i64,
    record_time_ms: u64,
}

impl Cluster {
    /// Returns a cluster whose voters have run for 20 s with `errors_ms`.
    fn new(errors_ms: [i64; 3]) -> Self {
        let voters = errors_ms.map(|error_ms| Voter { error_ms, ..Voter::default() });
        let mut cluster = Self { voters, time_ms: START_MS, record_time_ms: 0 };
        (0..3).for_each(|index| cluster.start_voter(index));
        cluster.run_for(20);
        cluster
    }

    fn start_voter(&mut self, index: usize) {
        self.voters[index].process = Some(Process::default());
    }

    fn stop_voter(&mut self, index: usize) {
        self.voters[index].process = None;
    }

    /// Runs one tick, and returns the error of each running voter's estimate.
    fn run_tick(&mut self) -> Vec<i64> {
        self.time_ms += TICK_MS;
        let mut reports = Vec::new();
        for (index, voter) in self.voters.iter_mut().enumerate() {
            voter.error_ms += voter.gain_ms;
            let Some(process) = &mut voter.process else { continue };
            process.monotonic_ms += TICK_MS + voter.gain_ms;
            let monotonic = Duration::from_millis(process.monotonic_ms as u64);
            let now = Now { monotonic, wall_ms: (self.time_ms + voter.error_ms) as u64 };
            reports.push((index, now, process.clock.create_report(monotonic), voter.delay_ms));
        }
        let mut errors_ms = Vec::new();
        for &(receiver, now, ..) in &reports {
            let process = self.voters[receiver].process.as_mut().unwrap();
            for &(sender, sent_at, mut report, delay_ms) in reports.iter().filter(|sent| sent.0 != receiver) {
                report.floor_ms = report.floor_ms.saturating_sub(delay_ms);
                report.estimate_ms = report.estimate_ms.saturating_sub(delay_ms);
                process.members[sender].add_report(now.monotonic, sent_at.wall_ms - delay_ms, &report);
                process.clock.inherit_floor(now, &report);
            }
            // The router records its own report right before it updates the estimate.
            let own_report = process.clock.create_report(now.monotonic);
            process.members[receiver].add_report(now.monotonic, now.wall_ms, &own_report);
            for (index, member) in process.members.iter_mut().enumerate() {
                if reports.iter().all(|(sender, ..)| *sender != index) {
                    *member = MemberClock::default();
                }
            }
            let voters = Vec::from_iter(reports.iter().map(|(sender, ..)| &process.members[*sender]));
            process.clock.update_estimate(now, &voters, 3, self.record_time_ms);
            let estimate = process.clock.get_estimate();
            errors_ms.extend(estimate.map(|clock| clock.to_time_ms(now.monotonic) as i64 - self.time_ms));
        }
        errors_ms
    }

    /// Runs for `duration_s`, and returns the greatest absolute error of any estimate.
    fn run_for(&mut self, duration_s: i64) -> i64 {
        (0..duration_s * 1_000 / TICK_MS).flat_map(|_| self.run_tick()).map(i64::abs).max().unwrap_or(0)
    }

    /// Commits a record, and restarts the first two voters after `outage_s`. The third stays down.
    fn restart_two_voters(&mut self, outage_s: i64) {
        self.record_time_ms = self.time_ms as u64;
        (0..3).for_each(|index| self.stop_voter(index));
        self.run_for(outage_s);
        (0..2).for_each(|index| self.start_voter(index));
        self.run_for(1);
    }
}

#[test]
fn cluster_time_continues_when_only_a_correct_and_a_wrong_clock_remain() {
    for error_ms in [-HOUR_MS, -25_000, -1_500, 800, HOUR_MS] {
        for is_wrong_before_failure in [true, false] {
            let mut cluster = Cluster::new([0, if is_wrong_before_failure { error_ms } else { 0 }, 0]);
            cluster.stop_voter(2);
            assert_eq!(cluster.run_for(20), 0, "{error_ms}");
            cluster.voters[1].error_ms = error_ms;
            assert_eq!(cluster.run_for(60), 0, "{error_ms}");
        }
    }
}

#[test]
fn a_delay_does_not_end_early_when_a_third_voter_returns() {
    for error_ms in [-25_000, -800] {
        let mut cluster = Cluster::new([0, error_ms, 0]);
        cluster.stop_voter(2);
        assert_eq!(cluster.run_for(25), 0);
        cluster.start_voter(2);
        assert_eq!(cluster.run_for(5), 0);
    }
}

#[test]
fn a_stopped_or_drifting_wall_clock_among_two_does_not_move_cluster_time() {
    for gain_ms in [-TICK_MS, -5, 5] {
        let mut cluster = Cluster::new([0; 3]);
        cluster.stop_voter(2);
        for _ in 0..600 {
            cluster.voters[1].error_ms += gain_ms;
            assert_eq!(cluster.run_tick(), [0, 0], "{gain_ms}");
        }
    }
}

#[test]
fn each_of_two_voters_can_restart_beside_a_slow_clock() {
    let mut cluster = Cluster::new([0, -60_000, 0]);
    cluster.stop_voter(2);
    for index in [1, 0, 1, 1, 0] {
        cluster.stop_voter(index);
        cluster.run_for(30);
        cluster.start_voter(index);
        assert_eq!(cluster.run_for(5), 0, "voter {index}");
    }
}

#[test]
fn a_fast_rate_of_both_clocks_of_a_node_does_not_advance_cluster_time_even_after_its_peer_restarts() {
    let mut cluster = Cluster::new([0; 3]);
    cluster.stop_voter(2);
    cluster.voters[0].gain_ms = 5;
    assert!(cluster.run_for(120) <= 50);
    cluster.stop_voter(1);
    cluster.run_for(120);
    cluster.start_voter(1);
    assert!(cluster.run_for(120) <= 50);
}

#[test]
fn delayed_reports_leave_no_lasting_error_beside_a_slow_clock() {
    for (sender, delay_ms) in [(0, 5_000), (0, 8_000), (1, 5_000)] {
        let mut cluster = Cluster::new([0, -5_000, 0]);
        cluster.stop_voter(2);
        cluster.voters[sender].delay_ms = delay_ms;
        cluster.run_for(5);
        cluster.voters[sender].delay_ms = 0;
        assert_eq!(cluster.run_for(5), 0, "voter {sender}, {delay_ms} ms");
    }
}

#[test]
fn a_slow_clock_and_a_fast_one_continue_the_time_of_three() {
    let mut cluster = Cluster::new([-1_500, HOUR_MS, 0]);
    cluster.record_time_ms = cluster.time_ms as u64;
    cluster.stop_voter(2);
    assert_eq!(cluster.run_for(60), 0);
}

#[test]
fn floors_fall_after_all_clocks_were_set_back() {
    let mut cluster = Cluster::new([HOUR_MS; 3]);
    cluster.stop_voter(2);
    cluster.voters.iter_mut().for_each(|voter| voter.error_ms = 0);
    cluster.run_for(1);
    assert_eq!(cluster.run_for(15), 0);
    cluster.voters[1].error_ms = HOUR_MS;
    assert_eq!(cluster.run_for(5), 0);
}

#[test]
fn after_a_restart_of_all_voters_a_clock_that_is_behind_the_last_record_does_not_count() {
    for error_ms in [-HOUR_MS, -40_000, HOUR_MS] {
        let mut cluster = Cluster::new([0; 3]);
        cluster.voters[1].error_ms = error_ms;
        cluster.restart_two_voters(30);
        assert_eq!(cluster.run_for(30), 0, "{error_ms}");
    }
}

/// A correct clock beside one that is 20 s fast gives the same reports, if the outage was 20 s shorter.
#[test]
#[should_panic(expected = "known issue: no running node knows which of two clocks is wrong")]
fn after_a_restart_of_all_voters_a_clock_that_is_slow_by_less_than_the_outage_does_not_count() {
    let mut cluster = Cluster::new([0; 3]);
    cluster.voters[1].error_ms = -20_000;
    cluster.restart_two_voters(30);
    assert!(cluster.run_for(30) <= 1_000, "known issue: no running node knows which of two clocks is wrong");
}
