//! The leader's executor is slow throughout, and a light load never ends. For a while the clients send many times
//! what it can run, and the gateways are too short of CPU to answer heartbeats, so clients move and reconnect. Retries
//! and backlogs must not keep the cluster overloaded afterwards.

use std::time::Duration;

use curlew_types::SystemCode;
use rand::Rng;

use super::{create_calm_config, ms, run_worlds};
use crate::application::{Mutation, draw_rooms};
use crate::check::CallIndex;
use crate::config::Config;
use crate::host::ThreadKind;
use crate::world::World;

const SESSION_COUNT: usize = 20;
const LIGHT_CALL_INTERVAL: Duration = Duration::from_millis(500);
const HEAVY_CALL_INTERVAL: Duration = Duration::from_millis(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A client fails no call as `overloaded` until its backoffs exceed this.
const RETRY_BUDGET: Duration = Duration::from_secs(5);

/// Makes a call of a random session, and waits for `interval`.
fn send_call(world: &mut World, interval: Duration) -> (usize, CallIndex) {
    let session = world.random.random_range(0..SESSION_COUNT);
    let call = world.mutate_in_session(session, Mutation::Post { zones: vec![0], padding_bytes: 0 });
    world.run_for(interval);
    (session, call)
}

fn run_light_load(world: &mut World, duration: Duration) -> Vec<(usize, CallIndex)> {
    let call_count = duration.div_duration_f32(LIGHT_CALL_INTERVAL) as usize;
    (0..call_count).map(|_| send_call(world, LIGHT_CALL_INTERVAL)).collect()
}

fn has_succeeded(world: &World, (session, call): (usize, CallIndex)) -> bool {
    world.clients.sessions[session].replies.get(&call).is_some_and(|reply| reply.result.is_ok())
}

fn count_connection_changes(world: &World) -> usize {
    world.clients.sessions.iter().map(|session| session.standby_count + session.loss_count).sum()
}

fn count_pending_calls(world: &World) -> usize {
    world.clients.sessions.iter().map(|session| session.core.pending_count()).sum()
}

#[test]
fn the_cluster_serves_a_light_load_again_after_an_overload() {
    let create_config = |seed| Config {
        standalone_gateway_count: 2,
        max_requests_per_s: u32::MAX,
        max_queued_mutations: 1 << 15,
        call_timeout: CALL_TIMEOUT,
        speculation: None,
        // A node's thread takes all waiting inputs at once.
        single_input_probability: 0.0,
        ..create_calm_config(3, seed)
    };
    run_worlds(create_config, |world| {
        world.set_up_cluster();
        let gateways = Vec::from_iter(world.get_standalone_gateways());
        for _ in 0..SESSION_COUNT {
            let (session, rooms) = (world.add_session(gateways.clone()), draw_rooms(&mut world.random));
            world.join_rooms(session, rooms, false);
        }
        world.run_for(ms(1000));
        for host in 0..3 {
            world.slow_threads(host, &[ThreadKind::Executor], ms(61_000));
        }
        let mut peak_pending_count = 0;
        for index in 0..4 {
            world.stall_threads(gateways[index % 2], &[ThreadKind::Gateway], ms(2000));
            for _ in 0..250 {
                send_call(world, HEAVY_CALL_INTERVAL);
                peak_pending_count = peak_pending_count.max(count_pending_calls(world));
            }
        }
        assert!(peak_pending_count > 500, "at most {peak_pending_count} calls were pending");
        assert!(count_connection_changes(world) >= SESSION_COUNT / 2, "clients have moved or reconnected");

        // The backlog is minutes of work for the executor, and another procedure does not wait for it.
        let other_session = world.add_session(gateways);
        let other_call = world.mutate_in_session(other_session, Mutation::GetDriver { job: 0 });
        let (mut has_overtaken, mut backlog_time) = (false, world.now);
        for _ in 0..10 {
            run_light_load(world, LIGHT_CALL_INTERVAL);
            if count_pending_calls(world) > 500 {
                has_overtaken |= has_succeeded(world, (other_session, other_call));
                backlog_time = world.now;
            }
        }
        assert!(has_overtaken, "a call of another procedure did not succeed while over 500 were pending");
        let pending_count = count_pending_calls(world);
        // A client fails its waiting calls once its retry budget is spent, which can be within these 15 s.
        let sessions = world.clients.sessions.iter();
        let results = sessions.flat_map(|session| session.replies.values()).map(|reply| &reply.result);
        let succeeded_count = results.clone().filter(|result| result.is_ok()).count();
        let errors = Vec::from_iter(results.filter_map(|result| result.as_ref().err()));
        assert!(errors.iter().all(|error| error.system_code() == Some(SystemCode::Overloaded)), "{errors:?}");
        assert!(
            pending_count + errors.len() > 850 && pending_count > 2 * succeeded_count,
            "{pending_count} calls are pending, and {succeeded_count} have succeeded"
        );

        let change_count = count_connection_changes(world);
        // Clients resend a call until its timeout. The time to recover counts from the last backlog of over 500 calls.
        let early_duration = world.now - backlog_time;
        run_light_load(world, CALL_TIMEOUT + ms(10_000) - early_duration);
        let calls = run_light_load(world, early_duration + ms(5000));
        run_light_load(world, ms(1000));
        assert!(calls.into_iter().all(|call| has_succeeded(world, call)), "the overload outlasts its load");
        assert_eq!(count_connection_changes(world), change_count);
        for duration in
            world.clients.sessions.iter().filter_map(|session| session.backoff_duration_at_failure)
        {
            assert!(duration > RETRY_BUDGET, "a client failed a call after backoffs of only {duration:?}");
        }
    });
}
