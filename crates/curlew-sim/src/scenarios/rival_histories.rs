//! Two forced recoveries start rival epochs, and the node of the first returns. No node may choose between them.

use curlew_protocol::admin::AdminRequest;
use curlew_protocol::link::Role;

use super::{CLIENT, accept_job, create_calm_config, ms, run_scenario, run_worlds};
use crate::application::USER_ROLE;
use crate::host::{Exit, ThreadKind};
use crate::world::{HostId, World};

/// Runs `curlew recover` on `host` with all other members as lost, and waits until it is ready.
pub(super) fn recover_on(world: &mut World, host: HostId) {
    world.run_for(ms(2000));
    let others = world.faults.members.iter().filter(|member| **member != host);
    let lost = others.map(|&member| world.servers[member].name.clone()).collect();
    world
        .try_admin_request(
            host,
            AdminRequest::Recover { lost, from: None, skip_damaged: false, latest_copies: false },
        )
        .unwrap()
        .unwrap();
    world.wait_until("the recovery has ended", |world| world.servers[host].is_ready());
}

pub(super) fn wait_until_sealed(world: &mut World, host: HostId) {
    world.wait_until("the node is sealed", |world| {
        world.servers[host].get_status().is_some_and(|status| status.role == Role::Sealed)
    });
}

/// Starts the lost member `host`, which must seal itself, and readmits it.
pub(super) fn start_and_readmit(world: &mut World, host: HostId) {
    world.start_process(host);
    wait_until_sealed(world, host);
    let request = AdminRequest::ReadmitMember { name: world.servers[host].name.clone() };
    world.try_admin_request(host, request).unwrap().unwrap();
    world.wait_until("the readmitted node is ready", |world| world.servers[host].is_ready());
}

#[test]
fn rival_epochs_seal_each_other_and_replace_nothing_until_the_operator_chooses() {
    run_scenario(|world, members @ [rival, founder, other]| {
        (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
        [founder, other].into_iter().for_each(|host| world.stop_process(host, Exit::PowerLoss));
        recover_on(world, rival);
        world.wait_for_outcome(CLIENT, rival, accept_job(0, 1));
        let rival_epoch = world.get_observations(rival).last_committed.epoch;
        world.stop_process(rival, Exit::PowerLoss);

        world.start_process(founder);
        recover_on(world, founder);
        start_and_readmit(world, other);
        // The first client's cursor is of an epoch that this one has not retired.
        let second_client = world.add_http_client(USER_ROLE);
        world.wait_for_outcome(second_client, founder, accept_job(1, 2));
        let epoch = world.get_observations(founder).last_committed.epoch;

        world.start_process(rival);
        members.into_iter().for_each(|host| wait_until_sealed(world, host));
        world.run_for(ms(6000));
        let epochs = members.map(|host| world.get_observations(host).last_committed.epoch);
        assert_eq!(epochs, [rival_epoch, epoch, epoch]);
        assert_eq!(members.map(|host| world.servers[host].is_ready()), [false; 3]);

        let request = AdminRequest::Recover {
            lost: Vec::new(),
            from: Some(world.servers[founder].name.clone()),
            skip_damaged: false,
            latest_copies: false,
        };
        world.try_admin_request(rival, request).unwrap().unwrap();
        world.wait_until("every member is ready", |world| world.are_members_ready());
        world.run_for(ms(500));
        let rejections = [0, 1].map(|job| {
            let call = world.start_mutation(rival, accept_job(job, 3));
            world.wait_for_commit(call).is_some()
        });
        assert_eq!(rejections, [false, true], "only the job of the chosen epoch is taken");
    });
}

/// Stops or pauses a majority until its events have expired. The silent third node does not delay their removal.
fn check_idle_majority_removes_events(is_paused: bool) {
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
        assert!(get_seq(world) > expected_seq);
        world.start_process(silent);
    });
}

#[test]
fn a_restarted_majority_commits_a_time_record_while_a_member_is_silent() {
    check_idle_majority_removes_events(false);
}

#[test]
fn a_paused_majority_commits_a_time_record_while_a_member_is_silent() {
    check_idle_majority_removes_events(true);
}
