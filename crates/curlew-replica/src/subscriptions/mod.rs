//! Matches committed records against what live queries and rooms' access functions have read.
//!
//! The router's [`SubscriptionFeed`] passes each version to the [`Subscriptions`] machine, but only while anything is
//! watched. The machine has three consumers: `grants` tells gateways when a listener's access may have changed, `permits`
//! filters the streams of restricted links, and `live_queries` has a [`WatchWorker`] run a query again. See `journal/live-queries-node.md`.

mod budget;
mod evaluation;
mod feed;
mod grants;
mod link_output;
mod live_queries;
mod permits;
mod queue;
mod rounds;
mod watch_table;
mod worker;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::access::GrantId;
use curlew_protocol::link::LinkResponse;
use curlew_protocol::watch_link::{EvaluationId, Watch, WatchId};
use curlew_state::{RecentWrites, State, TreeSet, Version, WrittenKeys};
use curlew_types::{CallError, Cursor, RoomAddress, Seq};

pub(crate) use self::feed::SubscriptionFeed;
use self::grants::Grants;
use self::live_queries::LiveQueries;
use self::permits::Permits;
pub use self::permits::PermittedRead;
pub use self::queue::{MIN_WATCH_WORKER_COUNT, WatchQueue};
pub use self::watch_table::WatchCounts;
pub use self::worker::{Run, WatchWorker};
use crate::{
    AccessResults, ApplierInput, LinkId, LinkReceiver, Measurement, Now, Outbox, Output, ReplicaConfig,
    RouterInput, StateMachine,
};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// How long, and up to what size, written keys are kept. A run on an older version counts as invalid at once.
const WRITE_RETENTION: Duration = Duration::from_secs(3);
const MAX_RETAINED_KEY_BYTES: usize = 8 << 20;
/// How long the applier goes on listing the keys of a tree without readers, since they usually return.
const TREE_RETENTION: Duration = Duration::from_secs(10);

/// An input of [`Subscriptions`]. All but `Finished` come from the router, in its order.
pub enum SubscriptionsInput {
    /// The next version, and the records since the previous one. Without those, every watch and grant ends.
    Applied(Version, Option<RecordWrites>),
    /// A link asks for a watch, which waits for its `Admit`.
    Reserve(LinkId, Arc<Watch>),
    /// The node has applied what the watch must see, or refuses it.
    Admit(LinkId, WatchId, Result<(), CallError>),
    /// A link ends these watches.
    Stop(LinkId, Vec<WatchId>),
    /// A link has processed rounds of this size.
    Acknowledge(LinkId, u64),
    /// Whether the read barrier that an evaluation asked for has passed.
    BarrierEnded(EvaluationId, bool),
    /// A watch worker has run an evaluation.
    Finished(Box<Run>),
    /// A query worker has checked listeners' access. The cursor is the frontier of the link, if it needs permits.
    AccessChecked(AccessResults, Option<Cursor>),
    /// A restricted link gives up the permits of these rooms.
    RemovePermits(LinkId, Vec<RoomAddress>),
    /// A restricted link asks for a page of the history, which the current version holds through its frontier.
    ReadHistory(PermittedRead),
    /// A link ends these grants.
    ReleaseGrants(LinkId, Vec<GrantId>),
    /// The router's responses, which must follow the notices that the preceding versions cause.
    Forward(Vec<(LinkId, LinkResponse)>),
    /// A gateway has disconnected.
    LinkClosed(LinkId),
}

/// What the records between two versions wrote.
pub struct RecordWrites {
    records: Vec<(Seq, WrittenKeys)>,
    /// The first of them that replaced the application.
    deploy_seq: Option<Seq>,
}

/// A version whose written keys are retained.
struct RetainedVersion {
    seq: Seq,
    applied_at: Duration,
    key_bytes: usize,
}

/// The state machine that keeps live queries and listeners' access current.
pub struct Subscriptions {
    receiver: LinkReceiver,
    version: Version,
    recent_writes: RecentWrites,
    retained_versions: VecDeque<RetainedVersion>,
    retained_key_bytes: usize,
    /// The trees whose written keys the applier was asked to list.
    listed_trees: TreeSet,
    next_tree_release_at: Duration,
    /// `None` from when the machine has reported that it is idle until its next input.
    next_tick_at: Option<Duration>,
    /// The `Reserve` and `AccessChecked` inputs so far.
    request_count: u64,
    grants: Grants,
    permits: Permits,
    live_queries: LiveQueries,
}

impl Subscriptions {
    /// Creates the machine of the node whose links `receiver` serves. Its [`WatchWorker`]s share `queue`.
    pub fn new(config: &ReplicaConfig, receiver: LinkReceiver, queue: WatchQueue) -> Self {
        Self {
            receiver,
            version: State::new().publish(),
            recent_writes: RecentWrites::new(Seq(0)),
            retained_versions: VecDeque::new(),
            retained_key_bytes: 0,
            listed_trees: TreeSet::default(),
            next_tree_release_at: Duration::ZERO,
            next_tick_at: Some(Duration::ZERO),
            request_count: 0,
            grants: Grants::new(config.max_watch_bytes),
            permits: Permits::new(config.max_subscription_bytes),
            live_queries: LiveQueries::new(config.max_watch_bytes, queue),
        }
    }

    fn handle_writes(&mut self, now: Duration, version: Version, writes: &RecordWrites, outbox: &mut Outbox) {
        self.grants.handle_writes(self.version.seq(), &version, writes, outbox);
        self.permits.handle_writes(self.version.seq(), &version, &writes.records, writes.deploy_seq);
        self.live_queries.handle_writes(now, writes);
        self.version = version;
        if writes.deploy_seq.is_some() {
            return self.clear_recent_writes();
        }
        writes.records.iter().for_each(|(seq, written_keys)| self.recent_writes.append(*seq, written_keys));
        let key_bytes = writes.records.iter().map(|(_, written_keys)| written_keys.get_size_bytes()).sum();
        self.retained_key_bytes += key_bytes;
        self.retained_versions.push_back(RetainedVersion {
            seq: self.version.seq(),
            applied_at: now,
            key_bytes,
        });
        while let Some(oldest) = self.retained_versions.front()
            && (now >= oldest.applied_at + WRITE_RETENTION
                || self.retained_key_bytes > MAX_RETAINED_KEY_BYTES)
        {
            self.recent_writes.remove_through(oldest.seq);
            self.retained_key_bytes -= oldest.key_bytes;
            self.retained_versions.pop_front();
        }
    }

    fn replace_version(&mut self, version: Version, outbox: &mut Outbox) {
        self.permits.end_all_witnesses(self.version.seq());
        self.version = version;
        self.clear_recent_writes();
        self.grants.clear();
        self.live_queries.end_all_watches();
        // A state that was loaded from a checkpoint lists no keys.
        self.list_trees(TreeSet::default(), outbox);
    }

    fn clear_recent_writes(&mut self) {
        self.recent_writes = RecentWrites::new(self.version.seq());
        (self.retained_versions, self.retained_key_bytes) = Default::default();
    }

    fn list_trees(&mut self, trees: TreeSet, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.listed_trees, trees) != trees {
            outbox.push(Output::Applier(ApplierInput::WatchTrees(trees)));
        }
    }

    fn update_listed_trees(&mut self, now: Duration, outbox: &mut Outbox) {
        let mut trees = self.grants.take_trees();
        trees.insert_all(self.permits.get_trees());
        trees.insert_all(self.live_queries.get_trees());
        if now < self.next_tree_release_at {
            trees.insert_all(self.listed_trees);
        } else {
            self.next_tree_release_at = now + TREE_RETENTION;
        }
        self.list_trees(trees, outbox);
    }

    fn tick(&mut self, now: Duration, outbox: &mut Outbox) {
        self.grants.expire_timed(self.receiver.get_time_ms(now), self.version.seq(), outbox);
        let counts = self.live_queries.get_counts();
        outbox.record(Measurement::Watches(counts));
        let is_idle = counts.watch_count == 0 && self.grants.is_empty();
        self.next_tick_at = (!is_idle).then_some(now + TICK_INTERVAL);
        if is_idle && self.listed_trees == TreeSet::default() {
            outbox.push(Output::Router(RouterInput::SubscriptionsIdle(self.request_count)));
        }
    }
}

impl StateMachine for Subscriptions {
    type Input = SubscriptionsInput;

    fn handle_input(
        &mut self,
        Now { monotonic: now, .. }: Now,
        input: SubscriptionsInput,
        outbox: &mut Outbox,
    ) {
        self.next_tick_at.get_or_insert(now + TICK_INTERVAL);
        match input {
            SubscriptionsInput::Applied(version, Some(writes)) => {
                self.handle_writes(now, version, &writes, outbox)
            }
            SubscriptionsInput::Applied(version, None) => self.replace_version(version, outbox),
            SubscriptionsInput::Reserve(link, watch) => {
                self.request_count += 1;
                self.live_queries.reserve_watch(link, watch);
            }
            SubscriptionsInput::Admit(link, id, result) => self.live_queries.admit_watch((link, id), result),
            SubscriptionsInput::Stop(link, ids) => self.live_queries.stop_watches(link, ids),
            SubscriptionsInput::Acknowledge(link, window_bytes) => {
                self.live_queries.acknowledge(link, window_bytes)
            }
            SubscriptionsInput::BarrierEnded(id, has_passed) => {
                self.live_queries.handle_barrier(now, id, has_passed)
            }
            SubscriptionsInput::Finished(run) => {
                self.live_queries.handle_run(now, *run, &self.recent_writes, outbox)
            }
            SubscriptionsInput::AccessChecked(mut results, frontier) => {
                self.request_count += 1;
                if let Some(frontier) = frontier {
                    self.permits.handle_results(
                        &mut results,
                        frontier,
                        &self.version,
                        &self.recent_writes,
                        outbox,
                    );
                }
                self.grants.handle_results(results, &self.version, &self.recent_writes, outbox);
            }
            SubscriptionsInput::RemovePermits(link, rooms) => self.permits.remove_rooms(link, &rooms),
            SubscriptionsInput::ReadHistory(read) => self.permits.read_history(read, &self.version, outbox),
            SubscriptionsInput::ReleaseGrants(link, ids) => {
                ids.into_iter().for_each(|id| self.grants.remove((link, id)))
            }
            SubscriptionsInput::Forward(responses) => {
                for (link, response) in responses {
                    self.permits.forward_response(link, response, outbox);
                }
            }
            SubscriptionsInput::LinkClosed(link) => {
                self.grants.close_link(link);
                self.permits.close_link(link);
                self.live_queries.close_link(link);
            }
        }
    }

    fn run_step(&mut self, Now { monotonic: now, .. }: Now, outbox: &mut Outbox) -> Option<Duration> {
        let wake_at = self.live_queries.run_step(now, &self.version, outbox);
        self.update_listed_trees(now, outbox);
        for (link, rooms) in self.permits.take_released() {
            outbox.push(Output::Router(RouterInput::PermitsEnded(link, rooms)));
        }
        if self.next_tick_at.is_some_and(|tick_at| now >= tick_at) {
            self.tick(now, outbox);
        }
        wake_at.into_iter().chain(self.next_tick_at).min()
    }
}
