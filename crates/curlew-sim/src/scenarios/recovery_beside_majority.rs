//! A recovery runs while the members that it leaves out go on. Each test breaks a simpler rule of recovery.

use curlew_protocol::admin::{AdminRequest, ReadmitReport};
use curlew_protocol::link::Role;

use super::rival_histories::{recover_on, wait_until_sealed};
use super::{CLIENT, accept_job, ms, run_scenario};
use crate::application::USER_ROLE;
use crate::clients::Repair;
use crate::coverage::Path;
use crate::host::{Exit, ThreadKind};
use crate::network::{Closure, list_routes_between};
use crate::world::{HostId, World};

type Routes = Vec<(HostId, HostId)>;

/// Lets `host` reach only `peers` among the servers. Returns the closed routes.
fn cut_off(world: &mut World, host: HostId, peers: &[HostId]) -> Routes {
    (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
    let others =
        Vec::from_iter((0..world.servers.len()).filter(|other| *other != host && !peers.contains(other)));
    let routes = list_routes_between(&[host], &others);
    world.close_routes(&routes, Closure::Drop);
    routes
}

fn create_recover_request(world: &World, lost: &[HostId]) -> AdminRequest {
    AdminRequest::Recover {
        lost: lost.iter().map(|&host| world.servers[host].name.clone()).collect(),
        from: None,
        skip_damaged: false,
        latest_copies: false,
    }
}

/// Starts a recovery on `asked` that only `survivor` answers, and holds back its request to seal that node.
fn hold_seal_request(world: &mut World, [asked, survivor]: [HostId; 2], lost: &[HostId]) -> Routes {
    let routes = cut_off(world, asked, &[survivor]);
    world.run_for(ms(3000));
    world.send_admin_request(asked, create_recover_request(world, lost), |_, _| {});
    world.run_for(ms(1800));
    world.close_routes(&[(asked, survivor)], Closure::Hold);
    wait_until_sealed(world, asked);
    routes
}

fn repair_cluster(world: &mut World) {
    let mut repair = Repair::new(world.faults.members.clone());
    world.wait_until("the operator has repaired the cluster", |world| repair.advance(world).is_some());
}

fn is_job_taken(world: &mut World, gateway: HostId, job: usize) -> bool {
    let call = world.start_mutation(gateway, accept_job(job, 9));
    world.wait_for_commit(call).is_some()
}

#[test]
fn a_write_that_a_survivor_acknowledges_between_its_answer_and_its_seal_is_kept() {
    run_scenario(|world, [leader, follower, stopped, asked, survivor]| {
        world.stop_process(stopped, Exit::PowerLoss);
        let routes = hold_seal_request(world, [asked, survivor], &[leader, follower, stopped]);
        let call = world.mutate_over_http(CLIENT, leader, accept_job(0, 1), false);
        assert_eq!(world.wait_for_commit(call), None);
        world.open_routes(&[(asked, survivor)]);
        wait_until_sealed(world, survivor);
        let late_call = world.mutate_over_http(CLIENT, leader, accept_job(1, 2), false);
        world.wait_until("the new epoch serves", |world| world.servers[asked].is_ready());
        assert_eq!((world.checker.count_epochs(), world.checker.has_committed(late_call)), (2, false));

        world.open_routes(&routes);
        world.start_process(stopped);
        repair_cluster(world);
        assert!(is_job_taken(world, asked, 0));
    });
}

#[test]
fn a_request_to_seal_that_arrives_after_its_command_has_ended_seals_nothing() {
    run_scenario(|world, [leader, first, second, asked, survivor]| {
        let routes = hold_seal_request(world, [asked, survivor], &[leader, first, second]);
        world.wait_until("the command has timed out", |world| world.clients.is_idle());
        world.open_routes(&[(asked, survivor)]);
        world.run_for(ms(500));
        assert_eq!(world.get_node_status(survivor).role, Role::Follower);

        world.open_routes(&routes);
        repair_cluster(world);
        assert_eq!(world.checker.count_epochs(), 1);
    });
}

#[test]
fn a_client_from_another_epoch_gets_no_data_and_seals_no_node() {
    run_scenario(|world, [leader, follower, recovered]| {
        let routes = cut_off(world, recovered, &[]);
        recover_on(world, recovered);
        world.wait_for_outcome(CLIENT, recovered, accept_job(0, 1));
        [leader, follower].into_iter().for_each(|gateway| world.query_over_http(CLIENT, gateway, true));
        world.run_for(ms(1000));
        assert_eq!(world.checker.coverage.get_count(Path::UnknownEpochRefused), 2);
        let other_client = world.add_http_client(USER_ROLE);
        world.wait_for_outcome(other_client, follower, accept_job(1, 2));

        world.open_routes(&routes);
        repair_cluster(world);
    });
}

#[test]
fn a_readmitted_node_keeps_a_write_whose_commit_it_has_not_heard_of() {
    run_scenario(|world, [leader, follower, recovered]| {
        let routes = cut_off(world, recovered, &[]);
        world.close_routes(&[(follower, leader)], Closure::Hold);
        let call = world.mutate_over_http(CLIENT, leader, accept_job(0, 1), false);
        world.run_for(ms(100));
        world.close_routes(&[(leader, follower)], Closure::Drop);
        world.open_routes(&[(follower, leader)]);
        assert_eq!(world.wait_for_commit(call), None);
        let [committed, noted] = [leader, follower].map(|host| world.get_observations(host).last_committed);
        assert!(noted < committed);
        world.stop_process(leader, Exit::PowerLoss);
        world.servers[leader].disk.wipe();

        recover_on(world, recovered);
        world.open_routes(&[routes, vec![(leader, follower)]].concat());
        wait_until_sealed(world, follower);
        let request = AdminRequest::ReadmitMember { name: world.servers[follower].name.clone() };
        let body = world.try_admin_request(recovered, request).unwrap().unwrap();
        assert_eq!(serde_json::from_str::<ReadmitReport>(&body).unwrap().missing_record_count, Some(1));
        world.start_process(leader);
        world.wait_until("every member is ready", |world| world.are_members_ready());
        assert_eq!(world.checker.coverage.get_count(Path::KeptFilesChecked), 1);
    });
}

#[test]
fn a_majority_that_a_mistaken_recovery_has_sealed_is_recovered_with_its_writes() {
    run_scenario(|world, [leader, follower, mistaken]| {
        let routes = cut_off(world, mistaken, &[]);
        recover_on(world, mistaken);
        world.wait_for_outcome(CLIENT, leader, accept_job(0, 1));
        world.open_routes(&routes);
        [leader, follower].into_iter().for_each(|host| wait_until_sealed(world, host));

        world.stop_process(mistaken, Exit::Kill);
        world.run_for(ms(1000));
        world.try_admin_request(leader, create_recover_request(world, &[mistaken])).unwrap().unwrap();
        world.wait_until("the majority serves", |world| world.servers[leader].is_ready());
        world.start_process(mistaken);
        repair_cluster(world);
        assert!(is_job_taken(world, mistaken, 0));
    });
}

/// The empty node's status names the old epoch while it is sealed only if it `has_heard_majority`.
fn check_empty_node_leaves_abandoned_recovery(has_heard_majority: bool) {
    run_scenario(move |world, [leader, first, second, founder, empty]| {
        (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
        let routes = list_routes_between(&[founder, empty], &[leader, first, second]);
        world.restart_process(empty, Exit::PowerLoss, ms(1));
        world.servers[empty].disk.wipe();
        if has_heard_majority {
            let leader_routes = list_routes_between(&[empty], &[leader]);
            world.close_routes(&leader_routes, Closure::Drop);
            world.run_for(ms(500));
            world.open_routes(&leader_routes);
        }
        world.close_routes(&routes, Closure::Drop);
        world.run_for(ms(3000));
        let request = create_recover_request(world, &[leader, first, second]);
        world.send_disruptive_request(founder, request, |_, _| {});
        world.step_until("the empty node is sealed", |world| world.is_sealed(empty));
        world.step_until("the empty node knows of the new epoch", |world| {
            world.checker.count_epochs() == 2 && world.get_node_status(empty).membership.is_forming()
        });
        world.stop_process(founder, Exit::PowerLoss);
        world.run_for(ms(100));
        assert_eq!(world.get_node_status(empty).data_epoch, None);

        world.open_routes(&routes);
        world.wait_until("the empty node votes", |world| world.get_node_status(empty).is_settled);
        assert_eq!(world.get_node_status(empty).data_epoch, world.get_node_status(leader).data_epoch);
        world.run_for(ms(500));
        world.restart_process(empty, Exit::PowerLoss, ms(1));
        world.wait_until("it is ready again", |world| world.servers[empty].is_ready());
        world.servers[founder].disk.wipe();
        world.start_process(founder);
    });
}

#[test]
fn an_empty_node_whose_recovery_is_abandoned_drops_its_seal_and_joins_the_majority() {
    check_empty_node_leaves_abandoned_recovery(true);
}

#[test]
fn a_node_that_left_an_abandoned_recovery_while_it_was_empty_restarts_without_a_seal() {
    check_empty_node_leaves_abandoned_recovery(false);
}

#[test]
fn a_removed_node_refuses_the_cursor_of_a_recovery_without_lost_members() {
    run_scenario(|world, [leader, copied, removed]| {
        let routes = cut_off(world, removed, &[]);
        let request = AdminRequest::RemoveMember { name: world.servers[removed].name.clone() };
        world.try_admin_request(leader, request).unwrap().unwrap();
        world.faults.members.retain(|member| *member != removed);
        // The rest must take under a second, after which the removed node refuses every call as `unavailable`.
        world.restart_process(copied, Exit::PowerLoss, ms(1));
        let disk = &world.servers[copied].disk;
        disk.restore_image(&disk.capture_image(), false);
        world.wait_until("the recovery is accepted", |world| {
            world.try_admin_request(leader, create_recover_request(world, &[])).unwrap().is_ok()
        });
        let find_ready =
            |world: &World| [leader, copied].into_iter().find(|&host| world.servers[host].is_ready());
        world.step_until("the new epoch serves", |world| find_ready(world).is_some());
        world.start_mutation(find_ready(world).unwrap(), accept_job(0, 1));
        world.step_until("the client has a cursor", |world| world.clients.http[CLIENT].floor.0.is_some());
        assert_eq!((world.checker.count_epochs(), world.checker.has_lost_members()), (2, false));

        world.query_over_http(CLIENT, removed, true);
        world.run_for(ms(1000));
        assert_eq!(world.checker.coverage.get_count(Path::UnknownEpochRefused), 1);
        world.open_routes(&routes);
    });
}

#[test]
fn a_repair_ends_with_the_current_members_although_a_removed_node_still_reports_that_it_leads() {
    run_scenario(|world, members @ [removed, other, _]| {
        world.stall_threads(removed, &[ThreadKind::Driver], ms(10_000));
        world.run_for(ms(3000));
        let request = AdminRequest::RemoveMember { name: world.servers[removed].name.clone() };
        world.try_admin_request(other, request).unwrap().unwrap();

        let (mut repair, mut membership) = (Repair::new(members.to_vec()), None);
        world.wait_until("the remaining members serve", |world| {
            membership = repair.advance(world);
            membership.is_some()
        });
        assert!(world.get_node_status(removed).writable.is_some());
        world.adopt_members(&membership.unwrap());
        assert!(world.faults.members.len() == 2 && !world.faults.members.contains(&removed));
    });
}

#[test]
fn the_restarted_node_of_an_abandoned_recovery_serves_nobody_beside_the_majority() {
    run_scenario(|world, [leader, _, abandoned]| {
        let routes = cut_off(world, abandoned, &[]);
        recover_on(world, abandoned);
        world.wait_for_outcome(CLIENT, abandoned, accept_job(0, 1));
        world.stop_process(abandoned, Exit::PowerLoss);
        world.open_routes(&routes);
        let other_client = world.add_http_client(USER_ROLE);
        world.wait_for_outcome(other_client, leader, accept_job(1, 2));

        world.start_process(abandoned);
        for _ in 0..8000 {
            world.run_for(ms(1));
            let may_vote = world.read_status(abandoned).is_some_and(|status| status.is_settled);
            assert!(!may_vote && !world.servers[abandoned].is_ready(), "the abandoned epoch serves");
        }
        assert!(world.is_sealed(abandoned));
        repair_cluster(world);
    });
}
