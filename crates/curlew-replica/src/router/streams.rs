//! The event stream of each gateway link: live from the applier, or replayed from the history.
//!
//! A stream is *live* when its frontier is the end of the router's version, and then the next
//! applied events are appended to it directly. In any other case (a gateway that came from another
//! node, a full window, a checkpoint install, a spell without a majority) it is behind, and reads
//! the history until it is live again. So no state besides the frontier says which mode it is in.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use curlew_protocol::flow_control::{Channel, STREAM_WINDOW_BYTES, SendWindow};
use curlew_protocol::link::{LinkResponse, RequestId};
use curlew_protocol::permits::PermitResponse;
use curlew_protocol::wire::{BorrowedEvent, EventList};
use curlew_state::Version;
use curlew_types::limits::MAX_OUTPUT_BYTES_PER_CALL;
use curlew_types::{Branch, Cursor, Gap, Position, Revocation, RoomAddress, Seq};

use super::subscribers::Subscribers;
use crate::message::{LinkId, Outbox};

/// The most event data in one page of history.
const MAX_PAGE_BYTES: usize = 256 << 10;
/// The most events that one replay step examines, so that a replay delays other links little.
const MAX_EXAMINED_EVENTS: usize = 2048;
/// What an event counts against the window besides its room, name and data.
const EVENT_OVERHEAD_BYTES: u64 = 64;
/// What a revocation counts against the window besides its subject.
const REVOCATION_OVERHEAD_BYTES: u64 = 32;
/// What a room of a waiting history read counts apart from its address.
const ROOM_OVERHEAD_BYTES: usize = 192;
/// What a waiting history read counts apart from its rooms. It also bounds their number, since each step examines all.
const HISTORY_READ_OVERHEAD_BYTES: usize = 4096;
/// A live stream stops inside a version at this size. The margin lets it finish any one call's events.
const MAX_SPENT_BYTES: u64 = STREAM_WINDOW_BYTES + MAX_OUTPUT_BYTES_PER_CALL as u64 + (1 << 20);

pub(super) struct Streams {
    /// A closed link's stream stays idle here, until a new link takes its index.
    streams: Vec<Stream>,
    indexes: BTreeMap<LinkId, usize>,
    free_indexes: Vec<usize>,
    subscribers: Subscribers,
    /// The restricted links that need no permits yet.
    exempt_links: BTreeSet<LinkId>,
}

struct Stream {
    phase: Phase,
    /// Notices and events up to the frontier that have not been sent yet.
    gaps: Vec<Gap>,
    events: EventList,
    /// The unsent revocations before record `next_revocation_seq`. They may be ahead of the frontier.
    revocations: Vec<Revocation>,
    /// Those that follow them, and wait for the window. The window is full meanwhile, so the frontier stays.
    waiting_revocations: VecDeque<Revocation>,
    next_revocation_seq: Seq,
    /// Counts `events` and `revocations` too, which bounds the size of one message.
    window: SendWindow,
    /// Whether the events that are being dispatched continue this stream.
    is_live: bool,
    /// The branch of the last version that the stream was given.
    branch: Option<Branch>,
    /// The end of the first version in that branch, until the gateway has been told.
    unsent_branch_start: Option<Cursor>,
    needs_permits: bool,
}

enum Phase {
    Idle,
    Requested {
        after: Option<Cursor>,
    },
    Started {
        frontier: Cursor,
        /// The frontier that the gateway knows. It trails `frontier` while there are no events.
        sent_frontier: Position,
    },
}

impl Streams {
    pub fn new(max_subscription_bytes: usize) -> Self {
        let (streams, indexes, free_indexes, exempt_links) = Default::default();
        Self {
            streams,
            indexes,
            free_indexes,
            subscribers: Subscribers::new(max_subscription_bytes),
            exempt_links,
        }
    }

    pub fn open(&mut self, link: LinkId) {
        let index = self.free_indexes.pop().unwrap_or(self.streams.len());
        self.streams.resize_with(self.streams.len().max(index + 1), Stream::new);
        self.indexes.insert(link, index);
    }

    /// Records that `link` was opened with the gateway credential.
    pub fn restrict_link(&mut self, link: LinkId) {
        self.exempt_links.extend(self.indexes.contains_key(&link).then_some(link));
    }

    /// Ends the subscriptions of the restricted links that have needed no permits so far.
    pub fn require_permits(&mut self, outbox: &mut Outbox) {
        while let Some(link) = self.exempt_links.pop_first() {
            let index = self.indexes[&link];
            self.streams[index].needs_permits = true;
            self.streams[index].send_frontier(link, outbox);
            if self.subscribers.has_rooms(index) {
                self.subscribers.remove_stream(index);
                outbox.respond(link, LinkResponse::Permit(PermitResponse::RequiredForAll));
            }
        }
    }

    pub fn needs_permits(&self, link: LinkId) -> bool {
        self.indexes.get(&link).is_some_and(|&index| self.streams[index].needs_permits)
    }

    /// Adds `rooms` to the stream of `link` if that has started, and returns the frontier after which it has them.
    pub fn add_rooms<'a>(
        &mut self,
        link: LinkId,
        rooms: impl Iterator<Item = &'a RoomAddress>,
        outbox: &mut Outbox,
    ) -> Option<Cursor> {
        let index = *self.indexes.get(&link)?;
        let Phase::Started { frontier, .. } = self.streams[index].phase else { return None };
        self.streams[index].send_frontier(link, outbox);
        rooms.for_each(|room| self.subscribers.insert_room(index, room));
        Some(frontier)
    }

    pub fn close(&mut self, link: LinkId) {
        self.exempt_links.remove(&link);
        if let Some(index) = self.indexes.remove(&link) {
            self.streams[index] = Stream::new();
            self.subscribers.remove_stream(index);
            self.free_indexes.push(index);
        }
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.indexes.keys().copied()
    }

    fn find_stream(&mut self, link: LinkId) -> Option<&mut Stream> {
        Some(&mut self.streams[*self.indexes.get(&link)?])
    }

    pub fn request_start(&mut self, link: LinkId, after: Option<Cursor>) {
        if let Some(stream) = self.find_stream(link)
            && matches!(stream.phase, Phase::Idle)
        {
            stream.phase = Phase::Requested { after };
        }
    }

    pub fn subscribe(&mut self, link: LinkId, id: RequestId, rooms: Vec<RoomAddress>, outbox: &mut Outbox) {
        let Some(&index) = self.indexes.get(&link) else { return };
        self.streams[index].send_frontier(link, outbox);
        rooms.iter().for_each(|room| self.subscribers.insert_room(index, room));
        outbox.respond(link, LinkResponse::Subscribed { id });
    }

    pub fn unsubscribe(&mut self, link: LinkId, rooms: &[RoomAddress]) {
        let Some(&index) = self.indexes.get(&link) else { return };
        rooms.iter().for_each(|room| self.subscribers.remove_room(index, room));
    }

    pub fn restore_credits(&mut self, link: LinkId, size_bytes: u64) {
        if let Some(stream) = self.find_stream(link) {
            stream.window.restore_credits(size_bytes);
        }
    }

    /// Gives each stream the revocations through `version`, and its branch. It must precede any advance to that version.
    pub fn queue_revocations(&mut self, version: &Version) {
        for stream in &mut self.streams {
            stream.queue_revocations(version);
            stream.queue_branch(version);
        }
    }

    /// Appends `events`, which are all the events between `previous` and `next`, to the live streams.
    pub fn dispatch<'a>(
        &mut self,
        previous: Cursor,
        next: Cursor,
        events: impl Iterator<Item = BorrowedEvent<'a>>,
    ) {
        for stream in &mut self.streams {
            stream.is_live = false;
            if let Phase::Started { frontier, .. } = &mut stream.phase
                && (frontier.epoch, frontier.position) == (previous.epoch, previous.position)
                && previous.epoch == next.epoch
                && stream.window.is_open()
            {
                *frontier = next;
                stream.is_live = true;
            }
        }
        for event in events {
            for index in self.subscribers.list_streams(event.room) {
                let stream = &mut self.streams[index];
                if stream.is_live {
                    stream.window.spend_credits(measure_event(event));
                    stream.events.push(event);
                    if stream.window.get_spent_bytes() >= MAX_SPENT_BYTES
                        && let Phase::Started { frontier, .. } = &mut stream.phase
                    {
                        (frontier.position, stream.is_live) = (event.position, false);
                    }
                }
            }
        }
    }

    /// Starts requested streams, and replays history to those that are behind `version`.
    /// Returns whether any of them can take another page at once.
    pub fn advance(&mut self, version: &Version, is_caught_up: bool, outbox: &mut Outbox) -> bool {
        for (&link, &index) in &self.indexes {
            let stream = &mut self.streams[index];
            // A node that is catching up may still be in an earlier epoch than the gateway.
            if is_caught_up {
                stream.start_if_needed(link, version, outbox);
            }
            stream.queue_revocations(version);
            stream.queue_branch(version);
            if !self.subscribers.has_rooms(index) && stream.get_replay_start(version).is_some() {
                stream.set_position(version.cursor().position);
            }
        }
        // A page costs the same for any number of streams. That of the earliest stream gathers the later ones as it
        // reaches them, and that of the latest keeps a short replay from waiting for a long one.
        let starts = self.streams.iter().filter_map(|stream| stream.get_replay_start(version));
        for start in [starts.clone().min(), starts.max()].into_iter().flatten() {
            self.replay_page(version, start);
        }
        self.streams
            .iter()
            .any(|stream| stream.is_behind(version) && (stream.window.is_open() || !stream.events.is_empty()))
    }

    /// Replays the page after `start` to each stream whose frontier is in it, if any is at `start`.
    fn replay_page(&mut self, version: &Version, start: Position) {
        let mut starts = Vec::from_iter(
            self.streams.iter().map(|stream| stream.get_replay_start(version).filter(|own| *own >= start)),
        );
        let Some(first_index) = starts.iter().position(|own| *own == Some(start)) else { return };
        let read_page = |starts: &[Option<Position>]| {
            let is_subscribed =
                |room: &str| self.subscribers.list_streams(room).any(|index| starts[index].is_some());
            version.read_history(
                start,
                version.cursor().position,
                is_subscribed,
                MAX_PAGE_BYTES,
                MAX_EXAMINED_EVENTS,
            )
        };
        let mut page = read_page(&starts);
        // A gap notice depends on its stream's rooms and frontier.
        if !page.gaps.is_empty() {
            starts.fill(None);
            starts[first_index] = Some(start);
            page = read_page(&starts);
            self.streams[first_index].gaps.append(&mut page.gaps);
        }
        for event in page.events.iter().map(BorrowedEvent::from) {
            for index in self.subscribers.list_streams(event.room) {
                if starts[index].is_some_and(|own| own < event.position) {
                    self.streams[index].window.spend_credits(measure_event(event));
                    self.streams[index].events.push(event);
                }
            }
        }
        for (stream, own) in self.streams.iter_mut().zip(starts) {
            if own.is_some_and(|own| own < page.through) {
                stream.set_position(page.through);
            }
        }
    }

    /// Sends what the streams hold.
    pub fn send_events(&mut self, outbox: &mut Outbox) {
        for (&link, &index) in &self.indexes {
            let stream = &mut self.streams[index];
            if !stream.events.is_empty() || !stream.gaps.is_empty() || !stream.revocations.is_empty() {
                stream.send_frontier(link, outbox);
            }
        }
    }

    /// Brings the gateway's knowledge of its frontier up to date.
    pub fn send_frontier(&mut self, link: LinkId, outbox: &mut Outbox) {
        if let Some(stream) = self.find_stream(link) {
            stream.send_frontier(link, outbox);
        }
    }

    /// Returns whether `version` holds the history of the link's stream through its frontier.
    pub fn can_read_history(&self, link: LinkId, version: &Version) -> bool {
        let end = version.cursor();
        self.indexes.get(&link).is_none_or(|&index| match self.streams[index].phase {
            Phase::Started { frontier, .. } => {
                frontier.epoch == end.epoch && frontier.position <= end.position
            }
            Phase::Idle | Phase::Requested { .. } => false,
        })
    }

    /// Answers a `ReadHistory`. Requires `can_read_history`.
    pub fn read_history(&mut self, request: &HistoryRequest, version: &Version, outbox: &mut Outbox) {
        let HistoryRequest { link, id, ref rooms, after, max_bytes, .. } = *request;
        let Some(stream) = self.find_stream(link) else { return };
        let Phase::Started { frontier, .. } = stream.phase else { return };
        stream.send_frontier(link, outbox);
        let response = if after >= frontier.position {
            LinkResponse::History { id, gaps: Vec::new(), events: Vec::new(), through: after }
        } else {
            let page = version.read_room_history(rooms, after, frontier.position, max_bytes);
            LinkResponse::History { id, gaps: page.gaps, events: page.events, through: page.through }
        };
        outbox.respond(link, response);
    }
}

/// A link's `ReadHistory`.
pub(super) struct HistoryRequest {
    pub link: LinkId,
    pub id: RequestId,
    pub rooms: Vec<RoomAddress>,
    pub after: Position,
    pub max_bytes: usize,
    /// What it counts while it waits.
    pub size_bytes: usize,
}

impl HistoryRequest {
    pub fn new(
        link: LinkId,
        id: RequestId,
        rooms: Vec<RoomAddress>,
        after: Position,
        max_bytes: u32,
    ) -> Self {
        let size_bytes = HISTORY_READ_OVERHEAD_BYTES + rooms.iter().map(measure_room).sum::<usize>();
        Self { link, id, rooms, after, max_bytes: MAX_PAGE_BYTES.min(max_bytes as usize), size_bytes }
    }
}

/// Returns what `room` counts in a waiting history read.
fn measure_room(room: &RoomAddress) -> usize {
    ROOM_OVERHEAD_BYTES + 2 * room.len()
}

fn measure_event(event: BorrowedEvent<'_>) -> u64 {
    (event.room.len() + event.name.len() + event.data.len()) as u64 + EVENT_OVERHEAD_BYTES
}

fn measure_revocation(revocation: &Revocation) -> u64 {
    revocation.subject.len() as u64 + REVOCATION_OVERHEAD_BYTES
}

impl Stream {
    fn new() -> Self {
        Self {
            phase: Phase::Idle,
            gaps: Vec::new(),
            events: EventList::default(),
            revocations: Vec::new(),
            waiting_revocations: VecDeque::new(),
            next_revocation_seq: Seq(0),
            window: SendWindow::new(Channel::Stream, STREAM_WINDOW_BYTES),
            is_live: false,
            branch: None,
            unsent_branch_start: None,
            needs_permits: false,
        }
    }

    fn start_if_needed(&mut self, link: LinkId, version: &Version, outbox: &mut Outbox) {
        let end = version.cursor();
        let frontier = match self.phase {
            Phase::Requested { after: Some(after) } if after.epoch == end.epoch => {
                if after.position > end.position {
                    return;
                }
                if version.excludes_cursor(after) { end } else { after }
            }
            Phase::Requested { .. } => end,
            Phase::Started { frontier, .. } if frontier.epoch != end.epoch => end,
            Phase::Idle | Phase::Started { .. } => return,
        };
        self.send_frontier(link, outbox);
        self.phase = Phase::Started { frontier, sent_frontier: frontier.position };
        // The gateway's previous link may have ended between a record's events and its revocations.
        self.next_revocation_seq = frontier.position.seq;
        self.waiting_revocations.clear();
        self.branch = frontier.branch;
        outbox.respond(link, LinkResponse::StreamStarted { frontier });
    }

    fn queue_branch(&mut self, version: &Version) {
        let end = version.cursor();
        if matches!(self.phase, Phase::Started { frontier, .. } if frontier.epoch == end.epoch)
            && self.branch != end.branch
        {
            (self.branch, self.unsent_branch_start) = (end.branch, Some(end));
        }
    }

    fn queue_revocations(&mut self, version: &Version) {
        if matches!(self.phase, Phase::Started { frontier, .. } if frontier.epoch == version.epoch())
            && self.next_revocation_seq <= version.seq()
        {
            self.waiting_revocations.extend(version.list_revocations(self.next_revocation_seq));
            self.next_revocation_seq = version.seq().next();
        }
        while self.window.is_open()
            && let Some(revocation) = self.waiting_revocations.pop_front()
        {
            self.window.spend_credits(measure_revocation(&revocation));
            self.revocations.push(revocation);
        }
    }

    fn is_behind(&self, version: &Version) -> bool {
        let end = version.cursor();
        matches!(self.phase, Phase::Started { frontier, .. } if frontier.epoch == end.epoch && frontier.position < end.position)
    }

    /// Returns the frontier if the stream can take a page of `version`. A notice precedes its whole message, so a page
    /// must not be appended to unsent events.
    fn get_replay_start(&self, version: &Version) -> Option<Position> {
        let Phase::Started { frontier, .. } = self.phase else { return None };
        (self.is_behind(version) && self.window.is_open() && self.events.is_empty())
            .then_some(frontier.position)
    }

    fn set_position(&mut self, position: Position) {
        if let Phase::Started { frontier, .. } = &mut self.phase {
            frontier.position = position;
        }
    }

    fn send_frontier(&mut self, link: LinkId, outbox: &mut Outbox) {
        let Phase::Started { frontier, .. } = self.phase else { return };
        if let Some(cursor) = self.unsent_branch_start.take() {
            outbox.respond(link, LinkResponse::BranchChanged(cursor));
        }
        // The first revocation follows the events of its own record. Any others take effect early, with it,
        // because the gateway searches all of its connections for each message.
        if let Some(seq) = self.revocations.iter().map(|revocation| revocation.seq).min() {
            let end = Position::end_of(seq).min(frontier.position);
            let later_events;
            (self.events, later_events) = self.events.iter().partition(|event| event.position <= end);
            self.send_events_through(link, end, outbox);
            self.events = later_events;
            outbox.respond(link, LinkResponse::Revoked(std::mem::take(&mut self.revocations)));
        }
        self.send_events_through(link, frontier.position, outbox);
        if let Some(credits) = self.window.take_spent_credits() {
            outbox.respond(link, LinkResponse::SpentCredits(credits));
        }
    }

    fn send_events_through(&mut self, link: LinkId, end: Position, outbox: &mut Outbox) {
        let Phase::Started { sent_frontier, .. } = &mut self.phase else { return };
        if *sent_frontier >= end && self.gaps.is_empty() {
            return;
        }
        *sent_frontier = end.max(*sent_frontier);
        let (gaps, events) = (std::mem::take(&mut self.gaps), std::mem::take(&mut self.events));
        outbox.respond(link, LinkResponse::Events { gaps, events, frontier: *sent_frontier });
    }
}

#[cfg(test)]
mod tests {
    use curlew_protocol::link::{Call, CallMode};
    use curlew_state::{BatchId, CallOrigin, Overlay, State};
    use curlew_types::{Arguments, Auth, CallId, Dialect, Epoch, Event, Payload};

    use super::*;
    use crate::{Mutation, Output};

    /// A router that was delayed takes many versions in one step, and sends their events together.
    #[test]
    fn one_message_holds_no_more_than_the_window_and_one_version() {
        let mut outbox = Outbox::new("n1".into());
        let mut streams = start_stream(&mut State::new(), &mut outbox);
        let data = Payload(vec![0; 1 << 20].into());
        for seq in 1..=100 {
            let [previous, next] = [seq - 1, seq].map(|seq| Cursor::end_of(Epoch::default(), Seq(seq)));
            let event =
                Event { position: next.position, room: "room".into(), name: "a".into(), data: data.clone() };
            streams.dispatch(previous, next, [(&event).into()].into_iter());
        }
        streams.send_events(&mut outbox);
        let Some(Output::Link(_, LinkResponse::Events { events, frontier, .. })) = outbox
            .drain()
            .filter(|output| matches!(output, Output::Link(_, LinkResponse::Events { .. })))
            .last()
        else {
            panic!("no output is an Events message");
        };
        assert_eq!(
            (events.iter().count() as u64, frontier.seq),
            (STREAM_WINDOW_BYTES >> 20, Seq(STREAM_WINDOW_BYTES >> 20))
        );
    }

    fn create_origin() -> CallOrigin {
        let mode = CallMode::Any {
            call_id: CallId::Generated(1),
            fingerprint: 0,
            after: None,
            epoch: Epoch::default(),
            sent_ms: 1,
        };
        let arguments = Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json };
        let call =
            Call { auth: Auth::ANONYMOUS.into(), name: "revoke".into(), arguments, mode, refusal: None };
        Mutation::from_call(call).to_origin()
    }

    fn start_stream(state: &mut State, outbox: &mut Outbox) -> Streams {
        let mut streams = Streams::new(usize::MAX);
        streams.open(LinkId(1));
        streams.subscribe(LinkId(1), 1, vec!["room".into()], outbox);
        streams.request_start(LinkId(1), None);
        streams.advance(&state.publish(), true, outbox);
        streams
    }

    #[test]
    fn a_stream_continues_only_from_a_frontier_of_this_history_and_names_the_newer_branch() {
        let (mut state, branch) = (State::new(), Branch::from_random(1));
        for (batch_count, branch) in (1..).zip([Branch::FIRST, branch, branch]) {
            let mut overlay = Overlay::new(state.publish());
            overlay.commit_verify_marker(1, 1);
            let id = BatchId::new(Default::default(), branch, 1, batch_count);
            state.apply_batch(&overlay.take_batch(id).unwrap().bytes).unwrap();
        }
        let version = state.publish();
        let [kept, lost] = [1, 2].map(|seq| Cursor::end_of(Epoch::default(), Seq(seq)));
        for (after, expected_frontier) in [(kept, kept), (lost, version.cursor())] {
            let (mut streams, mut outbox) = (Streams::new(usize::MAX), Outbox::new("n1".into()));
            streams.open(LinkId(1));
            streams.request_start(LinkId(1), Some(after));
            streams.advance(&version, true, &mut outbox);
            streams.send_frontier(LinkId(1), &mut outbox);
            let mut responses = outbox.drain().filter_map(|output| match output {
                Output::Link(_, response) => Some(response),
                _ => None,
            });
            assert_eq!(responses.next(), Some(LinkResponse::StreamStarted { frontier: expected_frontier }));
            assert_eq!(
                responses.next(),
                (after == kept).then(|| LinkResponse::BranchChanged(version.cursor()))
            );
        }
    }

    #[test]
    fn a_live_stream_stops_inside_a_version_that_exceeds_the_window() {
        let mut outbox = Outbox::new("n1".into());
        let mut streams = start_stream(&mut State::new(), &mut outbox);
        let data = Payload(vec![0; 1 << 20].into());
        let events = Vec::from_iter((1..=100).map(|seq| Event {
            position: Position { seq: Seq(seq), index: 0 },
            room: "room".into(),
            name: "a".into(),
            data: data.clone(),
        }));
        let [previous, next] = [0, 100].map(|seq| Cursor::end_of(Epoch::default(), Seq(seq)));
        streams.dispatch(previous, next, events.iter().map(Into::into));
        streams.send_events(&mut outbox);
        let Some(Output::Link(_, LinkResponse::Events { events, frontier, .. })) = outbox
            .drain()
            .filter(|output| matches!(output, Output::Link(_, LinkResponse::Events { .. })))
            .last()
        else {
            panic!("no output is an Events message");
        };
        assert_eq!(
            (events.iter().count() as u64, frontier),
            (MAX_SPENT_BYTES >> 20, events.iter().last().unwrap().position)
        );
    }

    #[test]
    fn revocations_wait_for_the_window_and_the_frontier_waits_for_them() {
        const SUBJECT_COUNT: usize = 1_000;
        const FREE_BYTES: u64 = 5_000;
        let (mut state, mut outbox) = (State::new(), Outbox::new("n1".into()));
        let mut streams = start_stream(&mut state, &mut outbox);
        streams.streams[0].window = SendWindow::new(Channel::Stream, FREE_BYTES);
        let mut overlay = Overlay::new(state.publish());
        let mut transaction = overlay.begin(1);
        for index in 0..SUBJECT_COUNT {
            transaction.revoke_subject(&format!("user{index}"), &Auth::ANONYMOUS).unwrap();
        }
        let seq = transaction.commit_call(create_origin(), Ok(Payload::NULL));
        state
            .apply_batch(&overlay.take_batch(BatchId { number: 1, ..BatchId::default() }).unwrap().bytes)
            .unwrap();
        let (version, mut revocation_count, mut last_seq) = (state.publish(), 0, Seq(0));
        for _ in 0..20 {
            streams.advance(&version, true, &mut outbox);
            streams.send_frontier(LinkId(1), &mut outbox);
            for output in outbox.drain() {
                match output {
                    Output::Link(_, LinkResponse::Revoked(revocations)) => {
                        assert!(
                            revocations.iter().skip(1).map(measure_revocation).sum::<u64>() <= 2 * FREE_BYTES
                        );
                        revocation_count += revocations.len();
                    }
                    Output::Link(_, LinkResponse::Events { frontier, .. }) => last_seq = frontier.seq,
                    Output::Link(link, LinkResponse::SpentCredits(credits)) => {
                        streams.restore_credits(link, credits.size_bytes)
                    }
                    _ => {}
                }
            }
            assert!(last_seq < seq || revocation_count == SUBJECT_COUNT);
        }
        assert_eq!((revocation_count, last_seq), (SUBJECT_COUNT, seq));
    }
}
