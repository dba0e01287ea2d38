//! Models of the log and of the checkpointed trees, which the tests compare storage with.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use curlew_storage::{
    Checkpoint, CheckpointConfig, CheckpointSource, CheckpointStore, CheckpointWriter, KeyBounds, LogEntry,
    LogPosition, MemoryDisk, StorageError, Wal, WalBatch, WalConfig, WalContents, WalRecovery, WriterStep,
};
use curlew_types::{LogIndex, Term};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const WAL_CONFIG: WalConfig = WalConfig { initial_segment_bytes: 256, max_segment_bytes: 1024 };
pub const CHECKPOINT_CONFIG: CheckpointConfig = CheckpointConfig { target_range_bytes: 400 };

pub fn create_random(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// Returns random bytes, or sometimes zeros, which a pre-zeroed file could be mistaken for.
pub fn generate_bytes(random: &mut ChaCha8Rng, max_length: usize) -> Bytes {
    let mut bytes = vec![0; random.random_range(0..=max_length)];
    if random.random_bool(0.8) {
        random.fill(&mut bytes[..]);
    }
    bytes.into()
}

/// Rewrites the version of the envelope at the start of `bytes`, with a valid checksum.
pub fn set_format_version(bytes: &mut [u8], version: u32) {
    bytes[8..12].copy_from_slice(&version.to_le_bytes());
    update_envelope_checksum(bytes);
}

pub fn update_envelope_checksum(bytes: &mut [u8]) {
    let length = 16 + u32::from_le_bytes(bytes[12..16].try_into().unwrap()) as usize;
    let checksum = xxhash_rust::xxh3::xxh3_64(&bytes[..length]);
    bytes[length..length + 8].copy_from_slice(&checksum.to_le_bytes());
}

pub fn open_wal(disk: &MemoryDisk) -> WalRecovery {
    Wal::open(disk.to_shared(), WAL_CONFIG).unwrap()
}

/// A log that is never compacted.
#[derive(Clone, Debug, Default)]
pub struct LogModel {
    pub contents: WalContents,
    /// The highest index that was passed to compaction since the last reset.
    pub compacted_index: u64,
}

impl LogModel {
    pub fn get_last_index(&self) -> u64 {
        self.contents.base.index.0 + self.contents.entries.len() as u64
    }

    /// Applies and returns a random valid batch.
    pub fn generate_batch(&mut self, random: &mut ChaCha8Rng) -> WalBatch {
        let term = Term(random.random_range(1..1000));
        let reset = random
            .random_bool(0.05)
            .then(|| LogPosition { index: LogIndex(random.random_range(0..60)), term });
        if let Some(base) = reset {
            (self.contents.base, self.contents.entries) = (base, Vec::new());
            self.compacted_index = base.index.0;
        }
        let kept_index = if random.random_bool(0.15) {
            random.random_range(self.compacted_index..=self.get_last_index())
        } else {
            self.get_last_index()
        };
        let max_length = if random.random_bool(0.05) { 1500 } else { 60 };
        let entries: Vec<_> = (kept_index + 1..=kept_index + random.random_range(0..4))
            .map(|index| LogEntry {
                index: LogIndex(index),
                term,
                kind: random.random(),
                data: generate_bytes(random, max_length),
            })
            .collect();
        if !entries.is_empty() {
            self.contents.entries.truncate((kept_index - self.contents.base.index.0) as usize);
            self.contents.entries.extend(entries.clone());
        }
        let state = (entries.is_empty() || random.random_bool(0.2)).then(|| generate_bytes(random, 20));
        self.contents.state = state.clone().or(self.contents.state.take());
        WalBatch { reset, entries, state }
    }

    /// Returns whether `actual` is this log, less a prefix that compaction was allowed to remove.
    pub fn matches(&self, actual: &WalContents) -> bool {
        let mut expected = self.contents.clone();
        let removed_count = expected.entries.partition_point(|entry| entry.index <= actual.base.index);
        if let Some(last) = expected.entries.drain(..removed_count).next_back() {
            expected.base = LogPosition { index: last.index, term: last.term };
        }
        actual.base.index.0 <= self.compacted_index && *actual == expected
    }
}

/// Trees that remember when each key last changed.
#[derive(Clone, Default)]
pub struct Trees {
    pub entries: BTreeMap<(u32, Vec<u8>), Bytes>,
    pub tracks_changes: bool,
    pub version: u64,
    change_versions: BTreeMap<(u32, Vec<u8>), u64>,
}

impl Trees {
    pub fn generate(random: &mut ChaCha8Rng, entry_count: usize) -> Self {
        let mut trees = Self::default();
        trees.insert_entries(random, entry_count);
        trees
    }

    pub fn set_entry(&mut self, key: (u32, Vec<u8>), value: Option<Bytes>) {
        self.version += 1;
        self.change_versions.insert(key.clone(), self.version);
        match value {
            Some(value) => self.entries.insert(key, value),
            None => self.entries.remove(&key),
        };
    }

    pub fn insert_entries(&mut self, random: &mut ChaCha8Rng, entry_count: usize) {
        for _ in 0..entry_count {
            let key = (random.random_range(0..3) * 7, generate_bytes(random, 4).to_vec());
            self.set_entry(key, Some(generate_bytes(random, 40)));
        }
    }

    /// Removes a random run of entries, and inserts a random number.
    pub fn mutate(&mut self, random: &mut ChaCha8Rng) {
        let [removed_count, inserted_count] = [(); 2].map(|()| 1 << random.random_range(0..9));
        let first = random.random_range(0..=self.entries.len());
        let keys: Vec<_> = self.entries.keys().skip(first).take(removed_count).cloned().collect();
        keys.into_iter().for_each(|key| self.set_entry(key, None));
        self.insert_entries(random, inserted_count);
    }

    pub fn begin_checkpoint(&self, store: &CheckpointStore) -> Result<CheckpointWriter<&Self>, StorageError> {
        CheckpointWriter::new(store, self, LogIndex(self.version), "metadata".into(), CHECKPOINT_CONFIG)
    }

    /// Returns the checkpoint, and the bytes that were scanned and written for it.
    pub fn write_checkpoint(&self, store: &CheckpointStore) -> Result<(Checkpoint, u64, u64), StorageError> {
        let mut writer = self.begin_checkpoint(store)?;
        let (mut total_scanned_bytes, mut total_written_bytes) = (0, 0);
        loop {
            match writer.step()? {
                WriterStep::Advanced { scanned_bytes, written_bytes, .. } => {
                    assert!(scanned_bytes < 2 * CHECKPOINT_CONFIG.target_range_bytes as u64 + 50);
                    total_scanned_bytes += scanned_bytes;
                    total_written_bytes += written_bytes;
                }
                WriterStep::Committed(checkpoint) => {
                    return Ok((checkpoint, total_scanned_bytes, total_written_bytes));
                }
                WriterStep::Superseded => panic!("no other checkpoint was committed"),
            }
        }
    }

    pub fn check_checkpoint(&self, checkpoint: &Checkpoint) {
        let manifest = checkpoint.get_manifest();
        assert_eq!((manifest.index.0, &*manifest.metadata), (self.version, &b"metadata"[..]));
        assert!(load_entries(checkpoint).unwrap().into_iter().eq(self.entries.clone()));
    }
}

impl CheckpointSource for &Trees {
    fn get_tree_ids(&self) -> Vec<u32> {
        vec![14, 0, 7, 21]
    }

    fn scan_range(
        &self,
        tree: u32,
        bounds: KeyBounds<'_>,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        let _ = select_range(&self.entries, tree, bounds).try_for_each(|(key, value)| visit(key, value));
    }

    fn get_version(&self) -> Option<u64> {
        self.tracks_changes.then_some(self.version)
    }

    fn is_range_unchanged(&self, tree: u32, bounds: KeyBounds<'_>, version: u64) -> bool {
        select_range(&self.change_versions, tree, bounds).all(|(_, changed)| *changed <= version)
    }
}

fn select_range<'a, Value>(
    map: &'a BTreeMap<(u32, Vec<u8>), Value>,
    tree: u32,
    bounds: KeyBounds<'a>,
) -> impl Iterator<Item = (&'a [u8], &'a Value)> {
    map.range((tree, bounds.start.to_vec())..(tree + 1, Vec::new()))
        .map(|((_, key), value)| (key.as_slice(), value))
        .take_while(move |(key, _)| bounds.contains(key))
}

type Entry = ((u32, Vec<u8>), Bytes);

pub fn load_entries(checkpoint: &Checkpoint) -> Result<Vec<Entry>, StorageError> {
    let mut entries = Vec::new();
    for (range_index, range) in checkpoint.get_manifest().ranges.iter().enumerate() {
        let run = checkpoint.load_range(range_index)?;
        entries.extend(
            run.iter().map(|(key, value)| ((range.tree, key.to_vec()), Bytes::copy_from_slice(value))),
        );
    }
    Ok(entries)
}

pub fn open_store(disk: &MemoryDisk) -> CheckpointStore {
    let store = CheckpointStore::new(disk.to_shared());
    store.recover().unwrap();
    store
}

/// Returns a disk and its store, with a committed checkpoint of `trees`.
pub fn create_store(seed: u64, trees: &Trees) -> (MemoryDisk, CheckpointStore) {
    let disk = MemoryDisk::new(seed);
    let store = open_store(&disk);
    trees.write_checkpoint(&store).unwrap();
    (disk, store)
}

pub fn get_range_file_name(checkpoint: &Checkpoint, range_index: usize) -> String {
    format!("checkpoint-{:032x}", checkpoint.get_manifest().ranges[range_index].file_hash)
}

/// Checks that `disk` holds the files of `checkpoint` and no others.
pub fn check_no_garbage(disk: &MemoryDisk, checkpoint: &Checkpoint) {
    let range_indexes = 0..checkpoint.get_manifest().ranges.len();
    let mut expected: std::collections::BTreeSet<_> =
        range_indexes.map(|index| get_range_file_name(checkpoint, index)).collect();
    expected.insert("checkpoint-manifest".into());
    assert_eq!(expected, disk.get_file_sizes().into_iter().map(|(name, _)| name).collect());
}
