//! Dates the recent records by the leader's reports of them, without comparing two machines' clocks.
//!
//! Followers' reports are not used: between two reports of the leader, a follower that lags would date its own records.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::link::STATUS_INTERVAL_MS;
use curlew_types::{Epoch, Seq};

const RESOLUTION: Duration = Duration::from_millis(2);
/// With `RESOLUTION`, it covers at least 2 s. A greater age is underestimated.
const MAX_ENTRY_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct RecordTimeline {
    epoch: Epoch,
    /// Both components increase.
    entries: VecDeque<(Duration, Seq)>,
}

impl RecordTimeline {
    /// Notes that the leader has applied record `seq` of `epoch`.
    pub fn insert_record(&mut self, now: Duration, epoch: Epoch, seq: Seq) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.entries.clear();
        }
        match self.entries.back_mut() {
            Some((_, last_seq)) if seq <= *last_seq => {}
            Some((heard_at, last_seq)) if now < *heard_at + RESOLUTION => *last_seq = seq,
            _ => {
                if self.entries.len() == MAX_ENTRY_COUNT {
                    self.entries.pop_front();
                }
                self.entries.push_back((now, seq));
            }
        }
    }

    /// Returns the age, at `time`, of the record after `seq`, or 0 if none is known.
    pub fn compute_age(&self, time: Duration, seq: Seq) -> Duration {
        let index = self.entries.partition_point(|&(_, entry_seq)| entry_seq <= seq);
        let Some(&(heard_at, heard_seq)) = self.entries.get(index) else { return Duration::ZERO };
        // The records between two reports are assumed to be evenly spaced. Otherwise a node could lag by almost the
        // interval of the reports, and seem current.
        let report_delay = index.checked_sub(1).map_or(Duration::ZERO, |index| {
            let (previous_time, previous_seq) = self.entries[index];
            let later_share = (heard_seq.0 - seq.0 - 1) as f64 / (heard_seq.0 - previous_seq.0) as f64;
            (heard_at - previous_time).min(Duration::from_millis(STATUS_INTERVAL_MS)).mul_f64(later_share)
        });
        (time + report_delay).saturating_sub(heard_at)
    }
}
