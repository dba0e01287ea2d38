//! One test for each rule of live queries. The harness also checks every result at its `seq`.

use std::cell::Cell;
use std::rc::Rc;

use curlew_gateway::GatewayConfig;
use curlew_protocol::frame::ClientFrame;
use curlew_protocol::link::{LinkResponse, UnavailableReason};
use curlew_protocol::watch_link::{ResultChange, Round, WatchResponse};
use curlew_types::limits::MAX_WATCHES_PER_CONNECTION;
use curlew_types::{CallError, Epoch, Payload, SystemCode};
use serde_json::json;

use super::harness::{Harness, create_quiet_config, create_token};
use super::model::ListQuery;
use crate::simulation::START_UNIX_TIME_MS;

const NO_FRAMES: [&str; 0] = [];

/// Returns a harness at record 1, whose client 0 has the results of `queries`, with ids from 1.
fn start_watching(queries: &[(&str, u64)]) -> Harness {
    let mut harness = Harness::new(create_quiet_config(), 1, 2);
    harness.commit(&["a", "b", "c"]);
    for &(room, duration_ms) in queries {
        harness.watch_query(0, ListQuery::new(room, duration_ms));
    }
    let forms: String = (1..=queries.len()).map(|id| format!(" {id}:whole")).collect();
    assert_eq!(harness.read_transcript(0, 20), [format!("results 1{forms}")]);
    harness
}

fn map_rounds(harness: &mut Harness, mut map: impl FnMut(Round) -> Vec<WatchResponse> + 'static) {
    harness.simulation.map_response = Box::new(move |response| match response {
        LinkResponse::Watch(WatchResponse::Round(round)) => {
            map(round).into_iter().map(LinkResponse::Watch).collect()
        }
        response => vec![response],
    });
}

fn count_lines(transcript: &[String], text: &str) -> usize {
    transcript.iter().filter(|line| line.contains(text)).count()
}

#[test]
fn changes_arrive_as_patches_and_other_commits_send_nothing() {
    let mut harness = start_watching(&[("a", 0), ("b", 0)]);
    harness.commit(&["a"]);
    assert_eq!(harness.read_transcript(0, 5), ["results 2 1:patch"]);
    let write_count = harness.simulation.clients[0].write_count;
    harness.write_for_ms(&["c"], 8_000);
    assert_eq!(harness.simulation.clients[0].write_count, write_count);
    harness.unwatch_query(0, 1);
    harness.commit(&["a", "b"]);
    assert_eq!(harness.read_transcript(0, 5), ["results 803 2:patch"]);
    assert_eq!(harness.count_node_watches(), 1);
}

#[test]
fn two_lists_show_a_transaction_in_one_frame_although_one_is_slower() {
    let mut harness = start_watching(&[("a", 0), ("b", 200)]);
    harness.watch_query(1, ListQuery::new("a", 0));
    harness.read_transcript(1, 5);
    harness.commit(&["a", "b"]);
    assert_eq!(harness.read_transcript(1, 5), ["results 2 1:patch"]);
    assert_eq!(harness.read_transcript(0, 150), NO_FRAMES);
    assert_eq!(harness.read_transcript(0, 2_000), ["results 2 1:patch 2:patch"]);
}

#[test]
fn queries_of_different_speeds_stay_live_under_constant_writes_and_new_watches() {
    let mut harness = start_watching(&[("a", 0), ("b", 50), ("c", 200)]);
    for _ in 0..50 {
        harness.watch_query(0, ListQuery::new("a", 0));
        harness.write_for_ms(&["a", "b", "c"], 100);
    }
    let transcript = harness.read_transcript(0, 1_000);
    assert_eq!(count_lines(&transcript, "results"), transcript.len(), "{transcript:?}");
    assert!(transcript.len() >= 18, "{transcript:?}");
    harness.check_all_current();
}

#[test]
fn a_query_over_one_second_behind_drops_out_gets_late_results_and_rejoins() {
    let mut harness = start_watching(&[("a", 0), ("b", 1_500)]);
    harness.write_for_ms(&["a", "b"], 990);
    assert_eq!(harness.read_transcript(0, 0), NO_FRAMES);
    assert_eq!(harness.read_transcript(0, 20), ["behind [2]", "results 100 1:patch"]);
    harness.write_for_ms(&["a", "b"], 5_000);
    let transcript = harness.read_transcript(0, 0);
    assert_eq!(
        [count_lines(&transcript, "1:patch"), count_lines(&transcript, "late"), transcript.len()],
        [500, 2, 502]
    );
    assert_eq!(harness.read_transcript(0, 5_000), ["results 600 2:patch"]);
    harness.check_all_current();
}

#[test]
fn ending_a_slow_watch_releases_the_others() {
    let mut harness = start_watching(&[("a", 0), ("b", 900)]);
    harness.commit(&["a", "b"]);
    assert_eq!(harness.read_transcript(0, 100), NO_FRAMES);
    harness.unwatch_query(0, 2);
    assert_eq!(harness.read_transcript(0, 1), ["results 2 1:patch"]);
}

#[test]
fn a_mutation_is_confirmed_even_if_no_result_changes_and_a_query_is_not() {
    let mut harness = start_watching(&[("a", 0)]);
    harness.simulation.stream_probability = 0.0;
    harness.simulation.call_emit(0, "c");
    assert_eq!(harness.read_transcript(0, 50), ["reply 2"]);
    harness.simulation.stream_probability = 1.0;
    assert_eq!(harness.read_transcript(0, 2), ["results 2"]);
    harness.commit(&["c"]);
    let query =
        ClientFrame::Query { id: 9, name: "readSeq".into(), args: Payload::EMPTY_OBJECT, after: None };
    harness.simulation.send(0, query);
    assert_eq!(harness.read_transcript(0, 50), ["reply 3"]);
}

#[test]
fn mutations_are_confirmed_while_the_rounds_trail_every_reply() {
    let mut harness = start_watching(&[("a", 0)]);
    let mut held_round = None;
    map_rounds(&mut harness, move |round| Vec::from_iter(held_round.replace(WatchResponse::Round(round))));
    harness.simulation.call_emit(0, "c");
    assert_eq!(harness.read_transcript(0, 20), ["reply 2"]);
    for seq in 3..6 {
        harness.simulation.call_emit(0, "c");
        assert_eq!(harness.read_transcript(0, 20), [format!("reply {seq}"), format!("results {}", seq - 1)]);
    }
}

#[test]
fn a_slow_client_gets_only_the_newest_result_as_a_patch_of_what_it_has() {
    let mut harness = start_watching(&[("a", 0)]);
    harness.simulation.set_capacity(0, 10);
    for _ in 0..5 {
        harness.commit(&["a"]);
        harness.run_for_ms(1_000);
        harness.simulation.set_capacity(0, 10);
    }
    harness.simulation.set_capacity(0, usize::MAX);
    assert_eq!(harness.read_transcript(0, 5), ["results 2 1:patch", "results 6 1:patch"]);
}

#[test]
fn a_query_that_throws_stays_watched() {
    let mut harness = start_watching(&[("a", 0)]);
    for expected in [&["results 2 1:error"][..], &[]] {
        harness.simulation.cluster.commit(&["a"], &json!("throw"));
        assert_eq!(harness.read_transcript(0, 5), expected);
    }
    harness.commit(&["a"]);
    assert_eq!(harness.read_transcript(0, 5), ["results 4 1:whole"]);
}

#[test]
fn a_shared_query_that_starts_to_read_the_caller_gives_each_its_own_result() {
    let mut harness = start_watching(&[("a", 0)]);
    harness.watch_query(1, ListQuery::new("a", 0));
    harness.run_for_ms(5);
    harness.simulation.cluster.commit(&["a"], &json!("personal"));
    harness.run_for_ms(5);
    harness.check_all_current();
    assert_ne!(harness.clients[0].watches[&1].value, harness.clients[1].watches[&1].value);
}

#[test]
fn a_result_that_depends_on_the_time_changes_at_one_seq() {
    let mut harness = start_watching(&[("a", 0)]);
    let mut first_round = None;
    map_rounds(&mut harness, move |round| {
        let mut repeated = first_round.get_or_insert(round.clone()).clone();
        repeated.updates[0].result =
            ResultChange::Whole(Ok(Payload::from_value(&round.cursor.position.seq).unwrap()));
        vec![WatchResponse::Round(repeated)]
    });
    for _ in 0..2 {
        harness.commit(&["a"]);
        assert_eq!(harness.simulation.read_transcript(0, 5), ["results 2"]);
    }
}

#[test]
fn watches_move_to_another_node_without_a_whole_result() {
    let mut harness = start_watching(&[("a", 0), ("b", 0)]);
    harness.simulation.cluster.nodes[0].is_down = true;
    harness.commit(&["a"]);
    assert_eq!(harness.read_transcript(0, 2_000), ["results 2 1:patch"]);
    assert_eq!(harness.count_node_watches(), 2);
}

#[test]
fn all_watches_are_behind_while_no_node_is_current() {
    let mut harness = start_watching(&[("a", 0), ("b", 0)]);
    for (unavailable, expected) in
        [(Some(UnavailableReason::CatchingUp), "behind [1, 2]"), (None, "results 1 1:same 2:same")]
    {
        harness.simulation.cluster.nodes.iter_mut().for_each(|node| node.unavailable = unavailable);
        assert_eq!(harness.read_transcript(0, 1_200), [expected]);
    }
}

#[test]
fn all_watches_are_behind_while_the_rounds_trail_the_event_stream() {
    let mut harness = start_watching(&[("a", 0)]);
    let (is_held, mut held_rounds) = (Rc::new(Cell::new(true)), Vec::new());
    let is_still_held = Rc::clone(&is_held);
    map_rounds(&mut harness, move |round| {
        held_rounds.push(WatchResponse::Round(round));
        if is_still_held.get() { Vec::new() } else { std::mem::take(&mut held_rounds) }
    });
    harness.commit(&["a"]);
    assert_eq!(harness.read_transcript(0, 1_400), ["behind [1]"]);
    is_held.set(false);
    harness.commit(&["c"]);
    assert_eq!(harness.read_transcript(0, 5), ["results 3 1:patch"]);
}

/// Replaces the node's next `refusal_count` bindings with refusals.
fn refuse_bindings(harness: &mut Harness, refusal_count: usize, code: SystemCode) {
    let mut refusals = 0..refusal_count;
    map_rounds(harness, move |mut round| {
        let refused = round.bindings.extract_if(.., |_| refusals.next().is_some());
        let watches = refused.map(|binding| binding.watch).collect();
        vec![
            WatchResponse::Ended { watches, error: CallError::system(code, "refused") },
            WatchResponse::Round(round),
        ]
    });
}

#[test]
fn a_temporary_refusal_is_retried_a_limited_number_of_times() {
    for (refusal_count, expected) in [(3, "results 1 2:whole"), (100, "unwatched 2 unavailable")] {
        let mut harness = start_watching(&[("a", 0)]);
        refuse_bindings(&mut harness, refusal_count, SystemCode::Unavailable);
        harness.watch_query(0, ListQuery::new("b", 0));
        assert_eq!(harness.read_transcript(0, 10_000), [expected]);
    }
}

#[test]
fn a_spent_budget_of_the_node_refuses_a_new_watch_and_only_delays_a_restarted_one() {
    for (code, expected) in [
        (SystemCode::Overloaded, "unwatched 2 overloaded"),
        (SystemCode::LimitExceeded, "unwatched 2 limit_exceeded"),
    ] {
        let mut harness = start_watching(&[("a", 0)]);
        refuse_bindings(&mut harness, 2, code);
        harness.watch_query(0, ListQuery::new("b", 0));
        assert_eq!(harness.read_transcript(0, 5), [expected]);
        harness.simulation.send(0, ClientFrame::Authenticate { token: create_token("user0", &[]) });
        assert_eq!(harness.read_transcript(0, 20), ["authenticated"]);
        harness.commit(&["a"]);
        assert_eq!(harness.read_transcript(0, 100), ["results 2 1:patch"]);
    }
}

#[test]
fn a_watch_that_no_node_answers_fails_after_the_request_timeout() {
    let mut harness = start_watching(&[("a", 0)]);
    map_rounds(&mut harness, |_| Vec::new());
    harness.watch_query(0, ListQuery::new("b", 0));
    assert_eq!(harness.read_transcript(0, 10_000), NO_FRAMES);
    assert_eq!(harness.read_transcript(0, 2_000), ["unwatched 2 unavailable"]);
    assert_eq!(harness.count_node_watches(), 1);
}

#[test]
fn a_node_that_has_lost_a_watched_record_ends_the_connection() {
    let mut harness = start_watching(&[("a", 0)]);
    map_rounds(&mut harness, |mut round| {
        round.bindings.iter_mut().for_each(|binding| binding.since.position.seq.0 -= 1);
        vec![WatchResponse::Round(round)]
    });
    harness.simulation.cluster.nodes[0].is_down = true;
    assert_eq!(harness.read_transcript(0, 500), ["unavailable epoch_changed"]);
}

#[test]
fn an_invalid_patch_of_a_node_ends_only_its_watch() {
    let mut harness = start_watching(&[("a", 0), ("b", 0)]);
    map_rounds(&mut harness, |mut round| {
        round
            .updates
            .iter_mut()
            .take(1)
            .for_each(|update| update.result = ResultChange::Patch(Payload::NULL));
        vec![WatchResponse::Round(round)]
    });
    harness.commit(&["a", "b"]);
    assert_eq!(harness.read_transcript(0, 5), ["unwatched 1 unavailable", "results 2 2:patch"]);
}

#[test]
fn withdrawn_access_ends_only_that_callers_watch() {
    let mut harness = start_watching(&[("a", 0)]);
    for index in 0..2 {
        harness.watch_query(index, ListQuery { is_guarded: true, ..ListQuery::new("b", 0) });
        harness.read_transcript(index, 5);
    }
    harness.simulation.cluster.commit(&["a", "b", "bans"], &json!("user0"));
    assert_eq!(harness.read_transcript(0, 5), ["unwatched 2 access_denied", "results 2 1:patch"]);
    assert_eq!(harness.read_transcript(1, 0), ["results 2 1:patch"]);
}

#[test]
fn a_new_token_keeps_the_watches_that_it_may_have() {
    let mut harness = start_watching(&[("a", 0), ("private", 0)]);
    harness.simulation.send(0, ClientFrame::Authenticate { token: create_token("user0", &["member"]) });
    assert_eq!(harness.read_transcript(0, 2_000), ["authenticated"]);
    harness.simulation.send(0, ClientFrame::Authenticate { token: create_token("user0", &[]) });
    let mut transcript = harness.read_transcript(0, 20);
    transcript.sort();
    assert_eq!(transcript, ["authenticated", "unwatched 2 access_denied"]);
    harness.commit(&["a", "private"]);
    assert_eq!(harness.read_transcript(0, 5), ["results 2 1:patch"]);
    assert_eq!(harness.count_node_watches(), 1);
}

#[test]
fn a_watch_that_ends_with_a_revocation_does_not_overtake_the_last_events() {
    for (is_stream_delivered, expected) in
        [(true, &["b 2", "closed token_revoked"][..]), (false, &["closed token_revoked"])]
    {
        let mut harness = start_watching(&[("a", 0)]);
        harness.simulation.join(0, &["b"]);
        assert_eq!(harness.simulation.read_transcript(0, 20), ["joined 1"]);
        let (is_released, mut held_responses) = (Rc::new(Cell::new(false)), Vec::new());
        let is_open = Rc::clone(&is_released);
        harness.simulation.map_response = Box::new(move |response| match response {
            response if is_open.get() => held_responses.drain(..).chain([response]).collect(),
            LinkResponse::Events { .. } | LinkResponse::Revoked(_) => {
                held_responses.push(response);
                Vec::new()
            }
            response => vec![response],
        });
        harness.commit(&["b"]);
        harness.simulation.run_for_ms(10);
        harness.simulation.cluster.revoke_subject("user0", START_UNIX_TIME_MS + 1);
        harness.simulation.run_for_ms(20);
        assert_eq!(harness.count_node_watches(), 0);
        harness.commit(&["b"]);
        is_released.set(is_stream_delivered);
        assert_eq!(
            harness.simulation.read_transcript(0, if is_stream_delivered { 200 } else { 1_000 }),
            expected
        );
    }
}

#[test]
fn watches_end_with_their_connection() {
    let check_ending = |end_connection: fn(&mut Harness), expected: &str| {
        let mut harness = start_watching(&[("a", 0)]);
        end_connection(&mut harness);
        harness.commit(&["a"]);
        assert_eq!(harness.read_transcript(0, 500), [expected]);
        assert_eq!(harness.count_node_watches(), 0);
    };
    check_ending(
        |harness| harness.simulation.cluster.revoke_subject("user0", START_UNIX_TIME_MS + 1),
        "closed token_revoked",
    );
    check_ending(|harness| harness.run_for_ms(600_000), "closed token_expired");
    check_ending(|harness| harness.simulation.cluster.epoch = Epoch(2), "unavailable epoch_changed");
    check_ending(
        |harness| {
            harness.simulation.core.begin_drain(harness.simulation.now);
            harness.run_for_ms(100);
        },
        "unavailable shutting_down",
    );
    check_ending(
        |harness| {
            harness.simulation.clients[0].last_id = 0;
            harness.watch_query(0, ListQuery::new("b", 0));
        },
        "closed malformed_request",
    );
}

#[test]
fn watches_past_the_connections_limit_or_the_callers_share_are_refused() {
    let mut harness = start_watching(&[("a", 0)]);
    for _ in 1..MAX_WATCHES_PER_CONNECTION {
        harness.watch_query(0, ListQuery::new("a", 0));
    }
    harness.read_transcript(0, 30);
    harness.check_all_current();
    harness.watch_query(0, ListQuery::new("a", 0));
    harness.unwatch_query(0, 1);
    harness.watch_query(0, ListQuery::new("a", 0));
    assert_eq!(harness.read_transcript(0, 5), ["unwatched 4097 request_too_large", "results 1 4098:whole"]);

    let mut harness = Harness::new(GatewayConfig { room_pool_bytes: 100_000, ..create_quiet_config() }, 1, 2);
    for _ in 0..3 {
        harness.watch_query(0, ListQuery::new(&"r".repeat(40_000), 0));
    }
    harness.watch_query(1, ListQuery::new("a", 0));
    assert_eq!(harness.read_transcript(0, 5), ["unwatched 3 overloaded", "results 0 1:whole 2:whole"]);
    assert_eq!(harness.read_transcript(1, 0), ["results 0 1:whole"]);
}

#[test]
fn watches_whose_results_outgrow_the_connections_limit_end_before_the_others_advance() {
    let mut harness = start_watching(&[("a", 0); 6]);
    harness.simulation.cluster.commit(&["a"], &json!("x".repeat(7 << 20)));
    let expected = [
        "unwatched 5 limit_exceeded",
        "unwatched 6 limit_exceeded",
        "results 2 1:patch 2:patch 3:patch 4:patch",
    ];
    assert_eq!(harness.read_transcript(0, 5), expected);
}

#[test]
fn past_the_budget_of_results_patch_bases_are_dropped_and_then_the_largest_watch_ends() {
    let mut harness =
        Harness::new(GatewayConfig { watch_result_bytes: 100_000, ..create_quiet_config() }, 1, 1);
    harness.watch_query(0, ListQuery::new("a", 0));
    harness.watch_query(0, ListQuery::new("b", 0));
    harness.read_transcript(0, 5);
    for expected in ["results 1 2:whole", "results 2 2:patch", "results 3 2:whole", "unwatched 2 overloaded"]
    {
        harness.simulation.cluster.commit(&["b"], &json!("x".repeat(20_000)));
        assert_eq!(harness.read_transcript(0, 5), [expected]);
    }
    harness.commit(&["a"]);
    assert_eq!(harness.read_transcript(0, 5), ["results 5 1:whole"]);
}

#[test]
fn past_the_budget_of_results_only_the_largest_settled_watches_end() {
    let mut harness =
        Harness::new(GatewayConfig { watch_result_bytes: 100_000, ..create_quiet_config() }, 1, 2);
    harness.watch_query(1, ListQuery::new("a", 0));
    for (room, size_bytes) in [("b", 40_000), ("c", 35_000), ("d", 30_000)] {
        harness.simulation.cluster.commit(&[room], &json!("x".repeat(size_bytes)));
        harness.watch_query(0, ListQuery::new(room, 0));
        harness.run_for_ms(5);
    }
    assert_eq!(harness.clients[0].watches.keys().collect::<Vec<_>>(), [&2, &3]);
    assert_eq!(harness.clients[1].watches.len(), 1);
}

#[test]
fn a_result_that_has_shrunk_no_longer_counts_for_its_old_size() {
    let rooms = ["a", "b", "c", "d", "e"];
    let mut harness = Harness::new(create_quiet_config(), 1, 2);
    for room in rooms {
        harness.watch_query(1, ListQuery::new(room, 0));
        for data in [json!("x".repeat(7 << 20)), json!("throw")] {
            harness.simulation.cluster.commit(&[room], &data);
            harness.run_for_ms(5);
        }
    }
    assert_eq!(harness.clients[1].watches.len(), rooms.len());
    harness.check_all_current();
}

#[test]
fn large_first_results_wait_for_the_outboxes_instead_of_overfilling_them() {
    const CLIENT_COUNT: usize = 20;
    let mut harness =
        Harness::new(GatewayConfig { queue_bytes: 1 << 20, ..create_quiet_config() }, 1, CLIENT_COUNT);
    harness.simulation.cluster.commit(&["a"], &json!("x".repeat(200_000)));
    for index in 0..CLIENT_COUNT {
        harness.watch_query(index, ListQuery::new("a", 0));
    }
    for _ in 0..200 {
        (0..CLIENT_COUNT).for_each(|index| harness.simulation.set_capacity(index, 20_000));
        harness.run_for_ms(10);
    }
    harness.check_all_current();
}

#[test]
fn the_watchers_of_a_hot_query_are_paced_and_another_watcher_is_not() {
    const CLIENT_COUNT: usize = 300;
    let mut harness =
        Harness::new(GatewayConfig { paced_writes_per_s: 100, ..create_quiet_config() }, 1, CLIENT_COUNT);
    for index in 0..CLIENT_COUNT {
        harness.watch_query(index, ListQuery::new(if index == 0 { "b" } else { "a" }, 0));
    }
    harness.run_for_ms(10);
    harness.write_for_ms(&["a", "b"], 1_000);
    assert_eq!(harness.read_transcript(0, 100).len(), 101);
    let frame_count = harness.read_transcript(1, 0).len();
    assert!((10..16).contains(&frame_count), "{frame_count} frames");
    harness.check_all_current();
}
