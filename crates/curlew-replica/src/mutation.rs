//! One attempt at a mutation on the leader, and its answer when it adds no record.

use std::sync::Arc;
use std::time::Duration;

use curlew_btree::prefetch_value;
use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_protocol::link::{Call, CallMode};
use curlew_queue::{FlowIds, Share};
use curlew_state::{Admission, CallOrigin, CallOriginOf, Overlay, PreparedAdmission, Version};
use curlew_types::{
    Arguments, Auth, CallError, CallId, Epoch, Payload, Seq, SessionCall, SessionId, SystemCode,
    check_payload,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::executor::BlamedWork;
use crate::{Outbox, ReplyAddress, WorkId};

/// Larger arguments are checked in the call's turn, where that time counts against its caller's share.
const MAX_PREPARED_ARGUMENT_BYTES: usize = 1 << 10;
/// The mutations that share one allocation, and the size of each at most. One that waits keeps the others in memory.
const MAX_CHUNK_LENGTH: usize = 16;
const MAX_CHUNKED_BYTES: usize = 2 << 10;

/// A call that the leader is to run.
#[derive(Clone, Debug)]
pub struct Mutation {
    /// The caller.
    pub auth: Arc<Auth>,
    /// The procedure's name.
    pub name: Arc<str>,
    /// Its arguments, which the executor validates.
    pub arguments: Arguments,
    /// The call's id.
    pub call_id: CallId,
    /// See [`CallOrigin::order`].
    pub order: Option<SessionCall>,
    /// The call runs only in this epoch.
    pub epoch: Epoch,
    /// See [`CallOrigin::first_sent_ms`].
    pub first_sent_ms: u64,
    /// See [`CallOrigin::fingerprint`].
    pub fingerprint: u128,
    /// See [`Call::refusal`].
    pub refusal: Option<Box<CallError>>,
    /// The result of [`Mutation::prepare_execution`]. Without it, the executor does that work itself.
    pub preparation: Option<Preparation>,
}

/// What a mutation's turn needs, and what another thread can compute from a committed version.
#[derive(Clone, Debug)]
pub struct Preparation {
    pub(crate) admission: PreparedAdmission,
    /// The record that deployed the catalog that `checked_arguments` match.
    deploy_seq: Seq,
    checked_arguments: Option<Payload>,
}

impl Mutation {
    /// Converts a call of any mode but [`CallMode::Query`].
    pub(crate) fn from_call(Call { auth, name, arguments, mode, refusal }: Call) -> Self {
        let (call_id, order, epoch, first_sent_ms, fingerprint) = match mode {
            CallMode::Session { call_id, order, epoch, first_sent_ms } => {
                (call_id, Some(order), epoch, first_sent_ms, 0)
            }
            CallMode::Any { call_id, fingerprint, epoch, sent_ms, .. } => {
                (call_id, None, epoch, sent_ms, fingerprint)
            }
            CallMode::Query { .. } => unreachable!("a query is never routed as a mutation"),
        };
        Self {
            auth,
            name,
            arguments,
            call_id,
            order,
            epoch,
            first_sent_ms,
            fingerprint,
            refusal,
            preparation: None,
        }
    }

    /// Searches `version` for the call's session, and checks small arguments. It decides nothing.
    pub fn prepare_execution(&mut self, version: &Version) {
        Self::prepare_batch(std::slice::from_mut(self), version, &BlamedWork::default());
    }

    /// Runs [`Self::prepare_execution`] for each of `mutations` that is not in `blamed_work`.
    pub(crate) fn prepare_batch(mutations: &mut [Self], version: &Version, blamed_work: &BlamedWork) {
        for mutation in mutations {
            mutation.prepare_unless_blamed(version, blamed_work, Version::prepare_admission);
        }
    }

    /// Runs `search_outcome` and the check of the arguments under separate ids, so that a crash names this call.
    pub(crate) fn prepare_unless_blamed(
        &mut self,
        version: &Version,
        blamed_work: &BlamedWork,
        search_outcome: impl FnOnce(&Version, Option<&str>, &CallId) -> PreparedAdmission,
    ) {
        let work_id = WorkId::from_call(self);
        let search_id = work_id.to_search_id();
        if !blamed_work.contains(|| work_id) && !blamed_work.contains(|| search_id) {
            let admission =
                search_id.run_work(|| search_outcome(version, self.auth.subject.as_deref(), &self.call_id));
            work_id.run_work(|| self.prepare_with_admission(version, admission));
        }
    }

    fn prepare_with_admission(&mut self, version: &Version, admission: PreparedAdmission) {
        let check_arguments = || {
            let procedure = version.catalog().get_procedure(&self.name)?;
            let checked =
                check_payload(&procedure.args, &self.arguments.payload.0, self.arguments.dialect).ok()?;
            // Defaults can make it far larger than what the queue counts.
            (checked.0.len() <= 2 * MAX_PREPARED_ARGUMENT_BYTES).then_some(checked)
        };
        self.preparation = (version.epoch() == self.epoch).then(|| Preparation {
            admission,
            deploy_seq: version.get_deploy_seq(),
            checked_arguments: (self.arguments.payload.0.len() <= MAX_PREPARED_ARGUMENT_BYTES)
                .then(check_arguments)
                .flatten(),
        });
    }

    /// Returns the arguments if they were checked against the catalog of `overlay`.
    pub(crate) fn get_checked_arguments(&self, overlay: &Overlay) -> Option<&Payload> {
        let Preparation { deploy_seq, checked_arguments, .. } = self.preparation.as_ref()?;
        checked_arguments
            .as_ref()
            .filter(|_| (self.epoch, *deploy_seq) == (overlay.base().epoch(), overlay.get_deploy_seq()))
    }

    /// Returns the gateway's refusal of this attempt, or that of a revoked token.
    pub(crate) fn check_caller(&self, overlay: &Overlay) -> Result<(), CallError> {
        self.refusal.as_deref().cloned().map_or_else(|| overlay.check_revocation(&self.auth), Err)
    }

    /// Starts to load the fields of the identity and the name, which another core has written, into this core's cache.
    pub(crate) fn prefetch_names(&self) {
        prefetch_value(&*self.name);
        prefetch_value(&*self.auth);
    }

    /// Starts to load the subject and, if `will_run`, what running the call reads besides.
    pub(crate) fn prefetch_inputs(&self, will_run: bool) {
        self.auth.subject.as_deref().inspect(|subject| prefetch_value(*subject));
        if will_run {
            let arguments =
                self.preparation.as_ref().and_then(|preparation| preparation.checked_arguments.as_ref());
            arguments.inspect(|arguments| prefetch_value(&*arguments.0));
            prefetch_value(&*self.auth.roles);
        }
    }

    /// Returns the size of the parts that a caller can make large.
    pub(crate) fn size_bytes(&self) -> usize {
        self.arguments.payload.0.len() + self.auth.claims.0.len()
    }

    #[inline]
    pub(crate) fn as_origin(&self) -> CallOriginOf<&str> {
        CallOriginOf {
            subject: self.auth.subject.as_deref(),
            address_group: self.auth.get_address_group(),
            call_id: self.call_id.clone(),
            order: self.order,
            first_sent_ms: self.first_sent_ms,
            procedure: &self.name,
            fingerprint: self.fingerprint,
        }
    }

    pub(crate) fn to_origin(&self) -> CallOrigin {
        self.as_origin().to_owned_origin()
    }

    /// Answers the call if `version` shows that it will not run now or again. Returns whether it did.
    pub(crate) fn answer_from_state(
        &self,
        version: &Version,
        time_ms: u64,
        address: ReplyAddress,
        outbox: &mut Outbox,
    ) -> bool {
        let create_expiry_error = |message| CallError::system(SystemCode::CallExpired, message);
        let error = if version.epoch() != self.epoch {
            match version.get_lineage().check_epoch(self.epoch) {
                Ok(()) => create_expiry_error(
                    "the call was first sent before the cluster was restored or recovered",
                ),
                Err(error) => error.into_unknown(),
            }
        } else if let Some(outcome) = version.get_outcome(self.auth.subject.as_deref(), &self.call_id) {
            // A revoked token may learn what happened up to its revocation, which the call may have caused.
            let revocation = version.check_revocation_before(&self.auth, outcome.seq).err();
            match self.refusal.as_deref().cloned().or(revocation) {
                Some(refusal) => refusal.into_unknown(),
                None if outcome.fingerprint != self.fingerprint => CallError::system(
                    SystemCode::IdempotencyKeyReused,
                    "this idempotency key was already used with another procedure or other arguments",
                ),
                None => {
                    outbox.reply(address, outcome.result, Some(version.get_record_cursor(outcome.seq)));
                    return true;
                }
            }
        } else if &*self.name != DEPLOY_PROCEDURE && version.is_call_skipped(&self.to_origin(), time_ms) {
            // A deploy is excepted, because it has no outcome until its backfill ends.
            let message = "the call was refused or overtaken, and a later call of its session has run";
            CallError::system(SystemCode::CallSkipped, message)
        } else if version.is_key_used(self.auth.subject.as_deref(), &self.call_id) {
            create_expiry_error(
                "a call with this idempotency key has already run, and its outcome is no longer kept",
            )
        } else if version.admit_call(&self.to_origin(), time_ms) == Admission::Expired {
            create_expiry_error("the call is too old to run, and its outcome is no longer kept")
        } else {
            return false;
        };
        outbox.refuse(address, error);
        true
    }
}

/// A reference to one mutation of a chunk.
#[derive(Clone)]
pub(crate) struct SharedMutation {
    chunk: Arc<[Mutation]>,
    index: usize,
}

impl std::ops::Deref for SharedMutation {
    type Target = Mutation;

    fn deref(&self) -> &Mutation {
        &self.chunk[self.index]
    }
}

/// A [`Mutation`] that awaits its answer.
#[derive(Clone)]
pub struct ReceivedMutation {
    pub(crate) mutation: SharedMutation,
    pub(crate) address: ReplyAddress,
    pub(crate) share: Share,
    pub(crate) received_at: Duration,
    pub(crate) summary: CallSummary,
}

/// What queueing a call needs of it. The executor reads the [`Mutation`] itself only in its turn, after prefetching it.
#[derive(Clone, Copy)]
pub(crate) struct CallSummary {
    pub flow_ids: FlowIds,
    pub name_hash: u64,
    pub size_bytes: usize,
    pub is_admin: bool,
    pub work_id: WorkId,
    pub position: LanePosition,
}

/// The position of a call in its session. Any other call, and a task, is the only one of its lane.
#[derive(Clone, Copy)]
pub(crate) struct LanePosition {
    /// A hash of the session's id and its subject. It only decides when a call takes a turn, in which it is checked.
    pub lane_hash: u64,
    pub number: u64,
    /// Whether the client awaits a previous call.
    pub awaits_previous: bool,
}

impl LanePosition {
    pub(crate) fn from_work_id(WorkId(lane_hash): WorkId) -> Self {
        Self { lane_hash, number: 0, awaits_previous: false }
    }
}

impl CallSummary {
    fn new(mutation: &Mutation, share: &Share) -> Self {
        let (Mutation { auth, name, call_id, order, .. }, work_id) = (mutation, WorkId::from_call(mutation));
        let position = match *call_id {
            CallId::Session { session: SessionId(session), number } => LanePosition {
                lane_hash: xxh3_64(&session.to_le_bytes())
                    ^ xxh3_64(auth.subject.as_deref().unwrap_or_default().as_bytes()),
                number,
                awaits_previous: order
                    .is_some_and(|order| order.previous > 0 && order.previous >= order.lowest),
            },
            CallId::Key(_) | CallId::Generated(_) => LanePosition::from_work_id(work_id),
        };
        Self {
            flow_ids: FlowIds::new(share, auth.get_caller()),
            name_hash: xxh3_64(name.as_bytes()),
            size_bytes: mutation.size_bytes(),
            is_admin: auth.is_admin(),
            work_id,
            position,
        }
    }
}

impl ReceivedMutation {
    /// Creates the executor's input for `mutation`, which the node has just read from a link.
    pub fn new(now: Duration, mutation: Mutation, share: Share, address: ReplyAddress) -> Self {
        Self::from_shared(now, SharedMutation { chunk: Arc::new([mutation]), index: 0 }, share, address)
    }

    fn from_shared(now: Duration, mutation: SharedMutation, share: Share, address: ReplyAddress) -> Self {
        Self { summary: CallSummary::new(&mutation, &share), mutation, address, share, received_at: now }
    }

    /// Like [`Self::new`], for the `mutations` of one batch. `routes` has the share and the address of each.
    pub(crate) fn from_batch(
        now: Duration,
        mutations: Vec<Mutation>,
        routes: Vec<(Share, ReplyAddress)>,
    ) -> Vec<Self> {
        let mut received = Vec::with_capacity(mutations.len());
        let (mut mutations, mut routes) = (mutations.into_iter(), routes.into_iter());
        while mutations.len() > 0 {
            let candidates = mutations.as_slice().iter().take(MAX_CHUNK_LENGTH);
            let small_count = candidates
                .take_while(|call| call.size_bytes() <= MAX_CHUNKED_BYTES && call.refusal.is_none())
                .count();
            let chunk: Arc<[Mutation]> = mutations.by_ref().take(small_count.max(1)).collect();
            for (index, (share, address)) in routes.by_ref().take(chunk.len()).enumerate() {
                received.push(Self::from_shared(
                    now,
                    SharedMutation { chunk: Arc::clone(&chunk), index },
                    share,
                    address,
                ));
            }
        }
        received
    }
}
