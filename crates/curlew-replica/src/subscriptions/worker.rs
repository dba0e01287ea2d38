//! Runs the handlers and access functions of watched queries, and records what they read.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::patch::create_patch;
use curlew_protocol::watch_link::Watch;
use curlew_script::{CallContext, Interpreter};
use curlew_state::{ReadSet, ReadTracker};
use curlew_types::{CallError, CallResult, Payload, SystemCode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::evaluation::Scope;
use super::queue::{Assignment, Job, WatchQueue};
use super::rounds::RoundStart;
use crate::call::{check_arguments, is_overloaded};
use crate::failure_log::FailureLog;
use crate::{
    LinkReceiver, Measurement, Now, Outbox, Output, SharedInterpreter, StateMachine, SubscriptionsInput,
    WorkId,
};

/// One finished run of an evaluation.
pub struct Run {
    pub(super) job: Arc<Job>,
    pub(super) round: RoundStart,
    pub(super) time_ms: u64,
    pub(super) run_time: Duration,
    pub(super) reads: ReadSet,
    pub(super) outcome: Outcome,
    /// Whether a later run may differ although nothing is written.
    pub(super) is_volatile: bool,
}

pub(super) enum Outcome {
    /// The result equals the job's previous one.
    Unchanged,
    /// The result, and the patch that builds it from the previous one, if that is smaller.
    Changed(CallResult, Option<Payload>),
    /// The arguments are invalid, or the access function refuses the caller.
    Refused(CallError),
    /// The access function refuses at a time after the version's, before which later records may have allowed it.
    UnconfirmedRefusal,
    /// The run says nothing about the query, because the node had no memory for it.
    Inconclusive,
    /// A shared run read its caller and then passed its lane's limit. The other callers must not wait for its repetition.
    PrivateAndOverdue,
}

/// The state machine that runs the jobs of a [`WatchQueue`]. Its input only wakes it.
pub struct WatchWorker {
    queue: WatchQueue,
    receiver: LinkReceiver,
    interpreter: SharedInterpreter,
    random: ChaCha8Rng,
    failure_log: FailureLog,
    phase: Phase,
}

/// A run has a step of its own, so that no output waits for it, and the next step's time tells how long it took.
enum Phase {
    Idle,
    Assigned(Assignment),
    /// `run` is `None` if it passed the time limit of its lane.
    Finished {
        assignment: Assignment,
        started_at: Duration,
        run: Option<Box<Run>>,
    },
}

impl WatchWorker {
    /// Creates a worker of the node whose links `receiver` serves. `seed` must be secret, and never be used again.
    pub fn new(
        queue: WatchQueue,
        receiver: LinkReceiver,
        interpreter: SharedInterpreter,
        seed: [u8; 32],
    ) -> Self {
        let (random, failure_log) = (ChaCha8Rng::from_seed(seed), FailureLog::default());
        Self { queue, receiver, interpreter, random, failure_log, phase: Phase::Idle }
    }

    /// Returns the result of the job's function, or fails if the version does not accept the request.
    fn call_function(
        &mut self,
        assignment: &Assignment,
        time_ms: u64,
        tracker: &ReadTracker,
    ) -> Result<CallResult, CallError> {
        let Assignment { job, version, .. } = assignment;
        let Watch { auth, name, arguments, .. } = &*job.key.request;
        // The round of a deploy ends the watches of a removed query, but a worker may have taken this job by then.
        let procedure = (version.catalog().get_procedure(name)).ok_or_else(|| {
            CallError::system(SystemCode::UnknownProcedure, format!("a deploy removed {name:?}"))
        })?;
        let work_id = WorkId::from_hash(("query", &auth.subject, name, &arguments.payload));
        let arguments = check_arguments(procedure, arguments)?;
        let context = CallContext { auth, random_seed: self.random.random() };
        let transaction = &mut version.begin_tracked(time_ms, tracker);
        let run = |interpreter: &mut Interpreter| match job.key.scope {
            Scope::Access => interpreter.run_access_function(transaction, procedure, &arguments, &context),
            Scope::Shared | Scope::Private | Scope::Unique => {
                interpreter.run_handler(transaction, procedure, &arguments, &context)
            }
        };
        let time_limit = assignment.get_time_limit().unwrap_or(Duration::MAX);
        let blamed_work = self.receiver.get_query_queue().get_blamed_work();
        Ok(blamed_work.run_unless_blamed(work_id, || {
            self.interpreter.borrow_mut().run_with_time_limit(time_limit, run).0
        }))
    }

    fn run_job(&mut self, now: Duration, assignment: &Assignment) -> Option<Box<Run>> {
        let Assignment { job, round, version, .. } = assignment;
        let time_ms = job.confirmed_time_ms.unwrap_or_else(|| self.receiver.get_time_ms(now));
        let tracker = ReadTracker::default();
        let result = self.call_function(assignment, time_ms, &tracker);
        let reads = tracker.into_read_set();
        let mut is_volatile = reads.get_inputs().has_read_time;
        let mut is_overdue = false;
        if let Ok(Err(error)) = &result {
            let is_timeout = error.system_code() == Some(SystemCode::TimeLimitExceeded);
            is_overdue = is_timeout && assignment.get_time_limit().is_some();
            if is_overdue && !job.must_split(&reads) {
                return None;
            }
            // An error that precedes every read comes from the node, and not from the state.
            is_volatile |= is_timeout || reads.is_empty();
            if !is_overdue {
                self.failure_log.log_call_failure(time_ms, &job.key.request.name, error);
            }
        }
        let is_time_unconfirmed = reads.get_inputs().has_read_time
            && time_ms > version.time_ms()
            && job.confirmed_time_ms.is_none();
        let outcome = match (result, &job.previous_result) {
            _ if is_overdue => Outcome::PrivateAndOverdue,
            (Err(error), _) => Outcome::Refused(error),
            (Ok(Err(error)), _) if is_overloaded(&error) => Outcome::Inconclusive,
            (Ok(Err(_)), _) if job.key.scope == Scope::Access && is_time_unconfirmed => {
                Outcome::UnconfirmedRefusal
            }
            (Ok(Err(error)), _) if job.key.scope == Scope::Access => {
                Outcome::Refused(convert_to_refusal(error))
            }
            (Ok(result), Some(previous)) if result == *previous => Outcome::Unchanged,
            (Ok(Ok(value)), Some(Ok(previous))) => {
                Outcome::Changed(Ok(value.clone()), create_patch(previous, &value))
            }
            (Ok(result), _) => Outcome::Changed(result, None),
        };
        let (job, run_time) = (Arc::clone(job), Duration::ZERO);
        Some(Box::new(Run { job, round: *round, time_ms, run_time, reads, outcome, is_volatile }))
    }
}

/// Gives the `error` of an access function a code that ends a watch. With its own, a client would await a later result.
fn convert_to_refusal(error: CallError) -> CallError {
    let code = match error.system_code() {
        Some(SystemCode::AccessDenied) => return error,
        // A node's crash says nothing about the caller's access.
        _ if error.is_node_crash() => return error,
        // A timeout is no verdict. Clients watch again after this code, and do not take it for a fault of the node.
        Some(SystemCode::TimeLimitExceeded) => SystemCode::Overloaded,
        _ => SystemCode::AccessDenied,
    };
    let refusal = CallError::system(code, format!("the access function failed with {error}"));
    CallError { data: error.data, admin_message: error.admin_message, ..refusal }
}

impl StateMachine for WatchWorker {
    type Input = ();

    fn handle_input(&mut self, _now: Now, (): (), _outbox: &mut Outbox) {}

    fn run_step(&mut self, Now { monotonic: now, .. }: Now, outbox: &mut Outbox) -> Option<Duration> {
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Idle => {}
            Phase::Assigned(assignment) => {
                let run = self.run_job(now, &assignment);
                self.phase = Phase::Finished { assignment, started_at: now, run };
                return Some(now);
            }
            Phase::Finished { assignment, started_at, run } => {
                let run_time = now.saturating_sub(started_at);
                outbox.record(Measurement::WatchEvaluated(&assignment.job.key.request.name, run_time));
                self.queue.finish_job(assignment, run_time, run.is_none());
                if let Some(mut run) = run {
                    run.run_time = run_time;
                    outbox.push(Output::Subscriptions(SubscriptionsInput::Finished(run)));
                }
            }
        }
        self.phase = Phase::Assigned(self.queue.start_job(outbox)?);
        Some(now)
    }
}
