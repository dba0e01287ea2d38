//! The correct behaviour of presence and actions, where a known issue prevents it.

use curlew_protocol::presence::{ListId, PresenceChange};
use curlew_state::{BatchId, Overlay, ScheduleOptions, State, StateConfig, Transaction, Version};
use curlew_types::internal_calls::{PresenceArguments, RequestArguments, SET_PRESENCE_PROCEDURE};
use curlew_types::{ActionLimits, Auth, CallError, Payload, SystemCode, TaskId};

use super::action_queue::ActionQueue;
use super::*;
use crate::tests::{EPOCH, START_MS, create_call, create_deploy_batch};

const PRESENCE_SOURCE: &str = r#"
    import { presence } from "@curlew/server";
    export const drivers = presence({ graceMs: 1000, onOnline() {}, onOffline() {} });"#;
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

    fn set_presence(&mut self, change: &PresenceArguments) {
        self.commit_call(|transaction| _ = transaction.set_presence(change).unwrap());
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

/// A new tracker of the subject `ann`.
struct TrackerFixture {
    state: TestState,
    tracker: PresenceTracker,
    calls: CallQueue,
    now: Duration,
}

fn create_change(is_online: bool) -> PresenceArguments {
    PresenceArguments { name: "drivers".into(), subject: "ann".into(), is_online }
}

fn create_online_state() -> TestState {
    let mut state = TestState::from_source(PRESENCE_SOURCE);
    state.set_presence(&create_change(true));
    state
}

impl TrackerFixture {
    fn new(mut state: TestState) -> Self {
        let version = state.get_version();
        let presences =
            version.catalog().list_presences().map(|(name, presence)| (name.clone(), presence.clone()));
        let request = Arc::new(PresenceRequest { generation: 1, presences: presences.collect() });
        let tracker = PresenceTracker::new(Duration::ZERO, request);
        Self { state, tracker, calls: CallQueue::new([0; 32]), now: Duration::ZERO }
    }

    fn report_change(&mut self, link: u64, change: PresenceChange) {
        let list = ListId { shard_id: link, number: 1 };
        let report = PresenceReport { generation: 1, list, changes: vec![(0, change)] };
        self.tracker.handle_report(self.now, Some(&self.state.get_version()), LinkId(link), report);
    }

    fn connect_subject(&mut self, link: u64) {
        let auth = Auth { subject: Some("ann".into()), ..Auth::ANONYMOUS };
        self.report_change(link, PresenceChange::Connected(Arc::new(auth)));
    }

    /// Runs the tracker for `duration_s`. Each callback fails with `error`, if there is one. Returns the procedures of
    /// the changes that have committed.
    fn run_tracker(&mut self, duration_s: u64, error: Option<CallError>) -> Vec<String> {
        let mut procedures = Vec::new();
        for _ in 0..duration_s * 10 {
            self.now += Duration::from_millis(100);
            self.tracker.commit_changes(self.now, &self.state.get_version(), &mut self.calls);
            for (procedure, purpose) in self.calls.take_unsent_calls() {
                let Purpose::Presence(_, call) = purpose else { unreachable!() };
                let reply = match (&call, &error) {
                    (PresenceCall::Barrier, _) => Ok(()),
                    (_, Some(error)) if *procedure != *SET_PRESENCE_PROCEDURE => Err(error.clone()),
                    (PresenceCall::Change(change), _) => {
                        self.state.set_presence(change);
                        procedures.push(procedure.to_string());
                        Ok(())
                    }
                };
                self.tracker.handle_reply(
                    self.now,
                    call,
                    reply.map(|()| (Payload::NULL, None)),
                    &mut self.calls,
                );
            }
        }
        procedures
    }
}

#[test]
#[should_panic(expected = "known issue: a connected subject stays offline after a deploy")]
fn a_connected_subject_goes_online_again_after_a_late_call_of_the_previous_tracker() {
    let mut fixture = TrackerFixture::new(create_online_state());
    fixture.connect_subject(1);
    assert!(fixture.run_tracker(1, None).is_empty());
    // The tracker from before the deploy has made this call, and the new one's barrier has overtaken it.
    fixture.state.set_presence(&create_change(false));
    let procedures = fixture.run_tracker(120, None);
    assert_eq!(
        procedures,
        ["drivers.onOnline"],
        "known issue: a connected subject stays offline after a deploy"
    );
}

#[test]
#[should_panic(expected = "known issue: a presence inherits the subjects from before its rename")]
fn a_subject_goes_online_after_the_rollback_of_a_rename() {
    let mut state = create_online_state();
    state.deploy_source(&PRESENCE_SOURCE.replace("drivers", "couriers"));
    let mut renamed = TrackerFixture::new(state);
    renamed.connect_subject(1);
    renamed.run_tracker(1, None);
    renamed.report_change(1, PresenceChange::Disconnected("ann".into()));
    assert_eq!(renamed.run_tracker(2, None), ["couriers.onOffline"]);
    renamed.state.deploy_source(PRESENCE_SOURCE);
    let mut fixture = TrackerFixture::new(renamed.state);
    fixture.connect_subject(1);
    assert!(
        fixture.run_tracker(120, None).contains(&"drivers.onOnline".into()),
        "known issue: a presence inherits the subjects from before its rename"
    );
}

#[test]
#[should_panic(expected = "known issue: a rename forgets a subject without onOffline")]
fn a_subject_that_leaves_during_a_rename_gets_its_offline_callback() {
    let mut state = create_online_state();
    state.deploy_source(&PRESENCE_SOURCE.replace("drivers", "couriers"));
    let procedures = TrackerFixture::new(state).run_tracker(120, None);
    assert!(
        procedures.iter().any(|name| name.ends_with(".onOffline")),
        "known issue: a rename forgets a subject without onOffline: {procedures:?}"
    );
}

#[test]
#[should_panic(expected = "known issue: a callback that throws is skipped")]
fn a_callback_that_throws_is_retried() {
    let mut fixture = TrackerFixture::new(create_online_state());
    fixture.connect_subject(1);
    fixture.report_change(1, PresenceChange::Disconnected("ann".into()));
    fixture.run_tracker(2, Some(CallError::app("failed", "the callback threw", None)));
    assert_eq!(
        fixture.run_tracker(120, None),
        ["drivers.onOffline"],
        "known issue: a callback that throws is skipped"
    );
}

#[test]
#[should_panic(expected = "known issue: a connection during a pause never runs onOnline")]
fn a_subject_that_connects_and_leaves_during_a_pause_gets_both_callbacks() {
    let mut fixture = TrackerFixture::new(TestState::from_source(PRESENCE_SOURCE));
    let error = CallError::system(SystemCode::Paused, "the presence is paused");
    fixture.connect_subject(1);
    assert!(fixture.run_tracker(1, Some(error.clone())).is_empty());
    fixture.report_change(1, PresenceChange::Disconnected("ann".into()));
    assert!(fixture.run_tracker(10, Some(error)).is_empty());
    assert_eq!(
        fixture.run_tracker(120, None),
        ["drivers.onOnline", "drivers.onOffline"],
        "known issue: a connection during a pause never runs onOnline"
    );
}

#[test]
#[should_panic(expected = "known issue: a second connection cancels the grace period of a lost gateway")]
fn a_subject_keeps_the_grace_period_of_a_lost_gateway_when_its_other_connection_ends() {
    let mut fixture = TrackerFixture::new(TestState::from_source(PRESENCE_SOURCE));
    [1, 2].into_iter().for_each(|link| fixture.connect_subject(link));
    assert_eq!(fixture.run_tracker(1, None), ["drivers.onOnline"]);
    fixture.tracker.close_link(fixture.now, LinkId(1));
    fixture.report_change(2, PresenceChange::Disconnected("ann".into()));
    assert!(
        fixture.run_tracker(20, None).is_empty(),
        "known issue: a second connection cancels the grace period of a lost gateway"
    );
}

#[test]
#[should_panic(expected = "known issue: an unverified report keeps a subject online without a bound")]
fn an_unverified_report_keeps_a_subject_online_for_less_than_a_day() {
    let mut fixture = TrackerFixture::new(create_online_state());
    fixture.report_change(1, PresenceChange::Unverified("ann".into()));
    assert!(fixture.run_tracker(1, None).is_empty());
    fixture.now += Duration::from_secs(24 * 3600);
    assert_eq!(
        fixture.run_tracker(120, None),
        ["drivers.onOffline"],
        "known issue: an unverified report keeps a subject online without a bound"
    );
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
