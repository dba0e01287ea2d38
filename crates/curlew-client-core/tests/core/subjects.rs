//! Whose saved mutations a client sends, when login services prefix their subjects.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use curlew_client_core::{ClientCore, CoreConfig, SavedState};
use curlew_protocol::frame::ServerFrame;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{ENDPOINT_COUNT, EPOCH, Harness, create_reply, create_welcome};

fn create_token(issuer: &str) -> String {
    let claims = BASE64_URL_SAFE_NO_PAD.encode(format!(r#"{{"iss": "{issuer}", "sub": "ann"}}"#));
    format!("header.{claims}.signature")
}

/// Runs a client of `issuer`'s user `ann` with one mutation, and returns how many mutations it sends.
fn run_client(state: &mut SavedState, option: &str, issuer: &str, cluster_subject: Option<&str>) -> usize {
    let config = CoreConfig { subject: Some(option.into()), ..CoreConfig::default() };
    let mut harness = Harness::new(ClientCore::with_token_provider(config, ENDPOINT_COUNT, 1));
    harness.core.restore_state(harness.now, SavedState::decode_log(&state.encode_log()).unwrap()).unwrap();
    let mut save_changes = |harness: &mut Harness| {
        while let Some(changes) = harness.core.start_save() {
            state.apply_changes(changes);
            harness.core.finish_save(harness.now, true);
        }
    };
    harness.start_mutation();
    save_changes(&mut harness);
    harness.core.handle_token(harness.now, Ok(create_token(issuer)));
    let mut welcome = create_welcome(EPOCH, None);
    if let ServerFrame::Welcome { subject, .. } = &mut welcome
        && cluster_subject.is_some()
        && !harness.core.is_closed()
    {
        *subject = cluster_subject.map(Into::into);
        harness.reconnect(welcome);
    }
    save_changes(&mut harness);
    let sent_ids = harness.take_call_ids();
    // The next session's mutation follows the replies, whose effects are not saved.
    sent_ids.iter().for_each(|&id| harness.deliver_frame(create_reply(id, None, Some(1))));
    sent_ids.len() + harness.take_call_ids().len()
}

#[test]
fn another_services_user_neither_sends_nor_adds_saved_mutations() {
    for first_cluster_subject in [None, Some("staff:ann")] {
        let mut state = SavedState::default();
        run_client(&mut state, "ann", "staff", first_cluster_subject);
        assert_eq!(run_client(&mut state, "ann", "drivers", Some("drivers:ann")), 0);
        assert_eq!(run_client(&mut state, "ann", "staff", Some("staff:ann")), 2);
    }
}

#[test]
fn a_new_issuer_with_the_same_subjects_sends_saved_mutations() {
    let mut state = SavedState::default();
    run_client(&mut state, "ann", "staff", Some("staff:ann"));
    assert_eq!(run_client(&mut state, "ann", "renamed", Some("staff:ann")), 2);
}

#[test]
fn a_log_of_0_4_0_belongs_to_the_subject_of_its_welcome() {
    for (subject, other_subject) in [("ann", "staff:ann"), ("staff:ann", "ann")] {
        let epoch = serde_json::to_string(&EPOCH).unwrap();
        let mutation = r#"{"name":"add","args":"gA==","timeout":{"secs":30,"nanos":0},"first_send":null}"#;
        let json = format!(
            r#"[{{"identity":{{"subject":"{subject}","epoch":{epoch}}}}},{{"mutation":[1,{mutation}]}}]"#
        );
        let log = format!("curlew client log 1\n{:016x} {json}\n", xxh3_64(json.as_bytes()));
        let state = SavedState::decode_log(log.as_bytes()).unwrap();
        assert_eq!(run_client(&mut state.clone(), subject, "staff", Some(other_subject)), 0);
        assert_eq!(run_client(&mut state.clone(), subject, "staff", Some(subject)), 2);
    }
}

/// Starts a client with a fixed token of `issuer`, on the store of `staff:ann`, and submits a mutation.
fn start_with_other_issuer(state: &mut SavedState, issuer: &str) -> Harness {
    run_client(state, "ann", "staff", Some("staff:ann"));
    let mut harness = restore_client(state, issuer);
    harness.start_mutation();
    harness
}

/// Starts a client with a fixed token of `issuer`'s user `ann` on `state`.
fn restore_client(state: &SavedState, issuer: &str) -> Harness {
    let token = Some(create_token(issuer));
    let config = CoreConfig { saves_outcomes: true, ..CoreConfig::default() };
    let mut harness = Harness::new(ClientCore::new(config, ENDPOINT_COUNT, token, 1));
    harness.core.restore_state(harness.now, state.clone()).unwrap();
    harness
}

fn count_saved_mutations(harness: &mut Harness, state: &mut SavedState) -> usize {
    while let Some(changes) = harness.core.start_save() {
        state.apply_changes(changes);
        harness.core.finish_save(harness.now, true);
    }
    state.mutations.len()
}

#[test]
fn another_services_user_saves_no_mutation_while_offline() {
    let mut state = SavedState::default();
    let mut harness = start_with_other_issuer(&mut state, "drivers");
    assert_eq!(count_saved_mutations(&mut harness, &mut state), 1);
    assert!(harness.core.has_deferred_mutations());
    harness.core.close();
    assert_eq!(count_saved_mutations(&mut harness, &mut state), 1);
    assert!(!harness.core.has_deferred_mutations());
}

#[test]
fn a_new_issuers_mutation_is_saved_after_the_welcome() {
    let mut state = SavedState::default();
    let mut harness = start_with_other_issuer(&mut state, "renamed");
    let mut welcome = create_welcome(EPOCH, None);
    if let ServerFrame::Welcome { subject, .. } = &mut welcome {
        *subject = Some("staff:ann".into());
    }
    harness.reconnect(welcome);
    assert_eq!(count_saved_mutations(&mut harness, &mut state), 2);
    assert!(!harness.core.has_deferred_mutations());
}

#[test]
fn a_saved_mutation_times_out_only_after_a_new_issuers_welcome() {
    let mut state = SavedState::default();
    let mut harness = start_with_other_issuer(&mut state, "renamed");
    harness.advance_time(70_000);
    assert_eq!(count_saved_mutations(&mut harness, &mut state), 1);
    assert_eq!(harness.take_log(), ["2: unavailable NotExecuted"]);
    let mut welcome = create_welcome(EPOCH, None);
    if let ServerFrame::Welcome { subject, .. } = &mut welcome {
        *subject = Some("staff:ann".into());
    }
    harness.reconnect(welcome);
    harness.advance_time(29_000);
    assert_eq!(count_saved_mutations(&mut harness, &mut state), 1);
    harness.advance_time(2_000);
    assert_eq!(count_saved_mutations(&mut harness, &mut state), 0);
}

/// Starts a client with a token provider and the option `ann`, which lacks the prefix, on `state`.
fn restore_without_token(state: &SavedState) -> Harness {
    let config = CoreConfig { subject: Some("ann".into()), saves_outcomes: true, ..CoreConfig::default() };
    let mut harness = Harness::new(ClientCore::with_token_provider(config, ENDPOINT_COUNT, 1));
    harness.core.restore_state(harness.now, state.clone()).unwrap();
    harness
}

fn create_staff_state() -> SavedState {
    let mut state = SavedState::default();
    run_client(&mut state, "ann", "staff", Some("staff:ann"));
    state
}

#[test]
fn another_services_user_gets_no_saved_outcome() {
    let mut state = create_staff_state();
    let mut harness = restore_client(&state, "staff");
    harness.advance_time(70_000);
    count_saved_mutations(&mut harness, &mut state);
    assert_eq!(state.outcomes.len(), 1);
    for mut harness in [restore_client(&state, "drivers"), restore_without_token(&state)] {
        assert_eq!(harness.take_log(), [""; 0]);
        harness.core.close();
        harness.core.acknowledge_outcome(harness.now, 1);
        count_saved_mutations(&mut harness, &mut state);
        assert_eq!(state.outcomes.len(), 1);
    }
    let mut harness = restore_without_token(&state);
    harness.core.handle_token(harness.now, Ok(create_token("staff")));
    assert_eq!(harness.take_log(), ["1: outcome_unknown Unknown"]);
}

#[test]
fn another_services_mutation_does_not_run_with_a_later_token_of_the_owner() {
    for mut state in [create_staff_state(), create_state_without_issuer()] {
        let mut harness = restore_without_token(&state);
        harness.core.handle_token(harness.now, Ok(create_token("drivers")));
        harness.start_mutation();
        harness.core.handle_token(harness.now, Ok(create_token("drivers")));
        assert!(!harness.core.is_closed());
        harness.core.handle_token(harness.now, Ok(create_token("staff")));
        assert!(harness.core.is_closed());
        assert_eq!(count_saved_mutations(&mut harness, &mut state), 1);
        assert!(state.mutations.contains_key(&1));
    }
}

#[test]
fn no_saved_mutation_times_out_in_a_client_without_a_token() {
    let mut state = create_staff_state();
    let mut harness = restore_without_token(&state);
    harness.advance_time(70_000);
    assert_eq!(count_saved_mutations(&mut harness, &mut state), 1);
}

#[test]
fn a_mutation_that_precedes_the_first_token_is_saved_unless_that_is_another_services() {
    type EndWait = fn(&mut Harness);
    let cases: [(EndWait, usize); 4] = [
        (|harness| harness.core.handle_token(harness.now, Ok(create_token("drivers"))), 1),
        (|harness| harness.core.handle_token(harness.now, Ok(create_token("staff"))), 2),
        (|harness| harness.advance_time(11_000), 2),
        (|harness| harness.core.close(), 2),
    ];
    for (end_wait, expected_count) in cases {
        let mut state = create_staff_state();
        let mut harness = restore_without_token(&state);
        harness.start_mutation();
        assert_eq!(count_saved_mutations(&mut harness, &mut state), 1);
        end_wait(&mut harness);
        assert_eq!(count_saved_mutations(&mut harness, &mut state), expected_count);
    }
}

/// Returns the state of `ann` with one mutation, as release 0.4.0 saves it.
fn create_state_without_issuer() -> SavedState {
    let mut state = SavedState::default();
    run_client(&mut state, "ann", "staff", Some("ann"));
    let identity = state.identity.as_mut().unwrap();
    (identity.issuer, identity.cluster_subject) = (None, None);
    state
}

#[test]
fn a_state_without_an_issuer_runs_only_its_owners_offline_mutations() {
    // The cluster's own tokens have no issuer, and their subjects no prefix.
    for (issuer, expected_count) in [("drivers", 2), ("staff", 3), ("", 3)] {
        for has_fixed_token in [false, true] {
            let mut state = create_state_without_issuer();
            let mut harness =
                if has_fixed_token { restore_client(&state, issuer) } else { restore_without_token(&state) };
            harness.start_mutation();
            count_saved_mutations(&mut harness, &mut state);
            if !has_fixed_token {
                harness.core.handle_token(harness.now, Ok(create_token(issuer)));
            }
            assert_eq!(count_saved_mutations(&mut harness, &mut state), 2);

            let mut owner = restore_client(&SavedState::decode_log(&state.encode_log()).unwrap(), "staff");
            owner.start_mutation();
            let mut welcome = create_welcome(EPOCH, None);
            if let ServerFrame::Welcome { subject, .. } = &mut welcome {
                *subject = Some("ann".into());
            }
            owner.reconnect(welcome);
            assert_eq!(count_saved_mutations(&mut owner, &mut state), expected_count);
            assert_eq!(state.mutations.contains_key(&2), issuer != "drivers");
        }
    }
}

#[test]
fn no_mutation_of_a_state_without_an_issuer_times_out_before_a_welcome() {
    let mut state = create_state_without_issuer();
    let mut harness = restore_client(&state, "drivers");
    harness.advance_time(70_000);
    assert_eq!(count_saved_mutations(&mut harness, &mut state), 1);
}
