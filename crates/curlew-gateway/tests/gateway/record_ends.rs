//! How a listener learns where a record's events end.

use curlew_gateway::Topology;
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_types::Seq;
use serde_json::json;

use crate::loopback::TestGateway;
use crate::model::{MAX_EVENTS_PER_MESSAGE, create_config};
use crate::simulation::Simulation;

/// Clients with these indexes have chosen `recordEnds`, and have not.
const MARKED: usize = 0;
const UNMARKED: usize = 2;

/// Starts a gateway whose clients are in the rooms `a` and `b`.
fn start_simulation() -> Simulation {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    for index in 0..=UNMARKED {
        simulation.add_client(None);
        simulation.join(index, &["a", "b"]);
    }
    simulation.run_for_ms(10);
    for client in &mut simulation.clients {
        client.frames.clear();
        client.write_count = 0;
    }
    simulation
}

fn list_partial_flags(simulation: &Simulation, index: usize) -> Vec<bool> {
    let get_flag = |frame: &ServerFrame| match frame {
        ServerFrame::Events { partial, .. } => *partial,
        _ => panic!("unexpected {frame:?}"),
    };
    simulation.clients[index].frames.iter().map(get_flag).collect()
}

#[test]
fn marking_record_ends_costs_no_frame_and_no_write() {
    let mut simulation = start_simulation();
    for rooms in [&["a", "b", "other"][..], &["a"], &["b", "other", "a"]] {
        simulation.cluster.commit(rooms, &json!(null));
        simulation.run_for_ms(1);
    }
    assert_eq!(list_partial_flags(&simulation, MARKED), [true, false, false, true, false]);
    assert_eq!(list_partial_flags(&simulation, UNMARKED), [false; 5]);
    assert!(simulation.clients.iter().all(|client| client.write_count == 3));
}

#[test]
fn a_record_whose_last_event_ends_a_link_message_or_a_history_page_is_ended_by_a_heartbeat() {
    let mut simulation = start_simulation();
    let start = simulation.clients[MARKED].cursor;
    simulation.cluster.commit(&["a"; MAX_EVENTS_PER_MESSAGE], &json!(null));
    for expected_page_count in [0, 1] {
        simulation.run_for_ms(20);
        let client = &mut simulation.clients[MARKED];
        let is_ended = matches!(
            client.frames[..],
            [.., ServerFrame::Events { partial: true, .. }, ServerFrame::Heartbeat { seq: Some(Seq(1)), .. }]
        );
        assert!(is_ended, "{:?}", client.frames.last());
        assert_eq!(simulation.cluster.history_page_count.min(1), expected_page_count);
        client.cursor = start;
        simulation.reconnect(MARKED, None);
    }
}

#[test]
fn a_heartbeat_inside_a_record_has_no_cursor() {
    let mut simulation = start_simulation();
    simulation.set_capacity(UNMARKED, 1);
    simulation.cluster.commit(&["a", "b"], &json!(null));
    simulation.run_for_ms(5);
    simulation.send(UNMARKED, ClientFrame::Ping { id: None });
    simulation.set_capacity(UNMARKED, usize::MAX);
    simulation.run_for_ms(5);
    let frames = &simulation.clients[UNMARKED].frames;
    assert!(
        matches!(frames[..], [_, ServerFrame::Heartbeat { seq: None, cursor: None, .. }, _]),
        "{frames:?}"
    );
}

#[test]
fn an_event_stream_that_asks_gets_the_end_of_each_record() {
    let gateway = TestGateway::start(|_| {});
    let mut stream = gateway.send_request("GET /v1/events?room=a&room=b&record_ends=true", &[], b"");
    stream.read_event();
    gateway.cluster.lock().commit(&["a", "b"], &json!(null));
    assert_eq!(stream.read_event()[1], "id: 1-1-0-0");
    assert_eq!(stream.read_event()[1], "id: 1-1-1-0");
    assert_eq!(stream.read_event(), ["event: end", r#"data: {"seq":1}"#]);

    let request_line = "GET /v1/events?room=a&record_ends=true&after=1-1-0";
    let mut stream = gateway.send_request(request_line, &[], b"");
    assert_eq!(stream.read_event()[1], "event: joined");
    assert_eq!(stream.read_event()[..2], ["event: heartbeat", "id: 1-1"]);
}
