//! An application that does not load costs its tasks no attempt.

use std::time::Duration;

use curlew_state::State;

use super::executor::Leader;
use super::{create_state, deploy_with_prefix};

/// Runs a new leader on `state` for three seconds from `start`.
fn run_leader(state: State, start: Duration, generation: u32) -> Leader {
    let mut leader = Leader::new(state, start, generation);
    leader.grant_permit();
    for _ in 0..300 {
        leader.run_step(Duration::ZERO);
        leader.now += Duration::from_millis(10);
    }
    leader
}

#[test]
fn due_tasks_add_no_record_until_the_application_loads() {
    let mut leader = Leader::new(create_state(), Duration::ZERO, 1);
    leader.grant_permit();
    leader.send_call("scheduleOnce", 1);
    (0..2).for_each(|_| leader.run_step(Duration::ZERO));
    assert_eq!(leader.committed, ["scheduleOnce"]);

    let leader =
        run_leader(deploy_with_prefix(leader.state, "throw new Error('no load');", 2), leader.now, 2);
    assert_eq!(leader.committed, [""; 0]);

    let leader = run_leader(deploy_with_prefix(leader.state, "", 3), leader.now, 3);
    assert_eq!(leader.committed, ["a", "b"]);
}
