//! Durable storage for one node: the write-ahead log and checkpoints, over an abstract [`Disk`].
//!
//! `docs/internals/storage-format.md` describes the files.

mod checkpoint;
mod directory;
mod disk;
mod envelope;
mod error;
mod file_name;
#[cfg(feature = "memory-disk")]
mod memory_disk;
mod superseded;
mod transfer;
mod wal;

pub use checkpoint::{
    Checkpoint, CheckpointConfig, CheckpointSource, CheckpointStore, CheckpointWriter, KeyBounds, Manifest,
    RangeEntries, RangeInfo, WriterStep,
};
pub use disk::{Disk, DiskFile, FileIdentity};
pub use error::{Damage, StorageError};
pub use file_name::{NODE_FILE_PREFIX, check_directory};
#[cfg(feature = "memory-disk")]
pub use memory_disk::{DiskImage, MemoryDisk};
pub use transfer::{
    RangeConsumer, ReceiverConfig, ReceiverStep, TransferProgress, TransferReceiver, TransferRequest,
    TransferResponse, TransferServer,
};
pub use wal::{
    DataSummary, LoadLimit, LogEntry, LogPosition, SalvagedLog, SegmentSpan, Wal, WalBatch, WalConfig,
    WalContents, WalMaintenance, WalReader, WalRecovery, set_fork_mark,
};
