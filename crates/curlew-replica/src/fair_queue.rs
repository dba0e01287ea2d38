//! A queue that shares a worker's time between callers, however much each of them has queued.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::is_within_share;

/// A subject, or a group of addresses without a token. See [`curlew_types::Auth::get_caller`].
pub(crate) type Caller = Option<Arc<str>>;

/// Once an item has waited this long, arrival order gives way to fair order.
pub(crate) const FAIRNESS_DELAY: Duration = Duration::from_millis(10);

pub(crate) trait QueueItem {
    fn get_caller(&self) -> &Caller;
    fn size_bytes(&self) -> usize;
}

/// A virtual time, and a number that orders equal times by arrival.
type Turn = (Duration, u64);

/// Items are in arrival order, at the cost of a deque, from when the queue is empty until
/// [`Self::enable_fairness`]. Then the next item is that of the caller who was charged least.
pub(crate) struct FairQueue<Item> {
    /// Empty unless `flows` is.
    arrivals: VecDeque<Item>,
    /// Never iterated, so its order cannot affect behaviour. No flow is empty.
    flows: HashMap<Caller, Flow<Item>>,
    turns: BTreeMap<Turn, Caller>,
    /// What a caller that always waits has been charged. A new flow starts here.
    virtual_time: Duration,
    turn_count: u64,
    item_count: usize,
    size_bytes: usize,
}

struct Flow<Item> {
    items: VecDeque<Item>,
    size_bytes: usize,
    turn: Turn,
}

impl<Item> Default for FairQueue<Item> {
    fn default() -> Self {
        let (arrivals, flows, turns, virtual_time, turn_count, item_count, size_bytes) = Default::default();
        Self { arrivals, flows, turns, virtual_time, turn_count, item_count, size_bytes }
    }
}

impl<Item: QueueItem> FairQueue<Item> {
    pub fn len(&self) -> usize {
        self.item_count
    }

    /// Returns the items and their bytes.
    pub fn get_size(&self) -> (usize, usize) {
        (self.item_count, self.size_bytes)
    }

    /// Returns whether `caller` is within its share of `max_count` items and of `max_bytes`.
    pub fn has_capacity_for(&mut self, caller: &Caller, max_count: usize, max_bytes: usize) -> bool {
        if self.item_count < max_count / 2 && self.size_bytes < max_bytes / 2 {
            return true;
        }
        self.enable_fairness();
        let (count, bytes) =
            self.flows.get(caller).map_or((0, 0), |flow| (flow.items.len(), flow.size_bytes));
        is_within_share(count, self.item_count, max_count)
            && is_within_share(bytes, self.size_bytes, max_bytes)
    }

    pub fn push_back(&mut self, item: Item) {
        self.count_and_find_deque(&item).push_back(item);
    }

    /// Puts `item` ahead of its caller's other items.
    pub fn push_front(&mut self, item: Item) {
        self.count_and_find_deque(&item).push_front(item);
    }

    fn count_and_find_deque(&mut self, item: &Item) -> &mut VecDeque<Item> {
        self.item_count += 1;
        self.size_bytes += item.size_bytes();
        if self.flows.is_empty() { &mut self.arrivals } else { self.count_in_flow(item) }
    }

    fn count_in_flow(&mut self, item: &Item) -> &mut VecDeque<Item> {
        let flow = self.flows.entry(item.get_caller().clone()).or_insert_with(|| {
            self.turn_count += 1;
            let turn = (self.virtual_time, self.turn_count);
            self.turns.insert(turn, item.get_caller().clone());
            Flow { items: VecDeque::with_capacity(1), size_bytes: 0, turn }
        });
        flow.size_bytes += item.size_bytes();
        &mut flow.items
    }

    pub fn enable_fairness(&mut self) {
        while let Some(item) = self.arrivals.pop_front() {
            self.count_in_flow(&item).push_back(item);
        }
    }

    pub fn peek(&self) -> Option<&Item> {
        self.arrivals.front().or_else(|| self.flows[self.turns.first_key_value()?.1].items.front())
    }

    /// Removes the next item. In fair order it skips the callers that are not `is_eligible`.
    pub fn pop(&mut self, is_eligible: impl Fn(&Caller) -> bool) -> Option<Item> {
        let item = self.arrivals.pop_front().or_else(|| {
            let (&turn, caller) = self.turns.iter().find(|(_, caller)| is_eligible(caller))?;
            let flow = self.flows.get_mut(caller).expect("every turn has a flow");
            let item = flow.items.pop_front().expect("no flow is empty");
            flow.size_bytes -= item.size_bytes();
            self.virtual_time = self.virtual_time.max(turn.0);
            if flow.items.is_empty() {
                self.flows.remove(caller);
                self.turns.remove(&turn);
            }
            Some(item)
        })?;
        self.item_count -= 1;
        self.size_bytes -= item.size_bytes();
        Some(item)
    }

    /// Records that an item of `caller` ran for `run_time`, which delays its other items.
    pub fn charge(&mut self, caller: &Caller, run_time: Duration) {
        if self.flows.is_empty() {
            return;
        }
        // Without this, a stream of callers with one item each would starve one that was ever charged.
        self.virtual_time += run_time / (self.flows.len() as u32 + 1);
        if let Some(flow) = self.flows.get_mut(caller) {
            let caller = self.turns.remove(&flow.turn).expect("every flow has a turn");
            flow.turn.0 += run_time;
            self.turns.insert(flow.turn, caller);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A caller and the item's run time in milliseconds, which is its size too.
    type TestItem = (Caller, u64);

    impl QueueItem for TestItem {
        fn get_caller(&self) -> &Caller {
            &self.0
        }

        fn size_bytes(&self) -> usize {
            self.1 as usize
        }
    }

    fn run_next(queue: &mut FairQueue<TestItem>) -> u64 {
        let (caller, run_time_ms) = queue.pop(|_| true).unwrap();
        queue.charge(&caller, Duration::from_millis(run_time_ms));
        run_time_ms
    }

    #[test]
    fn callers_get_equal_time_rather_than_equal_turns() {
        let mut queue = FairQueue::default();
        (0..50).for_each(|_| queue.push_back((None, 100)));
        (0..500).for_each(|_| queue.push_back((Some("ann".into()), 1)));
        queue.enable_fairness();
        let slow_count = (0..505).filter(|_| run_next(&mut queue) == 100).count();
        assert_eq!((slow_count, queue.len()), (5, 45));
    }

    #[test]
    fn a_stream_of_new_callers_starves_nobody() {
        let mut queue = FairQueue::default();
        (0..2).for_each(|_| queue.push_back((None, 10)));
        queue.enable_fairness();
        let mut slow_count = 0;
        for index in 0..100 {
            queue.push_back((Some(index.to_string().into()), 1));
            slow_count += usize::from(run_next(&mut queue) == 10);
        }
        assert_eq!(slow_count, 2);
    }

    #[test]
    fn one_caller_fills_three_quarters_at_most() {
        for (max_count, max_bytes) in [(100, usize::MAX), (usize::MAX, 200)] {
            let mut queue = FairQueue::default();
            while queue.has_capacity_for(&None, max_count, max_bytes) {
                queue.push_back((None, 2));
            }
            assert_eq!(queue.len(), 75);
            assert!(queue.has_capacity_for(&Some("ann".into()), max_count, max_bytes));
        }
    }
}
