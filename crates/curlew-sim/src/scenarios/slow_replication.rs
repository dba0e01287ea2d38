//! Entries reach one follower at once and the other three slowly or never, while heartbeats reach all.

use super::{accept_job, ms, run_scenario};
use crate::application::Mutation;
use crate::network::{Closure, list_routes_between};

#[test]
fn a_leader_stays_while_a_record_takes_over_five_seconds_to_reach_a_majority() {
    for unreachable_count in 0..3 {
        run_scenario::<5>(move |world, members @ [leader, ..]| {
            let closed_routes =
                list_routes_between(&members[5 - unreachable_count..], &members[..5 - unreachable_count]);
            world.close_routes(&closed_routes, Closure::Drop);
            let slow_routes = list_routes_between(&members[..2], &members[2..]);
            world.network.set_replication_rate(&slow_routes, Some(150_000.0));
            let term = world.get_node_status(leader).term;

            // A record of over 1 MiB is not compressed.
            let call =
                world.start_mutation(leader, Mutation::Post { zones: vec![0; 3], padding_bytes: 400_000 });
            world.run_for(ms(6000));
            assert!(!world.checker.has_committed(call));
            world.wait_until("the call has committed", |world| world.checker.has_committed(call));
            world.run_for(ms(2000));
            assert_eq!(world.get_node_status(leader).term, term);

            world.network.set_replication_rate(&slow_routes, None);
            world.open_routes(&closed_routes);
        });
    }
}

#[test]
fn a_leader_does_not_hand_over_within_a_zone_whose_entries_do_not_arrive_elsewhere() {
    run_scenario::<5>(|world, members| {
        let (zone, others) = members.split_at(2);
        let routes = list_routes_between(zone, others);
        world.network.set_replication_rate(&routes, Some(0.01));
        let term = world.get_node_status(zone[0]).term;

        let call = world.start_mutation(others[0], accept_job(0, 1));
        world.run_for(ms(8000));
        assert!(world.checker.has_committed(call));
        assert_eq!(world.get_node_status(others[0]).term.0, term.0 + 1);

        world.network.set_replication_rate(&routes, None);
    });
}
