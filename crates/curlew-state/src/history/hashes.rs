//! Hashes the stored events, so that nodes can compare histories that start at different records.
//!
//! A *window* is a number of a version's last records, and each window is an eighth longer than the previous one. A node hashes
//! every window of which it has all events, and nodes compare the longest that all of them have.

use curlew_types::parallel::{RunParallel, map_in_parallel};
use curlew_types::{Position, Seq};
use serde::{Deserialize, Serialize};

use super::stored::{encode_entry, encode_position};
use crate::Version;
use crate::store::HISTORY_TREE;
use crate::version::EntryHasher;

/// The hash of the events in each complete window of one version, shortest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventHashes(Vec<u128>);

/// Returns the record before each window of the version at `last_seq`, in descending order.
fn list_window_starts(last_seq: Seq) -> impl Iterator<Item = Seq> {
    let compute_next =
        move |length: &u64| (*length < last_seq.0).then(|| length.saturating_add(length / 8 + 1));
    std::iter::successors(Some(1), compute_next).map(move |length| Seq(last_seq.0.saturating_sub(length)))
}

impl EventHashes {
    /// Returns the record before the longest window that all `members` have at `last_seq`, and each one's hash of that window.
    pub fn select_common_window(last_seq: Seq, members: &[&Self]) -> Option<(Seq, Vec<u128>)> {
        let index = members.iter().map(|hashes| hashes.0.len()).min()?.checked_sub(1)?;
        Some((
            list_window_starts(last_seq).nth(index)?,
            members.iter().map(|hashes| hashes.0[index]).collect(),
        ))
    }
}

impl Version {
    /// Hashes the events after the last record of which any has left the history. It reads all of them.
    pub fn compute_event_hashes(&self, run_parallel: RunParallel) -> EventHashes {
        let contents = self.history().get_contents();
        let last_gap = contents.gaps.markers.values().chain(&contents.gaps.floor).max();
        let starts = Vec::from_iter(
            list_window_starts(self.seq()).take_while(|start| last_gap.is_none_or(|gap| gap.seq <= *start)),
        );
        let Some(&first_start) = starts.last() else { return EventHashes::default() };
        let segments = contents.select_segments(Position::end_of(first_start), Position::end_of(self.seq()));
        // For each segment, the sums of its events by the shortest window that holds them.
        let segment_sums = map_in_parallel(run_parallel, segments, |segment| {
            let (mut hashers, mut value) = (Vec::<(usize, EntryHasher)>::new(), Vec::new());
            let events = segment.list_events(0).skip_while(|event| event.position.seq <= first_start);
            for event in events.take_while(|event| event.position.seq <= self.seq()) {
                let window_index = starts.partition_point(|start| *start >= event.position.seq);
                if hashers.last().is_none_or(|(index, _)| *index != window_index) {
                    hashers.push((window_index, EntryHasher::default()));
                }
                let (_, hasher) = hashers.last_mut().expect("the event's window has a hasher");
                hasher.add_entry(
                    HISTORY_TREE,
                    &encode_position(event.position),
                    encode_entry(&event, &mut value),
                );
            }
            Vec::from_iter(hashers.iter().map(|(window_index, hasher)| (*window_index, hasher.get_sum())))
        });
        let mut hashes = vec![0u128; starts.len()];
        for (window_index, sum) in segment_sums.into_iter().flatten() {
            hashes[window_index..].iter_mut().for_each(|hash| *hash = hash.wrapping_add(sum));
        }
        EventHashes(hashes)
    }
}
