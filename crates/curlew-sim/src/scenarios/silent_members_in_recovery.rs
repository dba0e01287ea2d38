//! All directories move, and some members fall silent around the start of `curlew recover`.

use super::{accept_job, ms, run_scenario};
use crate::coverage::Path;
use crate::host::{Exit, ThreadKind};
use crate::network::{Closure, list_routes_between};
use crate::world::World;

/// Only the first two of three members hold a write. The last `silent_count` of those two are silent for 3 s,
/// from `delay_ms` after the command starts. Checks whether the write is lost, and whether the checker accepts that.
/// The command starts `uptime_ms` after the members.
fn check_recovery(uptime_ms: u64, silent_count: usize, delay_ms: u64, expects_loss: bool) {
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
        world.send_recover_command(behind, |_, _| {});
        if silent_count > 1 {
            if delay_ms > 0 {
                world.run_for(ms(delay_ms));
            }
            silence(world, follower);
        }
        world.check_progress();
        let is_lost = world.checker.coverage.get_count(Path::RecordsLostInRecovery) > 0;
        let is_majority_silent = silent_count > 1 && delay_ms == 0;
        assert_eq!((is_lost, world.checker.is_loss_accepted), (expects_loss, is_majority_silent));
    });
}

#[test]
fn a_silent_minority_loses_nothing() {
    check_recovery(2500, 1, 0, false);
}

#[test]
fn a_member_that_falls_silent_after_its_answer_loses_nothing() {
    check_recovery(2500, 2, 200, false);
}

#[test]
fn a_silent_majority_loses_its_write() {
    check_recovery(2500, 2, 0, true);
}

#[test]
fn a_majority_that_is_silent_right_after_a_start_loses_nothing() {
    check_recovery(500, 2, 0, false);
}
