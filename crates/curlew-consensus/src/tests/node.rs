//! One simulated machine: its durable state, and the process that may be running on it.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use bytes::Bytes;
use curlew_storage::{DiskImage, LoadLimit, MemoryDisk, Wal, WalConfig};
use curlew_types::{ClusterVersion, NodeName};

use crate::membership::LogPosition;
use crate::{
    AppliedState, CommittedEntry, Config, Consensus, EntryPayload, LocalCheckpoint, StoredLog, Timeouts,
    WriteId,
};

pub const WAL_CONFIG: WalConfig = WalConfig { initial_segment_bytes: 8 << 10, max_segment_bytes: 32 << 10 };

/// The harness starts each proposal with its number.
pub fn read_seq_range(data: &Bytes) -> Option<(u64, u64)> {
    let seq = u64::from_le_bytes(*data.first_chunk()?);
    Some((seq, seq))
}

/// The replicated state: a hash of every applied entry.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub applied: AppliedState,
    pub hash: u64,
    pub last_seq: u64,
}

impl State {
    pub fn apply(&mut self, entry: &CommittedEntry) {
        self.applied.advance(entry);
        let mut hasher = DefaultHasher::new();
        (self.hash, entry.index, entry.term).hash(&mut hasher);
        match &entry.payload {
            EntryPayload::Data(data) => {
                assert_ne!(self.applied.get_epoch().0, 0, "data was committed before the first epoch");
                data.hash(&mut hasher);
                self.last_seq = read_seq_range(data).map_or(0, |(_, last)| last);
            }
            EntryPayload::Epoch(epoch) => assert_eq!(*epoch, self.applied.get_epoch()),
            EntryPayload::Empty => {}
        }
        self.hash = hasher.finish();
    }
}

#[derive(Clone, Debug, Default)]
pub enum Checkpoint {
    #[default]
    Absent,
    Intact(State),
    Damaged,
}

/// Everything durable on one machine at one moment.
#[derive(Clone)]
pub struct Image {
    disk: DiskImage,
    checkpoint: Checkpoint,
}

pub struct Node {
    pub name: NodeName,
    pub peers: BTreeMap<NodeName, String>,
    pub leader_priority: u32,
    pub has_foreign_settings: bool,
    pub timeouts: Timeouts,
    pub max_cluster_version: ClusterVersion,
    pub disk: MemoryDisk,
    pub checkpoint: Checkpoint,
    pub process: Option<Process>,
    /// Counts starts, so that events of an earlier process can be dropped.
    pub start_count: u64,
    pub sync_latency: Duration,
    pub apply_latency: Duration,
    pub can_keep_files: bool,
    pub kept_labels: Vec<String>,
    pub paused_until: Duration,
    /// The disk was rolled back in place, and no leader has caught the node up since.
    pub is_rolled_back: bool,
    /// The highest term and the newest log that it has ever had, and so may have promised to others.
    pub promised: (u64, LogPosition),
}

pub struct Process {
    pub consensus: Consensus,
    pub started_at: Duration,
    pub wal: Option<Wal>,
    pub state: State,
    pub unapplied: VecDeque<CommittedEntry>,
    pub unsynced_write: Option<WriteId>,
    pub is_sync_scheduled: bool,
    pub is_fetching: bool,
    pub has_kept_files: bool,
    /// The log was damaged at the start, and has not been kept.
    pub has_abandoned_files: bool,
    pub timer_at: Option<Duration>,
}

impl Consensus {
    /// Returns [`crate::Status::writable`] without the cost of a status.
    pub(super) fn get_writable(&self) -> Option<crate::Writable> {
        self.get_node().leadership.as_ref()?.get_writable(&self.get_node().group)
    }

    /// Returns the size of the log in memory.
    pub(super) fn get_retained_bytes(&self) -> u64 {
        self.count_log_bytes_after(curlew_types::LogIndex(
            self.get_node().group.get_log().get_evicted_index(),
        ))
    }
}

impl Node {
    pub fn new(name: NodeName, peers: BTreeMap<NodeName, String>, seed: u64) -> Self {
        Self {
            name,
            peers,
            disk: MemoryDisk::new(seed),
            checkpoint: Checkpoint::Absent,
            process: None,
            leader_priority: 0,
            has_foreign_settings: false,
            timeouts: Timeouts::default(),
            max_cluster_version: ClusterVersion::LATEST,
            start_count: 0,
            sync_latency: Duration::from_millis(1),
            apply_latency: Duration::from_micros(100),
            can_keep_files: true,
            kept_labels: Vec::new(),
            paused_until: Duration::ZERO,
            is_rolled_back: false,
            promised: Default::default(),
        }
    }

    pub fn start(&mut self, now: Duration, seed: u64) {
        self.disk.set_capacity_bytes(None);
        let (checkpoint, state) = match &self.checkpoint {
            Checkpoint::Absent => (LocalCheckpoint::Absent, State::default()),
            Checkpoint::Intact(state) => (LocalCheckpoint::Intact(state.applied.clone()), state.clone()),
            Checkpoint::Damaged => (LocalCheckpoint::Damaged, State::default()),
        };
        let limit = LoadLimit { checkpoint_index: state.applied.index, ..LoadLimit::NONE };
        let (wal, log) =
            StoredLog::split(Wal::open_with_limit(self.disk.to_shared(), WAL_CONFIG, limit).unwrap());
        let has_abandoned_files = matches!(log, StoredLog::Damaged { .. });
        let config = Config {
            name: self.name.clone(),
            peers: self.peers.clone(),
            seed,
            timeouts: self.timeouts,
            leader_priority: self.leader_priority,
            has_foreign_settings: self.has_foreign_settings,
            max_cluster_version: self.max_cluster_version,
            read_seq_range,
        };
        self.start_count += 1;
        self.paused_until = Duration::ZERO;
        let mut consensus = Consensus::new(config, log, checkpoint, Duration::ZERO).unwrap();
        consensus.record_applied_seq(state.last_seq);
        self.process = Some(Process {
            consensus,
            started_at: now,
            wal,
            state,
            unapplied: VecDeque::new(),
            unsynced_write: None,
            is_sync_scheduled: false,
            is_fetching: false,
            has_kept_files: false,
            has_abandoned_files,
            timer_at: None,
        });
    }

    /// Cuts the power.
    pub fn crash(&mut self) {
        self.process = None;
        self.disk.crash();
    }

    pub fn wipe(&mut self) {
        self.crash();
        self.disk.wipe();
        self.checkpoint = Checkpoint::Absent;
    }

    /// Truncates every file of the log, or flips bits in them.
    pub fn damage_log(&mut self, is_truncated: bool) {
        self.crash();
        for (name, size_bytes) in self.disk.get_file_sizes() {
            if is_truncated {
                self.disk.truncate_file(&name, size_bytes / 200);
            } else {
                self.disk.edit_file(&name, |bytes| bytes.iter_mut().step_by(61).for_each(|byte| *byte ^= 1));
            }
        }
    }

    pub fn capture_image(&self) -> Image {
        Image { disk: self.disk.capture_image(), checkpoint: self.checkpoint.clone() }
    }

    /// Restores `image` as a block device would, without a trace, or else as a file-level copy.
    pub fn restore_image(&mut self, image: &Image, is_in_place: bool) {
        self.crash();
        self.disk.restore_image(&image.disk, is_in_place);
        self.checkpoint = image.checkpoint.clone();
        self.is_rolled_back = is_in_place;
    }
}
