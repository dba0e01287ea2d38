//! Decides which of the log's segments stay: by their size, by their records' age, and by the archives' holds.

use std::time::Duration;

use curlew_storage::SegmentSpan;
use curlew_types::LogIndex;

use super::BatchReader;
use super::holds::Holds;
use crate::{DriverInput, Outbox, Output};

/// How much log a hold keeps beyond the retention.
const MAX_HELD_BYTES: u64 = 4 << 30;
/// The age of the oldest segment is checked this many times in each `max_age`, within the two limits.
const CHECKS_PER_MAX_AGE: u32 = 16;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Whether the cluster is known to have the records of this node's log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LogStanding {
    /// The node serves its epoch at this cluster time. Only then do the limits apply.
    Serving(u64),
    /// It is starting, catching up or cut off. It removes segments only from a full disk.
    Unavailable,
    /// It may have the only copy of records that a recovery gave up, and removes nothing.
    Sealed,
}

pub(super) struct Retention {
    max_bytes: u64,
    max_age: Duration,
    pub holds: Holds,
    pub standing: LogStanding,
    /// The records through this entry are older than `max_age`.
    expired_index: LogIndex,
    /// It is set when the node first serves.
    next_check_at: Option<Duration>,
    /// Whether a segment may have become removable since the last check.
    has_changed: bool,
    is_disk_full: bool,
}

/// Returns the last entry of the newest segment that at least `kept_bytes` follow.
fn find_removable_index(segments: &[SegmentSpan], kept_bytes: u64) -> LogIndex {
    let mut later_bytes = 0;
    let is_removable = |segment: &&SegmentSpan| {
        later_bytes += segment.used_bytes;
        later_bytes - segment.used_bytes >= kept_bytes
    };
    segments.iter().rfind(is_removable).map_or(LogIndex(0), |segment| segment.last_index)
}

impl Retention {
    pub fn new(max_bytes: u64, max_age: Duration) -> Self {
        Self {
            max_bytes,
            max_age,
            holds: Holds::default(),
            standing: LogStanding::Unavailable,
            expired_index: LogIndex(0),
            next_check_at: None,
            has_changed: false,
            is_disk_full: false,
        }
    }

    pub fn handle_new_log(&mut self) {
        (self.expired_index, self.has_changed) = (LogIndex(0), true);
    }

    pub fn handle_compaction(&mut self) {
        self.has_changed = true;
    }

    /// Has the older half of the retired segments removed, whatever holds them.
    pub fn handle_full_disk(&mut self) {
        (self.is_disk_full, self.has_changed) = (true, true);
    }

    pub fn set_hold(&mut self, now: Duration, id: u32, first_index: LogIndex) -> std::io::Result<()> {
        self.has_changed = true;
        self.holds.set_hold(now, id, first_index)
    }

    /// Removes the retired segments that are past a limit, and asks the driver to retire the expired live ones. Returns
    /// when to call it again.
    pub fn enforce_limits(
        &mut self,
        now: Duration,
        reader: &mut BatchReader,
        outbox: &mut Outbox,
    ) -> Option<Duration> {
        let is_disk_full = std::mem::take(&mut self.is_disk_full) && self.standing != LogStanding::Sealed;
        let (mut through, mut check_at) = (None, None);
        if let LogStanding::Serving(time_ms) = self.standing {
            let interval = (self.max_age / CHECKS_PER_MAX_AGE).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
            // Lost members that start together can serve for a moment before they learn of the recovery.
            if now >= *self.next_check_at.get_or_insert(now + interval) {
                (self.next_check_at, self.has_changed) = (Some(now + interval), true);
                self.holds.remove_expired(now);
                self.expire_segments(time_ms, reader, outbox);
            }
            if std::mem::take(&mut self.has_changed) {
                through = Some(self.choose_last_removed_index(now, &reader.wal_mut().list_segments()));
            }
            check_at = self.next_check_at;
        }
        if is_disk_full {
            through = through.max(Some(choose_older_half(&reader.wal_mut().list_segments())));
        }
        if let Some(Err(error)) = through.map(|through| reader.wal_mut().remove_retired_segments(through)) {
            tracing::warn!(%error, "cannot remove a retired segment of the log");
        }
        check_at
    }

    fn expire_segments(&mut self, cluster_time_ms: u64, reader: &mut BatchReader, outbox: &mut Outbox) {
        let (previous_index, segments) = (self.expired_index, reader.wal_mut().list_segments());
        for segment in segments.iter().filter(|segment| segment.last_index > previous_index) {
            // A segment without a readable time expires with the next one that has it.
            let Ok(Some(time_ms)) = reader.read_last_time_ms(segment) else { continue };
            if Duration::from_millis(cluster_time_ms.saturating_sub(time_ms)) < self.max_age {
                break;
            }
            self.expired_index = segment.last_index;
        }
        if self.expired_index > previous_index {
            outbox.push(Output::Driver(DriverInput::LogExpired(self.expired_index)));
        }
    }

    fn choose_last_removed_index(&mut self, now: Duration, segments: &[SegmentSpan]) -> LogIndex {
        let unheld_index =
            self.holds.find_first_held_index(now).map_or(u64::MAX, |index| index.0.saturating_sub(1));
        (find_removable_index(segments, self.max_bytes).max(self.expired_index).min(LogIndex(unheld_index)))
            .max(find_removable_index(segments, self.max_bytes.saturating_add(MAX_HELD_BYTES)))
    }
}

/// Returns the last entry of the older half of the retired segments.
fn choose_older_half(segments: &[SegmentSpan]) -> LogIndex {
    let Some(last_retired) =
        segments.iter().take_while(|segment| segment.is_retired()).count().checked_sub(1)
    else {
        return LogIndex(0);
    };
    tracing::warn!("the disk is full, so the older half of the log that a checkpoint covers is removed");
    segments[last_retired / 2].last_index
}
