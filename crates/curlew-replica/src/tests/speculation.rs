//! An executor with a speculation worker that finishes each job before the executor's next step.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_script::Interpreter;
use curlew_state::State;
use curlew_types::{Arguments, Auth, CallId, Dialect, LogIndex, Payload, SessionCall, SessionId, Term};

use super::{START_MS, TestHost, create_call, create_now, create_state, receive_call};
use crate::{
    ClockOffset, DriverInput, Executor, ExecutorInput, LogGate, Mutation, Outbox, Output, Permit,
    SpeculationConfig, SpeculationCounts, SpeculationWorker, StateMachine,
};

const STEP_TIME: Duration = Duration::from_micros(20);
/// The time of a call that logs "slow".
const SLOW_TIME: Duration = Duration::from_millis(30);

struct Leader {
    executor: Executor,
    worker: SpeculationWorker,
    state: State,
    now: Duration,
    call_count: u128,
    job_count: usize,
    log_lines: Rc<RefCell<Vec<String>>>,
    /// The id and the result of each committed call.
    outcomes: Vec<(CallId, u64)>,
}

impl Leader {
    /// Returns a leader that has timed the procedure `add`.
    fn start() -> Self {
        let (log_lines, log_gate) = (Rc::new(RefCell::new(Vec::new())), Rc::new(LogGate::default()));
        let (lines, gate) = (Rc::clone(&log_lines), Rc::clone(&log_gate));
        let interpreter =
            Interpreter::new(TestHost(move |line: &str| lines.borrow_mut().push(line.to_owned())));
        let worker_interpreter = Interpreter::new(TestHost(move |_: &str| assert!(!gate.admit_line())));
        let mut leader = Self {
            executor: Executor::new(Rc::new(interpreter.into()), [0; 32]),
            worker: SpeculationWorker::new(Rc::new(worker_interpreter.into()), log_gate),
            state: create_state(),
            now: Duration::ZERO,
            call_count: 0,
            job_count: 0,
            log_lines,
            outcomes: Vec::new(),
        };
        leader.executor.enable_speculation(SpeculationConfig::default());
        leader.send_input(ExecutorInput::SetClock(ClockOffset::new(START_MS, Duration::ZERO)));
        let permit = Permit { term: Term(1), generation: 1, start_index: LogIndex(0) };
        leader.send_input(ExecutorInput::SetPermit(Some(permit)));
        let call = leader.create_add(0, "");
        leader.run_calls(vec![call]);
        leader
    }

    fn create_add(&mut self, id: u64, line: &str) -> Mutation {
        self.call_count += 1;
        let payload = Payload::from_json(format!(r#"{{"id":{id},"line":"{line}"}}"#)).unwrap();
        Mutation {
            arguments: Arguments { payload, dialect: Dialect::Json },
            ..create_call("add", self.call_count)
        }
    }

    fn send_input(&mut self, input: ExecutorInput) {
        self.executor.handle_input(create_now(self.now), input, &mut Outbox::new("n1".into()));
    }

    fn send_calls(&mut self, calls: Vec<Mutation>) {
        self.send_input(ExecutorInput::Calls(
            calls.into_iter().map(|call| receive_call(self.now, call)).collect(),
        ));
    }

    /// Returns whether the executor has more work. It is not told that its batches were applied.
    fn run_step(&mut self) -> bool {
        let (now, mut outbox) = (create_now(self.now), Outbox::new("n1".into()));
        let line_count = self.log_lines.borrow().len();
        let wake_at = self.executor.run_step(now, &mut outbox);
        self.now += if self.log_lines.borrow()[line_count..] == ["slow"] { SLOW_TIME } else { STEP_TIME };
        for output in outbox.drain() {
            if let Output::SpeculationWorker(job) = output {
                self.job_count += 1;
                self.worker.handle_input(now, job, &mut Outbox::new("n1".into()));
            } else if let Output::Driver(DriverInput::Propose { batch, .. }) = output {
                let calls = self
                    .state
                    .apply_batch(&batch)
                    .unwrap()
                    .records
                    .into_iter()
                    .flat_map(|record| record.call);
                self.outcomes.extend(
                    calls.map(|call| (call.call_id, call.outcome.result.unwrap().to_value().unwrap())),
                );
            }
        }
        // An open batch waits for the next round.
        let wake_at = wake_at.filter(|wake_at| *wake_at <= now.monotonic + Duration::from_millis(1));
        self.now = self.now.max(wake_at.unwrap_or_default());
        wake_at.is_some()
    }

    /// Returns the results of `calls` in the order of their records.
    fn run_calls(&mut self, calls: Vec<Mutation>) -> Vec<u64> {
        let version = self.state.publish();
        self.send_input(ExecutorInput::Published(version, LogIndex(0), Duration::ZERO));
        self.outcomes.clear();
        self.send_calls(calls);
        while self.run_step() {}
        self.outcomes.iter().map(|(_, result)| *result).collect()
    }
}

#[test]
fn only_a_backlog_is_offered_to_the_workers() {
    let mut leader = Leader::start();
    let calls = (1..=10).map(|id| leader.create_add(id, "")).collect();
    assert_eq!((leader.run_calls(calls), leader.job_count), (vec![1; 10], 0));

    let calls = (11..=1_010).map(|id| leader.create_add(id, "")).collect();
    assert_eq!(leader.run_calls(calls), [1; 1_000]);
    assert!(leader.executor.get_speculation_counts().valid_count > 950);
}

#[test]
fn calls_on_one_key_see_each_other_and_stop_being_offered() {
    let mut leader = Leader::start();
    let calls = (0..5_000).map(|_| leader.create_add(1, "")).collect();
    assert_eq!(leader.run_calls(calls), Vec::from_iter(1..=5_000));
    let SpeculationCounts { valid_count, repeated_count } = leader.executor.get_speculation_counts();
    assert!(valid_count == 0 && (256..1_000).contains(&repeated_count), "{valid_count}, {repeated_count}");
}

#[test]
fn each_call_logs_once() {
    let mut leader = Leader::start();
    leader.log_lines.borrow_mut().clear();
    let lines = Vec::from_iter((1..=100).map(|id| id.to_string()));
    let calls = (1..).zip(&lines).map(|(id, line)| leader.create_add(id, line)).collect();
    leader.run_calls(calls);
    assert!(leader.job_count > 0);
    assert_eq!(*leader.log_lines.borrow(), lines);
}

#[test]
fn a_session_whose_calls_arrive_shuffled_and_repeated_keeps_its_order() {
    let mut leader = Leader::start();
    let get_call_id = |number| CallId::Session { session: SessionId(1), number };
    let calls = (0..400).map(|index| index * 7 % 200 + 1).map(|number| Mutation {
        call_id: get_call_id(number),
        order: Some(SessionCall { previous: number - 1, lowest: 1 }),
        ..leader.create_add(number, "")
    });
    let calls = calls.collect();
    leader.run_calls(calls);
    assert_eq!(leader.outcomes, Vec::from_iter((1..=200).map(|number| (get_call_id(number), 1))));
    assert!(leader.executor.get_speculation_counts().valid_count > 0);
}

#[test]
fn a_session_whose_calls_are_out_of_order_still_uses_the_workers() {
    let mut leader = Leader::start();
    let calls = (0..1_000).map(|index| (index ^ 3) + 1).map(|number| Mutation {
        call_id: CallId::Session { session: SessionId(1), number },
        order: Some(SessionCall { previous: number - 1, lowest: 1 }),
        ..leader.create_add(number, "")
    });
    let calls = calls.collect();
    assert_eq!(leader.run_calls(calls), [1; 1_000]);
    assert!(leader.executor.get_speculation_counts().valid_count > 900);
}

#[test]
fn calls_that_are_slower_than_predicted_do_not_keep_the_window() {
    let mut leader = Leader::start();
    let slow_calls = (1..=200).map(|id| leader.create_add(id, "slow")).collect();
    leader.send_calls(slow_calls);
    (0..20).for_each(|_| assert!(leader.run_step()));

    let auth = Arc::new(Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS });
    let call = Mutation { auth, ..leader.create_add(0, "") };
    let call_id = call.call_id.clone();
    leader.run_calls(vec![call]);
    let index = leader.outcomes.iter().position(|(id, _)| *id == call_id).unwrap();
    assert!(index < 5, "the call ran behind {index} slow ones");
}
