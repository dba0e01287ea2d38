//! A call's first attempt commits and its reply is lost. The token then expires, so the next attempt
//! is refused. Reporting that refusal would tell the client that the call had no effect.

use std::time::Duration;

use curlew_client::Reply;
use curlew_types::ErrorOutcome;

use super::{accept_job, ms, run_scenario};
use crate::coverage::Path;
use crate::network::{Closure, list_routes};
use crate::world::World;

/// Returns the client's reply, if it gets no valid token for 4 s and gives up after `call_timeout`.
fn lose_reply_and_token(world: &mut World, call_timeout: Duration) -> Reply {
    (world.config.token_lifetime, world.config.call_timeout) = (ms(1000), call_timeout);
    let session = world.add_session(world.list_endpoints());
    world.run_for(ms(100));
    world.set_socket_capacity(world.clients.sessions[session].socket.unwrap(), Some(0));
    world.clients.stale_tokens_until = world.now + ms(4000);
    let call = world.mutate_in_session(session, accept_job(0, 1));
    assert_eq!(world.wait_for_commit(call), None);
    // The client retries sooner than its token expires, so the network holds that retry back.
    let requests = list_routes(&[world.clients.sessions[session].host], &world.list_endpoints());
    world.close_routes(&requests, Closure::Hold);
    world.run_for(ms(2000));
    world.open_routes(&requests);

    world.wait_until("an attempt is refused", |world| {
        world.checker.coverage.get_count(Path::TokenExpired) > 0
    });
    assert!(world.clients.sessions[session].replies.is_empty());
    world.wait_until("the call has ended", |world| world.clients.is_idle());
    world.clients.sessions[session].replies[&call].clone()
}

#[test]
fn a_client_that_gets_a_new_token_learns_the_stored_outcome() {
    run_scenario::<3>(|world, _| assert!(lose_reply_and_token(world, ms(60_000)).result.is_ok()));
}

#[test]
fn a_client_that_gives_up_reports_an_unknown_outcome() {
    run_scenario::<3>(|world, _| {
        assert_eq!(lose_reply_and_token(world, ms(3500)).result.unwrap_err().outcome, ErrorOutcome::Unknown);
    });
}
