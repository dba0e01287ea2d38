//! Runs queries and rooms' access rules, each against one published version.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::{Authorization, LinkResponse};
use curlew_script::{CallContext, Interpreter};
use curlew_state::Version;
use curlew_types::{
    AccessDecision, Arguments, Auth, CallError, CallResult, ProcedureKind, RoomAddress, SystemCode,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::call::{check_call, create_abandoned_error};
use crate::{Activity, Now, Outbox, Output, ReplyAddress, SharedInterpreter, StateMachine};

/// The jobs that may be queued or running.
const MAX_JOBS: usize = 65_536;
/// A job that has waited this long is refused, which also bounds how long it pins its version.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(2);

/// The request that a job answers.
#[derive(Clone, Copy, Debug)]
pub enum QueryWork {
    /// A link's `Call`.
    Call(ReplyAddress),
    /// A link's `Authorize`.
    Authorize(ReplyAddress),
}

impl QueryWork {
    /// Fails the request, because its worker was abandoned.
    pub fn fail_as_abandoned(self, outbox: &mut Outbox) {
        self.refuse(create_abandoned_error(), outbox);
    }

    fn refuse(self, error: CallError, outbox: &mut Outbox) {
        match self {
            Self::Call(address) => outbox.refuse(address, error),
            Self::Authorize(address) => outbox.refuse_authorization(address, error),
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
    pub query: Option<(Arc<str>, Arguments)>,
}

/// The input of a [`QueryWorker`].
pub struct QueryJob {
    request: QueryRequest,
    deadline: Duration,
    _slot: Arc<()>,
}

/// The router's end of the workers' queue. Each job holds a reference that counts it.
#[derive(Default)]
pub(crate) struct QueryQueue(Arc<()>);

impl QueryQueue {
    pub fn submit(&self, now: Duration, request: QueryRequest, outbox: &mut Outbox) {
        if Arc::strong_count(&self.0) > MAX_JOBS {
            return request.work.refuse(create_overloaded_error(), outbox);
        }
        let job = QueryJob { request, deadline: now + MAX_QUEUE_WAIT, _slot: Arc::clone(&self.0) };
        outbox.push(Output::QueryWorker(job));
    }
}

fn create_overloaded_error() -> CallError {
    CallError::system(SystemCode::Overloaded, "too many queries are waiting on this node")
}

/// The state machine that runs queries. Several share one queue, so the host passes one job at a time.
pub struct QueryWorker {
    interpreter: SharedInterpreter,
    activity: Activity<QueryWork>,
    random: ChaCha8Rng,
}

impl QueryWorker {
    /// Creates a worker. `seed` must be secret, and never be used again.
    pub fn new(interpreter: SharedInterpreter, activity: Activity<QueryWork>, seed: [u8; 32]) -> Self {
        Self { interpreter, activity, random: ChaCha8Rng::from_seed(seed) }
    }
}

impl QueryRequest {
    fn evaluate(&self, interpreter: &mut Interpreter, random: &mut ChaCha8Rng) -> Authorization {
        let mut check_room =
            |room: &RoomAddress| Some((room.clone(), self.check_room(room, interpreter, random).err()?));
        let refused: Vec<_> = self.rooms.iter().filter_map(&mut check_room).collect();
        let query = self.query.as_ref().filter(|_| refused.is_empty());
        let query_result =
            query.map(|(name, arguments)| self.run_query(name, arguments, interpreter, random));
        Authorization { cursor: self.version.cursor(), refused, query_result }
    }

    fn check_room(
        &self,
        address: &str,
        interpreter: &mut Interpreter,
        random: &mut ChaCha8Rng,
    ) -> Result<(), CallError> {
        let (room, key) = self.version.catalog().parse_room_address(address)?;
        if room.access.check(&self.auth, address)? == AccessDecision::Allow {
            return Ok(());
        }
        let mut transaction = self.version.begin(self.time_ms);
        let context = CallContext { auth: &self.auth, random_seed: random.random() };
        interpreter.check_room_access(&mut transaction, room, &key, &context)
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

    fn handle_input(&mut self, now: Now, QueryJob { request, deadline, .. }: QueryJob, outbox: &mut Outbox) {
        if now.monotonic >= deadline {
            return request.work.refuse(create_overloaded_error(), outbox);
        }
        let evaluate = || request.evaluate(&mut self.interpreter.borrow_mut(), &mut self.random);
        let Some(evaluation) = self.activity.run(request.work, evaluate) else { return };
        match request.work {
            QueryWork::Call(address) => {
                let result = evaluation.query_result.expect("a call has a query and no rooms");
                outbox.reply(address, result, Some(evaluation.cursor));
            }
            QueryWork::Authorize(ReplyAddress { link, id }) => {
                outbox.respond(link, LinkResponse::Authorized { id, result: Ok(evaluation) });
            }
        }
    }
}
