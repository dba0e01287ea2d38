//! The checkpoint files of one directory: the current manifest, pins, loading and garbage collection.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use curlew_types::LogIndex;
use curlew_types::parallel::{RunParallel, map_in_parallel};
use parking_lot::Mutex;

use super::manifest::{KeyBounds, Manifest, RangeInfo, compute_hash};
use super::range_file::{RangeEntries, append_entry, encode_file};
use super::source::CheckpointSource;
use crate::directory::Directory;
use crate::disk::Disk;
use crate::envelope::Enveloped;
use crate::error::{Result, StorageError};
use crate::file_name::FileName;
use crate::superseded::{link_superseded_files, unlink_superseded_files};
use crate::wal::SalvagedLog;

const FILE_LOCK_COUNT: usize = 16;

/// The checkpoints of one data directory. Clones refer to the same store, and any thread may use one.
#[derive(Clone)]
pub struct CheckpointStore {
    files: Arc<RangeFiles>,
    current: Arc<Mutex<Option<Checkpoint>>>,
    /// Held while the manifest file changes, so that readers of `current` never wait for the disk.
    manifest_lock: Arc<Mutex<()>>,
}

struct RangeFiles {
    directory: Directory,
    /// The number of pins of each file hash. Garbage collection keeps pinned files.
    pin_counts: Mutex<BTreeMap<u128, usize>>,
    /// The files whose last scrub could not read them. They count as missing.
    unreadable_hashes: Mutex<BTreeSet<u128>>,
    /// The files that this process has synced. Any other may be a copy that is only in the page cache.
    synced_hashes: Mutex<BTreeSet<u128>>,
    /// Serializes the creation and the removal of one file. The hash selects the lock.
    locks: [Mutex<()>; FILE_LOCK_COUNT],
}

/// Keeps files from garbage collection until it is dropped.
pub(super) struct FilePins {
    files: Arc<RangeFiles>,
    hashes: Vec<u128>,
}

/// A checkpoint whose files stay on disk while any clone of this handle exists.
#[derive(Clone)]
pub struct Checkpoint(Arc<PinnedManifest>);

struct PinnedManifest {
    manifest: Manifest,
    encoded: Bytes,
    id: u128,
    /// See [`CheckpointSource::get_version`](super::CheckpointSource::get_version). It is never stored.
    source_version: Option<u64>,
    pins: FilePins,
}

impl CheckpointStore {
    /// Creates a store without a current checkpoint. Call [`CheckpointStore::recover`] next.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let files = RangeFiles {
            directory: Directory(disk),
            pin_counts: Mutex::default(),
            unreadable_hashes: Mutex::default(),
            synced_hashes: Mutex::default(),
            locks: Default::default(),
        };
        Self { files: Arc::new(files), current: Arc::default(), manifest_lock: Arc::default() }
    }

    /// Reads the manifest on disk, if there is one, and makes it durable and current.
    ///
    /// A bad manifest or a missing file gives [`StorageError::Damaged`]. Loading checks the files'
    /// contents. Files of an unfinished transfer are kept, so that it can resume.
    pub fn recover(&self) -> Result<Option<Checkpoint>> {
        let _guard = self.manifest_lock.lock();
        let Some(checkpoint) = self.read_manifest()? else { return Ok(None) };
        self.files.directory.open_file(FileName::Manifest)?.sync()?;
        self.sync_range_files(&checkpoint)?;
        *self.current.lock() = Some(checkpoint.clone());
        Ok(Some(checkpoint))
    }

    /// Like [`CheckpointStore::recover`], but changes nothing, so the disk may be read-only.
    pub fn read_manifest(&self) -> Result<Option<Checkpoint>> {
        let directory = &self.files.directory;
        if !directory.list_files()?.complete.contains(&FileName::Manifest) {
            return Ok(None);
        }
        let checkpoint =
            self.pin_encoded_manifest(directory.open_file(FileName::Manifest)?.read_all()?.into())?;
        self.check_files_exist(&checkpoint)?;
        Ok(Some(checkpoint))
    }

    /// Returns the last committed checkpoint.
    pub fn get_current(&self) -> Option<Checkpoint> {
        self.current.lock().clone()
    }

    /// Durably removes the manifest. The range files stay until garbage collection, so that a transfer
    /// can reuse the undamaged ones.
    pub fn discard_current(&self) -> Result<()> {
        let _guard = self.manifest_lock.lock();
        self.files.directory.remove_file(FileName::Manifest)?;
        self.files.directory.sync()?;
        *self.current.lock() = None;
        Ok(())
    }

    /// Removes the range files that no [`Checkpoint`], writer or receiver pins.
    ///
    /// It removes nothing beside a manifest that has not been loaded, since any file may belong to that.
    pub fn collect_garbage(&self) -> Result<()> {
        // A copy-on-write file system can be too full to remove a file. The next collection tries again,
        // and a caller that has just committed must not take this for a failed commit.
        self.remove_unpinned_files().or_else(|error| if error.is_disk_full() { Ok(()) } else { Err(error) })
    }

    fn remove_unpinned_files(&self) -> Result<()> {
        let RangeFiles { directory, pin_counts, .. } = &*self.files;
        let listing = directory.list_files()?;
        if listing.complete.contains(&FileName::Manifest) && self.get_current().is_none() {
            return Ok(());
        }
        for (names, is_temporary) in [(listing.temporary, true), (listing.complete, false)] {
            for name in names {
                let FileName::Range(hash) = name else { continue };
                let _guard = self.files.get_lock(hash).lock();
                if is_temporary {
                    directory.remove_temporary_file(name)?;
                } else if !pin_counts.lock().contains_key(&hash) {
                    self.files.remove_file(hash)?;
                }
            }
        }
        Ok(())
    }

    /// Returns a pinned copy of `checkpoint` in which `tree` holds `entries`, which ascend and fit one range.
    pub fn replace_tree<K: AsRef<[u8]>, V: AsRef<[u8]>>(
        &self,
        checkpoint: &Checkpoint,
        tree: u32,
        entries: impl IntoIterator<Item = (K, V)>,
    ) -> Result<Checkpoint> {
        let mut encoded = Vec::new();
        entries.into_iter().for_each(|(key, value)| append_entry(&mut encoded, key.as_ref(), value.as_ref()));
        let mut manifest = checkpoint.get_manifest().clone();
        manifest.ranges.retain(|range| range.tree != tree);
        if encoded.is_empty() {
            return Ok(self.pin_manifest(manifest, None));
        }
        let pins = Mutex::new(self.create_pins());
        let range = self.write_range(tree, &encoded, &pins)?;
        manifest.ranges.insert(manifest.ranges.partition_point(|range| range.tree < tree), range);
        Ok(self.pin_manifest(manifest, None))
    }

    /// Returns a pinned checkpoint of `selection`, which is divided into ranges as `checkpoint` is.
    ///
    /// It shares each file of `checkpoint` that has the same entries, and does not scan the trees for which `is_tree_unchanged`
    /// holds. A range's start key can be that of an entry which was removed long ago, so each range starts at its first entry instead.
    pub fn select_entries(
        &self,
        checkpoint: &Checkpoint,
        selection: &(impl CheckpointSource + Sync),
        is_tree_unchanged: impl Fn(u32) -> bool + Sync,
        run_parallel: RunParallel,
    ) -> Result<Checkpoint> {
        let (manifest, pins) = (checkpoint.get_manifest(), Mutex::new(self.create_pins()));
        let select_range = |&(range_index, range): &(usize, &RangeInfo)| -> Result<Option<RangeInfo>> {
            let (is_unchanged, mut first_key, mut encoded) =
                (is_tree_unchanged(range.tree), None, Vec::new());
            selection.scan_range(range.tree, manifest.get_bounds(range_index), |key, value| {
                first_key.get_or_insert_with(|| Bytes::copy_from_slice(key));
                if is_unchanged {
                    return ControlFlow::Break(());
                }
                append_entry(&mut encoded, key, value);
                ControlFlow::Continue(())
            });
            let Some(start_key) = first_key else { return Ok(None) };
            let is_shared = is_unchanged || compute_hash(&encoded) == range.entries_hash;
            let file = if is_shared { range.clone() } else { self.write_range(range.tree, &encoded, &pins)? };
            Ok(Some(RangeInfo { start_key, ..file }))
        };
        let mut ranges = Vec::<RangeInfo>::new();
        for range in
            map_in_parallel(run_parallel, &Vec::from_iter(manifest.ranges.iter().enumerate()), select_range)
        {
            let Some(mut range) = range? else { continue };
            if ranges.last().is_none_or(|previous| previous.tree != range.tree) {
                range.start_key = Bytes::new();
            }
            ranges.push(range);
        }
        Ok(self.pin_manifest(Manifest { ranges, ..manifest.clone() }, None))
    }

    /// Stores the `encoded` entries as a range of `tree` that starts at the empty key, and adds its file to `pins`.
    fn write_range(&self, tree: u32, encoded: &[u8], pins: &Mutex<FilePins>) -> Result<RangeInfo> {
        let file = encode_file(encoded);
        let (file_hash, file_bytes, entries_hash) =
            (compute_hash(&file), file.len() as u64, compute_hash(encoded));
        pins.lock().add_file(file_hash);
        self.write_file(file_hash, &file)?;
        Ok(RangeInfo { tree, start_key: Bytes::new(), file_hash, file_bytes, entries_hash })
    }

    /// Reads and verifies the file of `range`. A damaged file gives [`StorageError::Damaged`] and is
    /// removed, so that the next checkpoint writes the range again instead of sharing it. An unreadable
    /// file is not shared either, but stays until it is replaced, because the error may be temporary.
    pub fn scrub_range(&self, range: &RangeInfo) -> Result<()> {
        let _guard = self.files.get_lock(range.file_hash).lock();
        let result = self.files.read_verified_file(range).map(drop);
        match &result {
            Err(StorageError::Damaged(damage)) if damage.is_unreadable => {
                self.files.unreadable_hashes.lock().insert(range.file_hash);
            }
            Err(StorageError::Damaged(_)) => self.files.remove_file(range.file_hash)?,
            Err(_) => {}
            Ok(()) => {
                self.files.unreadable_hashes.lock().remove(&range.file_hash);
            }
        }
        result
    }

    /// Checks that the device holds the current checkpoint intact, and the log from there through `last_index`.
    pub fn verify_stored_data(&self, last_index: LogIndex, run_parallel: RunParallel) -> Result<()> {
        let (directory, mut checkpoint_index) = (&self.files.directory, LogIndex(0));
        if let Some(checkpoint) = self.get_current() {
            checkpoint_index = checkpoint.get_manifest().index;
            directory.0.evict_from_cache(&FileName::Manifest.to_string());
            Manifest::decode_and_validate(&directory.open_file(FileName::Manifest)?.read_all()?)?;
            let verify_range = |range: &RangeInfo| {
                self.evict_from_cache(range);
                self.read_range_file(range).map(drop)
            };
            let results = map_in_parallel(run_parallel, &checkpoint.get_manifest().ranges, verify_range);
            results.into_iter().collect::<Result<()>>()?;
        }
        if checkpoint_index < last_index {
            let log = SalvagedLog::read(Arc::clone(&directory.0), Some(checkpoint_index))?;
            let end_index =
                log.find_run(checkpoint_index).map_or(checkpoint_index, |run| run.get_last().index);
            if end_index < last_index {
                let detail = format!("its log is readable through entry {end_index}, expected {last_index}");
                return Err(StorageError::damaged(FileName::Marker, detail));
            }
        }
        Ok(())
    }

    /// Passes each intact range of `tree` to `visit`, whatever else is damaged. Without an intact manifest no file's
    /// tree is known, so it passes every intact range file.
    pub fn visit_intact_ranges(&self, tree: u32, mut visit: impl FnMut(RangeEntries)) -> Result<()> {
        let directory = &self.files.directory;
        let manifest = (directory.open_file(FileName::Manifest))
            .and_then(|file| Manifest::decode_and_validate(&file.read_all()?));
        for name in directory.list_files()?.complete {
            let FileName::Range(hash) = name else { continue };
            let is_in_tree = |range: &RangeInfo| (range.tree, range.file_hash) == (tree, hash);
            if manifest.as_ref().map_or(true, |manifest| manifest.ranges.iter().any(is_in_tree))
                && let Ok(file) = directory.open_file(name).and_then(|file| file.read_all())
                && compute_hash(&file) == hash
            {
                visit(RangeEntries::decode(name, &file, KeyBounds { start: &[], end: None })?);
            }
        }
        Ok(())
    }

    /// Removes the kept files whose label starts with `label_prefix`.
    pub fn remove_superseded_files(&self, label_prefix: &str) -> Result<()> {
        unlink_superseded_files(&self.files.directory, label_prefix)
    }

    /// Durably keeps the files of the log and the checkpoint, damaged ones too, under other names, which no later change
    /// removes. Returns their common prefix, which holds `label`, and a number if an earlier set has that label.
    pub fn keep_superseded_files(&self, label: &str) -> Result<String> {
        let _guard = self.manifest_lock.lock();
        let checkpoint = self.get_current();
        link_superseded_files(&self.files.directory, checkpoint.as_ref().map(Checkpoint::get_manifest), label)
    }

    pub(super) fn create_pins(&self) -> FilePins {
        FilePins { files: Arc::clone(&self.files), hashes: Vec::new() }
    }

    pub(super) fn pin_manifest(&self, manifest: Manifest, source_version: Option<u64>) -> Checkpoint {
        let mut pins = self.create_pins();
        manifest.ranges.iter().for_each(|range| pins.add_file(range.file_hash));
        let encoded = Bytes::from(manifest.encode());
        Checkpoint(Arc::new(PinnedManifest {
            manifest,
            id: compute_hash(&encoded),
            encoded,
            source_version,
            pins,
        }))
    }

    /// Decodes the contents of a manifest file, and pins the files that it lists. They need not exist yet.
    pub fn pin_encoded_manifest(&self, encoded: Bytes) -> Result<Checkpoint> {
        Ok(self.pin_manifest(Manifest::decode_and_validate(&encoded)?, None))
    }

    pub(crate) fn list_file_hashes(&self) -> Result<BTreeSet<u128>> {
        let names = self.files.directory.list_files()?.complete.into_iter();
        let unreadable_hashes = self.files.unreadable_hashes.lock();
        Ok(names
            .filter_map(|name| if let FileName::Range(hash) = name { Some(hash) } else { None })
            .filter(|hash| !unreadable_hashes.contains(hash))
            .collect())
    }

    pub(crate) fn check_files_exist(&self, checkpoint: &Checkpoint) -> Result<()> {
        let hashes = self.list_file_hashes()?;
        match checkpoint.get_manifest().ranges.iter().find(|range| !hashes.contains(&range.file_hash)) {
            Some(range) => {
                Err(StorageError::damaged(FileName::Range(range.file_hash), "the file is missing"))
            }
            None => Ok(()),
        }
    }

    /// Makes the contents and the names of the range files of `checkpoint` durable.
    fn sync_range_files(&self, checkpoint: &Checkpoint) -> Result<()> {
        let RangeFiles { directory, synced_hashes, .. } = &*self.files;
        for range in &checkpoint.get_manifest().ranges {
            if !synced_hashes.lock().contains(&range.file_hash) {
                directory.open_file(FileName::Range(range.file_hash))?.sync()?;
                synced_hashes.lock().insert(range.file_hash);
            }
        }
        directory.sync()
    }

    pub(super) fn evict_from_cache(&self, range: &RangeInfo) {
        self.files.directory.0.evict_from_cache(&FileName::Range(range.file_hash).to_string());
    }

    /// Stores a range file, which the caller has pinned.
    pub(crate) fn write_file(&self, hash: u128, contents: &[u8]) -> Result<()> {
        let _guard = self.files.get_lock(hash).lock();
        self.files.directory.create_file(FileName::Range(hash), |file| file.write_at(0, contents))?;
        self.files.unreadable_hashes.lock().remove(&hash);
        self.files.synced_hashes.lock().insert(hash);
        Ok(())
    }

    /// Stores `contents` as the file of `range`, which the caller has pinned. Contents with another hash
    /// give [`StorageError::Damaged`].
    pub fn store_range(&self, range: &RangeInfo, contents: &[u8]) -> Result<()> {
        range.check_contents(contents)?;
        self.write_file(range.file_hash, contents)
    }

    /// Reads and verifies the file of `range`.
    pub fn read_range_file(&self, range: &RangeInfo) -> Result<Vec<u8>> {
        self.files.read_verified_file(range)
    }

    /// Reads up to `max_bytes` of the file of `range`, without verifying them.
    pub fn read_chunk(&self, range: &RangeInfo, offset: u64, max_bytes: u64) -> Result<Vec<u8>> {
        let length = range.file_bytes.saturating_sub(offset).min(max_bytes);
        self.files.directory.open_file(FileName::Range(range.file_hash))?.read_at(offset, length as usize)
    }

    /// Makes `manifest`, whose files are stored and pinned, durable and current.
    pub fn commit_manifest(&self, manifest: Manifest) -> Result<()> {
        self.commit(&self.pin_manifest(manifest, None), |_| true).map(drop)
    }

    /// Makes `checkpoint` current if `may_replace` accepts the current one, and returns whether it did.
    pub(crate) fn commit(
        &self,
        checkpoint: &Checkpoint,
        may_replace: impl FnOnce(Option<&Checkpoint>) -> bool,
    ) -> Result<bool> {
        let _guard = self.manifest_lock.lock();
        if !may_replace(self.get_current().as_ref()) {
            return Ok(false);
        }
        let directory = &self.files.directory;
        self.check_files_exist(checkpoint)?;
        self.sync_range_files(checkpoint)?;
        directory.create_file(FileName::Manifest, |file| file.write_at(0, &checkpoint.0.encoded))?;
        // The commit point. If the sync fails, either manifest may survive, so both must keep their files.
        directory.sync().inspect_err(|_| self.files.pin_permanently(checkpoint))?;
        *self.current.lock() = Some(checkpoint.clone());
        Ok(true)
    }
}

impl RangeFiles {
    fn get_lock(&self, hash: u128) -> &Mutex<()> {
        &self.locks[hash as usize % FILE_LOCK_COUNT]
    }

    fn remove_file(&self, hash: u128) -> Result<()> {
        self.synced_hashes.lock().remove(&hash);
        self.directory.remove_file(FileName::Range(hash))
    }

    fn pin_file(&self, hash: u128) {
        *self.pin_counts.lock().entry(hash).or_default() += 1;
    }

    fn pin_permanently(&self, checkpoint: &Checkpoint) {
        checkpoint.0.pins.hashes.iter().for_each(|hash| self.pin_file(*hash));
    }

    fn read_verified_file(&self, range: &RangeInfo) -> Result<Vec<u8>> {
        let file = self.directory.open_file(FileName::Range(range.file_hash))?;
        let contents = file.read_at(0, range.file_bytes as usize)?;
        range.check_contents(&contents)?;
        Ok(contents)
    }
}

impl FilePins {
    pub fn add_file(&mut self, hash: u128) {
        self.files.pin_file(hash);
        self.hashes.push(hash);
    }
}

impl Drop for FilePins {
    fn drop(&mut self) {
        let mut pin_counts = self.files.pin_counts.lock();
        for hash in &self.hashes {
            let count = pin_counts.get_mut(hash).expect("a pinned file has a count");
            *count -= 1;
            if *count == 0 {
                pin_counts.remove(hash);
            }
        }
    }
}

impl Checkpoint {
    /// Returns the manifest.
    pub fn get_manifest(&self) -> &Manifest {
        &self.0.manifest
    }

    /// Reads, verifies and decompresses `get_manifest().ranges[range_index]`. Several threads may call it.
    pub fn load_range(&self, range_index: usize) -> Result<RangeEntries> {
        let file = self.0.pins.files.read_verified_file(&self.0.manifest.ranges[range_index])?;
        self.decode_range(range_index, &file)
    }

    /// Decompresses `file`, which has the hash of the range at `range_index`.
    pub(crate) fn decode_range(&self, range_index: usize, file: &[u8]) -> Result<RangeEntries> {
        let name = FileName::Range(self.0.manifest.ranges[range_index].file_hash);
        RangeEntries::decode(name, file, self.0.manifest.get_bounds(range_index))
    }

    /// Returns the hash of the manifest.
    pub fn get_id(&self) -> u128 {
        self.0.id
    }

    /// Returns the contents of the manifest file.
    pub fn get_encoded_manifest(&self) -> Bytes {
        self.0.encoded.clone()
    }

    pub(super) fn get_source_version(&self) -> Option<u64> {
        self.0.source_version
    }
}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "checkpoint {:032x} at index {}", self.0.id, self.0.manifest.index)
    }
}
