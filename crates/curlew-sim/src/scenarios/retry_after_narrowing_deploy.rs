//! A call's first attempt commits, a deploy narrows its arguments, and a retry arrives through another gateway.
//! A check of the arguments before the search for an outcome would report that the call had no effect.

use curlew_types::{ErrorOutcome, SystemCode};

use super::{CLIENT, accept_job, ms, run_scenario};
use crate::application::{FIELD_VERSION, Mutation};
use crate::check::CallIndex;
use crate::coverage::Path;
use crate::host::Exit;
use crate::network::{Closure, list_routes};
use crate::world::{HostId, World};

const LABEL_ZONE: Mutation = Mutation::LabelZone { zone: 0 };

fn narrow_arguments(world: &mut World, gateway: HostId) {
    let deploy = world.deploy_version(gateway, FIELD_VERSION);
    assert_eq!(world.wait_for_commit(deploy), None);
}

/// Commits a call through `gateway` whose replies never reach the client, and then narrows its arguments.
fn commit_without_reply(world: &mut World, leader: HostId, gateway: HostId) -> CallIndex {
    let reply_routes = list_routes(&world.list_endpoints(), &[world.clients.http[CLIENT].host]);
    world.close_routes(&reply_routes, Closure::Drop);
    let call = world.start_mutation(gateway, LABEL_ZONE);
    assert_eq!(world.wait_for_commit(call), None);
    narrow_arguments(world, leader);
    world.run_for(ms(5000));
    world.open_routes(&reply_routes);
    assert_eq!(world.clients.http[CLIENT].floor.0, None, "no reply has arrived");
    call
}

fn check_stored_outcome(world: &mut World, gateway: HostId, call: CallIndex) {
    world.retry_over_http(CLIENT, gateway, call);
    world.wait_until("the retry has ended", |world| world.clients.is_idle());
    let cursor = world.clients.http[CLIENT].floor.0.expect("the retry has got an outcome");
    assert!(world.checker.is_successful_at(call, cursor));

    assert_eq!(world.checker.coverage.get_count(Path::InvalidCallRefused), 0);
    world.start_mutation(gateway, LABEL_ZONE);
    world.wait_until("a new call with the same arguments is refused", |world| {
        world.checker.coverage.get_count(Path::InvalidCallRefused) > 0
    });
}

#[test]
fn a_retry_through_another_gateway_gets_the_stored_outcome() {
    run_scenario(|world, [leader, first_gateway, second_gateway]| {
        let call = commit_without_reply(world, leader, first_gateway);
        check_stored_outcome(world, second_gateway, call);
    });
}

/// No node knows of the first attempt when the leader refuses the retry.
#[test]
fn an_attempt_that_is_delayed_past_its_refused_retry_may_commit() {
    run_scenario(|world, [leader, first_gateway, second_gateway]| {
        narrow_arguments(world, leader);
        let request_routes = [(world.clients.http[CLIENT].host, first_gateway)];
        world.close_routes(&request_routes, Closure::Hold);
        let call = world.start_mutation(first_gateway, LABEL_ZONE);
        world.retry_over_http(CLIENT, second_gateway, call);
        world.wait_until("the caller has stopped retrying", |world| world.clients.is_idle());
        assert!(!world.checker.has_committed(call));

        let rollback = world.deploy_version(leader, FIELD_VERSION - 1);
        assert_eq!(world.wait_for_commit(rollback), None);
        world.open_routes(&request_routes);
        assert_eq!(world.wait_for_commit(call), None);
    });
}

#[test]
fn the_next_leader_gives_a_retry_the_stored_outcome() {
    run_scenario(|world, [leader, first_gateway, second_gateway]| {
        let call = commit_without_reply(world, leader, first_gateway);
        world.restart_process(leader, Exit::PowerLoss, ms(4000));
        world.run_for(ms(3000));
        check_stored_outcome(world, second_gateway, call);
    });
}

#[test]
fn a_session_learns_the_stored_outcome_and_continues_past_a_refusal() {
    run_scenario(|world, [leader, first_gateway, second_gateway]| {
        let session = world.add_session(vec![first_gateway, second_gateway]);
        world.run_for(ms(200));
        let socket = world.clients.sessions[session].socket.unwrap();
        world.set_socket_capacity(socket, Some(0));
        let request_routes = list_routes(&[socket.client], &world.list_endpoints());
        let committed_call = world.mutate_in_session(session, LABEL_ZONE);
        assert_eq!(world.wait_for_commit(committed_call), None);
        world.close_routes(&request_routes, Closure::Hold);
        narrow_arguments(world, leader);
        assert!(world.clients.sessions[session].replies.is_empty());
        world.open_routes(&request_routes);
        world.wait_until("the call has ended", |world| world.clients.is_idle());
        assert!(world.clients.sessions[session].replies[&committed_call].result.is_ok());

        let refused_call = world.mutate_in_session(session, LABEL_ZONE);
        let next_call = world.mutate_in_session(session, accept_job(0, 1));
        world.run_for(ms(200));
        let replies = &world.clients.sessions[session].replies;
        let error = replies[&refused_call].result.as_ref().unwrap_err();
        assert_eq!(
            (error.system_code(), error.outcome),
            (Some(SystemCode::InvalidArguments), ErrorOutcome::NotExecuted)
        );
        assert!(replies[&next_call].result.is_ok());
    });
}
