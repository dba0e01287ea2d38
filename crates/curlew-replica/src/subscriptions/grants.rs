//! Keeps what the access functions of the links' listeners read, and tells the links when it changes.
//!
//! A *grant* is one allowing verdict. It ends with its notice, and the gateway asks for a new check when it needs one.

use std::collections::{BTreeMap, BTreeSet};

use curlew_protocol::access::{AccessResponse, AccessVerdict, GrantId};
use curlew_protocol::link::LinkResponse;
use curlew_state::{ReadIndex, ReadSet, RecentWrites, TreeSet, Version};
use curlew_types::limits::ACCESS_TIME_VALIDITY_MS;
use curlew_types::{Cursor, Seq};

use super::RecordWrites;
use crate::{AccessResults, LinkId, Outbox, ReplyAddress};

/// The memory of a grant besides its reads.
const GRANT_OVERHEAD_BYTES: usize = 192;
/// A grant with more reads depends on the whole of each tree that it read.
pub(super) const MAX_EXACT_READ_BYTES: usize = 16 << 10;

type GrantKey = (LinkId, GrantId);

#[derive(Default)]
pub(super) struct Grants {
    /// When each grant expires, if its function read the time.
    expiries_ms: BTreeMap<GrantKey, u64>,
    by_expiry: BTreeSet<(u64, GrantKey)>,
    index: ReadIndex<GrantKey>,
    /// The trees that verdicts have read since [`Self::take_trees`], also those that expired at once.
    checked_trees: TreeSet,
    size_bytes: usize,
    /// A verdict past it covers only its own version, so the gateway asks again.
    max_bytes: usize,
}

fn measure_grant(reads: &ReadSet) -> usize {
    GRANT_OVERHEAD_BYTES + reads.get_size_bytes()
}

/// Returns whether an allowing verdict with `reads`, on the version at `cursor` and at `time_ms`, holds on `version`.
pub(super) fn is_verdict_current(
    cursor: Cursor,
    time_ms: u64,
    reads: &ReadSet,
    version: &Version,
    recent_writes: &RecentWrites,
) -> bool {
    cursor.epoch == version.epoch()
        && recent_writes.is_unchanged_since(cursor.position.seq, reads)
        && !(reads.get_inputs().has_read_time && time_ms + ACCESS_TIME_VALIDITY_MS <= version.time_ms())
}

impl Grants {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// Returns the trees whose written keys the grants need.
    pub fn take_trees(&mut self) -> TreeSet {
        let mut trees = std::mem::take(&mut self.checked_trees);
        trees.insert_all(self.index.get_trees());
        trees
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.max_bytes);
    }

    pub fn close_link(&mut self, link: LinkId) {
        let grants = self.expiries_ms.range((link, GrantId(0))..=(link, GrantId(u64::MAX)));
        Vec::from_iter(grants.map(|(&key, _)| key)).into_iter().for_each(|key| self.remove(key));
    }

    fn insert(&mut self, key: GrantKey, reads: ReadSet, expires_ms: u64) {
        self.remove(key);
        self.size_bytes += measure_grant(&reads);
        self.by_expiry.extend(reads.get_inputs().has_read_time.then_some((expires_ms, key)));
        self.expiries_ms.insert(key, expires_ms);
        self.index.insert(key, reads);
    }

    pub fn remove(&mut self, key: GrantKey) {
        if let Some((expires_ms, reads)) = self.expiries_ms.remove(&key).zip(self.index.remove(key)) {
            self.by_expiry.remove(&(expires_ms, key));
            self.size_bytes -= measure_grant(&reads);
        }
    }

    /// Answers a job, and keeps the verdicts that still hold on `version`.
    pub fn handle_results(
        &mut self,
        results: AccessResults,
        version: &Version,
        recent_writes: &RecentWrites,
        outbox: &mut Outbox,
    ) {
        let AccessResults { address: ReplyAddress { link, id, .. }, cursor, time_ms, results, .. } = results;
        let (checked_seq, expires_ms) = (cursor.position.seq, time_ms + ACCESS_TIME_VALIDITY_MS);
        let mut keep_verdict = |grant, mut reads: ReadSet| {
            self.checked_trees.insert_all(reads.get_trees());
            // The gateway may hold later events already, so it must not hear `Watched` and then an earlier expiry.
            let is_valid = is_verdict_current(cursor, time_ms, &reads, version, recent_writes);
            if is_valid && reads.is_empty() {
                AccessVerdict::Allowed
            } else if is_valid && self.size_bytes < self.max_bytes {
                // A grant of whole trees is small, and costs checks only when they are written.
                if self.size_bytes >= self.max_bytes / 4 * 3 || reads.get_size_bytes() > MAX_EXACT_READ_BYTES
                {
                    reads.widen_to_trees(version.catalog());
                }
                self.insert((link, grant), reads, expires_ms);
                AccessVerdict::Watched
            } else {
                AccessVerdict::AllowedThrough(checked_seq)
            }
        };
        let decide = |(grant, result): (_, Result<_, _>)| {
            result.map_or_else(|verdict| verdict, |reads| keep_verdict(grant, reads))
        };
        let verdicts = results.into_iter().map(decide).collect();
        outbox.respond(link, LinkResponse::Access(AccessResponse::Checked { id, verdicts }));
    }

    /// Takes the `writes` of the records after `previous_seq`, which end with `version`. A deploy ends every grant
    /// without a notice, since the router sends a reset.
    pub fn handle_writes(
        &mut self,
        previous_seq: Seq,
        version: &Version,
        writes: &RecordWrites,
        outbox: &mut Outbox,
    ) {
        if self.is_empty() {
            return;
        }
        self.expire_timed(version.time_ms(), previous_seq, outbox);
        for (seq, written_keys) in
            writes.records.iter().take_while(|(seq, _)| Some(*seq) != writes.deploy_seq)
        {
            let keys = self.index.take_readers(written_keys);
            self.expire_grants(&keys, *seq, outbox);
        }
        if writes.deploy_seq.is_some() {
            self.clear();
        }
    }

    /// Ends the grants whose time is up at `time_ms`, which no record through `seq` has reached.
    pub fn expire_timed(&mut self, time_ms: u64, seq: Seq, outbox: &mut Outbox) {
        let due = self.by_expiry.iter().take_while(|&&(expires_ms, _)| expires_ms <= time_ms);
        let mut keys = Vec::from_iter(due.map(|&(_, key)| key));
        keys.sort_unstable();
        self.expire_grants(&keys, seq, outbox);
    }

    /// Ends the grants `keys`, which are sorted and cover the events through record `through`.
    fn expire_grants(&mut self, keys: &[GrantKey], through: Seq, outbox: &mut Outbox) {
        keys.iter().for_each(|&key| self.remove(key));
        for link_keys in keys.chunk_by(|left, right| left.0 == right.0) {
            let grants = link_keys.iter().map(|&(_, grant)| (grant, through)).collect();
            outbox.respond(link_keys[0].0, LinkResponse::Access(AccessResponse::Expired(grants)));
        }
    }
}
