//! The log under crashes, failed syncs and a full disk.

use curlew_storage::{LogEntry, MemoryDisk, StorageError, Wal, WalBatch, WalContents, WalRecovery};
use curlew_types::{LogIndex, Term};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::fixture::{LogModel, WAL_CONFIG, create_random, open_wal};

/// Drives a log at random, and tracks the states that a recovery may return.
struct Harness {
    disk: MemoryDisk,
    random: ChaCha8Rng,
    /// What the last sync or recovery reported.
    durable: LogModel,
    /// The states whose sync began after that, and did not finish.
    unconfirmed: Vec<LogModel>,
}

impl Harness {
    fn new(workload_seed: u64, disk_seed: u64) -> Self {
        let (disk, random) = (MemoryDisk::new(disk_seed), create_random(workload_seed));
        Self { disk, random, durable: LogModel::default(), unconfirmed: Vec::new() }
    }

    fn recover(&mut self) -> Result<Wal, StorageError> {
        let (wal, contents) = match Wal::open(self.disk.to_shared(), WAL_CONFIG)? {
            WalRecovery::Empty => (Wal::create(self.disk.to_shared(), WAL_CONFIG)?, WalContents::default()),
            WalRecovery::Intact(wal, contents) => (wal, contents),
            WalRecovery::Copied(..) => panic!("a crash was taken for a copy"),
            WalRecovery::Damaged { reason, .. } => panic!("a crash was taken for damage: {reason}"),
        };
        let mut candidates = self.unconfirmed.drain(..).chain([self.durable.clone()]);
        let model = candidates.find(|model| model.matches(&contents));
        self.durable = model.unwrap_or_else(|| panic!("recovered {contents:?}, expected {:?}", self.durable));
        Ok(wal)
    }

    fn write_groups(&mut self, wal: &mut Wal, group_count: usize) -> Result<(), StorageError> {
        for _ in 0..group_count {
            let mut next = self.durable.clone();
            next.contents.sync_count += 1;
            loop {
                wal.append(&next.generate_batch(&mut self.random));
                if self.random.random_bool(0.4) {
                    continue;
                }
                self.unconfirmed.push(next.clone());
                match wal.sync() {
                    Ok(sync_count) => break assert_eq!(sync_count, next.contents.sync_count),
                    Err(error) if error.is_disk_full() && self.random.random_bool(0.7) => {
                        self.disk.set_capacity_bytes(Some(
                            self.disk.get_used_bytes() + self.random.random_range(0..4000),
                        ));
                    }
                    Err(error) => return Err(error),
                }
            }
            self.durable = next;
            self.unconfirmed.clear();
            if self.random.random_bool(0.3) {
                let through =
                    self.random.random_range(self.durable.compacted_index..=self.durable.get_last_index());
                self.durable.compacted_index = through;
                if self.random.random() {
                    wal.compact(LogIndex(through))?
                } else {
                    wal.schedule_compaction(LogIndex(through))
                }
            }
            if self.random.random_bool(0.3) {
                if self.durable.contents.sync_count.is_multiple_of(2) {
                    wal.schedule_marker_renewal();
                }
                wal.get_maintenance().run()?;
                assert!(!wal.get_maintenance().has_work());
            }
        }
        Ok(())
    }

    fn run_process(&mut self, group_count: usize) -> Result<(), StorageError> {
        let mut wal = self.recover()?;
        self.write_groups(&mut wal, group_count)
    }
}

#[test]
fn a_power_loss_at_every_operation_loses_no_synced_batch() {
    for workload_seed in 0..25 {
        for operation_count in 0.. {
            let mut has_completed = false;
            for disk_seed in 0..3 {
                let mut harness = Harness::new(workload_seed, disk_seed + 3 * operation_count);
                harness.disk.fail_after_operations(operation_count);
                has_completed = harness.run_process(20).is_ok();
                harness.disk.crash();
                harness.run_process(3).unwrap();
                harness.disk.crash();
                harness.recover().unwrap();
            }
            if has_completed {
                assert!(operation_count > 60);
                break;
            }
        }
    }
}

/// The failures also hit recovery itself, and writes over the remains of a torn frame.
#[test]
fn repeated_kills_power_losses_failed_syncs_and_full_disks_lose_no_synced_batch() {
    let (mut full_disk_count, mut failed_sync_count) = (0, 0);
    for seed in 0..2000 {
        let mut harness = Harness::new(seed, seed);
        for _ in 0..25 {
            let Harness { disk, random, .. } = &mut harness;
            disk.fail_after_operations(random.random_range(0..50));
            disk.set_capacity_bytes(
                random.random_bool(0.2).then(|| disk.get_used_bytes() + random.random_range(0..500)),
            );
            let result = harness.recover().and_then(|mut wal| {
                harness.write_groups(&mut wal, 2)?;
                if harness.random.random_bool(0.2) {
                    harness.disk.fail_next_sync();
                }
                harness.write_groups(&mut wal, 20)
            });
            full_disk_count += usize::from(matches!(result, Err(StorageError::DiskFull { .. })));
            failed_sync_count += usize::from(
                matches!(result, Err(StorageError::SyncFailed { .. })) && !harness.disk.has_failed(),
            );
            if harness.random.random() { harness.disk.crash() } else { harness.disk.restart_process() }
        }
    }
    assert!(full_disk_count > 100 && failed_sync_count > 100);
}

fn create_batch(index: u64, term: u64) -> WalBatch {
    let entry = LogEntry { index: LogIndex(index), term: Term(term), kind: 0, data: vec![1; 100].into() };
    WalBatch { entries: vec![entry], ..WalBatch::default() }
}

fn write_entries(disk: &MemoryDisk, entry_count: u64) -> Wal {
    let mut wal = Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
    for index in 1..=entry_count {
        wal.append(&create_batch(index, 1));
        assert_eq!(wal.sync().unwrap(), index);
    }
    wal
}

fn read_contents(disk: &MemoryDisk) -> WalContents {
    let WalRecovery::Intact(_, contents) = open_wal(disk) else { panic!("the log is not intact") };
    contents
}

#[test]
fn compaction_frees_a_full_disk_and_the_sync_succeeds_on_retry() {
    let disk = MemoryDisk::new(1);
    let mut wal = write_entries(&disk, 50);
    disk.set_capacity_bytes(Some(disk.get_used_bytes()));
    let failed_index = (51..).find(|index| {
        wal.append(&create_batch(*index, 1));
        wal.sync().is_err_and(|error| error.is_disk_full())
    });
    wal.compact(LogIndex(45)).unwrap();
    assert_eq!(wal.sync().ok(), failed_index);
    disk.crash();
    let contents = read_contents(&disk);
    assert!((38..=45).contains(&contents.base.index.0));
    assert_eq!(contents.entries.last().map(|entry| entry.index.0), failed_index);
}

#[test]
fn compaction_keeps_the_entries_that_a_pending_batch_replaces() {
    let disk = MemoryDisk::new(1);
    let mut wal = write_entries(&disk, 50);
    (20..=45).for_each(|index| wal.append(&create_batch(index, 2)));
    wal.compact(LogIndex(45)).unwrap();
    wal.sync().unwrap();
    let contents = read_contents(&disk);
    assert!((1..20).contains(&contents.base.index.0));
    assert_eq!(contents.entries.last(), create_batch(45, 2).entries.last());
}

#[test]
fn a_failed_sync_is_fatal() {
    let disk = MemoryDisk::new(1);
    let mut wal = write_entries(&disk, 2);
    disk.fail_next_sync();
    wal.append(&create_batch(3, 1));
    for _ in 0..2 {
        assert!(matches!(wal.sync(), Err(StorageError::SyncFailed { .. })));
    }
}

#[test]
fn a_prepared_segment_leaves_a_sync_three_operations() {
    let disk = MemoryDisk::new(1);
    let mut wal = write_entries(&disk, 0);
    for index in 1..50 {
        wal.get_maintenance().run().unwrap();
        let operation_count = disk.get_operation_count();
        wal.append(&create_batch(index, 1));
        assert_eq!((wal.sync().unwrap(), wal.sync().unwrap()), (index, index));
        assert_eq!(disk.get_operation_count() - operation_count, 3);
    }
}

#[test]
fn maintenance_runs_concurrently_and_ends_with_the_log() {
    let mut harness = Harness::new(1, 1);
    let mut wal = harness.recover().unwrap();
    let maintenance = wal.get_maintenance();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| harness.write_groups(&mut wal, 3000).unwrap());
        while !writer.is_finished() {
            maintenance.run().unwrap();
        }
    });
    wal.schedule_compaction(LogIndex(harness.durable.get_last_index()));
    drop(wal);
    let image = harness.disk.capture_image();
    maintenance.run().unwrap();
    assert_eq!(harness.disk.capture_image(), image);
    harness.disk.crash();
    harness.recover().unwrap();
}

#[test]
fn an_interrupted_discard_leaves_the_whole_log_or_none() {
    for seed in 0..400 {
        let disk = MemoryDisk::new(seed);
        drop(write_entries(&disk, 20));
        disk.fail_after_operations(seed % 20);
        let is_discarded = Wal::create(disk.to_shared(), WAL_CONFIG).is_ok();
        disk.crash();
        match open_wal(&disk) {
            WalRecovery::Empty => {}
            WalRecovery::Intact(_, contents) => assert!(!is_discarded && contents.entries.len() == 20),
            WalRecovery::Damaged { .. } => assert!(!is_discarded),
            WalRecovery::Copied(..) => panic!("a discard was taken for a copy"),
        }
        drop(write_entries(&disk, 2));
        assert_eq!(read_contents(&disk).entries.len(), 2);
    }
}

#[test]
#[should_panic(expected = "entries from index 4 do not continue the log (0, 2]")]
fn a_gap_in_the_log_panics() {
    write_entries(&MemoryDisk::new(1), 2).append(&create_batch(4, 1));
}

#[test]
fn a_partly_written_frame_is_retried_in_place() {
    let disk = MemoryDisk::new(1);
    let mut wal = write_entries(&disk, 1);
    wal.get_maintenance().run().unwrap();
    let file_count = disk.get_file_sizes().len();
    disk.set_capacity_bytes(Some(disk.get_used_bytes() + 100));
    (2..30).for_each(|index| wal.append(&create_batch(index, 1)));
    assert!(wal.sync().is_err_and(|error| error.is_disk_full()));
    disk.set_capacity_bytes(None);
    assert_eq!(wal.sync().unwrap(), 2);
    assert_eq!((disk.get_file_sizes().len(), read_contents(&disk).entries.len()), (file_count, 29));
}

#[test]
fn the_log_opens_on_a_full_disk_wherever_its_last_write_was_cut_off() {
    let mut large_batch = create_batch(2, 1);
    large_batch.entries[0].data = vec![1; WAL_CONFIG.max_segment_bytes as usize + 1].into();
    let mut unpadded_count = 0;
    for free_bytes in 0.. {
        let disk = MemoryDisk::new(1);
        let mut wal = write_entries(&disk, 1);
        disk.set_capacity_bytes(Some(disk.get_used_bytes() + free_bytes));
        wal.append(&large_batch);
        if wal.sync().is_ok() {
            break;
        }
        drop(wal);
        disk.restart_process();
        disk.set_capacity_bytes(Some(0));
        unpadded_count += usize::from(read_contents(&disk).entries.len() == 2);
    }
    assert!(unpadded_count > 0, "no write ended inside the frame's padding");
}
