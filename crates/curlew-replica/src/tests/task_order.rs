//! When tasks run beside backlogs of other tasks. The clock advances only by the executor's steps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_state::SizeLimit;
use curlew_types::{Arguments, Auth, Dialect, Payload};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::executor::Leader;
use super::{START_MS, create_call, create_state, receive_call};
use crate::{ClockOffset, ExecutorInput, Mutation, SpeculationConfig};

const TASK_DURATION: Duration = Duration::from_millis(1);

struct Fixture {
    leader: Leader,
    call_count: u128,
    /// When each task last ran, in milliseconds after `START_MS`.
    run_times_ms: BTreeMap<String, u64>,
    run_count: usize,
}

impl Fixture {
    fn start() -> Self {
        let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
        leader.grant_permit();
        Self { leader, call_count: 0, run_times_ms: BTreeMap::new(), run_count: 0 }
    }

    fn get_now_ms(&self) -> u64 {
        self.leader.now.as_millis() as u64
    }

    fn run_step(&mut self) {
        let now_ms = self.get_now_ms();
        self.leader.run_step(TASK_DURATION);
        for line in self.leader.log_lines.take().into_iter().filter(|line| line != "loaded") {
            self.run_count += 1;
            self.run_times_ms.insert(line, now_ms);
        }
    }

    fn run_until(&mut self, end_ms: u64) {
        while self.get_now_ms() < end_ms {
            self.run_step();
            self.leader.now += Duration::from_micros(100);
        }
    }

    fn commit_call(&mut self, name: &str, arguments: Value) {
        self.call_count += 1;
        let call = Mutation {
            auth: Arc::new(Auth { roles: vec!["admin".into()], ..Auth::ANONYMOUS }),
            arguments: Arguments {
                payload: Payload::from_value(&arguments).unwrap(),
                dialect: Dialect::Json,
            },
            first_sent_ms: START_MS + self.get_now_ms(),
            ..create_call(name, self.call_count)
        };
        let start = self.leader.committed.len();
        self.leader.send_input(ExecutorInput::Calls(vec![receive_call(self.leader.now, call)]));
        let has_committed = (0..1_000).any(|_| {
            self.run_step();
            self.leader.committed[start..].iter().any(|committed| committed == name)
        });
        assert!(has_committed, "{name} did not commit");
    }

    /// Schedules `count` tasks of the declaration `name` from `offset_ms` on, `per_ms` in each millisecond.
    fn schedule_tasks(&mut self, name: &str, prefix: &str, count: u64, offset_ms: i64, per_ms: u64) {
        let at_ms = START_MS.saturating_add_signed(offset_ms);
        let arguments =
            json!({ "name": name, "prefix": prefix, "count": count, "atMs": at_ms, "perMs": per_ms });
        self.commit_call("scheduleTasks", arguments);
    }

    fn set_free_bytes(&mut self, free_bytes: u64) {
        let version = self.leader.state.publish();
        let limit = SizeLimit { max_data_bytes: version.data_bytes() + free_bytes, ..version.size_limit() };
        self.leader.send_input(ExecutorInput::SetSizeLimit(limit));
        (0..4).for_each(|_| self.run_step());
    }

    fn has_committed(&self, key: &str) -> bool {
        self.leader.committed.iter().any(|committed| committed == key)
    }

    #[track_caller]
    fn check_lateness(&self, key: &str, due_ms: u64, max_lateness_ms: u64) {
        let run_ms = self.run_times_ms.get(key);
        assert!(
            run_ms.is_some_and(|run_ms| (due_ms..=due_ms + max_lateness_ms).contains(run_ms)),
            "{key}: {run_ms:?}"
        );
    }
}

#[test]
fn a_spread_burst_does_not_delay_another_declaration() {
    let mut fixture = Fixture::start();
    fixture.schedule_tasks("work", "burst", 4_000, 100, 50);
    (0..8).for_each(|index| {
        fixture.schedule_tasks("otherWork", &format!("other{index}."), 1, 110 + index * 10, 1)
    });
    fixture.run_until(6_000);
    (0..8).for_each(|index| fixture.check_lateness(&format!("other{index}.0"), 110 + index * 10, 20));
    assert_eq!((fixture.run_times_ms.len(), fixture.run_count), (4_008, 4_008));
}

#[test]
fn two_bursts_do_not_delay_a_third_declaration_in_their_millisecond() {
    let mut fixture = Fixture::start();
    fixture.schedule_tasks("work", "a", 3_000, 100, 3_000);
    fixture.schedule_tasks("otherWork", "b", 3_000, 100, 3_000);
    fixture.schedule_tasks("thirdWork", "urgent", 1, 100, 1);
    fixture.run_until(300);
    fixture.check_lateness("urgent0", 100, 30);
}

#[test]
fn a_task_that_is_scheduled_for_a_passed_time_does_not_wait_for_a_backlog() {
    let mut fixture = Fixture::start();
    fixture.schedule_tasks("work", "burst", 3_000, 100, 3_000);
    fixture.run_until(500);
    fixture.schedule_tasks("work", "same", 1, 400, 1);
    fixture.schedule_tasks("otherWork", "other", 1, 400, 1);
    fixture.run_until(600);
    ["same0", "other0"].into_iter().for_each(|key| fixture.check_lateness(key, 500, 20));
}

#[test]
fn a_backlog_after_an_outage_keeps_its_order() {
    let mut fixture = Fixture::start();
    fixture.schedule_tasks("work", "a", 2_500, 100, 2);
    fixture.schedule_tasks("otherWork", "b", 1_250, 100, 1);
    fixture.leader.now = Duration::from_secs(10);
    fixture.leader.committed.clear();
    fixture.run_until(15_000);
    let get_due_ms = |key: &String| match key.split_at_checked(1)? {
        ("a", id) => Some(id.parse::<u64>().ok()? / 2),
        (_, id) => id.parse().ok(),
    };
    let due_times_ms = Vec::from_iter(fixture.leader.committed.iter().filter_map(get_due_ms));
    assert_eq!(due_times_ms.len(), 3_750);
    assert!(due_times_ms.is_sorted());
}

#[test]
fn tasks_that_a_mutation_schedules_for_past_times_run_in_the_order_of_those_times() {
    let mut fixture = Fixture::start();
    fixture.commit_call("scheduleOverdue", json!({}));
    fixture.run_until(20);
    assert_eq!(fixture.leader.committed[1..3], ["b", "a"]);
}

#[test]
fn tasks_that_a_task_schedules_for_past_times_run_in_the_order_of_those_times() {
    let mut fixture = Fixture::start();
    fixture.schedule_tasks("seedOverdue", "seed", 1, 0, 1);
    fixture.run_until(20);
    assert_eq!(fixture.leader.committed[2..], ["b", "a"]);
}

#[test]
fn many_tasks_that_a_task_schedules_for_past_times_run_in_the_order_of_those_times() {
    for (prefix, has_window) in [("single", false), ("single", true), ("mixed", false), ("mixed", true)] {
        let mut fixture = Fixture::start();
        if has_window {
            let config = SpeculationConfig { slow_worker_count: 0, ..Default::default() };
            fixture.leader.executor.enable_speculation(config);
        }
        // With these, the window holds later tasks by the time that the seed runs.
        fixture.schedule_tasks("work", "filler", 60, 20, 1);
        fixture.schedule_tasks("seedReplay", prefix, 1, 50, 1);
        fixture.schedule_tasks("resize", "other", 1, 500, 1);
        fixture.run_until(3_000);
        let parse_id = |key: &String| key.strip_prefix("step")?.parse::<u32>().ok();
        let ids = Vec::from_iter(fixture.leader.committed.iter().filter_map(parse_id));
        // A higher id has an earlier time.
        assert!(ids.iter().copied().eq((0..1_500).rev()), "{prefix}, has_window {has_window}: {ids:?}");
        fixture.check_lateness("other0", 500, 250);
    }
}

/// Bursts exceed the queues' memory, windows go stale, and pauses and the size limit come and go.
#[test]
fn every_task_commits_once_under_random_operations() {
    const NAMES: [&str; 3] = ["work", "otherWork", "resize"];
    for seed in 0..4 {
        let (mut fixture, mut random) = (Fixture::start(), ChaCha8Rng::seed_from_u64(seed));
        if seed % 2 == 0 {
            let config = SpeculationConfig { slow_worker_count: 0, ..Default::default() };
            fixture.leader.executor.enable_speculation(config);
        }
        let mut expected = Vec::new();
        for step in 0..40 {
            let (name, now_ms) = (NAMES[random.random_range(0..3)], fixture.get_now_ms());
            match random.random_range(0..8) {
                0 => fixture.commit_call("$pause", json!({ "name": name })),
                1 => fixture.commit_call("$resume", json!({ "name": name })),
                2 => fixture.leader.now += Duration::from_millis(random.random_range(30..1_500)),
                3 => {
                    fixture.set_free_bytes(0);
                    fixture.run_until(now_ms + 200);
                    fixture.set_free_bytes(1 << 30);
                }
                _ => {
                    let (prefix, count) = (format!("grow{step}."), [1, 40, 1_500][random.random_range(0..3)]);
                    let offset_ms = now_ms as i64 + random.random_range(-1_500..100);
                    fixture.schedule_tasks(
                        name,
                        &prefix,
                        count,
                        offset_ms,
                        [1, 10, 1_500][random.random_range(0..3)],
                    );
                    expected.extend((0..count).map(|id| format!("{prefix}{id}")));
                }
            }
            fixture.run_until(fixture.get_now_ms() + random.random_range(0..100));
        }
        NAMES.into_iter().for_each(|name| fixture.commit_call("$resume", json!({ "name": name })));
        fixture.run_until(fixture.get_now_ms() + 2 * expected.len() as u64 + 5_000);
        let mut committed = fixture.leader.committed;
        committed.retain(|key| key.starts_with("grow"));
        committed.sort();
        expected.sort();
        assert!(committed == expected, "seed {seed}: {} of {} tasks", committed.len(), expected.len());
    }
}

#[test]
fn a_paused_backlog_is_not_searched_again_at_each_resume() {
    let mut fixture = Fixture::start();
    fixture.commit_call("$pause", json!({ "name": "work" }));
    (0..10).for_each(|index| fixture.schedule_tasks("work", &format!("{index}."), 4_000, 10, 4_000));
    fixture.run_until(100);
    fixture.schedule_tasks("otherWork", "other", 1, 200, 1);
    fixture.commit_call("$pause", json!({ "name": "noop" }));
    fixture.commit_call("$resume", json!({ "name": "noop" }));
    fixture.leader.now = Duration::from_millis(200);
    (0..3).for_each(|_| fixture.run_step());
    assert_eq!(Vec::from_iter(fixture.run_times_ms.keys()), ["other0"]);

    fixture.commit_call("$resume", json!({ "name": "work" }));
    fixture.run_until(300);
    assert!(fixture.has_committed("0.0"));
}

#[test]
fn a_blocked_task_is_retried_every_second_beside_a_backlog() {
    let mut fixture = Fixture::start();
    fixture.schedule_tasks("resize", "grow", 1, 99, 1);
    fixture.schedule_tasks("resize", "keep", 4_000, 100, 4_000);
    fixture.set_free_bytes(0);
    fixture.run_until(100);
    fixture.check_lateness("grow0", 99, 0);
    fixture.run_until(1_090);
    assert!(!fixture.has_committed("grow0"));
    fixture.check_lateness("grow0", 99, 0);
    // The backlog's finished tasks have freed space.
    fixture.run_until(1_200);
    assert!(fixture.has_committed("grow0"));
}

#[test]
fn blocked_attempts_count_as_progress_and_a_later_task_frees_them() {
    const BLOCKED_COUNT: u64 = 3_000;
    let mut fixture = Fixture::start();
    // The window is then never empty, so the executor is never idle.
    fixture
        .leader
        .executor
        .enable_speculation(SpeculationConfig { slow_worker_count: 0, ..Default::default() });
    fixture.commit_call("storeText", json!({}));
    fixture.schedule_tasks("resize", "grow", BLOCKED_COUNT, 100, BLOCKED_COUNT);
    fixture.schedule_tasks("resize", "~free-the-others", 1, 100, 1);
    fixture.set_free_bytes(0);
    for second in 1..=3 {
        fixture.run_until(second * 1_000);
        fixture.leader.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS, Duration::ZERO)));
        assert_eq!(fixture.leader.progress_report_count, second as usize);
    }
    assert!(!fixture.has_committed("grow0"));
    fixture.run_until(10_000);
    let committed =
        BTreeSet::from_iter(fixture.leader.committed.iter().filter(|key| key.starts_with("grow")));
    assert_eq!(committed.len() as u64, BLOCKED_COUNT);
}

#[test]
fn retries_of_blocked_tasks_take_a_tenth_of_the_time() {
    let mut fixture = Fixture::start();
    fixture.schedule_tasks("resize", "grow", 1_500, 100, 1_500);
    fixture.set_free_bytes(0);
    fixture.run_until(3_000);
    let first_count = fixture.run_count;
    fixture.run_until(6_000);
    assert!((200..400).contains(&(fixture.run_count - first_count)), "{}", fixture.run_count - first_count);
}

#[test]
fn blocked_tasks_that_a_task_has_scheduled_for_past_times_do_not_starve_later_tasks() {
    let mut fixture = Fixture::start();
    let names = ["resize", "otherWork"];
    names.into_iter().for_each(|name| fixture.commit_call("$pause", json!({ "name": name })));
    fixture.schedule_tasks("seedGrowth", "seed", 1, 0, 1);
    fixture.schedule_tasks("otherWork", "other", 1, 1_000, 1);
    fixture.run_until(100);
    fixture.set_free_bytes(0);
    // After a long pause, `other0` does not overtake. Each of the 1,500 blocked tasks takes at most two turns before it.
    fixture.leader.now = Duration::from_secs(10);
    names.into_iter().for_each(|name| fixture.commit_call("$resume", json!({ "name": name })));
    fixture.run_until(15_000);
    assert!(fixture.has_committed("other0") && !fixture.has_committed("grow0"));

    fixture.set_free_bytes(1 << 30);
    fixture.run_until(25_000);
    assert_eq!(fixture.leader.committed.iter().filter(|key| key.starts_with("grow")).count(), 1_500);
}
