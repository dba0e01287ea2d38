//! What the clients sent and received: the checker's input.
//!
//! Rows and events are kept as digests, and the change that an event announces once per record instead of once per
//! delivery, so that a long run fits in memory. Times are microseconds on the run's [`Clock`](crate::Clock).

use std::hash::Hash;
use std::ops::{Range, RangeInclusive};

use curlew_types::Seq;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::app::{DriverId, DriverRow, JobId, JobRow, Room, ZoneId, compute_hash};
pub use crate::deliveries::{Delivery, DeliveryList, NodeIndex};
pub use crate::live_queries::{WatchNotice, WatchRecord};

/// A client's index: drivers first, in the order of their ids, and then the other clients.
pub type ClientId = u32;

/// Stands for a query's result or a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The row's revision, 0 for a missing row, or a list's length.
    pub revision: u32,
    /// A hash of every field.
    pub hash: u32,
}

impl Digest {
    /// The digest of a row that does not exist.
    pub const MISSING: Self = Self { revision: 0, hash: 0 };

    pub(crate) fn from_job(row: &JobRow<impl Hash>) -> Self {
        Self { revision: row.revision, hash: compute_hash(row) }
    }

    pub(crate) fn from_driver(row: &DriverRow<impl Hash>) -> Self {
        Self { revision: row.revision, hash: compute_hash(row) }
    }

    pub(crate) fn from_list(rows: impl Iterator<Item = Self>) -> Self {
        rows.fold(Self::MISSING, |list, row| Self {
            revision: list.revision + 1,
            hash: compute_hash(&(list.hash, row.hash)),
        })
    }
}

/// Identifies a change to the state. No two calls of one run ask for the same change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Change {
    /// `createJob`.
    Create(JobId),
    /// `acceptJob`.
    Accept(JobId, DriverId),
    /// `completeJob`.
    Complete(JobId, DriverId),
    /// `updateLocation` or `reportPosition`, with its `sampledAtMs`.
    Move(DriverId, u64),
    /// The job's timeout, with its due time.
    Expire(JobId, u64),
    /// The deletion of all jobs up to this one.
    DeleteThrough(JobId),
}

/// The errors by which the application refuses a change that the state does not allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejection {
    /// `duplicate_key` from `createJob`.
    DuplicateKey,
    /// `not_open` from `acceptJob`.
    NotOpen,
    /// `not_assigned` from `completeJob`.
    NotAssigned,
}

/// What a mutation's caller was told.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// It committed.
    Committed {
        /// Its record.
        seq: Seq,
        /// The record's cluster time.
        at_ms: u64,
        /// The row that it returned.
        row: Digest,
    },
    /// The application rejected it.
    Rejected {
        /// Its record.
        seq: Seq,
        /// The error.
        rejection: Rejection,
    },
    /// The system said that it had no effects.
    Refused,
    /// The system said `unknown`, or never answered.
    Unknown,
}

impl Outcome {
    /// Returns the record of a call that was committed or rejected.
    pub fn get_seq(self) -> Option<Seq> {
        match self {
            Self::Committed { seq, .. } | Self::Rejected { seq, .. } => Some(seq),
            Self::Refused | Self::Unknown => None,
        }
    }
}

/// One mutation, with all its attempts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// The caller.
    pub client: ClientId,
    /// The change that it asked for.
    pub change: Change,
    /// The `zone` argument of `createJob`, or else the zone whose room the change is emitted to.
    pub zone: ZoneId,
    /// The `timeoutMs` argument of `createJob` and `acceptJob`.
    pub timeout_ms: u32,
    /// When the open loop scheduled it.
    pub scheduled_us: u64,
    /// When it was handed to the client library, which is before its first byte was sent.
    pub sent_us: u64,
    /// When the answer arrived, or `u64::MAX`.
    pub received_us: u64,
    /// The node that answered.
    pub node: NodeIndex,
    /// The answer.
    pub outcome: Outcome,
}

/// What a query asked for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReadTarget {
    /// `getJob`.
    Job(JobId),
    /// `getDriver`.
    Driver(DriverId),
    /// `listOpenJobs`.
    OpenJobs(ZoneId),
}

/// One answered query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// The caller.
    pub client: ClientId,
    /// What it asked for.
    pub target: ReadTarget,
    /// The highest `seq` in the replies that the caller had received when it sent the query.
    pub known_seq: Seq,
    /// The prefix that it read.
    pub seq: Seq,
    /// The result.
    pub result: Digest,
}

/// What a delivered event says of its record. One announcement may be listed more than once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Announcement {
    /// The record.
    pub seq: Seq,
    /// The change that the event announces.
    pub change: Change,
    /// The record's cluster time.
    pub at_ms: u64,
}

/// A direct-mapped cache that lets the deliveries of one record share its announcement. A miss only repeats one.
pub(crate) struct AnnouncementCache {
    indexes: Vec<u32>,
}

impl AnnouncementCache {
    /// Creates a cache that holds the announcements of at least `record_count` consecutive records.
    pub fn new(record_count: usize) -> Self {
        Self { indexes: vec![0; record_count.next_power_of_two()] }
    }

    /// Adds `announcement` to `announcements`, unless the cache finds it there.
    pub fn add_announcement(&mut self, announcements: &mut Vec<Announcement>, announcement: Announcement) {
        let mask = self.indexes.len() - 1;
        let index = &mut self.indexes[announcement.seq.0 as usize & mask];
        if announcements.get(*index as usize) != Some(&announcement) {
            *index = announcements.len() as u32;
            announcements.push(announcement);
        }
    }
}

/// One `gap` frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GapNotice {
    /// The number of deliveries that preceded it.
    pub delivery_count: usize,
    /// The affected rooms.
    pub rooms: Vec<Room>,
    /// The last record whose events may be missing.
    pub through: Seq,
}

/// Why a client had no connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutageCause {
    /// The phone stopped using its socket without closing it.
    Vanished,
    /// The client closed its socket, at the same instant as many others.
    Dropped,
    /// The node closed the connection, died or fell silent. The client still counts as healthy.
    Server,
}

/// The time from the loss of a client's connection until its rooms were resumed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outage {
    /// Why the connection was lost.
    pub cause: OutageCause,
    /// When it was lost.
    pub start_us: u64,
    /// When `joined` arrived on a new one, or `u64::MAX`.
    pub end_us: u64,
}

/// The stream frames of one client, over all its connections.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listener {
    /// The client.
    pub client: ClientId,
    /// The rooms of its one join.
    pub rooms: Vec<Room>,
    /// The `seq` of that join's `joined` frame.
    pub joined_seq: Seq,
    /// Its events, in order of arrival.
    pub deliveries: DeliveryList,
    /// Its gap notices, in order of arrival.
    pub gaps: Vec<GapNotice>,
    /// If it watched a query for each room, what it was told of them, in order.
    pub watch_records: Option<Vec<WatchRecord>>,
    /// Its outages, in order.
    pub outages: Vec<Outage>,
    /// How many of those were moves, in which the next connection was open before the last one closed.
    pub move_count: u32,
    /// The node or gateway that it used at the end.
    pub last_node: NodeIndex,
}

impl Listener {
    fn list_outages(&self, interval_us: Range<u64>) -> impl Iterator<Item = &Outage> {
        let newest_first = self.outages.iter().rev();
        newest_first
            .take_while(move |outage| outage.end_us >= interval_us.start)
            .filter(move |outage| outage.start_us <= interval_us.end)
    }

    /// Returns whether the client was without a connection by its own fault, at any time in `interval_us`.
    pub fn was_unhealthy(&self, interval_us: Range<u64>) -> bool {
        self.list_outages(interval_us).any(|outage| outage.cause != OutageCause::Server)
    }

    /// Returns the part of `interval_us` before the client is first without a connection by its own fault.
    pub fn clip_to_healthy(&self, interval_us: Range<u64>) -> Range<u64> {
        let outages =
            self.list_outages(interval_us.clone()).filter(|outage| outage.cause != OutageCause::Server);
        interval_us.start..outages.map(|outage| outage.start_us).fold(interval_us.end, u64::min)
    }

    /// Returns whether the client kept one connection throughout `interval_us`.
    pub fn stayed_connected(&self, interval_us: Range<u64>) -> bool {
        self.list_outages(interval_us).next().is_none()
    }
}

/// The table of a [`FinalPage`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Table {
    /// `drivers`.
    Drivers,
    /// `jobs`.
    Jobs,
}

/// Consecutive rows, read behind a read barrier after the load had stopped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalPage {
    /// The table.
    pub table: Table,
    /// The job id or driver index of the first row.
    pub first_id: u32,
    /// When the final read began.
    pub sent_us: u64,
    /// The prefix that was read.
    pub seq: Seq,
    /// One digest for each id.
    pub rows: Vec<Digest>,
}

/// An interval during all of which a node could not reach a majority.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Isolation {
    /// The node.
    pub node: NodeIndex,
    /// A time at which the node was already cut off.
    pub start_us: u64,
    /// A time at which it was still cut off.
    pub end_us: u64,
}

/// The records of one worker, or of all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The mutations. Those of one client are in the order in which it made them.
    pub writes: Vec<Write>,
    /// The answered queries.
    pub reads: Vec<Read>,
    /// What the delivered events say of their records.
    pub announcements: Vec<Announcement>,
    /// The clients that joined rooms.
    pub listeners: Vec<Listener>,
    /// The final read of every row.
    pub final_pages: Vec<FinalPage>,
    /// Descriptions of frames that a correct cluster never sends to this workload.
    pub anomalies: Vec<String>,
    /// If the clients had watches, the `limit` of `getZoneBoard`.
    pub board_row_count: Option<u32>,
    /// The last record that seeded rows.
    pub seeded_seq: Seq,
    /// Every timeout due by this cluster time had time to run before the final read.
    pub due_by_ms: u64,
    /// With workers on other machines, how far a recorded time can be from the coordinator's clock.
    pub clock_error_us: Option<u64>,
    /// The intervals in which nodes were cut off.
    pub isolations: Vec<Isolation>,
    /// Each member's state hash at one sequence number, or `None` if it reported none.
    pub state_hashes: Vec<(String, Option<String>)>,
}

impl History {
    /// Replaces every time that a worker read from its clock.
    pub(crate) fn convert_times(&mut self, convert_us: impl Fn(u64) -> u64 + Sync) {
        let convert_time = |time_us: &mut u64| *time_us = convert_us(*time_us);
        self.writes.par_iter_mut().for_each(|write| {
            [&mut write.scheduled_us, &mut write.sent_us, &mut write.received_us]
                .into_iter()
                .for_each(convert_time);
        });
        self.listeners.par_iter_mut().for_each(|listener| {
            let outages =
                listener.outages.iter_mut().flat_map(|outage| [&mut outage.start_us, &mut outage.end_us]);
            let watches = listener.watch_records.iter_mut().flatten().map(|record| &mut record.received_us);
            outages.chain(watches).for_each(convert_time);
            let convert_delivery =
                |delivery: Delivery| Delivery { received_us: convert_us(delivery.received_us), ..delivery };
            listener.deliveries = listener.deliveries.iter().map(convert_delivery).collect();
        });
        self.final_pages.iter_mut().map(|page| &mut page.sent_us).for_each(convert_time);
    }

    /// Adds another worker's records, without the announcements that `cache` finds in this history.
    pub(crate) fn merge(&mut self, mut other: Self, cache: &mut AnnouncementCache) {
        for announcement in other.announcements {
            cache.add_announcement(&mut self.announcements, announcement);
        }
        self.writes.append(&mut other.writes);
        self.reads.append(&mut other.reads);
        self.listeners.append(&mut other.listeners);
        self.final_pages.append(&mut other.final_pages);
        self.anomalies.append(&mut other.anomalies);
        self.isolations.append(&mut other.isolations);
        self.state_hashes.append(&mut other.state_hashes);
        self.board_row_count = self.board_row_count.or(other.board_row_count);
        self.seeded_seq = self.seeded_seq.max(other.seeded_seq);
        self.due_by_ms = self.due_by_ms.max(other.due_by_ms);
    }

    /// Returns whether `first_us` certainly precedes `second_us`, although two workers may have read them.
    pub fn is_before(&self, first_us: u64, second_us: u64) -> bool {
        first_us.saturating_add(2 * self.clock_error_us.unwrap_or(0)) < second_us
    }

    /// Returns the records at which the model has every row. A lagging node may answer from an earlier one.
    pub(crate) fn get_known_seqs(&self) -> RangeInclusive<Seq> {
        self.seeded_seq..=self.get_final_seq()
    }

    /// Returns the last record that the final read saw. Listeners were read up to it.
    pub fn get_final_seq(&self) -> Seq {
        self.final_pages.iter().map(|page| page.seq).max().unwrap_or_default()
    }
}
