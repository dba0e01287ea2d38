//! A member is added, and all directories move before any node has recorded that the entry committed.
//! The new epoch keeps that entry, so it must keep the member too.

use curlew_protocol::admin::AdminRequest;

use super::{ms, run_scenario};
use crate::host::Exit;
use crate::network::{Closure, list_routes};

#[test]
fn the_new_epoch_has_the_stored_member() {
    run_scenario(|world, members: [_; 3]| {
        let added = members.len();
        let name = world.servers[added].name.clone();
        let request = AdminRequest::AddMember { peer_address: name.to_string(), name };
        world.send_admin_request(members[0], request, |_, result| assert!(result.is_none()));
        // After the leader's confirmation, every node stores the change, but the leader gets no acknowledgement.
        world.run_for(ms(20));
        let to_leader = list_routes(&members[1..], &members[..1]);
        world.close_routes(&to_leader, Closure::Drop);
        world.run_for(ms(100));

        world.checker.may_change_epoch = true;
        for host in members {
            world.restart_process(host, Exit::PowerLoss, ms(1));
            let disk = &world.servers[host].disk;
            disk.restore_image(&disk.capture_image(), false);
        }
        world.open_routes(&to_leader);
        world.run_for(ms(200));
        let member_counts = members.map(|host| world.get_node_status(host).membership.get_members().count());
        assert_eq!(member_counts, [3; 3], "no node knows that the change has committed");

        world.recover_when_all_answer();
        world.start_process(added);
        world.faults.members.push(added);
    });
}
