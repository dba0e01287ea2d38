//! Two forced recoveries start rival histories, and the node of the first returns. An order by epoch or by the
//! number of recoveries would let it replace the data of a working majority.

use curlew_protocol::admin::AdminRequest;

use super::{CLIENT, accept_job, create_calm_config, ms, run_scenario, run_worlds};
use crate::application::USER_ROLE;
use crate::host::{Exit, ThreadKind};
use crate::world::{HostId, World};

/// Runs `curlew recover` on `host`, and waits until it is ready.
pub(super) fn recover_on(world: &mut World, host: HostId) {
    world.run_for(ms(2000));
    world.send_admin_request(host, AdminRequest::Recover { lost: Vec::new(), from: None }, |_, result| {
        assert!(result.unwrap().is_ok())
    });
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
        world.wait_for_outcome(CLIENT, rival, accept_job(0, 1));
        let rival_epoch = world.get_observations(rival).last_committed.epoch;
        world.stop_process(rival, Exit::PowerLoss);

        world.start_process(founder);
        recover_on(world, founder);
        world.start_process(other);
        world.wait_until("the third node has joined", |world| world.servers[other].is_ready());
        world.wait_for_outcome(CLIENT, founder, accept_job(1, 2));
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

/// Stops or pauses a majority until its events have expired. The third node stays silent, so it may hold a recovery.
fn check_idle_majority_writes_nothing(is_paused: bool) {
    let create_config = |seed| {
        let mut config = create_calm_config(3, seed);
        config.state.history_retention_ms = 5000;
        config
    };
    run_worlds(create_config, move |world| {
        world.set_up_cluster();
        assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
        let leader = world.find_leader().unwrap();
        let (majority, silent) = ([leader, (leader + 1) % 3], (leader + 2) % 3);
        world.wait_for_outcome(CLIENT, leader, accept_job(0, 1));
        world.run_for(ms(1000));
        let epoch = world.get_observations(leader).last_committed.epoch;
        let get_seq = |world: &World| world.checker.get_last_seq(epoch);
        let expected_seq = get_seq(world);
        world.stop_process(silent, Exit::PowerLoss);
        for host in majority {
            if is_paused {
                world.stall_threads(host, &ThreadKind::ALL, ms(15_000));
            } else {
                world.restart_process(host, Exit::PowerLoss, ms(15_000));
            }
        }
        world.run_for(ms(25_000));
        assert!(majority.into_iter().all(|host| world.servers[host].is_ready()));
        assert_eq!(get_seq(world), expected_seq);

        world.start_process(silent);
        world.wait_until("a time record commits", |world| get_seq(world) > expected_seq);
    });
}

#[test]
fn a_restarted_majority_commits_no_time_record_while_a_member_is_silent() {
    check_idle_majority_writes_nothing(false);
}

#[test]
fn a_paused_majority_commits_no_time_record_while_a_member_is_silent() {
    check_idle_majority_writes_nothing(true);
}
