//! The cluster that a standalone gateway binds to at its start.

use curlew_gateway::Topology;
use curlew_protocol::link::{LinkResponse, UnavailableReason};

use crate::model::{create_config, create_standalone_topology};
use crate::simulation::Simulation;

/// Returns a simulation in which only node 0 answers.
fn start_with_silent_majority() -> Simulation {
    let mut simulation = Simulation::new(create_config(create_standalone_topology()), 1);
    simulation.cluster.nodes[1..].iter_mut().for_each(|node| node.is_silent = true);
    simulation
}

#[test]
fn a_node_of_another_cluster_does_not_bind_the_gateway_by_answering_first() {
    let mut simulation = start_with_silent_majority();
    simulation.map_response = Box::new(|mut response| {
        if let LinkResponse::Status(status) = &mut response
            && status.node.name == status.node.members[0].name
        {
            status.cluster_id = Some(2);
        }
        vec![response]
    });
    simulation.run_for_ms(500);
    assert!(simulation.get_streaming_link().is_none());
    simulation.cluster.nodes.iter_mut().for_each(|node| node.is_silent = false);
    simulation.run_for_ms(500);
    assert_ne!(simulation.get_streaming_link().unwrap().node, 0);
}

#[test]
fn listed_addresses_that_stay_silent_count_for_the_cluster_that_answers() {
    let mut simulation = start_with_silent_majority();
    simulation.run_for_ms(1500);
    assert_eq!(simulation.get_streaming_link().unwrap().node, 0);
}

#[test]
fn the_gateway_follows_the_members_of_the_only_status_before_its_one_address_is_removed() {
    let Topology::Standalone(addresses) = create_standalone_topology() else { unreachable!() };
    let mut simulation = Simulation::new(create_config(Topology::Standalone(addresses[..1].to_vec())), 1);
    let mut is_removed = false;
    simulation.map_response = Box::new(move |mut response| {
        if let LinkResponse::Status(status) = &mut response
            && std::mem::replace(&mut is_removed, true)
            && status.node.members.remove(0).name == status.node.name
        {
            status.unavailable = Some(UnavailableReason::ShuttingDown);
        }
        vec![response]
    });
    simulation.run_for_ms(2000);
    assert_ne!(simulation.get_streaming_link().unwrap().node, 0);
}
