//! Runs queries and rooms' access rules, each against one published version.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::{Authorization, Call, LinkResponse};
use curlew_queue::Share;
use curlew_script::{CallContext, Interpreter};
use curlew_state::Version;
use curlew_types::{
    Arguments, Auth, Branch, CallError, CallResult, Cursor, EndedBranches, Epoch, ProcedureKind, RoomAddress,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::allowed_tokens::AllowedTokens;
use crate::call::is_overloaded;
use crate::call::{check_call, choose_share};
use crate::executor::BlamedWork;
use crate::failure_log::FailureLog;
use crate::query_batch::JobBatch;
use crate::query_queue::{Job, QueryQueue};
use crate::room_access::{AccessJob, RuleEvaluator};
use crate::{
    LinkId, Measurement, Now, Outbox, Output, ReplyAddress, RouterInput, SharedInterpreter, StateMachine,
    WorkId,
};

/// The request that a job answers.
#[derive(Clone, Debug)]
pub(crate) enum QueryWork {
    /// A link's `Call`.
    Call(ReplyAddress),
    /// A link's `Authorize`, with the branch of its cursor, and the cursor of its resume.
    Authorize(ReplyAddress, Option<Branch>, Option<Cursor>),
    /// A link's `Access` check, whose results go back to the router.
    Access(AccessJob),
}

impl QueryWork {
    pub(crate) fn get_address(&self) -> ReplyAddress {
        let (Self::Call(address) | Self::Authorize(address, ..) | Self::Access(AccessJob { address, .. })) =
            self;
        *address
    }

    pub(crate) fn get_link(&self) -> LinkId {
        self.get_address().link
    }

    pub(crate) fn refuse(self, error: CallError, outbox: &mut Outbox) {
        match self {
            Self::Call(address) => outbox.refuse(address, error),
            Self::Authorize(address, ..) => outbox.refuse_authorization(address, error),
            Self::Access(job) => job.refuse(&error, outbox),
        }
    }
}

/// What to evaluate, and on which version.
pub(crate) struct QueryRequest {
    pub work: QueryWork,
    pub share: Share,
    pub version: Version,
    pub time_ms: u64,
    pub auth: Arc<Auth>,
    pub rooms: Vec<RoomAddress>,
    /// The procedure and its arguments.
    pub call: Option<(Arc<str>, Arguments)>,
    /// Whether `version` has passed a read barrier that was requested after `time_ms`.
    pub is_time_confirmed: bool,
}

/// A request in which a room's rule has refused at `time_ms`, on a version that may lack records before that time.
/// It runs again after a read barrier, at the same time.
pub struct UnconfirmedAccess {
    pub(crate) work: QueryWork,
    pub(crate) epoch: Epoch,
    pub(crate) time_ms: u64,
    pub(crate) auth: Arc<Auth>,
    pub(crate) rooms: Vec<RoomAddress>,
    pub(crate) call: Option<(Arc<str>, Arguments)>,
}

/// The state machine that runs the jobs of a [`QueryQueue`], one in each step. Its input only wakes it.
pub struct QueryWorker {
    queue: QueryQueue,
    batch: JobBatch,
    interpreter: SharedInterpreter,
    random: ChaCha8Rng,
    failure_log: FailureLog,
    allowed_tokens: AllowedTokens,
    /// The job that the next step runs, because the last one had outputs that must not wait for it.
    next_job: Option<Job>,
    /// The job that the last step ran, and its answer. The next step's time tells how long it took.
    finished_job: Option<(Job, Option<LinkResponse>)>,
}

impl QueryWorker {
    /// Creates a worker. `seed` must be secret, and never be used again.
    pub fn new(queue: QueryQueue, interpreter: SharedInterpreter, seed: [u8; 32]) -> Self {
        let random = ChaCha8Rng::from_seed(seed);
        Self {
            allowed_tokens: queue.get_allowed_tokens(),
            queue,
            batch: JobBatch::default(),
            interpreter,
            random,
            failure_log: FailureLog::default(),
            next_job: None,
            finished_job: None,
        }
    }

    /// Returns the answer for the job's link, unless it has put another output in `outbox`.
    fn run_job(
        &mut self,
        now: Duration,
        Job { request, blamed_work, .. }: &Job,
        outbox: &mut Outbox,
    ) -> Option<LinkResponse> {
        let mut interpreter = self.interpreter.borrow_mut();
        let address = match &request.work {
            QueryWork::Call(address) | QueryWork::Authorize(address, ..) => *address,
            QueryWork::Access(job) => {
                let results = interpreter.run_with_shared_limit(|interpreter| {
                    let mut evaluator = request.create_evaluator(interpreter, &mut self.random, blamed_work);
                    (job.run(&mut evaluator, &mut self.failure_log), evaluator.has_timed_refusal)
                });
                match results {
                    Ok((_, true)) if !request.is_time_confirmed => request.request_confirmation(outbox),
                    Ok((results, _)) => outbox.push(Output::Router(RouterInput::AccessChecked(results))),
                    Err(error) => job.refuse(&error, outbox),
                }
                return None;
            }
        };
        let evaluation = interpreter.run_with_shared_limit(|interpreter| {
            let mut evaluator = request.create_evaluator(interpreter, &mut self.random, blamed_work);
            Ok((request.evaluate(&mut evaluator, &self.allowed_tokens)?, evaluator.has_timed_refusal))
        });
        let (evaluation, has_timed_refusal) =
            evaluation.flatten().map_err(|error| request.work.clone().refuse(error, outbox)).ok()?;
        if has_timed_refusal && !request.is_time_confirmed {
            request.request_confirmation(outbox);
            return None;
        }
        for (room, error) in &evaluation.refused {
            self.failure_log.log_call_failure(request.time_ms, room, error);
        }
        if let (Some((name, _)), Some(Err(error))) = (&request.call, &evaluation.query_result) {
            self.failure_log.log_call_failure(request.time_ms, name, error);
        }
        outbox.record(Measurement::QueryFinished(address.call, now));
        Some(if matches!(request.work, QueryWork::Call(_)) {
            let result = evaluation.query_result.expect("a call has a query and no rooms");
            outbox.create_reply(address, result, Some(evaluation.cursor))
        } else {
            LinkResponse::Authorized { id: address.id, result: Ok(evaluation) }
        })
    }
}

impl QueryRequest {
    pub fn from_call(address: ReplyAddress, call: Call, version: Version, time_ms: u64) -> Self {
        let (work, share) = (QueryWork::Call(address), choose_share(version.catalog(), &call));
        Self {
            work,
            share,
            version,
            time_ms,
            auth: call.auth,
            rooms: Vec::new(),
            call: Some((call.name, call.arguments)),
            is_time_confirmed: false,
        }
    }

    fn create_evaluator<'a>(
        &'a self,
        interpreter: &'a mut Interpreter,
        random: &'a mut ChaCha8Rng,
        blamed_work: &'a BlamedWork,
    ) -> RuleEvaluator<'a> {
        let (version, time_ms) = (&self.version, self.time_ms);
        RuleEvaluator { version, time_ms, interpreter, random, blamed_work, has_timed_refusal: false }
    }

    fn request_confirmation(&self, outbox: &mut Outbox) {
        outbox.push(Output::Router(RouterInput::ConfirmAccess(Box::new(UnconfirmedAccess {
            work: self.work.clone(),
            epoch: self.version.epoch(),
            time_ms: self.time_ms,
            auth: Arc::clone(&self.auth),
            rooms: self.rooms.clone(),
            call: self.call.clone(),
        }))));
    }

    fn evaluate(
        &self,
        evaluator: &mut RuleEvaluator<'_>,
        allowed_tokens: &AllowedTokens,
    ) -> Result<Authorization, CallError> {
        let (refused, has_dependencies) = evaluator.check_rooms(&self.auth, &self.rooms)?;
        let late_grants = match self.work {
            QueryWork::Authorize(.., Some(cursor)) if cursor.epoch == self.version.epoch() => {
                let refused_rooms = HashSet::<&RoomAddress>::from_iter(refused.iter().map(|(room, _)| room));
                let allowed_rooms = self.rooms.iter().filter(|room| !refused_rooms.contains(room));
                let other_tokens = allowed_tokens.list_other_tokens(&self.auth);
                evaluator.list_late_grants(&self.auth, &other_tokens, allowed_rooms, cursor.position)?
            }
            _ => Vec::new(),
        };
        if has_dependencies {
            allowed_tokens.insert_token(&self.auth);
        }
        let RuleEvaluator { interpreter, random, blamed_work, .. } = evaluator;
        let query = self.call.as_ref().filter(|_| refused.is_empty());
        let query_result = query.map(|(name, arguments)| {
            let id = WorkId::from_hash(("query", &self.auth.subject, name, &arguments.payload));
            blamed_work.run_unless_blamed(id, || self.run_query(name, arguments, interpreter, random))
        });
        if let Some(Err(error)) = &query_result
            && is_overloaded(error)
        {
            return Err(error.clone());
        }
        let ended_branches = match self.work {
            QueryWork::Authorize(_, Some(branch), _) if Some(branch) != self.version.cursor().branch => {
                self.version.read_ended_branches().select_branch(branch)
            }
            _ => EndedBranches::default(),
        };
        Ok(Authorization {
            cursor: self.version.cursor(),
            ended_branches,
            refused,
            late_grants,
            has_dependencies,
            query_result,
        })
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
    type Input = ();

    fn handle_input(&mut self, _now: Now, (): (), _outbox: &mut Outbox) {}

    fn run_step(&mut self, Now { monotonic: now, .. }: Now, outbox: &mut Outbox) -> Option<Duration> {
        let job = self.next_job.take().or_else(|| {
            let (finished_job, answer) = self.finished_job.take().unzip();
            self.queue.exchange_job(now, finished_job.as_ref().zip(answer), &self.batch, outbox)
        })?;
        if outbox.is_empty() {
            let answer = self.run_job(now, &job, outbox);
            self.finished_job = Some((job, answer));
        } else {
            self.next_job = Some(job);
        }
        Some(now)
    }
}
