//! Situations in which a simpler design of live queries shows a wrong result. The checks of a seed see each result too.

use curlew_client::{RequestId, RequestOptions};
use serde_json::{Value, json};

use super::{CLIENT, accept_job, create_calm_config, ms, run_scenario, run_worlds};
use crate::application::{
    FIELD_VERSION, INDEX_VERSION, JOB_COUNT, Mutation, USER_ROLE, ZONE_COUNT, format_room,
};
use crate::check::{WatchResult, WatchedCall, WatchedQuery};
use crate::config::Config;
use crate::coverage::Path;
use crate::host::{Exit, ThreadKind};
use crate::network::Closure;
use crate::random::Draw;
use crate::world::{HostId, World};

const WORKERS: &[ThreadKind] = &[ThreadKind::FirstWatchWorker, ThreadKind::SecondWatchWorker];

/// A session's index, and the id of one of its watches.
type Watch = (usize, RequestId);

impl World {
    /// Adds a session at `gateway` that watches `queries` with `key`, and waits until all are live.
    fn start_watches<const COUNT: usize>(
        &mut self,
        gateway: HostId,
        key: usize,
        queries: [WatchedQuery; COUNT],
    ) -> [Watch; COUNT] {
        let caller = self.add_session(vec![gateway]);
        let watches =
            queries.map(|query| (caller, self.watch_in_session(WatchedCall { query, key, caller })));
        self.wait_until("the watches are live", |world| {
            watches.iter().all(|&watch| world.is_watch_live(watch))
        });
        watches
    }

    fn is_watch_live(&self, (index, id): Watch) -> bool {
        self.clients.sessions[index].watches.get_snapshot(id).is_some_and(|(_, is_live)| is_live)
    }

    fn get_watch_result(&self, (index, id): Watch) -> Option<WatchResult> {
        self.clients.sessions[index].watches.get_snapshot(id).map(|(result, _)| result.clone())
    }

    fn wait_for_watch_value(&mut self, watch: Watch, expected: Value) {
        let expected = Some(Ok(expected));
        self.step_until("the watch has the expected value", |world| {
            world.get_watch_result(watch) == expected
        });
    }
}

#[test]
fn two_queries_show_a_job_in_the_same_step_although_their_runs_end_apart() {
    run_scenario(|world, [leader, follower, _]| {
        let watches = world.start_watches(follower, 0, [WatchedQuery::GetJob, WatchedQuery::CountJobs]);
        let old_results = watches.map(|watch| world.get_watch_result(watch));
        world.slow_threads(follower, WORKERS, ms(2_000));
        world.commit_mutation(leader, accept_job(0, 7));
        world.step_until("a result has changed", |world| {
            watches.map(|watch| world.get_watch_result(watch)) != old_results
        });
        let expected = [json!({ "id": 0, "driver": 7 }), json!(1)].map(|value| Some(Ok(value)));
        assert_eq!(watches.map(|watch| world.get_watch_result(watch)), expected);
    });
}

#[test]
fn a_result_that_overtakes_its_reply_stays_live_and_does_not_delay_the_reply() {
    run_scenario(|world, [leader, follower, _]| {
        let [watch] = world.start_watches(follower, 0, [WatchedQuery::CountJobs]);
        let call = world.mutate_in_session(0, accept_job(0, 7));
        world.wait_for_proposal(leader);
        world.stall_threads(leader, &[ThreadKind::Router], ms(150));
        world.wait_for_watch_value(watch, json!(1));
        assert!(world.clients.sessions[0].replies.is_empty());
        world.run_for(ms(160));
        assert!(world.clients.sessions[0].replies.contains_key(&call) && world.is_watch_live(watch));
    });
}

#[test]
fn a_reply_waits_250_ms_for_a_starved_watch_which_is_then_not_live() {
    run_scenario(|world, [_, follower, _]| {
        let [watch] = world.start_watches(follower, 0, [WatchedQuery::CountJobs]);
        world.stall_threads(follower, WORKERS, ms(700));
        let (call, sent_at) = (world.mutate_in_session(0, accept_job(0, 7)), world.now);
        world.step_until("the call has its reply", |world| {
            world.clients.sessions[0].replies.contains_key(&call)
        });
        assert!((ms(250)..ms(280)).contains(&(world.now - sent_at)));
        assert_eq!((world.get_watch_result(watch), world.is_watch_live(watch)), (Some(Ok(json!(0))), false));
    });
}

#[test]
fn a_starved_watch_stops_being_live_and_an_unchanged_one_stays_live() {
    run_scenario(|world, [leader, follower, _]| {
        let watches = world.start_watches(follower, 1, [WatchedQuery::CountJobs, WatchedQuery::GetJob]);
        world.stall_threads(follower, WORKERS, ms(2_000));
        world.commit_mutation(leader, accept_job(0, 7));
        world.run_for(ms(1_100));
        assert_eq!(watches.map(|watch| world.is_watch_live(watch)), [false, true]);
    });
}

/// With more nodes, the gateway moves its watches first.
#[test]
fn a_watch_stops_being_live_if_the_only_node_reports_no_round() {
    run_scenario(|world, [node]| {
        let [watch] = world.start_watches(node, 0, [WatchedQuery::CountJobs]);
        world.stall_threads(node, &[ThreadKind::Subscriptions], ms(5_000));
        world.commit_mutation(node, accept_job(0, 7));
        world.run_for(ms(1_500));
        assert_eq!((world.get_watch_result(watch), world.is_watch_live(watch)), (Some(Ok(json!(0))), false));
    });
}

#[test]
fn a_write_between_a_run_and_the_registration_of_its_reads_is_not_missed() {
    run_scenario(|world, [node]| {
        let caller = world.add_session(vec![node]);
        world.wait_until("a first result arrives after a write that its run did not see", |world| {
            let watch = (
                caller,
                world.watch_in_session(WatchedCall { query: WatchedQuery::CountJobs, key: 0, caller }),
            );
            world.slow_threads(node, WORKERS, ms(500));
            let delay = world.random.draw_millis(20, 200);
            world.run_for(delay);
            world.commit_mutation(node, accept_job(0, 7));
            world.run_for(ms(10));
            let is_running = world.get_watch_result(watch).is_none();
            world.step_until("the watch has a result", |world| world.get_watch_result(watch).is_some());
            let has_missed_write = world.get_watch_result(watch) == Some(Ok(json!(0)));
            world.wait_for_watch_value(watch, json!(1));
            world.unwatch_in_session(caller, watch.1);
            world.commit_mutation(node, Mutation::CompleteJob { job: 0 });
            world.run_for(ms(500));
            is_running && has_missed_write
        });
    });
}

#[test]
fn a_shared_handler_that_reads_its_caller_later_gives_each_caller_its_own_result() {
    run_scenario(|world, [leader, follower, _]| {
        let watches = [(); 3].map(|()| world.start_watches(follower, 0, [WatchedQuery::GetViewer])[0]);
        assert!(watches.iter().all(|&watch| world.get_watch_result(watch) == Some(Ok(Value::Null))));
        world.commit_mutation(leader, accept_job(0, 7));
        watches.into_iter().for_each(|watch| world.wait_for_watch_value(watch, json!(watch.0)));
    });
}

#[test]
fn a_row_appears_in_an_empty_range_under_a_missing_key_and_in_a_query_that_threw() {
    run_scenario(|world, [leader, follower, _]| {
        let queries = [WatchedQuery::ListJobRange, WatchedQuery::GetJob, WatchedQuery::RequireDriver];
        let watches = world.start_watches(follower, 2, queries);
        let empty_results = [Ok(json!([])), Ok(Value::Null), Err("open".to_owned())].map(Some);
        assert_eq!(watches.map(|watch| world.get_watch_result(watch)), empty_results);
        world.commit_mutation(leader, accept_job(2, 7));
        world.wait_for_watch_value(watches[2], json!(7));
        let [list, job, _] = watches.map(|watch| world.get_watch_result(watch).unwrap().unwrap());
        assert_eq!([&list[0]["driver"], &job["driver"]], [7, 7].map(Value::from).each_ref());
        world.commit_mutation(leader, Mutation::CompleteJob { job: 2 });
        world.wait_until("the row is gone", |world| {
            watches.map(|watch| world.get_watch_result(watch)) == empty_results
        });
    });
}

#[test]
fn a_client_that_has_skipped_results_gets_a_patch_against_its_own() {
    run_scenario(|world, [leader, follower, _]| {
        let [watch] = world.start_watches(follower, 0, [WatchedQuery::ListOwnJobs]);
        let socket = world.clients.sessions[0].socket.unwrap();
        world.set_socket_capacity(socket, Some(0));
        for job in 0..JOB_COUNT {
            world.commit_mutation(leader, accept_job(job, 3));
            world.run_for(ms(60));
        }
        world.set_socket_capacity(socket, None);
        world.run_for(ms(100));
        assert_eq!(world.get_watch_result(watch).unwrap().unwrap().as_array().unwrap().len(), JOB_COUNT);
        assert_eq!(
            [Path::WatchChanged, Path::WatchPatched].map(|path| world.checker.coverage.get_count(path)),
            [2, 1]
        );
    });
}

#[test]
fn a_query_that_reads_the_time_changes_without_a_commit() {
    run_scenario(|world, [_, follower, _]| {
        let [watch] = world.start_watches(follower, 0, [WatchedQuery::ReadTime]);
        world.run_for(ms(5_000));
        assert!(
            world.is_watch_live(watch) && world.are_watches_current(world.checker.newest_cursor.unwrap())
        );
    });
}

#[test]
fn a_deploy_changes_results_without_a_write_and_ends_the_watch_of_a_removed_query() {
    run_scenario(|world, [leader, follower, _]| {
        world.commit_mutation(leader, accept_job(0, 7));
        let [job, count] = world.start_watches(follower, 0, [WatchedQuery::GetJob, WatchedQuery::CountJobs]);
        world.deploy_version(leader, FIELD_VERSION);
        world.wait_for_watch_value(job, json!({ "id": 0, "driver": 7, "priority": -1 }));
        world.deploy_version(leader, INDEX_VERSION);
        world.wait_until("the watch has ended", |world| world.get_watch_result(count).is_none());
        assert_eq!(world.checker.coverage.get_count(Path::WatchedQueryRemoved), 1);
    });
}

#[test]
fn a_withdrawal_during_a_switch_of_nodes_ends_the_watch_before_any_later_result() {
    run_scenario(|world, [leader, follower, _]| {
        let [guarded, sum] =
            world.start_watches(follower, 0, [WatchedQuery::GetGuardedCount, WatchedQuery::SumZones]);
        world.add_watch_stream(
            vec![follower],
            WatchedCall { query: WatchedQuery::GetGuardedCount, key: 0, caller: 0 },
        );
        world.run_for(ms(100));
        world.stall_threads(follower, &[ThreadKind::Router], ms(3_000));
        world.commit_mutation(leader, accept_job(0, 7));
        world.commit_mutation(leader, Mutation::Post { zones: vec![0], padding_bytes: 0 });
        world.run_for(ms(1_500));
        assert_eq!([guarded, sum].map(|watch| world.get_watch_result(watch)), [None, Some(Ok(json!(2)))]);
        assert_eq!(world.checker.coverage.get_count(Path::WatchAccessWithdrawn), 2);
        assert_eq!(world.clients.sessions[0].loss_count, 0);
    });
}

#[test]
fn the_watches_of_a_cut_off_node_stop_being_live() {
    run_scenario(|world, [leader, follower, other]| {
        let [watch] = world.start_watches(follower, 0, [WatchedQuery::GetJob]);
        let routes = [leader, other].map(|peer| [(peer, follower), (follower, peer)]).concat();
        world.close_routes(&routes, Closure::Drop);
        world.commit_mutation(leader, accept_job(0, 7));
        world.run_for(ms(2_000));
        assert_eq!(
            (world.get_watch_result(watch), world.is_watch_live(watch)),
            (Some(Ok(Value::Null)), false)
        );
        world.open_routes(&routes);
    });
}

#[test]
fn watches_stop_being_live_under_a_new_leader_that_cannot_commit() {
    run_scenario(|world, [leader, successor, follower]| {
        let watches =
            [successor, follower].map(|gateway| world.start_watches(gateway, 0, [WatchedQuery::GetJob])[0]);
        // Only `successor` gets the entry, and it does not learn of the commit.
        world.close_routes(&[(leader, follower)], Closure::Drop);
        world.stall_threads(successor, &ThreadKind::DISK, ms(50));
        let call = world.start_mutation(leader, accept_job(0, 7));
        world.wait_for_proposal(leader);
        world.run_for(ms(10));
        world.close_routes(&[(leader, successor)], Closure::Drop);
        assert_eq!(world.wait_for_commit(call), None);
        world.restart_process(leader, Exit::PowerLoss, ms(8_000));
        world.step_until("the successor leads", |world| world.find_leader() == Some(successor));
        // `follower` still answers heartbeats.
        world.stall_threads(follower, &ThreadKind::DISK, ms(5_000));
        world.run_for(ms(4_000));
        for watch in watches {
            assert_eq!(
                (world.get_watch_result(watch), world.is_watch_live(watch)),
                (Some(Ok(Value::Null)), false)
            );
        }
        world.open_routes(&[(leader, follower), (leader, successor)]);
    });
}

#[test]
fn replies_that_fill_a_connection_stop_neither_its_results_nor_its_events() {
    const PENDING_QUERY_COUNT: usize = 900;
    const BYTES_PER_STEP: usize = 2_000;
    let create_config = |seed| Config { max_requests_per_s: u32::MAX, ..create_calm_config(3, seed) };
    run_worlds(create_config, |world| {
        world.set_up_cluster();
        assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
        world.run_for(ms(1000));
        let leader = world.find_leader().unwrap();
        let follower = (leader + 1) % 3;
        let [watch] = world.start_watches(follower, 0, [WatchedQuery::CountJobs]);
        world.join_rooms(0, (0..ZONE_COUNT).map(format_room).collect(), false);
        world.wait_until("the rooms are joined", |world| world.clients.is_idle());
        let socket = world.clients.sessions[0].socket.unwrap();
        let run_slow_link = |world: &mut World, step_count| {
            for _ in 0..step_count {
                while world.clients.sessions[0].core.pending_count() < PENDING_QUERY_COUNT {
                    world.query_in_session(0, RequestOptions::default());
                }
                world.set_socket_capacity(socket, Some(BYTES_PER_STEP));
                world.run_for(ms(20));
            }
        };
        run_slow_link(world, 50);
        for job in 0..2 {
            world.commit_mutation(leader, accept_job(job, 7));
            let target = world.checker.newest_cursor.unwrap();
            // The link needs under 2 s for the pending replies.
            run_slow_link(world, 200);
            assert_eq!(
                world.get_watch_result(watch),
                Some(Ok(json!(job + 1))),
                "replies overtake the results"
            );
            let stream = world.clients.sessions[0].subscriptions.values().next().unwrap();
            assert!(stream.is_complete(&world.checker, target), "replies overtake the events");
        }
        let gateway = &world.servers[follower].process.as_ref().unwrap().gateway;
        let blocked_at = gateway.sockets[&gateway.find_connection(socket.id).unwrap()].blocked_at;
        assert!(blocked_at > Some(world.now - ms(40)), "the connection is not full");
        world.set_socket_capacity(socket, None);
    });
}
