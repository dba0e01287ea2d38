//! Watches what the access functions of the links' listeners read, and tells the links when it changes.
//!
//! The router passes each version here before it streams that version's events, so a notice precedes them
//! on its link. A watch ends with its notice: the gateway asks for a new check when it needs one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::access::{AccessRequest, AccessResponse, AccessVerdict, GrantId};
use curlew_protocol::link::LinkResponse;
use curlew_state::{AppliedRecord, Dependencies, TreeSet, Version, WatchIndex, WrittenKeys};
use curlew_types::limits::ACCESS_TIME_VALIDITY_MS;
use curlew_types::{Cursor, Seq};

use crate::room_access::{AccessJob, AccessResults};
use crate::{ApplierInput, LinkId, Outbox, Output, ReplyAddress};

/// Bounds the [`WriteLog`]. A check that is older than the log expires at once.
const MAX_LOGGED_VERSIONS: usize = 1024;
const MAX_LOGGED_KEY_BYTES: usize = 1 << 20;
/// How long the applier goes on listing the keys of a tree without watchers, since they usually return.
const TREE_RETENTION: Duration = Duration::from_secs(10);
/// The memory of a watch, and of each read that it depends on.
const WATCH_OVERHEAD_BYTES: usize = 128;
const READ_BYTES: usize = 96;

type WatchKey = (LinkId, GrantId);

struct Watch {
    dependencies: Dependencies,
    /// When its verdict expires, if the function read the time.
    expires_ms: u64,
}

fn measure_watch(dependencies: &Dependencies) -> usize {
    WATCH_OVERHEAD_BYTES + READ_BYTES * dependencies.get_read_count()
}

/// The writes of the records between two versions.
struct VersionWrites {
    /// The version before them.
    previous_seq: Seq,
    listed_keys: Vec<(Seq, WrittenKeys)>,
    unlisted_trees: TreeSet,
}

impl VersionWrites {
    fn new(previous_seq: Seq, records: &[AppliedRecord]) -> Self {
        let mut writes = Self { previous_seq, listed_keys: Vec::new(), unlisted_trees: TreeSet::default() };
        for AppliedRecord { seq, written_keys, .. } in records {
            writes.unlisted_trees.insert_all(written_keys.unlisted_trees);
            if written_keys.get_size_bytes() > 0 {
                writes.listed_keys.push((*seq, written_keys.clone()));
            }
        }
        writes
    }

    fn get_size_bytes(&self) -> usize {
        self.listed_keys.iter().map(|(_, keys)| keys.get_size_bytes()).sum()
    }
}

/// The recent writes, against which a check is validated when it returns from its worker.
#[derive(Default)]
struct WriteLog {
    /// The log holds every write after this record, and no deploy followed it.
    start_seq: Seq,
    versions: VecDeque<VersionWrites>,
    size_bytes: usize,
}

impl WriteLog {
    fn push(&mut self, writes: VersionWrites, end_seq: Seq) {
        self.size_bytes += writes.get_size_bytes();
        self.versions.push_back(writes);
        while (self.versions.len() > MAX_LOGGED_VERSIONS || self.size_bytes > MAX_LOGGED_KEY_BYTES)
            && let Some(oldest) = self.versions.pop_front()
        {
            self.size_bytes -= oldest.get_size_bytes();
            self.start_seq = self.versions.front().map_or(end_seq, |next| next.previous_seq);
        }
    }

    fn list_versions_after(&self, seq: Seq) -> impl Iterator<Item = &VersionWrites> {
        self.versions.range(self.versions.partition_point(|writes| writes.previous_seq < seq)..)
    }
}

/// Watches, indexed by what they read and by when they expire.
#[derive(Default)]
struct WatchTable {
    watches: BTreeMap<WatchKey, Watch>,
    index: WatchIndex<WatchKey>,
    expiries: BTreeSet<(u64, WatchKey)>,
    /// The sum of [`measure_watch`] over `watches`.
    size_bytes: usize,
}

impl WatchTable {
    fn insert(&mut self, key: WatchKey, watch: Watch) {
        self.remove(key);
        self.index.insert(key, &watch.dependencies);
        self.expiries.extend(watch.dependencies.has_read_time.then_some((watch.expires_ms, key)));
        self.size_bytes += measure_watch(&watch.dependencies);
        self.watches.insert(key, watch);
    }

    fn remove(&mut self, key: WatchKey) {
        if let Some(watch) = self.watches.remove(&key) {
            self.index.remove(key, &watch.dependencies);
            self.expiries.remove(&(watch.expires_ms, key));
            self.size_bytes -= measure_watch(&watch.dependencies);
        }
    }

    /// Moves the watches that `writes` affect to `expired`, each with the last record that it covers.
    fn expire_written(&mut self, writes: &VersionWrites, expired: &mut BTreeMap<WatchKey, Seq>) {
        if self.watches.is_empty() {
            return;
        }
        // A tree is unlisted only until the applier hears of its first watcher.
        if self.index.get_trees().intersects(writes.unlisted_trees) {
            let is_affected =
                |watch: &Watch| watch.dependencies.get_trees().intersects(writes.unlisted_trees);
            let keys = self.watches.iter().filter(|(_, watch)| is_affected(watch)).map(|(&key, _)| key);
            self.expire_keys(keys.collect(), writes.previous_seq.next(), expired);
        }
        for (seq, written_keys) in &writes.listed_keys {
            self.expire_keys(self.index.find_watchers(written_keys), *seq, expired);
        }
    }

    /// Does the same for the watches whose time is up at `time_ms`, which no record through `seq` has reached.
    fn expire_timed(&mut self, time_ms: u64, seq: Seq, expired: &mut BTreeMap<WatchKey, Seq>) {
        let due = self.expiries.iter().take_while(|&&(expires_ms, _)| expires_ms <= time_ms);
        self.expire_keys(due.map(|&(_, key)| key).collect(), seq, expired);
    }

    fn expire_keys(&mut self, keys: BTreeSet<WatchKey>, through: Seq, expired: &mut BTreeMap<WatchKey, Seq>) {
        for key in keys {
            self.remove(key);
            expired.insert(key, through);
        }
    }
}

/// The access watches of every link.
#[derive(Default)]
pub(super) struct AccessWatches {
    /// The links that have asked for an event stream.
    links: BTreeSet<LinkId>,
    table: WatchTable,
    /// The limit of the table's size. A verdict past it covers only its own version, so the gateway asks again.
    max_bytes: usize,
    log: WriteLog,
    /// No deploy has followed this record. The state cannot tell, because it omits deploys that change only code.
    reset_seq: Seq,
    /// The trees whose written keys the applier was asked to list.
    listed_trees: TreeSet,
    next_tree_release_at: Duration,
}

impl AccessWatches {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    /// Adds `link`, whose stream continues from `after`, and tells it of a deploy that it may have missed.
    pub fn open_link(&mut self, link: LinkId, after: Option<Cursor>, version: &Version, outbox: &mut Outbox) {
        let has_missed_deploy = after.is_some_and(|after| self.reset_seq > after.position.seq);
        if self.links.insert(link) && has_missed_deploy {
            outbox.respond(link, create_reset(Seq(0), version));
        }
    }

    pub fn close_link(&mut self, link: LinkId) {
        self.links.remove(&link);
        let watches = self.table.watches.range((link, GrantId(0))..=(link, GrantId(u64::MAX)));
        for key in watches.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.table.remove(key);
        }
    }

    /// Handles `request`, and returns the job that a query worker must run on `version`, if any.
    pub fn handle_request(
        &mut self,
        link: LinkId,
        request: AccessRequest,
        version: &Version,
        outbox: &mut Outbox,
    ) -> Option<AccessJob> {
        match request {
            AccessRequest::Check { id, checks, after } => {
                let job = AccessJob { address: ReplyAddress::new(link, id), checks: Arc::from(checks) };
                let end = version.cursor();
                if end.epoch == after.epoch && end.position >= after.position && !job.checks.is_empty() {
                    return Some(job);
                }
                job.answer_all(AccessVerdict::Postponed, outbox);
            }
            AccessRequest::Release(grants) => {
                grants.into_iter().for_each(|grant| self.table.remove((link, grant)));
            }
        }
        None
    }

    /// Answers a job, and watches the verdicts that still hold on the router's `version`.
    pub fn handle_results(&mut self, results: AccessResults, version: &Version, outbox: &mut Outbox) {
        let AccessResults { address: ReplyAddress { link, id, .. }, cursor, time_ms, results } = results;
        if !self.links.contains(&link) {
            return;
        }
        let checked_seq = cursor.position.seq;
        let is_logged = cursor.epoch == version.epoch() && checked_seq >= self.log.start_seq;
        let (mut new_watches, mut expired) = (WatchTable::default(), BTreeMap::new());
        let mut verdicts = Vec::with_capacity(results.len());
        for (grant, result) in results {
            let used_bytes = self.table.size_bytes + new_watches.size_bytes;
            let verdict = match result {
                Err(verdict) => verdict,
                Ok(_) if !is_logged => AccessVerdict::AllowedThrough(checked_seq),
                Ok(dependencies) if dependencies.is_empty() => AccessVerdict::Allowed,
                Ok(_) if used_bytes >= self.max_bytes => AccessVerdict::AllowedThrough(checked_seq),
                Ok(mut dependencies) => {
                    // A watch of whole trees is small, and costs checks only when they are written.
                    if used_bytes >= self.max_bytes / 4 * 3 {
                        dependencies.widen_to_trees();
                    }
                    let expires_ms = time_ms + ACCESS_TIME_VALIDITY_MS;
                    new_watches.insert((link, grant), Watch { dependencies, expires_ms });
                    AccessVerdict::Watched
                }
            };
            verdicts.push((grant, verdict));
        }
        let mut trees = self.listed_trees;
        trees.insert_all(new_watches.index.get_trees());
        self.list_trees(trees, outbox);

        // The gateway may hold later events already, so it must not hear `Watched` and then an expiry.
        new_watches.expire_timed(version.time_ms(), checked_seq, &mut expired);
        for writes in self.log.list_versions_after(checked_seq) {
            new_watches.expire_written(writes, &mut expired);
        }
        new_watches.watches.into_iter().for_each(|(key, watch)| self.table.insert(key, watch));
        let apply_expiry = |(grant, verdict)| {
            expired.get(&(link, grant)).map_or(verdict, |&through| AccessVerdict::AllowedThrough(through))
        };
        let verdicts = verdicts.into_iter().map(apply_expiry).collect();
        outbox.respond(link, LinkResponse::Access(AccessResponse::Checked { id, verdicts }));
    }

    /// Takes the next `version`. `records` are those since `previous`, or `None` if they are unknown.
    pub fn handle_version(
        &mut self,
        previous: Cursor,
        version: &Version,
        records: Option<&[AppliedRecord]>,
        outbox: &mut Outbox,
    ) {
        let Some(records) = records.filter(|_| previous.epoch == version.epoch()) else {
            // A state that was loaded from a checkpoint lists no keys.
            self.list_trees(TreeSet::default(), outbox);
            return self.reset(Seq(0), version, outbox);
        };
        let deploy_index = records.iter().position(|record| record.is_deploy);
        let previous_seq = previous.position.seq;
        let writes = VersionWrites::new(previous_seq, &records[..deploy_index.unwrap_or(records.len())]);
        let mut expired = BTreeMap::new();
        self.table.expire_timed(version.time_ms(), previous_seq, &mut expired);
        self.table.expire_written(&writes, &mut expired);
        send_expiries(expired, outbox);
        match deploy_index {
            Some(index) => self.reset(records[index].seq, version, outbox),
            None => self.log.push(writes, version.seq()),
        }
    }

    /// Expires the verdicts that read the time, even if no record commits.
    pub fn tick(&mut self, now: Duration, time_ms: u64, version: &Version, outbox: &mut Outbox) {
        let mut expired = BTreeMap::new();
        self.table.expire_timed(time_ms, version.seq(), &mut expired);
        send_expiries(expired, outbox);
        if now >= self.next_tree_release_at {
            self.next_tree_release_at = now + TREE_RETENTION;
            self.list_trees(self.table.index.get_trees(), outbox);
        }
    }

    fn reset(&mut self, through: Seq, version: &Version, outbox: &mut Outbox) {
        self.table = WatchTable::default();
        self.reset_seq = version.seq();
        self.log = WriteLog { start_seq: version.seq(), ..WriteLog::default() };
        for &link in &self.links {
            outbox.respond(link, create_reset(through, version));
        }
    }

    fn list_trees(&mut self, trees: TreeSet, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.listed_trees, trees) != trees {
            outbox.push(Output::Applier(ApplierInput::WatchTrees(trees)));
        }
    }
}

fn create_reset(through: Seq, version: &Version) -> LinkResponse {
    let rules =
        version.catalog().rooms().map(|room| (room.address_name.to_string(), room.access.clone())).collect();
    LinkResponse::Access(AccessResponse::Reset { through, cursor: version.cursor(), rules })
}

fn send_expiries(expired: BTreeMap<WatchKey, Seq>, outbox: &mut Outbox) {
    let mut grants_by_link: BTreeMap<LinkId, Vec<(GrantId, Seq)>> = BTreeMap::new();
    for ((link, grant), through) in expired {
        grants_by_link.entry(link).or_default().push((grant, through));
    }
    for (link, grants) in grants_by_link {
        outbox.respond(link, LinkResponse::Access(AccessResponse::Expired(grants)));
    }
}
