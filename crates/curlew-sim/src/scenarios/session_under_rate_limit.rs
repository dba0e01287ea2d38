//! A session has a long backlog under a low rate limit, and the node sheds a part of each retry. The
//! shed calls must not use up the rate, nor may the idle time between retries count as low capacity.

use curlew_replica::AdmissionConfig;

use super::{ms, run_from_empty};
use crate::application::Mutation;

const CALLS_PER_S: u32 = 8;
const CALL_COUNT: u32 = 160;

#[test]
fn the_session_commits_at_the_rate_limit() {
    run_from_empty(3, |world| {
        world.config.max_requests_per_s = CALLS_PER_S;
        world.config.admission = AdmissionConfig {
            max_pending_mutations: 8,
            min_pending_mutations: 2,
            ..AdmissionConfig::default()
        };
        world.set_up_cluster();
        let session = world.add_session(vec![0]);
        for _ in 0..CALL_COUNT {
            world.mutate_in_session(session, Mutation::Post { zones: vec![0], padding_bytes: 0 });
        }
        world.run_for(ms(10_000));
        let committed_count = world.clients.sessions[session].replies.len() as u32;
        assert!(
            (9 * CALLS_PER_S..CALL_COUNT).contains(&committed_count),
            "{committed_count} calls committed"
        );
    });
}
