//! Events that the live stream has replaced by a gap, but that a later page of the history holds.

use curlew_gateway::{GatewayConfig, Topology};
use curlew_protocol::link::LinkResponse;
use curlew_types::Seq;
use serde_json::json;

use crate::model::create_config;
use crate::simulation::Simulation;

#[test]
fn a_history_page_delivers_no_event_past_an_access_hold() {
    let config = GatewayConfig { room_buffer_bytes: 1, ..create_config(Topology::Embedded) };
    let mut simulation = Simulation::new(config, 1);
    // No check is answered, so the access to `guarded` is known to hold only at the join.
    simulation.map_response = Box::new(|response| match response {
        LinkResponse::Access(_) => Vec::new(),
        response => vec![response],
    });
    simulation.add_client(None);
    for room in ["guarded", "a"] {
        simulation.join(0, &[room]);
        assert_eq!(simulation.read_transcript(0, 10), ["joined 0"]);
    }

    simulation.set_capacity(0, 0);
    simulation.cluster.commit(&["a"], &json!(null));
    simulation.run_for_ms(10);
    simulation.cluster.commit(&["a"], &json!(null));
    simulation.run_for_ms(10);
    simulation.cluster.commit(&["guarded"], &json!(null));
    simulation.cluster.nodes[0].history_start = Seq(3);
    simulation.cluster.commit(&["a"], &json!(null));
    simulation.run_for_ms(10);

    simulation.cluster.nodes[0].history_start = Seq(0);
    simulation.set_capacity(0, usize::MAX);
    let transcript = simulation.read_transcript(0, 100);
    assert!(simulation.cluster.history_page_count > 0);
    assert_eq!(transcript, ["a 1", "gap guarded,a HistoryExpired 3", "a 2", "a 4"]);
}
