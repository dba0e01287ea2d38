//! Slow links and paused processes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use curlew_gateway::core::LinkId;
use curlew_gateway::{GatewayConfig, Topology};
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::link::LinkResponse;
use serde_json::json;

use crate::model::{MAX_EVENTS_PER_MESSAGE, create_config};
use crate::simulation::Simulation;

const LISTENER_COUNT: usize = 100;
const PAGES_PER_LISTENER: usize = 3;
const EVENT_COUNT: usize = PAGES_PER_LISTENER * MAX_EVENTS_PER_MESSAGE;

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

/// Listeners that resume while the test decides when each page of history arrives.
struct Resumes {
    simulation: Simulation,
    link: LinkId,
    pages: Rc<RefCell<VecDeque<LinkResponse>>>,
}

impl Resumes {
    /// Every listener has missed [`EVENT_COUNT`] events of about `event_bytes`.
    fn start(event_bytes: usize) -> Self {
        let mut simulation = start_simulation();
        for index in 0..LISTENER_COUNT {
            simulation.add_client(None);
            simulation.join(index, &["a"]);
        }
        simulation.run_for_ms(100);
        for client in &mut simulation.clients {
            simulation.core.remove_connection(client.connection.take().unwrap());
        }
        (0..EVENT_COUNT).for_each(|_| _ = simulation.cluster.commit(&["a"], &json!("x".repeat(event_bytes))));
        // The gateway releases the room, and so has none of these events.
        simulation.run_for_ms(60_000);

        let pages =
            hold_responses(&mut simulation, |response| matches!(response, LinkResponse::History { .. }));
        (0..LISTENER_COUNT).for_each(|index| simulation.reconnect(index, None));
        simulation.run_for_ms(10);
        Self { link: simulation.list_links(0)[0], simulation, pages }
    }

    /// Delivers the next `page_count` pages after `delay_ms`, and returns how many were in flight.
    fn deliver_pages(&mut self, delay_ms: u64, page_count: usize) -> usize {
        (0..LISTENER_COUNT).for_each(|index| self.simulation.send(index, ClientFrame::Ping { id: None }));
        self.simulation.run_for_ms(delay_ms);
        let in_flight_count = self.pages.borrow().len();
        for page in self.pages.borrow_mut().drain(..page_count.min(in_flight_count)) {
            self.simulation.core.handle_link_response(self.simulation.now, self.link, page);
        }
        in_flight_count
    }

    fn count_finished(&mut self) -> usize {
        self.simulation.run_for_ms(100);
        let count_events = |frames: &[ServerFrame]| {
            frames.iter().filter(|frame| matches!(frame, ServerFrame::Events { .. })).count()
        };
        self.simulation.clients.iter().filter(|client| count_events(&client.frames) == EVENT_COUNT).count()
    }
}

#[test]
fn resumes_finish_at_the_rate_of_a_slow_link() {
    for page_duration_ms in [20, 300] {
        let mut resumes = Resumes::start(0);
        // A listener's last page may be empty.
        for _ in 0..LISTENER_COUNT * (PAGES_PER_LISTENER + 1) {
            resumes.deliver_pages(page_duration_ms, 1);
        }
        assert_eq!(resumes.count_finished(), LISTENER_COUNT, "{page_duration_ms} ms for each page");
    }
}

#[test]
fn large_pages_delay_the_other_traffic_of_a_slow_link_by_about_a_second() {
    // 1.25 MB/s
    let mut resumes = Resumes::start(2_500);
    let in_flight_counts = Vec::from_iter((0..60).map(|_| resumes.deliver_pages(100, 1)));
    assert!(in_flight_counts.iter().all(|count| (2..=11).contains(count)), "{in_flight_counts:?}");
}

#[test]
fn large_pages_fill_a_fast_link_and_small_ones_are_not_limited_by_a_long_round_trip() {
    for (event_bytes, round_trip_ms) in [(2_500, 80), (0, 900)] {
        let mut resumes = Resumes::start(event_bytes);
        let in_flight_counts =
            Vec::from_iter((0..6).map(|_| resumes.deliver_pages(round_trip_ms, usize::MAX)));
        assert_eq!(in_flight_counts.last(), Some(&64), "{event_bytes} bytes: {in_flight_counts:?}");
    }
}

#[test]
fn a_page_is_requested_again_only_if_its_link_delivers_no_part_of_it() {
    let mut resumes = Resumes::start(0);
    let request_count = resumes.simulation.cluster.history_page_count;
    for _ in 0..30 {
        resumes.deliver_pages(1_000, 0);
        resumes.simulation.core.handle_partial_response(resumes.simulation.now, resumes.link);
    }
    assert_eq!(resumes.simulation.cluster.history_page_count, request_count);
    resumes.deliver_pages(12_000, 0);
    assert_eq!(resumes.simulation.cluster.history_page_count, 2 * request_count);
}

/// Returns a gateway with one listener, just after a pause of `pause_ms` at whose start its node fell silent.
fn pause_beside_silent_node(pause_ms: u64) -> Simulation {
    let mut simulation = start_simulation();
    simulation.add_client(None);
    simulation.join(0, &["a"]);
    assert_eq!(simulation.read_transcript(0, 100), ["joined 0"]);
    simulation.cluster.nodes[0].is_silent = true;
    simulation.now += Duration::from_millis(pause_ms);
    simulation
}

#[test]
fn listeners_are_told_of_silent_nodes_within_2_s_across_a_pause() {
    for pause_ms in (0..=1_400).step_by(200) {
        let mut simulation = pause_beside_silent_node(pause_ms);
        let notices = simulation.read_transcript(0, 2_000 - pause_ms);
        assert_eq!(notices, ["unavailable unreachable"], "a pause of {pause_ms} ms");
    }
}

#[test]
#[should_panic(expected = "known issue: a pause of over 1.6 s postpones the notice of silent nodes")]
fn listeners_are_told_of_silent_nodes_within_2_s_across_a_long_pause() {
    for pause_ms in [1_700, 1_900] {
        let mut simulation = pause_beside_silent_node(pause_ms);
        let timely_notices = simulation.read_transcript(0, 2_000 - pause_ms);
        let notices = [timely_notices.clone(), simulation.read_transcript(0, 1_600)].concat();
        assert_eq!(notices, ["unavailable unreachable"], "a pause of {pause_ms} ms");
        assert_eq!(
            timely_notices, notices,
            "known issue: a pause of over 1.6 s postpones the notice of silent nodes"
        );
    }
}

#[test]
fn listeners_stay_if_their_node_is_heard_soon_after_a_pause_of_any_length() {
    for pause_ms in (0..=4_000).step_by(100) {
        let mut simulation = pause_beside_silent_node(pause_ms);
        simulation.run_for_ms(190);
        simulation.cluster.nodes[0].is_silent = false;
        assert_eq!(simulation.read_transcript(0, 3_000), [""; 0], "a pause of {pause_ms} ms");
    }
}

#[test]
fn statuses_that_waited_through_a_pause_do_not_postpone_the_notice_of_silent_nodes() {
    // The node falls silent `running_ms` into the pause.
    for (pause_ms, running_ms) in [(800, 100), (1_200, 200), (1_400, 100), (1_400, 700), (1_400, 1_400)] {
        let mut simulation = start_simulation();
        let statuses =
            hold_responses(&mut simulation, |response| matches!(response, LinkResponse::Status(_)));
        simulation.run_for_ms(100);
        let Some(LinkResponse::Status(mut status)) = statuses.take().pop_back() else { panic!("no status") };
        simulation.map_response = Box::new(|response| vec![response]);
        simulation.add_client(None);
        simulation.join(0, &["a"]);
        simulation.read_transcript(0, 500);
        simulation.cluster.nodes[0].is_silent = true;
        let link = simulation.list_links(0)[0];
        simulation.now += Duration::from_millis(pause_ms);
        status.time_ms += 500;
        for _ in 0..running_ms / 100 {
            status.time_ms += 100;
            simulation.core.handle_link_response(simulation.now, link, LinkResponse::Status(status.clone()));
        }
        let case = format!("a pause of {pause_ms} ms, with statuses for {running_ms} ms");
        assert_eq!(simulation.read_transcript(0, running_ms + 1_400 - pause_ms), [""; 0], "{case}");
        assert_eq!(simulation.read_transcript(0, 600), ["unavailable unreachable"], "{case}");
    }
}
