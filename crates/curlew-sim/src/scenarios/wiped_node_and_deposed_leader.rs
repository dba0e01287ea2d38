//! A node helps a new leader to commit, and is then wiped. It has forgotten the new term too, so even
//! without voting it could acknowledge the deposed leader, and fork the log.

use curlew_protocol::link::Role;

use super::{accept_job, ms, run_scenario};
use crate::host::{Exit, ThreadKind};
use crate::network::{Closure, list_routes_between};

#[test]
fn the_wiped_node_acknowledges_nothing() {
    run_scenario(|world, [deposed, first, second]| {
        let old_term = world.get_node_status(deposed).term;
        let isolation = list_routes_between(&[deposed], &[first, second]);
        world.close_routes(&isolation, Closure::Drop);
        let stale = world.mutate_over_http(super::CLIENT, deposed, accept_job(0, 1), false);
        world.wait_for_proposal(deposed);
        world.stall_threads(deposed, &ThreadKind::ALL, ms(2500));

        world.wait_until("there is a new leader", |world| world.find_leader() != Some(deposed));
        let (leader, wiped) =
            if world.find_leader() == Some(first) { (first, second) } else { (second, first) };
        let acknowledged = world.start_mutation(leader, accept_job(0, 2));
        assert_eq!(world.wait_for_commit(acknowledged), None);

        world.stop_process(wiped, Exit::PowerLoss);
        world.servers[wiped].disk.wipe();
        let partition = list_routes_between(&[leader], &[deposed, wiped]);
        world.close_routes(&partition, Closure::Drop);
        world.open_routes(&isolation);
        world.start_process(wiped);
        world.wait_until("the pause has ended", |world| world.faults.active_count == 0);
        world.run_for(ms(500));
        let status = world.get_node_status(deposed);
        assert_eq!((status.role, status.term), (Role::Leader, old_term));
        assert_eq!(world.get_node_status(wiped).membership, status.membership, "they are in touch");
        assert!(!world.checker.has_committed(stale));

        world.open_routes(&partition);
    });
}
