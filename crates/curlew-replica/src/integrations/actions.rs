//! Takes each attempt at an action through its steps: claim it, build its request, have the host send that, and
//! commit the outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_state::{ResponseBudget, Version};
use curlew_types::http::{AttemptOutcome, count_header_bytes};
use curlew_types::internal_calls::{
    BuiltRequest, CLAIM_ATTEMPTS_PROCEDURE, ClaimArguments, ClaimId, FINISH_ATTEMPT_PROCEDURE,
    FinishArguments, QueueKey, RequestArguments, decode_result,
};
use curlew_types::{CallError, CallbackKind, Cursor, ErrorOutcome, Name, NodeName, TaskId};

use super::action_queue::{ActionQueue, Slot};
use super::calls::{CallQueue, Reply};
use super::handover::{HandoverMessage, HeldAttempt, ORPHAN_TIMEOUT};
use super::{EgressCommand, OutboundAttempt, Purpose};
use crate::{Outbox, Output};

/// The delay after a call that the node could not run.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// How often the dispatcher looks for claims that are not its own.
const ORPHAN_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) enum ActionCall {
    Probe(TaskId, QueueKey),
    Claim(Vec<ClaimId>),
    /// The call of this attempt's [`Step`].
    Step(ClaimId),
}

/// What an attempt does now, or does again after a delay.
enum Step {
    Claim,
    /// With the cursor of the claim's record.
    BuildRequest(Option<Cursor>),
    Send,
    /// Waits until this time for the outcome from the earlier leader that claimed it.
    AwaitHolder(Duration),
    /// Commits the outcome, and the handler with it if the attempt is the last.
    RunHandler(AttemptOutcome),
    /// Commits the outcome without the handler, because the previous step has failed.
    StoreOutcome(AttemptOutcome),
}

struct Attempt {
    action: TaskId,
    slot: Slot,
    step: Step,
    /// The earlier leader that has forwarded the outcome.
    holder: Option<NodeName>,
}

#[derive(Default)]
pub(super) struct ActionDispatcher {
    queues: BTreeMap<TaskId, ActionQueue>,
    attempts: BTreeMap<ClaimId, Attempt>,
    /// The slots of all `queues`.
    slot_count: usize,
    response_budget: ResponseBudget,
    /// The last action that got a slot. Later ones select first, since the budget can have fewer slots than actions.
    last_started: Option<TaskId>,
    /// When to make the call of each attempt that awaits no reply.
    due_steps: BTreeSet<(Duration, ClaimId)>,
    /// The claims of the calls that have failed. They may have committed, or may still commit.
    unconfirmed_claims: Vec<Vec<ClaimId>>,
    is_stopping: bool,
    is_behind: bool,
    /// Nothing is claimed or probed before it.
    select_at: Duration,
    check_orphans_at: Duration,
}

fn get_action_name(version: &Version, action: TaskId) -> Option<&Name> {
    version.catalog().get_task_by_id(action).map(|task| &task.name)
}

fn is_paused(version: &Version, action: TaskId) -> bool {
    get_action_name(version, action).is_some_and(|name| version.is_paused(name))
}

fn decode_request(reply: Reply) -> Result<Option<BuiltRequest>, CallError> {
    decode_result(&reply?.0)
}

impl ActionDispatcher {
    /// Makes the calls that `version` and the time allow.
    pub fn advance_attempts(&mut self, now: Duration, version: &Version, calls: &mut CallQueue) {
        if now >= self.check_orphans_at {
            self.check_orphans_at = now + ORPHAN_CHECK_INTERVAL;
            self.check_orphans(now, version);
        }
        self.confirm_claims(now, version, calls);
        while let Some(&(_, claim)) = self.due_steps.first().filter(|(due_at, _)| *due_at <= now) {
            self.due_steps.pop_first();
            self.start_step(version, claim, calls);
        }
        if now >= self.select_at && !self.is_stopping && !self.is_behind {
            let response_count = self.response_budget.count_storable_responses(version);
            let find_next = |id: &TaskId| version.find_queued_action(TaskId(id.0 + 1));
            let mut actions = BTreeSet::from_iter(std::iter::successors(find_next(&TaskId(0)), find_next));
            actions.extend(self.queues.keys());
            let later = self.last_started.map(|id| actions.split_off(&TaskId(id.0 + 1))).unwrap_or_default();
            for action in later.into_iter().chain(actions).filter(|action| !is_paused(version, *action)) {
                self.start_attempts(version, action, response_count, calls);
            }
            self.queues.retain(|_, queue| !queue.is_idle());
        }
    }

    /// Claims no attempt while `is_behind`, since a version without an earlier term's records has capacity that they have used.
    pub fn set_behind(&mut self, is_behind: bool) {
        self.is_behind = is_behind;
    }

    /// Claims no further attempt.
    pub fn stop_claiming(&mut self) {
        self.is_stopping = true;
    }

    /// Returns whether an attempt's outcome would be lost with this node.
    pub fn has_own_attempts(&self) -> bool {
        self.attempts.values().any(|attempt| !matches!(attempt.step, Step::AwaitHolder(_)))
    }

    /// Returns the attempts that this leadership has claimed, at its end.
    pub fn into_held_attempts(self) -> impl Iterator<Item = (ClaimId, HeldAttempt)> {
        self.attempts.into_iter().filter_map(|(claim, Attempt { action, slot, step, holder })| {
            let outcome = match step {
                Step::Claim | Step::BuildRequest(_) => Some(AttemptOutcome::Abandoned),
                Step::Send => None,
                Step::RunHandler(outcome) | Step::StoreOutcome(outcome) if holder.is_none() => Some(outcome),
                _ => return None,
            };
            Some((claim, HeldAttempt { action, origin: slot.get_origin(), outcome }))
        })
    }

    /// Counts the attempts of earlier leaders against the limits, and ends those that no node holds.
    fn check_orphans(&mut self, now: Duration, version: &Version) {
        for (claim, action) in version.list_claims() {
            if !is_paused(version, action) {
                self.adopt_attempt(now, claim, action);
            }
        }
        let is_expired = |step: &Step| matches!(step, Step::AwaitHolder(deadline) if *deadline <= now);
        let expired = self.attempts.iter().filter(|(_, attempt)| is_expired(&attempt.step));
        for claim in Vec::from_iter(expired.map(|(claim, _)| *claim)) {
            let outcome = AttemptOutcome::Unanswered("the leader changed during the attempt".into());
            self.set_step(now, claim, Step::RunHandler(outcome));
        }
    }

    /// Returns the attempt `claim`, which is an earlier leader's if it is not known.
    fn adopt_attempt(&mut self, now: Duration, claim: ClaimId, action: TaskId) -> &mut Attempt {
        self.attempts.entry(claim).or_insert_with(|| {
            self.slot_count += 1;
            let slot = self.queues.entry(action).or_default().add_orphan_slot();
            Attempt { action, slot, step: Step::AwaitHolder(now + ORPHAN_TIMEOUT), holder: None }
        })
    }

    /// Keeps waiting for the attempts `claims` at `origin`, which an earlier leader holds.
    pub fn extend_holds(&mut self, now: Duration, origin: &Arc<str>, claims: &[ClaimId]) {
        for claim in claims {
            if let Some(Attempt { action, slot, step: Step::AwaitHolder(deadline), .. }) =
                self.attempts.get_mut(claim)
            {
                *deadline = now + ORPHAN_TIMEOUT;
                if slot.get_origin() != *origin {
                    self.queues.entry(*action).or_default().set_origin(slot, origin);
                }
            }
        }
    }

    /// Commits the outcome that `holder` has forwarded. The claim need not be applied here yet, because the executor
    /// runs the call after every record of an earlier leader.
    pub fn finish_held_attempt(&mut self, now: Duration, holder: NodeName, arguments: FinishArguments) {
        let FinishArguments { action, claim, outcome } = arguments;
        let attempt = self.adopt_attempt(now, claim, action);
        attempt.holder = Some(holder);
        if let Step::AwaitHolder(_) = attempt.step {
            self.set_step(now, claim, Step::RunHandler(outcome));
        }
    }

    /// Continues the attempts of each failed claim that has committed, and repeats the others.
    fn confirm_claims(&mut self, now: Duration, version: &Version, calls: &mut CallQueue) {
        for claims in std::mem::take(&mut self.unconfirmed_claims) {
            if claims.iter().any(|claim| version.has_claim(*claim)) {
                self.build_requests(now, claims, Some(version.cursor()));
            } else if now >= self.select_at {
                self.push_claims(claims, calls);
            } else {
                self.unconfirmed_claims.push(claims);
            }
        }
    }

    fn push_claims(&self, claims: Vec<ClaimId>, calls: &mut CallQueue) {
        let arguments: ClaimArguments =
            claims.iter().map(|claim| (self.attempts[claim].slot.key.clone(), *claim)).collect();
        calls.push_mutation(CLAIM_ATTEMPTS_PROCEDURE, &arguments, Purpose::Action(ActionCall::Claim(claims)));
    }

    fn build_requests(&mut self, now: Duration, claims: Vec<ClaimId>, after: Option<Cursor>) {
        claims.into_iter().for_each(|claim| self.set_step(now, claim, Step::BuildRequest(after)));
    }

    /// The entries of an action that a deploy has dropped are claimed too, which only removes them.
    fn start_attempts(
        &mut self,
        version: &Version,
        action: TaskId,
        response_count: usize,
        calls: &mut CallQueue,
    ) {
        let (queue, limits) = (self.queues.entry(action).or_default(), version.catalog().get_action(action));
        let other_count = self.slot_count - queue.get_slot_count();
        let response_count = limits.map_or(usize::MAX, |_| response_count.saturating_sub(other_count));
        let (slots, probes) =
            queue.select_occurrences(version, action, &limits.copied().unwrap_or_default(), response_count);
        self.slot_count += slots.len();
        for key in probes {
            let Some(name) = get_action_name(version, action) else {
                queue.finish_probe(key, None);
                continue;
            };
            let (name, arguments) =
                (CallbackKind::ActionRequest.format_name(name), RequestArguments::Queued(key.clone()));
            calls.push_query(
                &name,
                &arguments,
                Some(version.cursor()),
                Purpose::Action(ActionCall::Probe(action, key)),
            );
        }
        let mut claims = Vec::new();
        for slot in slots {
            let claim = calls.draw_claim_id();
            claims.push(claim);
            self.attempts.insert(claim, Attempt { action, slot, step: Step::Claim, holder: None });
        }
        if !claims.is_empty() {
            self.last_started = Some(action);
            self.push_claims(claims, calls);
        }
    }

    fn start_step(&mut self, version: &Version, claim: ClaimId, calls: &mut CallQueue) {
        let (&Attempt { action, ref step, .. }, purpose) =
            (&self.attempts[&claim], Purpose::Action(ActionCall::Step(claim)));
        let create_arguments =
            |outcome: &AttemptOutcome| FinishArguments { action, claim, outcome: outcome.clone() };
        match (step, get_action_name(version, action)) {
            (Step::BuildRequest(after), Some(name)) => {
                let name = CallbackKind::ActionRequest.format_name(name);
                calls.push_query(&name, &RequestArguments::Claimed(claim), *after, purpose);
            }
            (Step::BuildRequest(_), None) => self.remove_attempt(version, claim),
            (Step::RunHandler(outcome), Some(name)) => {
                calls.push_mutation(
                    &CallbackKind::ActionHandler.format_name(name),
                    &create_arguments(outcome),
                    purpose,
                );
            }
            (Step::RunHandler(outcome) | Step::StoreOutcome(outcome), _) => {
                calls.push_mutation(FINISH_ATTEMPT_PROCEDURE, &create_arguments(outcome), purpose);
            }
            (Step::Claim | Step::Send | Step::AwaitHolder(_), _) => unreachable!("these steps are never due"),
        }
    }

    /// Takes the `outcome` of the attempt `claim`, unless that belongs to an earlier leadership.
    pub fn end_attempt(&mut self, now: Duration, claim: ClaimId, outcome: AttemptOutcome) {
        if self.attempts.get(&claim).is_some_and(|attempt| matches!(attempt.step, Step::Send)) {
            self.set_step(now, claim, Step::RunHandler(outcome));
        }
    }

    fn set_step(&mut self, now: Duration, claim: ClaimId, step: Step) {
        if let Some(attempt) = self.attempts.get_mut(&claim) {
            attempt.step = step;
            self.due_steps.insert((now, claim));
        }
    }

    /// Removes an attempt whose outcome has committed.
    fn finish_attempt(&mut self, version: &Version, claim: ClaimId, outbox: &mut Outbox) {
        if let Some(holder) = &self.attempts[&claim].holder {
            outbox.send_handover(holder, HandoverMessage::Finished(claim));
        }
        self.remove_attempt(version, claim);
    }

    fn remove_attempt(&mut self, version: &Version, claim: ClaimId) {
        if let Some(Attempt { action, slot, .. }) = self.attempts.remove(&claim) {
            self.slot_count -= 1;
            self.queues.entry(action).or_default().release_slot(version, slot);
        }
    }

    pub fn handle_reply(
        &mut self,
        now: Duration,
        version: &Version,
        call: ActionCall,
        reply: Reply,
        outbox: &mut Outbox,
    ) {
        match (call, reply) {
            (ActionCall::Probe(action, key), reply) => {
                let origin = match decode_request(reply) {
                    Ok(Some(built)) => Some(built.origin),
                    Err(error) if error.outcome != ErrorOutcome::Rejected => {
                        self.select_at = now + RETRY_DELAY;
                        None
                    }
                    // Its claim removes the entry, or its attempt fails, without a request.
                    Ok(None) | Err(_) => Some(String::new()),
                };
                self.queues.entry(action).or_default().finish_probe(key, origin.as_deref());
            }
            (ActionCall::Claim(claims), Ok((_, cursor))) => self.build_requests(now, claims, cursor),
            (ActionCall::Claim(claims), Err(_)) => {
                self.select_at = now + RETRY_DELAY;
                self.unconfirmed_claims.push(claims);
            }
            (ActionCall::Step(claim), reply) => match (&self.attempts[&claim].step, reply) {
                (Step::BuildRequest(_), reply) => self.send_request(now, version, claim, reply, outbox),
                (Step::StoreOutcome(outcome), Ok(_)) => {
                    self.response_budget.charge_outcome(outcome);
                    self.finish_attempt(version, claim, outbox);
                }
                (_, Ok(_)) => self.finish_attempt(version, claim, outbox),
                (Step::RunHandler(outcome), Err(_)) => {
                    self.set_step(now, claim, Step::StoreOutcome(outcome.clone()))
                }
                (_, Err(_)) => _ = self.due_steps.insert((now + RETRY_DELAY, claim)),
            },
        }
    }

    fn send_request(
        &mut self,
        now: Duration,
        version: &Version,
        claim: ClaimId,
        reply: Reply,
        outbox: &mut Outbox,
    ) {
        let (origin, request) = match decode_request(reply) {
            Ok(Some(BuiltRequest { origin, request: Some(request) })) => (origin, request),
            Ok(_) => return self.remove_attempt(version, claim),
            Err(error) if error.outcome == ErrorOutcome::Rejected => {
                return self.set_step(
                    now,
                    claim,
                    Step::RunHandler(AttemptOutcome::from_request_error(&error)),
                );
            }
            Err(_) => return self.due_steps.extend([(now + RETRY_DELAY, claim)]),
        };
        let Attempt { action, slot, step, .. } = self.attempts.get_mut(&claim).expect("its call has ended");
        *step = Step::Send;
        let size_bytes = request.url.len() + count_header_bytes(&request.headers) + request.body.len();
        self.queues.entry(*action).or_default().record_request(slot, &origin, size_bytes);
        let limits = version.catalog().get_action(*action).copied().unwrap_or_default();
        outbox.push(Output::Egress(EgressCommand::Send(Box::new(OutboundAttempt {
            claim,
            action: get_action_name(version, *action).cloned().unwrap_or_default(),
            request,
            timeout: Duration::from_millis(limits.get_timeout_ms()),
        }))));
    }
}
