//! Checkpoint files that this process did not write, or that have changed since it did.

use curlew_storage::{CheckpointStore, Disk, MemoryDisk, WalRecovery};

use crate::fixture::{Trees, create_random, create_store, get_range_file_name, open_store, open_wal};

/// Copies the files of `source` for which `map_name` returns a new name. Like `cp`, it syncs nothing.
pub fn copy_without_sync(
    source: &MemoryDisk,
    seed: u64,
    map_name: impl Fn(&str) -> Option<&str>,
) -> MemoryDisk {
    let target = MemoryDisk::new(seed);
    for (name, size_bytes) in source.get_file_sizes() {
        let Some(new_name) = map_name(&name) else { continue };
        let mut contents = vec![0; size_bytes as usize];
        source.open_file(&name).unwrap().read_at(0, &mut contents).unwrap();
        target.create_file(new_name).unwrap().write_at(0, &contents).unwrap();
    }
    target
}

#[test]
fn a_copied_checkpoint_survives_a_power_loss_once_it_is_recovered() {
    let trees = Trees::generate(&mut create_random(1), 200);
    let (source, _store) = create_store(1, &trees);
    for seed in 0..10 {
        let disk = copy_without_sync(&source, seed, |name| Some(name));
        open_store(&disk);
        disk.crash();
        trees.check_checkpoint(&open_store(&disk).get_current().unwrap());
    }
}

#[test]
fn copied_range_files_survive_a_power_loss_once_a_manifest_reuses_them() {
    let trees = Trees::generate(&mut create_random(1), 200);
    let (source, store) = create_store(1, &trees);
    for seed in 0..10 {
        let disk = copy_without_sync(&source, seed, |name| (name != "checkpoint-manifest").then_some(name));
        open_store(&disk).commit_manifest(store.get_current().unwrap().get_manifest().clone()).unwrap();
        disk.crash();
        trees.check_checkpoint(&open_store(&disk).get_current().unwrap());
    }
}

#[test]
fn a_new_checkpoint_shares_no_damaged_or_unreadable_file() {
    for tracks_changes in [false, true] {
        let mut trees = Trees::generate(&mut create_random(1), 200);
        trees.tracks_changes = tracks_changes;
        let (disk, store) = create_store(1, &trees);
        let get_name = |range_index| get_range_file_name(&store.get_current().unwrap(), range_index);
        disk.flip_bit(&get_name(1), 400);
        disk.truncate_file(&get_name(2), 30);
        disk.set_unreadable(&get_name(3), true);
        trees.write_checkpoint(&store).unwrap();
        disk.crash();
        trees.check_checkpoint(&CheckpointStore::new(disk.to_shared()).recover().unwrap().unwrap());
    }
}

#[test]
fn range_files_without_a_manifest_are_not_a_lost_log() {
    let (disk, _store) = create_store(1, &Trees::generate(&mut create_random(1), 200));
    assert!(matches!(open_wal(&disk), WalRecovery::Damaged { .. }));
    disk.delete_file("checkpoint-manifest");
    assert!(matches!(open_wal(&disk), WalRecovery::Empty));
}

#[test]
fn garbage_collection_spares_a_checkpoint_that_has_not_been_loaded() {
    let trees = Trees::generate(&mut create_random(1), 200);
    let (disk, _) = create_store(1, &trees);
    disk.set_unreadable("", true);
    let store = CheckpointStore::new(disk.to_shared());
    store.recover().unwrap_err();
    store.collect_garbage().unwrap();
    disk.set_unreadable("", false);
    trees.check_checkpoint(&open_store(&disk).get_current().unwrap());
}

#[test]
fn a_new_checkpoint_first_removes_the_files_of_an_interrupted_one() {
    let mut random = create_random(1);
    let (disk, store) = create_store(1, &Trees::generate(&mut random, 200));
    let (expected_files, trees) = (disk.get_file_sizes(), Trees::generate(&mut random, 200));
    trees.begin_checkpoint(&store).unwrap().step().unwrap();
    assert_ne!(disk.get_file_sizes(), expected_files);
    disk.restart_process();
    let _writer = trees.begin_checkpoint(&open_store(&disk)).unwrap();
    assert_eq!(disk.get_file_sizes(), expected_files);
}
