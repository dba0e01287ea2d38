//! Checks what a recovery keeps, by reading copies of the nodes' files as `curlew export --data-dir` does.

use curlew_consensus::{CommittedEntry, EntryPayload, StoredLog};
use curlew_protocol::admin::ReadmitReport;
use curlew_replica::StoredData;
use curlew_state::Batch;
use curlew_storage::{Disk, MemoryDisk, Wal, WalConfig};
use curlew_types::parallel::run_serially;
use curlew_types::{Cursor, Epoch};

use super::Checker;

const KEPT_FILE_PREFIX: &str = "node-superseded-";

/// Returns a disk with the files of `disk` whose names start with `prefix`, under the rest of their names.
pub(crate) fn copy_files(disk: &MemoryDisk, prefix: &str) -> MemoryDisk {
    let copy = MemoryDisk::new(0);
    copy.restore_image(&disk.capture_image(), true);
    let names = copy.list_files().expect("a new disk has no fault").into_iter();
    let (names, other_names): (Vec<_>, Vec<_>) = names.partition(|name| name.starts_with(prefix));
    other_names.iter().for_each(|name| copy.delete_file(name));
    for name in names.iter().filter(|_| !prefix.is_empty()) {
        copy.rename_file(name, &name[prefix.len()..]).expect("a new disk has no fault");
    }
    copy
}

fn load_files(disk: &MemoryDisk, prefix: &str) -> Option<StoredData> {
    StoredData::load(copy_files(disk, prefix).to_shared(), run_serially).ok()
}

/// Returns the end of the data directory on `disk`, unless it is empty or unreadable.
pub(crate) fn load_end_cursor(disk: &MemoryDisk) -> Option<Cursor> {
    load_files(disk, "").map(|data| data.version.cursor())
}

/// Returns the prefix of each set of kept files on `disk`.
pub(crate) fn list_kept_prefixes(disk: &MemoryDisk) -> Vec<String> {
    let files = disk.get_file_sizes();
    let names = files.iter().map(|(name, _)| name).filter(|name| name.starts_with(KEPT_FILE_PREFIX));
    let mut prefixes =
        Vec::from_iter(names.filter_map(|name| Some(name.split_inclusive('.').next()?.to_owned())));
    prefixes.dedup();
    prefixes
}

/// Returns the end of each set of kept files on `disk` whose state can be read.
pub(crate) fn list_kept_cursors(disk: &MemoryDisk) -> Vec<Cursor> {
    let kept = list_kept_prefixes(disk).into_iter().filter_map(|prefix| load_files(disk, &prefix));
    kept.map(|data| data.version.cursor()).collect()
}

/// Returns whether a set of kept files on `disk` can be read through `expected`.
pub(super) fn has_kept_files(disk: &MemoryDisk, expected: Cursor) -> bool {
    list_kept_cursors(disk).contains(&expected)
}

/// The records on a node's disk.
pub(crate) struct HeldRecords {
    /// The last one that the node had noted as committed, with the epoch in which its log ends.
    pub committed: Cursor,
    /// Any batch of its log may be acknowledged, also later.
    batches: Vec<EntryPayload>,
}

impl HeldRecords {
    pub fn load(disk: &MemoryDisk) -> Option<Self> {
        let data = load_files(disk, "")?;
        let (_, log) =
            StoredLog::split(Wal::open(copy_files(disk, "").to_shared(), WalConfig::default()).ok()?);
        let proposals = if data.log_error.is_none() { log.list_proposals() } else { Vec::new() };
        let decompress =
            |bytes| EntryPayload::Data(Batch::decompress(bytes).expect("a stored batch can be decompressed"));
        let committed = Cursor::end_of(data.version.epoch(), data.committed_seq);
        Some(Self { committed, batches: proposals.iter().map(decompress).collect() })
    }
}

impl Checker {
    /// Returns a record among `held` that a quorum of its epoch has committed, and that `epoch` lacks.
    pub(super) fn find_missing_record(&self, held: &HeldRecords, epoch: Epoch) -> Option<Cursor> {
        let held_epoch = held.committed.epoch;
        let confirmed_count = self.epochs.get(&held_epoch)?.confirmed_entry_count;
        let (_, shared_count) = self.count_shared_records(held_epoch, epoch);
        let mut confirmed = self.get_history(held_epoch).entries[..confirmed_count].iter();
        // An epoch also confirms the unacknowledged end of the log from which it was recovered.
        let (entry, version) = confirmed.find(|(entry, version)| {
            let record = &self.epochs[&version.epoch()];
            let history = &self.histories[record.history_index];
            let own_entries = &history.entries[..record.confirmed_entry_count];
            version.seq().0 > shared_count as u64
                && matches!(entry.payload, EntryPayload::Data(_))
                && own_entries.iter().any(|(own, _)| own == entry)
        })?;
        let is_in_log = held.batches.contains(&entry.payload);
        (is_in_log || version.seq() <= held.committed.position.seq).then(|| version.cursor())
    }

    /// Returns whether `rival` has committed an entry with data or members that `epoch` lacks, or `disk` holds such a batch.
    pub(super) fn has_entry_outside(&self, rival: Epoch, disk: &MemoryDisk, epoch: Epoch) -> bool {
        let own = || self.get_history(epoch).entries.iter().map(|(entry, _)| entry);
        let shared_count = self
            .get_history(rival)
            .entries
            .iter()
            .zip(own())
            .take_while(|((entry, _), own)| entry == *own)
            .count();
        let is_nonempty = |entry: &CommittedEntry| {
            matches!(entry.payload, EntryPayload::Data(_)) || entry.membership.is_some()
        };
        self.get_history(rival).entries[shared_count..].iter().any(|(entry, _)| is_nonempty(entry))
            || HeldRecords::load(disk).is_some_and(|held| {
                held.batches.iter().any(|batch| own().all(|entry| entry.payload != *batch))
            })
    }

    /// Returns whether the history of `epoch` passes through `end`, whose branch names the leader that wrote it.
    pub(super) fn contains_cursor(&self, epoch: Epoch, end: Cursor) -> bool {
        let mut versions = self.get_history(epoch).entries.iter().map(|(_, version)| version);
        versions.any(|version| version.cursor() == end)
    }

    /// Checks that the files that `report` names are on `disk`, and that it counts their records which some epoch that
    /// can have readmitted the node lacks.
    pub(super) fn check_readmit_report(&self, disk: &MemoryDisk, report: &ReadmitReport) {
        let (Some(prefix), Some(missing_count)) = (&report.kept_prefix, report.missing_record_count) else {
            return;
        };
        let kept = load_files(disk, &format!("{prefix}."));
        let kept = kept.unwrap_or_else(|| panic!("the files of {report:?} cannot be read"));
        // The node counted in its memory, which had entries that a damaged log's files lack.
        if kept.log_error.is_some() {
            return;
        }
        let (kept_epoch, kept_count) = (kept.version.epoch(), kept.version.seq().0);
        let is_consistent = |&epoch: &Epoch| {
            let shared_count = self.count_shared_records(kept_epoch, epoch).1 as u64;
            let min_shared_count = shared_count.min(kept.committed_seq.0);
            if self.contains_cursor(epoch, kept.version.cursor()) {
                missing_count == 0
            } else {
                // An epoch that never formed has acknowledged none of the records that its recovery committed.
                let min_count = if self.epochs[&kept_epoch].is_formed {
                    kept.committed_seq.0 - min_shared_count
                } else {
                    0
                };
                (min_count..=kept_count - min_shared_count).contains(&missing_count)
            }
        };
        let mut other_epochs = self.epochs.keys().filter(|epoch| **epoch != kept_epoch);
        assert!(
            !self.epochs.contains_key(&kept_epoch) || other_epochs.any(is_consistent),
            "{report:?} has a wrong count for files that end at {}",
            kept.version.cursor()
        );
    }
}
