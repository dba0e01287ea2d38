//! Standalone gateways start wherever a node is ready first, and then nodes fail and return.

use std::collections::BTreeMap;

use super::{create_calm_config, ms, run_worlds};
use crate::config::Config;
use crate::coverage::Path;
use crate::host::Exit;
use crate::world::{HostId, World};

const MEMBER_COUNT: usize = 5;
const GATEWAY_COUNT: usize = 13;

/// Asserts that the streams soon spread evenly over `follower_count` followers, and then stay.
fn check_balance(world: &mut World, follower_count: usize) {
    world.run_for(ms(3000));
    let mut stream_counts = BTreeMap::<HostId, usize>::new();
    for server in &world.servers[world.get_nodes().end..] {
        *stream_counts
            .entry(server.process.as_ref().unwrap().gateway.get_stream_node().unwrap())
            .or_default() += 1;
    }
    assert!(!stream_counts.contains_key(&world.find_leader().unwrap()), "{stream_counts:?}");
    let even_counts = GATEWAY_COUNT / follower_count..=GATEWAY_COUNT.div_ceil(follower_count);
    assert_eq!(stream_counts.len(), follower_count, "{stream_counts:?}");
    assert!(stream_counts.values().all(|count| even_counts.contains(count)), "{stream_counts:?}");

    let switch_count = world.checker.coverage.get_count(Path::GatewaySwitch);
    world.run_for(ms(1500));
    assert_eq!(world.checker.coverage.get_count(Path::GatewaySwitch), switch_count);
}

#[test]
fn streams_spread_evenly_over_the_followers_after_a_start_a_failover_and_a_restart() {
    let create_config =
        |seed| Config { standalone_gateway_count: GATEWAY_COUNT, ..create_calm_config(MEMBER_COUNT, seed) };
    run_worlds(create_config, |world| {
        world.set_up_cluster();
        check_balance(world, MEMBER_COUNT - 1);
        let leader = world.find_leader().unwrap();
        world.stop_process(leader, Exit::Kill);
        check_balance(world, MEMBER_COUNT - 2);
        world.start_process(leader);
        world.wait_until("every member is ready", |world| world.are_members_ready());
        check_balance(world, MEMBER_COUNT - 1);
    });
}
