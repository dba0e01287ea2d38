//! The marker file, which says what the log must contain, so that a loss is not taken for a torn tail.
//!
//! It has four sector-sized slots, updated in place so that compaction works on a full disk. Two hold
//! copies of the [`Anchor`]. The other two alternately hold a recent sync count, and are never waited for.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::directory::{Directory, File};
use crate::disk::FileIdentity;
use crate::envelope::Enveloped;
use crate::error::{Result, StorageError};
use crate::file_name::FileName;

const SLOT_BYTES: usize = 512;
const ANCHOR_SLOTS: [usize; 2] = [0, 1];
const SYNC_COUNT_SLOTS: [usize; 2] = [2, 3];
const MARKER_BYTES: usize = 4 * SLOT_BYTES;

/// The segments that make up the log. All of `first_segment..=last_segment` exist durably.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Anchor {
    /// Seeds every checksum, so that the files of another log never validate.
    pub log_id: u64,
    /// The identity of the marker file when this node created or adopted it.
    pub identity: FileIdentity,
    pub first_segment: u64,
    pub last_segment: u64,
}

impl Enveloped for Anchor {
    const MAGIC: [u8; 8] = *b"CURLEWMK";
}

pub(super) struct Marker {
    pub file: File,
    log_id: u64,
}

impl Marker {
    /// Creates the marker of a log without segments.
    pub fn create(directory: &Directory) -> Result<()> {
        directory.create_file(FileName::Marker, |file| {
            let identity = file.get_identity()?;
            let log_id = xxh3_64_with_seed(&identity.inode.to_le_bytes(), identity.birth_time_ns);
            let anchor = Anchor { log_id, identity, first_segment: 1, last_segment: 0 }.encode();
            let mut bytes = [0; MARKER_BYTES];
            for slot in ANCHOR_SLOTS {
                bytes[slot * SLOT_BYTES..][..anchor.len()].copy_from_slice(&anchor);
            }
            file.write_at(0, &bytes)
        })?;
        directory.sync()
    }

    /// Returns the marker, its anchor and the highest sync count that it notes.
    pub fn open(directory: &Directory) -> Result<(Self, Anchor, u64)> {
        let file = directory.open_file(FileName::Marker)?;
        let bytes = file.read_all()?;
        let get_slot = |slot: usize| bytes.get(slot * SLOT_BYTES..).unwrap_or_default();
        let anchor = match Anchor::decode(file.name, get_slot(ANCHOR_SLOTS[0])) {
            Err(StorageError::Damaged(_)) => Anchor::decode(file.name, get_slot(ANCHOR_SLOTS[1])),
            result => result,
        }?;
        if bytes.len() < MARKER_BYTES {
            return Err(StorageError::damaged(file.name, "the file is truncated"));
        }
        let marker = Self { file, log_id: anchor.log_id };
        let noted_counts = SYNC_COUNT_SLOTS.into_iter().filter_map(|slot| {
            let count = u64::from_le_bytes(*get_slot(slot).first_chunk()?);
            get_slot(slot).starts_with(marker.encode_sync_count(count).as_flattened()).then_some(count)
        });
        let sync_count = noted_counts.max().unwrap_or(0);
        Ok((marker, anchor, sync_count))
    }

    /// Replaces the anchor durably. The copies are synced one by one, so a crash tears at most one.
    pub fn write_anchor(&self, anchor: &Anchor) -> Result<()> {
        let bytes = anchor.encode();
        ANCHOR_SLOTS.into_iter().try_for_each(|slot| {
            self.file.write_at((slot * SLOT_BYTES) as u64, &bytes)?;
            self.file.sync()
        })
    }

    /// Notes that the log is durable up to the end of frame `sync_count`, without a sync.
    pub fn note_sync_count(&self, sync_count: u64) -> Result<()> {
        let slot = SYNC_COUNT_SLOTS[(sync_count % 2) as usize];
        self.file.write_at((slot * SLOT_BYTES) as u64, self.encode_sync_count(sync_count).as_flattened())
    }

    fn encode_sync_count(&self, sync_count: u64) -> [[u8; 8]; 2] {
        let count = sync_count.to_le_bytes();
        [count, xxh3_64_with_seed(&count, self.log_id).to_le_bytes()]
    }
}
