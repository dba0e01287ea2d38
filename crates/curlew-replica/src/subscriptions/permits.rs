//! Limits each restricted link to the events that a token which it has presented may read.
//!
//! A *permit* covers one room of one link. It is unbounded while it has a *witness*: an allowing verdict whose token has
//! neither expired nor been revoked, and whose reads are unchanged. Otherwise it covers the events through a position.
//! The link's stream passes through this machine, which has matched each record's writes before it sees its events.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use curlew_protocol::access::{AccessCheck, AccessVerdict, WithdrawalSearch, read_token_expiry_ms};
use curlew_protocol::link::{LinkResponse, RequestId};
use curlew_protocol::permits::{PermitResponse, RoomPage};
use curlew_state::{ReadIndex, ReadSet, RecentWrites, TreeSet, Version, WrittenKeys};
use curlew_types::limits::ACCESS_TIME_VALIDITY_MS;
use curlew_types::{Cursor, Position, RoomAddress, Seq};

use super::grants::{MAX_EXACT_READ_BYTES, is_verdict_current};
use crate::{AccessResults, LinkId, Outbox};

/// The memory of a permit besides its address, and its witness's subject and reads.
const PERMIT_OVERHEAD_BYTES: usize = 448;
/// A listener reads the history only while each of its rooms has a permit, so no budget is smaller.
const MIN_BUDGET_BYTES: usize = 16 * PERMIT_OVERHEAD_BYTES;
/// The event data of the pages that answer one request. They are outside the stream's window.
const MAX_PAGES_BYTES: usize = 256 << 10;
const MAX_ROOMS_PER_NOTICE: usize = 4096;
/// How long after its revocation a token extends an existing permit through the revoking record.
const LAST_EVENTS_PERIOD_MS: u64 = 3000;

/// A link, and a number that increases with the age of its permits.
type PermitKey = (LinkId, u64);

struct Permit {
    room: RoomAddress,
    witness: Option<Witness>,
    /// The end of the readable events while there is no witness.
    allowed_through: Position,
    /// The end of the events that the link has been sent, or `None` while the room is in its stream.
    paused_at: Option<Position>,
}

impl Permit {
    /// Returns the end of the events that the link may read, if its stream is at `frontier`.
    fn get_readable_end(&self, frontier: Position) -> Position {
        if self.witness.is_some() { frontier } else { frontier.min(self.allowed_through) }
    }
}

struct Witness {
    subject: Option<Arc<str>>,
    /// When the token expires, or the verdict of a function that read the time.
    expires_ms: u64,
    size_bytes: usize,
}

struct LinkPermits {
    /// The frontier that the link was last sent.
    frontier: Cursor,
    /// Never iterated, so its order cannot affect behaviour.
    ids: HashMap<RoomAddress, u64>,
    permits: BTreeMap<u64, Permit>,
    /// The permits without a witness whose rooms are still in the stream, by `allowed_through`.
    ending: BTreeSet<(Position, u64)>,
    /// The permits that no check [for the history](AccessCheck::is_for_history) has renewed. They are evicted first.
    stream_only: BTreeSet<u64>,
    size_bytes: usize,
}

impl LinkPermits {
    fn find_permit(&self, room: &str) -> Option<&Permit> {
        self.ids.get(room).map(|id| &self.permits[id])
    }
}

/// A restricted link's `ReadHistory`.
pub struct PermittedRead {
    pub(crate) link: LinkId,
    pub(crate) id: RequestId,
    pub(crate) rooms: Vec<RoomAddress>,
    pub(crate) after: Position,
    pub(crate) max_bytes: usize,
}

#[derive(Default)]
pub(super) struct Permits {
    links: BTreeMap<LinkId, LinkPermits>,
    by_reads: ReadIndex<PermitKey>,
    by_expiry: BTreeSet<(u64, PermitKey)>,
    by_subject: BTreeSet<(Arc<str>, PermitKey)>,
    /// The subscriptions that the router has yet to be told to end. It counts how often it has added each.
    released: BTreeMap<LinkId, Vec<RoomAddress>>,
    last_id: u64,
    max_bytes: usize,
    has_reported_eviction: bool,
}

fn measure_permit(room: &str) -> usize {
    PERMIT_OVERHEAD_BYTES + room.len()
}

impl Permits {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes: max_bytes.max(MIN_BUDGET_BYTES), ..Self::default() }
    }

    /// Returns the trees whose written keys the witnesses need.
    pub fn get_trees(&self) -> TreeSet {
        self.by_reads.get_trees()
    }

    /// Returns the subscriptions that the router must end, because their rooms have left their streams.
    pub fn take_released(&mut self) -> BTreeMap<LinkId, Vec<RoomAddress>> {
        std::mem::take(&mut self.released)
    }

    pub fn close_link(&mut self, link: LinkId) {
        self.remove_all_permits(link);
        self.links.remove(&link);
        self.released.remove(&link);
    }

    pub fn remove_rooms(&mut self, link: LinkId, rooms: &[RoomAddress]) {
        for room in rooms {
            if let Some(&id) = self.links.get(&link).and_then(|state| state.ids.get(room)) {
                self.remove_permit((link, id));
            }
        }
    }

    fn remove_all_permits(&mut self, link: LinkId) {
        while let Some(&id) = self.links.get(&link).and_then(|state| state.permits.keys().next()) {
            self.remove_permit((link, id));
        }
    }

    fn remove_permit(&mut self, key @ (link, id): PermitKey) -> RoomAddress {
        self.remove_witness(key);
        let state = self.links.get_mut(&link).expect("a permit has a link");
        let permit = state.permits.remove(&id).expect("the key names a permit");
        state.ids.remove(&permit.room);
        state.stream_only.remove(&id);
        state.ending.remove(&(permit.allowed_through, id));
        state.size_bytes -= measure_permit(&permit.room);
        if permit.paused_at.is_none() {
            self.released.entry(link).or_default().push(permit.room.clone());
        }
        permit.room
    }

    fn remove_witness(&mut self, key @ (link, id): PermitKey) {
        let state = self.links.get_mut(&link).expect("a permit has a link");
        let Some(witness) = state.permits.get_mut(&id).and_then(|permit| permit.witness.take()) else {
            return;
        };
        state.size_bytes -= witness.size_bytes;
        self.by_reads.remove(key);
        self.by_expiry.remove(&(witness.expires_ms, key));
        if let Some(subject) = witness.subject {
            self.by_subject.remove(&(subject, key));
        }
    }

    fn set_witness(&mut self, key @ (link, id): PermitKey, witness: Witness, reads: ReadSet) {
        self.remove_witness(key);
        if !reads.is_empty() {
            self.by_reads.insert(key, reads);
        }
        self.by_expiry.insert((witness.expires_ms, key));
        self.by_subject.extend(witness.subject.clone().map(|subject| (subject, key)));
        let state = self.links.get_mut(&link).expect("a permit has a link");
        let permit = state.permits.get_mut(&id).expect("the key names a permit");
        state.ending.remove(&(permit.allowed_through, id));
        state.size_bytes += witness.size_bytes;
        permit.witness = Some(witness);
    }

    /// Makes permit `key` cover at least the events through `position`.
    fn extend_permit(&mut self, (link, id): PermitKey, position: Position) {
        let state = self.links.get_mut(&link).expect("a permit has a link");
        let permit = state.permits.get_mut(&id).expect("the key names a permit");
        state.ending.remove(&(permit.allowed_through, id));
        permit.allowed_through = permit.allowed_through.max(position);
        if permit.witness.is_none() && permit.paused_at.is_none() {
            state.ending.insert((permit.allowed_through, id));
        }
    }

    /// Ends the witnesses `keys`, which cover the events through record `seq`.
    fn end_witnesses(&mut self, keys: Vec<PermitKey>, seq: Seq) {
        for key in keys {
            self.remove_witness(key);
            self.extend_permit(key, Position::end_of(seq));
        }
    }

    /// Ends every witness after record `seq`.
    pub fn end_all_witnesses(&mut self, seq: Seq) {
        self.end_witnesses(self.by_expiry.iter().map(|&(_, key)| key).collect(), seq);
    }

    /// Takes the `records` after `previous_seq`, which end with `version`.
    pub fn handle_writes(
        &mut self,
        previous_seq: Seq,
        version: &Version,
        records: &[(Seq, WrittenKeys)],
        deploy_seq: Option<Seq>,
    ) {
        if self.by_expiry.is_empty() {
            return;
        }
        let expired = self.by_expiry.iter().take_while(|&&(expires_ms, _)| expires_ms <= version.time_ms());
        self.end_witnesses(expired.map(|&(_, key)| key).collect(), previous_seq);
        // Each witness must end with the first record that affects it.
        let mut ends = Vec::new();
        for revocation in version.list_revocations(previous_seq.next()) {
            let witnesses = self.by_subject.range((Arc::clone(&revocation.subject), (LinkId(0), 0))..);
            let revoked = witnesses.take_while(|(subject, _)| *subject == revocation.subject);
            ends.extend(revoked.map(|&(_, key)| (key, revocation.seq)));
        }
        for (seq, written_keys) in records {
            ends.extend(self.by_reads.take_readers(written_keys).into_iter().map(|key| (key, *seq)));
        }
        if let Some(seq) = deploy_seq {
            ends.extend(self.by_expiry.iter().map(|&(_, key)| (key, seq)));
        }
        ends.sort_unstable();
        ends.dedup_by_key(|(key, _)| *key);
        ends.into_iter().for_each(|(key, seq)| self.end_witnesses(vec![key], seq));
    }

    /// Renews the permits that `results` prove, and sends the missing events of their rooms. The link's stream is at
    /// `frontier`, and the router has subscribed it to [`AccessResults::list_continued_rooms`].
    pub fn handle_results(
        &mut self,
        results: &mut AccessResults,
        frontier: Cursor,
        version: &Version,
        recent_writes: &RecentWrites,
        outbox: &mut Outbox,
    ) {
        let link = results.address.link;
        let mut subscribed_rooms = Vec::from_iter(results.list_continued_rooms().cloned());
        self.links.entry(link).or_insert_with(|| {
            let (ids, permits, ending, stream_only) = Default::default();
            LinkPermits { frontier, ids, permits, ending, stream_only, size_bytes: 0 }
        });
        let end = version.cursor();
        let has_history = [results.cursor.epoch, frontier.epoch] == [end.epoch; 2]
            && frontier.position.max(results.cursor.position) <= end.position;
        let (mut pages, mut free_bytes) = (Vec::new(), MAX_PAGES_BYTES);
        for index in (0..results.checks.len()).filter(|_| has_history) {
            let Some(id) = self.renew_permit(results, index, version, recent_writes) else { continue };
            let check = &results.checks[index];
            let state = self.links.get_mut(&link).expect("the link was just added");
            let permit = state.permits.get_mut(&id).expect("the permit was just renewed");
            let Some(after) =
                permit.paused_at.map(|position| position.max(check.missing_after.unwrap_or(position)))
            else {
                continue;
            };
            let readable_end = permit.get_readable_end(frontier.position);
            if after > readable_end {
                continue;
            }
            let mut page = read_page(version, &check.room, after, readable_end, &mut free_bytes);
            let subscription_index = subscribed_rooms.iter().position(|room| *room == check.room);
            if let Some(index) = subscription_index.filter(|_| permit.witness.is_some())
                && page.through == frontier.position
            {
                subscribed_rooms.swap_remove(index);
                page.is_last = true;
            }
            permit.paused_at = (!page.is_last).then_some(page.through);
            // A refusal ends the membership, after which the gateway would ask for no further page.
            if let (_, Err(verdict)) = &mut results.results[index]
                && let AccessVerdict::Refused(through, refused_seq, _) = *verdict
                && permit.paused_at.is_some_and(|position| position < through.min(permit.allowed_through))
            {
                *verdict =
                    AccessVerdict::Searching(through, WithdrawalSearch { refused_seq, is_finished: true });
            }
            pages.push(page);
        }
        if !subscribed_rooms.is_empty() {
            self.released.entry(link).or_default().append(&mut subscribed_rooms);
        }
        if !pages.is_empty() {
            outbox.respond(link, LinkResponse::Permit(PermitResponse::Pages(pages)));
        }
        self.evict_permits(outbox);
    }

    /// Applies the check at `index` of `results` to the permit of its room, and returns that permit's id, if any.
    fn renew_permit(
        &mut self,
        results: &AccessResults,
        index: usize,
        version: &Version,
        recent_writes: &RecentWrites,
    ) -> Option<u64> {
        let (link, AccessCheck { auth, room, missing_after, is_for_history, .. }) =
            (results.address.link, &results.checks[index]);
        let state = self.links.get_mut(&link)?;
        let token_expires_ms = read_token_expiry_ms(auth).unwrap_or(u64::MAX);
        let Some(proven_through) =
            results.proven_ends[index].filter(|_| token_expires_ms > version.time_ms())
        else {
            return state.ids.get(room).copied();
        };
        if let Some((revoked_ms, seq)) = version.find_first_revocation(auth) {
            // A new permit would give a stolen token the room's history.
            let id = *state.ids.get(room)?;
            if results.time_ms.max(version.time_ms()) < revoked_ms.saturating_add(LAST_EVENTS_PERIOD_MS) {
                self.extend_permit((link, id), proven_through.min(Position::end_of(seq)));
            }
            return Some(id);
        }
        let id = match state.ids.get(room) {
            Some(&id) => id,
            None => {
                let paused_at = Some(missing_after.filter(|after| *after <= proven_through)?);
                self.last_id += 1;
                let permit =
                    Permit { room: room.clone(), witness: None, allowed_through: proven_through, paused_at };
                state.permits.insert(self.last_id, permit);
                state.ids.insert(room.clone(), self.last_id);
                state.stream_only.insert(self.last_id);
                state.size_bytes += measure_permit(room);
                self.last_id
            }
        };
        if *is_for_history {
            state.stream_only.remove(&id);
        }
        let previous_expires_ms = state.permits[&id].witness.as_ref().map(|witness| witness.expires_ms);
        self.extend_permit((link, id), proven_through);
        if let (_, Ok(reads)) = &results.results[index]
            && is_verdict_current(results.cursor, results.time_ms, reads, version, recent_writes)
        {
            let verdict_expires_ms = results.time_ms + ACCESS_TIME_VALIDITY_MS;
            let expires_ms = token_expires_ms.min(if reads.get_inputs().has_read_time {
                verdict_expires_ms
            } else {
                u64::MAX
            });
            // A listener whose reads change often is checked often, and must not displace a steadier witness.
            if previous_expires_ms
                .is_none_or(|previous_ms| missing_after.is_some() && expires_ms > previous_ms)
            {
                let (subject, mut reads) = (auth.subject.clone(), reads.clone());
                if reads.get_size_bytes() > MAX_EXACT_READ_BYTES {
                    reads.widen_to_trees(version.catalog());
                }
                let size_bytes = reads.get_size_bytes() + subject.as_deref().map_or(0, str::len);
                self.set_witness((link, id), Witness { subject, expires_ms, size_bytes }, reads);
            }
        }
        Some(id)
    }

    /// Removes the oldest permits of the largest links until the others fit the budget. Their gateways ask again, and
    /// share those checks between callers, so no subscription is refused.
    fn evict_permits(&mut self, outbox: &mut Outbox) {
        let mut evicted: BTreeMap<LinkId, Vec<RoomAddress>> = BTreeMap::new();
        while self.links.values().map(|state| state.size_bytes).sum::<usize>() > self.max_bytes
            && let Some((&link, state)) = self.links.iter().max_by_key(|(_, state)| state.size_bytes)
            && let Some(&id) = state.stream_only.first().or(state.permits.keys().next())
        {
            evicted.entry(link).or_default().push(self.remove_permit((link, id)));
        }
        for (link, rooms) in evicted {
            if !std::mem::replace(&mut self.has_reported_eviction, true) {
                tracing::warn!(
                    max_bytes = self.max_bytes,
                    "the rooms of the gateway credential exceed their memory budget, so they are checked in turns"
                );
            }
            outbox.respond(link, LinkResponse::Permit(PermitResponse::Evicted(rooms)));
        }
    }

    /// Sends the router's `response` to `link`, without the events that its permits do not cover.
    pub fn forward_response(&mut self, link: LinkId, mut response: LinkResponse, outbox: &mut Outbox) {
        match (&mut response, self.links.get_mut(&link)) {
            (LinkResponse::StreamStarted { frontier }, Some(state)) => {
                state.frontier = *frontier;
                self.remove_all_permits(link);
            }
            (LinkResponse::Events { events, frontier, .. }, Some(state)) => {
                let is_permitted = |room: &str, position| {
                    let permit = state.find_permit(room).filter(|permit| permit.paused_at.is_none());
                    permit.is_some_and(|permit| position <= permit.get_readable_end(position))
                };
                if !events.iter().all(|event| is_permitted(event.room, event.position)) {
                    let unfiltered = std::mem::take(events);
                    events.extend(unfiltered.iter().filter(|event| is_permitted(event.room, event.position)));
                }
                state.frontier.position = *frontier;
                let mut ended = Vec::new();
                while let Some(&(position, id)) =
                    state.ending.first().filter(|(position, _)| position < frontier)
                {
                    state.ending.pop_first();
                    let permit = state.permits.get_mut(&id).expect("an ending permit exists");
                    permit.paused_at = Some(position);
                    self.released.entry(link).or_default().push(permit.room.clone());
                    ended.push((permit.room.clone(), position));
                }
                for rooms in ended.chunks(MAX_ROOMS_PER_NOTICE) {
                    outbox.respond(link, LinkResponse::Permit(PermitResponse::Ended(rooms.to_vec())));
                }
            }
            _ => {}
        }
        outbox.respond(link, response);
    }

    /// Answers `read` with a page that ends where the first of its rooms' permits does.
    pub fn read_history(&self, read: PermittedRead, version: &Version, outbox: &mut Outbox) {
        let PermittedRead { link, id, rooms, after, max_bytes } = read;
        let find_end = |state: &LinkPermits| {
            let get_end =
                |room: &RoomAddress| Some(state.find_permit(room)?.get_readable_end(state.frontier.position));
            rooms.iter().map(get_end).min().unwrap_or(Some(state.frontier.position))
        };
        let response = match self.links.get(&link).and_then(find_end).filter(|end| *end > after) {
            Some(end) => {
                let page = version.read_room_history(&rooms, after, end, max_bytes);
                LinkResponse::History { id, gaps: page.gaps, events: page.events, through: page.through }
            }
            None => LinkResponse::History { id, gaps: Vec::new(), events: Vec::new(), through: after },
        };
        outbox.respond(link, response);
    }
}

/// Reads the events of `room` after `after` through `end` at most, and subtracts their size from `free_bytes`.
fn read_page(
    version: &Version,
    room: &RoomAddress,
    after: Position,
    end: Position,
    free_bytes: &mut usize,
) -> RoomPage {
    let (gaps, events, through) = if after < end && *free_bytes > 0 {
        let page = version.read_room_history(std::slice::from_ref(room), after, end, *free_bytes);
        (page.gaps, page.events, page.through)
    } else {
        (Vec::new(), Vec::new(), after)
    };
    let size_bytes = events.iter().map(|event| size_of_val(event) + room.len() + event.data.0.len()).sum();
    *free_bytes = free_bytes.saturating_sub(size_bytes);
    RoomPage { room: room.clone(), gaps, events: events.into(), through, is_last: false }
}
