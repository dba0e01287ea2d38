//! Reconnects, liveness and tokens.

use std::collections::BTreeSet;

use curlew_client_core::{ClientCore, Command, CoreConfig};
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_types::SystemCode;

use crate::harness::*;

const PING: Command = Command::Send(ClientFrame::Ping { id: None });

fn create_closed(code: SystemCode) -> ServerFrame {
    ServerFrame::Closed { error: create_error_body(code) }
}

/// Returns a client that was welcomed with the provider's token "old", which lasts 8 s more.
fn connect_with_provider() -> Harness {
    let mut harness = Harness::new(ClientCore::with_token_provider(CoreConfig::default(), ENDPOINT_COUNT, 1));
    harness.advance_time(100);
    assert_eq!(harness.take_commands(), [Command::FetchToken]);
    harness.core.handle_token(harness.now, Ok("old".into()));
    harness.reconnect(create_welcome(EPOCH, Some(CLUSTER_TIME_MS + 8_000)));
    harness
}

#[test]
fn clients_of_an_unavailable_node_spread_over_the_others_within_50_ms() {
    let (mut endpoint_indexes, mut times) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..50 {
        let config = CoreConfig { first_endpoint_index: Some(0), ..Default::default() };
        let mut harness = Harness::new(ClientCore::new(config, 5, None, seed));
        harness.reconnect(create_welcome(EPOCH, None));
        harness.deliver_frame(ServerFrame::Unavailable { reason: "no_majority".into() });
        times.insert(harness.core.next_timeout());
        harness.advance_time(50);
        let commands = harness.take_commands();
        let [Command::Close, Command::Connect { endpoint_index }] = commands[..] else {
            panic!("{commands:?}")
        };
        endpoint_indexes.insert(endpoint_index);
    }
    assert_eq!(endpoint_indexes, BTreeSet::from([1, 2, 3, 4]));
    assert_eq!(times.len(), 50);
}

#[test]
fn idle_clients_spread_their_reconnects_over_a_second_until_they_make_a_request() {
    let mut late_count = 0;
    for seed in 0..50 {
        let mut harness = Harness::new(ClientCore::new(CoreConfig::default(), 5, None, seed));
        harness.reconnect(create_welcome(EPOCH, None));
        harness.advance_time(1_000);
        harness.core.handle_disconnected(harness.now, "scripted");
        let get_delay_ms =
            |harness: &Harness| (harness.core.next_timeout().unwrap() - harness.now).as_millis();
        assert!(get_delay_ms(&harness) <= 1_050);
        late_count += usize::from(get_delay_ms(&harness) > 500);
        harness.start_query();
        assert!(get_delay_ms(&harness) <= 50);
    }
    assert!((15..=35).contains(&late_count), "{late_count}");
}

#[test]
fn attempts_that_time_out_visit_every_endpoint() {
    let mut harness = Harness::new(ClientCore::new(CoreConfig::default(), ENDPOINT_COUNT, None, 1));
    harness.advance_time(20_000);
    let commands = harness.take_commands();
    assert!(
        (0..ENDPOINT_COUNT).all(|endpoint_index| commands.contains(&Command::Connect { endpoint_index }))
    );
}

#[test]
fn clients_of_a_lost_zone_with_adjacent_endpoints_spread_over_the_others_in_few_attempts() {
    let (mut client_counts, mut attempt_count) = ([0; 90], 0);
    for seed in 0..600 {
        let config = CoreConfig { first_endpoint_index: Some(0), ..Default::default() };
        let mut harness = Harness::new(ClientCore::new(config, client_counts.len(), None, seed));
        let mut failed_indexes = BTreeSet::new();
        while harness.core.endpoint_index() < 30 {
            assert!(failed_indexes.insert(harness.core.endpoint_index()), "seed {seed} repeats an endpoint");
            harness.now = harness.core.next_timeout().unwrap();
            harness.core.handle_timeout(harness.now);
            harness.core.handle_disconnected(harness.now, "scripted");
            attempt_count += 1;
        }
        client_counts[harness.core.endpoint_index()] += 1;
    }
    // The means are 1.5 attempts for each client, and 10 clients for each live endpoint.
    assert!(attempt_count < 1_000, "{attempt_count}");
    assert!(client_counts.iter().all(|count| *count < 30), "{client_counts:?}");
}

#[test]
fn idle_client_pings_and_drops_a_node_that_is_silent_for_two_heartbeats() {
    let mut harness = Harness::connect();
    harness.advance_time(2 * HEARTBEAT_MS - 1);
    assert_eq!(harness.take_commands(), [PING]);
    harness.advance_time(1);
    assert_eq!(harness.take_commands(), [Command::Close]);
}

#[test]
fn node_that_owes_a_reply_is_kept_only_while_it_answers_pings() {
    let mut harness = Harness::connect();
    harness.start_query();
    harness.take_commands();
    harness.advance_time(150);
    harness.deliver_frame(create_heartbeat(None));
    harness.advance_time(449);
    assert_eq!(harness.take_commands(), [PING, PING]);
    harness.advance_time(1);
    assert!(matches!(harness.take_commands()[..], [Command::ConnectStandby { .. }]));
    harness.advance_time(300);
    assert_eq!(harness.take_commands(), [Command::PromoteStandby]);
}

#[test]
fn slow_handshake_or_single_endpoint_lengthens_the_probe() {
    for (endpoint_count, handshake_ms, expected_ms) in [(1, 0, 3_000), (3, 200, 1_200), (3, 1_500, 3_000)] {
        let mut harness = Harness::new(ClientCore::new(CoreConfig::default(), endpoint_count, None, 1));
        harness.run_next_timeout();
        harness.core.handle_connected();
        harness.advance_time(handshake_ms);
        harness.deliver_frame(create_welcome(EPOCH, None));
        harness.start_query();
        harness.take_commands();
        harness.advance_time(expected_ms - 1);
        assert_eq!(harness.take_commands(), [PING]);
        harness.advance_time(1);
        assert!(matches!(harness.take_commands()[..], [Command::ConnectStandby { .. }]));
    }
}

#[test]
fn node_that_keeps_refusing_a_call_as_unavailable_is_replaced() {
    let mut harness = Harness::connect();
    let id = harness.start_query();
    for _ in 0..3 {
        harness.advance_time(200);
        let commands = harness.take_commands();
        assert!(matches!(&commands[..], [Command::Send(ClientFrame::Query { .. }), ping] if *ping == PING));
        harness.refuse_request(id, SystemCode::Unavailable);
    }
    assert_eq!(harness.take_commands(), [Command::Close]);
}

#[test]
fn token_is_refreshed_before_it_expires() {
    let mut harness = connect_with_provider();
    harness.advance_time(6_000);
    assert_eq!(harness.take_commands(), [Command::FetchToken]);
    harness.core.handle_token(harness.now, Ok("new".into()));
    assert_eq!(harness.take_frames(), [ClientFrame::Authenticate { token: "new".into() }]);
}

#[test]
fn expired_token_is_replaced_despite_a_failing_and_a_hanging_provider() {
    let mut harness = connect_with_provider();
    harness.start_mutation();
    let sent = harness.take_frames();
    harness.deliver_frame(create_closed(SystemCode::TokenExpired));
    harness.advance_time(50);
    assert_eq!(harness.take_commands(), [Command::Close, Command::FetchToken]);
    harness.core.handle_token(harness.now, Err("offline".into()));
    harness.advance_time(10_100);
    assert_eq!(harness.take_commands(), [Command::FetchToken, Command::FetchToken]);
    harness.core.handle_token(harness.now, Ok("new".into()));
    let hello = harness.reconnect(create_welcome(EPOCH, None));
    assert!(matches!(hello, ClientFrame::Hello { token: Some(token), .. } if token == "new"));
    assert_eq!(harness.take_frames(), sent);
}

#[test]
fn token_that_replaces_an_expired_one_is_fetched_after_the_backoff() {
    let mut harness = connect_with_provider();
    for _ in 0..10 {
        harness.deliver_frame(create_closed(SystemCode::TokenExpired));
        while !harness.take_commands().contains(&Command::FetchToken) {
            harness.run_next_timeout();
        }
        harness.core.handle_token(harness.now, Ok("new".into()));
        harness.advance_time(0);
        assert!(matches!(harness.take_commands()[..], [Command::Connect { .. }]));
        harness.core.handle_connected();
    }
}

#[test]
fn expired_token_without_a_provider_closes_the_client() {
    let mut harness = Harness::connect();
    let id = harness.start_join(&["a"]);
    harness.deliver_frame(create_joined(id, 10));
    harness.start_mutation();
    harness.deliver_frame(create_closed(SystemCode::TokenExpired));
    assert_eq!(harness.take_log(), ["1: joined", "2: outcome_unknown Unknown", "1: removed a token_expired"]);
    assert_eq!(harness.core.next_timeout(), None);
    let error = harness.core.join(harness.now, create_rooms(&["a"]), None).unwrap_err();
    assert_eq!(error.system_code(), Some(SystemCode::TokenExpired));
}
