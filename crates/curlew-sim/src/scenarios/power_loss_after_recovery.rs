//! All nodes run on copied files, and lose power as soon as `curlew recover` has succeeded. The founder must have
//! adopted its files by then, or it starts as a copy again, and the cluster waits for a second command.

use curlew_protocol::admin::AdminRequest;

use super::{ms, run_scenario};
use crate::host::{Exit, ThreadKind};

#[test]
fn a_recovery_of_copies_survives_a_power_loss_after_its_reply() {
    run_scenario::<3>(|world, members| {
        world.checker.may_change_epoch = true;
        for host in members {
            world.stop_process(host, Exit::PowerLoss);
            let disk = &world.servers[host].disk;
            disk.restore_image(&disk.capture_image(), false);
            world.start_process(host);
        }
        world.run_for(ms(2000));
        members.into_iter().for_each(|host| world.slow_threads(host, &[ThreadKind::LogWriter], ms(5000)));
        world.send_admin_request(
            members[0],
            AdminRequest::Recover { lost: Vec::new(), from: None, skip_damaged: false, latest_copies: false },
            move |world, result| {
                assert!(result.unwrap().is_ok());
                members.into_iter().for_each(|host| world.restart_process(host, Exit::PowerLoss, ms(1)));
            },
        );
        world.wait_until("the recovery has ended", |world| {
            world.clients.is_idle() && world.are_members_ready()
        });
    });
}
