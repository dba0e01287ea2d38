//! What a start and a reader get from a log of which only a part is damaged, covered or retired.

use std::collections::BTreeSet;

use curlew_storage::{LoadLimit, LogEntry, MemoryDisk, SalvagedLog, Wal, WalBatch, WalReader, WalRecovery};
use curlew_types::{LogIndex, Term};
use rand::Rng;

use crate::fixture::{WAL_CONFIG, create_random};

const ENTRY_COUNT: u64 = 60;

fn create_entry(index: u64, term: u64) -> LogEntry {
    let data = format!("<entry {index} of term {term}>").repeat(3).into();
    LogEntry { index: LogIndex(index), term: Term(term), kind: 0, data }
}

fn list_entries(indexes: impl IntoIterator<Item = u64>) -> Vec<LogEntry> {
    indexes.into_iter().map(|index| create_entry(index, 1)).collect()
}

fn write_entries(wal: &mut Wal, entries: Vec<LogEntry>) {
    wal.append(&WalBatch { entries, state: Some("state".into()), ..WalBatch::default() });
    wal.sync().unwrap();
}

/// Writes `ENTRY_COUNT` entries, each in its own frame, to a log whose compaction retires segments.
pub fn write_log(seed: u64) -> (MemoryDisk, Wal) {
    let disk = MemoryDisk::new(seed);
    let mut wal = Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
    wal.create_reader();
    (1..=ENTRY_COUNT).for_each(|index| write_entries(&mut wal, list_entries([index])));
    (disk, wal)
}

/// Flips a bit of `entry`, and returns the name of its file.
fn corrupt_entry(disk: &MemoryDisk, entry: &LogEntry) -> String {
    let mut names = disk.get_file_sizes().into_iter().map(|(name, _)| name);
    let corrupt_file = |name: &String| {
        let mut offset = None;
        disk.edit_file(name, |bytes| {
            offset = bytes.windows(entry.data.len()).position(|window| window == entry.data);
            offset.into_iter().for_each(|offset| bytes[offset] ^= 1);
        });
        offset.is_some()
    };
    names.find(corrupt_file).expect("a file holds the entry")
}

fn open_with_checkpoint(disk: &MemoryDisk, checkpoint_index: u64, memory_bytes: u64) -> WalRecovery {
    let limit = LoadLimit { checkpoint_index: LogIndex(checkpoint_index), memory_bytes, ..LoadLimit::NONE };
    Wal::open_with_limit(disk.to_shared(), WAL_CONFIG, limit).unwrap()
}

pub fn read_salvaged_entries(disk: &MemoryDisk) -> Vec<LogEntry> {
    SalvagedLog::read(disk.to_shared(), None).unwrap().runs.into_iter().flat_map(|run| run.entries).collect()
}

fn get_first_index(reader: &WalReader) -> u64 {
    reader.list_segments()[0].first_index.0
}

#[test]
fn a_start_skips_covered_damage_and_keeps_its_segments_until_an_entry_is_appended() {
    for (damaged_index, is_deleted) in (1..30).flat_map(|index| [(index, false), (index, true)]) {
        let (disk, _) = write_log(1);
        let name = corrupt_entry(&disk, &create_entry(damaged_index, 1));
        if is_deleted {
            disk.delete_file(&name);
        }
        let stored_entries = read_salvaged_entries(&disk);
        let WalRecovery::Intact(mut wal, contents) = open_with_checkpoint(&disk, 40, u64::MAX) else {
            panic!("damage at covered entry {damaged_index} fails the log")
        };
        assert!(contents.entries.ends_with(&list_entries(41..=ENTRY_COUNT)));
        assert_eq!(contents.sync_count, ENTRY_COUNT);

        wal.compact(LogIndex(40)).unwrap();
        assert_eq!(read_salvaged_entries(&disk), stored_entries);
        write_entries(&mut wal, list_entries([ENTRY_COUNT + 1]));
        wal.compact(LogIndex(40)).unwrap();
        assert!(disk.get_file_sizes().iter().all(|(other, _)| *other != name));
    }
}

#[test]
fn a_start_skips_no_segment_that_is_unreadable() {
    let (disk, _) = write_log(1);
    disk.set_unreadable("wal-0000000000000001", true);
    let recovery = open_with_checkpoint(&disk, 40, u64::MAX);
    assert!(matches!(recovery, WalRecovery::Damaged { reason, salvaged }
        if reason.is_unreadable && !salvaged.is_end_unreadable));
    disk.set_unreadable("wal-", true);
    let recovery = open_with_checkpoint(&disk, 40, u64::MAX);
    assert!(matches!(recovery, WalRecovery::Damaged { salvaged, .. } if salvaged.is_end_unreadable));
}

#[test]
fn one_damaged_frame_costs_only_its_own_entries() {
    for damaged_index in 1..=ENTRY_COUNT {
        let (disk, _) = write_log(1);
        corrupt_entry(&disk, &create_entry(damaged_index, 1));
        let expected = list_entries((1..=ENTRY_COUNT).filter(|index| *index != damaged_index));
        assert_eq!(read_salvaged_entries(&disk), expected);

        let log = SalvagedLog::read(disk.to_shared(), Some(LogIndex(40))).unwrap();
        let last_index = if damaged_index > 40 { damaged_index - 1 } else { ENTRY_COUNT };
        assert_eq!(log.find_run(LogIndex(40)).unwrap().entries, list_entries(41..=last_index));
        assert_eq!(log.last_nonempty, expected.last().unwrap().get_position());
    }
}

#[test]
fn every_entry_is_salvaged_without_the_marker_or_the_segments_headers() {
    for (prefix, damaged_bytes) in [("wal-marker", 2048), ("wal-0", 64)] {
        let (disk, _) = write_log(1);
        for (name, _) in disk.get_file_sizes().iter().filter(|(name, _)| name.starts_with(prefix)) {
            disk.edit_file(name, |bytes| bytes[..damaged_bytes].fill(0));
        }
        assert_eq!(read_salvaged_entries(&disk), list_entries(1..=ENTRY_COUNT));
    }
}

/// A damaged frame may have replaced entries. A run that joined the old ones to later ones would be no node's log.
#[test]
fn each_salvaged_run_is_part_of_one_version_of_the_log() {
    let mut gap_count = 0;
    for seed in 0..2000 {
        let (disk, mut random) = (MemoryDisk::new(seed), create_random(seed));
        let mut wal = Wal::create(disk.to_shared(), WAL_CONFIG).unwrap();
        let (mut log, mut versions, mut term) = (Vec::new(), Vec::new(), 1);
        for _ in 0..25 {
            if random.random_bool(0.3) {
                term += 1;
                log.truncate(log.len().saturating_sub(random.random_range(0..4)));
            }
            let first_index = log.len() as u64 + 1;
            let indexes = first_index..first_index + random.random_range(1..4);
            let entries = Vec::from_iter(indexes.map(|index| create_entry(index, term)));
            log.extend(entries.clone());
            versions.push(log.clone());
            write_entries(&mut wal, entries);
        }
        let files = disk.get_file_sizes();
        for _ in 0..random.random_range(1..6) {
            let (name, size_bytes) = &files[random.random_range(0..files.len())];
            disk.flip_bit(name, random.random_range(0..size_bytes * 8));
        }
        let checkpoint_index = random.random_bool(0.5).then(|| LogIndex(random.random_range(0..20)));
        let runs = SalvagedLog::read(disk.to_shared(), checkpoint_index).unwrap().runs;
        gap_count += runs.len().saturating_sub(1);
        for run in runs.iter().filter(|run| !run.entries.is_empty()) {
            let offsets = run.base.index.0 as usize..run.get_last().index.0 as usize;
            let contains_run = |version: &Vec<LogEntry>| version.get(offsets.clone()) == Some(&run.entries);
            assert!(versions.iter().any(contains_run), "seed {seed}: {run:?}");
        }
    }
    assert!(gap_count > 1000, "{gap_count}");
}

#[test]
fn retired_segments_replace_a_lost_checkpoint_and_stay_until_the_next() {
    for (checkpoint_index, memory_bytes) in [(0, u64::MAX), (0, 100), (7, u64::MAX), (7, 100)] {
        let (disk, mut wal) = write_log(1);
        wal.compact(LogIndex(40)).unwrap();
        drop(wal);
        let WalRecovery::Intact(mut wal, contents) =
            open_with_checkpoint(&disk, checkpoint_index, memory_bytes)
        else {
            panic!("the log is not intact")
        };
        let indexes = contents.entries.iter().map(|entry| entry.index.0);
        assert!(indexes.eq(checkpoint_index + 1..=ENTRY_COUNT));
        assert_eq!(contents.evicted.is_empty(), memory_bytes == u64::MAX);
        assert!(list_entries(1..=ENTRY_COUNT).ends_with(&contents.entries[contents.evicted.len()..]));

        let mut reader = wal.create_reader();
        reader.remove_retired_segments(LogIndex(40)).unwrap();
        assert!(get_first_index(&reader) <= checkpoint_index + 1);
        wal.compact(LogIndex(40)).unwrap();
        reader.remove_retired_segments(LogIndex(40)).unwrap();
        assert!(get_first_index(&reader) > 30);
    }
}

#[test]
fn a_power_loss_at_any_operation_of_a_retirement_loses_no_retained_entry() {
    let mut retired_counts = BTreeSet::new();
    for operation_count in 0.. {
        let (disk, mut wal) = write_log(operation_count);
        disk.fail_after_operations(operation_count);
        let is_complete = wal.compact(LogIndex(40)).is_ok();
        drop(wal);
        disk.crash();
        retired_counts
            .insert(disk.get_file_sizes().iter().filter(|(name, _)| name.starts_with("log-")).count());
        let WalRecovery::Intact(mut wal, _) = open_with_checkpoint(&disk, 40, 100) else {
            panic!("the log is not intact")
        };
        let reader = wal.create_reader();
        wal.compact(LogIndex(40)).unwrap();
        assert_eq!(get_first_index(&reader), 1, "after {operation_count} operations");
        if is_complete {
            break;
        }
    }
    assert!(retired_counts.len() > 3, "{retired_counts:?}");
}

#[test]
fn a_running_log_replaces_a_damaged_spare_segment() {
    for size_bytes in [None, Some(10), Some(100)] {
        let (disk, mut wal) = write_log(1);
        wal.get_maintenance().run().unwrap();
        let names = disk.get_file_sizes().into_iter().map(|(name, _)| name);
        let name = names.filter(|name| name.starts_with("wal-0")).max().unwrap();
        match size_bytes {
            Some(size_bytes) => disk.truncate_file(&name, size_bytes),
            None => disk.delete_file(&name),
        }
        wal.end_segment();
        write_entries(&mut wal, list_entries([ENTRY_COUNT + 1]));
        drop(wal);
        assert!(matches!(open_with_checkpoint(&disk, 0, u64::MAX), WalRecovery::Intact(_, contents)
            if contents.entries == list_entries(1..=ENTRY_COUNT + 1)));
    }
}
