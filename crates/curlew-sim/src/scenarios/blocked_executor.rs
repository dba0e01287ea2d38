//! The leader's executor blocks outside application code, while its heartbeats go on.

use super::{accept_job, ms, run_scenario};
use crate::host::ThreadKind;

#[test]
fn a_leader_that_commits_nothing_hands_over_and_an_idle_one_does_not() {
    run_scenario(|world, [leader, follower, _]| {
        let term = world.get_node_status(leader).term;
        world.run_for(ms(12_000));
        assert_eq!(world.get_node_status(leader).term, term);

        world.stall_threads(leader, &[ThreadKind::Executor], ms(20_000));
        let call = world.start_mutation(follower, accept_job(0, 1));
        world.run_for(ms(8000));
        assert!(world.checker.has_committed(call));
        assert_ne!(world.find_leader(), Some(leader));
    });
}
