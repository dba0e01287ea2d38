//! Connections whose output is more than their sockets take: the order of its kinds, `behind`, and the pools.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use curlew_gateway::GatewayConfig;
use curlew_protocol::frame::{ClientFrame, JoinQuery, ServerFrame};
use curlew_protocol::link::LinkResponse;
use curlew_types::{Payload, Seq};
use rand::distr::{Alphanumeric, SampleString};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::model::to_payload;
use crate::watches::harness::{Harness, create_quiet_config, create_token};
use crate::watches::model::ListQuery;

const POOL_BYTES: usize = 2 << 20;
const STEP_MS: u64 = 10;

/// Returns a string that has no block in common with that of another `seed`, or with itself.
fn create_text(seed: u64, size_bytes: usize) -> Value {
    json!(Alphanumeric.sample_string(&mut ChaCha8Rng::seed_from_u64(seed), size_bytes))
}

fn start_harness(client_count: usize) -> Harness {
    Harness::new(GatewayConfig { queue_bytes: POOL_BYTES, ..create_quiet_config() }, 1, client_count)
}

/// Gives every later call a distinct result of `size_bytes`.
fn set_result_size(harness: &mut Harness, size_bytes: usize) {
    harness.simulation.map_response = Box::new(move |mut response| {
        if let LinkResponse::Reply { id, result, .. } = &mut response {
            *result = Ok(to_payload(create_text(*id, size_bytes)));
        }
        vec![response]
    });
}

fn send_query(harness: &mut Harness, index: usize) {
    harness.simulation.clients[index].last_id += 1;
    let (id, args) = (harness.simulation.clients[index].last_id, Payload::EMPTY_OBJECT);
    harness.simulation.send(index, ClientFrame::Query { id, name: "readSeq".into(), args, after: None });
}

/// Lets each of the clients `indexes` read `bytes_per_step` for `duration_ms`. Their frames stay in the simulation.
fn read_slowly(harness: &mut Harness, indexes: Range<usize>, bytes_per_step: usize, duration_ms: u64) {
    for _ in 0..duration_ms / STEP_MS {
        indexes.clone().for_each(|index| harness.simulation.set_capacity(index, bytes_per_step));
        harness.simulation.run_for_ms(STEP_MS);
    }
}

fn count_connected(harness: &Harness, indexes: Range<usize>) -> usize {
    harness.simulation.clients[indexes].iter().filter(|client| client.connection.is_some()).count()
}

fn list_behind_flags(harness: &Harness, index: usize) -> Vec<bool> {
    let get_flag = |frame: &ServerFrame| match frame {
        ServerFrame::Heartbeat { behind, .. } => Some(*behind),
        _ => None,
    };
    harness.simulation.clients[index].frames.iter().filter_map(get_flag).collect()
}

/// The client keeps its link full of replies, while it listens to one room and watches another.
fn check_stream_under_replies(seed: u64) {
    const MAX_UNREPORTED_AGE: Duration = Duration::from_millis(1_500);
    const MAX_AGE: Duration = Duration::from_secs(4);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    // Without a room buffer, every event comes from the history.
    let room_buffer_bytes = if seed.is_multiple_of(3) { 0 } else { 1 << 20 };
    let mut harness = Harness::new(GatewayConfig { room_buffer_bytes, ..create_quiet_config() }, seed, 2);
    let (index, reply_bytes) = (rng.random_range(0..2), rng.random_range(5_000..100_000));
    harness.simulation.clients[index].features.progress = rng.random();
    harness.reconnect(index);
    harness.simulation.join(index, &["a"]);
    harness.watch_query(index, ListQuery::new("b", 0));
    harness.run_for_ms(50);
    set_result_size(&mut harness, reply_bytes);
    let bytes_per_step = rng.random_range(4_000..8_000);
    // Half a second of replies is in flight.
    (0..4 + 50 * bytes_per_step / reply_bytes).for_each(|_| send_query(&mut harness, index));

    let (mut commit_times, mut ping_times, mut seqs) = (Vec::new(), Vec::new(), [Seq(0); 2]);
    let mut current_heartbeat_count = 0;
    for step in 0..1_000 {
        let now = harness.simulation.now;
        if rng.random_bool(0.1) {
            harness.simulation.cluster.commit(&["a", "b"], &create_text(step, rng.random_range(0..3_000)));
            commit_times.push(now);
        }
        if rng.random_bool(0.05) {
            harness.simulation.send(index, ClientFrame::Ping { id: Some(ping_times.len() as u64) });
            ping_times.push(now);
        }
        if step == 300 {
            harness.simulation.join(index, &["c"]);
        }
        read_slowly(&mut harness, index..index + 1, bytes_per_step, STEP_MS);
        let measure_age = |seqs: [Seq; 2], time: Duration| {
            let missing_at = commit_times.get(seqs[0].min(seqs[1]).0 as usize);
            missing_at.map_or(Duration::ZERO, |&missing_at| time.saturating_sub(missing_at))
        };
        for frame in harness.simulation.clients[index].frames.clone() {
            match frame {
                ServerFrame::Reply { .. } => send_query(&mut harness, index),
                ServerFrame::Events { items, .. } => seqs[0] = items[0].0,
                ServerFrame::Results { seq, .. } => seqs[1] = seq,
                ServerFrame::Heartbeat { ping_id: Some(ping_id), behind: false, .. } => {
                    let age = measure_age(seqs, ping_times[ping_id as usize]);
                    assert!(age <= MAX_UNREPORTED_AGE, "seed {seed}: not behind at {seqs:?}, {age:?} late");
                    current_heartbeat_count += 1;
                }
                _ => {}
            }
        }
        assert!(
            measure_age(seqs, now) <= MAX_AGE,
            "seed {seed}: replies overtake the records after {seqs:?}"
        );
        harness.run_for_ms(0);
    }
    assert!(harness.simulation.clients[index].rooms.contains("c"), "seed {seed}: the join has not finished");
    assert!(room_buffer_bytes == 0 || current_heartbeat_count > 0, "seed {seed}: always behind");
}

#[test]
fn replies_that_fill_a_connection_neither_stop_its_events_and_results_nor_hide_their_age() {
    (1..=12).for_each(check_stream_under_replies);
}

#[test]
fn each_heartbeat_of_a_blocked_connection_reports_the_age_of_its_events_or_results() {
    for room_count in [0, 1, 40] {
        let mut harness = start_harness(1);
        let rooms: Vec<_> = (0..room_count).map(|number| format!("a{number}")).collect();
        let mut rooms: Vec<_> = rooms.iter().map(String::as_str).collect();
        if rooms.is_empty() {
            harness.watch_query(0, ListQuery::new("b", 0));
            rooms.push("b");
        } else {
            harness.simulation.join(0, &rooms);
        }
        harness.run_for_ms(20);
        harness.simulation.set_capacity(0, 0);
        for _ in 0..3 {
            harness.simulation.send(0, ClientFrame::Ping { id: None });
            harness.simulation.run_for_ms(5);
            harness.commit(&rooms);
            harness.simulation.run_for_ms(700);
        }
        read_slowly(&mut harness, 0..1, usize::MAX, 50);
        harness.simulation.send(0, ClientFrame::Ping { id: None });
        harness.simulation.run_for_ms(5);
        assert_eq!(list_behind_flags(&harness, 0), [false, false, true, false], "{room_count} rooms");
    }
}

#[test]
fn events_that_fill_a_connection_do_not_stop_its_results() {
    let mut harness = start_harness(1);
    harness.simulation.join(0, &["a"]);
    harness.watch_query(0, ListQuery::new("b", 0));
    harness.run_for_ms(20);
    for step in 0..50 {
        harness.simulation.cluster.commit(&[if step == 10 { "b" } else { "a" }], &create_text(step, 5_000));
        read_slowly(&mut harness, 0..1, 1_000, STEP_MS);
    }
    harness.run_for_ms(0);
    harness.check_all_current();
}

#[test]
fn listeners_and_watchers_share_output_that_is_many_times_the_pool_in_copies() {
    const CLIENT_COUNT: usize = 40;
    for is_watched in [false, true] {
        let mut harness = start_harness(CLIENT_COUNT);
        for index in 0..CLIENT_COUNT {
            harness.simulation.clients[index].features.progress = index % 4 < 2;
            harness.reconnect(index);
            // The frames of watches whose ids differ in length start differently.
            harness.simulation.clients[index].last_id = 10u64.pow(index as u32 % 5);
            if is_watched {
                harness.watch_query(index, ListQuery::new("a", 0));
            } else {
                harness.simulation.join(index, &["a"]);
            }
        }
        harness.run_for_ms(20);
        harness.simulation.cluster.commit(&["a"], &create_text(0, 200_000));
        // That is the time for one copy, so no client can have waited for another.
        read_slowly(&mut harness, 0..CLIENT_COUNT, 10_000, 230);
        let has_record =
            |frame: &ServerFrame| matches!(frame, ServerFrame::Events { .. } | ServerFrame::Results { .. });
        assert!(harness.simulation.clients.iter().all(|client| client.frames.iter().any(has_record)));
        harness.run_for_ms(0);
        harness.check_all_current();
    }
}

#[test]
fn distinct_large_events_pages_and_results_take_turns_in_the_pool() {
    const CLIENT_COUNT: usize = 24;
    for (is_watched, room_buffer_bytes) in [(true, 0), (false, 0), (false, 1 << 30)] {
        let config = GatewayConfig { queue_bytes: POOL_BYTES, room_buffer_bytes, ..create_quiet_config() };
        let mut harness = Harness::new(config, 1, CLIENT_COUNT);
        for index in 0..CLIENT_COUNT {
            if is_watched {
                harness.watch_query(index, ListQuery::new(&format!("a{index}"), 0));
            } else {
                harness.simulation.join(index, &[&format!("a{index}")]);
            }
        }
        harness.run_for_ms(20);
        for index in 0..CLIENT_COUNT {
            harness.simulation.cluster.commit(&[&format!("a{index}")], &create_text(index as u64, 300_000));
        }
        let count_served = |harness: &Harness| {
            let has_record = |frame: &ServerFrame| {
                matches!(frame, ServerFrame::Events { .. } | ServerFrame::Results { .. })
            };
            harness.simulation.clients.iter().filter(|client| client.frames.iter().any(has_record)).count()
        };
        read_slowly(&mut harness, 0..CLIENT_COUNT, 10_000, 330);
        assert!((1..=POOL_BYTES / 300_000).contains(&count_served(&harness)), "{}", count_served(&harness));
        read_slowly(&mut harness, 0..CLIENT_COUNT, 10_000, 2_000);
        assert_eq!([count_served(&harness), count_connected(&harness, 0..CLIENT_COUNT)], [CLIENT_COUNT; 2]);
        harness.run_for_ms(0);
        harness.check_all_current();
    }
}

#[test]
fn results_that_exceed_the_pool_together_only_as_json_arrive_in_turn() {
    let mut harness = start_harness(1);
    for room in ["a", "b", "c", "d"] {
        let text = create_text(room.as_bytes()[0].into(), 150_000);
        let escaped: String = text.as_str().unwrap().bytes().map(|byte| char::from(14 + byte % 16)).collect();
        harness.simulation.cluster.commit(&[room], &json!(escaped));
        harness.watch_query(0, ListQuery::new(room, 0));
    }
    read_slowly(&mut harness, 0..1, 50_000, 1_500);
    harness.run_for_ms(0);
    assert_eq!(count_connected(&harness, 0..1), 1);
    harness.check_all_current();
}

/// Fills the pool with the replies of clients `1..client_count`, which read a few bytes in each step.
fn fill_pool(client_count: usize, subject: Option<&str>) -> Harness {
    let mut harness = start_harness(client_count);
    set_result_size(&mut harness, 60_000);
    for index in 1..client_count {
        if let Some(subject) = subject {
            harness.simulation.reconnect(index, Some(create_token(subject, &[])));
        }
        (0..60 / (client_count - 1)).for_each(|_| send_query(&mut harness, index));
    }
    read_slowly(&mut harness, 1..client_count, 10, 200);
    assert_eq!(count_connected(&harness, 0..client_count), client_count);
    harness
}

#[test]
fn queries_past_the_pool_are_refused_and_smaller_replies_still_pass() {
    for client_count in [2, 31] {
        let mut harness = fill_pool(client_count, None);
        set_result_size(&mut harness, 17_000);
        send_query(&mut harness, 0);
        assert_eq!(harness.simulation.read_transcript(0, 5), ["result 0"]);
        read_slowly(&mut harness, 1..client_count, usize::MAX, 50);
        let clients = harness.simulation.clients[1..].iter_mut();
        let lines: Vec<_> = clients.flat_map(|client| client.take_transcript()).collect();
        let result_count = lines.iter().filter(|line| *line == "result 0").count();
        assert!((POOL_BYTES / 2..POOL_BYTES).contains(&(result_count * 60_000)), "{result_count} results");
        assert_eq!(lines.iter().filter(|line| *line == "error overloaded").count(), 60 - result_count);
    }
}

#[test]
fn mutation_results_past_the_pool_close_their_connection_after_the_earlier_ones() {
    let mut harness = start_harness(1);
    set_result_size(&mut harness, 300_000);
    harness.simulation.set_capacity(0, 0);
    (0..20).for_each(|_| harness.simulation.call_emit(0, "a"));
    harness.simulation.run_for_ms(100);
    read_slowly(&mut harness, 0..1, usize::MAX, 50);
    let expected = (1..=POOL_BYTES / 300_000).map(|seq| format!("result {seq}"));
    let expected: Vec<_> = expected.chain(["unavailable overloaded".to_owned()]).collect();
    assert_eq!(harness.simulation.clients[0].take_transcript(), expected);
}

#[test]
fn a_full_pool_resets_the_stalled_connections_or_the_caller_that_holds_it() {
    for subject in [None, Some("holder")] {
        let mut harness = fill_pool(31, subject);
        // The one caller's connections keep reading. Of the many callers, only the last 20 do.
        let readers = if subject.is_some() { 1..31 } else { 11..31 };
        read_slowly(&mut harness, readers.clone(), 10, 1_000);
        set_result_size(&mut harness, 200_000);
        for expected in ["error overloaded", "result 0"] {
            send_query(&mut harness, 0);
            read_slowly(&mut harness, readers.clone(), 10, 100);
            assert_eq!(harness.simulation.clients[0].take_transcript(), [expected]);
        }
        assert!((25..30).contains(&count_connected(&harness, 1..31)));
        assert!(subject.is_some() || count_connected(&harness, readers) == 20);
    }
}

#[test]
fn a_result_that_lacks_capacity_is_behind_and_ends_in_time_while_the_other_watches_advance() {
    let mut harness = fill_pool(31, None);
    let ids = ["a", "b"].map(|room| harness.watch_query(0, ListQuery::new(room, 0)));
    read_slowly(&mut harness, 1..31, 10, 20);
    harness.read_transcript(0, 0);
    harness.simulation.cluster.commit(&["b"], &create_text(0, 400_000));
    harness.watch_query(0, ListQuery::new("b", 0));
    harness.commit(&["a"]);
    read_slowly(&mut harness, 1..31, 10, 1_500);
    harness.simulation.send(0, ClientFrame::Ping { id: None });
    read_slowly(&mut harness, 1..31, 10, 20);
    assert_eq!(list_behind_flags(&harness, 0), [true]);
    assert_eq!(
        harness.read_transcript(0, 0),
        [format!("behind [{}]", ids[1]), "results 2 1:whole".to_owned()]
    );
    read_slowly(&mut harness, 1..31, 10, 9_700);
    let expected = ["unwatched 2 unavailable", "unwatched 3 unavailable"].map(String::from);
    assert_eq!(BTreeSet::from_iter(harness.read_transcript(0, 0)), expected.into());
    harness.check_all_current();
}

#[test]
fn a_shard_uses_the_part_of_the_pool_that_the_others_leave_and_always_has_its_own() {
    let config = GatewayConfig { queue_bytes: POOL_BYTES, shard_count: 4, ..create_quiet_config() };
    let count_results = |harness: &mut Harness| {
        read_slowly(harness, 0..1, usize::MAX, 50);
        harness.simulation.clients[0].take_transcript().iter().filter(|line| *line == "result 0").count()
    };
    let mut shards = [1, 2, 3].map(|seed| {
        let mut harness = Harness::new(config.clone(), seed, 1);
        set_result_size(&mut harness, 100_000);
        (0..30).for_each(|_| send_query(&mut harness, 0));
        read_slowly(&mut harness, 0..1, 10, 100);
        harness
    });
    assert_eq!(shards.each_mut().map(count_results), [15, 4, 3]);
}

#[test]
fn one_callers_unanswered_calls_leave_a_part_of_the_request_pool_to_the_others() {
    let mut harness = start_harness(2);
    for _ in 0..2 {
        harness.simulation.cluster.nodes.iter_mut().for_each(|node| node.is_busy = true);
        for id in 0..100 {
            let args = to_payload(json!({ "text": "x".repeat(50_000) }));
            harness.simulation.send(0, ClientFrame::Query { id, name: "readSeq".into(), args, after: None });
        }
        send_query(&mut harness, 1);
        let refusals = harness.simulation.read_transcript(0, 5);
        assert!(refusals.iter().all(|line| line == "error overloaded"));
        let admitted_count = 100 - refusals.len();
        assert!(
            (POOL_BYTES / 2..POOL_BYTES / 8 * 7).contains(&(admitted_count * 50_000)),
            "{admitted_count} calls"
        );
        harness.simulation.cluster.nodes.iter_mut().for_each(|node| node.is_busy = false);
        assert_eq!(harness.simulation.read_transcript(1, 50), ["result 0"]);
        assert_eq!(harness.simulation.read_transcript(0, 0), vec!["result 0"; admitted_count]);
    }
}

#[test]
fn one_callers_unanswered_joins_leave_a_part_of_the_request_pool_to_the_others() {
    const CLIENT_COUNT: usize = 60;
    let mut harness = start_harness(CLIENT_COUNT);
    (1..CLIENT_COUNT)
        .for_each(|index| harness.simulation.reconnect(index, Some(create_token("holder", &[]))));
    harness.run_for_ms(20);
    let mut admitted_counts = Vec::new();
    for _ in 0..2 {
        harness.simulation.cluster.nodes.iter_mut().for_each(|node| node.is_busy = true);
        for index in 1..CLIENT_COUNT {
            let query =
                JoinQuery { name: "readSeq".into(), args: to_payload(json!({ "text": "x".repeat(50_000) })) };
            let rooms = vec!["a".into()];
            let id = harness.simulation.register_join(index, &rooms);
            let frame = ClientFrame::Join { id, rooms, query: Some(query), after: None };
            harness.simulation.send(index, frame);
        }
        send_query(&mut harness, 0);
        harness.simulation.run_for_ms(5);
        harness.simulation.cluster.nodes.iter_mut().for_each(|node| node.is_busy = false);
        assert_eq!(harness.simulation.read_transcript(0, 50), ["result 0"]);
        let lines = harness.simulation.clients[1..].iter_mut().flat_map(|client| client.take_transcript());
        admitted_counts.push(lines.filter(|line| line.starts_with("joined")).count());
    }
    assert!(admitted_counts[0] * 50_000 > POOL_BYTES / 2, "{admitted_counts:?} joins");
    assert_eq!(admitted_counts[0], admitted_counts[1]);
}
