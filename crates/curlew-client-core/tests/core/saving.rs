//! Saved mutations: what waits for the store, and what the next client does.

use std::time::Duration;

use curlew_client_core::{ClientCore, Command, CoreConfig, LogError, SavedState, StateChange};
use curlew_protocol::frame::ClientFrame;
use curlew_types::{Epoch, SystemCode};

use crate::harness::{ENDPOINT_COUNT, EPOCH, Harness, create_cursor, create_reply, create_welcome};

fn start_client(state: &SavedState, seed: u128) -> Harness {
    let mut harness = Harness::new(ClientCore::new(CoreConfig::default(), ENDPOINT_COUNT, None, seed));
    let state = SavedState::decode_log(&state.encode_log()).unwrap();
    harness.core.restore_state(harness.now, state).unwrap();
    harness
}

fn connect_client(state: &SavedState, seed: u128) -> Harness {
    let mut harness = start_client(state, seed);
    harness.reconnect(create_welcome(EPOCH, None));
    harness
}

fn save_changes(harness: &mut Harness, state: &mut SavedState) {
    state.apply_changes(harness.core.start_save().expect("a write is due"));
    harness.core.finish_save(harness.now, true);
}

#[test]
fn a_mutation_is_sent_only_after_its_write_and_a_failed_write_is_repeated() {
    let mut state = SavedState::default();
    let mut harness = connect_client(&state, 1);
    harness.start_mutation();
    harness.start_query();
    harness.core.start_save().unwrap();
    harness.core.finish_save(harness.now, false);
    assert_eq!((harness.take_call_ids(), harness.core.start_save()), (vec![2], None));
    harness.advance_time(50);
    state.apply_changes(harness.core.start_save().unwrap());
    harness.start_mutation();
    harness.core.finish_save(harness.now, true);
    assert_eq!(harness.take_call_ids(), [1]);
    assert!(state.mutations[&1].first_send.is_some());
}

#[test]
fn the_next_client_repeats_the_frame_and_holds_its_own_mutations_until_the_outcome() {
    let mut state = SavedState::default();
    let mut first = connect_client(&state, 1);
    first.start_mutation();
    save_changes(&mut first, &mut state);
    let mut second = connect_client(&state, 2);
    assert_eq!(second.start_mutation(), 2);
    save_changes(&mut second, &mut state);
    assert_eq!(second.take_frames(), first.take_frames());
    second.deliver_frame(create_reply(1, None, Some(5)));
    // The store still has the first mutation, so its outcome is kept.
    assert_eq!((second.take_log(), second.take_mutations()), (vec!["1: ok".into()], vec![[2, 0, 1]]));
    let get_session = |id| state.mutations[&id].first_send.unwrap().session;
    assert_ne!(get_session(1), get_session(2));
}

#[test]
#[should_panic(expected = "known issue: a mutation of a new session can overtake a restored one")]
fn a_restored_mutation_that_has_timed_out_cannot_commit_after_the_new_clients_own() {
    let mut state = SavedState::default();
    let mut first = connect_client(&state, 1);
    first.core.set_call_timeout(Duration::from_millis(100));
    let restored_id = first.start_mutation();
    save_changes(&mut first, &mut state);
    let restored_session = state.mutations[&restored_id].first_send.unwrap().session;
    let mut second = connect_client(&state, 2);
    second.start_mutation();
    save_changes(&mut second, &mut state);
    assert_eq!(second.take_call_ids(), [restored_id]);
    second.advance_time(100);
    assert_eq!(second.take_log(), ["1: outcome_unknown Unknown"]);
    let can_overtake = |frame: &ClientFrame| matches!(frame, ClientFrame::Mutate { session, .. } if *session != restored_session);
    assert!(
        !second.take_frames().iter().any(can_overtake),
        "known issue: a mutation of a new session can overtake a restored one"
    );
}

#[test]
fn an_old_outcome_does_not_let_a_query_read_an_old_state() {
    let mut state = SavedState::default();
    let mut first = connect_client(&state, 1);
    first.start_mutation();
    save_changes(&mut first, &mut state);
    let mut second = connect_client(&state, 2);
    second.deliver_frame(create_reply(1, None, Some(5)));
    for expected in [None, Some(create_cursor(9))] {
        let id = second.start_query();
        assert!(
            matches!(second.take_frames().pop(), Some(ClientFrame::Query { after, .. }) if after == expected)
        );
        second.deliver_frame(create_reply(id, None, Some(9)));
    }
}

#[test]
fn a_refusal_is_not_executed_only_once_the_deletion_is_saved() {
    for (is_saved, expected) in
        [(true, "1: access_denied NotExecuted"), (false, "1: outcome_unknown Unknown")]
    {
        let mut state = SavedState::default();
        let mut harness = connect_client(&state, 1);
        harness.start_mutation();
        save_changes(&mut harness, &mut state);
        harness.start_mutation();
        harness.core.start_save().unwrap();
        harness.refuse_request(1, SystemCode::AccessDenied);
        harness.core.finish_save(harness.now, true);
        assert_eq!(harness.take_log(), [""; 0]);
        assert_eq!(harness.core.start_save(), Some(vec![StateChange::Mutation(1, None)]));
        harness.core.finish_save(harness.now, is_saved);
        assert_eq!(harness.take_log(), [expected]);
    }
}

#[test]
fn a_closed_client_leaves_its_mutations_and_only_unsent_ones_enter_a_new_epoch() {
    let mut state = SavedState::default();
    let mut first = connect_client(&state, 1);
    first.start_mutation();
    save_changes(&mut first, &mut state);
    first.start_mutation();
    first.core.handle_disconnected(first.now, "scripted");
    first.core.close();
    assert_eq!(first.take_log(), ["1: outcome_unknown Unknown", "2: outcome_unknown Unknown"]);
    save_changes(&mut first, &mut state);
    let mut second = start_client(&state, 2);
    let hello = second.reconnect(create_welcome(Epoch(8), None));
    assert!(matches!(hello, ClientFrame::Hello { epoch: Some(EPOCH), .. }));
    save_changes(&mut second, &mut state);
    assert_eq!(
        (second.take_log(), second.take_call_ids()),
        (vec!["1: call_expired Unknown".into()], vec![2])
    );
}

#[test]
fn a_state_is_refused_for_another_or_an_unknown_subject() {
    let mut state = SavedState::default();
    let create_core = |subject: Option<&str>| {
        ClientCore::with_token_provider(
            CoreConfig { subject: subject.map(Into::into), ..CoreConfig::default() },
            1,
            1,
        )
    };
    let mut core = create_core(Some("ann"));
    core.restore_state(Duration::ZERO, state.clone()).unwrap();
    state.apply_changes(core.start_save().unwrap());
    let is_accepted = |subject| create_core(subject).restore_state(Duration::ZERO, state.clone()).is_ok();
    assert_eq!([Some("ann"), Some("bob"), None].map(is_accepted), [true, false, false]);
}

#[test]
fn a_log_loses_only_a_torn_last_line_and_any_other_damage_is_reported() {
    let mut state = SavedState::default();
    let mut harness = connect_client(&state, 1);
    let (mut log, mut states, mut lengths) = (state.encode_log(), Vec::new(), Vec::new());
    for _ in 0..3 {
        harness.start_mutation();
        let changes = harness.core.start_save().unwrap();
        log.extend(SavedState::encode_line(&changes));
        state.apply_changes(changes);
        harness.core.finish_save(harness.now, true);
        states.push(state.clone());
        lengths.push(log.len());
    }
    assert_eq!(SavedState::decode_log(&log), Ok(state));
    for length in lengths[1]..log.len() - 1 {
        let zeroed = [&log[..length], &vec![0; log.len() - length]].concat();
        assert_eq!(SavedState::decode_log(&log[..length]).as_ref(), Ok(&states[1]));
        assert_eq!(SavedState::decode_log(&zeroed).as_ref(), Ok(&states[1]));
    }
    for index in 0..lengths[1] - 1 {
        let mut damaged = log.clone();
        damaged[index] ^= 1;
        assert!(matches!(
            SavedState::decode_log(&damaged),
            Err(LogError::UnknownFormat | LogError::CorruptLine(2..=4))
        ));
    }
}

#[test]
fn a_client_that_slept_sends_nothing_on_its_old_connection() {
    let mut harness = Harness::connect();
    for (unix_time_s, expected) in [(100, vec![]), (101, vec![]), (4_000, vec![Command::Close])] {
        harness.core.check_wall_clock(harness.now, Duration::from_secs(unix_time_s));
        assert_eq!(harness.take_commands(), expected);
    }
    harness.start_mutation();
    harness.advance_time(0);
    assert!(matches!(harness.take_commands()[..], [Command::Connect { .. }]));
}

#[test]
fn a_change_of_network_ends_the_backoff() {
    let mut harness = Harness::connect();
    harness.advance_time(120_000);
    harness.core.handle_disconnected(harness.now, "scripted");
    harness.take_commands();
    harness.core.reconnect(harness.now, "the network changed");
    harness.advance_time(0);
    assert!(matches!(harness.take_commands()[..], [Command::Connect { .. }]));
}

#[test]
fn a_later_request_with_a_shorter_timeout_fails_first() {
    let mut harness = start_client(&SavedState::default(), 1);
    harness.start_mutation();
    harness.core.set_call_timeout(Duration::from_millis(100));
    harness.start_query();
    harness.advance_time(100);
    assert_eq!(harness.take_log(), ["2: unavailable NotExecuted"]);
}

#[test]
fn a_finished_mutations_deletion_shares_the_next_write_or_follows_after_100_ms() {
    let mut state = SavedState::default();
    let mut harness = connect_client(&state, 1);
    for _ in 0..2 {
        let id = harness.start_mutation();
        save_changes(&mut harness, &mut state);
        harness.deliver_frame(create_reply(id, None, Some(id)));
        assert_eq!((state.mutations.len(), harness.core.start_save()), (1, None));
    }
    harness.advance_time(100);
    save_changes(&mut harness, &mut state);
    assert!(state.mutations.is_empty());
}

fn restore_outcomes(state: &SavedState, max_pending_requests: usize) -> Harness {
    let config = CoreConfig { saves_outcomes: true, max_pending_requests, ..CoreConfig::default() };
    let mut harness = Harness::new(ClientCore::new(config, ENDPOINT_COUNT, None, 1));
    harness.core.restore_state(harness.now, SavedState::decode_log(&state.encode_log()).unwrap()).unwrap();
    harness.reconnect(create_welcome(EPOCH, None));
    harness
}

#[test]
fn an_outcome_is_reported_to_each_client_until_it_is_acknowledged() {
    let mut state = SavedState::default();
    let mut first = restore_outcomes(&state, 10);
    let ids = [(); 3].map(|()| first.start_mutation());
    save_changes(&mut first, &mut state);
    first.deliver_frame(create_reply(ids[0], None, Some(5)));
    first.deliver_frame(create_reply(ids[1], None, Some(6)));
    first.core.acknowledge_outcome(first.now, ids[1]);
    first.shed_request(ids[2], 60_000);
    first.core.start_save().unwrap();
    first.core.finish_save(first.now, false);
    first.advance_time(100);
    save_changes(&mut first, &mut state);

    let mut second = restore_outcomes(&state, 10);
    assert_eq!(second.take_log(), ["1: ok", "3: overloaded NotExecuted"]);
    assert_eq!((second.take_mutations(), second.start_query()), (vec![], 4));
    second.core.acknowledge_outcome(second.now, ids[0]);
    second.advance_time(100);
    save_changes(&mut second, &mut state);
    assert_eq!(restore_outcomes(&state, 10).take_log(), ["3: overloaded NotExecuted"]);
}

#[test]
fn unread_outcomes_are_bounded_and_hold_none_on_the_cluster() {
    let mut state = SavedState::default();
    let mut harness = restore_outcomes(&state, 2);
    for _ in 0..5 {
        let id = harness.start_mutation();
        save_changes(&mut harness, &mut state);
        assert_eq!(harness.take_mutations(), [[id, 0, id]]);
        harness.deliver_frame(create_reply(id, None, Some(id)));
    }
    assert_eq!(state.outcomes.into_keys().collect::<Vec<_>>(), [3, 4]);
}
