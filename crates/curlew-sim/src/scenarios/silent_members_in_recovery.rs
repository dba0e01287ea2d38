//! All directories move, and some members fall silent around the start of `curlew recover`.

use curlew_protocol::admin::AdminRequest;

use super::{accept_job, ms, run_scenario};
use crate::coverage::Path;
use crate::host::{Exit, ThreadKind};
use crate::network::{Closure, list_routes_between};
use crate::world::World;

/// Only the first two of three members hold a write. The last `silent_count` of those two are silent for 3 s,
/// from `delay_ms` after the command starts. The command names nobody as lost, so the write must survive.
/// The command starts `uptime_ms` after the members.
fn check_recovery(uptime_ms: u64, silent_count: usize, delay_ms: u64) {
    run_scenario(|world, members @ [leader, follower, behind]| {
        let routes = list_routes_between(&[behind], &[leader, follower]);
        world.close_routes(&routes, Closure::Drop);
        let call = world.start_mutation(leader, accept_job(0, 1));
        assert_eq!(world.wait_for_commit(call), None);
        world.wait_until("the call is acknowledged", |world| world.clients.is_idle());
        world.checker.may_change_epoch = true;
        for host in members {
            world.restart_process(host, Exit::PowerLoss, ms(1));
            let disk = &world.servers[host].disk;
            disk.restore_image(&disk.capture_image(), false);
        }
        world.open_routes(&routes);
        world.run_for(ms(uptime_ms));

        // The first answers do not complete the survey, which the leader's would.
        let silence = |world: &mut World, host| world.stall_threads(host, &ThreadKind::ALL, ms(3000));
        silence(world, leader);
        world.send_admin_request(
            behind,
            AdminRequest::Recover { lost: Vec::new(), from: None, skip_damaged: false, latest_copies: false },
            |world, result| {
                if result.is_none_or(|result| result.is_err()) {
                    world.recover_when_all_answer();
                }
            },
        );
        if silent_count > 1 {
            if delay_ms > 0 {
                world.run_for(ms(delay_ms));
            }
            silence(world, follower);
        }
        world.check_progress();
        assert_eq!(world.checker.coverage.get_count(Path::RecordsLostInRecovery), 0);
    });
}

#[test]
fn a_silent_minority_loses_nothing() {
    check_recovery(2500, 1, 0);
}

#[test]
fn a_member_that_falls_silent_after_its_answer_loses_nothing() {
    check_recovery(2500, 2, 200);
}

#[test]
fn a_silent_majority_loses_nothing() {
    check_recovery(2500, 2, 0);
}

#[test]
fn a_majority_that_is_silent_right_after_a_start_loses_nothing() {
    check_recovery(500, 2, 0);
}
