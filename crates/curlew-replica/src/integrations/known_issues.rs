//! The correct behaviour of actions, where a known issue prevents it.

use curlew_state::{BatchId, Overlay, ScheduleOptions, State, StateConfig, Transaction, Version};
use curlew_types::internal_calls::RequestArguments;
use curlew_types::{ActionLimits, CallError, Payload, SystemCode, TaskId};

use super::action_queue::ActionQueue;
use super::*;
use crate::tests::{EPOCH, START_MS, create_call, create_deploy_batch};

const ACTION_SOURCE: &str = r#"
    import { action } from "@curlew/server";
    export const send = action({ retry: { maxAttempts: 1 }, request: () => ({ url: "http://localhost" }), handler() {} });"#;

/// A state that the test changes in place of the executor.
struct TestState {
    state: State,
    batch_count: u64,
}

impl TestState {
    fn new(epoch: Epoch) -> Self {
        let mut state = State::new();
        state.set_epoch(epoch, StateConfig::default());
        Self { state, batch_count: 0 }
    }

    fn from_source(source: &str) -> Self {
        let mut state = Self::new(EPOCH);
        state.deploy_source(source);
        state
    }

    fn get_version(&mut self) -> Version {
        self.state.publish()
    }

    /// Returns the deploy's batch.
    fn deploy_source(&mut self, source: &str) -> Vec<u8> {
        let batch = create_deploy_batch(&mut self.state, source, "", self.batch_count);
        self.apply_batch(&batch);
        batch
    }

    fn apply_batch(&mut self, batch: &[u8]) {
        assert!(!self.state.apply_batch(batch).unwrap().is_skipped);
        self.batch_count += 1;
    }

    fn commit_records(&mut self, write_records: impl FnOnce(&mut Overlay)) {
        let mut overlay = Overlay::new(self.get_version());
        write_records(&mut overlay);
        let batch = overlay.take_batch(BatchId { number: self.batch_count + 1, ..BatchId::default() });
        self.apply_batch(&batch.unwrap().bytes);
    }

    fn commit_call(&mut self, run_call: impl FnOnce(&mut Transaction<'_>)) {
        let origin = create_call("call", self.batch_count.into()).to_origin();
        self.commit_records(|overlay| {
            let mut transaction = overlay.begin(START_MS);
            run_call(&mut transaction);
            transaction.commit_call(origin, Ok(Payload::NULL));
        });
    }

    fn get_action_id(&mut self) -> TaskId {
        self.get_version().catalog().get_task("send").unwrap().id
    }

    /// Queues the occurrence that is due at `time_ms`.
    fn queue_due_occurrence(&mut self, time_ms: u64) {
        self.commit_records(|overlay| {
            let task = overlay.get_due_task(time_ms).unwrap();
            overlay.begin_task(time_ms, &task).commit_task(Ok(Payload::NULL));
        });
    }

    fn queue_new_occurrence(&mut self) {
        let (action, options) = (self.get_action_id(), ScheduleOptions::default());
        self.commit_call(|transaction| {
            transaction.schedule_task(action, &Payload::EMPTY_OBJECT.0, &options).unwrap()
        });
        self.queue_due_occurrence(START_MS);
    }
}

#[test]
fn an_attempt_whose_claim_commits_without_a_reply_is_sent() {
    let mut state = TestState::from_source(ACTION_SOURCE);
    state.queue_new_occurrence();
    let (mut dispatcher, mut calls) = (ActionDispatcher::default(), CallQueue::new([0; 32]));
    let version = state.get_version();
    let keys = version.list_queued_occurrences(state.get_action_id(), None, 1);
    dispatcher.advance_attempts(Duration::ZERO, &version, &mut calls);
    let Some((_, Purpose::Action(ActionCall::Claim(claims)))) = calls.take_unsent_calls().pop() else {
        panic!("expected a claim");
    };
    let (now, mut outbox) = (Duration::from_secs(60), Outbox::new("n1".into()));
    let reply = Err(CallError::system(SystemCode::OutcomeUnknown, "the reply is overdue"));
    dispatcher.handle_reply(now, &version, ActionCall::Claim(claims.clone()), reply, &mut outbox);
    state.commit_call(|transaction| {
        transaction.claim_attempts(keys.into_iter().zip(claims).collect()).unwrap()
    });
    dispatcher.advance_attempts(now, &state.get_version(), &mut calls);
    let [(procedure, _)] = &calls.take_unsent_calls()[..] else { panic!("expected one call") };
    assert_eq!(&**procedure, "send.request", "a claim whose request was never sent uses up an attempt");
}

#[test]
fn an_origin_that_holds_large_requests_leaves_bytes_to_another() {
    let (mut state, mut queue) = (TestState::from_source(ACTION_SOURCE), ActionQueue::default());
    let (action, limits) = (state.get_action_id(), ActionLimits::default());
    for _ in 0..100 {
        state.queue_new_occurrence();
        let (slots, probes) = queue.select_occurrences(&state.get_version(), action, &limits, usize::MAX);
        assert!(
            slots.len() + probes.len() > 0,
            "one origin's requests take the whole byte budget of an action"
        );
        slots.into_iter().for_each(|mut slot| queue.record_request(&mut slot, "slow", 1 << 20));
        probes.into_iter().for_each(|key| queue.finish_probe(key, Some("slow")));
    }
}

#[test]
#[should_panic(expected = "known issue: a restore changes the idempotency key of a declared cron action")]
fn the_first_occurrence_of_a_declared_cron_action_keeps_its_idempotency_key_in_a_restored_copy() {
    let (mut original, mut copy) = (TestState::new(EPOCH), TestState::new(EPOCH));
    copy.apply_batch(
        &original.deploy_source(&ACTION_SOURCE.replace("action({", r#"action({ cron: "0 0 * * *","#)),
    );
    copy.state.set_epoch(Epoch(EPOCH.0 + 1), StateConfig::default());
    let [original, copy] = [original, copy].map(|mut state| {
        let time_ms = START_MS + 24 * 3_600_000;
        state.queue_due_occurrence(time_ms);
        let version = state.get_version();
        let key = version.list_queued_occurrences(state.get_action_id(), None, 1).remove(0);
        version.begin(time_ms).read_action_inputs(&RequestArguments::Queued(key)).unwrap()
    });
    assert_eq!(original.occurrence.due_ms, copy.occurrence.due_ms);
    assert_eq!(
        original.idempotency_key, copy.idempotency_key,
        "known issue: a restore changes the idempotency key of a declared cron action"
    );
}
