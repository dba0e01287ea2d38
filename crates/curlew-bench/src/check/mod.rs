//! The history checker: a pure function from a [`History`] to the promises that it violates.
//!
//! It uses nothing but what clients saw. [`order`] rebuilds the committed order from replies and events.
//! [`replay`] runs that order through a [`model`] of the application, and compares every result, read
//! and final row with the model's. [`streams`] compares each listener's frames with the model's events.

mod model;
mod order;
mod replay;
pub(crate) mod streams;
#[cfg(test)]
pub(crate) mod tests;

pub use curlew_checker::{ViolationKind, Violations};

pub(crate) use self::replay::{Cause, CommittedChange, EventLog};
use crate::dataset::Dataset;
use crate::history::History;
use crate::live_queries::check::check_watches;

/// The checker's findings.
pub struct HistoryFindings {
    /// The violations.
    pub violations: Violations,
    /// The comparisons that were skipped because every listener of a zone got a gap notice, so that
    /// changes to the zone may have gone unseen.
    pub unchecked_count: u64,
    pub(crate) event_log: EventLog,
}

/// Checks that every member reported the same hash.
pub(crate) fn check_state_hashes(hashes: &[(String, Option<String>)], violations: &mut Violations) {
    if hashes.iter().any(|(_, hash)| hash.is_none() || *hash != hashes[0].1) {
        violations.add(ViolationKind::StateHashMismatch, format_args!("the hashes are {hashes:?}"));
    }
}

/// Checks `history`, which was recorded on a cluster seeded with `dataset`.
pub fn check_history(dataset: &Dataset, history: &History) -> HistoryFindings {
    let mut violations = Violations::default();
    for anomaly in &history.anomalies {
        violations.add(ViolationKind::UnexpectedFrame, format_args!("{anomaly}"));
    }
    check_state_hashes(&history.state_hashes, &mut violations);
    let order = order::rebuild_order(history, &mut violations);
    order::check_isolations(history, &order, &mut violations);
    let mut order_violations = Violations::default();
    let ((event_log, mut unchecked_count), ()) = rayon::join(
        || replay::replay_records(dataset, history, &order, &mut violations),
        || order::check_write_order(history, &order, &mut order_violations),
    );
    drop(order);
    violations.merge(order_violations);
    streams::check_listeners(history, &event_log, &mut violations);
    unchecked_count += check_watches(history, &event_log, &mut violations);
    HistoryFindings { violations, unchecked_count, event_log }
}
