//! A heartbeat says `behind` whenever the listener's events are overdue, wherever they wait.

use std::time::Duration;

use curlew_protocol::frame::{ClientFrame, ServerFrame};
use serde_json::json;

use crate::model::{create_config, create_standalone_topology};
use crate::simulation::Simulation;

/// Returns a gateway whose client 0 is in the room `a`, and which has no other node to stream from.
fn start_simulation() -> Simulation {
    let mut simulation = Simulation::new(create_config(create_standalone_topology()), 1);
    simulation.cluster.nodes[1..].iter_mut().for_each(|node| node.is_down = true);
    simulation.add_client(None);
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 1_000), ["joined 0"]);
    simulation
}

/// Pings `ping_count` times, 700 ms apart, and returns the `behind` of each answer.
fn send_pings(simulation: &mut Simulation, ping_count: u64) -> Vec<bool> {
    let send_ping = |id| {
        simulation.send(0, ClientFrame::Ping { id: Some(id) });
        simulation.run_for_ms(700);
        let answer = simulation.clients[0].frames.iter().rev().find_map(|frame| match *frame {
            ServerFrame::Heartbeat { behind, ping_id, .. } => (ping_id == Some(id)).then_some(behind),
            _ => None,
        });
        answer.expect("a heartbeat has the ping's id")
    };
    (0..ping_count).map(send_ping).collect()
}

#[test]
fn a_stream_that_trails_its_serving_node_is_behind() {
    let mut simulation = start_simulation();
    assert_eq!(send_pings(&mut simulation, 3), [false; 3]);
    simulation.stream_probability = 0.0;
    simulation.cluster.commit(&["a"], &json!(null));
    assert_eq!(send_pings(&mut simulation, 4), [false, false, true, true]);
    simulation.stream_probability = 1.0;
    assert_eq!(send_pings(&mut simulation, 3), [true, true, false]);
    assert_eq!(simulation.clients[0].take_transcript(), ["a 1"]);
}

#[test]
fn a_listener_whose_buffered_events_wait_for_a_join_is_behind() {
    let mut simulation = start_simulation();
    simulation.cluster.nodes[0].is_busy = true;
    simulation.join(0, &["b"]);
    simulation.run_for_ms(10);
    simulation.cluster.commit(&["a"], &json!(null));
    assert_eq!(send_pings(&mut simulation, 3), [false, false, true]);
    simulation.cluster.nodes[0].is_busy = false;
    assert_eq!(simulation.read_transcript(0, 100), ["a 1", "joined 1"]);
    assert_eq!(send_pings(&mut simulation, 1), [false]);
}

#[test]
fn a_gateway_is_behind_for_a_second_after_its_process_was_paused_for_one() {
    for (pause_ms, expected) in [(700, [false; 3]), (3_000, [true, true, false])] {
        let mut simulation = start_simulation();
        simulation.now += Duration::from_millis(pause_ms);
        // A node that was paused too reports that it serves, before it hears of the records that it has missed.
        simulation.run_for_ms(250);
        assert_eq!(send_pings(&mut simulation, 3), expected, "after a pause of {pause_ms} ms");
    }
}
