//! Two of five disks are lost, and one is replaced. As soon as that node is ready, another disk is lost
//! and the power fails. If all forgot that joint consensus had ended, they would need three of the old
//! voters, of which two are left.

use super::run_scenario;
use crate::host::Exit;

#[test]
fn a_ready_node_remembers_the_end_of_joint_consensus() {
    run_scenario(|world, [leader, follower, replaced, lost_first, lost_next]| {
        for host in [replaced, lost_first] {
            world.stop_process(host, Exit::PowerLoss);
            world.servers[host].disk.wipe();
        }
        world.start_process(replaced);
        world.step_until("the replaced node is ready", |world| world.servers[replaced].is_ready());

        for host in [leader, follower, replaced, lost_next] {
            world.stop_process(host, Exit::PowerLoss);
        }
        world.servers[lost_next].disk.wipe();
        (0..5).for_each(|host| world.start_process(host));
    });
}
