//! One batch gives a job to a driver and is logged. The next is refused during a handover, which is
//! then aborted in the same term. Run again on the committed state, its call would give the job to a
//! second driver, in a record whose sequence number fits behind the first.

use super::{accept_job, ms, run_scenario};
use crate::coverage::Path;
use crate::host::ThreadKind;

#[test]
fn nothing_runs_again_until_the_logged_batch_is_applied() {
    run_scenario(|world, [leader, first, second]| {
        world.config.single_input_probability = 1.0;
        let term = world.get_node_status(leader).term;
        for follower in [first, second] {
            world.stall_threads(follower, &ThreadKind::ALL, ms(950));
        }
        let logged = world.start_mutation(leader, accept_job(0, 1));
        world.wait_for_proposal(leader);
        world.run_for(ms(5));

        // The driver finds the request to hand over ahead of the second batch.
        world.stall_threads(leader, &[ThreadKind::Driver], ms(20));
        world.stall_threads(leader, &[ThreadKind::Executor], ms(10));
        let refused = world.start_mutation(leader, accept_job(0, 2));
        world.wait_for_forwarded_call(leader);
        world.begin_shutdown(leader);
        world.wait_for_proposal(leader);
        let proposal_count = world.get_observations(leader).proposal_count;

        world.step_until("the handover is aborted", |world| {
            world.checker.coverage.get_count(Path::PermitRenewedInTerm) > 0
        });
        world.run_for(ms(50));
        let status = world.get_node_status(leader);
        assert_eq!(status.writable.map(|writable| writable.term), Some(term));
        assert_eq!(
            status.writable.unwrap().last_index,
            status.commit_index.next(),
            "only the first batch is logged"
        );
        assert!(
            world.get_observations(leader).received_call_count > proposal_count,
            "the calls were forwarded again"
        );
        assert_eq!(world.get_observations(leader).proposal_count, proposal_count);

        assert_eq!(world.wait_for_commit(logged), None);
        assert_eq!(world.wait_for_commit(refused), Some("taken"));
    });
}
