//! Makes the log durable. Everything that is waiting shares one sync.

use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::WriteId;
use curlew_storage::{Disk, StorageError, Wal, WalBatch, WalConfig, WalMaintenance, set_fork_mark};
use curlew_types::LogIndex;

use crate::committed_log::BatchReader;
use crate::{
    CommittedLogInput, DriverInput, Measurement, Now, Outbox, Output, ReplicaConfig, Stage, StateMachine,
};

const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a write is retried while the device fails a read that it needs. A start then repairs the log.
const READ_ERROR_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after a sync from which a copy of the log that lacks it is recognized, however it is restored.
const MARKER_RENEWAL_DELAY: Duration = Duration::from_secs(5);
/// A segment ends after this fraction of the retention time, within the limits, since it is removed only as a whole.
const SEGMENTS_PER_RETENTION_TIME: u32 = 8;
const MIN_SEGMENT_TIME: Duration = Duration::from_secs(1);
const MAX_SEGMENT_TIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// An input of the [`LogWriter`]. They take effect in their order.
pub enum LogWriterInput {
    /// Appends a batch. The driver hears when it is durable.
    Write(WriteId, WalBatch),
    /// Retires the segments that hold no entry after this one.
    Compact(LogIndex),
    /// Discards the log, and starts an empty one.
    Create,
    /// Declares copied files to be this node's own.
    AdoptFiles,
    /// Creates or removes the file that marks the log as forked.
    SetForkMark(bool),
}

/// The state machine that owns the write-ahead log.
pub struct LogWriter {
    disk: Arc<dyn Disk>,
    config: WalConfig,
    /// `None` until a log is created, which happens at the first write after [`LogWriterInput::Create`].
    wal: Option<Wal>,
    must_create: bool,
    must_adopt_files: bool,
    /// The batches that are not yet appended to `wal`.
    batches: Vec<WalBatch>,
    last_unsynced_id: Option<WriteId>,
    /// Set while the disk is full, or fails reads.
    retry_at: Option<Duration>,
    /// Set while the disk fails reads.
    read_error_deadline: Option<Duration>,
    /// Set while a sync is newer than the log's marker.
    renew_marker_at: Option<Duration>,
    segment_time: Duration,
    /// Set by a write, so a log that consensus does not trust never changes.
    end_segment_at: Option<Duration>,
    /// The time of the first record that an earlier process wrote to the active segment, until the first write.
    inherited_segment_ms: Option<u64>,
    /// The last [`LogWriterInput::Compact`], which may cover the active segment.
    compacted_index: LogIndex,
}

impl LogWriter {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        config: &ReplicaConfig,
        wal: Option<Wal>,
        outbox: &mut Outbox,
    ) -> Self {
        outbox.push(Output::CommittedLog(CommittedLogInput::LoadHolds(Arc::clone(&disk))));
        if let Some(wal) = &wal {
            outbox.push(Output::CommittedLog(CommittedLogInput::Open(wal.create_reader())));
        }
        // Without a readable time, the segment counts as new.
        let read_time_ms =
            |wal: &Wal| BatchReader::new(wal.create_reader()).read_active_segment_time_ms().ok()?;
        let inherited_segment_ms = wal.as_ref().and_then(read_time_ms);
        let (batches, last_unsynced_id) = (Vec::new(), None);
        Self {
            disk,
            config: config.wal,
            wal,
            must_create: false,
            must_adopt_files: false,
            batches,
            last_unsynced_id,
            retry_at: None,
            read_error_deadline: None,
            renew_marker_at: None,
            segment_time: (config.log_retention_time / SEGMENTS_PER_RETENTION_TIME)
                .clamp(MIN_SEGMENT_TIME, MAX_SEGMENT_TIME),
            end_segment_at: None,
            inherited_segment_ms,
            compacted_index: LogIndex(0),
        }
    }

    fn write_pending(
        &mut self,
        Now { monotonic: now, wall_ms }: Now,
        outbox: &mut Outbox,
    ) -> Result<(), StorageError> {
        if self.must_create {
            let wal = self.wal.insert(Wal::create(Arc::clone(&self.disk), self.config)?);
            outbox.push(Output::CommittedLog(CommittedLogInput::Open(wal.create_reader())));
            self.must_create = false;
        }
        let Some(wal) = &mut self.wal else {
            assert!(self.batches.is_empty(), "a log must be created before the first write");
            return Ok(());
        };
        // A wrong clock only moves the end of one segment.
        if let Some(time_ms) = self.inherited_segment_ms.take_if(|_| self.last_unsynced_id.is_some()) {
            match self.segment_time.checked_sub(Duration::from_millis(wall_ms.saturating_sub(time_ms))) {
                Some(remaining_time) => self.end_segment_at = Some(now + remaining_time),
                // A new record in the segment would keep the old ones for another retention time.
                None => {
                    wal.end_segment();
                    wal.sync()?;
                }
            }
        }
        self.batches.drain(..).for_each(|batch| wal.append(&batch));
        let sync_count = self.last_unsynced_id.map(|_| wal.sync()).transpose()?;
        // Consensus takes the completion of a later write as proof of the adoption.
        if self.must_adopt_files {
            wal.adopt_files()?;
            self.must_adopt_files = false;
        }
        if let Some((id, sync_count)) = self.last_unsynced_id.take().zip(sync_count) {
            self.renew_marker_at.get_or_insert(now + MARKER_RENEWAL_DELAY);
            self.end_segment_at.get_or_insert(now + self.segment_time);
            outbox.record(Measurement::StageFinished(Stage::Sync, now));
            outbox.push(Output::Driver(DriverInput::WriteCompleted { id, sync_count }));
        }
        if self.end_segment_at.is_some_and(|at| at <= now) {
            wal.end_segment();
            wal.sync()?;
            wal.schedule_compaction(self.compacted_index);
            self.end_segment_at = None;
        }
        if self.renew_marker_at.take_if(|at| *at <= now).is_some() {
            wal.schedule_marker_renewal();
        }
        Ok(())
    }
}

impl StateMachine for LogWriter {
    type Input = LogWriterInput;

    fn handle_input(&mut self, _now: Now, input: LogWriterInput, _outbox: &mut Outbox) {
        match input {
            LogWriterInput::Write(id, batch) => {
                self.batches.push(batch);
                self.last_unsynced_id = Some(id);
            }
            LogWriterInput::Compact(through) => {
                if let Some(wal) = &mut self.wal {
                    self.batches.drain(..).for_each(|batch| wal.append(&batch));
                    wal.schedule_compaction(through);
                    self.compacted_index = through;
                }
            }
            LogWriterInput::Create => {
                self.batches.clear();
                self.inherited_segment_ms = None;
                (self.wal, self.must_create, self.must_adopt_files) = (None, true, false);
                (self.last_unsynced_id, self.compacted_index) = (None, LogIndex(0));
                (self.retry_at, self.renew_marker_at, self.end_segment_at) = (None, None, None);
            }
            LogWriterInput::AdoptFiles => self.must_adopt_files = true,
            LogWriterInput::SetForkMark(is_set) => {
                if let Err(error) = set_fork_mark(Arc::clone(&self.disk), is_set) {
                    tracing::warn!(%error, is_set, "cannot change the file that marks the log as forked");
                }
            }
        }
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        if self.retry_at.is_some_and(|retry_at| now.monotonic < retry_at) {
            return self.retry_at;
        }
        let read_error_deadline = self.read_error_deadline.take();
        match (self.write_pending(now, outbox), self.retry_at.take()) {
            (Ok(()), None) => {}
            (Ok(()), Some(_)) if read_error_deadline.is_some() => tracing::info!("the log is readable again"),
            (Err(StorageError::Damaged(damage)), _)
                if damage.is_unreadable
                    && read_error_deadline.is_none_or(|deadline| now.monotonic < deadline) =>
            {
                if read_error_deadline.is_none() {
                    tracing::warn!(%damage, "cannot write the log, and will try again");
                }
                self.read_error_deadline = read_error_deadline.or(Some(now.monotonic + READ_ERROR_TIMEOUT));
                self.retry_at = Some(now.monotonic + DISK_FULL_RETRY_DELAY);
            }
            (Ok(()), Some(_)) => tracing::info!("the disk has space again"),
            (Err(error), previous_retry) if error.is_disk_full() => {
                if previous_retry.is_none() {
                    tracing::error!(%error, "cannot write the log until space is freed");
                }
                self.retry_at = Some(now.monotonic + DISK_FULL_RETRY_DELAY);
                // Only a completed write tells the driver that the disk has space again.
                if self.last_unsynced_id.is_some() {
                    outbox.push(Output::Driver(DriverInput::DiskFull));
                }
                outbox.push(Output::CommittedLog(CommittedLogInput::DiskFull));
                outbox.record(Measurement::DiskFull);
            }
            (Err(error), _) => outbox.push(Output::Fatal(format!("cannot write the log: {error}"))),
        }
        if let Some(maintenance) =
            self.wal.as_ref().map(Wal::get_maintenance).filter(WalMaintenance::has_work)
        {
            outbox.push(Output::LogMaintainer(LogMaintainerInput::Maintain(maintenance)));
        }
        self.retry_at.or(self.renew_marker_at.into_iter().chain(self.end_segment_at).min())
    }
}

/// An input of the [`LogMaintainer`].
pub enum LogMaintainerInput {
    /// The log has segments to prepare or retire.
    Maintain(WalMaintenance),
}

/// The state machine that prepares and retires the log's segments, so that appends never wait for that.
#[derive(Default)]
pub struct LogMaintainer {
    maintenance: Option<WalMaintenance>,
    /// While the disk is full, zeroing a new segment is not attempted again before this time.
    retry_at: Duration,
}

impl StateMachine for LogMaintainer {
    type Input = LogMaintainerInput;

    fn handle_input(&mut self, _now: Now, input: LogMaintainerInput, _outbox: &mut Outbox) {
        let LogMaintainerInput::Maintain(maintenance) = input;
        self.maintenance = Some(maintenance);
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        self.maintenance.as_ref()?;
        if now.monotonic < self.retry_at {
            return Some(self.retry_at);
        }
        match self.maintenance.take()?.run() {
            Ok(()) => {}
            Err(error) if error.is_disk_full() => self.retry_at = now.monotonic + 10 * DISK_FULL_RETRY_DELAY,
            Err(error) => outbox.push(Output::Fatal(format!("cannot maintain the log: {error}"))),
        }
        outbox.push(Output::CommittedLog(CommittedLogInput::Compacted));
        None
    }
}

#[cfg(test)]
mod tests {
    use curlew_state::{Batch, BatchId, Overlay, State};
    use curlew_storage::{LogEntry, MemoryDisk, WalRecovery};
    use curlew_types::Term;

    use super::*;

    /// The driver would count the disk as full until its next write, which a sealed node may never make.
    #[test]
    fn a_full_disk_is_reported_to_the_driver_only_while_a_write_waits() {
        let (disk, mut outbox) = (MemoryDisk::new(0), Outbox::new("n1".into()));
        let config = ReplicaConfig::new("n1".into(), Default::default(), [0; 32]);
        let wal = Wal::create(disk.to_shared(), config.wal).unwrap();
        let mut writer = LogWriter::new(disk.to_shared(), &config, Some(wal), &mut outbox);
        let mut run_step = |monotonic, index: Option<u64>| {
            let now = Now { monotonic, wall_ms: 0 };
            if let Some(index) = index {
                let entry = LogEntry { index: LogIndex(index), term: Term(1), kind: 0, data: "data".into() };
                let batch = WalBatch { entries: vec![entry], ..WalBatch::default() };
                writer.handle_input(now, LogWriterInput::Write(WriteId(index), batch), &mut outbox);
            }
            writer.run_step(now, &mut outbox);
            let is_reported =
                outbox.drain().any(|output| matches!(output, Output::Driver(DriverInput::DiskFull)));
            (writer.retry_at.is_some(), is_reported)
        };
        assert_eq!(run_step(Duration::ZERO, Some(1)), (false, false));
        disk.set_capacity_bytes(Some(0));
        assert_eq!(run_step(config.log_retention_time, None), (true, false));
        assert_eq!(run_step(config.log_retention_time * 2, Some(2)), (true, true));
    }

    #[test]
    fn a_segment_ends_within_the_retention_time_despite_restarts() {
        assert_eq!(find_first_segment_end(Duration::ZERO), LogIndex(2));
    }

    #[test]
    fn a_segment_that_has_aged_while_its_node_was_down_gets_no_further_record() {
        assert_eq!(find_first_segment_end(MAX_SEGMENT_TIME), LogIndex(1));
    }

    /// Writes one entry in each of many processes, each of which runs for half a segment time and follows `downtime`.
    fn find_first_segment_end(downtime: Duration) -> LogIndex {
        const START_COUNT: u32 = 2 * SEGMENTS_PER_RETENTION_TIME;
        let (disk, mut outbox) = (MemoryDisk::new(0), Outbox::new("n1".into()));
        let config = ReplicaConfig::new("n1".into(), Default::default(), [0; 32]);
        let uptime = config.log_retention_time / START_COUNT;
        let mut wal = Wal::create(disk.to_shared(), config.wal).unwrap();
        for index in 1..=START_COUNT {
            let mut writer = LogWriter::new(disk.to_shared(), &config, Some(wal), &mut outbox);
            let create_time = |monotonic| Now {
                monotonic,
                wall_ms: ((uptime + downtime) * index + monotonic).as_millis() as u64,
            };
            let mut overlay = Overlay::new(State::new().publish());
            overlay.commit_time(create_time(Duration::ZERO).wall_ms);
            let data = Batch::compress(
                overlay.take_batch(BatchId { number: 1, ..BatchId::default() }).unwrap().bytes.into(),
            );
            let entry = LogEntry { index: LogIndex(index.into()), term: Term(1), kind: 0, data };
            let batch = WalBatch { entries: vec![entry], ..WalBatch::default() };
            let input = LogWriterInput::Write(WriteId(index.into()), batch);
            writer.handle_input(create_time(Duration::ZERO), input, &mut outbox);
            for monotonic in [Duration::ZERO, uptime] {
                writer.run_step(create_time(monotonic), &mut outbox);
            }
            drop(writer);
            let Ok(WalRecovery::Intact(reopened, _)) = Wal::open(disk.to_shared(), config.wal) else {
                panic!("the log is not intact")
            };
            wal = reopened;
        }
        wal.create_reader().list_segments()[0].last_index
    }
}
