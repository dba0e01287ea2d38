//! The layout of a log segment: a header, then one frame for each sync, then zeros.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::batch::{LogPosition, WalBatch};
use crate::directory::{Directory, File};
use crate::envelope::Enveloped;
use crate::error::Result;
use crate::file_name::FileName;

/// The file's identity is outside the header's checksum, because adoption overwrites it in place. A torn
/// overwrite leaves a segment that still counts as a copy.
const IDENTITY_OFFSET: usize = 64;
pub(super) const FIRST_FRAME_OFFSET: usize = 80;
const FRAME_HEADER_BYTES: usize = 32;
const FRAME_ALIGNMENT_BYTES: usize = 8;

static ZEROS: [u8; 256 << 10] = [0; 256 << 10];
/// Zeroing syncs after this many bytes, so that a sync of the log never queues behind more.
const ZEROING_SYNC_INTERVAL_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SegmentHeader {
    pub log_id: u64,
    pub number: u64,
    /// The pre-zeroed size. A frame that does not fit into an empty segment extends the file.
    pub size_bytes: u64,
}

impl Enveloped for SegmentHeader {
    const MAGIC: [u8; 8] = *b"CURLEWSG";
}

/// The log's state before a segment's first frame, which makes the earlier segments removable.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SegmentStart {
    pub last: LogPosition,
    pub state: Option<Bytes>,
}

/// A frame whose header is valid at its offset.
pub(super) struct Frame<'a> {
    pub offset: usize,
    pub end_offset: usize,
    pub sync_count: u64,
    /// `None` if the payload is incomplete or its checksum does not match.
    payload: Option<&'a [u8]>,
}

impl Frame<'_> {
    pub fn decode(&self) -> Option<(Option<SegmentStart>, Vec<WalBatch>)> {
        postcard::from_bytes(self.payload?).ok()
    }
}

impl SegmentHeader {
    /// Creates the pre-zeroed segment durably.
    pub fn create_segment(&self, directory: &Directory) -> Result<()> {
        directory.create_file(FileName::Segment(self.number), |file| {
            for offset in (0..self.size_bytes).step_by(ZEROS.len()) {
                if offset > 0 && offset % ZEROING_SYNC_INTERVAL_BYTES == 0 {
                    file.sync()?;
                }
                file.write_tail(offset, &ZEROS[..ZEROS.len().min((self.size_bytes - offset) as usize)])?;
            }
            file.write_at(0, &self.encode())?;
            write_identity(file)
        })?;
        directory.sync()
    }

    /// Fills in the header and the padding of a `frame` from [`encode_frame`], to be written at `offset`.
    pub fn seal_frame(&self, offset: usize, sync_count: u64, frame: &mut Vec<u8>) {
        let (header, payload) = frame.split_at_mut(FRAME_HEADER_BYTES);
        let fields = [payload.len() as u64, sync_count, xxh3_64(payload)];
        let words = [fields[0], fields[1], fields[2], self.compute_frame_checksum(offset, fields)];
        header.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        frame.resize(frame.len().next_multiple_of(FRAME_ALIGNMENT_BYTES), 0);
    }

    /// Covers the log, the segment and the offset, so a stale or misplaced frame never validates.
    fn compute_frame_checksum(&self, offset: usize, fields: [u64; 3]) -> u64 {
        let words = [self.number, offset as u64, fields[0], fields[1], fields[2]];
        xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), self.log_id)
    }

    /// Returns every frame with a valid header in the segment's `bytes`, including those after a gap.
    pub fn scan_frames<'a>(&self, bytes: &'a [u8]) -> impl Iterator<Item = Frame<'a>> {
        let mut next_offset = FIRST_FRAME_OFFSET;
        std::iter::from_fn(move || {
            let mut offsets = (next_offset..bytes.len()).step_by(FRAME_ALIGNMENT_BYTES);
            let frame = offsets.find_map(|offset| self.read_frame(&bytes[offset..], offset))?;
            next_offset = frame.end_offset;
            Some(frame)
        })
    }

    /// Returns the frame at the start of `bytes`, which were read at `offset`, if its header is valid.
    pub fn read_frame<'a>(&self, bytes: &'a [u8], offset: usize) -> Option<Frame<'a>> {
        let (header, rest) = bytes.split_first_chunk::<FRAME_HEADER_BYTES>()?;
        let [length, sync_count, payload_checksum, checksum] =
            std::array::from_fn(|index| u64::from_le_bytes(header.as_chunks().0[index]));
        if length == 0
            || checksum != self.compute_frame_checksum(offset, [length, sync_count, payload_checksum])
        {
            return None;
        }
        let length = usize::try_from(length).ok()?;
        let end_offset = length
            .checked_add(offset + FRAME_HEADER_BYTES)?
            .checked_next_multiple_of(FRAME_ALIGNMENT_BYTES)?;
        let payload = rest.get(..length).filter(|payload| xxh3_64(payload) == payload_checksum);
        Some(Frame { offset, end_offset, sync_count, payload })
    }
}

/// Replaces the contents of `frame` with room for a frame header, followed by the payload.
pub(super) fn encode_frame(start: Option<&SegmentStart>, batches: &[WalBatch], frame: &mut Vec<u8>) {
    frame.clear();
    frame.resize(FRAME_HEADER_BYTES, 0);
    postcard::to_io(&(start, batches), frame).expect("writing to a vector cannot fail");
}

fn encode_identity(file: &File) -> Result<[[u8; 8]; 2]> {
    let identity = file.get_identity()?;
    Ok([identity.inode, identity.birth_time_ns].map(u64::to_le_bytes))
}

pub(super) fn write_identity(file: &File) -> Result<()> {
    file.write_at(IDENTITY_OFFSET as u64, encode_identity(file)?.as_flattened())
}

/// Returns whether `file`, whose contents are `bytes`, is a copy of the segment that was written.
pub(super) fn is_copy(file: &File, bytes: &[u8]) -> Result<bool> {
    Ok(bytes.get(IDENTITY_OFFSET..FIRST_FRAME_OFFSET) != Some(encode_identity(file)?.as_flattened()))
}

pub(super) struct ActiveSegment {
    pub file: File,
    pub header: SegmentHeader,
    pub next_offset: usize,
    /// A failed write left part of a frame at `next_offset`. The retry, which is at least as long, must
    /// overwrite it: otherwise two segments could hold a frame with the same number.
    pub has_partial_frame: bool,
}
