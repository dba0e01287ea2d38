//! Which files a checkpoint's writer evicts from the page cache, and when.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use curlew_storage::{Checkpoint, CheckpointStore, Disk, DiskFile, MemoryDisk, WriterStep};
use parking_lot::Mutex;

use crate::fixture::{Trees, create_random, get_range_file_name};

struct RecordingDisk {
    disk: MemoryDisk,
    evicted_names: Mutex<BTreeSet<String>>,
}

impl Disk for RecordingDisk {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.disk.create_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        // Reading a file puts it in the cache again.
        self.evicted_names.lock().remove(name);
        self.disk.open_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.disk.link_file(name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn evict_from_cache(&self, name: &str) {
        self.evicted_names.lock().insert(name.to_owned());
    }
}

fn list_file_names(checkpoint: &Checkpoint) -> BTreeSet<String> {
    (0..checkpoint.get_manifest().ranges.len()).map(|index| get_range_file_name(checkpoint, index)).collect()
}

#[test]
fn superseded_files_are_evicted_as_they_are_replaced_and_shared_ones_stay_cached() {
    for seed in 0..10 {
        let disk = Arc::new(RecordingDisk { disk: MemoryDisk::new(seed), evicted_names: Mutex::default() });
        let (store, mut random) = (CheckpointStore::new(disk.clone()), create_random(seed));
        let mut trees = Trees::generate(&mut random, 2000);
        let old_names = list_file_names(&trees.write_checkpoint(&store).unwrap().0);
        trees.insert_entries(&mut random, 20);

        let mut writer = trees.begin_checkpoint(&store).unwrap();
        let mut evicted_counts = vec![0];
        while matches!(writer.step().unwrap(), WriterStep::Advanced { .. }) {
            evicted_counts.push(disk.evicted_names.lock().len());
        }
        let new_names = list_file_names(&store.get_current().unwrap());
        assert!(!old_names.is_disjoint(&new_names) && !old_names.is_subset(&new_names), "seed {seed}");
        assert_eq!(*disk.evicted_names.lock(), &old_names - &new_names, "seed {seed}");
        assert!(evicted_counts.windows(2).all(|pair| pair[1] - pair[0] <= 2), "seed {seed}");
    }
}
