//! The files that a node keeps when a forced recovery replaces its data.

use std::collections::BTreeSet;

use curlew_storage::{CheckpointStore, MemoryDisk, Wal, WalRecovery};
use curlew_types::LogIndex;

use crate::fixture::{LogModel, Trees, WAL_CONFIG, create_random, open_store, open_wal};
use crate::inherited_files::copy_without_sync;
use crate::wal_salvage::{read_salvaged_entries, write_log};

#[test]
fn superseded_files_outlast_their_replacement_after_a_power_loss_at_any_operation() {
    for operation_count in 0.. {
        let (disk, mut random) = (MemoryDisk::new(operation_count), create_random(1));
        let (mut wal, mut log) = (Wal::create(disk.to_shared(), WAL_CONFIG).unwrap(), LogModel::default());
        for _ in 0..20 {
            wal.append(&log.generate_batch(&mut random));
            log.contents.sync_count = wal.sync().unwrap();
        }
        let (trees, store) = (Trees::generate(&mut random, 50), open_store(&disk));
        trees.write_checkpoint(&store).unwrap();

        disk.fail_after_operations(operation_count);
        let first_result = store.keep_superseded_files("1-2");
        let is_complete = first_result.is_ok();
        if is_complete {
            // This adds a segment to the marker, and that segment is not kept.
            disk.fail_after_operations(1000);
            wal.get_maintenance().run().unwrap();
        }
        drop(wal);
        disk.crash();
        let store = open_store(&disk);
        let prefix = first_result.or_else(|_| store.keep_superseded_files("1-2")).unwrap();

        Trees::generate(&mut random, 80).write_checkpoint(&store).unwrap();
        store.collect_garbage().unwrap();
        Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
        disk.crash();

        let copy = copy_without_sync(&disk, 1, |name| name.strip_prefix(&prefix));
        trees.check_checkpoint(&open_store(&copy).get_current().unwrap());
        assert!(matches!(open_wal(&copy), WalRecovery::Copied(_, contents) if log.matches(&contents)));
        if is_complete {
            return;
        }
    }
}

#[test]
fn full_disk_leaves_no_partial_set_of_superseded_files() {
    let disk = MemoryDisk::new(1);
    let _wal = Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
    let store = open_store(&disk);
    Trees::generate(&mut create_random(1), 50).write_checkpoint(&store).unwrap();
    let list_names = || BTreeSet::from_iter(disk.to_shared().list_files().unwrap());
    let expected_names = list_names();

    disk.set_capacity_bytes(Some(0));
    assert!(store.keep_superseded_files("1-2").unwrap_err().is_disk_full());
    assert_eq!(list_names(), expected_names);
}

#[test]
fn retired_unloaded_and_unreadable_files_are_kept() {
    for is_unreadable in [false, true] {
        let (disk, mut wal) = write_log(1);
        wal.compact(LogIndex(40)).unwrap();
        let (trees, expected_entries) =
            (Trees::generate(&mut create_random(1), 50), read_salvaged_entries(&disk));
        trees.write_checkpoint(&open_store(&disk)).unwrap();
        let list_names = |disk: &MemoryDisk| BTreeSet::from_iter(disk.to_shared().list_files().unwrap());
        let expected_names = list_names(&disk);
        assert!(expected_names.iter().any(|name| name.starts_with("log-")));

        disk.set_unreadable("", is_unreadable);
        // This store has no current checkpoint, as after a start that could not load it.
        let prefix = CheckpointStore::new(disk.to_shared()).keep_superseded_files("1-2").unwrap();
        drop(wal);
        Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
        disk.set_unreadable("", false);

        let copy = copy_without_sync(&disk, 1, |name| name.strip_prefix(&prefix));
        assert_eq!((list_names(&copy), read_salvaged_entries(&copy)), (expected_names, expected_entries));
        assert!(matches!(open_wal(&copy), WalRecovery::Copied(..)));
        trees.check_checkpoint(&open_store(&copy).get_current().unwrap());
    }
}

#[test]
fn a_later_set_with_the_same_label_replaces_no_earlier_one() {
    let (disk, wal) = write_log(1);
    let (store, expected_entries) = (open_store(&disk), read_salvaged_entries(&disk));
    let first_prefix = store.keep_superseded_files("1-2").unwrap();
    drop(wal);
    Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
    assert_ne!(store.keep_superseded_files("1-2").unwrap(), first_prefix);
    store.keep_superseded_files("repair-1-2").unwrap();
    store.remove_superseded_files("repair-1-").unwrap();

    assert!(disk.get_file_sizes().iter().all(|(name, _)| !name.contains("repair")));
    let copy = copy_without_sync(&disk, 1, |name| name.strip_prefix(&first_prefix));
    assert_eq!(read_salvaged_entries(&copy), expected_entries);
}
