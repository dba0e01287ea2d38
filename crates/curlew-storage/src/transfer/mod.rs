//! Copies a checkpoint between nodes. The receiver pulls, so any node can serve, and a transfer resumes.
//!
//! Every request is idempotent. Messages may be lost, duplicated or reordered.

mod receiver;
mod server;

use bytes::Bytes;
use curlew_types::LogIndex;
use serde::{Deserialize, Serialize};

pub use self::receiver::{RangeConsumer, ReceiverConfig, ReceiverStep, TransferProgress, TransferReceiver};
pub use self::server::TransferServer;

/// The size of one chunk.
const MAX_CHUNK_BYTES: u32 = 4 << 20;

/// A message from a [`TransferReceiver`] to a [`TransferServer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferRequest {
    /// Asks for the current manifest, and pins its files.
    Manifest {
        /// The lowest log index that is of use to the receiver.
        min_index: LogIndex,
    },
    /// Asks for a part of a file, and renews the pin.
    Chunk {
        /// The hash of the manifest.
        checkpoint_id: u128,
        /// The position of the file's range in the manifest.
        range_index: usize,
        /// The offset in the file.
        offset: u64,
        /// The number of bytes.
        length: u32,
    },
    /// Reports that a file did not match its hash, so that the server checks its copy.
    Scrub {
        /// The hash of the manifest.
        checkpoint_id: u128,
        /// The position of the file's range in the manifest.
        range_index: usize,
    },
}

/// A message from a [`TransferServer`] to a [`TransferReceiver`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferResponse {
    /// The contents of the manifest file.
    Manifest(Bytes),
    /// The server has no complete checkpoint at or above the requested index.
    NoCheckpoint,
    /// A part of a file.
    Chunk {
        /// The hash of the whole file.
        file_hash: u128,
        /// The offset in the file.
        offset: u64,
        /// The bytes.
        data: Bytes,
    },
    /// The server's copy of the file is undamaged.
    Scrubbed,
    /// The server can no longer serve this checkpoint, so the receiver needs another manifest.
    CheckpointLost {
        /// The hash of the manifest.
        checkpoint_id: u128,
    },
}
