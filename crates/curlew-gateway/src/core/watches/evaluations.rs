//! What the active link has reported: each evaluation's recent results, and the sequence numbers at which they hold.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::watch_link::{Binding, EvaluationId, EvaluationUpdate, ResultChange};
use curlew_types::{Cursor, Seq, ValueError};

use super::ranges::SeqRanges;
use super::results::{ResultAllocator, SharedResult};
use super::{MAX_LAG, WatchKey};
use crate::core::schedule::Priority;

/// The period over which an evaluation's wake-ups count towards [`Evaluations::hot_delivery_count`].
const RATE_WINDOW: Duration = Duration::from_millis(100);

struct Interval {
    from: Seq,
    /// `None` while it extends through the link's cursor.
    through: Option<Seq>,
    result: Arc<SharedResult>,
}

struct Evaluation {
    newest: Interval,
    /// The earlier intervals, oldest first, for the connections that wait for a slower evaluation.
    superseded: VecDeque<Interval>,
    is_lagging: bool,
    /// The watches that the next update wakes. Each subscribes again when its connection is written to, so the
    /// updates between two writes cost nothing for each watcher.
    subscribers: BTreeSet<WatchKey>,
    window_end: Duration,
    /// The wake-ups in the [`RATE_WINDOW`] before `window_end`.
    window_delivery_count: usize,
    /// Its watchers are paced before this time.
    hot_until: Duration,
}

impl Evaluation {
    /// Returns the intervals, newest first.
    fn iterate_intervals(&self) -> impl Iterator<Item = &Interval> {
        [&self.newest].into_iter().chain(self.superseded.iter().rev())
    }
}

fn iterate_ids(binding: &Binding) -> impl Iterator<Item = EvaluationId> {
    [binding.handler].into_iter().chain(binding.access)
}

#[derive(Default)]
pub(super) struct Evaluations {
    /// Its order cannot affect behaviour: the only iteration is sorted.
    by_id: HashMap<EvaluationId, Evaluation>,
    /// That of the link's last round.
    cursor: Option<Cursor>,
    /// When each recent cursor arrived, oldest first. Only the first can be older than [`MAX_LAG`] after a tick.
    arrivals: VecDeque<(Duration, Seq)>,
    /// When each superseded interval was superseded, oldest first.
    superseded: VecDeque<(Duration, EvaluationId)>,
    allocator: ResultAllocator,
    /// An evaluation's watchers are paced while it wakes more than this many in a [`RATE_WINDOW`].
    hot_delivery_count: usize,
}

impl Evaluations {
    pub fn new(hot_delivery_count: u32) -> Self {
        Self { hot_delivery_count: hot_delivery_count as usize, ..Self::default() }
    }

    /// Forgets everything that the previous link reported.
    pub fn clear(&mut self) {
        (self.by_id, self.cursor, self.arrivals, self.superseded) = Default::default();
    }

    pub fn get_cursor(&self) -> Option<Cursor> {
        self.cursor
    }

    /// Returns the size of all results, including those that only watches still hold.
    pub fn get_size_bytes(&self) -> usize {
        self.allocator.get_total_bytes() + self.superseded.len() * 2 * size_of::<Interval>()
    }

    /// Applies `update` ahead of its round's cursor. Returns the watches to wake, and the priority of their writes.
    /// A patch that does not fit its base removes the evaluation.
    pub fn apply_update(
        &mut self,
        now: Duration,
        update: EvaluationUpdate,
    ) -> Result<(BTreeSet<WatchKey>, Priority), ValueError> {
        let EvaluationUpdate { evaluation: id, result, valid_from, valid_through, is_lagging } = update;
        let (from, through) = (valid_from.position.seq, valid_through.map(|cursor| cursor.position.seq));
        let result = match (result, self.by_id.get(&id).map(|evaluation| &evaluation.newest.result)) {
            (ResultChange::Whole(value), _) => self.allocator.share_result(value),
            (ResultChange::Unchanged, Some(base)) => Arc::clone(base),
            (ResultChange::Patch(patch), Some(base)) => {
                self.allocator.patch_result(base, patch).inspect_err(|_| self.remove_evaluation(id))?
            }
            // The evaluation was evicted.
            (_, None) => return Ok((BTreeSet::new(), Priority::Urgent)),
        };
        let Some(evaluation) = self.by_id.get_mut(&id) else {
            let evaluation = Evaluation {
                newest: Interval { from, through, result },
                superseded: VecDeque::new(),
                is_lagging,
                subscribers: BTreeSet::new(),
                window_end: now,
                window_delivery_count: 0,
                hot_until: now,
            };
            self.by_id.insert(id, evaluation);
            return Ok((BTreeSet::new(), Priority::Urgent));
        };
        let previous = std::mem::replace(&mut evaluation.newest, Interval { from, through, result });
        if previous.from < from {
            let through = previous.through.or(self.cursor.map(|cursor| cursor.position.seq));
            evaluation.superseded.push_back(Interval { through, ..previous });
            self.superseded.push_back((now, id));
        }
        evaluation.is_lagging = is_lagging;
        if now >= evaluation.window_end {
            (evaluation.window_end, evaluation.window_delivery_count) = (now + RATE_WINDOW, 0);
        }
        evaluation.window_delivery_count += evaluation.subscribers.len();
        if evaluation.window_delivery_count > self.hot_delivery_count {
            evaluation.hot_until = evaluation.window_end + RATE_WINDOW;
        }
        let is_hot = now < evaluation.hot_until;
        Ok((
            std::mem::take(&mut evaluation.subscribers),
            if is_hot { Priority::Paced } else { Priority::Urgent },
        ))
    }

    /// Extends every open interval through `cursor`.
    pub fn advance_cursor(&mut self, now: Duration, cursor: Cursor) {
        if self.cursor.replace(cursor).is_some_and(|previous| previous.epoch != cursor.epoch) {
            self.arrivals.clear();
        }
        if self.arrivals.back().is_none_or(|&(_, seq)| seq < cursor.position.seq) {
            self.arrivals.push_back((now, cursor.position.seq));
        }
    }

    pub fn remove_evaluation(&mut self, id: EvaluationId) {
        self.by_id.remove(&id);
    }

    /// Removes the superseded intervals that no connection waits for any more, and the oldest past `limit_bytes`.
    pub fn remove_old_intervals(&mut self, now: Duration, limit_bytes: usize) {
        while let Some(&(superseded_at, id)) = self.superseded.front()
            && (now >= superseded_at + MAX_LAG || self.get_size_bytes() > limit_bytes)
        {
            self.superseded.pop_front();
            if let Some(Evaluation { superseded, .. }) = self.by_id.get_mut(&id) {
                superseded.pop_front();
                if superseded.is_empty() {
                    superseded.shrink_to_fit();
                }
            }
        }
        while self.arrivals.get(1).is_some_and(|&(arrived_at, _)| now >= arrived_at + MAX_LAG) {
            self.arrivals.pop_front();
        }
    }

    /// Removes the evaluations with the largest results until at most `limit_bytes` remain.
    pub fn evict_largest(&mut self, limit_bytes: usize) {
        let sizes =
            self.by_id.iter().map(|(&id, evaluation)| (evaluation.newest.result.get_size_bytes(), id));
        let mut sizes = Vec::from_iter(sizes);
        sizes.sort_unstable();
        // A removed result stays allocated until its watches end, so the allocator's total does not fall here.
        let mut remaining_bytes = self.get_size_bytes();
        while remaining_bytes > limit_bytes
            && let Some((size_bytes, id)) = sizes.pop()
        {
            remaining_bytes = remaining_bytes.saturating_sub(size_bytes);
            self.remove_evaluation(id);
        }
    }

    /// Returns whether none of the evaluations of `binding` was evicted.
    pub fn contains_binding(&self, binding: &Binding) -> bool {
        iterate_ids(binding).all(|id| self.by_id.contains_key(&id))
    }

    /// Sets whether the next update of an evaluation of `binding` wakes watch `key`.
    pub fn set_subscribed(&mut self, binding: &Binding, key: WatchKey, is_subscribed: bool) {
        for id in iterate_ids(binding) {
            match self.by_id.get_mut(&id) {
                Some(evaluation) if is_subscribed => evaluation.subscribers.insert(key),
                Some(evaluation) => evaluation.subscribers.remove(&key),
                None => continue,
            };
        }
    }

    /// Returns the sequence numbers from `min_seq` on at which `binding` has a result, and its caller has access.
    pub fn get_valid_ranges(&self, binding: &Binding, min_seq: Seq) -> SeqRanges {
        let Some(Cursor { position, .. }) = self.cursor else { return SeqRanges::default() };
        let collect_ranges = |id| {
            let intervals = self.by_id.get(&id).into_iter().flat_map(Evaluation::iterate_intervals);
            SeqRanges::collect_within(
                min_seq.max(binding.since.position.seq)..=position.seq,
                intervals.map(|interval| interval.from..=interval.through.unwrap_or(position.seq)),
            )
        };
        iterate_ids(binding)
            .map(collect_ranges)
            .reduce(|left, right| left.intersect(&right))
            .unwrap_or_default()
    }

    /// Returns the newest result of `binding` that was computed by `seq`. It holds if `seq` is in a valid range.
    pub fn find_result(&self, binding: &Binding, seq: Seq) -> Option<&Arc<SharedResult>> {
        let interval =
            self.by_id.get(&binding.handler)?.iterate_intervals().find(|interval| interval.from <= seq);
        Some(&interval?.result)
    }

    /// Returns the size of the largest result that `binding` has from `min_seq` on.
    pub fn measure_largest_result(&self, binding: &Binding, min_seq: Seq) -> usize {
        let intervals = self.by_id.get(&binding.handler).into_iter().flat_map(Evaluation::iterate_intervals);
        let intervals =
            intervals.take_while(|interval| interval.through.is_none_or(|through| through >= min_seq));
        intervals.map(|interval| interval.result.get_value_bytes()).max().unwrap_or(0)
    }

    /// Returns the sequence number from which `binding` is valid until an update says otherwise, if there is one.
    pub fn get_open_start(&self, binding: &Binding) -> Option<Seq> {
        iterate_ids(binding).try_fold(binding.since.position.seq, |start, id| {
            let newest = &self.by_id.get(&id)?.newest;
            newest.through.is_none().then_some(start.max(newest.from))
        })
    }

    /// Returns whether the node reports an evaluation of `binding` as over [`MAX_LAG`] behind.
    pub fn is_lagging(&self, binding: &Binding) -> bool {
        iterate_ids(binding).any(|id| self.by_id.get(&id).is_some_and(|evaluation| evaluation.is_lagging))
    }

    /// Returns for how long the link's cursor has been past `seq`. An age above [`MAX_LAG`] is a lower bound.
    pub fn get_age(&self, now: Duration, seq: Seq) -> Duration {
        let index = self.arrivals.partition_point(|&(_, arrived_seq)| arrived_seq <= seq);
        self.arrivals.get(index).map_or(Duration::ZERO, |&(arrived_at, _)| now.saturating_sub(arrived_at))
    }
}
