//! Standalone gateways start wherever a node is ready first, and then nodes fail and return.

use std::collections::BTreeMap;

use super::{create_calm_config, ms, run_worlds};
use crate::config::Config;
use crate::coverage::Path;
use crate::host::{Exit, ThreadKind};
use crate::world::{HostId, World};

const MEMBER_COUNT: usize = 5;
const GATEWAY_COUNT: usize = 13;

fn create_config(seed: u64) -> Config {
    Config { standalone_gateway_count: GATEWAY_COUNT, ..create_calm_config(MEMBER_COUNT, seed) }
}

fn count_streams(world: &World) -> BTreeMap<HostId, usize> {
    let mut stream_counts = BTreeMap::<HostId, usize>::new();
    for server in &world.servers[world.get_nodes().end..] {
        *stream_counts
            .entry(server.process.as_ref().unwrap().gateway.get_stream_node().unwrap())
            .or_default() += 1;
    }
    stream_counts
}

/// Asserts that the streams soon spread evenly over `follower_count` followers, and then stay.
fn check_balance(world: &mut World, follower_count: usize) {
    world.run_for(ms(3000));
    let stream_counts = count_streams(world);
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

#[test]
fn a_follower_that_lost_its_streams_attracts_no_other_gateway_for_30_s() {
    run_worlds(create_config, |world| {
        world.set_up_cluster();
        check_balance(world, MEMBER_COUNT - 1);
        let follower = *count_streams(world).keys().next().unwrap();
        world.stall_threads(follower, &ThreadKind::ALL, ms(300));
        for elapsed_s in 1..30 {
            world.run_for(ms(1000));
            assert_eq!(count_streams(world).get(&follower), None, "after {elapsed_s} s");
        }
        world.run_for(ms(1500));
        check_balance(world, MEMBER_COUNT - 1);
    });
}
