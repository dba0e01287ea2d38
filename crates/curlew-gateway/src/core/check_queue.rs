//! Groups the access checks that wait for a node into requests, and shares the requests between callers.
//!
//! Urgent checks go first, and among them those of the caller with the fewest unanswered requests. A caller with a
//! backlog gets requests of its own, which the node charges to it, so no other caller's check waits for that backlog.

use std::collections::{BTreeMap, HashMap};

use curlew_protocol::access::MAX_CHECKS_PER_REQUEST;
use curlew_queue::Caller;

use super::rooms::MembershipKey;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Urgent,
    Background,
}

/// Orders one caller's checks. No two queued checks have the same `index`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CheckKey {
    pub urgency: Urgency,
    pub index: u64,
}

/// The other checks that a check's request may have.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Batching {
    AnyCaller,
    SameCaller,
    Isolated,
}

/// The urgency of a caller's first check, its unanswered requests, and the index of that check.
type CallerRank = (Urgency, usize, u64);

#[derive(Default)]
struct CallerQueue {
    checks: BTreeMap<CheckKey, (MembershipKey, Batching)>,
    /// The unanswered requests that have a check of this caller.
    request_count: usize,
}

impl CallerQueue {
    fn get_rank(&self) -> Option<CallerRank> {
        self.checks.first_key_value().map(|(key, _)| (key.urgency, self.request_count, key.index))
    }

    /// Returns the number of checks in its next request of `urgency`, and whether other callers may share that.
    fn plan_batch(&self, urgency: Urgency) -> (usize, bool) {
        let (mut check_count, mut is_shareable) = (0, self.request_count == 0);
        let checks = self.checks.iter().take_while(|(key, _)| key.urgency == urgency);
        for (_, &(_, batching)) in checks.take(MAX_CHECKS_PER_REQUEST) {
            if batching == Batching::Isolated {
                return (check_count.max(1), false);
            }
            is_shareable &= batching == Batching::AnyCaller;
            check_count += 1;
        }
        (check_count, is_shareable)
    }
}

#[derive(Default)]
pub(super) struct CheckQueue {
    /// Never iterated, so its order cannot affect behaviour. Each has a check or an unanswered request.
    callers: HashMap<Caller, CallerQueue>,
    /// The callers that have a check.
    order: BTreeMap<CallerRank, Caller>,
}

impl CheckQueue {
    pub fn insert_check(
        &mut self,
        caller: &Caller,
        key: CheckKey,
        membership: MembershipKey,
        batching: Batching,
    ) {
        self.update_caller(caller, |queue| _ = queue.checks.insert(key, (membership, batching)));
    }

    pub fn remove_check(&mut self, caller: &Caller, key: CheckKey) {
        self.update_caller(caller, |queue| _ = queue.checks.remove(&key));
    }

    /// Returns the urgency of the next batch, and the number of unanswered requests of its first caller.
    pub fn peek_batch(&self) -> Option<(Urgency, usize)> {
        self.order.first_key_value().map(|(&(urgency, request_count, _), _)| (urgency, request_count))
    }

    /// Removes the checks of one request of `urgency`. Returns them, and their callers for [`Self::finish_request`].
    pub fn take_batch(&mut self, urgency: Urgency) -> (Vec<MembershipKey>, Vec<Caller>) {
        let (mut memberships, mut callers) = (Vec::new(), Vec::new());
        while let Some((_, caller)) = self.order.first_key_value().filter(|(rank, _)| rank.0 == urgency) {
            let caller = caller.clone();
            let (check_count, is_shareable) = self.callers[&caller].plan_batch(urgency);
            let can_append = is_shareable && memberships.len() + check_count <= MAX_CHECKS_PER_REQUEST;
            if !can_append && !callers.is_empty() {
                break;
            }
            self.update_caller(&caller, |queue| {
                let checks = std::iter::from_fn(|| queue.checks.pop_first()).take(check_count);
                memberships.extend(checks.map(|(_, (membership, _))| membership));
                queue.request_count += 1;
            });
            callers.push(caller);
            if !is_shareable {
                break;
            }
        }
        (memberships, callers)
    }

    pub fn finish_request(&mut self, callers: &[Caller]) {
        callers.iter().for_each(|caller| self.update_caller(caller, |queue| queue.request_count -= 1));
    }

    fn update_caller(&mut self, caller: &Caller, update: impl FnOnce(&mut CallerQueue)) {
        let queue = self.callers.entry(caller.clone()).or_default();
        if let Some(rank) = queue.get_rank() {
            self.order.remove(&rank);
        }
        update(queue);
        if let Some(rank) = queue.get_rank() {
            self.order.insert(rank, caller.clone());
        } else if queue.request_count == 0 {
            self.callers.remove(caller);
        }
    }
}
