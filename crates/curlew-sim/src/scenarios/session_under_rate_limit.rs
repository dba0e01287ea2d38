//! A session has a long backlog under a low rate limit. Its backoffs must waste none of that rate. If the leader
//! also refuses a part of each retry, those calls count against the rate, and every other one must commit.

use super::{ms, run_from_empty};
use crate::application::Mutation;
use crate::network::Closure;
use crate::world::PROGRESS_TIMEOUT;

const CALLS_PER_S: u32 = 8;
const CALL_COUNT: u32 = 160;
const SECOND_COUNT: u32 = 10;

#[test]
fn the_session_commits_at_the_rate_limit() {
    check_commit_rate(1 << 15, CALLS_PER_S);
}

#[test]
fn the_session_commits_what_a_short_queue_admits() {
    // One caller may fill three quarters of the queue.
    check_commit_rate(CALLS_PER_S as usize, CALLS_PER_S * 3 / 4);
}

fn check_commit_rate(max_queued_mutations: usize, expected_per_s: u32) {
    run_from_empty(3, |world| {
        world.config.max_requests_per_s = CALLS_PER_S;
        world.config.max_queued_mutations = max_queued_mutations;
        world.set_up_cluster();
        // The gateway counts by the seconds of its clock.
        world.run_for(ms(1000 - world.read_clocks(0).wall_ms % 1000));
        let session = world.add_session(vec![0]);
        for _ in 0..CALL_COUNT {
            world.mutate_in_session(session, Mutation::Post { zones: vec![0], padding_bytes: 0 });
        }
        world.run_for(ms(1000) * SECOND_COUNT);
        // The session adds no call while the last ones are answered.
        let routes = [(world.clients.sessions[session].host, 0)];
        world.close_routes(&routes, Closure::Hold);
        let sent_ids = world.clients.sessions[session].unanswered_ids.clone();
        world.run_for(ms(100));
        world.open_routes(&routes);
        let session = &world.clients.sessions[session];
        let committed_count = session.replies.values().filter(|reply| reply.result.is_ok()).count() as u32;
        // The leader can shed a call and admit the next, which then waits for the retry of that one.
        let parked_count = session.unanswered_ids.intersection(&sent_ids).count() as u32;
        assert!(
            parked_count <= (CALLS_PER_S - expected_per_s).saturating_sub(1),
            "{parked_count} calls have no reply"
        );
        assert_eq!(
            committed_count + parked_count + session.shed_call_count,
            SECOND_COUNT * CALLS_PER_S,
            "{committed_count} calls committed, and the rest of the rate must have been shed"
        );
        assert!(committed_count >= SECOND_COUNT * expected_per_s, "{committed_count} calls committed");
    });
}

#[test]
fn a_backlog_that_the_limit_delays_for_over_a_minute_counts_as_progress() {
    run_from_empty(1, |world| {
        (world.config.max_requests_per_s, world.config.max_queued_mutations) = (CALLS_PER_S, 1 << 15);
        world.set_up_cluster();
        let session = world.add_session(vec![0]);
        for _ in 0..70 * CALLS_PER_S {
            world.mutate_in_session(session, Mutation::GetDriver { job: 0 });
        }
        let started_at = world.now;
        world.check_progress();
        assert!(world.now > started_at + PROGRESS_TIMEOUT);
        assert!(world.clients.sessions[session].replies.values().all(|reply| reply.cursor.is_some()));
    });
}
