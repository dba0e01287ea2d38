//! Live queries under constant writes, with slow queries, slow links and full budgets.

use curlew_protocol::watch_link::{ResultChange, WatchRequest};
use curlew_types::limits::MAX_WATCHES_PER_SUBJECT;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::node::{LINK, Node};
use super::{APPLICATION, put_job, put_job_and_wait, start_node};
use crate::{LinkId, RouterInput, WatchCounts};

/// Moves a job between the owners `open` and `taken`, once in each millisecond.
fn move_job_for(node: &mut Node, duration_ms: usize) {
    for step in 0..duration_ms {
        put_job(node, 1, ["open", "taken", "taken"][step % 3], 0);
        node.run_for(1);
    }
}

#[test]
fn queries_of_any_speeds_keep_a_common_cursor_at_which_a_job_is_in_one_list() {
    let mut node = start_node();
    put_job(&mut node, 1, "open", 0);
    let watches = [("open", 0), ("taken", 9), ("open", 23), ("taken", 70)].map(|(owner, duration_ms)| {
        node.watch("ann", "list", json!({ "owner": owner, "durationMs": duration_ms }))
    });
    move_job_for(&mut node, 500);
    for _ in 0..40 {
        move_job_for(&mut node, 37);
        for (watch_count, max_lag_ms) in [(1, 10), (2, 100), (3, 150), (4, 300)] {
            let (gateway, group) = (node.get_gateway(), &watches[..watch_count]);
            let seq = gateway.find_common_seq(group).unwrap();
            let lag_ms = node.get_version().seq().0 - seq.0;
            assert!(lag_ms <= max_lag_ms, "{watch_count} watches are {lag_ms} ms behind");
            assert!(
                group
                    .windows(2)
                    .all(|pair| gateway.find_result(pair[0], seq) != gateway.find_result(pair[1], seq))
            );
        }
    }
}

#[test]
fn an_idle_node_starts_a_round_at_once_and_a_busy_one_every_8_ms() {
    let mut node = start_node();
    let watch = node.watch("ann", "count", json!({}));
    for id in 1..20 {
        put_job(&mut node, id, "open", 0);
        node.run_for(1);
        assert_eq!(node.get_result(watch), json!(id));
    }
    let old_round_count = node.get_gateway().round_seqs.len();
    for _ in 0..800 {
        (0..5).for_each(|id| put_job(&mut node, id, "open", 0));
        node.run_for(1);
    }
    assert!((95..110).contains(&(node.get_gateway().round_seqs.len() - old_round_count)));
}

#[test]
fn fast_queries_keep_a_common_cursor_between_frequent_rounds() {
    for durations_ms in [[0, 2, 3], [4, 4, 4], [0, 5, 6]] {
        let mut node = start_node();
        let watches = std::array::from_fn::<_, 3, _>(|index| {
            move_job_for(&mut node, 3);
            node.start_watch(
                LINK,
                "ann",
                "list",
                json!({ "owner": "open", "limit": 1 + index, "durationMs": durations_ms[index] }),
            )
        });
        for _ in 0..20 {
            move_job_for(&mut node, 29);
            assert!(
                node.get_version().seq().0 - node.get_gateway().find_common_seq(&watches).unwrap().0 <= 30
            );
        }
    }
}

#[test]
fn slow_queries_lag_and_delay_no_other_query() {
    let mut node = start_node();
    let slow_watches = Vec::from_iter((1..=6).map(|limit| {
        node.start_watch(LINK, "ann", "list", json!({ "owner": "open", "limit": limit, "durationMs": 400 }))
    }));
    let fast_watch = node.start_watch(LINK, "bob", "list", json!({ "owner": "open" }));
    for _ in 0..100 {
        move_job_for(&mut node, 40);
        assert!(
            node.get_version().seq().0 - node.get_gateway().find_common_seq(&[fast_watch]).unwrap().0 <= 25
        );
    }
    let count_lagging =
        |node: &Node| slow_watches.iter().filter(|&&watch| node.get_gateway().is_lagging(watch)).count();
    assert!(
        count_lagging(&node) >= 3
            && node.get_counts().lagging_count >= 3
            && !node.get_gateway().is_lagging(fast_watch)
    );
    node.run_for(5_000);
    assert_eq!((count_lagging(&node), node.get_counts().lagging_count), (0, 0));
    assert!(slow_watches.iter().all(|&watch| node.get_result(watch) == json!([1])));
}

#[test]
fn queries_near_the_time_limit_leave_a_worker_to_one_of_80_ms() {
    let mut node = start_node();
    for limit in 1..=3 {
        node.start_watch(LINK, "ann", "list", json!({ "owner": "open", "limit": limit, "durationMs": 490 }));
    }
    let watch = node.start_watch(LINK, "bob", "list", json!({ "owner": "open", "durationMs": 80 }));
    move_job_for(&mut node, 3_000);
    for _ in 0..20 {
        move_job_for(&mut node, 70);
        assert!(node.get_version().seq().0 - node.get_gateway().find_common_seq(&[watch]).unwrap().0 <= 220);
    }
}

#[test]
fn a_slow_link_gets_only_the_newest_large_result_and_all_small_ones() {
    let mut node = start_node();
    let [large, small] = ["readText", "readSize"].map(|name| node.watch("ann", name, json!({ "id": 1 })));
    node.gateways.get_mut(&LINK).unwrap().is_stalled = true;
    for size in 1_000_000..1_000_030 {
        put_job_and_wait(&mut node, 1, "open", size);
        assert_eq!(node.get_result(small), json!(size));
    }
    assert_eq!(node.get_result(large), json!("unknown"));
    node.gateways.get_mut(&LINK).unwrap().is_stalled = false;
    node.run_for(5);
    assert_eq!(node.get_result(large).as_str().unwrap().len(), 1_000_029);
    let is_large =
        |change: &ResultChange| matches!(change, ResultChange::Whole(Ok(value)) if value.0.len() > 1_000);
    assert_eq!(node.get_gateway().updates.iter().filter(|update| is_large(&update.result)).count(), 4);
    node.check_results();
}

#[test]
fn a_subject_is_refused_past_its_count_and_others_are_not() {
    let mut node = start_node();
    (0..MAX_WATCHES_PER_SUBJECT).for_each(|_| _ = node.start_watch(LinkId(2), "ann", "count", json!({})));
    let watches = ["ann", "bob"].map(|subject| node.watch(subject, "count", json!({})));
    assert_eq!(watches.map(|watch| node.get_result(watch)), [json!({ "ended": "limit_exceeded" }), json!(0)]);
    node.send_to_router(RouterInput::LinkClosed(LinkId(2)));
    node.run_for(200);
    assert_eq!((node.get_counts().watch_count, node.get_counts().refused_count), (1, 1));
    let watch = node.watch("ann", "count", json!({}));
    assert_eq!(node.get_result(watch), json!(0));
}

#[test]
fn a_result_that_outgrows_a_budget_ends_only_its_own_watch() {
    for (max_watch_bytes, expected_code, expected_count) in
        [(usize::MAX, "limit_exceeded", 16), (50_000_000, "overloaded", 4)]
    {
        let mut node = Node::start(APPLICATION, max_watch_bytes);
        let other_watch = node.watch("bob", "listRows", json!({}));
        for id in 0..20 {
            node.watch("ann", "readText", json!({ "id": id }));
            put_job_and_wait(&mut node, id, "open", 8_000_000);
        }
        let ended = &node.get_gateway().ended;
        assert!(ended.values().all(|error| &*error.code == expected_code));
        assert_eq!(
            (20 - ended.len(), node.get_result(other_watch).as_array().unwrap().len()),
            (expected_count, 20)
        );
    }
}

#[test]
fn every_result_that_a_gateway_may_show_equals_a_plain_call_at_its_cursor() {
    const OWNERS: [&str; 4] = ["ann", "bob", "cy", "ann bob cy"];
    for seed in 0..8 {
        let (mut node, mut random) = (start_node(), ChaCha8Rng::seed_from_u64(seed));
        let (mut watches, mut checked_count) = (Vec::new(), 0);
        for step in 1..=1_500 {
            let (link, id, owner) = (
                LinkId(random.random_range(1..3)),
                random.random_range(1..8),
                *OWNERS.choose(&mut random).unwrap(),
            );
            match random.random_range(0..100) {
                0..30 => put_job(&mut node, id, owner, random.random_range(0..4) * 300_001),
                30..35 => node.mutate("remove", json!({ "id": id })),
                35..50 => {
                    let name = *[
                        "list",
                        "readText",
                        "count",
                        "listRows",
                        "listOwn",
                        "greet",
                        "requireEven",
                        "readOwned",
                    ]
                    .choose(&mut random)
                    .unwrap();
                    let arguments = match name {
                        "list" => json!({ "owner": owner, "limit": 1 + id % 2, "durationMs": id % 3 * 6 }),
                        "readText" => json!({ "id": id }),
                        _ => json!({}),
                    };
                    watches.push((link, node.start_watch(link, owner, name, arguments)));
                }
                50..70 if watches.len() > 20 => {
                    let (link, watch) = watches.swap_remove(random.random_range(0..watches.len()));
                    node.gateways.entry(link).or_default().bindings.remove(&watch);
                    node.send_request(link, WatchRequest::Stop(vec![watch]));
                }
                70 => node.gateways.entry(link).or_default().is_stalled ^= true,
                _ => node.run_for(random.random_range(1..6)),
            }
            if step % 100 == 0 {
                checked_count += node.check_results();
            }
        }
        assert!(checked_count > 1_000, "seed {seed} checked only {checked_count} results");
        node.gateways.values_mut().for_each(|gateway| gateway.is_stalled = false);
        node.run_for(1_000);
        for (link, watch) in watches {
            let gateway = &node.gateways[&link];
            assert!(
                gateway.ended.contains_key(&watch)
                    || gateway.find_common_seq(&[watch]) == Some(node.get_version().seq())
            );
            node.send_request(link, WatchRequest::Stop(vec![watch]));
        }
        node.run_for(200);
        assert!(
            node.get_counts() == WatchCounts::default()
                && node.gateways.values().all(|gateway| gateway.results.is_empty())
        );
    }
}
