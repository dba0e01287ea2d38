//! The files of a data directory. An input holds their payloads, and the oracles add the headers and
//! checksums of `docs/internals/storage-format.md`, so that mutations reach the parsers.

use bytes::Bytes;
use curlew_storage::{
    CheckpointStore, Disk, LogEntry, LogPosition, Manifest, MemoryDisk, RangeInfo, StorageError, Wal,
    WalBatch, WalConfig, WalContents, WalRecovery,
};
use curlew_types::{LogIndex, Term};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const FORMAT_VERSION: u32 = 1;
const LOG_ID: u64 = 7;
const WAL_CONFIG: WalConfig = WalConfig { initial_segment_bytes: 256, max_segment_bytes: 1024 };

#[derive(Serialize, Deserialize)]
struct Envelope {
    version: u32,
    payload: Bytes,
}

impl Envelope {
    fn new(value: &impl Serialize) -> Self {
        Self { version: FORMAT_VERSION, payload: encode_postcard(value) }
    }

    fn encode(&self, magic: &[u8; 8]) -> Vec<u8> {
        let length = (self.payload.len() as u32).to_le_bytes();
        let mut bytes = [&magic[..], &self.version.to_le_bytes(), &length, &self.payload].concat();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }
}

fn encode_postcard(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).unwrap().into()
}

fn write_file(disk: &MemoryDisk, name: &str, bytes: &[u8]) {
    disk.create_file(name).unwrap().write_at(0, bytes).unwrap();
}

fn read_files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let read_file = |(name, size_bytes): (String, u64)| {
        let mut bytes = vec![0; size_bytes as usize];
        disk.open_file(&name).unwrap().read_at(0, &mut bytes).unwrap();
        (name, bytes)
    };
    disk.get_file_sizes().into_iter().map(read_file).collect()
}

#[derive(Serialize, Deserialize)]
struct LogInput {
    anchor: Envelope,
    noted_sync_count: u64,
    segments: Vec<SegmentInput>,
}

#[derive(Serialize, Deserialize)]
struct SegmentInput {
    header: Envelope,
    frames: Vec<FrameInput>,
}

#[derive(Serialize, Deserialize)]
struct FrameInput {
    sync_count: u64,
    /// What the header's length has in excess of the payload's.
    excess_bytes: u64,
    payload: Bytes,
}

fn write_log(input: &LogInput) -> MemoryDisk {
    let disk = MemoryDisk::new(1);
    let mut marker = input.anchor.encode(b"CURLEWMK");
    marker.resize(512, 0);
    marker.extend_from_within(..);
    let count = input.noted_sync_count.to_le_bytes();
    marker.extend([count, xxh3_64_with_seed(&count, LOG_ID).to_le_bytes()].as_flattened());
    marker.resize(2048, 0);
    write_file(&disk, "wal-marker", &marker);
    for (number, segment) in (1..).zip(&input.segments) {
        let mut bytes = segment.header.encode(b"CURLEWSG");
        bytes.resize(80, 0);
        for FrameInput { sync_count, excess_bytes, payload } in &segment.frames {
            let length = excess_bytes.wrapping_add(payload.len() as u64);
            let words =
                [number, bytes.len() as u64, length, *sync_count, xxh3_64(payload)].map(u64::to_le_bytes);
            bytes.extend(words[2..].as_flattened());
            bytes.extend(xxh3_64_with_seed(words.as_flattened(), LOG_ID).to_le_bytes());
            bytes.extend(payload);
            bytes.resize(bytes.len().next_multiple_of(8), 0);
        }
        bytes.resize(bytes.len().max(256), 0);
        write_file(&disk, &format!("wal-{number:016x}"), &bytes);
    }
    disk
}

fn get_contents(recovery: Result<WalRecovery, StorageError>) -> Option<(Wal, WalContents)> {
    match recovery {
        Ok(WalRecovery::Intact(wal, contents) | WalRecovery::Copied(wal, contents)) => Some((wal, contents)),
        _ => None,
    }
}

/// Checks that a refused or damaged log is left as it was, and that a recovered one has consecutive
/// entries and keeps them through another write and another recovery.
pub(crate) fn check_wal(bytes: &[u8]) -> bool {
    let Ok(input) = postcard::from_bytes::<LogInput>(bytes) else { return false };
    let disk = write_log(&input);
    let files = read_files(&disk);
    let recovery = Wal::open(disk.to_shared(), WAL_CONFIG);
    if input.anchor.version != FORMAT_VERSION && input.anchor.payload.len() < 400 {
        assert!(
            matches!(recovery, Err(StorageError::UnknownVersion { version, .. }) if version == input.anchor.version)
        );
    }
    if matches!(recovery, Err(_) | Ok(WalRecovery::Damaged { .. })) {
        assert_eq!(read_files(&disk), files);
    }
    let Some((mut wal, mut contents)) = get_contents(recovery) else { return false };
    let offsets = contents.entries.iter().map(|entry| entry.index.0 - contents.base.index.0);
    assert!(offsets.eq(1..=contents.entries.len() as u64));
    let mut reader = wal.create_reader();
    for entry in contents.entries.iter().filter(|entry| entry.index.0 < u64::MAX) {
        assert!(reader.read_entries(entry.index, 0).unwrap().first().is_none_or(|read| read == entry));
    }
    if contents.sync_count < u64::MAX {
        contents.state = Some("next".into());
        wal.append(&WalBatch { state: contents.state.clone(), ..WalBatch::default() });
        contents.sync_count = wal.sync().unwrap();
    }
    drop(wal);
    assert_eq!(get_contents(Wal::open(disk.to_shared(), WAL_CONFIG)).unwrap().1, contents);
    true
}

pub(crate) fn create_wal_seeds() -> Vec<Vec<u8>> {
    let create_position = |index| LogPosition { index: LogIndex(index), term: Term(index.min(1)) };
    let create_frame = |index: u64, starts_segment: bool| {
        let entry = LogEntry { index: LogIndex(index), term: Term(1), kind: 0, data: "data".into() };
        let start = starts_segment.then(|| (create_position(index - 1), None::<Bytes>));
        let batch =
            WalBatch { reset: None, entries: vec![entry], state: (index == 3).then(|| "state".into()) };
        FrameInput { sync_count: index, excess_bytes: 0, payload: encode_postcard(&(start, vec![batch])) }
    };
    let create_segment =
        |number: u64, frames| SegmentInput { header: Envelope::new(&(LOG_ID, number, 256_u64)), frames };
    let segments = vec![
        create_segment(1, vec![create_frame(1, true), create_frame(2, false)]),
        create_segment(2, vec![create_frame(3, true), create_frame(4, false)]),
    ];
    let anchor = Envelope::new(&(LOG_ID, (0_u64, 0_u64), 1_u64, 2_u64));
    vec![encode_postcard(&LogInput { anchor, noted_sync_count: 2, segments }).to_vec()]
}

#[derive(Serialize, Deserialize)]
struct CheckpointInput {
    manifest: Envelope,
    /// The header and the LZ4 block of each range's file.
    files: Vec<(Envelope, Bytes)>,
}

/// Checks that a checkpoint is read as its manifest was written, and that its keys ascend across ranges.
pub(crate) fn check_checkpoint(bytes: &[u8]) -> bool {
    let Ok(CheckpointInput { manifest: mut envelope, files }) = postcard::from_bytes(bytes) else {
        return false;
    };
    let disk = MemoryDisk::new(1);
    let mut expected = postcard::from_bytes::<Manifest>(&envelope.payload).ok();
    if let Some(manifest) = &mut expected {
        for (range, (header, block)) in manifest.ranges.iter_mut().zip(&files) {
            let file = [&header.encode(b"CURLEWCR"), &block[..]].concat();
            range.file_hash = u128::from_be_bytes(blake3::hash(&file).as_bytes().as_chunks().0[0]);
            range.file_bytes = file.len() as u64;
            write_file(&disk, &format!("checkpoint-{:032x}", range.file_hash), &file);
        }
        envelope.payload = encode_postcard(manifest);
    }
    write_file(&disk, "checkpoint-manifest", &envelope.encode(b"CURLEWCM"));
    let files = read_files(&disk);
    let recovery = CheckpointStore::new(disk.to_shared()).recover();
    assert_eq!(
        matches!(recovery, Err(StorageError::UnknownVersion { .. })),
        envelope.version != FORMAT_VERSION
    );
    assert_eq!(read_files(&disk), files);
    let Ok(Some(checkpoint)) = recovery else { return false };
    assert_eq!(Some(checkpoint.get_manifest()), expected.as_ref());

    let mut keys = Vec::new();
    for (range_index, range) in checkpoint.get_manifest().ranges.iter().enumerate() {
        // LZ4 expands a block by at most this ratio.
        let Ok(entries) = crate::bound_allocation(bytes, 256, || checkpoint.load_range(range_index)) else {
            return false;
        };
        keys.extend(entries.iter().map(|(key, _)| (range.tree, key.to_vec())));
    }
    assert!(keys.is_sorted_by(|left, right| left < right));
    true
}

pub(crate) fn create_checkpoint_seeds() -> Vec<Vec<u8>> {
    let create_range = |(tree, start_key, entries): (u32, &'static str, &str)| {
        let range =
            RangeInfo { tree, start_key: start_key.into(), file_hash: 0, file_bytes: 1, entries_hash: 0 };
        let mut block = vec![0; lz4_flex::block::get_maximum_output_size(entries.len())];
        let block_bytes = lz4_flex::block::compress_into(entries.as_bytes(), &mut block).unwrap();
        (range, (Envelope::new(&entries.len()), Bytes::copy_from_slice(&block[..block_bytes])))
    };
    let ranges =
        [(0, "", "\x01\x01a1\x01\x18b222222222222222222222222"), (0, "c", "\x01\0d"), (3, "", "\0\x015")];
    let (ranges, files) = ranges.into_iter().map(create_range).unzip();
    let manifest = Envelope::new(&Manifest { index: LogIndex(9), metadata: "metadata".into(), ranges });
    vec![encode_postcard(&CheckpointInput { manifest, files }).to_vec()]
}
