//! An executor whose batches commit at once.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_queue::Share;
use curlew_script::Interpreter;
use curlew_state::{Batch, Origin, State};
use curlew_types::limits::MAX_FORWARDED_CALL_AGE_MS;
use curlew_types::{CallError, CallId, ErrorOutcome, LogIndex, Payload, SystemCode, Term};

use super::{START_MS, TestHost, create_call, create_now, create_state, receive_call};
use crate::cluster_clock::ClockOffset;
use crate::executor::Permit;
use crate::{
    DriverInput, Executor, ExecutorInput, LinkId, Mutation, Outbox, Output, ReceivedMutation, ReplyAddress,
    RouterInput, SpeculationConfig, StateMachine, WorkId,
};

/// Every task logs one line, with its key.
pub(super) struct Leader {
    pub executor: Executor,
    pub state: State,
    pub now: Duration,
    generation: u32,
    pub log_lines: Rc<RefCell<Vec<String>>>,
    /// The work that logged each line since the executor was created.
    work_ids: Rc<RefCell<Vec<WorkId>>>,
    /// The procedure or the task's key of each committed record.
    pub committed: Vec<String>,
    /// How often the executor has told the driver that it has not stalled.
    pub progress_report_count: usize,
    refusals: Vec<Option<SystemCode>>,
    /// The outcome of each refusal that went to the router, for a read barrier.
    final_outcomes: Vec<ErrorOutcome>,
    /// The outcome of each of `refusals`.
    reply_outcomes: Vec<ErrorOutcome>,
}

impl Leader {
    pub fn new(state: State, now: Duration, generation: u32) -> Self {
        let (log_lines, work_ids) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(Vec::new())));
        let (lines, ids) = (log_lines.clone(), work_ids.clone());
        let host = TestHost(move |line: &str| {
            lines.borrow_mut().push(line.to_owned());
            ids.borrow_mut().extend(WorkId::get_running().filter(|_| line != "loaded"));
        });
        let executor = Executor::new(Rc::new(RefCell::new(Interpreter::new(host))), [0; 32]);
        Self {
            executor,
            state,
            now,
            generation,
            log_lines,
            work_ids,
            committed: Vec::new(),
            progress_report_count: 0,
            refusals: Vec::new(),
            final_outcomes: Vec::new(),
            reply_outcomes: Vec::new(),
        }
    }

    pub fn send_input(&mut self, input: ExecutorInput) {
        let mut outbox = Outbox::new("n1".into());
        self.executor.handle_input(create_now(self.now), input, &mut outbox);
        let is_report = |output: &Output| matches!(output, Output::Driver(DriverInput::ExecutorIdle));
        self.progress_report_count += outbox.drain().filter(is_report).count();
    }

    pub fn send_call(&mut self, name: &str, id: u128) {
        self.send_input(ExecutorInput::Calls(vec![receive_call(self.now, create_call(name, id))]));
    }

    fn publish_version(&mut self) {
        let version = self.state.publish();
        self.send_input(ExecutorInput::Published(version, LogIndex(0), Duration::ZERO));
    }

    pub fn grant_permit(&mut self) {
        let permit = Permit { term: Term(1), generation: self.generation, start_index: LogIndex(0) };
        self.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS, Duration::ZERO)));
        self.send_input(ExecutorInput::SetPermit(Some(permit)));
        self.publish_version();
    }

    /// Runs a step that takes `task_duration` if it runs a task, and 1 µs otherwise.
    pub fn run_step(&mut self, task_duration: Duration) {
        let mut outbox = Outbox::new("n1".into());
        self.log_lines.borrow_mut().clear();
        self.executor.run_step(create_now(self.now), &mut outbox);
        let has_run_task = self.log_lines.borrow().iter().any(|line| line != "loaded");
        self.now += if has_run_task { task_duration } else { Duration::from_micros(1) };
        self.handle_outputs(&mut outbox);
    }

    /// Applies the proposed batches, and publishes the result.
    fn handle_outputs(&mut self, outbox: &mut Outbox) {
        for output in outbox.drain() {
            if let Output::Link(_, LinkResponse::Reply { result: Err(error), .. }) = &output {
                self.refusals.push(error.system_code());
                self.reply_outcomes.push(error.outcome);
            }
            if let Output::Router(RouterInput::Refused(refusals)) = &output {
                self.final_outcomes.extend(refusals.iter().map(|refusal| refusal.error.outcome));
            }
            let Output::Driver(DriverInput::Propose { batch, .. }) = output else { continue };
            assert!(!self.state.apply_batch(&batch).unwrap().is_skipped);
            self.committed.extend(Batch::decode(&batch).unwrap().records.iter().map(|record| {
                match &record.origin {
                    Origin::Call(call) => call.procedure.to_string(),
                    Origin::Task(task) => task.key.as_str().unwrap().to_owned(),
                    other => format!("{other:?}"),
                }
            }));
        }
        self.publish_version();
    }
}

/// Returns a leader on which the tasks `a` and `b` are due, and recur every millisecond.
fn start_with_tasks() -> Leader {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    leader.send_call("schedule", 1);
    (0..2).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!(std::mem::take(&mut leader.committed), ["schedule"]);
    leader.now += Duration::from_millis(1);
    leader
}

#[test]
fn slow_recurring_tasks_and_calls_get_equal_time() {
    let mut leader = start_with_tasks();
    (2..3_002).for_each(|id| leader.send_call("noop", id));
    (0..3_100).for_each(|_| leader.run_step(Duration::from_millis(2)));
    let call_counts: Vec<_> = leader.committed.split(|name| name != "noop").map(<[String]>::len).collect();
    assert_eq!((call_counts[1], call_counts[..3].iter().sum()), (2_000, 3_000_usize));
}

#[test]
fn a_burst_of_tasks_delays_neither_a_later_task_nor_another_declaration() {
    const TASK_DURATION: Duration = Duration::from_micros(200);
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    leader.send_call("scheduleBurst", 1);
    (0..2).for_each(|_| leader.run_step(Duration::ZERO));
    leader.committed.clear();
    leader.now = Duration::from_millis(10);
    (0..10_000).for_each(|_| leader.run_step(TASK_DURATION));

    assert_eq!(std::collections::BTreeSet::from_iter(&leader.committed).len(), 3_002);
    assert_eq!(leader.committed.len(), 3_002);
    for (key, delay_ms) in [("later", 50), ("the other declaration", 0)] {
        let index = leader.committed.iter().position(|committed| committed == key).unwrap();
        let lateness = (TASK_DURATION * index as u32).saturating_sub(Duration::from_millis(delay_ms));
        assert!(lateness < Duration::from_millis(50), "{key} was late by {lateness:?}");
    }
}

#[test]
fn a_small_call_overtakes_large_ones_that_wait_for_the_pipeline() {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    leader.send_call("noop", 1);
    (10..20).for_each(|id| leader.send_call("storeText", id));
    leader.send_call("noop", 2);
    // Nothing is applied during these steps.
    let (mut outbox, mut step_outbox) = (Outbox::new("n1".into()), Outbox::new("n1".into()));
    for _ in 0..100 {
        leader.executor.run_step(create_now(leader.now), &mut step_outbox);
        step_outbox.drain().for_each(|output| outbox.push(output));
        leader.now += Duration::from_micros(100);
    }
    leader.handle_outputs(&mut outbox);
    assert_eq!(leader.committed, ["noop", "storeText", "noop"]);
    // The first took 10 ms to be applied, so the next waits as long.
    (0..100).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!(leader.committed.len(), 3);
    leader.now += Duration::from_millis(10);
    (0..100).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!(leader.committed[3..], ["storeText"; 9]);
}

#[test]
fn calls_wait_only_while_committed_entries_wait_for_the_applier() {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    for (id, (apply_delay_ms, expected_count)) in (1..).zip([(9, 1), (10, 1), (0, 3)]) {
        let version = leader.state.publish();
        leader.send_input(ExecutorInput::Published(
            version,
            LogIndex(0),
            Duration::from_millis(apply_delay_ms),
        ));
        leader.send_call("noop", id);
        let mut outbox = Outbox::new("n1".into());
        (0..4).for_each(|_| _ = leader.executor.run_step(create_now(leader.now), &mut outbox));
        leader.handle_outputs(&mut outbox);
        assert_eq!(leader.committed.len(), expected_count);
    }
}

#[test]
fn rounds_are_paced_only_while_links_send_in_batches_and_at_most_2_ms_apart() {
    for (link_interval_ms, expected_gap_ms) in [(0, 0), (1, 1), (2, 2), (8, 2)] {
        let mut leader = Leader::new(create_state(), Duration::from_secs(1), 1);
        leader.grant_permit();
        leader.send_input(ExecutorInput::SetBatchInterval(Duration::from_millis(link_interval_ms)));
        let gaps_ms = [1, 2].map(|id| {
            let sent_at = leader.now;
            leader.send_call("noop", id);
            while leader.committed.len() < id as usize {
                leader.run_step(Duration::ZERO);
            }
            (leader.now - sent_at).as_millis()
        });
        assert_eq!(gaps_ms, [0, expected_gap_ms]);
        let sleep_time = leader.executor.get_next_input_time(leader.now).saturating_sub(leader.now);
        assert_eq!(sleep_time.as_millis(), u128::from(link_interval_ms >= 2));
    }
}

#[test]
fn a_waiting_call_keeps_only_its_chunk_in_memory_and_no_large_call() {
    let mut calls = Vec::from_iter((0..40).map(|id| create_call("noop", id)));
    calls[20].arguments.payload = Payload::from_value(&"x".repeat(5_000)).unwrap();
    let callers = Vec::from_iter(calls.iter().map(|call| Arc::downgrade(&call.auth)));
    let count_retained = || callers.iter().filter(|auth| auth.strong_count() > 0).count();
    let routes = vec![(Share::UnknownProcedures, ReplyAddress::new(LinkId(1), 1)); calls.len()];
    let mut received = ReceivedMutation::from_batch(Duration::ZERO, calls, routes);
    assert!(received.iter().map(|call| call.mutation.call_id.clone()).eq((0..40).map(CallId::Generated)));
    received.retain(|call| call.mutation.call_id == CallId::Generated(19));
    assert_eq!(count_retained(), 4);
}

#[test]
fn a_call_with_4096_waiting_attempts_gets_no_more_and_commits_once() {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    let calls = (0..4_100).map(|_| receive_call(leader.now, create_call("noop", 1))).collect();
    let mut outbox = Outbox::new("n1".into());
    leader.executor.handle_input(create_now(leader.now), ExecutorInput::Calls(calls), &mut outbox);
    leader.handle_outputs(&mut outbox);
    assert_eq!(leader.refusals, [Some(SystemCode::Overloaded); 4]);
    (0..9_000).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!((leader.committed, leader.refusals.len()), (vec!["noop".into()], 4));
}

#[test]
fn a_call_whose_search_is_blamed_is_refused_without_a_search() {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    let (mut calls, mut blamed_work) =
        ([1, 2].map(|id| create_call("noop", id)), crate::BlamedWork::default());
    let search_id = WorkId::from_call(&calls[0]).to_search_id();
    blamed_work.insert(leader.now, search_id);
    crate::Mutation::prepare_batch(&mut calls, &leader.state.publish(), &blamed_work);
    assert_eq!(calls.each_ref().map(|call| call.preparation.is_some()), [false, true]);

    leader.send_input(ExecutorInput::Blame(search_id));
    let (calls, mut outbox) = (calls.map(|call| receive_call(leader.now, call)), Outbox::new("n1".into()));
    leader.executor.handle_input(create_now(leader.now), ExecutorInput::Calls(calls.into()), &mut outbox);
    leader.handle_outputs(&mut outbox);
    (0..4).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!((leader.committed, leader.reply_outcomes), (vec!["noop".into()], vec![ErrorOutcome::Unknown]));
}

#[test]
fn a_call_is_not_searched_again_after_a_crash_in_the_search_of_its_batch() {
    let (version, mut blamed_work) = (create_state().publish(), crate::BlamedWork::default());
    let create_batch = || [1, 2, 3].map(|id| create_call("noop", id));
    let mut crashed_id = None;
    for mut call in create_batch() {
        call.prepare_unless_blamed(&version, &blamed_work, |version, subject, call_id| {
            if *call_id == CallId::Generated(2) {
                crashed_id = WorkId::get_running();
            }
            version.prepare_admission(subject, call_id)
        });
    }
    blamed_work.insert(Duration::ZERO, crashed_id.expect("the search has an id"));
    let mut calls = create_batch();
    crate::Mutation::prepare_batch(&mut calls, &version, &blamed_work);
    assert_eq!(calls.each_ref().map(|call| call.preparation.is_some()), [true, false, true]);
    assert_eq!(crashed_id, Some(WorkId::from_call(&calls[1]).to_search_id()));
}

#[test]
fn blamed_tasks_commit_as_failures_without_running() {
    let mut crashed_leader = start_with_tasks();
    (0..2).for_each(|_| crashed_leader.run_step(Duration::ZERO));
    let blamed_ids = crashed_leader.work_ids.take();
    assert_eq!(blamed_ids.len(), 2);

    let mut leader = start_with_tasks();
    blamed_ids.into_iter().for_each(|id| leader.send_input(ExecutorInput::Blame(id)));
    (0..4).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!(leader.committed, ["a", "b"]);
    assert_eq!(leader.work_ids.take(), []);

    // The next occurrences would crash this leader too, also once the blame has expired.
    leader.now += crate::BLAME_RETENTION + Duration::from_millis(1);
    (0..4).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!(leader.work_ids.take(), []);
    assert_eq!(leader.state.publish().get_task_backlog().failed_count, 2);
}

#[test]
fn a_bundle_that_was_loaded_without_a_permit_serves_the_first_call() {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    let version = leader.state.publish();
    leader.send_input(ExecutorInput::LoadBundle(version));
    leader.run_step(Duration::ZERO);
    assert_eq!(*leader.log_lines.borrow(), ["loaded"]);

    leader.grant_permit();
    leader.send_call("noop", 1);
    leader.run_step(Duration::ZERO);
    assert!(leader.log_lines.borrow().is_empty());
    leader.run_step(Duration::ZERO);
    assert_eq!(leader.committed, ["noop"]);
}

/// The gateway may have sent the call to another node meanwhile, and that outcome may have expired.
#[test]
fn an_http_mutation_that_the_network_delayed_does_not_run() {
    let mut leader = Leader::new(create_state(), Duration::from_millis(MAX_FORWARDED_CALL_AGE_MS), 1);
    leader.grant_permit();
    for (id, first_sent_ms) in [(1, START_MS), (2, START_MS - 1)] {
        let call = Mutation { first_sent_ms, ..create_call("noop", id) };
        leader.send_input(ExecutorInput::Calls(vec![receive_call(leader.now, call)]));
    }
    (0..8).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!(leader.committed.iter().filter(|name| *name == "noop").count(), 1);
    assert_eq!(leader.refusals, [Some(SystemCode::CallExpired)]);
}

/// The attempts of one call differ if, for example, their tokens do. With speculation the second is in the window.
#[test]
fn a_refusal_is_not_final_while_another_attempt_is_queued() {
    let create_refused_call = |id| {
        let refusal = CallError::system(SystemCode::AccessDenied, "the token lacks a role");
        Mutation { refusal: Some(Box::new(refusal)), ..create_call("noop", id) }
    };
    for has_speculation in [false, true] {
        let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
        if has_speculation {
            leader.executor.enable_speculation(SpeculationConfig::default());
        }
        leader.grant_permit();
        leader.send_call("noop", 1);
        (0..4).for_each(|_| leader.run_step(Duration::ZERO));

        let mut calls = vec![create_refused_call(2), create_refused_call(3)];
        calls.extend([create_call("noop", 2), create_refused_call(4), create_refused_call(4)]);
        let calls = calls.into_iter().map(|call| receive_call(leader.now, call)).collect();
        leader.send_input(ExecutorInput::Calls(calls));
        (0..32).for_each(|_| leader.run_step(Duration::ZERO));
        assert_eq!(leader.committed, ["noop", "noop"]);
        assert_eq!(leader.final_outcomes, [ErrorOutcome::NotExecuted; 3], "calls 3 and 4 never run");
        assert_eq!(leader.reply_outcomes, []);

        leader.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS, Duration::ZERO)));
        leader.run_step(Duration::ZERO);
        assert_eq!(leader.reply_outcomes, [ErrorOutcome::Unknown], "call 2 has committed");
    }
}

#[test]
fn a_backlog_advances_although_each_woken_worker_preempts_the_executor() {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.executor.enable_speculation(SpeculationConfig::default());
    leader.grant_permit();
    // The step after a run measures it.
    let run_step = |leader: &mut Leader, preemption: Duration| {
        let mut outbox = Outbox::new("n1".into());
        leader.executor.run_step(create_now(leader.now), &mut outbox);
        let outputs = Vec::from_iter(outbox.drain());
        let has_job = outputs.iter().any(|output| matches!(output, Output::SpeculationWorker(_)));
        leader.now += if has_job { preemption } else { Duration::from_micros(20) };
        outputs.into_iter().for_each(|output| outbox.push(output));
        leader.handle_outputs(&mut outbox);
    };
    leader.send_call("noop", 1);
    (0..4).for_each(|_| run_step(&mut leader, Duration::ZERO));
    (2..=1_000).for_each(|id| leader.send_call("noop", id));
    while leader.committed.len() < 1_000 && leader.now < Duration::from_secs(4) {
        run_step(&mut leader, Duration::from_millis(2));
    }
    assert_eq!(leader.committed.len(), 1_000, "after {:?}", leader.now);
}

/// Runs `leader` until it is idle, and returns the records that it has committed since the last call.
fn take_records(leader: &mut Leader) -> Vec<String> {
    (0..20).for_each(|_| leader.run_step(Duration::ZERO));
    std::mem::take(&mut leader.committed)
}

#[test]
fn internal_records_need_no_call() {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    leader.send_call("noop", 1);
    assert_eq!(take_records(&mut leader), ["noop"]);

    // The outcome expires during a pause.
    leader.now += Duration::from_secs(86_400);
    let limit = curlew_state::SizeLimit { max_data_bytes: 1 << 30, memory_bytes: 8 << 30 };
    leader.send_input(ExecutorInput::SetSizeLimit(limit));
    leader.send_input(ExecutorInput::CommitMarker(1));
    assert_eq!(take_records(&mut leader), ["VerifyMarker { id: 1 }", "Time"]);
    assert_eq!(leader.state.publish().size_limit(), limit);
}

fn send_size_limit(leader: &mut Leader, max_data_bytes: u64) {
    let limit = curlew_state::SizeLimit { max_data_bytes, ..curlew_state::SizeLimit::NONE };
    leader.send_input(ExecutorInput::SetSizeLimit(limit));
}

const NOTES_APPLICATION: &str = r#"
    import { mutation, t, table, task } from "@curlew/server";
    export const notes = table({ id: t.serial(), text: t.string() }, { primaryKey: "id" });
    const insertNote = (ctx) => void ctx.db.insert(notes, { text: "x".repeat(500) });
    export const addNote = mutation({ access: "public", handler: insertNote });
    export const addLater = task({ args: {}, handler: insertNote });
    export const scheduleNote = mutation({
      access: "public",
      handler: (ctx) => void ctx.tasks.schedule(addLater, {}, { key: "note", delayMs: 1000 }),
    });
"#;

/// Returns a leader of [`NOTES_APPLICATION`] that has committed one call of `procedure`.
fn start_notes_leader(procedure: &str) -> Leader {
    let mut state = State::new();
    state.set_epoch(super::EPOCH, curlew_state::StateConfig::default());
    let mut leader = Leader::new(super::deploy_source(state, NOTES_APPLICATION, "", 0), Duration::ZERO, 1);
    leader.grant_permit();
    leader.send_call(procedure, 1);
    assert_eq!(take_records(&mut leader), [procedure]);
    leader
}

/// Returns a leader whose size limit of 1 byte has blocked a task.
fn start_with_blocked_task() -> Leader {
    let mut leader = start_notes_leader("scheduleNote");
    send_size_limit(&mut leader, 1);
    assert_eq!(take_records(&mut leader), ["Time"]);
    leader.now += Duration::from_secs(2);
    assert_eq!(take_records(&mut leader), [""; 0]);
    leader
}

#[test]
fn raised_size_limit_unblocks_a_task() {
    let mut leader = start_with_blocked_task();
    for (max_data_bytes, expected_records) in [(2, vec!["Time"]), (1 << 30, vec!["Time", "note"])] {
        send_size_limit(&mut leader, max_data_bytes);
        leader.now += Duration::from_secs(2);
        assert_eq!(take_records(&mut leader), expected_records);
    }
}

#[test]
fn raised_size_limit_applies_to_the_first_call() {
    let mut leader = start_with_blocked_task();
    let initial_bytes = leader.state.publish().data_bytes();
    send_size_limit(&mut leader, 1 << 30);
    leader.send_call("addNote", 2);
    assert_eq!(take_records(&mut leader), ["Time", "addNote"]);
    assert_eq!(leader.state.publish().size_limit().max_data_bytes, 1 << 30);
    assert!(leader.state.publish().data_bytes() > initial_bytes);
}

#[test]
fn new_leader_continues_a_backfill() {
    let source =
        NOTES_APPLICATION.replace("primaryKey:", r#"indexes: { byText: { fields: ["text"] } }, primaryKey:"#);
    let state = super::deploy_source(start_notes_leader("addNote").state, &source, "", 2);
    let mut leader = Leader::new(state, Duration::ZERO, 2);
    leader.grant_permit();
    let has_backfill = take_records(&mut leader).iter().any(|origin| origin == "DeployStep");
    assert!(has_backfill);
}

/// Returns the records that each of two calls causes on a leader whose outcome table is full.
fn send_calls_to_full_outcome_table() -> [Vec<String>; 2] {
    let mut state = State::new();
    state.set_epoch(
        super::EPOCH,
        curlew_state::StateConfig {
            max_outcome_bytes_per_subject: 1,
            ..curlew_state::StateConfig::default()
        },
    );
    let mut leader = Leader::new(super::deploy_with_prefix(state, "", 0), Duration::ZERO, 1);
    leader.grant_permit();
    // The deploy's outcome fills the share.
    leader.now += Duration::from_secs(86_400);
    [1, 2].map(|call_id| {
        let mut call = create_call("noop", call_id);
        call.first_sent_ms += leader.now.as_millis() as u64;
        leader.send_input(ExecutorInput::Calls(vec![receive_call(leader.now, call)]));
        take_records(&mut leader)
    })
}

#[test]
fn full_outcome_table_drains() {
    assert_eq!(send_calls_to_full_outcome_table(), [["Time"], ["noop"]]);
}
