//! An idle cluster removes a member, and the power fails as soon as that is acknowledged. If the nodes forgot
//! that the removal committed, the two that return would need a third voter.

use curlew_protocol::admin::AdminRequest;

use super::run_scenario;
use crate::host::Exit;

#[test]
fn a_majority_of_the_remaining_members_elects_a_leader() {
    run_scenario(|world, [leader, first, second, removed]| {
        let request = AdminRequest::RemoveMember { name: world.servers[removed].name.clone() };
        world.send_admin_request(leader, request, |_, result| assert!(result.unwrap().is_ok()));
        world.step_until("the removal is acknowledged", |world| world.clients.is_idle());
        for host in [leader, first, second, removed] {
            world.stop_process(host, Exit::PowerLoss);
        }
        world.faults.members = vec![leader, first, second];
        [first, second].into_iter().for_each(|host| world.start_process(host));
        world.wait_until("the majority is ready", |world| world.servers[first].is_ready());
        [leader, removed].into_iter().for_each(|host| world.start_process(host));
    });
}
