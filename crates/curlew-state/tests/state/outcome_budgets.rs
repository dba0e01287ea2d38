//! No caller can use up the outcome table for an admin or for other subjects.

use curlew_state::{Admission, CallOrigin, StateConfig, Version};
use curlew_types::limits::{ADDRESS_GROUP_COUNT, SESSION_RETENTION_MS};
use curlew_types::{
    ACKNOWLEDGE_PROCEDURE, AddressGroup, CallError, CallId, CallResult, Payload, SessionCall, SessionId,
    SystemCode,
};

use crate::fixture::*;

const BUDGET_BYTES: u64 = 256 << 10;

fn create_fixture() -> Fixture {
    Fixture::with_config(StateConfig {
        max_outcome_table_bytes: BUDGET_BYTES,
        max_outcome_bytes_per_subject: BUDGET_BYTES / 2,
        max_large_outcome_bytes: BUDGET_BYTES,
        ..StateConfig::default()
    })
}

fn create_result(size_bytes: usize) -> CallResult {
    Ok(Payload::from_value(&"x".repeat(size_bytes)).unwrap())
}

fn create_group(index: u8, network: Option<u16>) -> Option<AddressGroup> {
    Some(AddressGroup { index, network })
}

impl Fixture {
    /// Returns whether the first call of a new session without a token commits its result.
    fn run_anonymous_session(&mut self, index: u8, network: Option<u16>, result_bytes: usize) -> bool {
        let call = self.create_call_of(None, self.overlay.last_seq().0.into(), 1);
        let call = CallOrigin { address_group: create_group(index, network), ..call };
        self.run_call_as(&call, false, create_result(result_bytes)).is_ok()
    }

    /// Returns call `number` of a session that awaits no earlier call.
    fn create_call_of(&self, subject: Option<&str>, session: u128, number: u64) -> CallOrigin {
        CallOrigin {
            subject: subject.map(Into::into),
            order: Some(SessionCall { previous: 0, lowest: number }),
            ..create_call(CallId::Session { session: SessionId(session), number }, self.time_ms)
        }
    }

    /// Admits, runs and applies `call` as a leader does, and returns its refusal or stored result.
    fn run_call_as(&mut self, call: &CallOrigin, is_admin: bool, result: CallResult) -> CallResult {
        assert_eq!(self.overlay.admit_call(call, self.time_ms), Admission::Run);
        if self.overlay.base().is_outcome_table_full(call, is_admin) {
            return Err(CallError::system(SystemCode::Overloaded, "full"));
        }
        let mut transaction = self.overlay.begin(self.time_ms);
        transaction.set_admin(is_admin);
        transaction.commit_call(call.clone(), result);
        self.drain().get_outcome(call.subject.as_deref(), &call.call_id).unwrap().result
    }

    /// Makes one call in a new session.
    fn run_session(&mut self, subject: Option<&str>, result_bytes: usize) -> CallResult {
        let call = self.create_call_of(subject, self.overlay.last_seq().0.into(), 1);
        self.run_call_as(&call, false, create_result(result_bytes))
    }
}

#[test]
fn large_results_of_departed_clients_stop_no_small_result() {
    for get_subject in
        [|_| None, |index: u32| Some(format!("{}", index % 2)), |index| Some(format!("{index}"))]
    {
        let mut fixture = create_fixture();
        let error = (0..).find_map(|index| fixture.run_session(get_subject(index).as_deref(), 4_000).err());
        assert_eq!(error.unwrap().system_code(), Some(SystemCode::ResultStorageFull));
        assert!(fixture.drain().large_outcome_bytes() <= BUDGET_BYTES);
        for subject in [get_subject(0).as_deref(), Some("bob")] {
            fixture.run_session(subject, 1_000).unwrap();
        }
        let call = fixture.create_call_of(Some("admin"), 1, 1);
        fixture.run_call_as(&call, true, create_result(4_000)).unwrap();
    }
}

#[test]
fn rejected_large_result_changes_nothing_and_never_runs_again() {
    let mut fixture = create_fixture();
    let call = fixture.create_call_of(Some("ann"), 1, 1);
    let mut transaction = fixture.overlay.begin(START_MS);
    transaction.insert_json("notes", serde_json::json!({ "text": "" })).unwrap();
    transaction.commit_call(call.clone(), create_result(BUDGET_BYTES as usize));
    let version = fixture.drain();
    assert_eq!(version.data_bytes(), 0);
    assert_eq!(version.admit_call(&call, START_MS), Admission::AlreadyExecuted);
    let outcome = version.get_outcome(Some("ann"), &call.call_id).unwrap();
    assert_eq!(get_error_code(outcome.result), SystemCode::ResultStorageFull);

    let error = CallError::app("failed", "", create_result(BUDGET_BYTES as usize).ok());
    let call = fixture.create_call_of(Some("ann"), 1, 2);
    assert_eq!(get_error_code(fixture.run_call_as(&call, false, Err(error))), SystemCode::ResultStorageFull);
}

#[test]
fn large_result_is_kept_until_it_is_acknowledged_or_expires() {
    let mut fixture = create_fixture();
    let [first, second] = [1, 2].map(|session| fixture.create_call_of(Some("ann"), session, 1));
    for call in [&first, &second] {
        fixture.run_call_as(call, false, create_result(50_000)).unwrap();
    }
    fixture.idle_for(SESSION_RETENTION_MS);
    assert_eq!(
        fixture.drain().get_outcome(Some("ann"), &first.call_id).unwrap().result,
        create_result(50_000)
    );
    while fixture.run_session(Some("ann"), 500).is_ok() {}

    let call =
        CallOrigin { procedure: ACKNOWLEDGE_PROCEDURE.into(), ..fixture.create_call_of(Some("ann"), 1, 2) };
    fixture.run_call_as(&call, false, Ok(Payload::NULL)).unwrap();
    let version = fixture.drain();
    assert!((50_000..51_000).contains(&version.large_outcome_bytes()));
    assert_eq!(version.admit_call(&first, fixture.time_ms), Admission::Expired);
    fixture.idle_for(SESSION_RETENTION_MS + 2_000);
    assert_eq!(fixture.drain().large_outcome_bytes(), 0);
}

#[test]
fn acknowledgement_without_a_session_adds_nothing() {
    let mut fixture = create_fixture();
    for call in [fixture.create_call_of(None, 1, 1), fixture.create_next_call()] {
        let call = CallOrigin { procedure: ACKNOWLEDGE_PROCEDURE.into(), ..call };
        assert_eq!(fixture.overlay.admit_call(&call, START_MS), Admission::Expired);
    }
}

#[test]
fn sessions_and_keys_of_many_subjects_stop_no_other_subject() {
    let mut fixture = create_fixture();
    let established = fixture.create_call_of(None, 0, 1);
    fixture.run_call_as(&established, false, create_result(1)).unwrap();
    while fixture.run_session(None, 100).is_ok() {}
    let call = fixture.create_call_of(None, 0, 2);
    fixture.run_call_as(&call, false, create_result(1)).unwrap();

    for subject in (0..30).map(|index| format!("greedy{index}")) {
        let error = (0..).find_map(|index| {
            let call = create_call(CallId::Key(format!("{index}").into()), START_MS);
            let call = CallOrigin { subject: Some(subject.as_str().into()), ..call };
            fixture.run_call_as(&call, false, create_result(100)).err()
        });
        assert_eq!(error.unwrap().system_code(), Some(SystemCode::Overloaded));
    }
    fixture.run_session(Some("bob"), 100).unwrap();
}

#[test]
fn callers_without_a_token_stop_no_callback_of_the_leader() {
    let mut fixture = create_fixture();
    while fixture.run_session(None, 100).is_ok() {}
    let call = create_call(CallId::Generated(1), fixture.time_ms);
    let call = CallOrigin { subject: None, procedure: "drivers.onOnline".into(), ..call };
    assert!(fixture.run_call_as(&call, false, Ok(Payload::NULL)).is_err());
    fixture.run_call_as(&call, true, Ok(Payload::NULL)).unwrap();
}

#[test]
fn one_address_group_stops_no_other() {
    for result_bytes in [100, 4_000] {
        let mut fixture = create_fixture();
        let mut run_session = |index| fixture.run_anonymous_session(index, None, result_bytes);
        while run_session(0) {}
        assert!((1..4).all(&mut run_session) && !run_session(0), "{result_bytes}");
        for address_group in 0..ADDRESS_GROUP_COUNT as u8 {
            while run_session(address_group) {}
        }
        fixture.run_session(Some("bob"), result_bytes).unwrap();
    }
}

#[test]
fn one_network_stops_no_other_of_its_group_and_all_networks_stop_no_subject() {
    for result_bytes in [100, 1_200] {
        let mut fixture = create_fixture();
        let mut run_session = |network| fixture.run_anonymous_session(0, Some(network), result_bytes);
        while run_session(0) {}
        assert!((1..20).all(&mut run_session) && !run_session(0), "{result_bytes}");
        for network in 1..2_000 {
            while run_session(network) {}
        }
        // A subject's share has halved at most six times.
        while fixture.run_session(Some("bob"), result_bytes).is_ok() {}
        let held_bytes = fixture.drain().get_subject_outcome_bytes(Some("bob"));
        assert!(held_bytes + result_bytes as u64 > BUDGET_BYTES / 2 / 64, "{result_bytes}: {held_bytes}");
    }
}

#[test]
#[should_panic(
    expected = "known issue: the callers behind one address have one share of the stored outcomes"
)]
fn a_caller_without_a_token_leaves_outcome_storage_to_others_behind_its_proxy() {
    let mut fixture = create_fixture();
    while fixture.run_anonymous_session(0, Some(0), 100) {}
    assert!(
        fixture.run_anonymous_session(0, Some(0), 100),
        "known issue: the callers behind one address have one share of the stored outcomes"
    );
}

#[test]
fn a_session_that_changes_its_address_group_runs_once_and_leaves_no_count() {
    let mut fixture = create_fixture();
    let count_entries = |version: Version| version.trees().map(|(_, tree)| tree.len()).sum::<usize>();
    fixture.idle_for(2 * SESSION_RETENTION_MS + 2_000);
    let initial_entry_count = count_entries(fixture.drain());
    for number in 1..60 {
        let call = CallOrigin {
            address_group: [create_group(0, None), create_group(7, Some(300)), None][number as usize % 3],
            order: Some(SessionCall { previous: 0, lowest: number / 20 * 20 }),
            ..fixture.create_call_of(None, 1, number)
        };
        let result = match number % 4 {
            0 => Err(CallError::app("failed", "message", Some(Payload::EMPTY_OBJECT))),
            size_factor => create_result(size_factor as usize * 500),
        };
        assert_eq!(fixture.run_call_as(&call, false, result.clone()), result);
        let retry = CallOrigin { address_group: create_group(3, Some(1)), ..call };
        assert_eq!(fixture.drain().admit_call(&retry, fixture.time_ms), Admission::AlreadyExecuted);
    }
    fixture.idle_for(2 * SESSION_RETENTION_MS + 2_000);
    assert_eq!((fixture.drain().outcome_bytes(), count_entries(fixture.drain())), (0, initial_entry_count));
}

/// The budget and the number of subjects are the real ones, divided by 200.
#[test]
fn two_hundred_thousand_subjects_cannot_fill_the_table() {
    const SCALE: u64 = 200;
    let default = StateConfig::default();
    let mut fixture = Fixture::with_config(StateConfig {
        max_outcome_table_bytes: default.max_outcome_table_bytes / SCALE,
        max_outcome_bytes_per_subject: default.max_outcome_bytes_per_subject / SCALE,
        ..default
    });
    for subject in (0..200_000 / SCALE).map(|index| format!("{index:036}")) {
        // A subject that holds little more than one session then passes its share by the most.
        let first_result = fixture.run_session(Some(&subject), 1);
        first_result.unwrap_or_else(|error| panic!("{subject}: {error}"));
        for number in 1.. {
            let call = fixture.create_call_of(Some(&subject), 0, number);
            let call = CallOrigin { order: Some(SessionCall { previous: 0, lowest: 1 }), ..call };
            if fixture
                .run_call_as(&call, false, create_result(if number == 1 { 650 } else { 1_020 }))
                .is_err()
            {
                break;
            }
        }
    }
    fixture.run_session(Some("bob"), 100).unwrap();
}

#[test]
fn full_table_stops_no_admin() {
    let mut fixture = create_fixture();
    (0..).find(|index| fixture.run_session(Some(&format!("{index}")), 900).is_err());
    assert!(fixture.drain().outcome_bytes() < BUDGET_BYTES + 2_000);
    let mut run_admin_call = |procedure: &str| {
        let call = CallOrigin { procedure: procedure.into(), ..fixture.create_next_call() };
        fixture.run_call_as(&call, true, create_result(900))
    };
    // An admin's own outcomes end its application calls, and nothing ends its commands.
    assert!((100..150).contains(&(0..).take_while(|_| run_admin_call("run").is_ok()).count()));
    run_admin_call("$deploy").unwrap();
}

/// The budgets and the rates are the real ones, divided by 2,000.
#[test]
fn steady_new_sessions_and_many_phones_are_never_refused() {
    const SCALE: u64 = 2_000;
    let default = StateConfig::default();
    let mut fixture = Fixture::with_config(StateConfig {
        max_outcome_table_bytes: default.max_outcome_table_bytes / SCALE,
        max_outcome_bytes_per_subject: default.max_outcome_bytes_per_subject / SCALE,
        ..default
    });
    for index in 0..3 * SESSION_RETENTION_MS * 583 / 1_000 / SCALE {
        fixture.time_ms = START_MS + index * SCALE * 1_000 / 583;
        fixture.run_session(Some("7c9e6679-7425-40de-944b-e07fc1f90ae7"), 40).unwrap();
        let phone = format!("phone{}", index % (200_000 / SCALE));
        let call = fixture.create_call_of(Some(&phone), 0, index + 1);
        fixture.run_call_as(&call, false, create_result(300)).unwrap();
    }
}
