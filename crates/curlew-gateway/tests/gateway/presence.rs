//! What a shard reports about its subjects.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::{GatewayConfig, Topology};
use curlew_protocol::link::LinkResponse;
use curlew_protocol::presence::{PresenceChange, PresenceRequest};

use crate::model::{create_config, mint_token};
use crate::simulation::{START_UNIX_TIME_MS, Simulation};

fn create_request(presence_count: usize) -> LinkResponse {
    let create_presence = |index| (format!("online{index}").into(), serde_json::from_str("{}").unwrap());
    let presences = (0..presence_count).map(create_presence).collect();
    LinkResponse::Presence(Arc::new(PresenceRequest { generation: 1, presences }))
}

fn create_token(subject: &str) -> Option<String> {
    Some(mint_token(subject, &[], START_UNIX_TIME_MS, Duration::from_secs(3600)))
}

/// Returns a gateway that has reported `connection_count` connections of `ann`, whose clients follow advice.
fn connect_subject(connection_count: usize) -> Simulation {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    simulation.map_response = Box::new(|response| match response {
        LinkResponse::Status(_) => vec![response, create_request(1)],
        _ => vec![response],
    });
    for _ in 0..connection_count {
        let index = simulation.add_client(None);
        simulation.clients[index].features.moves = true;
        simulation.reconnect(index, create_token("ann"));
        simulation.run_for_ms(500);
    }
    assert_eq!(std::mem::take(&mut simulation.cluster.presence_changes).len(), connection_count);
    simulation
}

/// Closes the connection of client `index` from its own end, and returns what the shard reports.
fn close_connection(simulation: &mut Simulation, index: usize) -> Vec<PresenceChange> {
    simulation.core.remove_connection(simulation.clients[index].connection.take().unwrap());
    simulation.run_for_ms(500);
    std::mem::take(&mut simulation.cluster.presence_changes)
}

#[test]
fn a_client_that_closes_its_last_connection_is_reported_as_disconnected() {
    let mut simulation = connect_subject(2);
    assert_eq!(close_connection(&mut simulation, 0), []);
    assert_eq!(close_connection(&mut simulation, 1), [PresenceChange::Disconnected("ann".into())]);
}

#[test]
fn a_client_that_moves_during_a_drain_gets_the_grace_period_of_a_reconnection() {
    let mut simulation = connect_subject(1);
    simulation.core.begin_drain(simulation.now);
    let transcript = simulation.read_transcript(0, 500);
    assert!(matches!(&transcript[..], [frame] if frame.to_lowercase().starts_with("move")), "{transcript:?}");
    assert_eq!(close_connection(&mut simulation, 0), [PresenceChange::Evicted("ann".into())]);
}

/// The node verifies the token of each reported subject before it reads the link's next call.
#[test]
fn a_call_commits_within_3_s_while_the_node_verifies_a_long_presence_list() {
    let config = GatewayConfig { link_window_bytes: 16 << 10, ..create_config(Topology::Embedded) };
    let mut simulation = Simulation::new(config, 1);
    simulation.cluster.nodes[1..].iter_mut().for_each(|node| node.is_down = true);
    simulation.run_for_ms(200);
    (0..2_000).for_each(|index| _ = simulation.add_client(create_token(&format!("user-{index}"))));
    simulation.run_for_ms(200);
    // Calls and reports use the link to the leader, which opens after that of the stream.
    let link = *simulation.list_links(0).last().unwrap();
    let credits = Rc::new(RefCell::new(VecDeque::new()));
    let held_credits = Rc::clone(&credits);
    simulation.map_response = Box::new(move |response| match response {
        LinkResponse::ReturnedCredits(_) => {
            held_credits.borrow_mut().push_back(response);
            Vec::new()
        }
        _ => vec![response],
    });
    // The leader repeats its request each 100 ms, and needs 500 ms for a report.
    for step in 0..400 {
        simulation.core.handle_link_response(simulation.now, link, create_request(8));
        match step {
            10 => {
                assert!(simulation.max_queued_request_bytes > 4 << 10, "the shard has sent no report");
                simulation.call_emit(0, "a");
            }
            40 => {
                assert_eq!(simulation.cluster.outcomes.len(), 1);
                assert!(simulation.cluster.presence_backlog_ms >= 1_000);
            }
            _ => {}
        }
        simulation.run_for_ms(100);
        if let Some(response) = credits.borrow_mut().pop_front_if(|_| step % 5 == 4) {
            simulation.core.handle_link_response(simulation.now, link, response);
        }
    }
    let changes = &simulation.cluster.presence_changes;
    assert_eq!(
        changes.iter().filter(|change| matches!(change, PresenceChange::Connected(_))).count(),
        8 * 2_000
    );
}
