//! A call arrives while a deploy that adds a unique index is pending. Under the old schema its record
//! would break the index, and fail to apply on every node.

use super::{accept_job, ms, run_scenario};
use crate::application::INDEX_VERSION;
use crate::network::{Closure, list_routes};

#[test]
fn the_call_waits_and_runs_under_the_new_schema() {
    run_scenario(|world, [leader, first, second]| {
        let acknowledgements = list_routes(&[first, second], &[leader]);
        world.close_routes(&acknowledgements, Closure::Hold);
        let deploy = world.deploy_version(leader, INDEX_VERSION);
        world.wait_for_proposal(leader);
        let proposal_count = world.get_observations(leader).proposal_count;
        let calls = [0, 1].map(|job| {
            let call = world.start_mutation(leader, accept_job(job, 7));
            world.wait_for_forwarded_call(leader);
            call
        });
        world.run_for(ms(50));
        assert!(!world.checker.has_committed(deploy));
        assert_eq!(world.get_observations(leader).proposal_count, proposal_count);

        world.open_routes(&acknowledgements);
        assert_eq!(world.wait_for_commit(deploy), None);
        let mut codes = calls.map(|call| world.wait_for_commit(call).map(String::from));
        codes.sort();
        assert_eq!(codes, [None, Some("duplicate_key".into())]);
    });
}
