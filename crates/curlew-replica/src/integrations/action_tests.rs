//! The dispatcher of actions and their stored state, without an executor.

use curlew_state::{
    BatchId, Overlay, ResponseBudget, ScheduleOptions, SizeLimit, State, StateConfig, Transaction, Version,
};
use curlew_types::http::HttpResponse;
use curlew_types::internal_calls::{
    BuiltRequest, FINISH_ATTEMPT_PROCEDURE, FinishArguments, RequestArguments, encode_result,
};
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

    fn deploy_source(&mut self, source: &str) {
        let batch = create_deploy_batch(&mut self.state, source, "", self.batch_count);
        self.apply_batch(&batch);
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
        // The size limit exempts this procedure.
        let origin = create_call(FINISH_ATTEMPT_PROCEDURE, self.batch_count.into()).to_origin();
        self.commit_records(|overlay| {
            let mut transaction = overlay.begin(START_MS);
            transaction.set_admin(true);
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
fn a_claim_that_fails_without_a_commit_is_repeated() {
    let mut state = TestState::from_source(ACTION_SOURCE);
    state.queue_new_occurrence();
    let (mut dispatcher, mut calls) = (ActionDispatcher::default(), CallQueue::new([0; 32]));
    let (version, mut outbox) = (state.get_version(), Outbox::new("n1".into()));
    let [first, second] = [0, 60].map(Duration::from_secs).map(|now| {
        dispatcher.advance_attempts(now, &version, &mut calls);
        let [(_, Purpose::Action(ActionCall::Claim(claims)))] = &calls.take_unsent_calls()[..] else {
            panic!("expected one claim");
        };
        let reply = Err(CallError::system(SystemCode::OutcomeUnknown, "the reply is overdue"));
        dispatcher.handle_reply(now, &version, ActionCall::Claim(claims.clone()), reply, &mut outbox);
        claims.clone()
    });
    assert_eq!(first, second, "the first call may still commit");
    let outcomes = Vec::from_iter(dispatcher.into_held_attempts().map(|(_, attempt)| attempt.outcome));
    assert_eq!(outcomes, [Some(AttemptOutcome::Abandoned)]);
}

/// Queues 100 requests of 1 MiB for each of `origins` in turn, `burst_count` at a time. No origin answers. Returns how
/// many have started for each.
fn count_unanswered_requests<const N: usize>(origins: [&str; N], burst_count: usize) -> [usize; N] {
    let (mut state, mut queue) = (TestState::from_source(ACTION_SOURCE), ActionQueue::default());
    let (action, limits) = (state.get_action_id(), ActionLimits::default());
    origins.map(|origin| {
        let mut started_count = 0;
        for round in 0..110 {
            let new_count = if round < 100 / burst_count { burst_count } else { 0 };
            (0..new_count).for_each(|_| state.queue_new_occurrence());
            let (slots, probes) = queue.select_occurrences(&state.get_version(), action, &limits, usize::MAX);
            started_count += slots.len();
            slots.into_iter().for_each(|mut slot| queue.record_request(&mut slot, origin, 1 << 20));
            probes.into_iter().for_each(|key| queue.finish_probe(key, Some(origin)));
        }
        started_count
    })
}

#[test]
fn an_origin_that_holds_large_requests_leaves_bytes_to_another() {
    // A burst is claimed before the size of any request is known.
    for (burst_count, expected_count) in [(1, 48), (100, 100)] {
        assert_eq!(count_unanswered_requests(["a", "b", "c"], burst_count), [expected_count, 12, 3]);
    }
}

#[test]
fn several_origins_that_hold_large_requests_leave_bytes_to_another() {
    let origins: [String; 70] = std::array::from_fn(|index| index.to_string());
    let counts = count_unanswered_requests(origins.each_ref().map(String::as_str), 50);
    assert_eq!(counts[1..3], [12, 3]);
    assert_eq!(counts[3..68], [1; 65]);
    assert_eq!(counts[68..], [0; 2], "the requests in flight must have a bounded size");
}

/// Returns the idempotency key of the first occurrence of `send`, after `prepare_state` in `first_epoch` and a restore
/// into `epoch` that queues it `delay_ms` later.
fn read_restored_key(
    prepare_state: fn(&mut TestState),
    first_epoch: Epoch,
    epoch: Epoch,
    delay_ms: u64,
) -> String {
    let (mut state, time_ms) = (TestState::new(first_epoch), START_MS + 24 * 3_600_000 + delay_ms);
    prepare_state(&mut state);
    state.state.set_epoch(epoch, StateConfig::default());
    state.queue_due_occurrence(time_ms);
    let version = state.get_version();
    let key = version.list_queued_occurrences(state.get_action_id(), None, 1).remove(0);
    version.begin(time_ms).read_action_inputs(&RequestArguments::Queued(key)).unwrap().idempotency_key
}

#[test]
fn an_occurrence_without_a_seed_keeps_its_idempotency_key_in_a_restored_copy() {
    let declare_cron = |state: &mut TestState| {
        state.deploy_source(&ACTION_SOURCE.replace("action({", r#"action({ cron: "0 0 * * *","#))
    };
    let convert_task = |state: &mut TestState| {
        state.deploy_source(
            r#"import { task } from "@curlew/server"; export const send = task({ handler() {} });"#,
        );
        let (task, options) = (state.get_action_id(), ScheduleOptions::default());
        state.commit_call(|transaction| {
            transaction.schedule_task(task, &Payload::EMPTY_OBJECT.0, &options).unwrap()
        });
        state.deploy_source(ACTION_SOURCE);
    };
    let other_epoch = Epoch(EPOCH.0 + 1);
    for prepare_state in [declare_cron, convert_task] {
        let key = read_restored_key(prepare_state, EPOCH, EPOCH, 0);
        assert_eq!(read_restored_key(prepare_state, EPOCH, other_epoch, 5), key);
        assert_ne!(
            read_restored_key(prepare_state, other_epoch, other_epoch, 0),
            key,
            "it is another cluster"
        );
    }
}

#[test]
fn a_new_leader_gets_no_credit_that_stored_responses_have_used() {
    let mut state = TestState::from_source(ACTION_SOURCE);
    let (action, mut stored_count) = (state.get_action_id(), 0);
    (0..10).for_each(|_| state.queue_new_occurrence());
    let limit = SizeLimit { max_data_bytes: state.get_version().data_bytes(), ..SizeLimit::NONE };
    state.commit_records(|overlay| overlay.commit_size_limit(START_MS, limit));
    while ResponseBudget::default().count_storable_responses(&state.get_version()) > 0 {
        let (key, claim) =
            (state.get_version().list_queued_occurrences(action, None, 1).remove(0), ClaimId([1; 16]));
        state.commit_call(|transaction| transaction.claim_attempts(vec![(key, claim)]).unwrap());
        let response = HttpResponse { status: 200, headers: Vec::new(), body: vec![0; 1_000_000].into() };
        let arguments = FinishArguments { action, claim, outcome: AttemptOutcome::Answered(response) };
        state.commit_call(|transaction| _ = transaction.finish_attempt(arguments, false).unwrap());
        stored_count += 1;
    }
    assert_eq!(stored_count, 4);
}

#[test]
fn busy_actions_take_turns_if_the_size_limit_has_fewer_responses_than_actions() {
    let names = ["a", "b", "c", "d", "e", "f"];
    let declarations = names.map(|name| {
        format!(r#"export const {name} = action({{ request: () => ({{ url: "http://localhost" }}) }});"#)
    });
    let source = format!(r#"import {{ action }} from "@curlew/server"; {}"#, declarations.concat());
    let mut state = TestState::from_source(&source);
    for name in names.repeat(5) {
        let (action, options) =
            (state.get_version().catalog().get_task(name).unwrap().id, ScheduleOptions::default());
        state.commit_call(|transaction| {
            transaction.schedule_task(action, &Payload::EMPTY_OBJECT.0, &options).unwrap()
        });
        state.queue_due_occurrence(START_MS);
    }
    let limit = SizeLimit { max_data_bytes: state.get_version().data_bytes(), ..SizeLimit::NONE };
    state.commit_records(|overlay| overlay.commit_size_limit(START_MS, limit));
    let (mut dispatcher, mut calls) = (ActionDispatcher::default(), CallQueue::new([0; 32]));
    let (version, mut outbox, mut started_names) =
        (state.get_version(), Outbox::new("n1".into()), Vec::new());
    // No claim commits, so each occurrence returns to its queue, and every action stays busy.
    for _ in 0..20 {
        dispatcher.advance_attempts(Duration::ZERO, &version, &mut calls);
        for (procedure, purpose) in calls.take_unsent_calls() {
            let Purpose::Action(call) = purpose else { panic!("expected a call of an action") };
            started_names
                .extend(matches!(call, ActionCall::Step(_)).then(|| procedure.replace(".request", "")));
            let reply = Ok((encode_result(&None::<BuiltRequest>), None));
            dispatcher.handle_reply(Duration::ZERO, &version, call, reply, &mut outbox);
        }
    }
    started_names.sort();
    started_names.dedup();
    assert_eq!(started_names, names);
}
