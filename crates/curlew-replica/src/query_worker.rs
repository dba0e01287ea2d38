//! Runs queries, rooms' access rules and the checks of large mutations, each against one published version.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::{Authorization, LinkResponse};
use curlew_script::{CallContext, Interpreter};
use curlew_state::Version;
use curlew_types::{Arguments, Auth, CallError, CallResult, ProcedureKind, RoomAddress};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::call::check_call;
use crate::failure_log::FailureLog;
use crate::query_queue::{QueryJob, QueryQueue};
use crate::room_access::{AccessJob, RuleEvaluator};
use crate::router::{UncheckedCall, Verdict};
use crate::{Measurement, Now, Outbox, Output, ReplyAddress, RouterInput, SharedInterpreter, StateMachine};

/// The request that a job answers.
#[derive(Clone, Debug)]
pub enum QueryWork {
    /// A link's `Call`.
    Call(ReplyAddress),
    /// A link's `Authorize`.
    Authorize(ReplyAddress),
    /// A link's `Access` check, whose results go back to the router.
    Access(AccessJob),
    /// A link's `Call` of a mutation, which goes back to the router once it is checked.
    Check(Box<UncheckedCall>),
}

impl QueryWork {
    pub(crate) fn refuse(self, error: CallError, outbox: &mut Outbox) {
        match self {
            Self::Call(address) => outbox.refuse(address, error),
            Self::Authorize(address) => outbox.refuse_authorization(address, error),
            Self::Access(job) => job.refuse(&error, outbox),
            Self::Check(unchecked) => outbox.refuse(unchecked.address, error),
        }
    }
}

/// What to evaluate, and on which version.
pub(crate) struct QueryRequest {
    pub work: QueryWork,
    pub version: Version,
    pub time_ms: u64,
    pub auth: Arc<Auth>,
    pub rooms: Vec<RoomAddress>,
    /// The procedure and its arguments.
    pub call: Option<(Arc<str>, Arguments)>,
}

/// The state machine that runs queries. Several share one queue, so the host passes one job at a time.
pub struct QueryWorker {
    interpreter: SharedInterpreter,
    random: ChaCha8Rng,
    failure_log: FailureLog,
    /// The last job, until the host passes a time that is later than its end.
    last_job: Option<(QueryQueue, u64)>,
    /// Whether the time that the host passes was read before the last job ran.
    is_time_stale: bool,
}

impl QueryWorker {
    /// Creates a worker. `seed` must be secret, and never be used again.
    pub fn new(interpreter: SharedInterpreter, seed: [u8; 32]) -> Self {
        Self {
            interpreter,
            random: ChaCha8Rng::from_seed(seed),
            failure_log: FailureLog::default(),
            last_job: None,
            is_time_stale: false,
        }
    }

    fn finish_last_job(&mut self, now: Now, outbox: &mut Outbox) {
        if let Some((queue, id)) = self.last_job.take() {
            queue.finish_job(now.monotonic, id, outbox);
        }
    }

    fn run_job(&mut self, now: Duration, request: QueryRequest, outbox: &mut Outbox) {
        let address = match request.work {
            QueryWork::Call(address) | QueryWork::Authorize(address) => address,
            QueryWork::Access(ref job) => {
                let (version, time_ms, random) = (&request.version, request.time_ms, &mut self.random);
                let results = self.interpreter.borrow_mut().run_with_shared_limit(|interpreter| {
                    job.run(RuleEvaluator { version, time_ms, interpreter, random }, &mut self.failure_log)
                });
                return match results {
                    Ok(results) => outbox.push(Output::Router(RouterInput::AccessChecked(results))),
                    Err(error) => job.refuse(&error, outbox),
                };
            }
            QueryWork::Check(unchecked) => {
                let verdict = Verdict::compute(request.version.catalog(), &unchecked.call);
                return outbox.push(Output::Router(RouterInput::CallChecked(unchecked, verdict)));
            }
        };
        let evaluate = |interpreter: &mut _| request.evaluate(interpreter, &mut self.random);
        let evaluation = match self.interpreter.borrow_mut().run_with_shared_limit(evaluate) {
            Ok(evaluation) => evaluation,
            Err(error) => return request.work.refuse(error, outbox),
        };
        for (room, error) in &evaluation.refused {
            self.failure_log.log_call_failure(request.time_ms, room, error);
        }
        if let (Some((name, _)), Some(Err(error))) = (&request.call, &evaluation.query_result) {
            self.failure_log.log_call_failure(request.time_ms, name, error);
        }
        outbox.record(Measurement::QueryFinished(address.call, now));
        if matches!(request.work, QueryWork::Call(_)) {
            let result = evaluation.query_result.expect("a call has a query and no rooms");
            outbox.reply(address, result, Some(evaluation.cursor));
        } else {
            outbox.respond(address.link, LinkResponse::Authorized { id: address.id, result: Ok(evaluation) });
        }
    }
}

impl QueryRequest {
    fn evaluate(&self, interpreter: &mut Interpreter, random: &mut ChaCha8Rng) -> Authorization {
        let mut evaluator =
            RuleEvaluator { version: &self.version, time_ms: self.time_ms, interpreter, random };
        let (refused, has_dependencies) = evaluator.check_rooms(&self.auth, &self.rooms);
        let query = self.call.as_ref().filter(|_| refused.is_empty());
        let query_result =
            query.map(|(name, arguments)| self.run_query(name, arguments, interpreter, random));
        Authorization { cursor: self.version.cursor(), refused, has_dependencies, query_result }
    }

    fn run_query(
        &self,
        name: &str,
        arguments: &Arguments,
        interpreter: &mut Interpreter,
        random: &mut ChaCha8Rng,
    ) -> CallResult {
        let (procedure, arguments) =
            check_call(self.version.catalog(), ProcedureKind::Query, &self.auth, name, arguments)?;
        let mut transaction = self.version.begin(self.time_ms);
        let context = CallContext { auth: &self.auth, random_seed: random.random() };
        interpreter.run_procedure(&mut transaction, procedure, &arguments, &context)
    }
}

impl StateMachine for QueryWorker {
    type Input = QueryJob;

    fn handle_input(&mut self, now: Now, QueryJob(queue): QueryJob, outbox: &mut Outbox) {
        self.finish_last_job(now, outbox);
        if let Some((id, request)) = queue.start_job(now.monotonic, outbox) {
            self.run_job(now.monotonic, request, outbox);
            (self.last_job, self.is_time_stale) = (Some((queue, id)), true);
        }
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        if std::mem::take(&mut self.is_time_stale) {
            return Some(now.monotonic);
        }
        self.finish_last_job(now, outbox);
        None
    }
}
