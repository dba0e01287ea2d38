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
        Self::create_file(directory, 0, |identity| {
            let log_id = xxh3_64_with_seed(&identity.inode.to_le_bytes(), identity.birth_time_ns);
            Anchor { log_id, identity, first_segment: 1, last_segment: 0 }
        })
        .map(drop)
    }

    /// Moves the marker to a file with a new identity. A copy of the earlier marker that is later written over
    /// that file names the earlier identity, and so opens as a copy.
    pub fn renew(directory: &Directory, anchor: Anchor, sync_count: u64) -> Result<(Self, Anchor)> {
        Self::create_file(directory, sync_count, |identity| Anchor { identity, ..anchor })
    }

    fn create_file(
        directory: &Directory,
        sync_count: u64,
        build_anchor: impl FnOnce(FileIdentity) -> Anchor,
    ) -> Result<(Self, Anchor)> {
        let mut created_anchor = None;
        let file = directory.create_file(FileName::Marker, |file| {
            let anchor = *created_anchor.insert(build_anchor(file.get_identity()?));
            let (encoded_anchor, count) = (anchor.encode(), encode_sync_count(anchor.log_id, sync_count));
            let mut bytes = [0; MARKER_BYTES];
            let mut fill_slot =
                |slot: usize, data: &[u8]| bytes[slot * SLOT_BYTES..][..data.len()].copy_from_slice(data);
            ANCHOR_SLOTS.into_iter().for_each(|slot| fill_slot(slot, &encoded_anchor));
            if sync_count > 0 {
                fill_slot(get_sync_count_slot(sync_count), count.as_flattened());
            }
            file.write_at(0, &bytes)
        })?;
        directory.sync()?;
        let anchor = created_anchor.expect("the file was written");
        Ok((Self { file, log_id: anchor.log_id }, anchor))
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
            get_slot(slot)
                .starts_with(encode_sync_count(anchor.log_id, count).as_flattened())
                .then_some(count)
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
        let offset = get_sync_count_slot(sync_count) * SLOT_BYTES;
        self.file.write_at(offset as u64, encode_sync_count(self.log_id, sync_count).as_flattened())
    }
}

fn get_sync_count_slot(sync_count: u64) -> usize {
    SYNC_COUNT_SLOTS[(sync_count % 2) as usize]
}

fn encode_sync_count(log_id: u64, sync_count: u64) -> [[u8; 8]; 2] {
    let count = sync_count.to_le_bytes();
    [count, xxh3_64_with_seed(&count, log_id).to_le_bytes()]
}
