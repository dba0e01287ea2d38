//! A mutation with `retry: false` still needs its call id and its `previous`.

use curlew_client::RequestOptions;

use super::{accept_job, ms, run_from_empty, run_scenario};
use crate::application::Mutation;
use crate::network::{Closure, list_routes, list_routes_between};

const NO_RETRY: RequestOptions = RequestOptions { retry: false };

fn create_post() -> Mutation {
    Mutation::Post { zones: vec![0], padding_bytes: 0 }
}

/// The client sends it once, but its gateway resends it to the next leader, which already has its record.
/// Without a stored outcome it would commit twice.
#[test]
fn a_gateways_resend_does_not_commit_it_twice() {
    run_scenario(|world, [leader, gateway, successor]| {
        let session = world.add_session(vec![gateway]);
        world.run_for(ms(200));
        world.close_routes(&list_routes(&[leader], &[gateway]), Closure::Drop);
        let call = world.mutate_in_session_with(session, create_post(), NO_RETRY);
        assert_eq!(world.wait_for_commit(call), None);

        let old_counts = [gateway, successor].map(|host| world.get_observations(host).received_call_count);
        let lost_routes = list_routes_between(&[leader], &[gateway, successor]);
        world.close_routes(&lost_routes, Closure::Drop);
        world.step_until("the client has a reply", |world| {
            world.clients.sessions[session].replies.contains_key(&call)
        });
        assert!(world.clients.sessions[session].replies[&call].result.is_ok());
        let counts = [gateway, successor].map(|host| world.get_observations(host).received_call_count);
        assert_ne!(counts, old_counts, "the next leader has got the call");
        world.open_routes(&lost_routes);
        world.open_routes(&list_routes(&[leader], &[gateway]));
    });
}

/// The gateway refuses `acceptJob`, and admits the next mutation before the client knows. If that one ran,
/// the session would be past `acceptJob`, whose retry would expire.
#[test]
fn it_does_not_overtake_an_earlier_mutation() {
    const CALLS_PER_S: u32 = 8;
    run_from_empty(3, |world| {
        world.config.max_requests_per_s = CALLS_PER_S;
        world.set_up_cluster();
        let session = world.add_session(vec![0]);
        world.run_for(ms(1100 - world.get_time_ms() % 1000));
        let reply_route = [(0, world.clients.sessions[session].host)];
        world.close_routes(&reply_route, Closure::Hold);
        for _ in 0..2 * CALLS_PER_S {
            world.query_in_session(session, NO_RETRY);
        }
        let accept_call = world.mutate_in_session(session, accept_job(0, 1));
        world.run_for(ms(1000));
        let post_call = world.mutate_in_session_with(session, create_post(), NO_RETRY);
        world.run_for(ms(300));
        assert!(!world.checker.has_committed(accept_call), "the rate limit has refused it");
        assert!(!world.checker.has_committed(post_call));

        world.open_routes(&reply_route);
        assert_eq!(world.wait_for_commit(accept_call), None);
    });
}
