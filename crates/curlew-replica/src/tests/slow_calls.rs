//! An executor whose worker runs a job only when the test says so.

mod order_and_limits;

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_script::{Host, Interpreter, LogLevel};
use curlew_state::{Batch, Origin, SizeLimit, State};
use curlew_types::{
    Arguments, Auth, CallError, CallId, Dialect, ErrorOutcome, LogIndex, Payload, SessionCall, SessionId,
    SystemCode, Term,
};

use super::{START_MS, create_call, create_now, create_state, receive_call};
use crate::{
    ClockOffset, DriverInput, Executor, ExecutorInput, Mutation, Outbox, Output, Permit, RouterInput,
    SharedInterpreter, SpeculationConfig, SpeculationJob, SpeculationWorker, StateMachine,
};

const SLOW_TIME: Duration = Duration::from_millis(100);

/// A host whose clock advances by what a procedure logs.
struct ClockHost(Rc<Cell<Duration>>);

impl Host for ClockHost {
    fn read_clock(&self) -> Duration {
        self.0.get()
    }

    fn write_log(&self, _level: LogLevel, _source: &str, message: &str) {
        match message {
            "slow" => self.0.set(self.0.get() + SLOW_TIME),
            "endless" => self.0.set(self.0.get() + Duration::from_secs(2)),
            _ => {}
        }
    }
}

pub(super) fn create_interpreter(clock: Rc<Cell<Duration>>) -> SharedInterpreter {
    Rc::new(Interpreter::new(ClockHost(clock)).into())
}

pub(super) struct Leader {
    executor: Executor,
    worker: SpeculationWorker,
    state: State,
    /// The time that procedures have taken on the executor's thread.
    serial_time: Rc<Cell<Duration>>,
    now: Duration,
    jobs: VecDeque<SpeculationJob>,
    /// The number of each committed call, with its result's text or its error's code.
    outcomes: Vec<(u64, String)>,
    /// The key of each committed task, with any error's code.
    pub task_outcomes: Vec<String>,
    /// The time for which each committed task was due.
    task_due_times_ms: Vec<u64>,
    pub refusals: Vec<CallError>,
    redirect_count: usize,
    /// The time of each committed record.
    record_times_ms: Vec<u64>,
}

pub(super) fn create_json_call(name: &str, session: u128, number: u64, arguments: &str) -> Mutation {
    Mutation {
        arguments: Arguments { payload: Payload::from_json(arguments).unwrap(), dialect: Dialect::Json },
        call_id: CallId::Session { session: SessionId(session), number },
        order: Some(SessionCall { previous: 0, lowest: 1 }),
        ..create_call(name, 0)
    }
}

fn create_spin(number: u64, id: u64) -> Mutation {
    create_json_call("spin", 1, number, &format!(r#"{{"id":{id},"isEndless":false}}"#))
}

fn create_add(number: u64, id: u64) -> Mutation {
    create_json_call("add", 2, number, &format!(r#"{{"id":{id},"line":""}}"#))
}

impl Leader {
    pub fn start() -> Self {
        let serial_time = Rc::default();
        let mut leader = Self {
            executor: Executor::new(create_interpreter(Rc::clone(&serial_time)), [0; 32]),
            worker: SpeculationWorker::new(create_interpreter(Rc::default()), Rc::default()),
            state: create_state(),
            serial_time,
            now: Duration::ZERO,
            jobs: VecDeque::new(),
            outcomes: Vec::new(),
            task_outcomes: Vec::new(),
            task_due_times_ms: Vec::new(),
            refusals: Vec::new(),
            redirect_count: 0,
            record_times_ms: Vec::new(),
        };
        let config = SpeculationConfig {
            min_lead: Duration::MAX,
            slow_worker_count: 2,
            ..SpeculationConfig::default()
        };
        leader.executor.enable_speculation(config);
        leader.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS, Duration::ZERO)));
        leader.grant_permit(1);
        leader
    }

    fn grant_permit(&mut self, generation: u32) {
        let permit = Permit { term: Term(1), generation, start_index: LogIndex(0) };
        self.send_input(ExecutorInput::SetPermit(Some(permit)));
    }

    /// Passes `input` to the executor, and commits its batches for 20 ms.
    fn send_input(&mut self, input: ExecutorInput) {
        let mut outbox = Outbox::new("n1".into());
        self.executor.handle_input(create_now(self.now), input, &mut outbox);
        for _ in 0..40 {
            let published = ExecutorInput::Published(self.state.publish(), LogIndex(0), Duration::ZERO);
            self.executor.handle_input(create_now(self.now), published, &mut outbox);
            self.executor.run_step(create_now(self.now), &mut outbox);
            self.now += Duration::from_micros(500);
            outbox.drain().for_each(|output| self.handle_output(output));
        }
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::SpeculationWorker(job) => self.jobs.push_back(job),
            Output::Driver(DriverInput::Propose { batch, .. }) => {
                for record in Batch::decode(&batch).unwrap().records {
                    self.record_times_ms.push(record.time_ms);
                    if let Origin::Task(task) = record.origin {
                        let code =
                            record.result.err().map(|error| format!(" {}", error.code)).unwrap_or_default();
                        self.task_due_times_ms.push(task.due_ms);
                        self.task_outcomes.push(format!("{}{code}", task.key.as_str().unwrap()));
                    }
                }
                for call in
                    self.state.apply_batch(&batch).unwrap().records.into_iter().flat_map(|record| record.call)
                {
                    let CallId::Session { number, .. } = call.call_id else {
                        panic!("each call has a session")
                    };
                    let format_value =
                        |value: Payload| value.to_value::<serde_json::Value>().unwrap().to_string();
                    self.outcomes.push((
                        number,
                        call.outcome.result.map_or_else(|error| error.code.to_string(), format_value),
                    ));
                }
            }
            Output::Router(RouterInput::Refused(refusals)) => {
                self.refusals.extend(refusals.into_iter().map(|refusal| refusal.error));
            }
            Output::Link(_, LinkResponse::Redirect { may_have_run: false, .. }) => self.redirect_count += 1,
            _ => {}
        }
    }

    pub fn send_call(&mut self, call: Mutation) {
        self.send_input(ExecutorInput::Calls(vec![receive_call(self.now, call)]));
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.send_input(ExecutorInput::Calls(Vec::new()));
        }
    }

    fn schedule_spins(&mut self, number: u64, count: usize, is_endless: bool) {
        let arguments = format!(r#"{{"count":{count},"isEndless":{is_endless}}}"#);
        self.send_call(create_json_call("scheduleSpins", 3, number, &arguments));
    }

    pub fn run_job(&mut self) {
        let mut outbox = Outbox::new("n1".into());
        self.now += SLOW_TIME;
        self.worker.handle_input(
            create_now(self.now),
            self.jobs.pop_front().expect("a job waits"),
            &mut outbox,
        );
        let Some(Output::Executor(input)) = outbox.drain().next() else { panic!("a slow job has a result") };
        self.send_input(input);
    }

    /// Runs each job as it appears until the time is `end`, and returns their number.
    pub fn run_jobs_until(&mut self, end: Duration) -> usize {
        let mut job_count = 0;
        while self.now < end {
            job_count += usize::from(!self.jobs.is_empty());
            if self.jobs.is_empty() { self.advance_time(SLOW_TIME) } else { self.run_job() }
        }
        job_count
    }

    fn set_free_bytes(&mut self, free_bytes: u64) {
        let version = self.state.publish();
        let limit = SizeLimit { max_data_bytes: version.data_bytes() + free_bytes, ..version.size_limit() };
        self.send_input(ExecutorInput::SetSizeLimit(limit));
    }

    pub fn list_outcomes(&self) -> Vec<(u64, &str)> {
        self.outcomes.iter().map(|(number, text)| (*number, text.as_str())).collect()
    }
}

#[test]
fn only_its_own_session_waits_for_a_slow_call() {
    let mut leader = Leader::start();
    leader.send_call(create_spin(1, 1));
    let order = Some(SessionCall { previous: 1, lowest: 1 });
    leader.send_call(Mutation { order, call_id: create_spin(2, 0).call_id, ..create_add(0, 1) });
    leader.send_call(create_add(10, 2));
    assert_eq!(leader.list_outcomes(), [(10, "1")]);
    leader.run_job();
    assert_eq!(leader.list_outcomes(), [(10, "1"), (1, "1"), (2, "2")]);
}

#[test]
fn a_procedure_that_is_known_to_be_slow_takes_no_serial_time() {
    let mut leader = Leader::start();
    for number in 1..=10 {
        leader.send_call(create_spin(number, 1));
        leader.run_job();
    }
    assert_eq!((leader.list_outcomes()[9], leader.serial_time.get()), ((10, "10"), 3 * SLOW_TIME));
}

#[test]
fn two_attempts_of_a_slow_call_commit_once() {
    let mut leader = Leader::start();
    // Their rows differ, so that neither conflicts with the other.
    [1, 2].into_iter().for_each(|id| leader.send_call(create_spin(1, id)));
    (0..2).for_each(|_| leader.run_job());
    assert_eq!((leader.list_outcomes(), leader.jobs.len()), (vec![(1, "1")], 0));
}

#[test]
fn a_slow_call_that_keeps_conflicting_delays_only_the_calls_that_write_what_it_reads() {
    let mut leader = run_conflicting_call();
    leader.send_call(create_add(12, 1));
    leader.send_call(create_json_call("add", 3, 20, r#"{"id":2,"line":""}"#));
    assert_eq!(leader.list_outcomes(), [(10, "1"), (11, "2"), (20, "1")]);
    leader.run_job();
    assert_eq!(leader.list_outcomes()[3..], [(1, "3"), (12, "4")]);
    assert_eq!((leader.jobs.len(), leader.serial_time.get()), (0, SLOW_TIME));
}

#[test]
fn a_reservation_ends_with_its_permit() {
    let mut leader = run_conflicting_call();
    leader.send_call(create_add(12, 1));
    leader.grant_permit(2);
    leader.send_call(create_add(12, 1));
    assert_eq!((leader.list_outcomes()[2], leader.redirect_count), ((12, "3"), 2));
}

#[test]
fn slow_work_whose_reads_keep_moving_delays_only_the_writers_of_its_tables() {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("scheduleSpinAtCursor", 3, 1, "{}"));
    // Each run reads the counter that counter 0 names.
    for id in 0..3 {
        leader.send_call(create_add(10 + 2 * id, 100 + id));
        leader.send_call(create_add(11 + 2 * id, 0));
        leader.run_job();
    }
    leader.advance_time(Duration::from_secs(1));
    leader.send_call(create_add(20, 103));
    leader.send_call(create_json_call("storeText", 4, 30, "{}"));
    assert_eq!((&leader.list_outcomes()[7..], leader.task_outcomes.len()), (&[(30, "null")][..], 0));
    leader.run_job();
    assert_eq!((leader.list_outcomes()[8], &leader.task_outcomes[..]), ((20, "1"), &["cursor".into()][..]));
    assert_eq!((leader.jobs.len(), leader.serial_time.get()), (0, SLOW_TIME));
}

#[test]
fn a_slow_task_at_the_data_limit_takes_only_a_trial_on_the_executors_thread() {
    let mut leader = Leader::start();
    // A recurring task frees no space when it commits.
    leader.send_call(create_json_call("scheduleRecurringSpin", 3, 1, r#"{"everyMs":1000}"#));
    leader.set_free_bytes(0);
    // The first occurrence is due at 1 s, and its retry a second after its run.
    assert_eq!(leader.run_jobs_until(Duration::from_millis(1_800)), 1);
    assert_eq!((leader.task_outcomes.len(), leader.serial_time.get()), (0, SLOW_TIME));
    leader.set_free_bytes(1 << 20);
    leader.run_jobs_until(Duration::from_millis(2_800));
    assert_eq!(leader.task_outcomes, ["recurring"]);
}

#[test]
fn a_slow_call_at_the_data_limit_is_rejected_after_one_run_on_a_worker() {
    let mut leader = Leader::start();
    leader.set_free_bytes(0);
    leader.send_call(create_spin(1, 1));
    leader.run_job();
    assert_eq!((leader.list_outcomes(), leader.serial_time.get()), (vec![(1, "storage_full")], SLOW_TIME));
}

#[test]
fn a_slow_call_that_a_conflict_takes_within_the_data_limit_commits() {
    let mut leader = Leader::start();
    leader.send_call(create_spin(1, 1));
    // The slow call's run inserts this row, and its next run only updates it.
    leader.send_call(create_add(10, 1));
    leader.set_free_bytes(0);
    (0..2).for_each(|_| leader.run_job());
    assert_eq!(leader.list_outcomes(), [(10, "1"), (1, "2")]);
}

#[test]
fn one_conflict_of_a_slow_call_delays_no_writer() {
    let mut leader = Leader::start();
    leader.send_call(create_spin(1, 1));
    leader.send_call(create_add(10, 1));
    leader.run_job();
    leader.send_call(create_add(11, 1));
    assert_eq!(leader.list_outcomes(), [(10, "1"), (11, "2")]);
}

#[test]
fn a_procedure_that_has_conflicted_twice_reserves_after_its_first_conflict() {
    let mut leader = run_conflicting_call();
    leader.run_job();
    leader.send_call(create_spin(2, 1));
    leader.send_call(create_add(12, 1));
    leader.run_job();
    leader.send_call(create_add(13, 1));
    leader.run_job();
    assert_eq!(leader.list_outcomes()[3..], [(12, "4"), (2, "5"), (13, "6")]);
}

/// Returns a leader on which two runs of slow call 1 on a worker have conflicted.
fn run_conflicting_call() -> Leader {
    let mut leader = Leader::start();
    leader.send_call(create_spin(1, 1));
    for number in [10, 11] {
        leader.send_call(create_add(number, 1));
        leader.run_job();
    }
    leader
}

#[test]
fn a_fast_task_that_writes_what_a_conflicting_slow_call_reads_keeps_its_order() {
    let mut leader = run_conflicting_call();
    leader.send_call(create_json_call("scheduleWriterAndSuccessor", 3, 20, "{}"));
    leader.send_call(create_add(21, 2));
    assert_eq!((leader.list_outcomes()[3], leader.task_outcomes.len()), ((21, "1"), 0));
    leader.run_job();
    assert_eq!(leader.list_outcomes()[4], (1, "3"));
    assert_eq!(leader.task_outcomes, ["writer", "successor"]);
}

#[test]
fn an_overdue_successor_that_waits_for_a_reservation_keeps_its_order() {
    let mut leader = run_conflicting_call();
    leader.send_call(create_json_call("scheduleWriterSeed", 3, 20, "{}"));
    leader.run_job();
    assert_eq!(leader.task_outcomes, ["seed", "writer", "next"]);
}

#[test]
fn a_slow_task_whose_reads_keep_moving_commits_beside_conflicting_slow_calls() {
    for pending_count in 1..=5 {
        assert_eq!(run_task_beside_slow_calls(pending_count), ["cursor"], "{pending_count} pending calls");
    }
}

/// Returns the tasks that commit in 80 rounds, while `pending_count` slow calls are always pending.
fn run_task_beside_slow_calls(pending_count: u64) -> Vec<String> {
    let mut leader = Leader::start();
    let count_outcomes = |leader: &Leader, numbers: Range<u64>| {
        leader.outcomes.iter().filter(|outcome| numbers.contains(&outcome.0)).count() as u64
    };
    leader.send_call(create_json_call("scheduleSpinAtCursor", 3, 1, "{}"));
    let mut spin_count = 0;
    for round in 0..80 {
        // The slow calls read counter 1, and the task reads the one that counter 0 names.
        while spin_count < count_outcomes(&leader, 1_000..2_000) + pending_count {
            leader.send_call(create_spin(1_000 + spin_count, 1));
            spin_count += 1;
        }
        let writes = [(100, 1), (200, 100 + count_outcomes(&leader, 300..400)), (300, 0)];
        let calls = writes.map(|(first_number, id)| {
            let number = first_number + round;
            let call_id = CallId::Session { session: SessionId(number.into()), number };
            receive_call(leader.now, Mutation { call_id, ..create_add(number, id) })
        });
        // Only a run that has started before the writes conflicts with them.
        let has_job = !leader.jobs.is_empty();
        leader.send_input(ExecutorInput::Calls(calls.into()));
        if has_job {
            leader.run_job();
        }
    }
    leader.task_outcomes
}

#[test]
fn slow_calls_that_schedule_tasks_without_keys_conflict_with_no_other_record() {
    let mut leader = Leader::start();
    (1..=2).for_each(|number| {
        leader.send_call(create_json_call("spinAndSchedule", 4 + u128::from(number), number, "{}"))
    });
    // The first runs miss their times.
    for number in [10, 11] {
        leader.send_call(create_add(number, 1));
        (0..2).for_each(|_| leader.run_job());
    }
    leader.advance_time(5 * SLOW_TIME);
    assert_eq!((leader.outcomes.len(), leader.jobs.len(), leader.serial_time.get()), (4, 0, 2 * SLOW_TIME));
    assert_eq!(leader.state.publish().get_task_backlog().pending_count, 4);
}

#[test]
fn a_call_that_passes_its_time_limit_on_a_worker_never_runs_again() {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("spin", 1, 1, r#"{"id":1,"isEndless":true}"#));
    let serial_time = leader.serial_time.get();
    leader.run_job();
    assert_eq!(leader.list_outcomes(), [(1, "time_limit_exceeded")]);
    assert_eq!((leader.serial_time.get(), leader.jobs.len()), (serial_time, 0));
}

#[test]
fn a_slow_call_does_not_commit_after_its_callers_revocation() {
    let mut leader = Leader::start();
    let auth = Arc::new(Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS });
    leader.send_call(Mutation { auth, ..create_spin(1, 1) });
    leader.send_call(create_json_call("revoke", 2, 10, "{}"));
    leader.run_job();
    assert_eq!(leader.list_outcomes(), [(10, "null")]);
    assert_eq!(leader.refusals[0].system_code(), Some(SystemCode::TokenRevoked));
}

#[test]
fn a_refusal_does_not_deny_an_attempt_that_is_on_a_worker() {
    let mut leader = Leader::start();
    leader.send_call(create_spin(1, 1));
    leader.send_call(create_json_call("spin", 1, 1, "{}"));
    assert_eq!(leader.refusals, [], "the refusal waits for the other attempt");
    leader.now += Duration::from_secs(1);
    leader.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS, Duration::ZERO)));
    assert_eq!(leader.refusals[0].outcome, ErrorOutcome::Unknown);
    leader.run_job();
    assert_eq!(leader.list_outcomes(), [(1, "1")]);
}

#[test]
fn a_slow_result_is_not_used_under_another_permit() {
    let mut leader = Leader::start();
    leader.send_call(create_spin(1, 1));
    leader.grant_permit(2);
    leader.run_job();
    assert_eq!((leader.list_outcomes(), leader.redirect_count), (vec![], 1));
}

#[test]
fn calls_pass_a_slow_task_which_then_commits_once() {
    let mut leader = Leader::start();
    leader.schedule_spins(1, 1, false);
    leader.send_call(create_add(10, 2));
    assert_eq!((leader.list_outcomes()[1], leader.task_outcomes.len()), ((10, "1"), 0));
    leader.run_job();
    leader.send_call(create_add(11, 1));
    assert_eq!(leader.task_outcomes, ["spin1"]);
    assert_eq!((leader.list_outcomes()[2], leader.jobs.len()), ((11, "2"), 0));
}

#[test]
fn a_slow_task_commits_although_cluster_time_has_moved_back_before_its_due_time() {
    let mut leader = Leader::start();
    // The third task waits for a worker.
    let arguments = r#"{"count":3,"isEndless":true,"delayMs":10000}"#;
    leader.send_call(create_json_call("scheduleSpins", 3, 1, arguments));
    leader.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS + 20_000, Duration::ZERO)));
    assert_eq!(leader.jobs.len(), 2);
    leader.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS, Duration::ZERO)));
    (0..3).for_each(|_| leader.run_job());
    assert_eq!(leader.task_outcomes.len(), 3);
}

#[test]
fn a_slow_task_that_was_cancelled_does_not_commit() {
    for is_endless in [false, true] {
        let mut leader = Leader::start();
        leader.schedule_spins(1, 1, is_endless);
        leader.send_call(create_json_call("cancelSpin", 2, 10, "{}"));
        leader.run_job();
        assert_eq!((leader.task_outcomes.len(), leader.jobs.len()), (0, 0));
    }
}

#[test]
fn a_slow_task_that_keeps_conflicting_commits_ahead_of_the_conflicting_calls() {
    let mut leader = Leader::start();
    leader.schedule_spins(1, 1, false);
    for number in [10, 11] {
        leader.send_call(create_add(number, 1));
        leader.run_job();
    }
    leader.send_call(create_add(12, 1));
    leader.run_job();
    assert_eq!(leader.task_outcomes, ["spin1"]);
    assert_eq!((leader.list_outcomes()[3], leader.serial_time.get()), ((12, "4"), SLOW_TIME));
}

#[test]
fn a_task_that_passes_its_time_limit_on_a_worker_never_runs_again() {
    let mut leader = Leader::start();
    leader.schedule_spins(1, 1, true);
    let serial_time = leader.serial_time.get();
    leader.run_job();
    assert_eq!(leader.task_outcomes, ["spin1 time_limit_exceeded"]);
    assert_eq!((leader.serial_time.get(), leader.jobs.len()), (serial_time, 0));
}

#[test]
fn a_backlog_of_slow_tasks_stays_in_the_state_and_delays_no_other_task() {
    const TASK_COUNT: usize = 60;
    let mut leader = Leader::start();
    leader.schedule_spins(1, TASK_COUNT, false);
    (10..13).for_each(|number| leader.send_call(create_add(number, 0)));
    leader.send_call(create_json_call("scheduleOther", 2, 20, "{}"));
    assert_eq!(leader.task_outcomes, ["the other declaration"]);
    (0..TASK_COUNT).for_each(|_| leader.run_job());
    assert_eq!((leader.task_outcomes.len(), leader.jobs.len()), (TASK_COUNT + 1, 0));
    assert_eq!(leader.serial_time.get(), 3 * SLOW_TIME);
}

#[test]
fn a_slow_task_runs_again_under_another_permit() {
    let mut leader = Leader::start();
    leader.schedule_spins(1, 1, false);
    leader.grant_permit(2);
    leader.run_job();
    assert!(leader.task_outcomes.is_empty());
    leader.run_job();
    assert_eq!(leader.task_outcomes, ["spin1"]);
}

#[test]
fn arguments_that_were_checked_before_a_deploy_are_not_used() {
    let (mut state, mut call) = (create_state(), create_add(1, 1));
    call.prepare_execution(&state.publish());
    let mut overlay = curlew_state::Overlay::new(state.publish());
    assert!(call.get_checked_arguments(&overlay).is_some());

    let bundle = Arc::clone(overlay.base().bundle().unwrap());
    let code = bundle.code.replace("isEndless", "isInfinite");
    let manifest = create_interpreter(Rc::default()).borrow_mut().describe_bundle(&code, &bundle.source_map);
    let deploy = overlay.prepare_deploy(manifest.unwrap(), &[]).unwrap();
    let origin = create_call("$deploy", 1).to_origin();
    overlay.commit_deploy(START_MS, origin, &deploy, &code, &bundle.source_map, Payload::NULL);
    state
        .apply_batch(&overlay.take_batch(curlew_state::BatchId { term: Term(1), number: 2 }).unwrap().bytes)
        .unwrap();
    assert!(overlay.advance(state.publish()));
    assert!(call.get_checked_arguments(&overlay).is_none());
}

/// Returns a leader on which call 1 has missed its time, and its second run has not returned.
fn run_overtaken_call() -> Leader {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("getTimeSlowly", 1, 1, "{}"));
    leader.send_call(create_json_call("getTime", 2, 10, "{}"));
    leader.run_job();
    leader
}

#[test]
fn a_slow_call_sees_no_earlier_time_than_the_call_before_it() {
    let mut leader = run_overtaken_call();
    for number in 11..20 {
        leader.send_call(create_json_call("getTime", 2, number, "{}"));
        assert!(leader.outcomes.iter().any(|outcome| outcome.0 == number));
        if !leader.jobs.is_empty() {
            leader.run_job();
        }
    }
    let times_ms = Vec::from_iter(leader.outcomes.iter().map(|(_, text)| text.parse::<u64>().unwrap()));
    assert_eq!((times_ms.len(), leader.serial_time.get()), (11, SLOW_TIME));
    assert!(times_ms.is_sorted(), "{times_ms:?}");
    assert_eq!(times_ms, leader.record_times_ms);
}

#[test]
fn a_result_commits_at_its_time_although_cluster_time_has_moved_back() {
    let mut leader = run_overtaken_call();
    leader.run_job();
    leader.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS - 20_000, Duration::ZERO)));
    assert_eq!(leader.outcomes.len(), 1);
    leader.advance_time(2 * SLOW_TIME);
    assert_eq!(leader.outcomes[1], (1, leader.record_times_ms[1].to_string()));
}

#[test]
fn a_call_that_is_much_quicker_than_the_last_does_not_wait_for_that_ones_duration() {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("getTimeSlowly", 1, 1, "{}"));
    leader.now += 8 * SLOW_TIME;
    leader.run_job();
    leader.send_call(create_json_call("getTimeSlowly", 1, 2, "{}"));
    (0..2).for_each(|_| leader.run_job());
    leader.advance_time(SLOW_TIME);
    assert_eq!(leader.outcomes.len(), 2);
    assert!(leader.record_times_ms[1] <= START_MS + leader.now.as_millis() as u64);
}

#[test]
fn each_later_run_of_a_backlog_of_slow_calls_that_read_the_time_commits_beside_other_writes() {
    let mut leader = Leader::start();
    (1..=10).for_each(|number| {
        leader.send_call(create_json_call("getTimeSlowly", 100 + u128::from(number), number, "{}"))
    });
    // The first run on each of the two workers has no estimate of its duration, and so misses its time.
    for number in 20..32 {
        leader.send_call(create_add(number, 1));
        leader.run_job();
    }
    leader.advance_time(10 * SLOW_TIME);
    assert_eq!((leader.outcomes.len(), leader.jobs.len()), (22, 0));
}

#[test]
fn a_slow_recurring_task_that_fits_its_interval_skips_no_occurrence_beside_other_writes() {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("scheduleRecurringSpin", 3, 1, r#"{"everyMs":250}"#));
    let mut number = 10;
    // The tenth occurrence is due at 2.5 s.
    while leader.now < Duration::from_millis(2_700) {
        let has_job = !leader.jobs.is_empty();
        leader.send_call(create_add(number, 2));
        number += 1;
        if has_job {
            leader.run_job();
        }
    }
    assert_eq!(leader.task_outcomes, ["recurring"; 10]);
}

#[test]
fn a_recurring_task_that_reads_the_time_skips_no_occurrence_if_its_run_time_varies() {
    // The runs of every second occurrence take about 700 ms.
    let outcomes = run_timed_task(|index| if index % 2 == 1 { SLOW_TIME * 11 / 2 } else { SLOW_TIME });
    assert_eq!(outcomes, ["timed"; 10]);
}

#[test]
fn a_recurring_task_that_reads_the_time_skips_no_occurrence_if_one_run_nearly_fills_its_interval() {
    let outcomes = run_timed_task(|index| if index == 4 { SLOW_TIME * 17 / 2 } else { SLOW_TIME });
    assert_eq!(outcomes, ["timed"; 10]);
}

#[test]
fn a_recurring_task_that_reads_the_time_coalesces_what_it_missed_between_its_runs() {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("scheduleTimedSpin", 3, 1, "{}"));
    leader.run_jobs_until(Duration::from_millis(1_500));
    // The occurrences at 2, 3 and 4 s run as one.
    leader.now = Duration::from_millis(4_100);
    leader.run_jobs_until(Duration::from_millis(4_900));
    assert_eq!(leader.task_outcomes, ["timed"; 2]);
}

#[test]
fn a_delayed_occurrence_coalesces_what_it_missed_in_a_later_outage() {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("scheduleTimedSpin", 3, 1, "{}"));
    leader.advance_time(Duration::from_millis(1_100));
    // The occurrence at 2 s comes due during the first run. Its own run is lost with the permit.
    leader.now = Duration::from_millis(2_050);
    leader.run_job();
    assert_eq!((leader.task_outcomes.len(), leader.jobs.len()), (1, 1));
    leader.send_input(ExecutorInput::SetPermit(None));
    leader.now = Duration::from_millis(4_100);
    leader.grant_permit(2);
    leader.run_jobs_until(Duration::from_secs(9));
    let due_times_s =
        Vec::from_iter(leader.task_due_times_ms.iter().map(|due_ms| (due_ms - START_MS) / 1_000));
    assert_eq!(due_times_s[..3], [1, 2, 5]);
}

#[test]
fn a_recurring_task_that_reads_the_time_keeps_up_if_each_run_nearly_fills_its_interval() {
    // Each run takes 920 ms, so the tenth could end by 11 s.
    let outcomes = run_timed_task(|_| SLOW_TIME * 8);
    assert!(outcomes.len() >= 7 && outcomes.iter().all(|outcome| outcome == "timed"), "{outcomes:?}");
    assert_eq!(outcomes.len(), 10);
}

#[test]
fn a_recurring_task_that_reads_the_time_keeps_up_if_every_second_run_nearly_fills_its_interval() {
    // The runs take 720 ms and 920 ms in turn.
    let outcomes = run_timed_task(|index| SLOW_TIME * if index % 2 == 1 { 8 } else { 6 });
    assert_eq!(outcomes, ["timed"; 10]);
}

#[test]
fn a_recurring_task_that_reads_the_time_keeps_up_if_a_run_is_longer_than_the_previous_four() {
    // Every fifth run takes 870 ms, and the others 570 ms.
    let outcomes = run_timed_task(|index| SLOW_TIME * if index % 5 == 4 { 15 } else { 9 } / 2);
    assert_eq!(outcomes, ["timed"; 10]);
}

/// Returns the outcomes of a task that reads the time, and is due each second through 10 s. `get_run_time` gets their count so far.
fn run_timed_task(get_run_time: impl Fn(usize) -> Duration) -> Vec<String> {
    let mut leader = Leader::start();
    leader.send_call(create_json_call("scheduleTimedSpin", 3, 1, "{}"));
    let mut number = 10;
    while leader.now < Duration::from_millis(11_000) {
        if !leader.jobs.is_empty() {
            leader.now += get_run_time(leader.task_outcomes.len());
            leader.send_call(create_add(number, 2));
            number += 1;
            leader.run_job();
        } else {
            leader.send_input(ExecutorInput::Calls(Vec::new()));
        }
    }
    leader.task_outcomes
}

#[test]
fn a_slow_denial_runs_once_on_a_worker() {
    let mut leader = Leader::start();
    let auth = Arc::new(Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS });
    leader.send_call(Mutation { auth, ..create_json_call("denySlowly", 1, 1, "{}") });
    leader.run_job();
    let codes = Vec::from_iter(leader.refusals.iter().map(CallError::system_code));
    assert_eq!((codes, leader.jobs.len()), (vec![Some(SystemCode::AccessDenied)], 0));
}

#[test]
fn a_slow_denial_that_read_the_time_is_final_only_if_its_version_was_current_then() {
    let create_lease_call = |number| {
        let auth = Arc::new(Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS });
        Mutation { auth, ..create_json_call("useLease", 1, number, "{}") }
    };
    for (row_id, expected_refusal_count) in [(1, 0), (2, 1)] {
        let mut leader = Leader::start();
        // A permitted call gives the procedure's later runs a predicted time. The task then ends the lease.
        leader.send_call(create_add(9, 1));
        leader.send_call(create_lease_call(1));
        leader.run_job();
        leader.send_call(create_json_call("scheduleWriterAndSuccessor", 3, 20, "{}"));
        leader.send_call(create_lease_call(2));
        leader.send_call(create_add(10, row_id));
        leader.run_jobs_until(Duration::from_secs(2));
        assert_eq!(leader.refusals.len(), expected_refusal_count, "row {row_id}");
        assert_eq!(leader.list_outcomes().contains(&(2, "null")), row_id == 1);
    }
    let mut leader = Leader::start();
    leader.send_call(create_lease_call(1));
    leader.send_call(create_add(10, 1));
    assert_eq!((leader.run_jobs_until(Duration::from_secs(2)), leader.refusals.len()), (1, 1));
}

#[test]
fn a_slow_denial_whose_rows_keep_changing_delays_no_writer() {
    let mut leader = Leader::start();
    let create_subject_call = |subject: &str, number| {
        let auth = Arc::new(Auth { subject: Some(subject.into()), ..Auth::ANONYMOUS });
        Mutation { auth, ..create_json_call("denyAfterLease", 1, number, "{}") }
    };
    // A permitted call gives the procedure's later runs a predicted time.
    leader.send_call(create_add(9, 1));
    leader.send_call(create_subject_call("owner", 1));
    leader.run_job();
    leader.send_call(create_subject_call("ann", 2));
    for number in 10..20 {
        leader.send_call(create_add(number, 1));
        assert_eq!(leader.outcomes.last().unwrap().0, number, "the denial has reserved its reads");
        if !leader.jobs.is_empty() {
            leader.run_job();
        }
    }
    assert_eq!((leader.list_outcomes().len(), leader.refusals.len()), (12, 1));
}

/// Returns how many slow calls commit before a task that waited for a worker ahead of them. The executor takes no step for
/// `stall_time` while two other tasks of that declaration are on the workers.
fn count_calls_ahead_of_waiting_task(stall_time: Duration) -> usize {
    let mut leader = Leader::start();
    leader.schedule_spins(1, 3, false);
    (10..20).for_each(|number| leader.send_call(create_spin(number, number)));
    assert_eq!((leader.jobs.len(), leader.outcomes.len()), (2, 1));
    leader.now += stall_time;
    while leader.task_outcomes.len() < 3 {
        leader.run_job();
    }
    leader.outcomes.len() - 1
}

#[test]
fn a_waiting_slow_task_shares_the_workers_with_a_backlog_of_calls() {
    let call_count = count_calls_ahead_of_waiting_task(Duration::ZERO);
    // The first two tasks are charged about 800 ms, and each call about 240 ms. One more runs beside the task.
    assert!(call_count <= 5, "{call_count} calls committed before the task");
}

#[test]
fn a_stalled_executor_does_not_put_a_waiting_slow_task_behind_more_calls() {
    let [expected_count, call_count] =
        [Duration::ZERO, Duration::from_millis(1_300)].map(count_calls_ahead_of_waiting_task);
    assert!(call_count <= expected_count, "{call_count} calls, expected {expected_count}");
}

#[test]
fn one_callers_slow_calls_do_not_send_another_callers_call_to_a_worker() {
    let mut leader = Leader::start();
    let create_line_call = |subject: &str, number, line: &str| Mutation {
        auth: Arc::new(Auth { subject: Some(subject.into()), ..Auth::ANONYMOUS }),
        ..create_json_call("spinIf", 1, number, &format!(r#"{{"line":"{line}"}}"#))
    };
    (1..=5).for_each(|number| leader.send_call(create_line_call("ann", number, "slow")));
    leader.send_call(create_line_call("bob", 10, ""));
    assert_eq!((leader.list_outcomes(), leader.serial_time.get()), (vec![(10, "null")], 3 * SLOW_TIME));
}

#[test]
fn a_timeout_of_code_that_a_deploy_has_replaced_does_not_commit() {
    for is_task in [false, true] {
        let mut leader = Leader::start();
        if is_task {
            leader.schedule_spins(1, 1, true);
        } else {
            leader.send_call(create_json_call("spin", 1, 1, r#"{"id":1,"isEndless":true}"#));
        }
        let bundle = Arc::clone(leader.state.publish().bundle().unwrap());
        let code = bundle.code.replace("|| isEndless", "").replace("\"endless\"", "\"slow\"");
        let arguments = serde_json::json!({ "code": code, "sourceMap": &*bundle.source_map, "allowDrop": [], "dryRun": false }).to_string();
        let auth = Arc::new(Auth { roles: vec!["admin".into()], ..Auth::ANONYMOUS });
        leader.send_call(Mutation { auth, ..create_json_call("$deploy", 2, 10, &arguments) });
        assert_ne!(leader.state.publish().bundle().unwrap().hash, bundle.hash, "{:?}", leader.refusals);
        while !leader.jobs.is_empty() {
            leader.run_job();
        }
        if is_task {
            assert_eq!(leader.task_outcomes, ["spin1"]);
        } else {
            assert_eq!(leader.list_outcomes()[1], (1, "1"));
        }
    }
}
