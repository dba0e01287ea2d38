//! Seeded runs of watchers with slow queries, slow sockets, new tokens, withdrawn access and failing nodes.

use std::collections::BTreeMap;

use curlew_gateway::{GatewayConfig, Topology};
use curlew_protocol::frame::ClientFrame;
use curlew_protocol::link::UnavailableReason;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

use super::harness::{Harness, create_quiet_config, create_token};
use super::model::ListQuery;
use crate::model::{Node, create_standalone_topology};
use crate::random_faults::inject_fault;

const ROOMS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const CLIENT_COUNT: usize = 5;
const SEED_COUNT: u64 = 60;

fn commit_random_record(harness: &mut Harness) {
    let (rng, cluster) = (&mut harness.simulation.rng, &mut harness.simulation.cluster);
    // The first room is far busier than the last.
    let rooms: Vec<_> = (0..)
        .zip(ROOMS)
        .filter(|(index, _)| rng.random_ratio(1, 2 << (2 * index)))
        .map(|(_, room)| room)
        .collect();
    match rng.random_range(0..100) {
        0 => cluster.commit(&["bans"], &json!(format!("user{}", rng.random_range(0..4 * CLIENT_COUNT)))),
        1..3 => cluster.commit(&rooms, &json!("throw")),
        3 => cluster.commit(&["c"], &json!("personal")),
        length => cluster.commit(&rooms, &json!("x".repeat(length))),
    };
}

fn act_as_client(harness: &mut Harness) {
    let rng = &mut harness.simulation.rng;
    let index = rng.random_range(0..CLIENT_COUNT);
    let query =
        ListQuery::new(ROOMS.choose(rng).unwrap(), *[0, 0, 0, 10, 30, 200, 700, 1_500].choose(rng).unwrap());
    let (query, capacity_bytes) =
        (ListQuery { is_guarded: rng.random(), ..query }, rng.random_range(0..2_000));
    let client = &harness.clients[index];
    let watch_id = client.watches.keys().copied().choose(rng);
    match rng.random_range(0..200) {
        _ if harness.simulation.clients[index].needs_connection() => harness.reconnect(index),
        0 => harness.reconnect(index),
        1..12 if client.watches.len() < 4 => drop(harness.watch_query(index, query)),
        12..14 if let Some(id) = watch_id => harness.unwatch_query(index, id),
        14 => harness
            .simulation
            .send(index, ClientFrame::Authenticate { token: create_token(&client.subject, &[]) }),
        15..30 => harness.simulation.call_emit(index, &query.room),
        30..40 => harness.simulation.set_capacity(index, capacity_bytes),
        40..60 => harness.simulation.set_capacity(index, usize::MAX),
        _ => {}
    }
}

/// Returns the transcripts of all clients.
fn run_seed(seed: u64) -> Vec<String> {
    let config = GatewayConfig {
        topology: if seed.is_multiple_of(2) { Topology::Embedded } else { create_standalone_topology() },
        watch_result_bytes: [15_000, 40_000, 1 << 30, 1 << 30, 1 << 30][seed as usize % 5],
        paced_writes_per_s: 50,
        hot_delivery_count: [256, 256, 5, 0][seed as usize / 2 % 4],
        max_shard_write_count: [64, 2, 0][seed as usize % 3],
        ..create_quiet_config()
    };
    let mut harness = Harness::new(config, seed, CLIENT_COUNT);
    let simulation = &mut harness.simulation;
    simulation.max_link_delay_ms = simulation.rng.random_range(0..20);
    simulation.stream_probability = simulation.rng.random_range(0.05..0.5);
    simulation.write_probabilities = (simulation.rng.random_range(0.05..1.0), 0.5);
    for _ in 0..2_500 {
        for _ in 0..harness.simulation.rng.random_range(0..3) {
            commit_random_record(&mut harness);
        }
        act_as_client(&mut harness);
        let simulation = &mut harness.simulation;
        simulation.core.set_busy(simulation.rng.random_bool(0.8));
        if simulation.rng.random_ratio(1, 60) {
            inject_fault(simulation, false);
        } else if simulation.rng.random_ratio(1, 1_000) {
            // Single faults rarely leave the gateway without any current node for a second.
            simulation
                .cluster
                .nodes
                .iter_mut()
                .for_each(|node| node.unavailable = Some(UnavailableReason::CatchingUp));
        }
        harness.run_for_ms(4);
    }
    check_recovery(&mut harness);
    (0..CLIENT_COUNT).flat_map(|index| harness.read_transcript(index, 0)).collect()
}

/// Heals everything, and checks that each watch becomes current and that none leaks.
fn check_recovery(harness: &mut Harness) {
    harness.simulation.cluster.nodes.fill(Node::default());
    for _ in 0..120 {
        for index in 0..CLIENT_COUNT {
            harness.simulation.set_capacity(index, usize::MAX);
            if harness.simulation.clients[index].needs_connection() {
                harness.reconnect(index);
            }
        }
        harness.run_for_ms(100);
    }
    harness.check_all_current();
    assert_eq!(
        harness.count_node_watches(),
        harness.clients.iter().map(|client| client.watches.len()).sum::<usize>()
    );
}

#[test]
fn every_result_is_right_at_its_seq_and_every_watch_becomes_current() {
    let mut counts = BTreeMap::from(
        ["patch", "same", "error", "late", "behind", "access_denied", "overloaded"].map(|text| (text, 0)),
    );
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        for line in run_seed(seed) {
            assert!(!line.starts_with("closed"), "{line}");
            counts.iter_mut().for_each(|(text, count)| *count += u64::from(line.contains(text)));
        }
    }
    println!("{counts:?}");
    assert!(counts.values().all(|&count| count > SEED_COUNT / 4), "a path was rarely reached: {counts:?}");
}

#[test]
fn seed_replays_exactly() {
    assert!(run_seed(5) == run_seed(5));
}
