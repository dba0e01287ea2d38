//! Opening a log without loading the old entries that a checkpoint covers.

use curlew_storage::{LoadLimit, MemoryDisk, Wal, WalRecovery};
use curlew_types::LogIndex;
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
