//! A session has a long backlog under a low rate limit. Its backoffs must waste none of that rate. If the leader
//! also refuses a part of each retry, the session must still commit all that the leader's queue admits.

use super::{ms, run_from_empty};
use crate::application::Mutation;

const CALLS_PER_S: u32 = 8;
const CALL_COUNT: u32 = 160;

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
        let session = world.add_session(vec![0]);
        for _ in 0..CALL_COUNT {
            world.mutate_in_session(session, Mutation::Post { zones: vec![0], padding_bytes: 0 });
        }
        world.run_for(ms(10_000));
        let committed_count = world.clients.sessions[session].replies.len() as u32;
        let shed_count = world.get_observations(world.find_leader().unwrap()).shed_call_count;
        assert!(
            committed_count + shed_count >= 9 * CALLS_PER_S,
            "{committed_count} calls committed and {shed_count} were shed, so a part of the rate was unused"
        );
        assert!(
            (9 * expected_per_s..CALL_COUNT).contains(&committed_count),
            "{committed_count} calls committed"
        );
    });
}
