//! Two forced recoveries start rival histories, and the node of the first returns. An order by epoch or by the
//! number of recoveries would let it replace the data of a working majority.

use curlew_protocol::admin::AdminRequest;

use super::{accept_job, ms, run_scenario};
use crate::host::Exit;
use crate::world::{HostId, World};

/// Runs `curlew recover` on `host`, and waits until it is ready.
pub(super) fn recover_on(world: &mut World, host: HostId) {
    world.run_for(ms(2000));
    world.send_admin_request(host, AdminRequest::Recover {}, |_, result| assert!(result.unwrap().is_ok()));
    world.wait_until("the recovery has ended", |world| {
        world.clients.is_idle() && world.servers[host].is_ready()
    });
}

#[test]
fn the_returning_minority_keeps_its_data_and_replaces_nothing() {
    run_scenario(|world, [rival, founder, other]| {
        (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
        [founder, other].into_iter().for_each(|host| world.stop_process(host, Exit::PowerLoss));
        recover_on(world, rival);
        world.wait_for_outcome(super::CLIENT, rival, accept_job(0, 1));
        let rival_epoch = world.get_observations(rival).last_committed.epoch;
        world.stop_process(rival, Exit::PowerLoss);

        world.start_process(founder);
        recover_on(world, founder);
        world.start_process(other);
        world.wait_until("the third node has joined", |world| world.servers[other].is_ready());
        world.wait_for_outcome(super::CLIENT, founder, accept_job(1, 2));
        let epoch = world.get_observations(founder).last_committed.epoch;

        world.start_process(rival);
        world.run_for(ms(6000));
        let epochs = [rival, founder, other].map(|host| world.get_observations(host).last_committed.epoch);
        assert_eq!(epochs, [rival_epoch, epoch, epoch]);
        assert_eq!([rival, founder, other].map(|host| world.servers[host].is_ready()), [false, true, true]);

        world.restart_process(rival, Exit::PowerLoss, ms(1));
        world.servers[rival].disk.wipe();
    });
}
