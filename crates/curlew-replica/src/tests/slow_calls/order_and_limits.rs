//! The order and the limits of the leader's work, beside slow calls, pauses and deploys.

use curlew_types::{Epoch, Lineage};
use serde_json::json;

use super::*;
use crate::tests::{APPLICATION, EPOCH};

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
        if (id < 0) throw new Error("the id is negative");
        ctx.db.delete(counters, id);
      },
    });
    export const spinByKey = task({
      handler(ctx) {
        console.log(ctx.task.key);
        for (let step = 0; ctx.task.key === "slow" && step < 100_000; step++);
        if (ctx.task.key === "large") ctx.db.upsert(texts, { id: 2, text: "x".repeat(600_000) });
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

/// Returns call `number`, which deploys `source`.
fn create_deploy(number: u64, source: &str, allow_drop: &[&str], is_dry_run: bool) -> Mutation {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("app.ts"), source).unwrap();
    let bundle = curlew_bundler::bundle_application(directory.path()).unwrap();
    let arguments = json!({
        "code": bundle.code, "sourceMap": bundle.source_map, "allowDrop": allow_drop, "dryRun": is_dry_run
    });
    create_admin_call("admin", "$deploy", number, &arguments.to_string())
}

/// Returns call 100, which adds `EXTRA_DECLARATIONS` to the application.
fn create_extending_deploy(is_dry_run: bool) -> Mutation {
    create_deploy(100, &[APPLICATION, EXTRA_DECLARATIONS].concat(), &[], is_dry_run)
}

fn start_extended_leader() -> Leader {
    let mut leader = Leader::start();
    leader.send_call(create_extending_deploy(false));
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
fn a_deploy_precedes_slow_calls_that_finish_in_each_round_trip() {
    for is_dry_run in [false, true] {
        let mut leader = Leader::start();
        (1..=20).for_each(|number| leader.send_call(create_spin(number, number)));
        for round in 0.. {
            let Some(job) = leader.jobs.pop_front() else { break };
            let mut outbox = Outbox::new("n1".into());
            leader.worker.handle_input(create_now(leader.now), job, &mut outbox);
            let Some(Output::Executor(result)) = outbox.drain().next() else {
                panic!("a slow job has a result")
            };
            if round == 1 {
                let calls = vec![receive_call(leader.now, create_extending_deploy(is_dry_run))];
                leader.executor.handle_input(
                    create_now(leader.now),
                    ExecutorInput::Calls(calls),
                    &mut outbox,
                );
            }
            leader.run_round_trip(result);
        }
        leader.run_jobs_until(leader.now + Duration::from_secs(4));
        let index =
            leader.outcomes.iter().position(|(number, _)| *number == 100).expect("the deploy commits");
        assert!(index <= 2, "{index} of 20 slow calls precede the deploy");
        assert_eq!(leader.outcomes.len(), 21);
    }
}

#[test]
fn a_deploy_and_later_calls_precede_the_clearing_of_dropped_fields() {
    let create_source = |fields: &str| {
        let declarations = r#"
            export const notes = table({ id: t.serial(), FIELDS }, { primaryKey: "id" });
            export const addNotes = mutation({
              handler(ctx) { for (let count = 0; count < 4_000; count++) ctx.db.insert(notes, {}); },
            });
        "#;
        [APPLICATION, &declarations.replace("FIELDS", fields)].concat()
    };
    let mut leader = Leader::start();
    leader.send_call(create_deploy(100, &create_source("rank: t.int().default(1)"), &[], false));
    (1..=10).for_each(|number| leader.send_call(create_admin_call("ann", "addNotes", number, "{}")));
    let calls = [
        create_deploy(101, &create_source(""), &["notes.rank"], false),
        create_deploy(102, &create_source(""), &[], false),
        create_add(20, 1),
    ];
    for call in calls {
        leader.run_round_trip(ExecutorInput::Calls(vec![receive_call(leader.now, call)]));
    }
    (0..2).for_each(|_| leader.run_round_trip(ExecutorInput::Calls(Vec::new())));
    let numbers = Vec::from_iter(leader.outcomes[11..].iter().map(|(number, _)| *number));
    assert_eq!(numbers, [101, 102, 20]);
    let record_count = leader.record_times_ms.len();
    leader.advance_time(SLOW_TIME);
    assert!(leader.record_times_ms.len() >= record_count + 3, "the clearing has not continued");
}

#[test]
fn the_skip_of_a_legacy_recoverys_serial_keys_precedes_a_waiting_deploy() {
    let declarations = r#"
        export const notes = table({ id: t.serial() }, { primaryKey: "id" });
        export const addNote = mutation({ handler: (ctx) => ctx.db.insert(notes, {}).id });
    "#;
    let mut leader = Leader::start();
    let retired_epochs = vec![Epoch(EPOCH.0 + 1)];
    leader.state.set_lineage(Lineage { cluster_id: u64::MAX, epoch: EPOCH, retired_epochs });
    let permit = Permit { term: Term(2), generation: 1, start_index: LogIndex(0) };
    let input = ExecutorInput::SetPermit(Some(permit));
    leader.executor.handle_input(create_now(leader.now), input, &mut Outbox::new("n1".into()));
    leader.send_call(create_deploy(100, &[APPLICATION, declarations].concat(), &[], false));
    leader.send_call(create_admin_call("ann", "addNote", 1, "{}"));
    let key: u64 = leader.outcomes[1].1.parse().unwrap();
    assert!(key > u32::MAX.into(), "the key {key} is in the block that the lost records used");
}

impl Leader {
    /// Sends a slow call and a write to its row, and returns whether the slow call commits within `timeout`.
    fn commit_contended_call(&mut self, timeout: Duration) -> bool {
        let first_sent_ms = create_now(self.now).wall_ms;
        self.send_call(Mutation { first_sent_ms, ..create_spin(2, 1) });
        self.send_call(Mutation { first_sent_ms, ..create_add(13, 1) });
        self.run_jobs_until(self.now + timeout);
        let has_committed = |expected| self.outcomes.iter().any(|(number, _)| *number == expected);
        assert!(has_committed(13), "{:?}", self.outcomes);
        has_committed(2)
    }
}

const PAUSE: Duration = Duration::from_secs(20);

fn run_paused_reservation() -> Leader {
    let mut leader = run_conflicting_call();
    leader.send_call(create_add(12, 1));
    leader.now += PAUSE;
    leader.run_job();
    leader
}

#[test]
fn a_pause_during_a_reservation_does_not_delay_the_next_contended_slow_call() {
    assert!(run_paused_reservation().commit_contended_call(Duration::from_secs(3)));
}

#[test]
fn a_reservation_under_an_earlier_permit_delays_no_contended_slow_call() {
    let mut leader = run_paused_reservation();
    leader.grant_permit(2);
    assert!(leader.commit_contended_call(5 * SLOW_TIME));
}

#[test]
fn a_pause_during_a_serial_run_does_not_delay_the_next_contended_slow_call() {
    let mut leader = run_conflicting_call();
    leader.run_job();
    // Each run of this call is overtaken, until it runs on the executor's thread.
    leader.send_call(create_json_call("getTimeSlowly", 5, 30, "{}"));
    // Each is longer than the time that was predicted from the previous one.
    for (number, run_time_s) in [(31, 0), (32, 1), (33, 3), (34, 8)] {
        leader.now += Duration::from_secs(run_time_s);
        let first_sent_ms = create_now(leader.now).wall_ms;
        leader.send_call(Mutation { first_sent_ms, ..create_json_call("getTime", 6, number, "{}") });
        if number < 34 {
            leader.run_job();
        }
    }
    // With calls of two procedures, the executor's thread counts as shared.
    leader.send_call(Mutation {
        first_sent_ms: create_now(leader.now).wall_ms,
        ..create_json_call("noop", 6, 35, "{}")
    });
    let (mut outbox, serial_time) = (Outbox::new("n1".into()), leader.serial_time.get());
    leader.worker.handle_input(create_now(leader.now), leader.jobs.pop_front().unwrap(), &mut outbox);
    let Some(Output::Executor(result)) = outbox.drain().next() else { panic!("a slow job has a result") };
    leader.executor.handle_input(create_now(leader.now), result, &mut outbox);
    let has_run_serially = (0..10).any(|_| {
        leader.executor.run_step(create_now(leader.now), &mut outbox);
        outbox.drain().for_each(|output| leader.handle_output(output));
        leader.serial_time.get() > serial_time
    });
    assert!(has_run_serially);
    leader.now += PAUSE;
    assert!(leader.commit_contended_call(Duration::from_secs(4)));
}

#[test]
fn a_pause_during_a_run_that_reads_the_time_does_not_put_the_next_runs_time_as_far_ahead() {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("scheduleTimedSpin", 3, 1, "{}"));
    leader.advance_time(Duration::from_millis(1_100));
    leader.now += PAUSE;
    let first_sent_ms = create_now(leader.now).wall_ms;
    leader.send_call(Mutation { first_sent_ms, ..create_add(10, 1) });
    leader.run_job();
    let mut outbox = Outbox::new("n1".into());
    leader.worker.handle_input(create_now(leader.now), leader.jobs.pop_front().unwrap(), &mut outbox);
    let Some(Output::Executor(ExecutorInput::SlowCallFinished(result))) = outbox.drain().next() else {
        panic!("a slow job has a result")
    };
    let lead_ms = result.get_timed_task().unwrap().1 - create_now(leader.now).wall_ms;
    assert!(lead_ms <= 3_005, "the time of the second run is {lead_ms} ms ahead");
}

#[test]
fn a_slow_call_with_a_rate_limit_deletes_at_the_data_limit() {
    let mut leader = start_extended_leader();
    [1, 2].into_iter().for_each(|id| leader.send_call(create_add(10 + id, id)));
    for (id, subject, line) in [(1, "ann", ""), (2, "bob", "slow")] {
        leader.set_free_bytes(0);
        let arguments = json!({ "id": id, "line": line }).to_string();
        leader.send_call(create_admin_call(subject, "deleteLimited", id, &arguments));
        leader.run_all_jobs();
    }
    assert_eq!(leader.list_outcomes()[2..], [(1, "null"), (2, "null")]);
}

#[test]
fn a_slow_call_with_a_rate_limit_that_throws_at_the_data_limit_runs_once_on_a_worker() {
    let mut leader = start_extended_leader();
    leader.set_free_bytes(0);
    leader.send_call(create_admin_call("ann", "deleteLimited", 1, r#"{"id":-1,"line":"slow"}"#));
    leader.run_job();
    assert_eq!((leader.list_outcomes(), leader.jobs.len()), (vec![(1, "procedure_failed")], 0));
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

fn create_task_pair_call(number: u64, key: &str) -> Mutation {
    create_json_call("scheduleWithSuccessor", 1, number, &json!({ "key": key }).to_string())
}

/// Returns a leader on which the last three tasks of `spinByKey` were slow.
fn run_slow_tasks() -> Leader {
    let mut leader = start_extended_leader();
    for number in 1..=3 {
        leader.send_call(create_task_pair_call(number, "slow"));
        leader.run_all_jobs();
    }
    assert_eq!(std::mem::take(&mut leader.task_outcomes).len(), 6);
    leader
}

#[test]
fn a_fast_task_keeps_its_order_after_slow_tasks_of_its_declaration() {
    let mut leader = run_slow_tasks();
    leader.send_call(create_task_pair_call(4, "fast"));
    leader.run_all_jobs();
    assert_eq!(leader.task_outcomes, ["fast", "successor"]);
}

#[test]
fn a_series_of_slow_tasks_has_few_trials_and_a_later_fast_task_keeps_its_order() {
    let mut leader = run_slow_tasks();
    let mut run_series = |numbers: Range<u64>| {
        let (started_at, serial_time) = (leader.now, leader.serial_time.get());
        for number in numbers {
            leader.send_call(create_task_pair_call(number, "slow"));
            leader.run_all_jobs();
        }
        (leader.now - started_at, (leader.serial_time.get() - serial_time).div_duration_f64(SLOW_TIME))
    };
    run_series(4..14);
    let (duration, trial_count) = run_series(14..24);
    assert!(trial_count <= duration.as_secs_f64() + 1.0, "{trial_count} trials in {duration:?}");

    leader.advance_time(Duration::from_secs(1));
    leader.task_outcomes.clear();
    leader.send_call(create_task_pair_call(24, "fast"));
    leader.run_all_jobs();
    assert_eq!(leader.task_outcomes, ["fast", "successor"]);
}

#[test]
#[should_panic(expected = "known issue: a fast task is overtaken during a series of slow ones")]
fn a_fast_task_keeps_its_order_during_a_series_of_slow_tasks_of_its_declaration() {
    let mut leader = run_slow_tasks();
    // The series ends with the first task that has no trial.
    let last_number = (4..24).find(|number| {
        let serial_time = leader.serial_time.get();
        leader.send_call(create_task_pair_call(*number, "slow"));
        leader.run_all_jobs();
        leader.serial_time.get() == serial_time
    });
    leader.task_outcomes.clear();
    leader.send_call(create_task_pair_call(last_number.unwrap_or(23) + 1, "fast"));
    leader.run_all_jobs();
    assert_eq!(leader.task_outcomes.len(), 2);
    assert_eq!(
        leader.task_outcomes,
        ["fast", "successor"],
        "known issue: a fast task is overtaken during a series of slow ones"
    );
}

#[test]
#[should_panic(expected = "known issue: a fast task is overtaken beside a slow one of its declaration")]
fn a_fast_task_keeps_its_order_while_a_slow_task_of_its_declaration_runs() {
    let mut leader = run_slow_tasks();
    leader.send_call(create_task_pair_call(4, "slow"));
    leader.send_call(create_task_pair_call(5, "fast"));
    leader.run_all_jobs();
    leader.task_outcomes.retain(|key| key != "slow");
    assert_eq!(leader.task_outcomes.len(), 3);
    assert_eq!(
        leader.task_outcomes[1..],
        ["fast", "successor"],
        "known issue: a fast task is overtaken beside a slow one of its declaration"
    );
}

#[test]
fn only_a_large_task_waits_for_bandwidth_after_a_large_task_of_its_declaration() {
    for (key, expected_order) in [("small", ["small", "successor"]), ("large", ["successor", "large"])] {
        let mut leader = start_extended_leader();
        // The first large record is applied after 10 ms, so no other may follow it for as long.
        for (number, key) in [(1, "large"), (2, key)] {
            let calls = vec![receive_call(leader.now, create_task_pair_call(number, key))];
            leader.run_round_trip(ExecutorInput::Calls(calls));
        }
        leader.advance_time(SLOW_TIME);
        assert_eq!(leader.task_outcomes[2..], expected_order);
    }
}
