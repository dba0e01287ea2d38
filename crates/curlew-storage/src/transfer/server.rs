//! Serves checkpoints, and pins each one while a receiver is fetching it.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::LogIndex;

use super::{MAX_CHUNK_BYTES, TransferRequest, TransferResponse};
use crate::checkpoint::{Checkpoint, CheckpointStore, RangeInfo};
use crate::error::{Damage, Result, StorageError};

/// One more pinned checkpoint releases the least recently requested one.
const MAX_PINNED_CHECKPOINTS: usize = 8;

/// Answers the requests of any number of receivers.
pub struct TransferServer {
    store: CheckpointStore,
    pin_timeout: Duration,
    /// Each checkpoint in transfer, by id, with the time of its last request.
    pins: BTreeMap<u128, (Checkpoint, Duration)>,
    damage: Option<Damage>,
}

impl TransferServer {
    /// Creates a server that keeps a checkpoint's files for `pin_timeout` after the last request for them.
    pub fn new(store: &CheckpointStore, pin_timeout: Duration) -> Self {
        Self { store: store.clone(), pin_timeout, pins: BTreeMap::new(), damage: None }
    }

    /// Answers `request`. It reads at most one file. Damage is no error: see [`TransferServer::take_damage`].
    pub fn handle_request(&mut self, now: Duration, request: &TransferRequest) -> Result<TransferResponse> {
        match *request {
            TransferRequest::Manifest { min_index } => {
                let current = self.store.get_current();
                let Some(checkpoint) = current.filter(|current| current.get_manifest().index >= min_index)
                else {
                    return Ok(TransferResponse::NoCheckpoint);
                };
                if self.record_damage(self.store.check_files_exist(&checkpoint))?.is_none() {
                    return Ok(TransferResponse::NoCheckpoint);
                }
                self.renew_pin(now, &checkpoint);
                Ok(TransferResponse::Manifest(checkpoint.get_encoded_manifest()))
            }
            TransferRequest::Chunk { checkpoint_id, range_index, offset, length } => {
                self.serve_range(now, checkpoint_id, range_index, |store, range| {
                    let offset = offset.min(range.file_bytes);
                    let max_bytes = length.min(MAX_CHUNK_BYTES).into();
                    let data = store.read_chunk(range, offset, max_bytes).or_else(|error| {
                        // This removes a truncated file, so that the next checkpoint does not share it.
                        store.scrub_range(range).and(Err(error))
                    })?;
                    Ok(TransferResponse::Chunk { file_hash: range.file_hash, offset, data: data.into() })
                })
            }
            TransferRequest::Scrub { checkpoint_id, range_index } => {
                self.serve_range(now, checkpoint_id, range_index, |store, range| {
                    store.scrub_range(range).map(|()| TransferResponse::Scrubbed)
                })
            }
        }
    }

    /// Returns damage that a request revealed in this node's own files. A new checkpoint repairs it.
    pub fn take_damage(&mut self) -> Option<Damage> {
        self.damage.take()
    }

    /// Releases the checkpoints whose pins have timed out, and removes their files. Call it periodically.
    pub fn expire_pins(&mut self, now: Duration) -> Result<()> {
        let pin_count = self.pins.len();
        self.pins.retain(|_, (_, last_request)| now.saturating_sub(*last_request) < self.pin_timeout);
        if self.pins.len() < pin_count { self.store.collect_garbage() } else { Ok(()) }
    }

    /// Returns the lowest index of a checkpoint in transfer. Its receiver needs the log after that index.
    pub fn get_lowest_pinned_index(&self) -> Option<LogIndex> {
        self.pins.values().map(|(checkpoint, _)| checkpoint.get_manifest().index).min()
    }

    fn serve_range(
        &mut self,
        now: Duration,
        checkpoint_id: u128,
        range_index: usize,
        respond: impl FnOnce(&CheckpointStore, &RangeInfo) -> Result<TransferResponse>,
    ) -> Result<TransferResponse> {
        // A restarted server has no pins, but may still have the checkpoint.
        let pinned = self.pins.get(&checkpoint_id).map(|(checkpoint, _)| checkpoint.clone());
        let checkpoint =
            pinned.or_else(|| self.store.get_current().filter(|current| current.get_id() == checkpoint_id));
        if let Some(checkpoint) = checkpoint
            && let Some(range) = checkpoint.get_manifest().ranges.get(range_index)
            && let Some(response) = self.record_damage(respond(&self.store, range))?
        {
            self.renew_pin(now, &checkpoint);
            return Ok(response);
        }
        Ok(TransferResponse::CheckpointLost { checkpoint_id })
    }

    fn renew_pin(&mut self, now: Duration, checkpoint: &Checkpoint) {
        self.pins.insert(checkpoint.get_id(), (checkpoint.clone(), now));
        if self.pins.len() > MAX_PINNED_CHECKPOINTS
            && let Some((&oldest_id, _)) = self.pins.iter().min_by_key(|(_, (_, last_request))| *last_request)
        {
            self.pins.remove(&oldest_id);
        }
    }

    /// Turns damage into `None`, and keeps it for [`TransferServer::take_damage`].
    fn record_damage<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(StorageError::Damaged(damage)) => {
                self.damage = Some(damage);
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}
