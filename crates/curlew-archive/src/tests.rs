//! Plans, pruning and locks on archives in a temporary directory.

use std::cell::RefCell;
use std::path::PathBuf;

use bytes::Bytes;
use curlew_protocol::admin::{BackupSummary, LogHead};
use curlew_storage::{CheckpointStore, Manifest, MemoryDisk, RangeInfo};
use curlew_types::{Branch, Cursor, EndedBranches, Epoch, Seq};
use proptest::prelude::*;
use tempfile::TempDir;

use crate::*;

struct Fixture {
    directory: TempDir,
    store: Store,
}

fn create_timeline_name(number: u32) -> TimelineName {
    TimelineName { number, cluster_id: 7, epoch: Epoch(number.into()), branch: Branch::FIRST }
}

/// Returns the only range of tree `number`, and its file.
fn create_range(number: u64) -> (RangeInfo, Bytes) {
    let contents = Bytes::from(format!("range {number}"));
    let file_hash = u128::from_be_bytes(blake3::hash(&contents).as_bytes().as_chunks().0[0]);
    let file_bytes = contents.len() as u64;
    (
        RangeInfo { tree: number as u32, start_key: Bytes::new(), file_hash, file_bytes, entries_hash: 0 },
        contents,
    )
}

/// Prunes while every file is old by the local clock.
async fn prune_archive(store: &Store, lock: &WriterLock, cluster_time_ms: u64) -> Result<(), ArchiveError> {
    match plan_prune(store, Cutoff { cluster_time_ms, local_time_ms: u64::MAX }).await? {
        Some(plan) => plan.remove_files(store, lock).await,
        None => Ok(()),
    }
}

impl Fixture {
    async fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open_or_create_archive(&Target::Directory(directory.path().into())).await.unwrap();
        Self { directory, store }
    }

    /// The base has the shared range file 0, and one of its own.
    async fn add_base(&self, number: u32, seq: u64, time_ms: u64, copied_at_ms: u64) {
        let name = BaseName { seq: Seq(seq), time_ms, copied_at_ms, branch: Branch::FIRST };
        let summary = BackupSummary { seq: Seq(seq), time_ms, state_hash: String::new() };
        let ranges = [0, copied_at_ms].map(create_range);
        let checkpoints = CheckpointStore::new(MemoryDisk::new(0).to_shared());
        for (range, contents) in &ranges {
            self.store.write_bytes(&format_range_path(range.file_hash), contents.clone()).await.unwrap();
            checkpoints.store_range(range, contents).unwrap();
        }
        let ranges = Vec::from(ranges.map(|(range, _)| range));
        let file_hashes = ranges.iter().map(|range| range.file_hash).collect();
        checkpoints
            .commit_manifest(Manifest { index: Default::default(), metadata: Default::default(), ranges })
            .unwrap();
        let manifest = checkpoints.get_current().unwrap().get_encoded_manifest();
        let file = BaseFile { summary, manifest, file_hashes };
        self.store.write_file(&create_timeline_name(number).format_base_path(&name), &file).await.unwrap();
    }

    fn get_path(&self, path: &str) -> PathBuf {
        self.directory.path().join(path)
    }

    fn get_range_path(&self, number: u64) -> PathBuf {
        self.get_path(&format_range_path(create_range(number).0.file_hash))
    }

    /// Returns the path of base `base_index` of timeline 1.
    async fn get_base_path(&self, base_index: usize) -> PathBuf {
        let timeline = list_timelines(&self.store).await.unwrap().remove(0);
        self.get_path(&timeline.name.format_base_path(&timeline.bases[base_index]))
    }

    async fn count_files(&self) -> usize {
        let ranges = self.store.list_files_after("ranges", "").await.unwrap();
        ranges.len() + self.store.list_files_after("timelines", "").await.unwrap().len()
    }

    async fn scrub_newest_point(&self) -> Result<(), ArchiveError> {
        let Timeline { name, bases, end, .. } = list_timelines(&self.store).await?.pop().unwrap();
        Scrubber { store: &self.store, max_bytes_per_s: None }
            .check_point(name, bases[bases.len() - 1], end.seq)
            .await
    }

    async fn add_log(&self, number: u32, first_seq: u64, last_seq: u64, last_time_ms: u64) {
        let name = LogName {
            first_seq: Seq(first_seq),
            last_seq: Seq(last_seq),
            last_time_ms,
            branch: Branch::FIRST,
        };
        let path = create_timeline_name(number).format_log_path(&name);
        self.store.write_file(&path, &LogFile { entries: Vec::new() }).await.unwrap();
    }

    async fn set_head(&self, number: u32, seq: u64, time_ms: u64) {
        let head = HeadFile { seq: Seq(seq), branch: Branch::FIRST, time_ms };
        self.store.write_file(&create_timeline_name(number).format_head_path(), &head).await.unwrap();
    }

    /// Returns the plan's timeline, its newest base, and the last record of each log file.
    async fn plan_point(
        &self,
        until: Option<Point>,
        number: Option<u32>,
    ) -> Result<(u32, u64, Vec<u64>), String> {
        let timelines = list_timelines(&self.store).await.unwrap();
        let plan = plan_restore(&timelines, until, number).map_err(|error| error.to_string())?;
        let logs =
            plan.list_log_files(&self.store, &plan.bases[0]).await.map_err(|error| error.to_string())?;
        Ok((plan.timeline.number, plan.bases[0].seq.0, logs.iter().map(|log| log.last_seq.0).collect()))
    }

    async fn assert_refused(&self, until: Option<Point>, expected_text: &str) {
        let error = self.plan_point(until, None).await.unwrap_err();
        assert!(error.contains(expected_text), "{until:?}: {error}");
    }
}

fn create_seq_point(seq: u64) -> Option<Point> {
    Some(Point::Seq(Seq(seq)))
}

fn create_time_point(time_ms: u64) -> Option<Point> {
    Some(Point::TimeMs(time_ms))
}

/// Timeline 1 has records 10 to 40 at ten times their seq, bases at 10 and 30, and no later record through time 450.
async fn create_one_timeline() -> Fixture {
    let fixture = Fixture::new().await;
    for seq in [10, 30] {
        fixture.add_base(1, seq, seq * 10, seq * 10 + 5).await;
    }
    for seq in [20, 30, 40] {
        fixture.add_log(1, seq - 9, seq, seq * 10).await;
    }
    fixture.set_head(1, 40, 450).await;
    fixture
}

#[tokio::test]
async fn a_point_takes_the_newest_earlier_base_and_only_the_files_that_it_needs() {
    let fixture = create_one_timeline().await;
    for (until, expected_base, expected_logs) in [
        (None, 30, vec![40]),
        (create_seq_point(10), 10, vec![]),
        (create_seq_point(20), 10, vec![20]),
        (create_seq_point(29), 10, vec![20, 30]),
        (create_time_point(199), 10, vec![20]),
        // The next file may start with records of the same millisecond.
        (create_time_point(200), 10, vec![20, 30]),
        (create_time_point(450), 30, vec![40]),
    ] {
        assert_eq!(fixture.plan_point(until, None).await, Ok((1, expected_base, expected_logs)), "{until:?}");
    }
    for until in [create_seq_point(9), create_seq_point(41), create_time_point(99), create_time_point(451)] {
        fixture.assert_refused(until, "does not cover").await;
        fixture.assert_refused(until, "timeline 1: seq 10 to 40").await;
    }
}

#[tokio::test]
async fn a_missing_log_file_is_named_even_if_it_is_the_last() {
    let fixture = create_one_timeline().await;
    fixture.set_head(1, 50, 500).await;
    fixture.assert_refused(None, "00000000000000000050-* is damaged: it is missing").await;
    fixture.add_log(1, 51, 60, 600).await;
    fixture.assert_refused(create_time_point(450), "lacks records 41 to 50").await;
    assert_eq!(fixture.plan_point(create_seq_point(40), None).await, Ok((1, 30, vec![40])));
}

#[tokio::test]
async fn overlapping_log_files_lead_to_the_end() {
    let fixture = create_one_timeline().await;
    for (first_seq, last_seq) in [(41, 60), (41, 45), (46, 50), (51, 70)] {
        fixture.add_log(1, first_seq, last_seq, last_seq * 10).await;
    }
    assert_eq!(fixture.plan_point(None, None).await, Ok((1, 30, vec![40, 45, 60, 70])));
}

#[tokio::test]
async fn a_seq_of_two_histories_is_ambiguous_and_a_gap_is_not_covered() {
    let fixture = create_one_timeline().await;
    // A cluster that was restored at time 1,000 to record 25.
    fixture.add_base(2, 25, 250, 1000).await;
    fixture.add_log(2, 26, 35, 1100).await;
    fixture.add_base(3, 90, 2000, 2000).await;
    assert_eq!(fixture.plan_point(None, None).await, Ok((3, 90, vec![])));
    fixture.add_log(4, 101, 110, 3000).await;
    fixture.assert_refused(create_seq_point(33), "ambiguous").await;
    fixture.assert_refused(create_seq_point(50), "does not cover").await;
    fixture.assert_refused(create_seq_point(105), "timeline 4: no complete base").await;
    fixture.assert_refused(create_time_point(1500), "does not cover").await;
    assert_eq!(fixture.plan_point(create_seq_point(33), Some(1)).await, Ok((1, 30, vec![40])));
    assert_eq!(fixture.plan_point(create_seq_point(33), Some(2)).await, Ok((2, 25, vec![35])));
    assert_eq!(fixture.plan_point(create_time_point(350), None).await, Ok((1, 30, vec![40])));
    fixture.assert_refused(None, "choose an earlier timeline with --timeline").await;
    assert_eq!(fixture.plan_point(None, Some(3)).await, Ok((3, 90, vec![])));
}

#[tokio::test]
async fn a_record_at_which_three_timelines_meet_is_not_ambiguous() {
    let fixture = Fixture::new().await;
    fixture.add_base(1, 10, 1000, 1000).await;
    fixture.add_log(1, 11, 20, 2000).await;
    fixture.add_base(2, 20, 2000, 3000).await;
    fixture.add_base(3, 20, 2000, 4000).await;
    let plan_timeline_number = async || {
        let timelines = list_timelines(&fixture.store).await.unwrap();
        plan_restore(&timelines, Some(Point::Seq(Seq(20))), None).map(|plan| plan.timeline.number)
    };
    assert_eq!(plan_timeline_number().await.unwrap(), 3);
    // Timeline 2 no longer ends at the base of timeline 3.
    fixture.add_log(2, 21, 30, 3500).await;
    assert!(plan_timeline_number().await.unwrap_err().to_string().contains("is ambiguous"));
}

#[tokio::test]
async fn a_restored_timeline_covers_no_time_before_its_first_base_was_copied() {
    let fixture = create_one_timeline().await;
    fixture.add_base(2, 25, 250, 1000).await;
    fixture.set_head(2, 25, 1200).await;
    for time_ms in [451, 999] {
        fixture.assert_refused(create_time_point(time_ms), "does not cover").await;
    }
    assert_eq!(fixture.plan_point(create_time_point(1000), None).await, Ok((2, 25, vec![])));
    assert_eq!(fixture.plan_point(create_time_point(999), Some(2)).await, Ok((2, 25, vec![])));
    // A prune removes the times of the first timeline, and gives them to no other.
    std::fs::remove_dir_all(fixture.get_path(&format!("timelines/{}", create_timeline_name(1)))).unwrap();
    fixture.assert_refused(create_time_point(350), "does not cover").await;
    assert_eq!(fixture.plan_point(create_time_point(250), None).await, Ok((2, 25, vec![])));
}

#[tokio::test]
async fn a_timeline_whose_clock_ran_ahead_covers_no_time_after_the_start_of_the_next() {
    let fixture = create_one_timeline().await;
    fixture.set_head(1, 40, 9000).await;
    fixture.add_base(2, 25, 250, 1000).await;
    fixture.set_head(2, 25, 1200).await;
    for time_ms in [1000, 1200, 1201, 9000] {
        fixture.assert_refused(create_time_point(time_ms), "choose one with --timeline").await;
        assert_eq!(fixture.plan_point(create_time_point(time_ms), Some(1)).await, Ok((1, 30, vec![40])));
    }
    assert_eq!(fixture.plan_point(create_time_point(999), None).await, Ok((1, 30, vec![40])));
    fixture.assert_refused(create_time_point(9001), "does not cover").await;
}

/// Checks `until_ms` in a timeline whose base has record 1 at time 10,000. Each of `logs` is the cluster time of the next
/// record, and the time at which the store wrote its file.
async fn check_time(logs: &[(u64, u64)], until_ms: u64) -> Result<(), String> {
    let (fixture, timeline) = (Fixture::new().await, create_timeline_name(1));
    let set_write_time = |path: PathBuf, time_ms| {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(time_ms);
        std::fs::File::open(path).unwrap().set_modified(time).unwrap();
    };
    fixture.add_base(1, 1, 10_000, 10_000).await;
    set_write_time(fixture.get_base_path(0).await, 10_100);
    let mut last_record = (Seq(1), 10_000);
    for (seq, &(time_ms, written_at_ms)) in (2..).zip(logs) {
        fixture.add_log(1, seq, seq, time_ms).await;
        let (log, _) = timeline.list_log_files(&fixture.store, Seq(seq)).await.unwrap()[0];
        set_write_time(fixture.get_path(&timeline.format_log_path(&log)), written_at_ms);
        if time_ms <= until_ms {
            last_record = (Seq(seq), time_ms);
        }
    }
    fixture.set_head(1, logs.len() as u64 + 1, 900_000).await;
    let timelines = list_timelines(&fixture.store).await.unwrap();
    let plan = plan_restore(&timelines, create_time_point(until_ms), None).unwrap();
    plan.check_time(&fixture.store, last_record.0, last_record.1, false)
        .await
        .map_err(|error| error.to_string())
}

#[tokio::test]
async fn a_time_is_refused_only_if_the_write_times_contradict_the_records() {
    let stalled = [(20_000, 20_400), (20_000, 50_400), (70_000, 70_400)];
    assert!(check_time(&stalled, 30_000).await.unwrap_err().contains("stood still"));
    let ahead = [(20_000, 20_400), (630_000, 30_400)];
    assert!(check_time(&ahead, 40_000).await.unwrap_err().contains("was ahead"));
    for (logs, until_ms) in [
        (&stalled[..], 19_000),
        (&stalled, 51_000),
        (&ahead, 25_000),
        // Two records of one millisecond.
        (&[(20_000, 20_001), (20_000, 20_501)], 20_000),
        // A backup that catches up, or a copy of the archive.
        (&[(20_000, 800_000), (30_000, 800_000)], 25_000),
        // The store's clock is 15 s slow.
        (&[(40_000, 25_400), (50_000, 35_400)], 49_000),
    ] {
        assert_eq!(check_time(logs, until_ms).await, Ok(()), "{logs:?} until {until_ms}");
    }
}

#[tokio::test]
async fn pruning_keeps_every_point_from_the_cutoff_and_the_range_files_of_the_kept_bases() {
    let fixture = create_one_timeline().await;
    fixture.add_base(2, 90, 900, 900).await;
    let lock = WriterLock::acquire(&fixture.store).await.unwrap();
    for (cutoff_ms, expected_first_seq, expected_range_count, expected_log_count) in
        [(0, 10, 4, 3), (304, 10, 4, 3), (305, 30, 3, 1), (899, 30, 3, 1), (u64::MAX, 90, 2, 0)]
    {
        prune_archive(&fixture.store, &lock, cutoff_ms).await.unwrap();
        assert!(fixture.plan_point(create_seq_point(expected_first_seq), None).await.is_ok());
        fixture.assert_refused(create_seq_point(expected_first_seq - 1), "does not cover").await;
        assert_eq!(fixture.store.list_directory("ranges").await.unwrap().len(), expected_range_count);
        let logs = create_timeline_name(1).list_log_files(&fixture.store, Seq(0)).await.unwrap();
        assert_eq!(logs.len(), expected_log_count);
    }
    assert_eq!(fixture.directory.path().join("timelines").read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn a_parity_rebuilds_one_file_of_its_group_and_is_pruned_with_the_first() {
    let (fixture, timeline) = (create_one_timeline().await, create_timeline_name(1));
    let (store, mut group, mut files) = (&fixture.store, ParityGroup::default(), Vec::new());
    for (name, _) in timeline.list_log_files(store, Seq(0)).await.unwrap() {
        let file = LogFile { entries: vec![vec![7; name.last_seq.0 as usize].into()] };
        store.write_file(&timeline.format_log_path(&name), &file).await.unwrap();
        group.add_file(timeline, name, &file);
        files.push((name, file));
    }
    let (parity_path, parity) = group.take_file(timeline).unwrap();
    store.write_file(&parity_path, &parity).await.unwrap();
    for (name, file) in &files {
        assert_eq!(timeline.rebuild_log_file(store, name.first_seq).await, Some((*name, file.clone())));
    }
    std::fs::write(fixture.get_path(&timeline.format_log_path(&files[0].0)), "decayed").unwrap();
    assert_eq!(timeline.read_log_file(store, files[0].0).await.unwrap().0, files[0].1);
    assert_eq!(timeline.rebuild_log_file(store, files[1].0.first_seq).await, None);

    let lock = WriterLock::acquire(store).await.unwrap();
    for (cutoff_ms, is_kept) in [(304, true), (305, false)] {
        prune_archive(store, &lock, cutoff_ms).await.unwrap();
        assert_eq!(fixture.get_path(&parity_path).exists(), is_kept);
    }

    // Release 0.4.0 prunes every other file of a timeline.
    std::fs::remove_dir_all(fixture.get_path(&format!("timelines/{timeline}"))).unwrap();
    store.write_file(&parity_path, &parity).await.unwrap();
    fixture.add_base(2, 50, 500, 505).await;
    prune_archive(store, &lock, 505).await.unwrap();
    assert!(!fixture.get_path(&parity_path).exists());
}

#[tokio::test]
async fn a_directory_has_one_writer_which_removes_unfinished_files() {
    let fixture = create_one_timeline().await;
    let unfinished_path = fixture.directory.path().join(format_range_path(1) + "#1");
    std::fs::write(&unfinished_path, "").unwrap();
    let lock = WriterLock::acquire(&fixture.store).await.unwrap();
    assert!(!unfinished_path.exists());
    assert!(matches!(WriterLock::acquire(&fixture.store).await, Err(ArchiveError::Locked(_))));
    drop(lock);
    WriterLock::acquire(&fixture.store).await.unwrap();
}

#[tokio::test]
async fn a_scrub_names_a_decayed_or_deleted_log_file() {
    let fixture = create_one_timeline().await;
    let run_scrub = async || fixture.scrub_newest_point().await.map_err(|error| error.to_string());
    assert_eq!(run_scrub().await, Ok(()));
    let timeline = create_timeline_name(1);
    let (log, _) = timeline.list_log_files(&fixture.store, Seq(40)).await.unwrap()[0];
    let path = fixture.directory.path().join(timeline.format_log_path(&log));
    std::fs::write(&path, "decayed").unwrap();
    assert!(run_scrub().await.unwrap_err().contains(&format!("{log} is damaged")));
    std::fs::remove_file(&path).unwrap();
    assert!(run_scrub().await.unwrap_err().contains("lacks records 31 to 40"));
}

#[tokio::test]
async fn the_late_deletes_of_a_replaced_writer_remove_nothing_that_a_new_base_needs() {
    let Fixture { store, directory: _directory } = create_one_timeline().await;
    // Only the older base has the file 105, so the first writer has chosen to delete it when it is paused.
    let paused_lock = WriterLock::acquire_lease(&store).await.unwrap();
    let lock = WriterLock::acquire_lease(&store).await.unwrap();
    let paths = RangePaths::load(&store, &lock).await.unwrap();
    let hashes = [0, 305, 999].map(|number| create_range(number).0.file_hash);
    assert_eq!(hashes.map(|hash| paths.choose_path(hash)), hashes.map(format_range_path));
    let (range, contents) = create_range(105);
    store.write_bytes(&paths.choose_path(range.file_hash), contents.clone()).await.unwrap();
    store.remove_files(vec![format_range_path(range.file_hash)]).await.unwrap();
    assert_eq!(store.read_range(&range).await.unwrap(), contents);

    let paused_plan = plan_prune(&store, Cutoff { cluster_time_ms: u64::MAX, local_time_ms: u64::MAX }).await;
    prune_archive(&store, &lock, u64::MAX).await.unwrap();
    assert_eq!(store.list_directory("ranges").await.unwrap().len(), 2, "a copy that no base uses is pruned");
    lock.release().await.unwrap();
    assert!(matches!(
        paused_plan.unwrap().unwrap().remove_files(&store, &paused_lock).await,
        Err(ArchiveError::Locked(_))
    ));
}

/// Makes every read of `path` fail with `ELOOP`, even for root.
fn make_unreadable(path: &std::path::Path) {
    std::fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink(path, path).unwrap();
}

fn encode_newer_file(path: &str) -> Vec<u8> {
    let mut bytes = b"CURLEWAR\x02\0\0\0".to_vec();
    bytes.extend(
        xxhash_rust::xxh3::xxh3_128_with_seed(&bytes, xxhash_rust::xxh3::xxh3_64(path.as_bytes()))
            .to_le_bytes(),
    );
    bytes
}

#[tokio::test]
async fn a_prune_deletes_nothing_unless_it_has_read_what_stays() {
    let fixture = create_one_timeline().await;
    fixture.add_base(1, 40, 400, 405).await;
    let lock = WriterLock::acquire(&fixture.store).await.unwrap();
    let file_count = fixture.count_files().await;
    // The base at seq 30 would become the first.
    let paths = [fixture.get_base_path(1).await, fixture.get_base_path(2).await, fixture.get_range_path(305)];
    for path in &paths {
        let contents = std::fs::read(path).unwrap();
        let newer_file =
            encode_newer_file(path.strip_prefix(fixture.directory.path()).unwrap().to_str().unwrap());
        for replacement in [&b"decayed"[..], &newer_file] {
            std::fs::write(path, replacement).unwrap();
            let error = prune_archive(&fixture.store, &lock, 305).await.unwrap_err().to_string();
            assert!(error.contains(path.to_str().unwrap()), "{error}");
            assert_eq!(fixture.count_files().await, file_count);
        }
        std::fs::write(path, contents).unwrap();
    }
    prune_archive(&fixture.store, &lock, 305).await.unwrap();
    assert_eq!(fixture.count_files().await, file_count - 4);
}

#[tokio::test]
async fn a_prune_needs_both_clocks() {
    let fixture = create_one_timeline().await;
    // Every file was written after 1970 by the local clock.
    for (cluster_time_ms, local_time_ms, is_expected) in
        [(u64::MAX, 1000, false), (0, u64::MAX, false), (305, u64::MAX, true)]
    {
        let plan = plan_prune(&fixture.store, Cutoff { cluster_time_ms, local_time_ms }).await.unwrap();
        assert_eq!(plan.is_some(), is_expected, "{cluster_time_ms}, {local_time_ms}");
    }
}

#[tokio::test]
async fn a_base_that_a_listing_lacks_keeps_its_log_and_its_range_files() {
    let fixture = create_one_timeline().await;
    let lock = WriterLock::acquire(&fixture.store).await.unwrap();
    std::fs::remove_file(fixture.get_base_path(0).await).unwrap();
    let file_count = fixture.count_files().await;
    prune_archive(&fixture.store, &lock, 0).await.unwrap();
    assert_eq!(fixture.count_files().await, file_count);
}

#[tokio::test]
async fn a_read_error_an_outage_and_a_newer_format_are_not_damage() {
    let fixture = create_one_timeline().await;
    let (range, _) = create_range(305);
    make_unreadable(&fixture.get_range_path(305));
    assert!(matches!(fixture.store.read_range(&range).await, Err(ArchiveError::Unreadable { .. })));

    let head_path = create_timeline_name(1).format_head_path();
    std::fs::write(fixture.get_path(&head_path), encode_newer_file(&head_path)).unwrap();
    let error = list_timelines(&fixture.store).await.unwrap_err();
    assert!(
        matches!(&error, ArchiveError::UnknownVersion { reason, .. } if reason.contains("version 2")),
        "{error}"
    );

    std::fs::remove_dir_all(fixture.directory.path()).unwrap();
    assert!(matches!(fixture.store.read_range(&range).await, Err(ArchiveError::Store { .. })));
    assert!(matches!(list_timelines(&fixture.store).await, Err(ArchiveError::Store { .. })));
}

#[tokio::test]
async fn any_intact_copy_stands_in_for_a_range_file() {
    let fixture = create_one_timeline().await;
    let ((range, contents), path) = (create_range(105), fixture.get_range_path(105));
    std::fs::write(&path, "decayed").unwrap();
    std::fs::write(path.with_extension("a"), "decayed").unwrap();
    assert!(matches!(fixture.store.read_range(&range).await, Err(ArchiveError::Damaged { .. })));
    std::fs::write(path.with_extension("b"), &contents).unwrap();
    assert_eq!(fixture.store.read_range(&range).await.unwrap(), contents);
}

#[tokio::test]
async fn the_scrub_of_earlier_files_reports_each_defect() {
    let fixture = create_one_timeline().await;
    fixture.add_base(1, 40, 400, 405).await;
    let mut known_bases = Vec::new();
    let mut list_defects = async || {
        let (scrubber, defects) =
            (Scrubber { store: &fixture.store, max_bytes_per_s: None }, RefCell::new(Vec::new()));
        let add_defect = async |Defect { records, .. }| {
            defects.borrow_mut().push(
                records.map(|records| (records.previous_seq.0, records.last_seq.0, records.file.is_some())),
            )
        };
        scrubber.check_earlier_files(&mut known_bases, add_defect).await.unwrap();
        defects.into_inner()
    };
    assert_eq!(list_defects().await, []);
    let timeline = create_timeline_name(1);
    let logs = timeline.list_log_files(&fixture.store, Seq(0)).await.unwrap();
    std::fs::write(fixture.get_path(&timeline.format_log_path(&logs[0].0)), "decayed").unwrap();
    std::fs::remove_file(fixture.get_path(&timeline.format_log_path(&logs[2].0))).unwrap();
    std::fs::remove_file(fixture.get_range_path(105)).unwrap();
    std::fs::remove_file(fixture.get_base_path(1).await).unwrap();
    assert_eq!(list_defects().await, [Some((30, 40, false)), Some((10, 20, true)), None, None]);
}

#[tokio::test]
async fn only_an_id_or_a_random_branch_relates_a_cluster_to_an_archive() {
    let fixture = create_one_timeline().await;
    let is_accepted = async |cluster_id, branch| {
        let mut ended_branches = EndedBranches::default();
        ended_branches.push(branch, Seq(40));
        let cursor = Cursor { branch: Some(Branch::from_random(1)), ..Cursor::end_of(Epoch(99), Seq(50)) };
        let head = LogHead {
            cluster_id,
            cursor,
            ended_branches,
            time_ms: 0,
            retired_epochs: None,
            ended_epochs: Vec::new(),
            restored_at_ms: Some(1000),
        };
        match fixture.store.check_cluster(&head, None).await {
            Err(ArchiveError::InvalidTarget(_)) => false,
            result => result.map(|()| true).unwrap(),
        }
    };
    assert!(is_accepted(7, Branch::FIRST).await);
    assert!(!is_accepted(8, Branch::FIRST).await);
    fixture.store.add_restored_cluster(8, 0).await.unwrap();
    assert!(is_accepted(8, Branch::FIRST).await);
    // This cluster has forgotten the branch in which the timeline starts.
    let head = HeadFile { seq: Seq(40), branch: Branch::from_random(2), time_ms: 500 };
    fixture.store.write_file(&create_timeline_name(1).format_head_path(), &head).await.unwrap();
    assert!(is_accepted(9, head.branch).await);
    assert!(!is_accepted(10, Branch::from_random(3)).await);
}

#[tokio::test]
async fn a_copy_is_refused_without_a_restore_time_and_after_a_timeline_that_ends_in_the_future() {
    let (fixture, branch) = (create_one_timeline().await, Branch::from_random(1));
    let set_end_time = async |time_ms| {
        let head = HeadFile { seq: Seq(50), branch, time_ms };
        fixture.store.write_file(&create_timeline_name(2).format_head_path(), &head).await.unwrap();
    };
    let is_accepted = async |cluster_id, replaced_number| {
        let head = LogHead {
            cluster_id,
            cursor: Cursor { branch: Some(branch), ..Cursor::end_of(Epoch(99), Seq(50)) },
            ended_branches: EndedBranches::default(),
            time_ms: 0,
            retired_epochs: None,
            ended_epochs: Vec::new(),
            restored_at_ms: None,
        };
        fixture.store.check_cluster(&head, replaced_number).await.is_ok()
    };
    fixture.set_head(1, 40, 1_000_000).await;
    set_end_time(600).await;
    fixture.store.add_restored_cluster(8, 700).await.unwrap();
    assert!(is_accepted(8, None).await);
    set_end_time(800).await;
    // Release 0.4.0 has restored cluster 9.
    for cluster_id in [8, 9] {
        assert!(!is_accepted(cluster_id, None).await, "cluster {cluster_id}");
        assert!(is_accepted(cluster_id, Some(2)).await, "cluster {cluster_id}");
    }
}

#[tokio::test]
async fn a_hold_id_lasts_as_long_as_its_archive() {
    let Fixture { directory, store } = Fixture::new().await;
    let hold_id = store.load_hold_id().await.unwrap();
    assert_eq!(store.load_hold_id().await.unwrap(), hold_id);
    std::fs::remove_dir_all(directory.path()).unwrap();
    let other = Store::open_or_create_archive(store.target()).await.unwrap();
    assert_ne!(other.load_hold_id().await.unwrap(), hold_id);
}

#[tokio::test]
async fn an_archive_without_its_marker_is_read_and_continued() {
    let fixture = create_one_timeline().await;
    std::fs::remove_file(fixture.get_path("curlew-archive")).unwrap();
    assert!(fixture.store.is_archive().await.unwrap());
    assert_eq!(fixture.plan_point(None, None).await, Ok((1, 30, vec![40])));
    Store::open_or_create_archive(fixture.store.target()).await.unwrap();
    fixture.add_log(1, 41, 50, 500).await;
}

#[test]
fn points_and_targets_are_parsed_or_refused() {
    assert_eq!("12".parse(), Ok(Point::Seq(Seq(12))));
    assert_eq!("1970-01-01T01:00:01.5+01:00".parse(), Ok(Point::TimeMs(1500)));
    for text in ["", "-1", "09:34", "2027-01-09", "2027-01-09T09:34:00"] {
        assert!(text.parse::<Point>().is_err(), "{text}");
    }
    assert_eq!("s3://bucket/a/b/".parse::<Target>().unwrap().to_string(), "s3://bucket/a/b");
    for text in ["s3://", "s3:///prefix", "gs://bucket", "s3://bucket/a/../b"] {
        assert!(text.parse::<Target>().is_err(), "{text}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_file_decodes_only_whole_and_under_its_own_path(entries: Vec<Vec<u8>>, offset: usize, mask in 1..=255u8) {
        let file = LogFile { entries: entries.into_iter().map(Into::into).collect() };
        let mut bytes = encode_file("log/1", &file);
        let offset = offset % bytes.len();
        prop_assert_eq!(decode_file("log/1", &bytes), Ok(file));
        prop_assert!(decode_file::<LogFile>("log/2", &bytes).is_err());
        prop_assert!(decode_file::<LogFile>("log/1", &bytes[..offset]).is_err());
        bytes[offset] ^= mask;
        prop_assert!(decode_file::<LogFile>("log/1", &bytes).is_err());
    }
}
