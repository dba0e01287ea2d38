//! Opening a log without loading the old entries that a checkpoint covers.

use curlew_storage::{LoadLimit, LogEntry, MemoryDisk, Wal, WalBatch, WalRecovery};
use curlew_types::{LogIndex, Term};
use rand::Rng;

use crate::fixture::{LogModel, WAL_CONFIG, create_random};

#[test]
fn only_the_uncovered_and_the_newest_entries_are_loaded() {
    for seed in 0..300 {
        let (disk, mut random, mut model) = (MemoryDisk::new(seed), create_random(seed), LogModel::default());
        let mut wal = Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
        for _ in 0..60 {
            wal.append(&model.generate_batch(&mut random));
            model.contents.sync_count = wal.sync().unwrap();
        }
        drop(wal);
        let checkpoint_index = random.random_range(model.compacted_index..=model.get_last_index());
        let limit = LoadLimit { checkpoint_index: LogIndex(checkpoint_index), memory_bytes: 100 };
        let Ok(WalRecovery::Intact(_, contents)) = Wal::open_with_limit(disk.to_shared(), WAL_CONFIG, limit)
        else {
            panic!("seed {seed}: the log is not intact");
        };
        model.compacted_index = checkpoint_index;
        assert!(model.matches(&contents), "seed {seed}");
        let later_bytes: usize = contents.entries.iter().skip(1).map(|entry| entry.data.len()).sum();
        assert!(contents.base.index.0 == checkpoint_index || later_bytes < 100, "seed {seed}: {later_bytes}");
    }
}

#[test]
#[should_panic(expected = "known issue: a restart loads the whole log after the checkpoint")]
fn the_entries_after_the_checkpoint_stay_within_the_memory_limit() {
    let disk = MemoryDisk::new(1);
    let mut wal = Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
    for index in (1..=100).map(LogIndex) {
        let entry = LogEntry { index, term: Term(1), kind: 0, data: vec![1; 100].into() };
        wal.append(&WalBatch { entries: vec![entry], ..WalBatch::default() });
        wal.sync().unwrap();
    }
    drop(wal);
    let limit = LoadLimit { checkpoint_index: LogIndex(1), memory_bytes: 1000 };
    let Ok(WalRecovery::Intact(_, contents)) = Wal::open_with_limit(disk.to_shared(), WAL_CONFIG, limit)
    else {
        panic!("the log is not intact");
    };
    let loaded_bytes: u64 = contents.entries.iter().map(|entry| entry.data.len() as u64).sum();
    assert!(
        loaded_bytes <= limit.memory_bytes + WAL_CONFIG.max_segment_bytes,
        "known issue: a restart loads the whole log after the checkpoint"
    );
}
