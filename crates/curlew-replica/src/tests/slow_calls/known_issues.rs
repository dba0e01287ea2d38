//! Open bugs in the order and the limits of the leader's work. Each test asserts the right behaviour.

use serde_json::json;

use super::*;
use crate::tests::{APPLICATION, executor};

const EXTRA_DECLARATIONS: &str = r#"
    export const spinLimited = mutation({
      rateLimit: { count: 1, windowMs: 60_000 },
      handler() {
        console.log("endless");
        for (;;);
      },
    });
    export const deleteLimited = mutation({
      args: { id: t.int(), line: t.string() },
      rateLimit: { count: 1, windowMs: 60_000 },
      handler(ctx, { id, line }) {
        console.log(line);
        for (let step = 0; step < 100_000; step++);
        ctx.db.delete(counters, id);
      },
    });
    export const spinByKey = task({
      handler(ctx) {
        console.log(ctx.task.key);
        for (let step = 0; ctx.task.key === "slow" && step < 100_000; step++);
      },
    });
    export const scheduleWithSuccessor = mutation({
      args: { key: t.string() },
      access: "public",
      handler(ctx, { key }) {
        ctx.tasks.schedule(spinByKey, {}, { key, delayMs: 1 });
        ctx.tasks.schedule(work, {}, { key: "successor", delayMs: 2 });
      },
    });
"#;

fn create_admin_call(subject: &str, name: &str, number: u64, arguments: &str) -> Mutation {
    let auth = Auth { subject: Some(subject.into()), roles: vec!["admin".into()], ..Auth::ANONYMOUS };
    Mutation { auth: Arc::new(auth), ..create_json_call(name, number.into(), number, arguments) }
}

/// Returns call 100, which adds `EXTRA_DECLARATIONS` to the application.
fn create_deploy() -> Mutation {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("app.ts"), [APPLICATION, EXTRA_DECLARATIONS].concat()).unwrap();
    let bundle = curlew_bundler::bundle_application(directory.path()).unwrap();
    let arguments =
        json!({ "code": bundle.code, "sourceMap": bundle.source_map, "allowDrop": [], "dryRun": false });
    create_admin_call("admin", "$deploy", 100, &arguments.to_string())
}

fn start_extended_leader() -> Leader {
    let mut leader = Leader::start();
    leader.send_call(create_deploy());
    assert!(leader.state.publish().catalog().get_task("spinByKey").is_some(), "{:?}", leader.refusals);
    leader.outcomes.clear();
    leader
}

impl Leader {
    fn run_all_jobs(&mut self) {
        while !self.jobs.is_empty() {
            self.run_job();
        }
    }

    /// Passes `input` to the executor, and then the earlier batches' commits. It learns of no new commit.
    fn run_round_trip(&mut self, input: ExecutorInput) {
        let mut outbox = Outbox::new("n1".into());
        let published = ExecutorInput::Published(self.state.publish(), LogIndex(0), Duration::ZERO);
        for input in [input, published] {
            self.executor.handle_input(create_now(self.now), input, &mut outbox);
        }
        for _ in 0..20 {
            self.executor.run_step(create_now(self.now), &mut outbox);
            self.now += Duration::from_micros(500);
            outbox.drain().for_each(|output| self.handle_output(output));
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a deploy waits for a backlog of slow calls")]
fn a_deploy_precedes_slow_calls_that_finish_in_each_round_trip() {
    let mut leader = Leader::start();
    (1..=20).for_each(|number| leader.send_call(create_spin(number, number)));
    for round in 0.. {
        let Some(job) = leader.jobs.pop_front() else { break };
        let mut outbox = Outbox::new("n1".into());
        leader.worker.handle_input(create_now(leader.now), job, &mut outbox);
        let Some(Output::Executor(result)) = outbox.drain().next() else { panic!("a slow job has a result") };
        if round == 1 {
            let calls = ExecutorInput::Calls(vec![receive_call(leader.now, create_deploy())]);
            leader.executor.handle_input(create_now(leader.now), calls, &mut outbox);
        }
        leader.run_round_trip(result);
    }
    leader.run_jobs_until(leader.now + Duration::from_secs(1));
    let index = leader.outcomes.iter().position(|(number, _)| *number == 100).expect("the deploy commits");
    assert!(index <= 5, "known issue: a deploy waits for a backlog of slow calls: {index} of 20 precede it");
}

#[test]
#[should_panic(expected = "known issue: a pause delays later slow calls by its length")]
fn a_pause_during_a_reservation_does_not_delay_the_next_contended_slow_call() {
    for pause in [Duration::ZERO, Duration::from_secs(20)] {
        let mut leader = run_conflicting_call();
        leader.send_call(create_add(12, 1));
        leader.now += pause;
        leader.run_job();
        let first_sent_ms = create_now(leader.now).wall_ms;
        leader.send_call(Mutation { first_sent_ms, ..create_spin(2, 1) });
        leader.send_call(Mutation { first_sent_ms, ..create_add(13, 1) });
        leader.run_jobs_until(leader.now + Duration::from_secs(4));
        let has_committed = |expected| leader.outcomes.iter().any(|(number, _)| *number == expected);
        assert!(has_committed(13) && (has_committed(2) || !pause.is_zero()), "{:?}", leader.outcomes);
        assert!(has_committed(2), "known issue: a pause delays later slow calls by its length");
    }
}

#[test]
#[should_panic(expected = "known issue: a slow delete with a rate limit is rejected at the data limit")]
fn a_slow_call_with_a_rate_limit_deletes_at_the_data_limit() {
    let mut leader = start_extended_leader();
    [1, 2].into_iter().for_each(|id| leader.send_call(create_add(10 + id, id)));
    for (id, subject, line) in [(1, "ann", ""), (2, "bob", "slow")] {
        leader.set_free_bytes(0);
        let arguments = json!({ "id": id, "line": line }).to_string();
        leader.send_call(create_admin_call(subject, "deleteLimited", id, &arguments));
        leader.run_all_jobs();
    }
    let outcomes = leader.list_outcomes();
    assert!(matches!(outcomes[2..], [(1, "null"), (2, "null" | "storage_full")]), "{outcomes:?}");
    assert_eq!(
        outcomes[3].1, "null",
        "known issue: a slow delete with a rate limit is rejected at the data limit"
    );
}

#[test]
fn concurrent_calls_that_reach_the_time_limit_stay_within_a_rate_limit() {
    let mut leader = start_extended_leader();
    (1..=2).for_each(|number| leader.send_call(create_admin_call("ann", "spinLimited", number, "{}")));
    leader.run_all_jobs();
    assert_eq!(leader.list_outcomes(), [(1, "time_limit_exceeded")]);
    assert_eq!(leader.refusals.len(), 1);
    assert!(format!("{:?}", leader.refusals).contains("rate_limited"), "{:?}", leader.refusals);
}

#[test]
#[should_panic(expected = "known issue: a fast task is overtaken after slow ones of its declaration")]
fn a_fast_task_keeps_its_order_after_slow_tasks_of_its_declaration() {
    let mut leader = start_extended_leader();
    for (number, key) in (1..).zip(["fast", "slow", "slow", "slow", "fast"]) {
        let arguments = json!({ "key": key }).to_string();
        leader.send_call(create_json_call("scheduleWithSuccessor", 1, number, &arguments));
        leader.run_jobs_until(leader.now + Duration::from_secs(1));
    }
    assert_eq!(leader.task_outcomes.len(), 10);
    assert_eq!(leader.task_outcomes[..2], ["fast", "successor"]);
    assert_eq!(
        leader.task_outcomes[8..],
        ["fast", "successor"],
        "known issue: a fast task is overtaken after slow ones of its declaration"
    );
}

#[test]
#[should_panic(expected = "known issue: a backlog of tasks for past times runs out of order")]
fn many_tasks_that_a_task_schedules_for_past_times_run_in_the_order_of_those_times() {
    let mut leader = executor::Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    let arguments =
        json!({ "name": "seedGrowth", "prefix": "seed", "count": 1, "atMs": START_MS, "perMs": 1 });
    let call = create_json_call("scheduleTasks", 1, 1, &arguments.to_string());
    leader.send_input(ExecutorInput::Calls(vec![receive_call(leader.now, call)]));
    for _ in 0..5_000 {
        leader.run_step(Duration::from_micros(100));
        leader.now += Duration::from_micros(10);
    }
    let parse_id = |key: &String| key.strip_prefix("grow")?.parse::<u32>().ok();
    let ids = Vec::from_iter(leader.committed.iter().filter_map(parse_id));
    assert_eq!(ids.len(), 1_500);
    // A higher id has an earlier time.
    assert!(ids.iter().rev().is_sorted(), "known issue: a backlog of tasks for past times runs out of order");
}
