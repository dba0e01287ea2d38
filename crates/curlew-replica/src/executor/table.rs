//! The table of calls: one entry for each attempt of a mutation or a task, from its arrival until its last turn.
//!
//! An entry's [`State`] says what it waits for. The queues hold only tickets, and the window and the slow runs only ids.
//! The entries of one session form a *lane*, a list in the order of their numbers. So do the attempts of a call without a
//! session, and those of one task. A call's predecessor, its successor and its other attempts are therefore its neighbours.

use std::sync::Arc;
use std::time::Duration;

use curlew_btree::prefetch_value;
use curlew_protocol::link::LinkResponse;
use curlew_queue::{Caller, FAIRNESS_DELAY, FairQueue, FlowIds, FlowItem};
use curlew_types::limits::{
    MAX_MUTATION_WAIT_MS, MAX_PENDING_BYTES, MAX_PREVIOUS_WAIT_MS, MAX_REQUESTS_PER_CONNECTION,
    MAX_RETRY_AFTER_MS, TARGET_QUEUE_DELAY_MS,
};
use curlew_types::{CallError, CallId, Payload, SessionId, SystemCode, msgpack};
use hashbrown::HashMap;

use super::blame::WorkId;
use super::profiles::ProfileId;
use super::reruns::Reruns;
use super::runner::Inputs;
use super::slots::Slots;
use super::task_selector::SelectedTask;
use crate::mutation::LanePosition;
use crate::{Mutation, Outbox, ReceivedMutation};

const MAX_WAIT: Duration = Duration::from_millis(MAX_MUTATION_WAIT_MS);
const MAX_PREVIOUS_WAIT: Duration = Duration::from_millis(MAX_PREVIOUS_WAIT_MS);
/// The calls that wait for a worker, and those that wait for bandwidth.
const MAX_DEFERRED_COUNT: usize = 4_096;
/// An arrival is refused if its lane has this many entries with its number or a higher one. That bounds each search of a lane.
const MAX_SEARCHED_COUNT: usize = 4 * MAX_REQUESTS_PER_CONNECTION;
/// The sessions in one generation of `refused_numbers`. Forgetting one only makes its next call wait.
const MAX_REFUSED_SESSION_COUNT: usize = 16_384;
/// A table with more slots returns its memory once an eighth of them are in use.
const MIN_SHRINKING_CAPACITY: usize = 16_384;

/// Names an entry until it is removed. A later entry may get the same id.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct EntryId(u32);

pub(super) enum Work {
    Call(ReceivedMutation),
    Task(SelectedTask),
}

/// What a queued entry waits for. Each has a queue.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Resource {
    /// Its first turn on the executor's thread.
    Executor,
    /// Capacity for a large record in the pipeline.
    Bandwidth,
    /// A worker for a slow run.
    Worker,
    /// The right to delay other work, by a reservation or a serial run.
    Exclusion,
    /// The keys that a slow run has reserved.
    ReservedKeys,
}

const RESOURCE_COUNT: usize = Resource::ReservedKeys as usize + 1;

enum State {
    Queued,
    /// It waits for the previous call of its session. `is_reported` says whether its gateway knows that.
    Parked {
        parked_at: Duration,
        is_reported: bool,
    },
    /// It is in the window, or in its turn.
    Scheduled,
    /// It has a slow run, or that run's result waits for its turn.
    Running,
    /// It has this refusal, which is final only if no other attempt of its call commits.
    Refused(Box<CallError>),
}

pub(super) struct Entry {
    pub work: Work,
    pub work_id: WorkId,
    pub flow_ids: FlowIds,
    /// Set when it enters the window. A deploy, an unknown name and blamed work have none, and stay on the executor's thread.
    pub profile: Option<ProfileId>,
    /// Those of its next or current turn.
    pub inputs: Inputs,
    /// Set once it has proved slow.
    pub reruns: Option<Box<Reruns>>,
    state: State,
    position: LanePosition,
    previous: Option<EntryId>,
    next: Option<EntryId>,
}

impl Entry {
    pub fn get_call(&self) -> Option<&ReceivedMutation> {
        if let Work::Call(received) = &self.work { Some(received) } else { None }
    }

    /// A task has an anonymous caller.
    pub fn get_caller(&self) -> &Caller {
        self.get_call().map_or(&None, |received| received.mutation.auth.get_caller())
    }

    fn get_size_bytes(&self) -> usize {
        self.get_call().map_or(0, |received| received.summary.size_bytes)
    }

    /// Returns whether it waits for another entry of its lane.
    fn is_held(&self) -> bool {
        matches!(self.state, State::Parked { .. } | State::Refused(_))
    }

    /// A task has no caller to give up, so it never expires. A call gets as long again for its reruns.
    fn is_expired(&self, now: Duration) -> bool {
        let has_run = self.reruns.as_ref().is_some_and(|reruns| !reruns.is_first_run());
        self.get_call()
            .is_some_and(|received| now >= received.received_at + MAX_WAIT * (1 + u32::from(has_run)))
    }
}

/// Stands for an entry in a queue.
struct Ticket {
    id: EntryId,
    flow_ids: FlowIds,
    size_bytes: usize,
    is_urgent: bool,
}

impl FlowItem for Ticket {
    fn get_flow_ids(&self) -> FlowIds {
        self.flow_ids
    }

    fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    fn is_urgent(&self) -> bool {
        self.is_urgent
    }
}

type SessionKey = (SessionId, Option<Arc<str>>);

pub(super) struct CallTable {
    /// The limit on the calls that wait for the executor, and again on the held ones.
    max_count: usize,
    entries: Slots<Entry>,
    /// The last entry of each lane. Never iterated, so its order cannot affect behaviour.
    lane_ends: HashMap<u64, EntryId>,
    /// By [`Resource`].
    queues: [FairQueue<Ticket>; RESOURCE_COUNT],
    /// The entries that are [held](Entry::is_held), and their bytes.
    held_count: usize,
    held_bytes: usize,
    /// The part of `held_count` that is refused.
    refused_count: usize,
    /// How long the call that left the executor's queue last had waited.
    last_wait: Duration,
    /// Each session's last call that was refused for good without a record: the newer and the older generation.
    /// They are never iterated either.
    refused_numbers: [HashMap<SessionKey, u64>; 2],
}

impl std::ops::Index<EntryId> for CallTable {
    type Output = Entry;

    fn index(&self, id: EntryId) -> &Entry {
        &self.entries[id.0 as usize]
    }
}

impl std::ops::IndexMut<EntryId> for CallTable {
    fn index_mut(&mut self, id: EntryId) -> &mut Entry {
        &mut self.entries[id.0 as usize]
    }
}

impl CallTable {
    pub fn new(max_count: usize) -> Self {
        Self {
            max_count,
            entries: Slots::new(),
            lane_ends: HashMap::new(),
            queues: Default::default(),
            held_count: 0,
            held_bytes: 0,
            refused_count: 0,
            last_wait: Duration::ZERO,
            refused_numbers: Default::default(),
        }
    }

    /// Starts to load the entry `id` into the cache.
    pub fn prefetch_entry(&self, id: EntryId) {
        self.entries.prefetch_slot(id.0 as usize);
    }

    /// Queues each of `calls` for the executor, or refuses it.
    pub fn insert_calls(&mut self, calls: Vec<ReceivedMutation>, outbox: &mut Outbox) {
        let mut calls = calls.into_iter();
        while let Some(received) = calls.next() {
            calls.as_slice().get(5).inspect(|later| prefetch_value(*later));
            if let Some(later) = calls.as_slice().get(1)
                && let Some(lane_end) = self.lane_ends.get(&later.summary.position.lane_hash)
            {
                self.prefetch_entry(*lane_end);
            }
            self.insert_call(received, outbox);
        }
    }

    fn insert_call(&mut self, received: ReceivedMutation, outbox: &mut Outbox) {
        let summary = received.summary;
        let id = self.insert_entry(Work::Call(received), summary.work_id, summary.flow_ids, summary.position);
        let earlier = self
            .list_backwards(self[id].previous)
            .take_while(|other| self[*other].position.number >= summary.position.number);
        if earlier.chain(self.list_forwards(self[id].next)).nth(MAX_SEARCHED_COUNT - 1).is_none() {
            self.enqueue_entry(id, Resource::Executor, outbox);
        } else {
            self.refuse_call(
                id,
                "4,096 attempts of this mutation or of its session's later ones are waiting",
                outbox,
            );
        }
    }

    /// Adds `task` as scheduled.
    pub fn insert_task(&mut self, task: SelectedTask, flow_ids: FlowIds) -> EntryId {
        let work_id = WorkId::from_task(&task.position);
        self.insert_entry(Work::Task(task), work_id, flow_ids, LanePosition::from_work_id(work_id))
    }

    fn insert_entry(
        &mut self,
        work: Work,
        work_id: WorkId,
        flow_ids: FlowIds,
        position: LanePosition,
    ) -> EntryId {
        let id = EntryId(self.entries.get_vacant_index() as u32);
        let lane_end = self.lane_ends.insert(position.lane_hash, id);
        let later_ids =
            self.list_backwards(lane_end).take_while(|other| self[*other].position.number > position.number);
        let next = later_ids.take(MAX_SEARCHED_COUNT).last();
        let previous = next.map_or(lane_end, |next| self[next].previous);
        if let Some((next, lane_end)) = next.zip(lane_end) {
            self[next].previous = Some(id);
            self.lane_ends.insert(position.lane_hash, lane_end);
        }
        if let Some(previous) = previous {
            self[previous].next = Some(id);
        }
        let (inputs, state) = (
            Inputs { time_ms: 0, clock_lag_ms: 0, random_seed: [0; 32], may_catch_up: false },
            State::Scheduled,
        );
        self.entries.insert(Entry {
            work,
            work_id,
            flow_ids,
            profile: None,
            inputs,
            reruns: None,
            state,
            position,
            previous,
            next,
        });
        id
    }

    /// Removes an entry that is not queued. Its parked successors stay parked, since its client may send it again.
    pub fn remove_entry(&mut self, id: EntryId) -> Work {
        self.set_state(id, State::Scheduled);
        let Entry { work, position, previous, next, .. } = self.entries.remove(id.0 as usize);
        if let Some(previous) = previous {
            self[previous].next = next;
        }
        match (previous, next) {
            (_, Some(next)) => self[next].previous = previous,
            (Some(previous), None) => _ = self.lane_ends.insert(position.lane_hash, previous),
            (None, None) => _ = self.lane_ends.remove(&position.lane_hash),
        }
        work
    }

    /// Like [`Self::remove_entry`], for an entry that is known to be a call's.
    pub fn remove_call(&mut self, id: EntryId) -> ReceivedMutation {
        let Work::Call(received) = self.remove_entry(id) else { unreachable!("the entry is a task's") };
        received
    }

    /// Removes a call that is not queued, and answers it with `overloaded`.
    fn refuse_call(&mut self, id: EntryId, message: &str, outbox: &mut Outbox) {
        // By then the calls that are ahead of it have left the queue.
        let delay_ms = (self.last_wait.as_millis() as u64).clamp(TARGET_QUEUE_DELAY_MS, MAX_RETRY_AFTER_MS);
        let mut data = Vec::new();
        msgpack::write_map_len(&mut data, 1);
        msgpack::write_str(&mut data, "retryAfterMs");
        msgpack::write_int(&mut data, delay_ms as i64);
        let error = CallError {
            data: Some(Payload(data.into())),
            ..CallError::system(SystemCode::Overloaded, message)
        };
        outbox.refuse(self.remove_call(id).address, error);
    }

    fn set_state(&mut self, id: EntryId, state: State) -> State {
        let entry = &mut self.entries[id.0 as usize];
        let (was_held, old_state) = (entry.is_held(), std::mem::replace(&mut entry.state, state));
        self.refused_count += usize::from(matches!(entry.state, State::Refused(_)));
        self.refused_count -= usize::from(matches!(old_state, State::Refused(_)));
        if entry.is_held() && !was_held {
            self.held_count += 1;
            self.held_bytes += entry.get_size_bytes();
        } else if was_held && !entry.is_held() {
            self.held_count -= 1;
            self.held_bytes -= entry.get_size_bytes();
        }
        old_state
    }

    /// Notes that a slow run of a scheduled entry starts, or that its result takes a turn.
    pub fn set_running(&mut self, id: EntryId, is_running: bool) {
        self.set_state(id, if is_running { State::Running } else { State::Scheduled });
    }

    fn create_ticket(&mut self, id: EntryId) -> Ticket {
        self.set_state(id, State::Queued);
        let entry = &self[id];
        // Reruns go first, or an overload would leave workers only for first runs.
        let is_urgent = entry.reruns.as_ref().is_some_and(|reruns| !reruns.is_first_run())
            || entry.get_call().is_some_and(|received| received.share.is_urgent());
        Ticket { id, flow_ids: entry.flow_ids, size_bytes: entry.get_size_bytes(), is_urgent }
    }

    /// Makes a scheduled entry wait for `resource`. It may refuse a call that has not run on a worker yet.
    pub fn enqueue_entry(&mut self, id: EntryId, resource: Resource, outbox: &mut Outbox) {
        let (max_count, message) = match resource {
            Resource::Executor | Resource::ReservedKeys => {
                (self.max_count, "the leader's queue of mutations is full")
            }
            Resource::Bandwidth => {
                (MAX_DEFERRED_COUNT, "the leader's queue of 4,096 large mutations is full")
            }
            Resource::Worker | Resource::Exclusion => {
                (MAX_DEFERRED_COUNT, "the leader's queue of 4,096 slow mutations is full")
            }
        };
        let may_refuse = self[id].get_call().is_some()
            && self[id].reruns.as_ref().is_none_or(|reruns| reruns.is_first_run());
        let (ticket, queue) = (self.create_ticket(id), &mut self.queues[resource as usize]);
        if may_refuse && !queue.has_capacity_for(&ticket, max_count, MAX_PENDING_BYTES) {
            return self.refuse_call(id, message, outbox);
        }
        queue.push_back(ticket);
        if resource != Resource::Executor {
            queue.enable_fairness();
        }
    }

    /// Makes a call that has left the executor's queue the next of its caller in it.
    pub fn requeue_call(&mut self, id: EntryId) {
        let ticket = self.create_ticket(id);
        self.queues[Resource::Executor as usize].push_front(ticket);
    }

    /// Returns the entry that gets `resource` next.
    pub fn peek_entry(&self, resource: Resource) -> Option<&Entry> {
        self.queues[resource as usize].peek().map(|ticket| &self[ticket.id])
    }

    /// Schedules the entry that gets `resource` next, and notes the delay that a call's reply is to report.
    #[inline]
    pub fn pop_entry(&mut self, now: Duration, resource: Resource) -> Option<EntryId> {
        let queue = Some(&mut self.queues[resource as usize]).filter(|queue| !queue.is_empty())?;
        let ticket = queue.pop()?;
        queue.peek().inspect(|next| self.entries.prefetch_slot(next.id.0 as usize));
        let entry = &mut self.entries[ticket.id.0 as usize];
        entry.state = State::Scheduled;
        if let Work::Call(received) = &mut entry.work {
            let wait = now.saturating_sub(received.received_at);
            if wait >= FAIRNESS_DELAY {
                queue.enable_fairness();
            }
            received.address.record_wait(wait, &received.share, queue.count_item_backlog(&ticket));
            self.last_wait = wait;
        }
        Some(ticket.id)
    }

    /// Returns the entries that wait for `resource`.
    pub fn count_queued(&self, resource: Resource) -> usize {
        self.queues[resource as usize].get_size().0
    }

    /// Returns the entries of the share of `flow_ids` that wait for a worker or for bandwidth.
    pub fn count_deferred(&self, flow_ids: FlowIds) -> usize {
        [Resource::Worker, Resource::Bandwidth]
            .map(|resource| self.queues[resource as usize].count_share_items(flow_ids))
            .iter()
            .sum()
    }

    /// Charges the procedure and the caller of `flow_ids` for having used `resource` for `duration`.
    pub fn charge_flows(&mut self, resource: Resource, flow_ids: FlowIds, duration: Duration) {
        let queue = &mut self.queues[resource as usize];
        if duration >= FAIRNESS_DELAY {
            queue.enable_fairness();
        }
        queue.charge_flows(flow_ids, duration);
    }

    /// Returns whether every entry waits for a call that has yet to arrive.
    pub fn has_only_held_entries(&self) -> bool {
        self.entries.len() == self.held_count
    }

    /// Returns the calls that wait for the executor or for each other, and their bytes.
    pub fn get_waiting_size(&self) -> (usize, usize) {
        let (count, size_bytes) = self.queues[Resource::Executor as usize].get_size();
        (count + self.held_count, size_bytes + self.held_bytes)
    }

    fn list_backwards(&self, start: Option<EntryId>) -> impl Iterator<Item = EntryId> {
        std::iter::successors(start, |id| self[*id].previous)
    }

    fn list_forwards(&self, start: Option<EntryId>) -> impl Iterator<Item = EntryId> {
        std::iter::successors(start, |id| self[*id].next)
    }

    fn list_other_attempts(&self, id: EntryId) -> impl Iterator<Item = EntryId> {
        let is_attempt = move |other: &EntryId| self[*other].position.number == self[id].position.number;
        let earlier = self.list_backwards(self[id].previous).take_while(is_attempt);
        earlier.chain(self.list_forwards(self[id].next).take_while(is_attempt))
    }

    /// Returns whether another entry of the same task has had its first turn, and may still commit.
    pub fn has_deferred_attempt(&self, id: EntryId) -> bool {
        self.list_other_attempts(id).any(|other| !matches!(self[other].state, State::Scheduled))
    }

    /// Returns whether the call awaits a previous one, and the entry before it in its lane is not scheduled.
    pub fn may_precede_previous(&self, id: EntryId) -> bool {
        let Entry { position, previous, .. } = self[id];
        position.awaits_previous
            && previous.is_some_and(|previous| !matches!(self[previous].state, State::Scheduled))
    }

    fn is_held_full(&self) -> bool {
        self.held_count >= self.max_count || self.held_bytes >= MAX_PENDING_BYTES
    }

    /// Holds a scheduled call until [`Self::release_successors`] is called for the one before it.
    ///
    /// At the limit, the session's last parked call is refused. So the calls that remain can all run.
    pub fn park_call(&mut self, now: Duration, id: EntryId, outbox: &mut Outbox) {
        let is_full = self.is_held_full();
        self.set_state(id, State::Parked { parked_at: now, is_reported: false });
        if is_full {
            let lane_end = self.lane_ends.get(&self[id].position.lane_hash).copied();
            let is_parked = |other: &EntryId| matches!(self[*other].state, State::Parked { .. });
            let last = self.list_backwards(lane_end).take(MAX_SEARCHED_COUNT).find(is_parked).unwrap_or(id);
            self.refuse_call(
                last,
                "the leader's table of mutations that wait for an earlier one is full",
                outbox,
            );
        }
    }

    /// Queues the parked attempts of the session's next call again. Each releases the next as it enters the window.
    ///
    /// The call's own attempts follow once it `is_decided`. Before that it may be parked again, and they would release it in turn.
    pub fn release_successors(&mut self, id: EntryId, is_decided: bool) {
        if self.held_count == 0 {
            return;
        }
        let successor = self
            .list_forwards(self[id].next)
            .find(|other| self[*other].position.number > self[id].position.number);
        let successors = successor
            .into_iter()
            .flat_map(|first| [first].into_iter().chain(self.list_other_attempts(first)));
        let candidates = self.list_other_attempts(id).take_while(|_| is_decided).chain(successors);
        let parked: smallvec::SmallVec<[_; 4]> =
            candidates.filter(|other| matches!(self[*other].state, State::Parked { .. })).collect();
        parked.into_iter().rev().for_each(|other| self.requeue_call(other));
    }

    /// Gives a scheduled call the refusal `error`. Removes and returns the refusals that no longer depend on another attempt.
    pub fn add_refusal(&mut self, id: EntryId, error: CallError) -> Vec<(ReceivedMutation, CallError)> {
        if self.list_other_attempts(id).all(|other| matches!(self[other].state, State::Refused(_))) {
            let others = Vec::from_iter(self.list_other_attempts(id));
            let mut refusals = Vec::from_iter(others.into_iter().map(|other| self.take_refusal(other)));
            refusals.push((self.remove_call(id), error));
            refusals
        } else if self.is_held_full() {
            vec![(self.remove_call(id), error.into_unknown())]
        } else {
            self.set_state(id, State::Refused(Box::new(error)));
            Vec::new()
        }
    }

    /// Returns the calls whose refusals depend on another attempt.
    pub fn list_refusals(&self) -> Vec<EntryId> {
        let refused = self.entries.iter().filter(|(_, entry)| matches!(entry.state, State::Refused(_)));
        refused.take(self.refused_count).map(|(index, _)| EntryId(index as u32)).collect()
    }

    /// Removes one of [`Self::list_refusals`].
    pub fn take_refusal(&mut self, id: EntryId) -> (ReceivedMutation, CallError) {
        let State::Refused(error) = self.set_state(id, State::Scheduled) else {
            unreachable!("the entry is not refused")
        };
        (self.remove_call(id), *error)
    }

    /// Returns the parked calls that are unreported or may have waited too long, in the order of their numbers.
    fn list_due_parked(&self, now: Duration) -> impl Iterator<Item = EntryId> + use<> {
        let is_due = |entry: &Entry| {
            matches!(entry.state, State::Parked { parked_at, is_reported }
                if !is_reported || now >= parked_at + MAX_PREVIOUS_WAIT || entry.is_expired(now))
        };
        let held = self.entries.iter().filter(|(_, entry)| entry.is_held()).take(self.held_count);
        // The sort keys are copied, because each comparison of two entries would miss the cache twice.
        let mut keys = Vec::from_iter(
            held.filter(|(_, entry)| is_due(entry))
                .map(|(index, entry)| (entry.position.number, index as u32)),
        );
        keys.sort_unstable();
        keys.into_iter().map(|(_, index)| EntryId(index))
    }

    /// Notes that a call will get no outcome, so that the next call of its session does not wait for one.
    pub fn record_final_refusal(&mut self, id: EntryId) {
        if self.refused_numbers[0].len() >= MAX_REFUSED_SESSION_COUNT {
            self.refused_numbers[1] = std::mem::take(&mut self.refused_numbers[0]);
        }
        if let Some((session, number)) =
            self[id].get_call().and_then(|received| get_session_position(&received.mutation))
        {
            let highest = self.refused_numbers[0].entry(session).or_default();
            *highest = number.max(*highest);
        }
        self.release_successors(id, true);
    }

    /// Returns whether the call that `mutation` names as its previous one was refused for good.
    pub fn is_previous_refused(&self, mutation: &Mutation) -> bool {
        get_session_position(mutation).zip(mutation.order).is_some_and(|((session, _), order)| {
            self.refused_numbers.iter().any(|numbers| numbers.get(&session) >= Some(&order.previous))
        })
    }

    /// Refuses the calls that have waited too long, and reports the newly parked ones, whose credits other callers would wait for.
    pub fn refuse_expired(&mut self, now: Duration, outbox: &mut Outbox) {
        for index in 0..RESOURCE_COUNT {
            for ticket in
                self.queues[index].take_expired(|ticket| self.entries[ticket.id.0 as usize].is_expired(now))
            {
                self.refuse_call(ticket.id, "the mutation has waited on the leader for over 5 s", outbox);
            }
        }
        for id in self.list_due_parked(now) {
            let is_expired = self[id].is_expired(now);
            let Entry {
                state: State::Parked { parked_at, is_reported },
                work: Work::Call(received),
                previous,
                ..
            } = &mut self[id]
            else {
                unreachable!("only a call is parked")
            };
            if is_expired || previous.is_none() && now >= *parked_at + MAX_PREVIOUS_WAIT {
                self.refuse_call(id, "the session's previous mutation has not run", outbox);
            } else if !std::mem::replace(is_reported, true) {
                outbox.respond(received.address.link, LinkResponse::Parked { id: received.address.id });
            }
        }
        if self.entries.capacity() >= MIN_SHRINKING_CAPACITY.max(8 * self.entries.len()) {
            self.entries.shrink_to_fit();
            self.lane_ends.shrink_to_fit();
        }
    }

    /// Removes every entry, and returns each call to its gateway, because this node does not lead. None has a record.
    pub fn redirect_all(&mut self, outbox: &mut Outbox) {
        let table = std::mem::replace(self, Self::new(self.max_count));
        let mut calls = Vec::from_iter(table.entries.iter().filter_map(|(_, entry)| entry.get_call()));
        calls.sort_by_key(|received| (received.received_at, received.address.id));
        calls.into_iter().for_each(|received| outbox.redirect(received.address, false));
    }
}

fn get_session_position(mutation: &Mutation) -> Option<(SessionKey, u64)> {
    let CallId::Session { session, number } = mutation.call_id else { return None };
    Some(((session, mutation.auth.subject.clone()), number))
}
