//! A simulated WebSocket client, which checks every stream frame against the cluster's log.

use std::collections::{BTreeMap, BTreeSet};

use curlew_gateway::FrameDecoder;
use curlew_gateway::core::ConnectionId;
use curlew_protocol::Encoding;
use curlew_protocol::event_run::EventItem;
use curlew_protocol::frame::{Features, ServerFrame};
use curlew_types::{Cursor, Epoch, Event, GapReason, Position, RoomAddress, Seq};

use crate::model::{Cluster, to_payload};

pub struct Client {
    pub encoding: Encoding,
    pub features: Features,
    /// Whether its last `events` frame was partial, and no frame has ended that record since.
    pub has_open_record: bool,
    pub connection: Option<ConnectionId>,
    /// How many more bytes its socket accepts.
    pub capacity_bytes: usize,
    pub write_count: usize,
    pub frames: Vec<ServerFrame>,
    /// The rooms whose `joined` arrived, and that it has not left.
    pub rooms: BTreeSet<RoomAddress>,
    pub cursor: Option<Cursor>,
    /// The rooms of each unanswered join or resume.
    pub joins: BTreeMap<u64, Vec<RoomAddress>>,
    pub last_id: u64,
    pub resume_id: Option<u64>,
    /// Whether its resume was refused. It then ignores the connection, and must replace it.
    pub is_resume_refused: bool,
    /// The rooms that it has left on this connection, whose events may still arrive.
    left_rooms: BTreeSet<RoomAddress>,
    /// The last record of each room that a gap notice has covered.
    gaps: BTreeMap<RoomAddress, Seq>,
    decoder: FrameDecoder,
    /// That of the last `welcome`.
    epoch: Epoch,
}

impl Client {
    pub fn new(encoding: Encoding, features: Features) -> Self {
        Self {
            encoding,
            features,
            has_open_record: false,
            connection: None,
            capacity_bytes: usize::MAX,
            write_count: 0,
            frames: Vec::new(),
            rooms: BTreeSet::new(),
            cursor: None,
            joins: BTreeMap::new(),
            last_id: 0,
            resume_id: None,
            is_resume_refused: false,
            left_rooms: BTreeSet::new(),
            gaps: BTreeMap::new(),
            decoder: FrameDecoder::default(),
            epoch: Epoch::default(),
        }
    }

    pub fn attach(&mut self, connection: ConnectionId) {
        self.connection = Some(connection);
        self.decoder = FrameDecoder::default();
        self.is_resume_refused = false;
        self.joins.clear();
        self.left_rooms.clear();
    }

    pub fn needs_connection(&self) -> bool {
        self.connection.is_none() || self.is_resume_refused
    }

    pub fn leave(&mut self, room: &RoomAddress) {
        self.rooms.remove(room);
        self.left_rooms.insert(room.clone());
    }

    /// Accepts as much of `bytes` as its capacity allows, and returns how much that is.
    pub fn receive(&mut self, cluster: &Cluster, bytes: &[u8]) -> usize {
        let byte_count = bytes.len().min(self.capacity_bytes);
        self.capacity_bytes -= byte_count;
        self.write_count += 1;
        for frame in self.decoder.decode(&bytes[..byte_count]).unwrap() {
            for frame in self.split_events(frame) {
                self.check_frame(cluster, &frame);
                self.frames.push(frame);
            }
        }
        byte_count
    }

    /// Turns an `events` frame into one frame for each item.
    fn split_events(&mut self, frame: ServerFrame) -> Vec<ServerFrame> {
        if let ServerFrame::Welcome { epoch, .. } = frame {
            self.epoch = epoch;
        }
        let ServerFrame::Events { room, items, partial } = frame else { return vec![frame] };
        assert!(!items.is_empty(), "an events frame of {room} has no item");
        assert!(self.features.record_ends || !partial, "partial was not chosen in hello");
        let create_frame = |(index, item): (usize, &EventItem)| ServerFrame::Events {
            room: room.clone(),
            items: vec![item.clone()],
            partial: items.get(index + 1).map_or(partial, |next| next.0 == item.0),
        };
        items.iter().enumerate().map(create_frame).collect()
    }

    fn check_frame(&mut self, cluster: &Cluster, frame: &ServerFrame) {
        match frame {
            _ if self.is_resume_refused => {}
            ServerFrame::Events { room, items, partial } => {
                let Event { position, data, .. } = &items[0].clone().into_event(room.clone());
                let cursor = &Cursor { epoch: self.epoch, position: *position, branch: None };
                assert!(
                    self.rooms.contains(room) || self.left_rooms.contains(room),
                    "not in the room: {frame:?}"
                );
                let previous = self.cursor.unwrap().position;
                let event = cluster.iterate_events(previous, cursor.position).last();
                let event = event.unwrap_or_else(|| panic!("{frame:?} does not follow {previous:?}"));
                assert_eq!((event.position, &event.room, &event.data), (cursor.position, room, data));
                self.advance_cursor(cluster, *cursor, true);
                self.has_open_record = *partial;
                if self.features.record_ends && !partial {
                    self.check_skipped_events(cluster, *position, Position::end_of(position.seq), false);
                }
            }
            ServerFrame::Joined { id, result, seq, cursor, .. } => {
                assert!(
                    result.as_ref().is_none_or(|result| *result == to_payload(seq.0.into())),
                    "{frame:?}"
                );
                self.advance_cursor(cluster, *cursor, false);
                self.has_open_record &= !cursor.position.is_record_end();
                self.rooms.extend(self.joins.remove(id).unwrap());
            }
            ServerFrame::Heartbeat { cursor: Some(cursor), .. } => {
                assert!(cursor.position.is_record_end(), "{frame:?}");
                self.has_open_record = false;
                self.advance_cursor(cluster, *cursor, false)
            }
            ServerFrame::Gap { rooms, reason: GapReason::HistoryExpired, seq } => {
                for room in rooms {
                    self.gaps
                        .entry(room.clone())
                        .and_modify(|last| *last = (*last).max(*seq))
                        .or_insert(*seq);
                }
            }
            ServerFrame::Gap { .. } => self.cursor = None,
            ServerFrame::Left { room, .. } => {
                self.rooms.remove(room);
                self.joins.values_mut().for_each(|rooms| rooms.retain(|other| other != room));
            }
            ServerFrame::Reply { id, .. } => {
                self.joins.remove(id);
                self.is_resume_refused = self.resume_id == Some(*id);
            }
            _ => {}
        }
    }

    /// Checks that a gap notice has covered each event of the client's rooms that `cursor` skips.
    pub fn advance_cursor(&mut self, cluster: &Cluster, cursor: Cursor, is_event: bool) {
        let Some(previous) = self.cursor.replace(cursor) else { return };
        assert!(
            cursor.epoch == previous.epoch && cursor.position >= previous.position,
            "{cursor} after {previous}"
        );
        self.check_skipped_events(cluster, previous.position, cursor.position, is_event);
    }

    fn check_skipped_events(&self, cluster: &Cluster, start: Position, end: Position, is_event: bool) {
        for event in cluster.iterate_events(start, end) {
            let is_delivered = is_event && event.position == end;
            let is_in_gap = self.gaps.get(&event.room).is_some_and(|&through| event.position.seq <= through);
            assert!(
                is_delivered || is_in_gap || !self.rooms.contains(&event.room),
                "{end:?} skips {event:?}"
            );
        }
    }

    /// Removes the frames so far, and describes those that are not `welcome` or `heartbeat`.
    pub fn take_transcript(&mut self) -> Vec<String> {
        let describe_frame = |frame| match frame {
            ServerFrame::Welcome { .. } | ServerFrame::Heartbeat { .. } => None,
            ServerFrame::Parts { .. } | ServerFrame::Progress { needs_token: false } => None,
            ServerFrame::Progress { needs_token: true } => Some("needs token".to_owned()),
            ServerFrame::Authenticated { .. } => Some("authenticated".to_owned()),
            ServerFrame::Reply { error: Some(error), .. } => Some(format!("error {}", error.code)),
            ServerFrame::Reply { seq, .. } => Some(format!("result {}", seq.unwrap())),
            ServerFrame::Joined { seq, .. } => Some(format!("joined {seq}")),
            ServerFrame::Events { room, items, .. } => Some(format!("{room} {}", items[0].0)),
            ServerFrame::Gap { rooms, reason, seq } => {
                Some(format!("gap {} {reason:?} {seq}", rooms.join(",")))
            }
            ServerFrame::Left { room, error } => Some(format!("left {room} {}", error.code)),
            ServerFrame::Unavailable { reason } => Some(format!("unavailable {reason}")),
            ServerFrame::Results { seq, .. } => Some(format!("results {seq}")),
            ServerFrame::Behind { ids } => Some(format!("behind {ids:?}")),
            ServerFrame::Unwatched { id, error } => Some(format!("unwatched {id} {}", error.code)),
            ServerFrame::Move { reason, .. } => Some(format!("move {reason}")),
            ServerFrame::Closed { error } => Some(format!("closed {}", error.code)),
        };
        self.frames.drain(..).filter_map(describe_frame).collect()
    }
}
