//! Takes each attempt at an action through its steps: claim it, build its request, have the host send that, and
//! commit the outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_state::{ResponseBudget, Version};
use curlew_types::http::{AttemptOutcome, count_header_bytes};
use curlew_types::internal_calls::{
    BuiltRequest, CLAIM_ATTEMPTS_PROCEDURE, ClaimArguments, ClaimId, FINISH_ATTEMPT_PROCEDURE,
    FinishArguments, QueueKey, RequestArguments, decode_result,
};
use curlew_types::{CallError, CallbackKind, Cursor, ErrorOutcome, Name, TaskId};

use super::action_queue::{ActionQueue, Slot};
use super::calls::{CallQueue, Reply};
use super::{OutboundAttempt, Purpose};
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
    /// Commits the outcome, and the handler with it if the attempt is the last.
    RunHandler(AttemptOutcome),
    /// Commits the outcome without the handler, because the previous step has failed.
    StoreOutcome(AttemptOutcome),
}

struct Attempt {
    action: TaskId,
    /// An attempt of an earlier leader has none.
    slot: Option<Slot>,
    step: Step,
}

#[derive(Default)]
pub(super) struct ActionDispatcher {
    queues: BTreeMap<TaskId, ActionQueue>,
    attempts: BTreeMap<ClaimId, Attempt>,
    /// The slots of all `queues`.
    slot_count: usize,
    response_budget: ResponseBudget,
    /// When to make the call of each attempt that awaits no reply.
    due_steps: BTreeSet<(Duration, ClaimId)>,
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
            self.adopt_orphans(now, version);
        }
        while let Some(&(_, claim)) = self.due_steps.first().filter(|(due_at, _)| *due_at <= now) {
            self.due_steps.pop_first();
            self.start_step(version, claim, calls);
        }
        if now >= self.select_at {
            let response_count = self.response_budget.count_storable_responses(version);
            let find_next = |id: &TaskId| version.find_queued_action(TaskId(id.0 + 1));
            let mut actions = BTreeSet::from_iter(std::iter::successors(find_next(&TaskId(0)), find_next));
            actions.extend(self.queues.keys());
            for action in actions.into_iter().filter(|action| !is_paused(version, *action)) {
                self.start_attempts(version, action, response_count, calls);
            }
            self.queues.retain(|_, queue| !queue.is_idle());
        }
    }

    /// Ends the attempts that were claimed by an earlier leader, or by a call whose reply was lost.
    fn adopt_orphans(&mut self, now: Duration, version: &Version) {
        for (claim, action) in version.list_claims() {
            if !self.attempts.contains_key(&claim) && !is_paused(version, action) {
                self.attempts.insert(claim, Attempt { action, slot: None, step: Step::Send });
                self.end_attempt(
                    now,
                    claim,
                    AttemptOutcome::Unanswered("the leader changed during the attempt".into()),
                );
            }
        }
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
        let mut claims = ClaimArguments::new();
        for slot in slots {
            let claim = calls.draw_claim_id();
            claims.push((slot.key.clone(), claim));
            self.attempts.insert(claim, Attempt { action, slot: Some(slot), step: Step::Claim });
        }
        if !claims.is_empty() {
            let call = ActionCall::Claim(claims.iter().map(|(_, claim)| *claim).collect());
            calls.push_mutation(CLAIM_ATTEMPTS_PROCEDURE, &claims, Purpose::Action(call));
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
            (Step::Claim | Step::Send, _) => unreachable!("these steps are never due"),
        }
    }

    /// Takes the `outcome` of the attempt `claim`, unless that belongs to an earlier leadership.
    pub fn end_attempt(&mut self, now: Duration, claim: ClaimId, outcome: AttemptOutcome) {
        // A node that leads again has already ended its own earlier attempts as orphans.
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

    fn remove_attempt(&mut self, version: &Version, claim: ClaimId) {
        if let Some(Attempt { action, slot: Some(slot), .. }) = self.attempts.remove(&claim) {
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
            (ActionCall::Claim(claims), Ok((_, cursor))) => {
                claims.into_iter().for_each(|claim| self.set_step(now, claim, Step::BuildRequest(cursor)));
            }
            (ActionCall::Claim(claims), Err(_)) => {
                self.select_at = now + RETRY_DELAY;
                claims.into_iter().for_each(|claim| self.remove_attempt(version, claim));
            }
            (ActionCall::Step(claim), reply) => match (&self.attempts[&claim].step, reply) {
                (Step::BuildRequest(_), reply) => self.send_request(now, version, claim, reply, outbox),
                (Step::StoreOutcome(outcome), Ok(_)) => {
                    self.response_budget.charge_outcome(outcome);
                    self.remove_attempt(version, claim);
                }
                (_, Ok(_)) => self.remove_attempt(version, claim),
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
        let Some(Attempt { action, slot: Some(slot), step }) = self.attempts.get_mut(&claim) else {
            unreachable!("only an attempt with a slot builds a request");
        };
        *step = Step::Send;
        let size_bytes = request.url.len() + count_header_bytes(&request.headers) + request.body.len();
        self.queues.entry(*action).or_default().record_request(slot, &origin, size_bytes);
        let limits = version.catalog().get_action(*action).copied().unwrap_or_default();
        outbox.push(Output::Egress(Box::new(OutboundAttempt {
            claim,
            action: get_action_name(version, *action).cloned().unwrap_or_default(),
            request,
            timeout: Duration::from_millis(limits.get_timeout_ms()),
        })));
    }
}
