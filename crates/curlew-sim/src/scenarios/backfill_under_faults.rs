//! A deploy reads the stored rows while the old application writes and the leader fails.

use super::{accept_job, run_scenario};
use crate::application::{JOB_COUNT, Mutation, NoteField, REFERENCE_VERSION};
use crate::check::CallIndex;
use crate::host::Exit;
use crate::network::{Closure, list_routes};
use crate::world::{HostId, World};

impl World {
    pub(super) fn commit_mutation(&mut self, gateway: HostId, mutation: Mutation) {
        let call = self.start_mutation(gateway, mutation);
        assert_eq!(self.wait_for_commit(call), None);
    }

    /// Gives every job but the last its own driver and the first one a note, and stages the last version.
    fn start_backfill(&mut self, gateway: HostId) -> CallIndex {
        (0..JOB_COUNT - 1).for_each(|job| self.commit_mutation(gateway, accept_job(job, job as u64)));
        self.commit_mutation(gateway, Mutation::PutNote { note: 0, field: NoteField::Pin, job: 0 });
        let deploy = self.deploy_version(gateway, REFERENCE_VERSION);
        self.step_until("the deploy is staged", |world| world.checker.has_staged_deploy());
        deploy
    }
}

#[test]
fn the_next_leader_finishes_the_backfill() {
    run_scenario(|world, [leader, follower, _]| {
        let deploy = world.start_backfill(follower);
        world.wait_for_proposal(leader);
        world.stop_process(leader, Exit::PowerLoss);
        assert!(!world.checker.has_committed(deploy));
        assert_eq!(world.wait_for_commit(deploy), None);
        let call = world.start_mutation(follower, Mutation::CompleteJob { job: 0 });
        assert_eq!(world.wait_for_commit(call), Some("broken_reference"));
        world.start_process(leader);
    });
}

#[test]
fn a_write_that_breaks_a_new_constraint_commits_and_fails_the_deploy() {
    for mutation in [accept_job(JOB_COUNT - 1, 0), Mutation::CompleteJob { job: 0 }] {
        run_scenario(|world, [leader, first, second]| {
            let deploy = world.start_backfill(leader);
            let acknowledgements = list_routes(&[first, second], &[leader]);
            world.close_routes(&acknowledgements, Closure::Hold);
            let call = world.start_mutation(leader, mutation.clone());
            world.wait_for_forwarded_call(leader);
            world.open_routes(&acknowledgements);
            assert_eq!(world.wait_for_commit(call), None);
            assert_eq!(world.wait_for_commit(deploy), Some("invalid_deploy"));
        });
    }
}
