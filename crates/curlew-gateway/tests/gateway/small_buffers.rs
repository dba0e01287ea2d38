//! Many connections that each hold too little for a pool to refuse.

use std::ops::Range;

use curlew_gateway::GatewayConfig;
use curlew_protocol::frame::ClientFrame;
use serde_json::json;

use crate::model::to_payload;
use crate::watches::harness::{Harness, create_quiet_config, create_token};
use crate::watches::model::ListQuery;

const INPUT_POOL_BYTES: usize = 1 << 20;
const ROOM_POOL_BYTES: usize = 100_000;
const CLIENT_COUNT: usize = 300;
const HELD_BYTES: usize = 15_000;

/// Each client has its own subject.
fn start_harness() -> Harness {
    let config = GatewayConfig {
        queue_bytes: INPUT_POOL_BYTES,
        room_pool_bytes: ROOM_POOL_BYTES,
        ..create_quiet_config()
    };
    Harness::new(config, 1, CLIENT_COUNT)
}

fn count_connected(harness: &Harness, indexes: Range<usize>) -> usize {
    harness.simulation.clients[indexes].iter().filter(|client| client.connection.is_some()).count()
}

/// Sends the first `size_bytes` of a query, and returns the rest.
fn send_partial_query(harness: &mut Harness, index: usize, size_bytes: usize) -> Vec<u8> {
    let args = to_payload(json!({ "text": "x".repeat(size_bytes) }));
    let frame = ClientFrame::Query { id: 1, name: "readSeq".into(), args, after: None };
    let mut bytes = harness.simulation.encode_message(index, &frame);
    harness.simulation.send_encoded(index, &mut bytes[..size_bytes]);
    bytes.split_off(size_bytes)
}

fn check_query_completes(harness: &mut Harness, index: usize, mut remainder: Vec<u8>) {
    harness.simulation.send_encoded(index, &mut remainder);
    assert_eq!(harness.simulation.read_transcript(index, 10), ["result 0"], "client {index}");
}

fn join_rooms(harness: &mut Harness, index: usize, room_count: usize) {
    let rooms: Vec<_> = (0..room_count).map(|number| format!("a{number}")).collect();
    harness.simulation.join(index, &Vec::from_iter(rooms.iter().map(String::as_str)));
}

#[test]
fn small_partial_messages_of_many_connections_stay_within_the_input_pool() {
    let mut harness = start_harness();
    let short_remainder = send_partial_query(&mut harness, 0, 2_000);
    let large_remainder = send_partial_query(&mut harness, 1, 100_000);
    (3..CLIENT_COUNT - 30).for_each(|index| drop(send_partial_query(&mut harness, index, HELD_BYTES)));
    let recent_remainder = send_partial_query(&mut harness, 2, HELD_BYTES + 1_000);
    (CLIENT_COUNT - 30..CLIENT_COUNT)
        .for_each(|index| drop(send_partial_query(&mut harness, index, HELD_BYTES)));
    harness.simulation.run_for_ms(100);
    let held_bytes = count_connected(&harness, 3..CLIENT_COUNT) * HELD_BYTES;
    assert!((INPUT_POOL_BYTES / 2..INPUT_POOL_BYTES / 4 * 5).contains(&held_bytes), "{held_bytes} bytes");
    for (index, remainder) in [short_remainder, large_remainder, recent_remainder].into_iter().enumerate() {
        check_query_completes(&mut harness, index, remainder);
    }
}

#[test]
fn one_callers_partial_messages_do_not_evict_an_older_one_of_another_caller() {
    let mut harness = start_harness();
    (1..CLIENT_COUNT)
        .for_each(|index| harness.simulation.reconnect(index, Some(create_token("holder", &[]))));
    harness.run_for_ms(20);
    let remainder = send_partial_query(&mut harness, 0, HELD_BYTES);
    (1..CLIENT_COUNT).for_each(|index| drop(send_partial_query(&mut harness, index, HELD_BYTES)));
    harness.simulation.run_for_ms(10);
    assert!(count_connected(&harness, 1..CLIENT_COUNT) * HELD_BYTES < INPUT_POOL_BYTES / 4 * 5);
    check_query_completes(&mut harness, 0, remainder);
}

#[test]
fn messages_that_arrive_in_pieces_release_the_input_pool() {
    let mut harness = start_harness();
    for index in 0..CLIENT_COUNT {
        let remainder = send_partial_query(&mut harness, index, HELD_BYTES);
        check_query_completes(&mut harness, index, remainder);
    }
    assert_eq!(count_connected(&harness, 0..CLIENT_COUNT), CLIENT_COUNT);
}

/// Half of the clients call `hold_memory`. The others have a few rooms and watches, which together exceed the pool.
fn check_room_pool_eviction(hold_memory: impl Fn(&mut Harness, usize)) {
    const HOLDER_COUNT: usize = CLIENT_COUNT / 2;
    let mut harness = start_harness();
    for index in 0..HOLDER_COUNT {
        hold_memory(&mut harness, index);
        join_rooms(&mut harness, HOLDER_COUNT + index, 8);
        for _ in 0..5 {
            harness.watch_query(HOLDER_COUNT + index, ListQuery::new("a", 0));
        }
        harness.run_for_ms(2);
    }
    harness.run_for_ms(20);
    let held_bytes = count_connected(&harness, 0..HOLDER_COUNT) * (HELD_BYTES - (6 << 10));
    assert!((3 * ROOM_POOL_BYTES..=4 * ROOM_POOL_BYTES).contains(&held_bytes), "{held_bytes} bytes");
    assert_eq!(count_connected(&harness, HOLDER_COUNT..CLIENT_COUNT), CLIENT_COUNT - HOLDER_COUNT);
    for index in HOLDER_COUNT..CLIENT_COUNT {
        let transcript = harness.read_transcript(index, 0);
        assert!(transcript.iter().all(|line| !line.contains("overloaded")), "{transcript:?}");
    }
}

#[test]
fn small_sets_of_rooms_are_bounded_and_ordinary_listeners_stay() {
    check_room_pool_eviction(|harness, index| join_rooms(harness, index, 39));
}

#[test]
fn small_watches_are_bounded_and_ordinary_listeners_stay() {
    check_room_pool_eviction(|harness, index| {
        harness.watch_query(index, ListQuery::new(&"r".repeat(HELD_BYTES - 384), 0));
    });
}
