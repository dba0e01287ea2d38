//! Runs a tracker's calls on a real state and interpreter.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::presence::{ListId, PresenceChange, PresenceReport, PresenceRequest};
use curlew_script::{CallContext, Interpreter};
use curlew_state::{BatchId, Overlay, State};
use curlew_types::internal_calls::{PresenceArguments, SetPresenceArguments, encode_arguments};
use curlew_types::{Auth, CallError, CallResult, Payload, SystemCode};

use super::presence::{PresenceCall, PresenceTracker};
use crate::LinkId;
use crate::tests::{START_MS, TestHost, create_call, try_create_deploy_batch};

const DRIVERS: &str = "drivers: { roles: ['driver'], graceMs: 1000 }";
const COURIERS: &str = "couriers: { roles: ['driver'], graceMs: 1000 }";
const NO_CALLS: [&str; 0] = [];

struct Fixture {
    state: State,
    batch_count: u64,
    interpreter: Interpreter,
    tracker: PresenceTracker,
    generation: u64,
    now: Duration,
    /// The `backlog_ms` of the next reports.
    backlog_ms: u64,
    /// Each callback whose name ends with this text fails with this error.
    failure: Option<(&'static str, CallError)>,
    failure_count: usize,
    committed_callbacks: Vec<String>,
    /// That of the next deploys.
    allow_drop: Vec<String>,
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self {
            state: State::new(),
            batch_count: 0,
            interpreter: Interpreter::new(TestHost(|_: &str| {})),
            tracker: PresenceTracker::new(Duration::ZERO, Arc::default()),
            generation: 0,
            now: Duration::ZERO,
            backlog_ms: 0,
            failure: None,
            failure_count: 0,
            committed_callbacks: Vec::new(),
            allow_drop: vec!["drivers".into()],
        };
        fixture.deploy_presences(&[DRIVERS]);
        fixture
    }

    /// Returns a fixture in which `ann` is online on link 1.
    fn with_online_subject() -> Self {
        let mut fixture = Self::new();
        fixture.connect_subject(1, "ann");
        assert_eq!(fixture.run_tracker(1), ["drivers.onOnline"]);
        fixture
    }

    /// Deploys each of `declarations`, which is a name, a colon and the options, and leaves the tracker as it is.
    fn deploy_code(&mut self, declarations: &[&str]) {
        self.try_deploy_code(declarations).unwrap();
    }

    fn try_deploy_code(&mut self, declarations: &[&str]) -> Result<(), CallError> {
        let mut source =
            format!("import {{ presence }} from '@curlew/server'; globalThis.n = {};", self.batch_count);
        for (name, options) in declarations.iter().filter_map(|declaration| declaration.split_once(':')) {
            source += &format!(
                "export const {name} = presence({{ ...{options}, onOnline() {{}}, onOffline() {{}} }});"
            );
        }
        let batch =
            try_create_deploy_batch(&mut self.state, &source, "", self.batch_count, &self.allow_drop)?;
        self.state.apply_batch(&batch).unwrap();
        self.batch_count += 1;
        Ok(())
    }

    fn create_request(&mut self) -> Arc<PresenceRequest> {
        self.generation += 1;
        Arc::new(PresenceRequest::new(self.generation, self.state.publish().catalog()))
    }

    fn deploy_presences(&mut self, declarations: &[&str]) {
        self.deploy_code(declarations);
        let request = self.create_request();
        self.tracker.replace_request(self.now, request);
    }

    fn replace_leader(&mut self) {
        self.tracker = PresenceTracker::new(self.now, self.create_request());
    }

    fn report_change(&mut self, link: u64, change: PresenceChange) {
        let (list, changes) = (ListId { shard_id: link, number: 1 }, vec![(0, change)]);
        let report =
            PresenceReport { generation: self.generation, list, changes, backlog_ms: self.backlog_ms };
        self.tracker.handle_report(self.now, Some(&self.state.publish()), LinkId(link), report);
    }

    fn connect_subject(&mut self, link: u64, subject: &str) {
        let auth = Auth { subject: Some(subject.into()), roles: vec!["driver".into()], ..Auth::ANONYMOUS };
        self.report_change(link, PresenceChange::Connected(Arc::new(auth)));
    }

    /// Reports `ann` with a token that expires `expiry_s` after the start. Only a gateway credential's reports have claims.
    fn connect_with_verified_token(&mut self, link: u64, expiry_s: u64) {
        let claims = Payload::from_json(format!(r#"{{"exp": {}}}"#, START_MS / 1000 + expiry_s)).unwrap();
        let auth =
            Auth { subject: Some("ann".into()), roles: vec!["driver".into()], claims, ..Auth::ANONYMOUS };
        self.report_change(link, PresenceChange::Connected(Arc::new(auth)));
    }

    fn disconnect_subject(&mut self, link: u64, subject: &str) {
        self.report_change(link, PresenceChange::Disconnected(subject.into()));
    }

    fn fail_callbacks(&mut self, suffix: &'static str) {
        self.failure = Some((suffix, CallError::app("failed", "the callback threw", None)));
    }

    fn run_call(&mut self, call: &PresenceCall) -> CallResult {
        let (name, version) = (call.format_procedure(), self.state.publish());
        if let PresenceCall::Callback(_) = call {
            if let Some((_, error)) = self.failure.as_ref().filter(|(suffix, _)| name.ends_with(suffix)) {
                self.failure_count += 1;
                return Err(error.clone());
            }
            self.committed_callbacks.push(name.clone());
        }
        let mut overlay = Overlay::new(version.clone());
        let (mut transaction, auth) = (overlay.begin(START_MS), &Auth::create_for_leader());
        let (procedure, context) =
            (version.catalog().get_procedure(&name).unwrap(), CallContext { auth, random_seed: [0; 32] });
        let result = self.interpreter.run_procedure(
            &mut transaction,
            procedure,
            &encode_arguments(call).payload,
            &context,
        );
        transaction.commit_call(
            create_call(&name, self.batch_count.into()).to_origin(),
            Ok(result.clone().unwrap()),
        );
        self.batch_count += 1;
        let batch = overlay.take_batch(BatchId { number: self.batch_count, ..BatchId::default() }).unwrap();
        self.state.apply_batch(&batch.bytes).unwrap();
        result
    }

    fn finish_calls(&mut self, mut calls: Vec<PresenceCall>) {
        while let Some(call) = calls.pop() {
            let result = self.run_call(&call);
            calls.extend(self.tracker.handle_reply(self.now, call, &result));
        }
    }

    /// Runs the tracker for `duration_s`, and returns the callbacks that have committed since the last such run.
    fn run_tracker(&mut self, duration_s: u64) -> Vec<String> {
        for _ in 0..duration_s * 10 {
            self.now += Duration::from_millis(100);
            self.tracker.expire_listings(self.now, START_MS + self.now.as_millis() as u64);
            let calls = self.tracker.take_calls(self.now, &self.state.publish());
            self.finish_calls(calls);
        }
        std::mem::take(&mut self.committed_callbacks)
    }

    /// Commits a change of which the tracker learns nothing.
    fn commit_late_change(&mut self, subject: &str, is_online: bool) {
        let change = PresenceArguments { name: "drivers".into(), subject: subject.into(), is_online };
        self.run_call(&PresenceCall::Builtin(SetPresenceArguments::Change(change))).unwrap();
    }
}

#[test]
fn a_connected_subject_goes_online_again_after_a_late_call_of_the_previous_tracker() {
    let mut fixture = Fixture::with_online_subject();
    fixture.commit_late_change("ann", false);
    assert_eq!(fixture.run_tracker(40), ["drivers.onOnline"]);
    fixture.commit_late_change("bob", true);
    assert_eq!(fixture.run_tracker(40), ["drivers.onOffline"]);
}

#[test]
fn a_call_that_commits_after_a_deploy_is_followed_at_once() {
    let mut fixture = Fixture::with_online_subject();
    fixture.disconnect_subject(1, "ann");
    fixture.now += Duration::from_secs(1);
    let queued_calls = fixture.tracker.take_calls(fixture.now, &fixture.state.publish());
    fixture.deploy_presences(&[&DRIVERS.replace("1000", "2000")]);
    fixture.connect_subject(1, "ann");
    assert_eq!(fixture.run_tracker(5), NO_CALLS);
    fixture.finish_calls(queued_calls);
    assert_eq!(fixture.run_tracker(1), ["drivers.onOffline", "drivers.onOnline"]);
}

#[test]
fn a_subject_goes_online_after_the_rollback_of_a_rename() {
    let mut fixture = Fixture::with_online_subject();
    fixture.deploy_presences(&[COURIERS]);
    fixture.connect_subject(1, "ann");
    assert_eq!(fixture.run_tracker(1), ["couriers.onOnline"]);
    fixture.disconnect_subject(1, "ann");
    assert_eq!(fixture.run_tracker(2), ["couriers.onOffline"]);
    fixture.deploy_presences(&[DRIVERS]);
    fixture.replace_leader();
    fixture.connect_subject(1, "ann");
    assert_eq!(fixture.run_tracker(120), ["drivers.onOnline"]);
}

#[test]
fn a_subject_that_leaves_during_a_rename_gets_its_offline_callback() {
    let merchants = "merchants: { roles: ['merchant'], graceMs: 1000 }";
    for (declarations, expected) in [
        (&[COURIERS][..], &["couriers.onOffline"][..]),
        (&["couriers: { roles: ['courier', 'driver'] }", merchants], &["couriers.onOffline"]),
        (&["everybody: {}", COURIERS], &["couriers.onOffline"]),
        (&[merchants], &[]),
    ] {
        let mut fixture = Fixture::with_online_subject();
        fixture.deploy_code(declarations);
        fixture.replace_leader();
        assert_eq!(fixture.run_tracker(20), NO_CALLS);
        // The transfer has committed, so it does not depend on the previous application any more.
        fixture.deploy_code(declarations);
        fixture.replace_leader();
        assert_eq!(fixture.run_tracker(120), expected);
        assert_eq!(fixture.state.publish().count_online_subjects(), 0);
    }
}

#[test]
fn a_rename_passes_on_more_subjects_than_fit_one_record_or_one_step_of_a_sweep() {
    let mut fixture = Fixture::new();
    (0..5_000).for_each(|index| fixture.connect_subject(1, &index.to_string()));
    assert_eq!(fixture.run_tracker(5).len(), 5_000);
    fixture.deploy_presences(&[COURIERS]);
    assert_eq!(fixture.run_tracker(35), vec!["couriers.onOffline"; 5_000]);
    assert!(!fixture.state.publish().has_stored_subjects());
}

#[test]
fn a_rename_passes_on_its_subjects_after_a_second_deploy() {
    const RIDERS: &str = "riders: { roles: ['driver'] }";
    const MERCHANTS: &str = "merchants: { roles: ['merchant'] }";
    let cases: [(&[&str], &str); 3] = [
        (&[COURIERS], "couriers.onOffline"),
        (&[COURIERS, MERCHANTS], "couriers.onOffline"),
        (&[RIDERS], "riders.onOffline"),
    ];
    for (declarations, expected_call) in cases {
        let mut fixture = Fixture::with_online_subject();
        fixture.deploy_presences(&[COURIERS]);
        fixture.deploy_presences(declarations);
        assert_eq!(fixture.run_tracker(120), [expected_call]);
    }
}

#[test]
#[should_panic(expected = "known issue: a reused name keeps the subjects of a renamed presence")]
fn a_rename_passes_on_its_subjects_after_a_second_deploy_reuses_the_former_name() {
    let mut fixture = Fixture::with_online_subject();
    fixture.deploy_presences(&[COURIERS]);
    fixture.deploy_presences(&[COURIERS, "drivers: { roles: ['merchant'] }"]);
    let calls = fixture.run_tracker(120);
    assert_eq!(calls.len(), 1, "{calls:?}");
    assert_eq!(
        calls,
        ["couriers.onOffline"],
        "known issue: a reused name keeps the subjects of a renamed presence"
    );
}

#[test]
fn the_drop_of_a_presence_needs_permission_before_its_rename_has_passed_on_the_subjects() {
    let mut fixture = Fixture::with_online_subject();
    fixture.deploy_presences(&[COURIERS]);
    let error = fixture.try_deploy_code(&[]).unwrap_err();
    assert!(error.to_string().contains("--allow-drop couriers"), "{error}");
}

#[test]
fn a_presence_that_is_added_after_a_drop_gets_no_subject_of_the_dropped_one() {
    let mut fixture = Fixture::with_online_subject();
    fixture.deploy_presences(&[]);
    fixture.deploy_presences(&[COURIERS]);
    assert_eq!(fixture.run_tracker(120), NO_CALLS);
}

#[test]
fn a_presence_that_was_declared_before_gets_no_subject_of_a_dropped_one() {
    let mut fixture = Fixture::with_online_subject();
    fixture.deploy_presences(&[DRIVERS, COURIERS]);
    fixture.deploy_presences(&[COURIERS]);
    assert_eq!(fixture.run_tracker(120), NO_CALLS);
}

#[test]
fn a_presence_that_is_declared_again_within_a_day_runs_a_callback_for_each_former_subject() {
    for (absence_s, expected) in [(0, 2), (23 * 3600, 2), (25 * 3600, 1)] {
        let mut fixture = Fixture::with_online_subject();
        fixture.connect_subject(1, "bob");
        fixture.run_tracker(1);
        fixture.deploy_presences(&[]);
        fixture.now += Duration::from_secs(absence_s);
        assert_eq!(fixture.run_tracker(1), NO_CALLS);
        assert_eq!(fixture.state.publish().count_online_subjects(), 0);
        fixture.deploy_presences(&[DRIVERS]);
        fixture.connect_subject(1, "ann");
        assert_eq!(fixture.run_tracker(120), ["drivers.onOnline", "drivers.onOffline"][..expected]);
    }
}

#[test]
fn a_callback_that_throws_is_retried() {
    let time_limit_error = CallError::system(SystemCode::TimeLimitExceeded, "the callback timed out");
    for error in [CallError::app("failed", "the callback threw", None), time_limit_error] {
        let mut fixture = Fixture::new();
        fixture.connect_subject(1, "ann");
        for callback in ["drivers.onOnline", "drivers.onOffline"] {
            fixture.failure = Some((callback, error.clone()));
            assert_eq!(fixture.run_tracker(600), NO_CALLS);
            fixture.failure = None;
            assert_eq!(fixture.run_tracker(61), [callback]);
            fixture.disconnect_subject(1, "ann");
        }
    }
}

#[test]
fn many_failing_callbacks_are_retried_at_a_bounded_rate_and_at_once_after_a_deploy() {
    let mut fixture = Fixture::new();
    fixture.fail_callbacks("onOnline");
    (0..500).for_each(|index| fixture.connect_subject(1, &index.to_string()));
    fixture.run_tracker(1_000);
    fixture.failure_count = 0;
    fixture.run_tracker(1_000);
    assert!((500..=1_000).contains(&fixture.failure_count), "{}", fixture.failure_count);
    fixture.failure = None;
    fixture.deploy_code(&[DRIVERS]);
    assert_eq!(fixture.run_tracker(1).len(), 500);
}

#[test]
fn a_subject_that_returns_before_its_failing_offline_callback_commits_stays_online() {
    let mut fixture = Fixture::with_online_subject();
    fixture.fail_callbacks("onOffline");
    fixture.disconnect_subject(1, "ann");
    fixture.run_tracker(10);
    fixture.connect_subject(1, "ann");
    fixture.failure = None;
    assert_eq!(fixture.run_tracker(120), NO_CALLS);
}

#[test]
fn a_subject_whose_offline_callback_keeps_failing_gets_its_online_callback_when_it_returns() {
    for replaces_leader in [false, true] {
        let mut fixture = Fixture::with_online_subject();
        fixture.fail_callbacks("onOffline");
        for _ in 0..2 {
            fixture.disconnect_subject(1, "ann");
            assert_eq!(fixture.run_tracker(60), NO_CALLS);
            if replaces_leader {
                fixture.replace_leader();
            }
            fixture.connect_subject(1, "ann");
            assert_eq!(fixture.run_tracker(1), ["drivers.onOnline"]);
        }
    }
}

#[test]
fn a_subject_whose_online_callback_was_skipped_gets_it_when_it_returns() {
    for replaces_leader in [false, true] {
        let mut fixture = Fixture::new();
        fixture.fail_callbacks("");
        fixture.connect_subject(1, "ann");
        fixture.disconnect_subject(1, "ann");
        assert_eq!(fixture.run_tracker(60), NO_CALLS);
        fixture.fail_callbacks("onOffline");
        if replaces_leader {
            fixture.replace_leader();
        }
        fixture.connect_subject(1, "ann");
        assert_eq!(fixture.run_tracker(1), ["drivers.onOnline"]);
    }
}

#[test]
fn no_failure_skips_the_offline_callback_of_a_committed_online_callback() {
    let events: [fn(&mut Fixture); 3] =
        [|_| {}, Fixture::replace_leader, |fixture| fixture.deploy_presences(&[COURIERS])];
    for (run_event, expected) in
        events.into_iter().zip(["drivers.onOffline", "drivers.onOffline", "couriers.onOffline"])
    {
        let mut fixture = Fixture::with_online_subject();
        fixture.fail_callbacks("");
        fixture.disconnect_subject(1, "ann");
        fixture.run_tracker(60);
        run_event(&mut fixture);
        for _ in 0..2 {
            fixture.connect_subject(1, "ann");
            fixture.disconnect_subject(1, "ann");
            assert_eq!(fixture.run_tracker(200), NO_CALLS);
        }
        fixture.failure = None;
        assert_eq!(fixture.run_tracker(120), [expected]);
    }
}

#[test]
fn the_failures_of_one_callback_do_not_delay_the_retries_of_the_other() {
    let mut fixture = Fixture::with_online_subject();
    fixture.fail_callbacks("");
    fixture.disconnect_subject(1, "ann");
    fixture.run_tracker(600);
    fixture.connect_subject(1, "ann");
    fixture.run_tracker(1);
    fixture.failure = None;
    assert_eq!(fixture.run_tracker(2), ["drivers.onOnline"]);
}

#[test]
fn a_connection_whose_online_callback_keeps_failing_still_ends() {
    for (suffix, failure_duration_s, expected) in [
        ("onOnline", 20, &["drivers.onOnline", "drivers.onOffline"][..]),
        ("onOnline", 60, &["drivers.onOffline"]),
        ("", 120, &[]),
    ] {
        let mut fixture = Fixture::new();
        fixture.fail_callbacks(suffix);
        fixture.connect_subject(1, "ann");
        fixture.disconnect_subject(1, "ann");
        let mut callbacks = fixture.run_tracker(failure_duration_s);
        fixture.failure = None;
        callbacks.extend(fixture.run_tracker(120));
        assert_eq!(callbacks, expected);
        assert!(
            fixture.tracker.get_next_check_time().is_none() && !fixture.state.publish().has_stored_subjects()
        );
    }
}

#[test]
fn a_subject_that_connects_and_leaves_during_a_pause_gets_both_callbacks() {
    for code in
        [SystemCode::Paused, SystemCode::StorageFull, SystemCode::Overloaded, SystemCode::OutcomeUnknown]
    {
        let mut fixture = Fixture::new();
        fixture.failure = Some(("", CallError::system(code, "the call has failed")));
        fixture.connect_subject(1, "ann");
        fixture.run_tracker(1);
        fixture.disconnect_subject(1, "ann");
        fixture.run_tracker(10);
        fixture.deploy_presences(&[DRIVERS, COURIERS]);
        assert_eq!(fixture.run_tracker(300), NO_CALLS);
        fixture.failure = None;
        assert_eq!(fixture.run_tracker(6), ["drivers.onOnline", "drivers.onOffline"], "{code:?}");
    }
}

#[test]
fn a_subject_keeps_the_grace_period_of_a_lost_gateway_when_its_other_connection_ends() {
    for (reconnects, grace_s) in [(false, 30), (true, 1)] {
        let mut fixture = Fixture::with_online_subject();
        fixture.connect_subject(2, "ann");
        fixture.tracker.close_link(fixture.now, LinkId(1));
        fixture.disconnect_subject(2, "ann");
        if reconnects {
            fixture.connect_subject(3, "ann");
            fixture.disconnect_subject(3, "ann");
        }
        assert_eq!(fixture.run_tracker(grace_s - 1), NO_CALLS);
        assert_eq!(fixture.run_tracker(2), ["drivers.onOffline"]);
    }
}

#[test]
fn a_subject_keeps_the_grace_period_of_a_lost_leader_when_its_other_connection_ends() {
    let mut fixture = Fixture::with_online_subject();
    fixture.replace_leader();
    for subject in ["ann", "bob"] {
        fixture.connect_subject(2, subject);
        fixture.disconnect_subject(2, subject);
    }
    // `bob` was offline, so the lost leader's gateway has no connection of his that counts.
    assert_eq!(fixture.run_tracker(29), ["drivers.onOnline", "drivers.onOffline"]);
    assert_eq!(fixture.run_tracker(2), ["drivers.onOffline"]);
}

/// Makes a new leader run `send_reports` every 3 s, and returns the minutes after which `ann` goes offline.
fn measure_offline_delay(send_reports: impl Fn(&mut Fixture)) -> Option<u64> {
    let mut fixture = Fixture::with_online_subject();
    fixture.replace_leader();
    (0..2_000).find_map(|_| {
        send_reports(&mut fixture);
        (fixture.run_tracker(3) == ["drivers.onOffline"]).then_some(fixture.now.as_secs() / 60)
    })
}

#[test]
fn an_unverified_report_keeps_a_subject_online_for_less_than_a_day() {
    for closes_link in [false, true] {
        let send_reports = |fixture: &mut Fixture| {
            fixture.report_change(1, PresenceChange::Unverified("ann".into()));
            if closes_link {
                fixture.report_change(1, PresenceChange::Evicted("ann".into()));
                fixture.tracker.close_link(fixture.now, LinkId(1));
            }
        };
        assert_eq!(measure_offline_delay(send_reports), Some(60));
    }
}

#[test]
fn a_list_that_is_still_arriving_extends_the_grace_period_by_up_to_ten_minutes() {
    let send_reports = |fixture: &mut Fixture| {
        fixture.backlog_ms = fixture.now.as_millis() as u64;
        fixture.disconnect_subject(1, "bob");
    };
    assert_eq!(measure_offline_delay(send_reports), Some(10));
}

#[test]
fn a_subject_of_a_dropped_presence_gets_its_offline_callback() {
    let mut fixture = Fixture::with_online_subject();
    fixture.allow_drop.clear();
    for declarations in [&[][..], &["merchants: { roles: ['merchant'] }"]] {
        let message = fixture.try_deploy_code(declarations).unwrap_err().message;
        assert!(message.contains("--allow-drop drivers"), "{message}");
    }
    fixture.deploy_presences(&["drivers: { roles: ['nobody'] }"]);
    fixture.connect_subject(1, "ann");
    assert_eq!(fixture.run_tracker(120), ["drivers.onOffline"]);
    fixture.deploy_presences(&[]);
}

#[test]
fn only_the_drop_of_a_presence_with_subjects_and_no_successor_needs_permission() {
    let mut fixture = Fixture::with_online_subject();
    fixture.allow_drop.clear();
    fixture.deploy_presences(&[DRIVERS, COURIERS]);
    assert!(fixture.try_deploy_code(&[COURIERS]).is_err());
    fixture.deploy_presences(&[DRIVERS]);
    fixture.deploy_presences(&[COURIERS]);
    assert_eq!(fixture.run_tracker(1), NO_CALLS);
    assert!(fixture.try_deploy_code(&[]).is_err(), "an undetermined subject is owed a callback too");
}

#[test]
fn a_gateway_credential_keeps_no_subject_online_a_day_after_its_token_has_expired() {
    let mut fixture = Fixture::new();
    fixture.connect_with_verified_token(1, 60);
    assert_eq!(fixture.run_tracker(1), ["drivers.onOnline"]);
    fixture.now += Duration::from_secs(24 * 3600);
    assert_eq!(fixture.run_tracker(120), ["drivers.onOffline"]);
}

#[test]
fn a_listing_lasts_until_ten_minutes_after_the_latest_of_its_own_tokens() {
    let mut fixture = Fixture::new();
    for expiry_s in [60, 1_000, 60] {
        fixture.connect_with_verified_token(1, expiry_s);
    }
    fixture.connect_with_verified_token(2, 100_000);
    fixture.disconnect_subject(2, "ann");
    assert_eq!(fixture.run_tracker(1_600), ["drivers.onOnline"]);
    assert_eq!(fixture.run_tracker(70), ["drivers.onOffline"]);
    fixture.disconnect_subject(1, "ann");
    fixture.connect_with_verified_token(1, 100_000);
    assert_eq!(fixture.run_tracker(1), ["drivers.onOnline"]);
}
