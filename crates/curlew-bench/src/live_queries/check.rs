//! Follows each client's watches through their records, and compares them with the expected results.

use std::ops::{Range, RangeInclusive};

use curlew_types::Seq;
use rayon::prelude::*;

use super::model::{ExpectedResults, ResultVersion};
use super::{WatchNotice, WatchRecord};
use crate::app::Room;
use crate::check::{Cause, EventLog, ViolationKind, Violations};
use crate::history::{Digest, History, Listener};

/// What the records say about one watch.
pub enum Finding {
    Violation(ViolationKind, String),
    /// A change of the result, and when the watch first reflected it, if ever.
    Change(Cause, Option<u64>),
    /// An interval in which the watch had no live result. It ends at `u64::MAX` if the watch never got one.
    NotLive(Range<u64>),
}

/// What one watch shows.
struct WatchState<'a> {
    room: Room,
    versions: &'a [ResultVersion],
    /// The index of the version that holds at `seq`.
    version_index: usize,
    seq: Seq,
    result: Option<Digest>,
    /// `None` while the watch is live.
    not_live_since_us: Option<u64>,
}

impl WatchState<'_> {
    /// Moves to the version at `seq`, and reports the changes up to it as shown at `shown_us`.
    fn report_changes(
        &mut self,
        seq: Seq,
        mut shown_us: Option<u64>,
        report: &mut impl FnMut(Room, Finding),
    ) {
        let later_versions = &self.versions[self.version_index + 1..];
        let change_count = later_versions.iter().take_while(|version| version.seq <= seq).count();
        for version in later_versions[..change_count].iter().rev() {
            // A change that restores the shown result needs no frame, and neither do those that it undoes.
            if self.result == Some(version.result) {
                shown_us = Some(version.cause.scheduled_us);
            }
            report(self.room, Finding::Change(version.cause, shown_us));
        }
        self.version_index += change_count;
    }

    /// Checks the claim of `record` that the query returns `result` at `seq`.
    fn check_result(
        &mut self,
        record: &WatchRecord,
        seq: Seq,
        result: Digest,
        is_known: bool,
        report: &mut impl FnMut(Room, Finding),
    ) {
        if seq < self.seq {
            let description = format!("got {record:?} after a result at seq {}", self.seq);
            return report(self.room, Finding::Violation(ViolationKind::StaleRead, description));
        }
        self.report_changes(seq, Some(record.received_us), report);
        (self.seq, self.result) = (seq, Some(result));
        let expected = self.versions[self.version_index];
        if is_known && result != expected.result {
            let matching = self.versions.iter().find(|version| version.result == result);
            let description = format!(
                "shows {result:?} at {record:?}, expected {expected:?}; the matching version is {matching:?}"
            );
            report(self.room, Finding::Violation(ViolationKind::WrongResult, description));
        }
    }
}

/// Calls `report` with each finding about the watches of `listener`. The model is complete in `known_seqs`.
pub fn trace_watches(
    listener: &Listener,
    expected: &ExpectedResults,
    known_seqs: &RangeInclusive<Seq>,
    mut report: impl FnMut(Room, Finding),
) {
    let Some(records) = &listener.watch_records else { return };
    let mut watches = Vec::from_iter(listener.rooms.iter().map(|&room| WatchState {
        room,
        versions: &expected[&room],
        version_index: 0,
        seq: Seq(0),
        result: None,
        not_live_since_us: Some(0),
    }));
    let mut mutation_seq = Seq(0);
    for record in records {
        match record.notice {
            WatchNotice::Snapshot { index, seq, result, is_live } => {
                let watch = &mut watches[usize::from(index)];
                if let Some(result) = result {
                    watch.check_result(record, seq, result, known_seqs.contains(&seq), &mut report);
                }
                if !is_live || result.is_none() {
                    watch.not_live_since_us.get_or_insert(record.received_us);
                } else if let Some(start_us) = watch.not_live_since_us.take() {
                    report(watch.room, Finding::NotLive(start_us..record.received_us));
                }
                // The rest of its notification follows.
                continue;
            }
            WatchNotice::LiveCursor(seq) => {
                for watch in watches.iter_mut().filter(|watch| watch.not_live_since_us.is_none()) {
                    let Some(result) = watch.result else { continue };
                    watch.check_result(record, seq, result, known_seqs.contains(&seq), &mut report);
                }
            }
            WatchNotice::MutationReply(seq) => mutation_seq = mutation_seq.max(seq),
        }
        for watch in
            watches.iter().filter(|watch| watch.not_live_since_us.is_none() && watch.seq < mutation_seq)
        {
            let description =
                format!("is live at seq {} after the reply of seq {mutation_seq}, at {record:?}", watch.seq);
            report(watch.room, Finding::Violation(ViolationKind::StaleRead, description));
        }
    }
    let final_seq = *known_seqs.end();
    for watch in &mut watches {
        if watch.seq < final_seq {
            let description = format!("ended at seq {}, expected the final read's {final_seq}", watch.seq);
            report(watch.room, Finding::Violation(ViolationKind::StaleRead, description));
        }
        watch.report_changes(final_seq, None, &mut report);
        if let Some(start_us) = watch.not_live_since_us {
            report(watch.room, Finding::NotLive(start_us..u64::MAX));
        }
    }
}

/// Checks all watches, and returns the number of differences that unseen changes may explain.
pub fn check_watches(history: &History, log: &EventLog, violations: &mut Violations) -> u64 {
    let known_seqs = history.get_known_seqs();
    let check_listener = |(mut violations, mut unchecked_count): (Violations, u64), listener: &Listener| {
        trace_watches(listener, &log.watch_results, &known_seqs, |room, finding| match finding {
            Finding::Violation(ViolationKind::WrongResult, _) if !log.unseen_rooms.is_empty() => {
                unchecked_count += 1;
            }
            Finding::Violation(kind, description) => {
                violations
                    .add(kind, format_args!("client {}'s watch of {room} {description}", listener.client));
            }
            Finding::Change(..) | Finding::NotLive(_) => {}
        });
        (violations, unchecked_count)
    };
    let (found, unchecked_counts): (Vec<_>, Vec<_>) =
        history.listeners.par_iter().fold(Default::default, check_listener).unzip();
    found.into_iter().for_each(|found| violations.merge(found));
    unchecked_counts.into_iter().sum()
}
