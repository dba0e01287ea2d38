//! The event stream of each gateway link: live from the applier, or replayed from the history.
//!
//! A stream is *live* when its frontier is the end of the router's version, and then the next
//! applied events are appended to it directly. In any other case (a gateway that came from another
//! node, a full window, a checkpoint install, a spell without a majority) it is behind, and reads
//! the history until it is live again. So no state besides the frontier says which mode it is in.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use curlew_protocol::link::{LinkResponse, RequestId, STREAM_WINDOW_BYTES};
use curlew_state::Version;
use curlew_types::limits::MAX_OUTPUT_BYTES_PER_CALL;
use curlew_types::{Branch, Cursor, Event, Gap, Position, Revocation, RoomAddress, Seq};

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
const MAX_UNACKNOWLEDGED_BYTES: u64 = STREAM_WINDOW_BYTES + MAX_OUTPUT_BYTES_PER_CALL as u64 + (1 << 20);

#[derive(Default)]
pub(super) struct Streams {
    streams: BTreeMap<LinkId, Stream>,
    subscribers: HashMap<RoomAddress, Vec<LinkId>>,
}

#[derive(Default)]
struct Stream {
    rooms: HashSet<RoomAddress>,
    phase: Phase,
    /// Notices and events up to the frontier that have not been sent yet.
    gaps: Vec<Gap>,
    events: Vec<Event>,
    /// The unsent revocations before record `next_revocation_seq`. They may be ahead of the frontier.
    revocations: Vec<Revocation>,
    /// Those that follow them, and wait for the window. The window is full meanwhile, so the frontier stays.
    waiting_revocations: VecDeque<Revocation>,
    next_revocation_seq: Seq,
    /// Counts `events` and `revocations` too, which bounds the size of one message.
    unacknowledged_bytes: u64,
    /// Whether the events that are being dispatched continue this stream.
    is_live: bool,
    /// The branch of the last version that the stream was given.
    branch: Option<Branch>,
    /// The end of the first version in that branch, until the gateway has been told.
    unsent_branch_start: Option<Cursor>,
}

#[derive(Default)]
enum Phase {
    #[default]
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
    pub fn open(&mut self, link: LinkId) {
        self.streams.insert(link, Stream::default());
    }

    pub fn close(&mut self, link: LinkId) {
        for room in self.streams.remove(&link).into_iter().flat_map(|stream| stream.rooms) {
            remove_subscriber(&mut self.subscribers, &room, link);
        }
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.streams.keys().copied()
    }

    pub fn request_start(&mut self, link: LinkId, after: Option<Cursor>) {
        if let Some(stream) = self.streams.get_mut(&link)
            && matches!(stream.phase, Phase::Idle)
        {
            stream.phase = Phase::Requested { after };
        }
    }

    pub fn subscribe(&mut self, link: LinkId, id: RequestId, rooms: Vec<RoomAddress>, outbox: &mut Outbox) {
        let Some(stream) = self.streams.get_mut(&link) else { return };
        stream.send_frontier(link, outbox);
        for room in rooms {
            if stream.rooms.insert(room.clone()) {
                self.subscribers.entry(room).or_default().push(link);
            }
        }
        outbox.respond(link, LinkResponse::Subscribed { id });
    }

    pub fn unsubscribe(&mut self, link: LinkId, rooms: &[RoomAddress]) {
        let Some(stream) = self.streams.get_mut(&link) else { return };
        for room in rooms {
            if stream.rooms.remove(room) {
                remove_subscriber(&mut self.subscribers, room, link);
            }
        }
        stream.rooms.shrink_to(2 * stream.rooms.len());
    }

    pub fn acknowledge(&mut self, link: LinkId, window_bytes: u64) {
        if let Some(stream) = self.streams.get_mut(&link) {
            stream.unacknowledged_bytes = stream.unacknowledged_bytes.saturating_sub(window_bytes);
        }
    }

    /// Gives each stream the revocations through `version`, and its branch. It must precede any advance to that version.
    pub fn queue_revocations(&mut self, version: &Version) {
        for stream in self.streams.values_mut() {
            stream.queue_revocations(version);
            stream.queue_branch(version);
        }
    }

    /// Appends `events`, which are all the events between `previous` and `next`, to the live streams.
    pub fn dispatch<'a>(&mut self, previous: Cursor, next: Cursor, events: impl Iterator<Item = &'a Event>) {
        for stream in self.streams.values_mut() {
            stream.is_live = false;
            if let Phase::Started { frontier, .. } = &mut stream.phase
                && (frontier.epoch, frontier.position) == (previous.epoch, previous.position)
                && previous.epoch == next.epoch
                && stream.unacknowledged_bytes < STREAM_WINDOW_BYTES
            {
                *frontier = next;
                stream.is_live = true;
            }
        }
        for event in events {
            for link in self.subscribers.get(&event.room).into_iter().flatten() {
                let stream = self.streams.get_mut(link).expect("a subscriber has a stream");
                if stream.is_live {
                    stream.unacknowledged_bytes += measure_event(event);
                    stream.events.push(event.clone());
                    if stream.unacknowledged_bytes >= MAX_UNACKNOWLEDGED_BYTES
                        && let Phase::Started { frontier, .. } = &mut stream.phase
                    {
                        (frontier.position, stream.is_live) = (event.position, false);
                    }
                }
            }
        }
    }

    /// Starts requested streams, and replays one page to each stream that is behind `version`.
    /// Returns whether any of them can take another page at once.
    pub fn advance(&mut self, version: &Version, is_caught_up: bool, outbox: &mut Outbox) -> bool {
        let mut has_more = false;
        for (&link, stream) in &mut self.streams {
            // A node that is catching up may still be in an earlier epoch than the gateway.
            if is_caught_up {
                stream.start_if_needed(link, version, outbox);
            }
            stream.queue_revocations(version);
            stream.queue_branch(version);
            has_more |= stream.replay_page(version);
        }
        has_more
    }

    /// Sends what the streams hold.
    pub fn send_events(&mut self, outbox: &mut Outbox) {
        for (&link, stream) in &mut self.streams {
            if !stream.events.is_empty() || !stream.gaps.is_empty() || !stream.revocations.is_empty() {
                stream.send_frontier(link, outbox);
            }
        }
    }

    /// Brings the gateway's knowledge of its frontier up to date.
    pub fn send_frontier(&mut self, link: LinkId, outbox: &mut Outbox) {
        if let Some(stream) = self.streams.get_mut(&link) {
            stream.send_frontier(link, outbox);
        }
    }

    /// Returns whether `version` holds the history of the link's stream through its frontier.
    pub fn can_read_history(&self, link: LinkId, version: &Version) -> bool {
        let end = version.cursor();
        self.streams.get(&link).is_none_or(|stream| match stream.phase {
            Phase::Started { frontier, .. } => {
                frontier.epoch == end.epoch && frontier.position <= end.position
            }
            Phase::Idle | Phase::Requested { .. } => false,
        })
    }

    /// Answers a `ReadHistory`. Requires `can_read_history`.
    pub fn read_history(&mut self, request: &HistoryRequest, version: &Version, outbox: &mut Outbox) {
        let HistoryRequest { link, id, ref rooms, after, max_bytes, .. } = *request;
        let Some(stream) = self.streams.get_mut(&link) else { return };
        let Phase::Started { frontier, .. } = stream.phase else { return };
        stream.send_frontier(link, outbox);
        let response = if after >= frontier.position {
            LinkResponse::History { id, gaps: Vec::new(), events: Vec::new(), through: after }
        } else {
            let max_bytes = MAX_PAGE_BYTES.min(max_bytes as usize);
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
    rooms: Vec<RoomAddress>,
    after: Position,
    max_bytes: u32,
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
        Self { link, id, rooms, after, max_bytes, size_bytes }
    }
}

/// Returns what `room` counts in a waiting history read.
fn measure_room(room: &RoomAddress) -> usize {
    ROOM_OVERHEAD_BYTES + 2 * room.len()
}

fn measure_event(event: &Event) -> u64 {
    (event.room.len() + event.name.len() + event.data.0.len()) as u64 + EVENT_OVERHEAD_BYTES
}

fn measure_revocation(revocation: &Revocation) -> u64 {
    revocation.subject.len() as u64 + REVOCATION_OVERHEAD_BYTES
}

fn remove_subscriber(subscribers: &mut HashMap<RoomAddress, Vec<LinkId>>, room: &RoomAddress, link: LinkId) {
    let links = subscribers.get_mut(room).expect("a subscribed room has subscribers");
    links.retain(|subscriber| *subscriber != link);
    if links.is_empty() {
        subscribers.remove(room);
    }
}

impl Stream {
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
        while self.unacknowledged_bytes < STREAM_WINDOW_BYTES
            && let Some(revocation) = self.waiting_revocations.pop_front()
        {
            self.unacknowledged_bytes += measure_revocation(&revocation);
            self.revocations.push(revocation);
        }
    }

    fn replay_page(&mut self, version: &Version) -> bool {
        let end = version.cursor();
        let Phase::Started { frontier, .. } = &mut self.phase else { return false };
        let is_behind = frontier.epoch == end.epoch && frontier.position < end.position;
        // A notice precedes its whole message, so a page must not be appended to unsent events.
        if !is_behind || self.unacknowledged_bytes >= STREAM_WINDOW_BYTES || !self.events.is_empty() {
            return is_behind && !self.events.is_empty();
        }
        if self.rooms.is_empty() {
            *frontier = end;
            return false;
        }
        let is_subscribed = |room: &str| self.rooms.contains(room);
        let page = version.read_history(
            frontier.position,
            end.position,
            is_subscribed,
            MAX_PAGE_BYTES,
            MAX_EXAMINED_EVENTS,
        );
        frontier.position = page.through;
        self.gaps.extend(page.gaps);
        self.unacknowledged_bytes += page.events.iter().map(measure_event).sum::<u64>();
        self.events = page.events;
        page.through < end.position
    }

    fn send_frontier(&mut self, link: LinkId, outbox: &mut Outbox) {
        let Phase::Started { frontier, .. } = self.phase else { return };
        if let Some(cursor) = self.unsent_branch_start.take() {
            outbox.respond(link, LinkResponse::BranchChanged(cursor));
        }
        let revocation_bytes = self.revocations.iter().map(measure_revocation).sum();
        // The first revocation follows the events of its own record. Any others take effect early, with it,
        // because the gateway searches all of its connections for each message.
        if let Some(seq) = self.revocations.iter().map(|revocation| revocation.seq).min() {
            let end = Position::end_of(seq).min(frontier.position);
            let later_events =
                self.events.split_off(self.events.partition_point(|event| event.position <= end));
            self.send_events_through(link, end, 0, outbox);
            self.events = later_events;
            outbox.respond(link, LinkResponse::Revoked(std::mem::take(&mut self.revocations)));
        }
        self.send_events_through(link, frontier.position, revocation_bytes, outbox);
    }

    /// The gateway acknowledges the preceding `revocation_bytes` together with the events.
    fn send_events_through(
        &mut self,
        link: LinkId,
        end: Position,
        revocation_bytes: u64,
        outbox: &mut Outbox,
    ) {
        let Phase::Started { sent_frontier, .. } = &mut self.phase else { return };
        if *sent_frontier >= end && self.gaps.is_empty() && revocation_bytes == 0 {
            return;
        }
        *sent_frontier = end.max(*sent_frontier);
        let (gaps, events) = (std::mem::take(&mut self.gaps), std::mem::take(&mut self.events));
        let window_bytes = revocation_bytes + events.iter().map(measure_event).sum::<u64>();
        outbox.respond(link, LinkResponse::Events { gaps, events, frontier: *sent_frontier, window_bytes });
    }
}

#[cfg(test)]
mod tests {
    use curlew_protocol::link::{Call, CallMode};
    use curlew_state::{BatchId, CallOrigin, Overlay, State};
    use curlew_types::{Arguments, Auth, CallId, Dialect, Epoch, Payload};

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
            streams.dispatch(previous, next, [&event].into_iter());
        }
        streams.send_events(&mut outbox);
        let Some(Output::Link(_, LinkResponse::Events { events, frontier, .. })) = outbox.drain().last()
        else {
            panic!("the last output is not an Events message");
        };
        assert_eq!(
            (events.len() as u64, frontier.seq),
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
        let mut streams = Streams::default();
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
            let (mut streams, mut outbox) = (Streams::default(), Outbox::new("n1".into()));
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
        streams.dispatch(previous, next, events.iter());
        streams.send_events(&mut outbox);
        let Some(Output::Link(_, LinkResponse::Events { events, frontier, .. })) = outbox.drain().last()
        else {
            panic!("the last output is not an Events message");
        };
        assert_eq!(
            (events.len() as u64, frontier),
            (MAX_UNACKNOWLEDGED_BYTES >> 20, events.last().unwrap().position)
        );
    }

    #[test]
    fn revocations_wait_for_the_window_and_the_frontier_waits_for_them() {
        const SUBJECT_COUNT: usize = 1_000;
        const FREE_BYTES: u64 = 5_000;
        let (mut state, mut outbox) = (State::new(), Outbox::new("n1".into()));
        let mut streams = start_stream(&mut state, &mut outbox);
        streams.streams.get_mut(&LinkId(1)).unwrap().unacknowledged_bytes = STREAM_WINDOW_BYTES - FREE_BYTES;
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
                    Output::Link(link, LinkResponse::Events { frontier, window_bytes, .. }) => {
                        last_seq = frontier.seq;
                        streams.acknowledge(link, window_bytes);
                    }
                    _ => {}
                }
            }
            assert!(last_seq < seq || revocation_count == SUBJECT_COUNT);
        }
        assert_eq!((revocation_count, last_seq), (SUBJECT_COUNT, seq));
    }
}
