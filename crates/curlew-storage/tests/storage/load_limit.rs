//! Opening a log without loading its old entries.

use curlew_storage::{DataSummary, LoadLimit, LogEntry, MemoryDisk, Wal, WalBatch, WalRecovery};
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
        let limit =
            LoadLimit { checkpoint_index: LogIndex(checkpoint_index), memory_bytes: 100, ..LoadLimit::NONE };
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
fn the_entries_after_the_checkpoint_stay_within_the_memory_limit() {
    let create_entry = |index: u8| LogEntry {
        index: LogIndex(index.into()),
        term: Term(1),
        kind: u8::from(index == 7),
        data: vec![index; 100].into(),
    };
    // Entries after the commit index are loaded whatever their size.
    for (max_commit_index, last_evicted_index) in [(100, 90), (50, 50)] {
        let disk = MemoryDisk::new(1);
        let mut wal = Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
        for index in 1..=100 {
            let state = Some(vec![index.min(max_commit_index)].into());
            wal.append(&WalBatch { entries: vec![create_entry(index)], state, reset: None });
            wal.sync().unwrap();
        }
        drop(wal);
        let limit = LoadLimit {
            memory_bytes: 1000,
            checkpoint_index: LogIndex(1),
            read_commit_index: |state| LogIndex(state[0].into()),
            data_kind: 0,
        };
        let Ok(WalRecovery::Intact(_, contents)) = Wal::open_with_limit(disk.to_shared(), WAL_CONFIG, limit)
        else {
            panic!("the log is not intact");
        };
        let mut expected = Vec::from_iter((2..=100).map(create_entry));
        let evicted = &mut expected[..last_evicted_index - 1];
        assert_eq!(
            contents.evicted,
            Vec::from_iter(evicted.iter().map(|entry| DataSummary::compute(&entry.data)))
        );
        evicted.iter_mut().filter(|entry| entry.kind == 0).for_each(|entry| entry.data.clear());
        assert_eq!(contents.entries, expected);
    }
}
