//! A standalone gateway's choice among paths of different delays, zones and loads. Node 0 leads.

use curlew_gateway::GatewayConfig;
use curlew_protocol::frame::ClientFrame;
use curlew_protocol::link::NodeLoad;
use serde_json::json;

use crate::model::{Node, create_config, create_standalone_topology};
use crate::simulation::Simulation;

const EVENT_INTERVAL_MS: u64 = 10;

/// Returns a gateway in the zone `east` with one listener, after 5 s of events.
fn start_simulation(configure_nodes: impl FnOnce(&mut [Node])) -> Simulation {
    let config = GatewayConfig { zone: Some("east".into()), ..create_config(create_standalone_topology()) };
    let mut simulation = Simulation::new(config, 1);
    configure_nodes(&mut simulation.cluster.nodes);
    simulation.add_client(None);
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 1_000), ["joined 0"]);
    emit_events(&mut simulation, 5_000);
    simulation
}

/// Emits events for `duration_ms`, and returns the times in ms, from the start, at which a stream started.
fn emit_events(simulation: &mut Simulation, duration_ms: u64) -> Vec<u64> {
    let emit_event = |elapsed_ms: &u64| {
        let start_count = simulation.stream_start_count;
        if elapsed_ms.is_multiple_of(5_000) {
            simulation.send(0, ClientFrame::Ping { id: None });
        }
        simulation.cluster.commit(&["a"], &json!(null));
        simulation.read_transcript(0, EVENT_INTERVAL_MS);
        simulation.stream_start_count > start_count
    };
    (0..duration_ms).step_by(EVENT_INTERVAL_MS as usize).filter(emit_event).collect()
}

fn get_streaming_node(simulation: &Simulation) -> usize {
    simulation.get_streaming_link().unwrap().node
}

#[test]
fn a_stream_leaves_a_slow_path_within_1_s_for_the_other_follower() {
    let faults = [
        Node { delay_ms: 20, ..Node::default() },
        Node { drops_large_packets: true, ..Node::default() },
        Node { load: NodeLoad { query_wait_us: 20_000, ..NodeLoad::default() }, ..Node::default() },
        Node { load: NodeLoad { loss_delay_us: 20_000, ..NodeLoad::default() }, ..Node::default() },
    ];
    for fault in faults {
        let mut simulation = start_simulation(|_| {});
        let node = get_streaming_node(&simulation);
        // One probe in four is padded.
        let onset_ms = if fault.drops_large_packets { 300 } else { 0 };
        simulation.cluster.nodes[node] = fault;
        assert_eq!(emit_events(&mut simulation, onset_ms + 1_000).len(), 1);
        assert!(emit_events(&mut simulation, 60_000).is_empty());
        assert_eq!(get_streaming_node(&simulation), 3 - node);
    }
}

#[test]
fn a_stream_uses_the_nearest_node_even_if_it_leads_or_is_in_another_zone() {
    for nearest_node in 0..3 {
        let simulation = start_simulation(|nodes| {
            nodes.fill(Node { delay_ms: 20, zone: Some("east".into()), ..Node::default() });
            nodes[nearest_node] = Node::default();
        });
        assert_eq!(get_streaming_node(&simulation), nearest_node);
    }
}

#[test]
fn a_stream_prefers_its_zone_within_the_margin_whatever_the_load() {
    for local_node in 0..3 {
        let load = NodeLoad { stream_count: 9, is_balancing_turn: true, ..NodeLoad::default() };
        let mut simulation = start_simulation(|nodes| {
            nodes[local_node] = Node { delay_ms: 3, zone: Some("east".into()), load, ..Node::default() };
        });
        assert!(emit_events(&mut simulation, 5_000).is_empty());
        assert_eq!(get_streaming_node(&simulation), local_node);
    }
}

#[test]
fn a_stream_moves_to_a_node_with_fewer_streams_only_in_its_turn_and_within_the_margin() {
    let mut simulation = start_simulation(|_| {});
    let node = get_streaming_node(&simulation);
    let cases = [
        (1, true, Node::default(), node),
        (2, false, Node::default(), node),
        (2, true, Node { is_down: true, ..Node::default() }, node),
        (2, true, Node { delay_ms: 8, ..Node::default() }, node),
        (
            2,
            true,
            Node { load: NodeLoad { is_avoided: true, ..NodeLoad::default() }, ..Node::default() },
            node,
        ),
        (2, true, Node::default(), 3 - node),
    ];
    for (stream_count, is_balancing_turn, other_follower, expected_node) in cases {
        simulation.cluster.nodes[node].load = NodeLoad::default();
        simulation.cluster.nodes[3 - node] = other_follower;
        emit_events(&mut simulation, 1_000);
        simulation.cluster.nodes[node].load =
            NodeLoad { stream_count, is_balancing_turn, ..NodeLoad::default() };
        emit_events(&mut simulation, 1_000);
        assert_eq!(get_streaming_node(&simulation), expected_node);
        let seq = simulation.cluster.commit(&["a"], &json!(null)).position.seq;
        assert_eq!(simulation.read_transcript(0, 10), [format!("a {seq}")]);
    }
}

#[test]
fn a_stream_whose_queries_wait_moves_even_to_an_avoided_node_with_fewer_streams() {
    let mut simulation = start_simulation(|_| {});
    let node = get_streaming_node(&simulation);
    simulation.cluster.nodes[3 - node].load.is_avoided = true;
    simulation.cluster.nodes[node].load =
        NodeLoad { stream_count: 2, is_balancing_turn: true, query_wait_us: 1_000, ..NodeLoad::default() };
    emit_events(&mut simulation, 1_000);
    assert_eq!(get_streaming_node(&simulation), 3 - node);
}

#[test]
fn paths_that_are_equally_slow_move_nothing() {
    let mut simulation = start_simulation(|_| {});
    for (delay_ms, query_wait_us) in [(200, 0), (0, 200_000), (50, 50_000), (0, 0)] {
        let load = NodeLoad { query_wait_us, ..NodeLoad::default() };
        simulation.cluster.nodes.fill(Node { delay_ms, load, ..Node::default() });
        simulation.max_link_delay_ms = delay_ms / 4;
        assert!(emit_events(&mut simulation, 30_000).is_empty());
    }
}

#[test]
fn a_node_that_is_slow_only_under_load_does_not_get_its_load_back_at_once() {
    let mut simulation = start_simulation(|nodes| nodes[1].zone = Some("east".into()));
    simulation.cluster.nodes[1].streaming_delay_ms = 20;
    let move_times_ms = emit_events(&mut simulation, 60_000);
    assert!(move_times_ms[0] < 1_000 && move_times_ms[1] > 40_000, "{move_times_ms:?}");
    assert_eq!(move_times_ms.len(), 3);

    // The retry has failed, so the next wait is longer.
    simulation.cluster.nodes[1].streaming_delay_ms = 0;
    let return_time_ms = 60_000 + emit_events(&mut simulation, 120_000)[0];
    assert!(return_time_ms - move_times_ms[2] > 75_000, "{move_times_ms:?}, {return_time_ms}");
    assert_eq!(get_streaming_node(&simulation), 1);
}

#[test]
fn moves_that_do_not_help_become_rare_and_do_not_delay_the_reaction_to_silence() {
    let mut simulation = start_simulation(|_| {});
    simulation.cluster.nodes.fill(Node { streaming_delay_ms: 20, ..Node::default() });
    emit_events(&mut simulation, 240_000);
    let move_times_ms = emit_events(&mut simulation, 120_000);
    assert!(move_times_ms.len() <= 6, "{move_times_ms:?}");

    simulation.cluster.nodes.fill_with(Node::default);
    emit_events(&mut simulation, 50);
    let node = get_streaming_node(&simulation);
    simulation.cluster.nodes[node].is_silent = true;
    assert_eq!(emit_events(&mut simulation, 70).len(), 1);
}

#[test]
fn a_stream_stays_while_one_large_message_arrives() {
    let mut simulation = start_simulation(|_| {});
    let node = get_streaming_node(&simulation);
    let links = simulation.list_links(node);
    simulation.cluster.nodes[node].is_silent = true;
    for _ in 0..500 {
        links.iter().for_each(|&link| simulation.core.handle_partial_response(simulation.now, link));
        assert!(emit_events(&mut simulation, EVENT_INTERVAL_MS).is_empty());
    }
}
