//! A queue that shares a worker's time between procedures, and each procedure's time between its callers,
//! however much each of them has queued.

mod flows;
mod share;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::flows::{End, Fifo, Flows, Level};
pub use share::{Caller, FlowIds, FlowItem, Share};

/// Once an item has waited this long, arrival order should give way to fair order.
pub const FAIRNESS_DELAY: Duration = Duration::from_millis(10);

/// A [`FlowItem`] that has the names of its share and its caller, and not their hashes.
pub trait QueueItem {
    /// Returns the share that the item's run time counts against.
    fn get_share(&self) -> &Share;
    /// Returns who asked for it.
    fn get_caller(&self) -> &Caller;
    /// Returns its size, which must not change while it is queued.
    fn size_bytes(&self) -> usize;
}

impl<Item: QueueItem> FlowItem for Item {
    fn get_flow_ids(&self) -> FlowIds {
        FlowIds::new(self.get_share(), self.get_caller())
    }

    fn get_size_bytes(&self) -> usize {
        self.size_bytes()
    }

    fn is_urgent(&self) -> bool {
        self.get_share().is_urgent()
    }
}

/// Returns whether a caller that holds `own` of the `total` in use may take more of `limit`.
///
/// It may hold three times what is free. One caller therefore gets three quarters at most, and
/// callers that hold little are the last to be refused.
pub fn is_within_share(own: usize, total: usize, limit: usize) -> bool {
    own < limit.saturating_sub(total).saturating_mul(3)
}

/// Items are in arrival order, at the cost of a deque, from when the queue is empty until
/// [`Self::enable_fairness`]. Then the next item is of the share that was charged least, and of the caller
/// who was charged least in that share.
pub struct FairQueue<Item> {
    urgent: Fifo<Item>,
    /// Empty unless `shares` is.
    arrivals: Fifo<Item>,
    shares: Flows<Share, Flows<Caller, Fifo<Item>>>,
}

impl<Item> Default for FairQueue<Item> {
    fn default() -> Self {
        Self { urgent: Fifo::default(), arrivals: Fifo::default(), shares: Flows::default() }
    }
}

impl<Item: FlowItem> FairQueue<Item> {
    /// Returns the items and their bytes.
    pub fn get_size(&self) -> (usize, usize) {
        let sizes = [self.urgent.get_size(), self.arrivals.get_size(), self.shares.get_size()];
        sizes.into_iter().fold((0, 0), |total, size| (total.0 + size.0, total.1 + size.1))
    }

    /// Returns whether the queue has no item.
    pub fn is_empty(&self) -> bool {
        self.get_size().0 == 0
    }

    /// Returns the items of the share of `item`, or all items while they are in arrival order.
    pub fn count_item_backlog(&self, item: &Item) -> usize {
        match () {
            () if item.is_urgent() => 0,
            () if self.is_fair() => self.count_share_items(item.get_flow_ids()),
            () => self.arrivals.get_size().0,
        }
    }

    /// Returns the items of the share of `ids` that are in fair order.
    pub fn count_share_items(&self, ids: FlowIds) -> usize {
        self.shares.get_flow(ids).map_or(0, |flow| flow.get_size().0)
    }

    /// Returns whether the share and the caller of `item` may take more of `max_count` items and `max_bytes`.
    pub fn has_capacity_for(&mut self, item: &Item, max_count: usize, max_bytes: usize) -> bool {
        let (total_count, total_bytes) = self.get_size();
        if total_count < max_count / 2 && total_bytes < max_bytes / 2 {
            return true;
        }
        self.enable_fairness();
        let ids = item.get_flow_ids();
        let (count, bytes) = match () {
            () if item.is_urgent() => self.urgent.get_size(),
            () => self.shares.get_flow(ids).map_or((0, 0), |callers| {
                // A share that has reached its own limit still admits the callers that have nothing in it.
                let own = callers.get_flow(ids).map_or((0, 0), Level::get_size);
                if own.0 == 0 {
                    (callers.get_size().0 / 2, callers.get_size().1 / 2)
                } else {
                    callers.get_size()
                }
            }),
        };
        is_within_share(count, total_count, max_count) && is_within_share(bytes, total_bytes, max_bytes)
    }

    /// Puts `item` behind its caller's other items of its share.
    pub fn push_back(&mut self, item: Item) {
        self.push(item, End::Back);
    }

    /// Puts `item` ahead of its caller's other items of its share.
    pub fn push_front(&mut self, item: Item) {
        self.push(item, End::Front);
    }

    fn push(&mut self, item: Item, end: End) {
        if item.is_urgent() {
            self.urgent.push_item(item, end);
        } else if self.is_fair() {
            let ids = item.get_flow_ids();
            self.shares.push(item, ids, end);
        } else {
            self.arrivals.push_item(item, end);
        }
    }

    /// Returns whether the items are in fair order.
    pub fn is_fair(&self) -> bool {
        self.shares.get_size().0 > 0
    }

    /// Changes to fair order, until the queue is next empty.
    pub fn enable_fairness(&mut self) {
        while let Some(item) = self.arrivals.pop(&|_| true) {
            let ids = item.get_flow_ids();
            self.shares.push(item, ids, End::Back);
        }
    }

    /// Returns the next item.
    pub fn peek(&self) -> Option<&Item> {
        self.urgent.peek().or_else(|| self.arrivals.peek()).or_else(|| self.shares.peek())
    }

    /// Calls `visit` with every item, in no particular order.
    pub fn visit_items(&self, mut visit: impl FnMut(&Item)) {
        self.urgent.visit_items(&mut visit);
        self.arrivals.visit_items(&mut visit);
        self.shares.visit_items(&mut visit);
    }

    /// Removes the next item.
    pub fn pop(&mut self) -> Option<Item> {
        self.pop_eligible(|_| true)
    }

    /// Removes the next item. In fair order it skips the callers whose next item is not `is_eligible`.
    pub fn pop_eligible(&mut self, is_eligible: impl Fn(&Item) -> bool) -> Option<Item> {
        let is_any = |_: &Item| true;
        let item = self.urgent.pop(&is_any).or_else(|| self.arrivals.pop(&is_any));
        item.or_else(|| self.shares.pop(&is_eligible))
    }

    /// Records that `item`, which has left the queue, ran for `run_time`. That delays its share and its caller.
    pub fn charge(&mut self, item: &Item, run_time: Duration) {
        if self.is_fair() {
            self.charge_flows(item.get_flow_ids(), run_time);
        }
    }

    /// Like [`Self::charge`], for an item that has been passed on.
    pub fn charge_flows(&mut self, ids: FlowIds, run_time: Duration) {
        if self.is_fair() && !run_time.is_zero() {
            self.shares.charge(ids, run_time.as_nanos() as u64);
        }
    }

    /// Removes the items that `is_expired`, as far as no unexpired item of the same caller is ahead of them.
    /// In fair order it takes time proportional to the number of callers.
    pub fn take_expired(&mut self, is_expired: impl Fn(&Item) -> bool) -> Vec<Item> {
        let mut expired = Vec::new();
        self.urgent.take_expired(&is_expired, &mut expired);
        self.arrivals.take_expired(&is_expired, &mut expired);
        self.shares.take_expired(&is_expired, &mut expired);
        expired
    }
}
