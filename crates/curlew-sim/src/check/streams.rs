//! Checks one subscription's stream against the committed events (P3).

use std::collections::BTreeMap;

use curlew_client::RoomEvent;
use curlew_types::{Cursor, Event, GapReason, Payload, Position, RoomAddress, Seq};

use super::Checker;
use super::history::decode_value;
use super::live_list::{DEPLOY_ROOM, LiveListCheck};
use crate::coverage::Path;

pub(crate) struct StreamCheck {
    pub rooms: Vec<RoomAddress>,
    /// Every event through here was delivered, or covered by a gap notice.
    pub cursor: Cursor,
    /// The last record of each room that a gap notice has covered.
    gaps: BTreeMap<RoomAddress, Seq>,
    /// Where the stream continues in another epoch, as the last notice of that said.
    restart_seq: Option<Seq>,
    /// Present if `rooms` include [`DEPLOY_ROOM`].
    live_list: Option<LiveListCheck>,
}

impl StreamCheck {
    pub fn new(rooms: Vec<RoomAddress>, cursor: Cursor) -> Self {
        let is_list = rooms.contains(&DEPLOY_ROOM.into());
        let live_list = is_list.then(|| LiveListCheck::new(cursor.position.seq));
        Self { rooms, cursor, gaps: BTreeMap::new(), restart_seq: None, live_list }
    }

    pub fn check_gap(&mut self, checker: &mut Checker, rooms: Vec<RoomAddress>, reason: GapReason, seq: Seq) {
        match reason {
            GapReason::HistoryExpired => {
                assert!(
                    !checker.keeps_all_history,
                    "F1: a gap notice through {seq}, although no event has expired"
                );
                checker.coverage.record(Path::HistoryGap);
                if let Some(list) = &mut self.live_list {
                    list.reload_rows(seq);
                }
                for room in rooms {
                    let through = self.gaps.entry(room).or_default();
                    *through = seq.max(*through);
                }
            }
            GapReason::EpochChanged => {
                assert!(checker.may_change_epoch, "a gap notice for a new epoch, although there is none");
                assert_eq!(rooms, self.rooms, "P3: a new epoch's gap notice names other rooms");
                checker.coverage.record(Path::EpochGap);
                self.gaps.clear();
                self.restart_seq = Some(seq);
                if let Some(list) = &mut self.live_list {
                    *list = LiveListCheck::new(seq);
                }
            }
            GapReason::UnknownCursor => {
                panic!("P3: the cluster does not know its own cursor {}", self.cursor)
            }
        }
    }

    pub fn check_event(&mut self, checker: &Checker, room: &str, data: &Payload, cursor: Cursor) {
        self.enter_epoch(cursor);
        assert!(
            cursor.position > self.cursor.position,
            "P3: event {cursor} is repeated or follows {}",
            self.cursor
        );
        let event =
            checker.get_history(cursor.epoch).get_events(self.cursor.position, cursor.position).last();
        let is_committed = event.is_some_and(|event| {
            let is_same_data = event.data == *data || decode_value(&event.data) == decode_value(data);
            event.position == cursor.position && *event.room == *room && is_same_data
        });
        assert!(is_committed, "P3: event {cursor} of {room} has not committed; the nearest is {event:?}");
        assert!(
            self.rooms.iter().any(|joined| **joined == *room),
            "event {cursor} is of {room}, which is not joined"
        );
        let missing = self.find_missing(checker, cursor).filter(|event| event.position != cursor.position);
        assert!(missing.is_none(), "P3: event {cursor} skips {missing:?} without a gap notice");
        self.cursor = cursor;
    }

    /// Applies a checked event to the live list, and checks the list if the event ends its record.
    pub fn check_list_event(&mut self, checker: &mut Checker, event: &RoomEvent) {
        let Some(list) = &mut self.live_list else { return };
        list.apply_event(event.cursor.position.seq, &event.name, &event.data);
        let has_change = event.is_record_end && list.check_rows(checker, &self.rooms, event.cursor);
        checker.coverage.record_if(has_change, Path::LiveListChanged);
    }

    /// Checks a cursor that arrived without an event.
    pub fn check_cursor(&mut self, checker: &Checker, cursor: Cursor) {
        self.enter_epoch(cursor);
        assert!(cursor.position >= self.cursor.position, "P3: cursor {cursor} follows {}", self.cursor);
        let last_seq = checker.get_history(cursor.epoch).get_last_seq();
        assert!(
            cursor.position.seq <= last_seq,
            "P3: cursor {cursor} is past the committed record {last_seq}"
        );
        let missing = self.find_missing(checker, cursor);
        assert!(missing.is_none(), "P3: cursor {cursor} skips {missing:?} without a gap notice");
        let is_new_end =
            cursor != self.cursor && cursor.position.is_record_end() && self.restart_seq.is_none();
        if let Some(list) = self.live_list.as_ref().filter(|_| is_new_end) {
            list.check_rows(checker, &self.rooms, cursor);
        }
        self.cursor = cursor;
    }

    /// Returns whether it has every event through `target`, or a gap notice for it.
    pub fn is_complete(&self, checker: &Checker, target: Cursor) -> bool {
        self.cursor.epoch == target.epoch && self.find_missing(checker, target).is_none()
    }

    fn enter_epoch(&mut self, cursor: Cursor) {
        if cursor.epoch != self.cursor.epoch {
            let seq = self.restart_seq.take();
            let seq =
                seq.unwrap_or_else(|| panic!("P3: {cursor} follows {} without a gap notice", self.cursor));
            self.cursor = Cursor::end_of(cursor.epoch, seq);
        }
    }

    fn find_missing<'a>(&self, checker: &'a Checker, through: Cursor) -> Option<&'a Event> {
        let is_in_gap = |event: &Event| {
            self.gaps.get(&event.room).is_some_and(|&seq| event.position <= Position::end_of(seq))
        };
        let events = checker.get_history(through.epoch).get_events(self.cursor.position, through.position);
        events.iter().find(|event| self.rooms.contains(&event.room) && !is_in_gap(event))
    }
}
