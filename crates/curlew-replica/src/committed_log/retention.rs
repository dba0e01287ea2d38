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

    /// Has the older half of the retired segments removed, and held ones only if no others are left.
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
            through = through.max(Some(self.choose_older_half(now, &reader.wal_mut().list_segments())));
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

    fn find_last_unheld_index(&mut self, now: Duration) -> LogIndex {
        LogIndex(self.holds.find_first_held_index(now).map_or(u64::MAX, |index| index.0.saturating_sub(1)))
    }

    fn choose_last_removed_index(&mut self, now: Duration, segments: &[SegmentSpan]) -> LogIndex {
        (find_removable_index(segments, self.max_bytes)
            .max(self.expired_index)
            .min(self.find_last_unheld_index(now)))
        .max(find_removable_index(segments, self.max_bytes.saturating_add(MAX_HELD_BYTES)))
    }

    /// Returns the last entry that a full disk removes.
    fn choose_older_half(&mut self, now: Duration, segments: &[SegmentSpan]) -> LogIndex {
        let retired_count = segments.iter().take_while(|segment| segment.is_retired()).count();
        if retired_count == 0 {
            return LogIndex(0);
        }
        tracing::warn!("the disk is full, so up to half of the log that a checkpoint covers is removed");
        let (middle_index, unheld_index) =
            (segments[(retired_count - 1) / 2].last_index, self.find_last_unheld_index(now));
        if segments[0].last_index <= unheld_index { middle_index.min(unheld_index) } else { middle_index }
    }
}

#[cfg(test)]
mod tests {
    use curlew_storage::{LogEntry, MemoryDisk, Wal, WalBatch, WalConfig};
    use curlew_types::Term;

    use super::*;

    struct Fixture {
        retention: Retention,
        reader: BatchReader,
        _wal: Wal,
    }

    impl Fixture {
        /// Each of the entries 1 to 8 is in a retired segment.
        fn new(max_bytes: u64, standing: LogStanding) -> Self {
            let disk = MemoryDisk::new(0).to_shared();
            let config = WalConfig { initial_segment_bytes: 1 << 16, max_segment_bytes: 1 << 16 };
            let mut wal = Wal::create(disk.clone(), config).unwrap();
            let reader = BatchReader::new(wal.create_reader());
            for index in 1..=9 {
                wal.end_segment();
                let entry =
                    LogEntry { index: LogIndex(index), term: Term(1), kind: u8::MAX, data: "entry".into() };
                wal.append(&WalBatch { entries: vec![entry], ..WalBatch::default() });
                wal.sync().unwrap();
            }
            wal.compact(LogIndex(8)).unwrap();
            let mut retention = Retention::new(max_bytes, Duration::MAX);
            retention.holds.set_disk(disk);
            retention.handle_new_log();
            retention.standing = standing;
            Self { retention, reader, _wal: wal }
        }

        /// Returns the first entry that stays.
        fn enforce_limits(&mut self, is_disk_full: bool) -> u64 {
            if is_disk_full {
                self.retention.handle_full_disk();
            }
            self.retention.enforce_limits(Duration::ZERO, &mut self.reader, &mut Outbox::new("n1".into()));
            self.reader.wal_mut().list_segments()[0].first_index.0
        }
    }

    #[test]
    fn the_limits_apply_only_while_the_node_serves_and_a_sealed_node_removes_nothing() {
        for (standing, is_disk_full, expected_index) in [
            (LogStanding::Serving(0), false, 9),
            (LogStanding::Unavailable, false, 1),
            (LogStanding::Unavailable, true, 5),
            (LogStanding::Sealed, true, 1),
        ] {
            assert_eq!(
                Fixture::new(1, standing).enforce_limits(is_disk_full),
                expected_index,
                "{standing:?}"
            );
        }
    }

    #[test]
    fn a_full_disk_first_removes_the_segments_that_no_archive_needs() {
        let mut fixture = Fixture::new(u64::MAX, LogStanding::Serving(0));
        fixture.retention.set_hold(Duration::ZERO, 7, LogIndex(3)).unwrap();
        assert_eq!(fixture.enforce_limits(true), 3);
    }

    #[test]
    #[should_panic(expected = "known issue: a full disk removes held log")]
    fn a_full_disk_keeps_the_segments_that_an_archive_needs() {
        let mut fixture = Fixture::new(u64::MAX, LogStanding::Serving(0));
        fixture.retention.set_hold(Duration::ZERO, 7, LogIndex(1)).unwrap();
        assert_eq!(fixture.enforce_limits(true), 1, "known issue: a full disk removes held log");
    }
}
