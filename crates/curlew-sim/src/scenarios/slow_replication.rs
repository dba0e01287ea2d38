//! Entries reach one follower at once and the other three slowly or never, while heartbeats reach all.

use super::{accept_job, ms, run_scenario};
use crate::application::Mutation;
use crate::network::{Closure, list_routes_between};

/// Its record has 1.2 MB, which is too large to be compressed.
fn create_large_mutation() -> Mutation {
    Mutation::Post { zones: vec![0; 3], padding_bytes: 400_000 }
}

#[test]
fn a_record_that_takes_over_five_seconds_to_reach_a_majority_commits_after_one_handover() {
    for unreachable_count in 0..3 {
        run_scenario::<5>(move |world, members @ [leader, ..]| {
            let closed_routes =
                list_routes_between(&members[5 - unreachable_count..], &members[..5 - unreachable_count]);
            world.close_routes(&closed_routes, Closure::Drop);
            let slow_routes = list_routes_between(&members[..2], &members[2..]);
            world.network.set_replication_rate(&slow_routes, Some(150_000.0));
            let term = world.get_node_status(leader).term;

            let call = world.start_mutation(leader, create_large_mutation());
            world.run_for(ms(6000));
            assert!(!world.checker.has_committed(call));
            world.wait_until("the call has committed", |world| world.checker.has_committed(call));
            world.run_for(ms(2000));
            assert_eq!(world.get_node_status(leader).term.0, term.0 + 1);

            world.network.set_replication_rate(&slow_routes, None);
            world.open_routes(&closed_routes);
        });
    }
}

#[test]
fn a_zone_whose_entries_do_not_arrive_elsewhere_stops_leading_after_one_handover() {
    // The handover comes after 5 s, and the successor's timeout for the large record is 23 s.
    // The timeout for the small record can expire before the handover.
    // If both directions are blocked, the other nodes' pings show that, and the zone's second node need not lead.
    for (is_large, is_two_way, max_stall_ms, min_term_count) in
        [(true, false, 31_000, 2), (true, true, 12_000, 1), (false, true, 12_000, 1)]
    {
        run_scenario::<5>(move |world, members| {
            let (zone, others) = members.split_at(2);
            let mut routes = list_routes_between(zone, others);
            routes.retain(|(from, _)| is_two_way || zone.contains(from));
            world.network.set_replication_rate(&routes, Some(0.01));
            let term = world.get_node_status(zone[0]).term;

            world
                .start_mutation(others[0], if is_large { create_large_mutation() } else { accept_job(0, 1) });
            world.run_for(ms(max_stall_ms));
            let call = world.start_mutation(others[0], create_large_mutation());
            world.run_for(ms(1000));
            assert!(world.checker.has_committed(call));
            assert!((min_term_count..=2).contains(&(world.get_node_status(others[0]).term.0 - term.0)));

            world.network.set_replication_rate(&routes, None);
        });
    }
}

#[test]
fn a_leader_whose_own_links_are_slow_hands_over_after_five_seconds() {
    run_scenario::<5>(|world, [leader, successor, others @ ..]| {
        let routes = list_routes_between(&[leader], &others);
        world.network.set_replication_rate(&routes, Some(70_000.0));
        let call = world.start_mutation(leader, create_large_mutation());
        world.run_for(ms(8000));
        assert!(world.checker.has_committed(call));
        assert_eq!(world.find_leader(), Some(successor));

        world.network.set_replication_rate(&routes, None);
    });
}
