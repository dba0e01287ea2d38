//! A node acknowledges an entry and is rolled back without a trace. The three peers that it can ask do
//! not have the entry, because it is still on its way. One then gets it, so it commits. If the node
//! trusted their answers, it would elect a leader without the entry together with the other two.

use curlew_protocol::link::Role;

use super::{accept_job, ms, run_scenario};
use crate::host::Exit;
use crate::network::{Closure, list_routes, list_routes_between};

#[test]
fn the_node_casts_no_vote_until_a_leader_has_caught_it_up() {
    run_scenario(|world, [leader, rolled_back, late, third, fourth]| {
        let image = world.servers[rolled_back].disk.capture_image();
        let reports = list_routes(&[rolled_back], &[late, third, fourth]);
        let (late_append, lost_appends) = ([(leader, late)], list_routes(&[leader], &[third, fourth]));
        world.close_routes(&reports, Closure::Drop);
        world.close_routes(&late_append, Closure::Hold);
        world.close_routes(&lost_appends, Closure::Drop);
        let call = world.start_mutation(leader, accept_job(0, 1));
        world.wait_for_proposal(leader);
        world.run_for(ms(10));
        assert_ne!(world.servers[rolled_back].disk.capture_image(), image);

        world.stop_process(rolled_back, Exit::PowerLoss);
        world.servers[rolled_back].disk.restore_image(&image, true);
        let leader_routes = list_routes_between(&[leader], &[rolled_back]);
        world.close_routes(&leader_routes, Closure::Drop);
        world.open_routes(&reports);
        world.start_process(rolled_back);
        world.step_until("the three peers have answered", |world| {
            let reason =
                world.servers[rolled_back].get_status().and_then(|status| status.not_ready_reason.as_deref());
            reason == Some("checking the disk after a restart; waiting for a leader")
        });
        assert!(!world.checker.has_committed(call));

        let partition = list_routes_between(&[leader, late], &[rolled_back, third, fourth]);
        world.close_routes(&partition, Closure::Drop);
        world.open_routes(&late_append);
        assert_eq!(world.wait_for_commit(call), None, "the forgotten acknowledgement has counted");
        world.run_for(ms(2000));
        assert_eq!(world.get_node_status(rolled_back).role, Role::Recovering);
        assert_eq!([third, fourth].map(|host| world.get_node_status(host).role), [Role::Candidate; 2]);

        world.open_routes(&[partition, leader_routes, lost_appends].concat());
    });
}
