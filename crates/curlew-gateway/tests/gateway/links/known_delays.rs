//! Open bugs on slow links and in paused processes. Each test asserts the right behaviour.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use curlew_gateway::{GatewayConfig, Topology};
use curlew_protocol::frame::ServerFrame;
use curlew_protocol::link::LinkResponse;
use serde_json::json;

use crate::model::{MAX_EVENTS_PER_MESSAGE, create_config};
use crate::simulation::Simulation;

const LISTENER_COUNT: usize = 100;
const PAGES_PER_LISTENER: usize = 3;

/// Returns a gateway that can use only its own node.
fn start_simulation() -> Simulation {
    let config = GatewayConfig { link_window_bytes: 16 << 10, ..create_config(Topology::Embedded) };
    let mut simulation = Simulation::new(config, 1);
    simulation.cluster.nodes[1..].iter_mut().for_each(|node| node.is_down = true);
    simulation.run_for_ms(200);
    simulation
}

/// Returns a queue that receives the nodes' responses for which `is_held` is true, in place of the gateway.
fn hold_responses(
    simulation: &mut Simulation,
    is_held: fn(&LinkResponse) -> bool,
) -> Rc<RefCell<VecDeque<LinkResponse>>> {
    let held = Rc::new(RefCell::new(VecDeque::new()));
    let queue = Rc::clone(&held);
    simulation.map_response = Box::new(move |response| {
        if !is_held(&response) {
            return vec![response];
        }
        queue.borrow_mut().push_back(response);
        Vec::new()
    });
    held
}

/// Resumes every listener over a link that carries one history page each `page_duration_ms`. Returns how many have
/// all their events after three times the duration that their pages need.
fn count_finished_resumes(page_duration_ms: u64) -> usize {
    let mut simulation = start_simulation();
    let event_count = PAGES_PER_LISTENER * MAX_EVENTS_PER_MESSAGE;
    for index in 0..LISTENER_COUNT {
        simulation.add_client(None);
        simulation.join(index, &["a"]);
    }
    simulation.run_for_ms(100);
    for client in &mut simulation.clients {
        simulation.core.remove_connection(client.connection.take().unwrap());
    }
    (0..event_count).for_each(|_| _ = simulation.cluster.commit(&["a"], &json!(null)));
    // The gateway releases the room, and so has none of these events.
    simulation.run_for_ms(60_000);

    let pages = hold_responses(&mut simulation, |response| matches!(response, LinkResponse::History { .. }));
    (0..LISTENER_COUNT).for_each(|index| simulation.reconnect(index, None));
    let links = simulation.list_links(0);
    for _ in 0..3 * LISTENER_COUNT * PAGES_PER_LISTENER {
        simulation.run_for_ms(page_duration_ms);
        if let Some(page) = pages.borrow_mut().pop_front() {
            simulation.core.handle_link_response(simulation.now, links[0], page);
        }
    }
    assert!(simulation.cluster.history_page_count >= LISTENER_COUNT);
    let count_events = |frames: &[ServerFrame]| {
        frames.iter().filter(|frame| matches!(frame, ServerFrame::Events { .. })).count()
    };
    simulation.clients.iter().filter(|client| count_events(&client.frames) == event_count).count()
}

#[test]
#[should_panic(expected = "known issue: history pages expire while the link delivers them")]
fn resumes_finish_at_the_rate_of_a_slow_link() {
    assert_eq!(count_finished_resumes(20), LISTENER_COUNT);
    assert_eq!(
        count_finished_resumes(300),
        LISTENER_COUNT,
        "known issue: history pages expire while the link delivers them"
    );
}

#[test]
#[should_panic(expected = "known issue: a pause postpones the notice")]
fn listeners_are_told_of_silent_nodes_within_2_s_across_a_pause() {
    let mut simulation = start_simulation();
    simulation.add_client(None);
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 100), ["joined 0"]);
    simulation.cluster.nodes[0].is_silent = true;
    simulation.now += Duration::from_millis(1_200);
    let timely_notices = simulation.read_transcript(0, 800);
    let late_notices = simulation.read_transcript(0, 5_000);
    assert_eq!([&timely_notices[..], &late_notices].concat(), ["unavailable unreachable"]);
    assert!(late_notices.is_empty(), "known issue: a pause postpones the notice");
}
