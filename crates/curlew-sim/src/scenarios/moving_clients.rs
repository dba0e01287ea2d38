//! Clients move when that helps them or evens out the gateways, and at no other time.

use std::time::Duration;

use curlew_client::RequestOptions;
use curlew_consensus::Timeouts;

use super::{create_calm_config, ms, run_from_empty, run_scenario, run_worlds};
use crate::application::{Mutation, draw_rooms};
use crate::config::Config;
use crate::coverage::Path;
use crate::host::{Exit, ThreadKind};
use crate::network::{Closure, LongDistance, list_routes_between};
use crate::world::{HostId, World};

impl World {
    /// Adds `count` sessions that each listen to some rooms, and waits until they do.
    fn add_listening_sessions(&mut self, count: usize, endpoints: &[HostId]) {
        for _ in 0..count {
            let (index, rooms) = (self.add_session(endpoints.to_vec()), draw_rooms(&mut self.random));
            self.join_rooms(index, rooms, false);
        }
        self.wait_until("every session has joined", |world| world.clients.is_idle());
    }

    fn count_sessions_at(&self, host: HostId) -> usize {
        let sockets = self.clients.sessions.iter().filter_map(|session| session.socket);
        sockets.filter(|socket| socket.gateway == host).count()
    }

    /// Returns the sessions' attempts to move, their moves, and their lost connections.
    fn count_session_changes(&self) -> [usize; 3] {
        self.clients.sessions.iter().fold([0; 3], |[attempts, moves, losses], session| {
            [attempts + session.standby_count, moves + session.move_count, losses + session.loss_count]
        })
    }
}

fn create_post() -> Mutation {
    Mutation::Post { zones: vec![0, 1, 2], padding_bytes: 0 }
}

/// Each session always has a call in flight that a lost connection would fail.
#[test]
fn a_drain_fails_no_call_and_disconnects_no_client() {
    run_from_empty(3, |world| {
        (world.config.max_requests_per_s, world.config.max_queued_mutations) = (u32::MAX, 1 << 15);
        world.set_up_cluster();
        world.add_listening_sessions(9, &[0, 1, 2]);
        let leader = world.find_leader().unwrap();
        let host =
            (0..3).filter(|host| *host != leader).max_by_key(|host| world.count_sessions_at(*host)).unwrap();
        let session_count = world.count_sessions_at(host);
        world.begin_shutdown(host);
        while world.count_sessions_at(host) > 0 {
            for index in 0..9 {
                if world.clients.sessions[index].core.pending_count() == 0 {
                    world.mutate_in_session_with(index, create_post(), RequestOptions { retry: false });
                }
            }
            world.run_for(Duration::from_micros(200));
        }
        world.wait_until("every call has ended", |world| world.clients.is_idle());
        assert_eq!(world.count_session_changes()[1..], [session_count, 0]);
        let mut replies = world.clients.sessions.iter().flat_map(|session| session.replies.values());
        assert_eq!(replies.find(|reply| reply.result.is_err()), None);
    });
}

#[test]
fn the_clients_of_a_node_that_is_cut_off_leave_it_and_no_others_move() {
    for is_leader in [true, false] {
        run_from_empty(5, |world| {
            world.config.timeouts = Timeouts::with_election_timeout(ms(100));
            world.set_up_cluster();
            world.add_listening_sessions(30, &[0, 1, 2, 3, 4]);
            for index in 0..30 {
                world.mutate_in_session(index, create_post());
            }
            world.run_for(ms(2000));
            let host = (world.find_leader().unwrap() + usize::from(!is_leader)) % 5;
            let (session_count, others) =
                (world.count_sessions_at(host), Vec::from_iter((0..5).filter(|other| *other != host)));
            let routes = list_routes_between(&[host], &others);
            world.close_routes(&routes, Closure::Drop);
            world.run_for(ms(600));
            assert_eq!(world.count_sessions_at(host), 0);
            world.run_for(ms(3000));
            assert_eq!(world.count_session_changes(), [session_count, session_count, 0]);
            world.open_routes(&routes);
        });
    }
}

/// Runs `script` with three standalone gateways, and 12 sessions that may use each of them.
fn run_with_gateways(script: impl Fn(&mut World, [HostId; 3]) + Send) {
    let create_config = |seed| Config {
        standalone_gateway_count: 3,
        max_requests_per_s: u32::MAX,
        max_queued_mutations: 1 << 15,
        ..create_calm_config(3, seed)
    };
    run_worlds(create_config, move |world| {
        world.set_up_cluster();
        world.add_listening_sessions(12, &[4, 5, 6]);
        // These sessions cannot move, and keep each gateway's probes running.
        (4..7).for_each(|gateway| world.add_listening_sessions(1, &[gateway]));
        run_posts(world, 2000);
        script(world, [4, 5, 6]);
    });
}

fn run_posts(world: &mut World, duration_ms: usize) {
    for step in 0..duration_ms / 250 {
        world.mutate_in_session(step % 12, create_post());
        world.run_for(ms(250));
    }
}

fn set_gateway_delay(world: &mut World, gateways: &[HostId], one_way_ms: u64) {
    let distance =
        LongDistance { one_way_delay: ms(one_way_ms), loss_probability: 0.0, retransmission_delay: ms(0) };
    world.network.set_distance(&list_routes_between(gateways, &[0, 1, 2]), Some(distance));
}

#[test]
fn the_clients_of_a_slow_gateway_leave_it_and_no_others_move() {
    run_with_gateways(|world, [slow, _, _]| {
        let session_count = world.count_sessions_at(slow);
        set_gateway_delay(world, &[slow], 30);
        run_posts(world, 3000);
        assert_eq!(world.count_sessions_at(slow), 1);
        run_posts(world, 5000);
        assert_eq!(world.count_session_changes()[1..], [session_count - 1, 0]);
    });
}

#[test]
fn the_clients_of_a_slow_followers_embedded_gateway_leave_it() {
    let create_config = |seed| Config {
        max_requests_per_s: u32::MAX,
        max_queued_mutations: 1 << 15,
        ..create_calm_config(3, seed)
    };
    run_worlds(create_config, |world| {
        world.set_up_cluster();
        let leader = world.find_leader().expect("a node leads");
        let [slow, other] = [1, 2].map(|offset| (leader + offset) % 3);
        world.add_listening_sessions(12, &[0, 1, 2]);
        (0..3).for_each(|node| world.add_listening_sessions(1, &[node]));
        run_posts(world, 2000);
        let distance =
            LongDistance { one_way_delay: ms(50), loss_probability: 0.0, retransmission_delay: ms(0) };
        world.network.set_distance(&list_routes_between(&[slow], &[leader, other]), Some(distance));
        run_posts(world, 5000);
        assert_eq!(world.count_sessions_at(slow), 1);
    });
}

#[test]
fn no_client_moves_while_most_gateways_are_as_slow() {
    for slow_count in [2, 3] {
        run_with_gateways(|world, gateways| {
            set_gateway_delay(world, &gateways[..slow_count], 30);
            run_posts(world, 5000);
            assert_eq!(world.count_session_changes(), [0; 3]);
        });
    }
}

/// Its links have timed out, but its clients have waited for nothing.
#[test]
fn a_node_that_resumes_after_a_pause_keeps_its_idle_clients() {
    run_scenario(|world, [leader, _, _]| {
        world.add_listening_sessions(4, &[leader]);
        world.mutate_in_session(0, create_post());
        world.run_for(ms(1000));
        world.stall_threads(leader, &ThreadKind::ALL, ms(2500));
        world.run_for(ms(2500));
        let advice_count = world.checker.coverage.get_count(Path::MoveAdvised);
        world.run_for(ms(2000));
        assert_eq!(world.checker.coverage.get_count(Path::MoveAdvised), advice_count);
    });
}

#[test]
fn a_slow_election_moves_no_client() {
    run_scenario(|world, [leader, first, second]| {
        world.add_listening_sessions(6, &[first, second]);
        world.stop_process(leader, Exit::PowerLoss);
        world.run_for(ms(3000));
        assert_eq!(world.count_session_changes(), [0; 3]);
        world.start_process(leader);
    });
}

#[test]
fn a_restarted_gateway_fills_again_and_then_no_client_moves() {
    run_from_empty(3, |world| {
        world.config.min_connection_surplus = 4;
        world.set_up_cluster();
        world.add_listening_sessions(75, &[0, 1, 2]);
        world.restart_process(0, Exit::Kill, ms(1000));
        world.run_for(Duration::from_secs(60));
        let counts = [0, 1, 2].map(|host| world.count_sessions_at(host));
        assert!(counts.iter().all(|count| (20..=30).contains(count)), "{counts:?}");
        let changes = world.count_session_changes();
        world.run_for(Duration::from_secs(5));
        assert_eq!(world.count_session_changes(), changes);
    });
}

/// The sessions do not know the empty gateway. A single address, as of a load balancer, is the same case.
#[test]
fn an_empty_gateway_out_of_reach_moves_no_client_and_causes_ever_fewer_attempts() {
    run_from_empty(3, |world| {
        world.config.min_connection_surplus = 4;
        world.set_up_cluster();
        world.add_listening_sessions(10, &[0]);
        // A round ends after 48 failed attempts, and the third pause lasts 20 s.
        for _ in 0..200 {
            world.run_for(ms(if world.count_session_changes()[0] < 3 * 48 { 1000 } else { 20 }));
        }
        let changes = world.count_session_changes();
        assert!(matches!(changes, [144..=147, 0, 0]), "{changes:?}");
        world.run_for(Duration::from_secs(12));
        assert_eq!(world.count_session_changes(), changes);
    });
}
