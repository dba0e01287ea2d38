//! The mark of a cluster time that stands still.

use curlew_state::StateConfig;

use crate::fixture::*;

const TIME_MS: u64 = 1_800_000_000_000;

/// Adds a record at `time_ms`, and then a mark if a clock that is `lag_ms` behind needs one. Returns whether the time has a mark.
fn mark_time(fixture: &mut Fixture, time_ms: u64, lag_ms: u64) -> bool {
    fixture.overlay.commit_time(time_ms);
    fixture.overlay.commit_stall_mark(time_ms - lag_ms);
    assert!(!fixture.overlay.commit_stall_mark(time_ms - lag_ms));
    fixture.drain();
    load_copy(&fixture.state.publish()).publish().is_time_stalled()
}

#[test]
fn only_a_time_that_is_far_ahead_of_the_leaders_clock_has_a_mark() {
    let mut fixture = Fixture::new();
    assert!(!mark_time(&mut fixture, TIME_MS, 0));
    assert!(!mark_time(&mut fixture, TIME_MS, 1999));
    assert!(mark_time(&mut fixture, TIME_MS, 2000));
    assert!(!mark_time(&mut fixture, TIME_MS + 1, 0));
    assert!(mark_time(&mut fixture, TIME_MS + 2, 600_000));
}

#[test]
#[should_panic(expected = "known issue: the first cluster version marks no stalled time")]
fn a_stalled_time_has_a_mark_at_the_first_cluster_version() {
    let mut fixture = Fixture::at_first_cluster_version(StateConfig::default());
    assert!(
        mark_time(&mut fixture, TIME_MS, 600_000),
        "known issue: the first cluster version marks no stalled time"
    );
}
