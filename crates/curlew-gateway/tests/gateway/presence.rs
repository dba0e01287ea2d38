//! What a shard reports about its subjects.

use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::Topology;
use curlew_protocol::link::LinkResponse;
use curlew_protocol::presence::{PresenceChange, PresenceRequest};

use crate::model::{create_config, mint_token};
use crate::simulation::{START_UNIX_TIME_MS, Simulation};

#[test]
#[should_panic(expected = "known issue: a client that follows a drain's advice is reported as disconnected")]
fn a_client_that_moves_during_a_drain_gets_the_grace_period_of_a_reconnection() {
    let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
    let presences = vec![("drivers".into(), serde_json::from_str(r#"{"graceMs": 0}"#).unwrap())];
    let request = Arc::new(PresenceRequest { generation: 1, presences });
    simulation.map_response = Box::new(move |response| match response {
        LinkResponse::Status(_) => vec![response, LinkResponse::Presence(Arc::clone(&request))],
        _ => vec![response],
    });
    let token = mint_token("ann", &[], START_UNIX_TIME_MS, Duration::from_secs(3600));
    let index = simulation.add_client(None);
    simulation.clients[index].features.moves = true;
    simulation.reconnect(index, Some(token));
    simulation.run_for_ms(500);
    assert!(matches!(simulation.cluster.presence_changes[..], [PresenceChange::Connected(_)]));

    simulation.core.begin_drain(simulation.now);
    let transcript = simulation.read_transcript(index, 500);
    assert!(matches!(&transcript[..], [frame] if frame.to_lowercase().starts_with("move")), "{transcript:?}");
    simulation.core.remove_connection(simulation.clients[index].connection.take().unwrap());
    simulation.run_for_ms(500);
    assert_eq!(
        simulation.cluster.presence_changes[1],
        PresenceChange::Evicted("ann".into()),
        "known issue: a client that follows a drain's advice is reported as disconnected"
    );
}
