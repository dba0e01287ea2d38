//! A node with a wrong clock restarts.

use curlew_gateway::token::TokenKey;
use curlew_protocol::frame::ServerFrame;

use super::{accept_job, ms, run_scenario};
use crate::application::Mutation;
use crate::coverage::Path;
use crate::host::{Exit, SECRET, ThreadKind};
use crate::network::{Closure, LongDistance, list_routes_between};
use crate::world::World;

/// The node reaches no peer, so it reports its clock as cluster time. A gateway that passed that on would make its
/// clients stamp calls that have already expired.
#[test]
fn a_gateway_takes_cluster_time_only_from_a_node_that_serves() {
    run_scenario(|world, [leader, follower, wrong]| {
        world.servers[wrong].clock_error_ms = 10 * 3_600_000;
        let isolation = list_routes_between(&[wrong], &[leader, follower]);
        world.close_routes(&isolation, Closure::Drop);
        world.restart_process(wrong, Exit::Kill, ms(1));
        world.run_for(ms(100));

        // Only the follower's gateway reaches the wrong node, and only while its own does not serve.
        let router_stall = ms(550);
        world.stall_threads(follower, &[ThreadKind::Router], router_stall);
        world.stall_threads(wrong, &[ThreadKind::Driver], router_stall);
        let leader_routes = list_routes_between(&[follower], &[leader]);
        let links = list_routes_between(&[wrong], &[follower]);
        world.run_for(ms(200));
        world.close_routes(&leader_routes, Closure::Hold);
        world.open_routes(&links);
        world.run_for(ms(150));
        let session = world.add_session(vec![follower]);
        let call = world.mutate_in_session(session, accept_job(0, 1));
        world.run_for(ms(100));
        assert!(!world.servers[wrong].is_ready() && !world.checker.has_committed(call));

        world.open_routes(&[leader_routes, list_routes_between(&[wrong], &[leader])].concat());
        assert_eq!(world.wait_for_commit(call), None);
    });
}

#[test]
fn a_wrong_clock_among_two_voters_neither_delays_a_task_nor_advances_it() {
    for error_ms in [3_600_000, -3_600_000] {
        run_scenario(move |world, [leader, wrong, absent]| {
            let call =
                world.start_mutation(leader, Mutation::AcceptJob { job: 0, driver: 1, delay_ms: 20_000 });
            assert_eq!(world.wait_for_commit(call), None);
            let is_pending = |world: &World| world.checker.coverage.get_count(Path::TaskRun) == 0;
            world.servers[wrong].clock_error_ms = error_ms;
            world.restart_process(leader, Exit::Kill, ms(100));
            world.restart_process(wrong, Exit::Kill, ms(100));
            world.restart_process(absent, Exit::Kill, ms(25_000));
            world.run_for(ms(19_000));
            assert!(world.servers[leader].is_ready() && world.servers[wrong].is_ready() && is_pending(world));
            world.run_for(ms(2_000));
            assert!(!is_pending(world));

            let call = world.start_mutation(leader, accept_job(0, 2));
            world.wait_for_commit(call);
            world.run_for(ms(5_500));
        });
    }
}

#[test]
fn a_slow_clock_accepts_no_expired_token_among_two_voters() {
    run_scenario(|world, [leader, slow, absent]| {
        let token =
            TokenKey::new(&SECRET).mint("ann", &[], world.get_time_ms() - 10_000, ms(20_000)).unwrap();
        world.servers[slow].clock_error_ms = -3_600_000;
        world.restart_process(slow, Exit::Kill, ms(100));
        world.restart_process(absent, Exit::Kill, ms(25_000));
        world.run_for(ms(20_000));
        assert!(world.servers[leader].is_ready() && world.servers[slow].is_ready());
        let clients = [leader, slow].map(|gateway| world.add_scripted_client(gateway, token.clone()));
        world.run_for(ms(1_000));
        let [leader_frame, slow_frame] = clients.map(|client| &world.clients.scripted[client].frames[0]);
        assert!(matches!(leader_frame, ServerFrame::Closed { error } if &*error.code == "token_expired"));
        assert!(
            !matches!(slow_frame, ServerFrame::Welcome { .. }),
            "the slow one of two voters accepts an expired token"
        );
    });
}

#[test]
fn a_revocation_covers_a_used_token_while_one_of_two_voters_has_a_slow_clock() {
    run_scenario(|world, [leader, slow, absent]| {
        world.servers[slow].clock_error_ms = -30_000;
        world.run_for(ms(3_000));
        let token = TokenKey::new(&SECRET).mint("listener", &[], world.get_time_ms(), ms(3_600_000)).unwrap();
        let client = world.add_scripted_client(leader, token);
        world.run_for(ms(200));
        assert!(matches!(world.clients.scripted[client].frames[0], ServerFrame::Welcome { .. }));

        world.restart_process(absent, Exit::Kill, ms(10_000));
        world.run_for(ms(3_000));
        let call = world.start_mutation(leader, Mutation::RevokeListeners);
        assert_eq!(world.wait_for_commit(call), None);
        world.run_for(ms(1_000));
        let is_revocation = |frame: &ServerFrame| matches!(frame, ServerFrame::Closed { error } if &*error.code == "token_revoked");
        let frames = &world.clients.scripted[client].frames;
        assert!(
            frames.iter().all(|frame| is_revocation(frame) || !matches!(frame, ServerFrame::Closed { .. }))
        );
        assert!(
            frames.iter().any(is_revocation),
            "a revocation misses a used token after cluster time has moved back"
        );
    });
}

#[test]
fn a_revocation_covers_a_used_token_while_the_reports_to_the_leader_are_delayed() {
    check_revocation_behind_delayed_reports(0, 1);
}

/// The delay ends at once here, so the revocation's call is faster than the round trip that it is extended by.
#[test]
fn a_revocation_behind_delayed_reports_covers_a_used_token_whatever_the_leaders_clock() {
    check_revocation_behind_delayed_reports(-30_000, 10);
    check_revocation_behind_delayed_reports(30_000, 90);
}

fn check_revocation_behind_delayed_reports(leader_clock_error_ms: i64, next_login_delay_ms: u64) {
    run_scenario(|world, [leader, follower, other]| {
        world.servers[leader].clock_error_ms = leader_clock_error_ms;
        let distance =
            LongDistance { one_way_delay: ms(80), loss_probability: 0.0, retransmission_delay: ms(0) };
        let routes = [(follower, leader), (other, leader)];
        world.network.set_distance(&routes, Some(distance));
        world.run_for(ms(1_300));
        assert_eq!(world.find_leader(), Some(leader));
        let token = TokenKey::new(&SECRET).mint("listener", &[], world.get_time_ms(), ms(3_600_000)).unwrap();
        let client = world.add_scripted_client(follower, token);
        let is_welcome = |frame: &ServerFrame| matches!(frame, ServerFrame::Welcome { .. });
        for _ in 0..100 {
            if !world.clients.scripted[client].frames.iter().any(is_welcome) {
                world.run_for(ms(5));
            }
        }
        assert!(is_welcome(&world.clients.scripted[client].frames[0]));

        // A longer delay would move the leadership.
        world.network.set_distance(&routes, None);
        let call = world.start_mutation(leader, Mutation::RevokeListeners);
        assert_eq!(world.wait_for_commit(call), None);
        let next_token = TokenKey::new(&SECRET)
            .mint("listener", &[], world.get_time_ms() + next_login_delay_ms, ms(3_600_000))
            .unwrap();
        world.run_for(ms(1_000));
        let next_client = world.add_scripted_client(follower, next_token);
        world.run_for(ms(200));
        assert!(is_welcome(&world.clients.scripted[next_client].frames[0]), "a later login is refused");
        let is_revocation = |frame: &ServerFrame| matches!(frame, ServerFrame::Closed { error } if &*error.code == "token_revoked");
        assert!(
            world.clients.scripted[client].frames.iter().any(is_revocation),
            "a revocation misses a token that a follower has accepted"
        );
    });
}
