//! The log under corruption, lost files, copies and foreign contents.

use curlew_storage::{Disk, LogEntry, MemoryDisk, StorageError, Wal, WalBatch, WalRecovery};
use curlew_types::{LogIndex, Term};
use rand::Rng;

use crate::fixture::{
    LogModel, Trees, WAL_CONFIG, create_random, create_store, generate_bytes, open_wal, set_format_version,
};

const MARKER: &str = "wal-marker";

/// Writes a compacted log of several segments.
fn write_log(seed: u64) -> (MemoryDisk, Wal, LogModel) {
    let (disk, mut random, mut model) = (MemoryDisk::new(seed), create_random(seed), LogModel::default());
    let mut wal = Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
    for group_index in 0..35 {
        wal.append(&model.generate_batch(&mut random));
        model.contents.sync_count = wal.sync().unwrap();
        if group_index == 10 {
            model.compacted_index = model.get_last_index();
            wal.compact(LogIndex(model.compacted_index)).unwrap();
        }
    }
    (disk, wal, model)
}

/// Returns whether the log is damaged. If it is not, it must be complete.
fn check_damaged_or_complete(disk: &MemoryDisk, model: &LogModel) -> bool {
    let image = disk.capture_image();
    match open_wal(disk) {
        WalRecovery::Empty => panic!("damage was taken for an empty disk"),
        WalRecovery::Damaged { .. } => {
            assert!(disk.capture_image() == image, "opening a damaged log changed it");
            true
        }
        WalRecovery::Intact(_, contents) | WalRecovery::Copied(_, contents) => {
            assert!(model.matches(&contents), "synced data was lost silently");
            false
        }
    }
}

fn erase_noted_sync_counts(disk: &MemoryDisk) {
    disk.edit_file(MARKER, |bytes| bytes[1024..].fill(0));
}

#[test]
fn a_flipped_bit_in_any_byte_is_detected_or_harmless() {
    for seed in 0..3 {
        let (disk, _, model) = write_log(seed);
        let image = disk.capture_image();
        let mut damaged_count = 0;
        for (name, size_bytes) in disk.get_file_sizes() {
            for offset in 0..size_bytes {
                disk.restore_image(&image, true);
                disk.flip_bit(&name, offset * 8 + (offset + seed) % 8);
                damaged_count += usize::from(check_damaged_or_complete(&disk, &model));
            }
        }
        assert!(damaged_count > 1000);
    }
}

#[test]
fn any_truncated_or_missing_file_is_damage() {
    for seed in 0..10 {
        let (disk, _, model) = write_log(seed);
        erase_noted_sync_counts(&disk);
        let image = disk.capture_image();
        for (name, size_bytes) in disk.get_file_sizes() {
            // A frame that extends the last segment is protected by the noted sync count alone.
            for new_size_bytes in (0..size_bytes.min(1024)).step_by(7).map(Some).chain([None]) {
                disk.restore_image(&image, true);
                match new_size_bytes {
                    Some(size_bytes) => disk.truncate_file(&name, size_bytes),
                    None => disk.delete_file(&name),
                }
                assert!(check_damaged_or_complete(&disk, &model), "{name} at {new_size_bytes:?}");
            }
        }
    }
}

#[test]
fn zeroed_random_and_misplaced_blocks_are_detected_or_harmless() {
    let mut damaged_count = 0;
    for seed in 0..3000 {
        let (disk, _, model) = write_log(seed);
        let (mut random, files) = (create_random(seed), disk.get_file_sizes());
        let [source, target] = [(); 2].map(|()| &files[random.random_range(0..files.len())].0);
        let mut block = generate_bytes(&mut random, 2000).to_vec();
        if random.random() {
            disk.edit_file(source, |bytes| {
                block = bytes[random.random_range(0..bytes.len() / 8) * 8..].to_vec()
            });
        }
        disk.edit_file(target, |bytes| {
            let offset = random.random_range(0..bytes.len() / 8) * 8;
            bytes[offset..].iter_mut().zip(block).for_each(|(byte, value)| *byte = value);
        });
        damaged_count += usize::from(check_damaged_or_complete(&disk, &model));
    }
    assert!(damaged_count > 1000);
}

#[test]
fn a_later_frame_proves_damage_without_a_noted_sync_count() {
    for seed in 0..50 {
        let (disk, mut wal, model) = write_log(seed);
        let index = LogIndex(model.get_last_index() + 1);
        let entries = vec![LogEntry { index, term: Term(1), kind: 0, data: "damaged".into() }];
        let state = Some("last state".into());
        for batch in [WalBatch { entries, ..WalBatch::default() }, WalBatch { state, ..WalBatch::default() }]
        {
            wal.append(&batch);
            wal.sync().unwrap();
        }
        erase_noted_sync_counts(&disk);
        for (name, _) in disk.get_file_sizes() {
            disk.edit_file(&name, |bytes| {
                if let Some(offset) = bytes.windows(7).position(|window| window == b"damaged") {
                    bytes[offset] = 0;
                }
            });
        }
        assert!(
            matches!(open_wal(&disk), WalRecovery::Damaged { salvaged, .. } if salvaged.state == Some("last state".into()))
        );
    }
}

#[test]
fn the_state_is_salvaged_without_the_marker() {
    let (disk, _, model) = write_log(1);
    disk.delete_file(MARKER);
    let WalRecovery::Damaged { reason, salvaged } = open_wal(&disk) else { panic!("the log is not damaged") };
    assert_eq!((reason.file_name.as_str(), salvaged.state), (MARKER, model.contents.state));
}

#[test]
fn a_checkpoint_without_a_log_is_damage() {
    let (disk, _) = create_store(1, &Trees::default());
    assert!(matches!(open_wal(&disk), WalRecovery::Damaged { salvaged, .. } if salvaged.state.is_none()));
}

#[test]
fn a_copy_is_reported_until_it_is_adopted() {
    for seed in 0..200 {
        let (disk, _, model) = write_log(seed);
        disk.restore_image(&disk.capture_image(), false);
        assert!(matches!(open_wal(&disk), WalRecovery::Copied(_, contents) if model.matches(&contents)));
        let WalRecovery::Copied(mut wal, _) = open_wal(&disk) else { panic!("the log is not a copy") };
        disk.fail_after_operations(seed % 25);
        let is_adopted = wal.adopt_files().is_ok();
        disk.crash();
        assert!(!check_damaged_or_complete(&disk, &model));
        assert!(!is_adopted || matches!(open_wal(&disk), WalRecovery::Intact(..)));
    }
}

#[test]
fn a_copy_that_was_compacted_before_its_adoption_is_intact_after_a_crash() {
    for seed in 0..50 {
        let (disk, _, model) = write_log(seed);
        disk.restore_image(&disk.capture_image(), false);
        let WalRecovery::Copied(mut wal, _) = open_wal(&disk) else { panic!("the log is not a copy") };
        wal.compact(LogIndex(model.get_last_index())).unwrap();
        wal.adopt_files().unwrap();
        disk.crash();
        assert!(matches!(open_wal(&disk), WalRecovery::Intact(..)), "seed {seed}");
    }
}

/// Returns a function that writes the present files of `disk` over the later ones, which keep their identities.
fn copy_files(disk: &MemoryDisk) -> impl FnOnce() {
    let mut files = Vec::from_iter(disk.get_file_sizes().into_iter().map(|(name, _)| (name, Vec::new())));
    files.iter_mut().for_each(|(name, copy)| disk.edit_file(name, |bytes| copy.clone_from(bytes)));
    move || files.into_iter().for_each(|(name, copy)| disk.edit_file(&name, |bytes| *bytes = copy))
}

#[test]
fn files_from_before_the_last_start_are_copies_even_if_they_overwrite_in_place() {
    let (disk, _, model) = write_log(1);
    let restore_files = copy_files(&disk);
    assert!(matches!(open_wal(&disk), WalRecovery::Intact(..)));
    restore_files();
    assert!(matches!(open_wal(&disk), WalRecovery::Copied(_, contents) if model.matches(&contents)));
}

#[test]
fn files_from_before_a_renewal_are_copies_and_no_renewal_adopts_them() {
    let (disk, wal, model) = write_log(1);
    wal.get_maintenance().run().unwrap();
    let restore_files = copy_files(&disk);
    wal.schedule_marker_renewal();
    wal.get_maintenance().run().unwrap();
    drop(wal);
    restore_files();
    for _ in 0..2 {
        let WalRecovery::Copied(wal, contents) = open_wal(&disk) else { panic!("the log is not a copy") };
        assert!(model.matches(&contents));
        wal.schedule_marker_renewal();
        wal.get_maintenance().run().unwrap();
    }
}

#[test]
fn a_rollback_that_keeps_identities_has_a_lower_sync_count() {
    let (disk, mut wal, mut model) = write_log(1);
    let image = disk.capture_image();
    wal.append(&model.generate_batch(&mut create_random(1)));
    let sync_count = wal.sync().unwrap();
    disk.restore_image(&image, true);
    assert!(matches!(open_wal(&disk), WalRecovery::Intact(_, contents) if contents.sync_count < sync_count));
    disk.wipe();
    assert!(matches!(open_wal(&disk), WalRecovery::Empty));
}

/// Returns the errors of opening and of discarding the log, neither of which may change the disk.
fn collect_refusals(disk: &MemoryDisk) -> [Option<StorageError>; 2] {
    let image = disk.capture_image();
    let errors =
        [Wal::open(disk.to_shared(), WAL_CONFIG).err(), Wal::create(disk.to_shared(), WAL_CONFIG).err()];
    assert_eq!(disk.capture_image(), image);
    errors
}

#[test]
fn foreign_files_are_refused_by_name() {
    for name in ["photo.jpg", "wal-1", "wal-marker.old", "checkpoint-+0000000000000000000000000000001"] {
        let (disk, ..) = write_log(1);
        for name in ["lost+found", "node-settings", name] {
            disk.create_file(name).unwrap();
        }
        for error in collect_refusals(&disk) {
            assert!(matches!(error, Some(StorageError::ForeignFile { file_name }) if file_name == name));
        }
    }
}

#[test]
fn an_unknown_version_is_refused_by_name() {
    let (disk, ..) = write_log(1);
    disk.edit_file(MARKER, |bytes| set_format_version(bytes, 9));
    for error in collect_refusals(&disk) {
        assert!(matches!(error, Some(StorageError::UnknownVersion { version: 9, .. })));
    }
}

#[test]
fn an_append_that_is_torn_at_any_byte_is_dropped() {
    let read_file = |disk: &MemoryDisk, name: &str| {
        let mut contents = Vec::new();
        disk.edit_file(name, |bytes| contents.clone_from(bytes));
        contents
    };
    let mut torn_count = 0;
    for seed in 0..10 {
        let (disk, mut wal, model) = write_log(seed);
        let (image, files) = (disk.capture_image(), disk.get_file_sizes());
        let index = LogIndex(model.get_last_index() + 1);
        let entries = vec![LogEntry { index, term: Term(u64::MAX), kind: 0, data: vec![7; 100].into() }];
        wal.append(&WalBatch { entries, ..WalBatch::default() });
        wal.sync().unwrap();
        drop(wal);
        let segments = files.iter().map(|(name, _)| name).filter(|name| *name != MARKER);
        let written_segments: Vec<_> = segments.map(|name| (name, read_file(&disk, name))).collect();
        for (name, new) in written_segments {
            disk.restore_image(&image, true);
            let old = read_file(&disk, name);
            let offsets: Vec<usize> = (0..old.len()).filter(|&offset| old[offset] != new[offset]).collect();
            // The disk kept only the start of the append, only its end, or all but one byte.
            for (start, end) in (1..offsets.len()).map(|count| offsets.split_at(count)) {
                for kept_offsets in [start.to_vec(), end.to_vec(), [start, &end[1..]].concat()] {
                    disk.restore_image(&image, true);
                    disk.edit_file(name, |bytes| {
                        kept_offsets.iter().for_each(|&offset| bytes[offset] = new[offset])
                    });
                    assert!(!check_damaged_or_complete(&disk, &model), "seed {seed}, {kept_offsets:?}");
                    torn_count += 1;
                }
            }
        }
    }
    assert!(torn_count > 1000, "{torn_count}");
}
