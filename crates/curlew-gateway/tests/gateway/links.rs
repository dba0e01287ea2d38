//! Links with little capacity, and streams that do not start.

mod delays;

use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::GatewayConfig;
use curlew_gateway::core::Output;
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::frame::ClientFrame;
use curlew_protocol::link::LinkResponse;
use curlew_types::limits::MAX_ROOMS_PER_CONNECTION;
use curlew_types::{Auth, Payload};
use serde_json::json;

use crate::model::{create_config, create_standalone_topology};
use crate::simulation::Simulation;

const WINDOW_BYTES: usize = 16 << 10;

fn start_simulation(client_count: usize) -> Simulation {
    let config = GatewayConfig {
        link_window_bytes: WINDOW_BYTES as u64,
        ..create_config(create_standalone_topology())
    };
    let mut simulation = Simulation::new(config, 1);
    (0..client_count).for_each(|_| _ = simulation.add_client(None));
    simulation.run_for_ms(200);
    simulation.clients.iter_mut().for_each(|client| drop(client.take_transcript()));
    simulation
}

fn stop_streaming_node(simulation: &mut Simulation) {
    let node = simulation.get_streaming_link().unwrap().node;
    simulation.cluster.nodes[node].is_down = true;
}

fn discard_next_answer(simulation: &mut Simulation) {
    let mut is_first = true;
    simulation.map_response = Box::new(move |response| {
        vec![response.create_substitute().filter(|_| std::mem::take(&mut is_first)).unwrap_or(response)]
    });
}

#[test]
fn a_backlog_of_calls_is_sent_and_resent_within_the_window() {
    let mut simulation = start_simulation(1);
    simulation.cluster.nodes[0].is_silent = true;
    (0..200).for_each(|_| simulation.call_emit(0, &"x".repeat(2_000)));
    assert_eq!(simulation.read_transcript(0, 2_000).len(), 200);
    assert_eq!(simulation.cluster.outcomes.len(), 200);
    assert!(
        simulation.max_queued_request_bytes < 2 * WINDOW_BYTES,
        "{}",
        simulation.max_queued_request_bytes
    );
}

#[test]
fn a_backlog_of_calls_that_have_timed_out_is_not_sent_after_the_congestion() {
    let mut simulation = start_simulation(1);
    simulation.network_idle_at = simulation.now + Duration::from_secs(12);
    (0..200).for_each(|_| simulation.call_emit(0, &"x".repeat(2_000)));
    assert_eq!(simulation.read_transcript(0, 13_000), ["error outcome_unknown"; 200]);
    assert!(simulation.cluster.outcomes.len() <= WINDOW_BYTES / 2_000);
    simulation.call_emit(0, "a");
    assert!(simulation.read_transcript(0, 20)[0].starts_with("result"));
}

#[test]
fn subscriptions_move_to_the_next_node_within_the_window() {
    let mut simulation = start_simulation(6);
    let create_room = |client_index: usize, room_index: usize| format!("{client_index}-{room_index:0>100}");
    for client_index in 0..6 {
        let rooms =
            Vec::from_iter((0..MAX_ROOMS_PER_CONNECTION).map(|index| create_room(client_index, index)));
        simulation.join(client_index, &Vec::from_iter(rooms.iter().map(String::as_str)));
        assert_eq!(simulation.read_transcript(client_index, 20), ["joined 0"]);
    }
    let largest_request_bytes = std::mem::take(&mut simulation.max_queued_request_bytes);
    stop_streaming_node(&mut simulation);
    let room = create_room(5, 0);
    simulation.cluster.commit(&[&room], &json!(null));
    assert_eq!(simulation.read_transcript(5, 500), [format!("{room} 1")]);
    assert!(simulation.max_queued_request_bytes <= WINDOW_BYTES + largest_request_bytes);
}

/// A connection, a handshake and a first status take three round trips.
#[test]
fn a_link_whose_first_status_takes_three_seconds_stays_open() {
    let mut simulation = Simulation::new(create_config(create_standalone_topology()), 1);
    simulation.cluster.nodes.iter_mut().for_each(|node| node.is_silent = true);
    simulation.run_for_ms(10);
    let links = simulation.list_links(0);
    simulation.run_for_ms(3_000);
    assert_eq!((links.len(), simulation.list_links(0)), (1, links.clone()));
    simulation.run_for_ms(1_000);
    assert!(!simulation.list_links(0).contains(&links[0]));
}

#[test]
fn a_discarded_answer_refuses_a_query_or_a_join_and_repeats_a_mutation() {
    let mut simulation = start_simulation(1);
    discard_next_answer(&mut simulation);
    simulation.send(
        0,
        ClientFrame::Query { id: 100, name: "readSeq".into(), args: Payload::EMPTY_OBJECT, after: None },
    );
    assert_eq!(simulation.read_transcript(0, 100), ["error overloaded"]);
    discard_next_answer(&mut simulation);
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 100), ["error overloaded"]);
    discard_next_answer(&mut simulation);
    simulation.call_emit(0, "a");
    assert_eq!(simulation.read_transcript(0, 100), ["result 1"]);
    assert_eq!(simulation.cluster.outcomes.len(), 1);
}

#[test]
fn the_leaders_link_stays_open_while_a_large_reply_arrives() {
    let mut simulation = start_simulation(1);
    let link = simulation.list_links(0)[0];
    simulation.call_emit(0, "a");
    simulation.cluster.nodes[0].is_silent = true;
    for _ in 0..30 {
        simulation.run_for_ms(100);
        simulation.core.handle_partial_response(simulation.now, link);
    }
    assert_eq!(simulation.list_links(0), [link]);
}

#[test]
fn an_admin_link_stays_open_while_a_large_message_arrives() {
    let mut simulation = start_simulation(0);
    simulation.map_response = Box::new(|response| match response {
        LinkResponse::Admin { .. } => Vec::new(),
        response => vec![response],
    });
    simulation.core.start_admin_request(simulation.now, Arc::new(Auth::ANONYMOUS), AdminRequest::Verify {});
    simulation.run_for_ms(100);
    // The admin link is the newest.
    let link =
        (0..simulation.cluster.nodes.len()).flat_map(|node| simulation.list_links(node)).max().unwrap();
    simulation.cluster.nodes.iter_mut().for_each(|node| node.is_silent = true);
    for _ in 0..15 {
        simulation.run_for_ms(1_000);
        simulation.core.handle_partial_response(simulation.now, link);
    }
    assert!(simulation.http_replies.is_empty());
    simulation.run_for_ms(11_000);
    assert!(matches!(&simulation.http_replies[..], [Output::AdminReply { result: Err(_), .. }]));
}

#[test]
fn the_parts_of_an_admin_result_are_joined() {
    let mut simulation = start_simulation(0);
    simulation.map_response = Box::new(|response| match response {
        LinkResponse::Admin { id, .. } => {
            let parts = ["a", "b"].map(|text| LinkResponse::AdminPart(text.into()));
            parts.into_iter().chain([LinkResponse::Admin { id, result: Ok("c".into()) }]).collect()
        }
        response => vec![response],
    });
    simulation.core.start_admin_request(simulation.now, Arc::new(Auth::ANONYMOUS), AdminRequest::Verify {});
    simulation.run_for_ms(100);
    assert!(
        matches!(&simulation.http_replies[..], [Output::AdminReply { result: Ok(text), .. }] if text == "abc")
    );
}

#[test]
fn a_gateway_whose_stream_does_not_start_is_not_ready_and_ends_its_connections() {
    let mut simulation = start_simulation(1);
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 100), ["joined 0"]);
    simulation.cluster.nodes.iter_mut().for_each(|node| node.is_busy = true);
    stop_streaming_node(&mut simulation);
    assert!(simulation.read_transcript(0, 2_000).is_empty());
    assert!(!simulation.core.get_status(simulation.now).ready);
    for _ in 0..4 {
        simulation.run_for_ms(5_000);
        simulation.send(0, ClientFrame::Ping { id: None });
    }
    assert!(simulation.clients[0].take_transcript().contains(&"unavailable unreachable".to_owned()));
    simulation.cluster.nodes.iter_mut().for_each(|node| node.is_busy = false);
    simulation.run_for_ms(100);
    assert!(simulation.core.get_status(simulation.now).ready);
}

#[test]
fn an_overloaded_shard_refuses_a_call_without_forwarding_it() {
    let mut simulation = start_simulation(1);
    for (is_overloaded, expected) in [(true, "error overloaded"), (false, "result 1")] {
        simulation.core.set_overloaded(is_overloaded);
        simulation.call_emit(0, "a");
        assert_eq!(simulation.read_transcript(0, 100), [expected]);
    }
}
