//! A session calls a flooded procedure and others. Its gateway refuses some of those calls for lack of credits,
//! and no later call may overtake them, with or without a failover.

use super::{ms, run_from_empty};
use crate::application::Mutation;
use crate::coverage::Path;
use crate::host::Exit;

fn check_session_under_flood(has_failover: bool) {
    run_from_empty(3, |world| {
        (world.config.max_requests_per_s, world.config.max_queued_mutations) = (u32::MAX, 1 << 15);
        world.set_up_cluster();
        world.run_for(ms(1000));
        let leader = world.find_leader().unwrap();
        let session = world.add_session(vec![(leader + 1) % 3]);
        world.run_for(ms(200));
        world.flood_leader(leader, session);
        // A gateway spares a caller with at most 8 waiting calls.
        for delay_ms in (900..2000).step_by(200) {
            world.undo_after(ms(delay_ms), move |world| {
                for _ in 0..12 {
                    world.mutate_in_session(session, Mutation::Post { zones: vec![0], padding_bytes: 0 });
                }
            });
        }
        world.wait_until("the gateway refuses a call for lack of credits", |world| {
            world.checker.coverage.get_count(Path::ExcessCallRefused) > 0
        });
        if has_failover {
            world.restart_process(leader, Exit::Kill, ms(1000));
        }
    });
}

#[test]
fn the_session_keeps_its_order_while_its_gateway_refuses_the_excess() {
    check_session_under_flood(false);
}

#[test]
fn the_session_keeps_its_order_when_the_overloaded_leader_dies() {
    check_session_under_flood(true);
}
