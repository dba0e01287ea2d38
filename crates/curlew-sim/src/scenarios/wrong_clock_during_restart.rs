//! A node with a wrong clock restarts while it reaches no peer, so it reports that clock as cluster
//! time. A gateway that passed it on would make its clients stamp calls that have already expired.

use super::{accept_job, ms, run_scenario};
use crate::host::{Exit, ThreadKind};
use crate::network::{Closure, list_routes_between};

#[test]
fn a_gateway_takes_cluster_time_only_from_a_node_that_serves() {
    run_scenario(|world, [leader, follower, wrong]| {
        world.servers[wrong].clock_error_ms = 10 * 3_600_000;
        let isolation = list_routes_between(&[wrong], &[leader, follower]);
        world.close_routes(&isolation, Closure::Drop);
        world.restart_process(wrong, Exit::Kill, ms(1));
        world.run_for(ms(100));

        // Only the follower's gateway reaches the wrong node, and only while its own does not serve.
        let router_stall = ms(550);
        world.stall_threads(follower, &[ThreadKind::Router], router_stall);
        world.stall_threads(wrong, &[ThreadKind::Driver], router_stall);
        let leader_routes = list_routes_between(&[follower], &[leader]);
        let links = list_routes_between(&[wrong], &[follower]);
        world.run_for(ms(200));
        world.close_routes(&leader_routes, Closure::Hold);
        world.open_routes(&links);
        world.run_for(ms(150));
        let session = world.add_session(vec![follower]);
        let call = world.mutate_in_session(session, accept_job(0, 1));
        world.run_for(ms(100));
        assert!(!world.servers[wrong].is_ready() && !world.checker.has_committed(call));

        world.open_routes(&[leader_routes, list_routes_between(&[wrong], &[leader])].concat());
        assert_eq!(world.wait_for_commit(call), None);
    });
}
