//! Chooses which queued occurrences of one action to claim, within its limits on concurrency.
//!
//! Only the request callback knows an occurrence's origin. While no origin can be at its limit, occurrences are claimed
//! in their order. Otherwise a *probe* first runs the callback for each, and one whose origin is full waits in memory,
//! unclaimed. So a slow origin costs no records, and the occurrences behind it pass.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use curlew_state::Version;
use curlew_types::internal_calls::QueueKey;
use curlew_types::{ActionLimits, TaskId};

/// The attempts that are claimed and whose request is not built yet. It bounds one claim's record too.
const MAX_UNBUILT_ATTEMPTS: usize = 256;
/// The size of the requests in flight, of which each origin gets a share.
const MAX_REQUEST_BYTES: usize = 64 << 20;
/// The least share of an origin, so that a few origins that hang stop no other.
const MIN_ORIGIN_BYTES: usize = 1 << 20;
/// The size of the requests in flight at which no origin gets even that.
const MAX_TOTAL_REQUEST_BYTES: usize = 2 * MAX_REQUEST_BYTES;
const MAX_RUNNING_PROBES: usize = 64;
/// The occurrences that wait for a full origin. Each takes about 60 bytes. Past it, they delay the others.
const MAX_WAITING_OCCURRENCES: usize = 1 << 20;

/// An attempt's share of its action's limits.
pub(super) struct Slot {
    pub key: QueueKey,
    origin: Option<Arc<str>>,
    /// The size of its request, once that is built.
    request_bytes: Option<usize>,
}

#[derive(Default)]
struct Origin {
    slot_count: usize,
    request_bytes: usize,
    waiting: VecDeque<QueueKey>,
}

#[derive(Default)]
pub(super) struct ActionQueue {
    /// Each stored entry through this one has a slot or a probe, waits for its origin, or is in `returned`.
    last_read_key: Option<QueueKey>,
    returned: BTreeSet<QueueKey>,
    /// Only those with a slot or a waiting occurrence.
    origins: BTreeMap<Arc<str>, Origin>,
    slot_count: usize,
    unbuilt_count: usize,
    /// The size of the largest request so far, which is assumed for each that is not built yet.
    max_request_bytes: usize,
    probe_count: usize,
}

/// Returns the part of `slot_count` that one action or origin may hold, so that one that hangs leaves slots to the others.
fn compute_share(slot_count: usize) -> usize {
    (slot_count - slot_count.div_ceil(4)).max(slot_count.min(1))
}

impl Slot {
    /// Returns the origin of the attempt's request, which is empty while it is unknown.
    pub fn get_origin(&self) -> Arc<str> {
        self.origin.clone().unwrap_or_default()
    }
}

impl ActionQueue {
    /// Returns whether it holds nothing that the stored queue lacks.
    pub fn is_idle(&self) -> bool {
        self.slot_count + self.probe_count == 0 && self.origins.is_empty()
    }

    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    /// Returns the occurrences of `action` to claim now, and those to probe. The size limit has capacity for
    /// `response_count` responses besides those of other actions.
    pub fn select_occurrences(
        &mut self,
        version: &Version,
        action: TaskId,
        limits: &ActionLimits,
        response_count: usize,
    ) -> (Vec<Slot>, Vec<QueueKey>) {
        let max_slot_count = compute_share(response_count);
        // The first claims precede any known size, and can pass an origin's share. That costs the others nothing.
        let clamp_bytes = |origin_bytes: usize| origin_bytes.min(compute_share(MAX_REQUEST_BYTES));
        let used_bytes: usize = self.origins.values().map(|origin| clamp_bytes(origin.request_bytes)).sum();
        let free_count = match used_bytes {
            ..MAX_TOTAL_REQUEST_BYTES => {
                limits.get_concurrency().min(max_slot_count).saturating_sub(self.slot_count)
            }
            _ => 0,
        };
        let free_count = free_count.min(MAX_UNBUILT_ATTEMPTS - self.unbuilt_count);
        // An attempt with an unknown origin counts for every origin.
        let unknown_count =
            self.slot_count - self.origins.values().map(|origin| origin.slot_count).sum::<usize>();
        let unused_count = max_slot_count.saturating_sub(self.slot_count);
        // Like an action, an origin gets a share of what the others leave.
        let count_origin_slots = |origin_count: usize, origin_bytes: usize, selected_count: usize| {
            let held_count = origin_count + unknown_count;
            let share = compute_share(unused_count - selected_count + held_count);
            let share_bytes =
                compute_share((MAX_REQUEST_BYTES + clamp_bytes(origin_bytes)).saturating_sub(used_bytes))
                    .max(MIN_ORIGIN_BYTES);
            let request_count =
                share_bytes.saturating_sub(origin_bytes).div_ceil(self.max_request_bytes.max(1));
            (limits.get_concurrency_per_origin().min(share).saturating_sub(held_count))
                .min(request_count.saturating_sub(self.unbuilt_count + selected_count))
        };
        let (mut slots, mut fullest_count, mut fullest_bytes, mut waiting_count) = (Vec::new(), 0, 0, 0);
        for (name, origin) in &mut self.origins {
            let count = count_origin_slots(origin.slot_count, origin.request_bytes, slots.len())
                .min(free_count - slots.len());
            for key in origin.waiting.drain(..count.min(origin.waiting.len())) {
                origin.slot_count += 1;
                slots.push(Slot { key, origin: Some(Arc::clone(name)), request_bytes: None });
            }
            fullest_count = fullest_count.max(origin.slot_count);
            fullest_bytes = fullest_bytes.max(origin.request_bytes);
            waiting_count += origin.waiting.len();
        }
        let safe_count = count_origin_slots(fullest_count, fullest_bytes, slots.len());
        let keys = self.take_keys(version, action, safe_count.min(free_count - slots.len()));
        slots.extend(keys.into_iter().map(|key| Slot { key, origin: None, request_bytes: None }));
        let needs_probes = slots.len() < free_count && waiting_count < MAX_WAITING_OCCURRENCES;
        let probes = self.take_keys(
            version,
            action,
            if needs_probes { MAX_RUNNING_PROBES - self.probe_count } else { 0 },
        );
        self.slot_count += slots.len();
        self.unbuilt_count += slots.len();
        self.probe_count += probes.len();
        (slots, probes)
    }

    fn take_keys(&mut self, version: &Version, action: TaskId, max_count: usize) -> Vec<QueueKey> {
        let mut keys = Vec::from_iter(std::iter::from_fn(|| self.returned.pop_first()).take(max_count));
        if keys.len() < max_count {
            let unread =
                version.list_queued_occurrences(action, self.last_read_key.as_ref(), max_count - keys.len());
            self.last_read_key = unread.last().cloned().or(self.last_read_key.take());
            keys.extend(unread);
        }
        keys
    }

    /// Ends the probe of `key`, which found its `origin` or has to be repeated.
    pub fn finish_probe(&mut self, key: QueueKey, origin: Option<&str>) {
        self.probe_count -= 1;
        match origin {
            Some(origin) => self.origins.entry(origin.into()).or_default().waiting.push_back(key),
            None => _ = self.returned.insert(key),
        }
    }

    /// Returns a slot for an attempt of an earlier leader. It counts for no origin until [`Self::set_origin`].
    pub fn add_orphan_slot(&mut self) -> Slot {
        let mut slot = Slot { key: QueueKey(Bytes::new()), origin: None, request_bytes: Some(0) };
        self.slot_count += 1;
        self.set_origin(&mut slot, "");
        slot
    }

    /// Moves `slot`, which has no request of this node, to `origin`.
    pub fn set_origin(&mut self, slot: &mut Slot, origin: &str) {
        let origin = Arc::<str>::from(origin);
        self.origins.entry(Arc::clone(&origin)).or_default().slot_count += 1;
        self.leave_origin(slot.origin.replace(origin), 0);
    }

    /// Notes the request that was built for `slot`.
    pub fn record_request(&mut self, slot: &mut Slot, origin: &str, size_bytes: usize) {
        self.set_origin(slot, origin);
        slot.request_bytes = Some(size_bytes);
        self.unbuilt_count -= 1;
        self.origins.get_mut(origin).expect("the origin has the slot").request_bytes += size_bytes;
        self.max_request_bytes = self.max_request_bytes.max(size_bytes);
    }

    /// Frees `slot`. If its claim did not take effect, a later selection has its occurrence again.
    pub fn release_slot(&mut self, version: &Version, Slot { key, origin, request_bytes }: Slot) {
        self.slot_count -= 1;
        self.leave_origin(origin, request_bytes.unwrap_or(0));
        if request_bytes.is_none() {
            self.unbuilt_count -= 1;
            self.returned.extend(Some(key).filter(|key| version.is_occurrence_queued(key)));
        }
    }

    fn leave_origin(&mut self, name: Option<Arc<str>>, request_bytes: usize) {
        let Some(name) = name else { return };
        let origin = self.origins.get_mut(&name).expect("an origin with a slot is listed");
        origin.slot_count -= 1;
        origin.request_bytes -= request_bytes;
        if origin.slot_count == 0 && origin.waiting.is_empty() {
            self.origins.remove(&name);
        }
    }
}
