//! Every member has answered the node that runs `curlew recover`, but one has not yet answered the
//! founder. The new epoch must take no writes without that member.

use curlew_protocol::admin::AdminRequest;

use super::{accept_job, ms, run_scenario};
use crate::host::{Exit, ThreadKind};
use crate::network::{Closure, list_routes};

#[test]
fn the_founder_waits_for_the_members_that_answered_the_operator() {
    run_scenario(|world, [founder, asked, late]| {
        (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
        let reports = [(late, founder)];
        world.close_routes(&reports, Closure::Hold);
        for host in [asked, late] {
            world.restart_process(host, Exit::PowerLoss, ms(1));
            world.servers[host].disk.wipe();
        }
        world.run_for(ms(2000));
        let reason = world.get_node_status(asked).not_ready_reason.as_deref().unwrap();
        assert!(reason.contains("a majority has lost data"), "every member has answered: {reason}");

        let old_cursor = world.checker.newest_cursor;
        world.send_admin_request(
            asked,
            AdminRequest::Recover { lost: Vec::new(), from: None, skip_damaged: false, latest_copies: false },
            |_, result| assert!(result.unwrap().is_ok()),
        );
        for _ in 0..5000 {
            world.run_for(ms(1));
            let is_writable =
                [founder, asked].into_iter().any(|host| world.get_node_status(host).writable.is_some());
            assert!(world.checker.count_epochs() == 1 || !is_writable);
        }
        let call = world.start_mutation(founder, accept_job(0, 1));
        world.run_for(ms(1000));
        assert_eq!(world.checker.newest_cursor, old_cursor, "a record has committed without the late member");

        world.open_routes(&reports);
        world.step_until("a record has committed", |world| world.checker.newest_cursor != old_cursor);
        let members = Vec::from_iter(world.get_node_status(founder).membership.get_members());
        assert!(members.len() == 3 && members.iter().all(|member| member.is_voter), "{members:?}");
        assert_eq!(world.wait_for_commit(call), None);
    });
}

#[test]
fn a_pause_of_the_asked_node_makes_no_member_count_as_lost() {
    run_scenario(|world, members: [_; 3]| {
        (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
        for host in members {
            world.restart_process(host, Exit::PowerLoss, ms(1));
            let disk = &world.servers[host].disk;
            disk.restore_image(&disk.capture_image(), false);
        }
        world.run_for(ms(500));
        // The members' answers are in flight when the pause begins.
        let answers = list_routes(&members[1..], &members[..1]);
        world.close_routes(&answers, Closure::Hold);
        world.send_admin_request(
            members[0],
            AdminRequest::Recover { lost: Vec::new(), from: None, skip_damaged: false, latest_copies: false },
            |_, _| {},
        );
        world.run_for(ms(20));
        world.stall_threads(members[0], &ThreadKind::ALL, ms(2700));
        world.open_routes(&answers);
        for _ in 0..3000 {
            world.run_for(ms(1));
            let status = world.get_node_status(members[0]);
            let voter_count = status.membership.get_members().filter(|member| member.is_voter).count();
            assert!(voter_count != 1 || status.writable.is_none(), "the paused node founded the epoch alone");
        }
    });
}
