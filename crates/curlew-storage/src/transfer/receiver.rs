//! Fetches a checkpoint: the manifest, then the files that the disk lacks, and commits the manifest last.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use curlew_types::LogIndex;
use curlew_types::parallel::{RunParallel, map_in_parallel, run_serially};

use super::{MAX_CHUNK_BYTES, TransferRequest, TransferResponse};
use crate::checkpoint::{Checkpoint, CheckpointStore, RangeEntries, compute_hash};
use crate::error::{Result, StorageError};

/// The timeout doubles up to this multiple of its configured value, so that a slow link is not flooded.
const MAX_TIMEOUT_FACTOR: u32 = 16;
/// Nothing more is requested while this many complete files wait for the disk.
const MAX_UNWRITTEN_FILE_COUNT: usize = 32;

/// Gets the index of a range in the target's manifest, and its entries. Several threads may call it at once.
pub type RangeConsumer<'a> = &'a (dyn Fn(usize, RangeEntries) + Sync);

/// The flow control of a transfer.
#[derive(Clone, Copy, Debug)]
pub struct ReceiverConfig {
    /// The size of a requested chunk, from 1 byte to 4 MiB.
    pub chunk_bytes: u32,
    /// The number of unanswered chunk requests, at least 1.
    pub window_chunks: usize,
    /// The time without a response after which requests are sent again.
    pub retry_timeout: Duration,
}

impl Default for ReceiverConfig {
    fn default() -> Self {
        Self { chunk_bytes: 256 << 10, window_chunks: 128, retry_timeout: Duration::from_secs(1) }
    }
}

/// The result of [`TransferReceiver::step`]. After anything but `Waiting` and `Complete`, step again.
#[derive(Debug)]
pub enum ReceiverStep {
    /// Send this request to the source.
    Send(TransferRequest),
    /// Local work was done, such as verifying or storing one file.
    Advanced,
    /// Nothing is to be done until a response arrives or the time reaches `deadline`.
    Waiting {
        /// The time of the next retry.
        deadline: Duration,
    },
    /// The source has no usable checkpoint. The receiver asks again after its timeout, unless the caller
    /// picks another source and calls [`TransferReceiver::restart`].
    SourceUnavailable,
    /// Every file is stored and verified, so the checkpoint can be loaded. It is neither durable nor
    /// current until [`TransferReceiver::commit`]. Later steps repeat this.
    Complete(Checkpoint),
}

/// How far a transfer is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferProgress {
    /// The size of the manifest's files that are on disk and verified.
    pub stored_bytes: u64,
    /// The size of all its files, or 0 until a manifest arrives.
    pub total_bytes: u64,
    /// The time for which the source has not answered. The caller decides when to change the source.
    pub silence: Duration,
}

/// The receiving end of a transfer. The caller carries its messages to one source at a time.
///
/// A new receiver reuses the files of an earlier one. To free them instead, drop the receiver and call
/// [`CheckpointStore::collect_garbage`].
pub struct TransferReceiver {
    store: CheckpointStore,
    config: ReceiverConfig,
    min_index: LogIndex,
    is_current_superseded: bool,
    phase: Phase,
    /// The last accepted manifest, which pins the files that have arrived.
    target: Option<Checkpoint>,
    /// The files of `target` that are on disk and verified.
    stored_hashes: BTreeSet<u128>,
    last_response: Duration,
    retry_timeout: Duration,
    /// When the current timeout began: the last chunk, retry or first request.
    timer_start: Duration,
}

enum Phase {
    RequestingManifest,
    AwaitingManifest,
    ManifestArrived(Bytes),
    SourceUnavailable,
    Fetching(Fetch),
    Complete(Checkpoint),
    Committed(Checkpoint),
}

/// A chunk: the position of its range in the manifest, and its offset in the file.
type ChunkId = (usize, u64);

struct Fetch {
    checkpoint: Checkpoint,
    /// One range for each file that is neither stored nor in `downloads`.
    remaining_ranges: VecDeque<usize>,
    downloads: BTreeMap<u128, Download>,
    unrequested_chunks: BTreeSet<ChunkId>,
    requested_chunks: BTreeSet<ChunkId>,
    /// It falls to 1 at a timeout, and grows with each chunk that arrives.
    window_chunks: usize,
}

struct Download {
    range_index: usize,
    contents: Vec<u8>,
    missing_bytes: usize,
}

impl TransferReceiver {
    /// Begins to fetch a checkpoint whose index is at least `min_index`, and at least that of the store's
    /// current checkpoint, unless [`Self::set_current_superseded`] lifts that bound.
    pub fn new(store: &CheckpointStore, min_index: LogIndex, config: ReceiverConfig, now: Duration) -> Self {
        assert!(
            (1..=MAX_CHUNK_BYTES).contains(&config.chunk_bytes) && config.window_chunks > 0,
            "{config:?} is out of range"
        );
        Self {
            store: store.clone(),
            config,
            min_index,
            is_current_superseded: false,
            phase: Phase::RequestingManifest,
            target: None,
            stored_hashes: BTreeSet::new(),
            last_response: now,
            retry_timeout: config.retry_timeout,
            timer_start: now,
        }
    }

    /// Sets whether the store's current checkpoint is of a superseded history. Its index is then not comparable to
    /// the source's, and a checkpoint with a lower index may replace it.
    pub fn set_current_superseded(&mut self, is_current_superseded: bool) {
        self.is_current_superseded = is_current_superseded;
    }

    /// Asks for a manifest again, because the source or `min_index` has changed. Stored files are reused.
    pub fn restart(&mut self, now: Duration, min_index: LogIndex) {
        self.min_index = min_index;
        self.phase = Phase::RequestingManifest;
        self.last_response = now;
        self.retry_timeout = self.config.retry_timeout;
    }

    /// Returns the checkpoint that is being fetched, once its manifest has arrived.
    pub fn get_target(&self) -> Option<&Checkpoint> {
        self.target.as_ref()
    }

    /// Returns how far the transfer is.
    pub fn get_progress(&self, now: Duration) -> TransferProgress {
        let mut progress =
            TransferProgress { silence: now.saturating_sub(self.last_response), ..Default::default() };
        for range in self.target.iter().flat_map(|target| &target.get_manifest().ranges) {
            progress.total_bytes += range.file_bytes;
            progress.stored_bytes +=
                if self.stored_hashes.contains(&range.file_hash) { range.file_bytes } else { 0 };
        }
        progress
    }

    /// Takes in a response, without I/O. A stale or malformed one is ignored. Step afterwards.
    pub fn handle_response(&mut self, now: Duration, response: TransferResponse) {
        self.last_response = now;
        match (&mut self.phase, response) {
            (Phase::AwaitingManifest, TransferResponse::Manifest(encoded)) => {
                self.phase = Phase::ManifestArrived(encoded);
            }
            (Phase::AwaitingManifest, TransferResponse::NoCheckpoint) => {
                self.phase = Phase::SourceUnavailable
            }
            (Phase::Fetching(fetch), TransferResponse::CheckpointLost { checkpoint_id })
                if checkpoint_id == fetch.checkpoint.get_id() =>
            {
                self.phase = Phase::SourceUnavailable;
            }
            (Phase::Fetching(fetch), TransferResponse::Chunk { file_hash, offset, data }) => {
                fetch.store_chunk(self.config, file_hash, offset, &data);
                // A raised timeout falls only when responses come well within it. On a slow link it stays.
                if now.saturating_sub(self.timer_start) < self.retry_timeout / 4 {
                    self.retry_timeout = self.config.retry_timeout.max(self.retry_timeout / 2);
                }
                self.timer_start = now;
            }
            _ => {}
        }
    }

    /// Does one bounded piece of work: it reads one range file, or stores those that have arrived.
    ///
    /// After [`StorageError::DiskFull`], a later step tries again.
    pub fn step(&mut self, now: Duration) -> Result<ReceiverStep> {
        self.step_in_parallel(now, run_serially, None)
    }

    /// Like [`Self::step`], and stores the files on the host's threads. `consume_range` gets one range of each file that
    /// the step stores. It gets no range whose file was already on disk or cannot be decoded.
    pub fn step_in_parallel(
        &mut self,
        now: Duration,
        run_parallel: RunParallel,
        consume_range: Option<RangeConsumer<'_>>,
    ) -> Result<ReceiverStep> {
        let deadline = self.timer_start + self.retry_timeout;
        match &self.phase {
            Phase::AwaitingManifest if now < deadline => Ok(ReceiverStep::Waiting { deadline }),
            Phase::RequestingManifest | Phase::AwaitingManifest => {
                self.await_manifest(now);
                Ok(ReceiverStep::Send(TransferRequest::Manifest { min_index: self.get_min_index() }))
            }
            Phase::SourceUnavailable => {
                self.await_manifest(now);
                Ok(ReceiverStep::SourceUnavailable)
            }
            Phase::ManifestArrived(encoded) => self.accept_manifest(encoded.clone()),
            // Requests go first, so that the network works while files are written.
            Phase::Fetching(fetch)
                if !fetch.can_request() && fetch.list_complete_downloads().next().is_some() =>
            {
                self.store_files(run_parallel, consume_range)
            }
            Phase::Fetching(_) => self.fetch_files(now, deadline),
            Phase::Complete(checkpoint) | Phase::Committed(checkpoint) => {
                Ok(ReceiverStep::Complete(checkpoint.clone()))
            }
        }
    }

    fn await_manifest(&mut self, now: Duration) {
        self.phase = Phase::AwaitingManifest;
        self.timer_start = now;
        self.retry_timeout = self.config.retry_timeout;
    }

    fn get_min_index(&self) -> LogIndex {
        self.store
            .get_current()
            .filter(|_| !self.is_current_superseded)
            .map_or(self.min_index, |current| self.min_index.max(current.get_manifest().index))
    }

    fn accept_manifest(&mut self, encoded: Bytes) -> Result<ReceiverStep> {
        self.phase = Phase::SourceUnavailable;
        let checkpoint = match self.store.pin_encoded_manifest(encoded) {
            Ok(checkpoint) if checkpoint.get_manifest().index >= self.get_min_index() => checkpoint,
            Ok(_) | Err(StorageError::Damaged(_)) => return Ok(ReceiverStep::Advanced),
            Err(error) => return Err(error),
        };
        let mut hashes = BTreeSet::new();
        let ranges = checkpoint.get_manifest().ranges.iter().enumerate();
        let remaining_ranges = ranges
            .filter(|(_, range)| {
                hashes.insert(range.file_hash) && !self.stored_hashes.contains(&range.file_hash)
            })
            .map(|(range_index, _)| range_index)
            .collect();
        self.stored_hashes.retain(|hash| hashes.contains(hash));
        self.target = Some(checkpoint.clone());
        self.phase = Phase::Fetching(Fetch {
            checkpoint,
            remaining_ranges,
            downloads: BTreeMap::new(),
            unrequested_chunks: BTreeSet::new(),
            requested_chunks: BTreeSet::new(),
            window_chunks: self.config.window_chunks,
        });
        // Files that only an earlier manifest needed would add up over many attempts.
        self.store.collect_garbage()?;
        Ok(ReceiverStep::Advanced)
    }

    fn store_files(
        &mut self,
        run_parallel: RunParallel,
        consume_range: Option<RangeConsumer<'_>>,
    ) -> Result<ReceiverStep> {
        let Phase::Fetching(fetch) = &mut self.phase else { unreachable!("files are fetched in one phase") };
        let store_if_intact = |hash: u128, Download { range_index, contents, .. }: &Download| {
            if compute_hash(contents) != hash {
                return Ok(false);
            }
            self.store.write_file(hash, contents)?;
            if let Some(consume_range) = consume_range
                && let Ok(entries) = fetch.checkpoint.decode_range(*range_index, contents)
            {
                consume_range(*range_index, entries);
            }
            Ok(true)
        };
        let downloads = Vec::from_iter(fetch.list_complete_downloads());
        let results: Vec<(u128, usize, Result<bool>)> =
            map_in_parallel(run_parallel, &downloads, |&(&hash, download)| {
                (hash, download.range_index, store_if_intact(hash, download))
            });
        let (mut step, mut errors) = (ReceiverStep::Advanced, Vec::new());
        for (hash, range_index, result) in results {
            match result {
                Ok(true) => {
                    fetch.downloads.remove(&hash);
                    self.stored_hashes.insert(hash);
                }
                Ok(false) if matches!(step, ReceiverStep::Advanced) => {
                    fetch.downloads.remove(&hash);
                    fetch.remaining_ranges.push_back(range_index);
                    let checkpoint_id = fetch.checkpoint.get_id();
                    step = ReceiverStep::Send(TransferRequest::Scrub { checkpoint_id, range_index });
                }
                // A step sends one request, so a later step reports this file.
                Ok(false) => {}
                Err(error) => errors.push(error),
            }
        }
        // A full disk is retried, and must not hide a fatal error.
        errors.into_iter().min_by_key(StorageError::is_disk_full).map_or(Ok(step), Err)
    }

    fn fetch_files(&mut self, now: Duration, deadline: Duration) -> Result<ReceiverStep> {
        let Phase::Fetching(fetch) = &mut self.phase else { unreachable!("files are fetched in one phase") };
        let checkpoint_id = fetch.checkpoint.get_id();
        if fetch.can_request() {
            if let Some((range_index, offset)) = fetch.unrequested_chunks.pop_first() {
                if fetch.requested_chunks.is_empty() {
                    self.timer_start = now;
                }
                fetch.requested_chunks.insert((range_index, offset));
                let length = self.config.chunk_bytes;
                return Ok(ReceiverStep::Send(TransferRequest::Chunk {
                    checkpoint_id,
                    range_index,
                    offset,
                    length,
                }));
            }
            if let Some(&range_index) = fetch.remaining_ranges.front() {
                let range = &fetch.checkpoint.get_manifest().ranges[range_index];
                match self.store.scrub_range(range) {
                    Ok(()) => drop(self.stored_hashes.insert(range.file_hash)),
                    Err(StorageError::Damaged(_)) => fetch.begin_download(self.config, range_index),
                    Err(error) => return Err(error),
                }
                fetch.remaining_ranges.pop_front();
                // The source's silence during local work says nothing about the source.
                if fetch.requested_chunks.is_empty() {
                    self.last_response = now;
                }
                return Ok(ReceiverStep::Advanced);
            }
        }
        if fetch.downloads.is_empty() {
            let checkpoint = fetch.checkpoint.clone();
            self.phase = Phase::Complete(checkpoint.clone());
            return Ok(ReceiverStep::Complete(checkpoint));
        }
        if now < deadline {
            return Ok(ReceiverStep::Waiting { deadline });
        }
        // The responses may be merely slow. They are still accepted, and only one request is repeated.
        fetch.unrequested_chunks.append(&mut fetch.requested_chunks);
        fetch.window_chunks = 1;
        self.retry_timeout = (self.retry_timeout * 2).min(self.config.retry_timeout * MAX_TIMEOUT_FACTOR);
        Ok(ReceiverStep::Advanced)
    }

    /// Makes the complete checkpoint durable and current, removes obsolete files, and returns it.
    ///
    /// `None` means that the transfer is not complete, that a file has vanished, or that the store has a
    /// newer checkpoint: continue to step. After `None` or [`StorageError::DiskFull`] the current
    /// checkpoint is unchanged. Any other error is fatal.
    pub fn commit(&mut self) -> Result<Option<Checkpoint>> {
        let checkpoint = match &self.phase {
            Phase::Complete(checkpoint) => checkpoint.clone(),
            Phase::Committed(checkpoint) => return Ok(Some(checkpoint.clone())),
            _ => return Ok(None),
        };
        // The log may already be compacted through the current checkpoint, so the index must not decrease.
        let index = checkpoint.get_manifest().index;
        match self.store.commit(&checkpoint, |current| {
            self.is_current_superseded || current.is_none_or(|current| current.get_manifest().index <= index)
        }) {
            Ok(true) => {
                self.phase = Phase::Committed(checkpoint.clone());
                self.store.collect_garbage()?;
                Ok(Some(checkpoint))
            }
            Ok(false) | Err(StorageError::Damaged(_)) => {
                self.stored_hashes.clear();
                self.phase = Phase::RequestingManifest;
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

impl Fetch {
    fn list_complete_downloads(&self) -> impl Iterator<Item = (&u128, &Download)> {
        self.downloads.iter().filter(|(_, download)| download.missing_bytes == 0)
    }

    fn can_request(&self) -> bool {
        self.requested_chunks.len() < self.window_chunks
            && !(self.unrequested_chunks.is_empty() && self.remaining_ranges.is_empty())
            && self.list_complete_downloads().count() < MAX_UNWRITTEN_FILE_COUNT
    }

    fn begin_download(&mut self, config: ReceiverConfig, range_index: usize) {
        let range = &self.checkpoint.get_manifest().ranges[range_index];
        let offsets = (0..range.file_bytes).step_by(config.chunk_bytes as usize);
        self.unrequested_chunks.extend(offsets.map(|offset| (range_index, offset)));
        let missing_bytes = range.file_bytes as usize;
        self.downloads.insert(
            range.file_hash,
            Download { range_index, contents: vec![0; missing_bytes], missing_bytes },
        );
    }

    fn store_chunk(&mut self, config: ReceiverConfig, file_hash: u128, offset: u64, data: &[u8]) {
        let Some(download) = self.downloads.get_mut(&file_hash) else { return };
        let Some(rest) = download.contents.get_mut(offset as usize..) else { return };
        let chunk = (download.range_index, offset);
        if data.len() == rest.len().min(config.chunk_bytes as usize)
            && (self.requested_chunks.remove(&chunk) || self.unrequested_chunks.remove(&chunk))
        {
            rest[..data.len()].copy_from_slice(data);
            download.missing_bytes -= data.len();
            self.window_chunks = config.window_chunks.min(self.window_chunks + 1);
        }
    }
}
