//! Checks one subscription's stream against the committed events (P3).

use curlew_checker::{GapCoverage, StreamChecker};
use curlew_client::RoomEvent;
use curlew_types::{Cursor, Event, GapReason, Payload, RoomAddress, Seq};

use super::Checker;
use super::history::decode_value;
use super::live_list::{DEPLOY_ROOM, LiveListCheck};
use crate::coverage::Path;

pub(crate) struct StreamCheck {
    pub events: StreamChecker<RoomAddress>,
    /// Every event through here was delivered, or covered by a gap notice.
    pub cursor: Cursor,
    /// Where the stream continues in another epoch, as the last notice of that said.
    restart_seq: Option<Seq>,
    /// Present if `rooms` include [`DEPLOY_ROOM`].
    live_list: Option<LiveListCheck>,
}

impl StreamCheck {
    pub fn new(rooms: Vec<RoomAddress>, cursor: Cursor) -> Self {
        let is_list = rooms.contains(&DEPLOY_ROOM.into());
        let live_list = is_list.then(|| LiveListCheck::new(cursor.position.seq));
        Self { events: StreamChecker::new(rooms, cursor.position), cursor, restart_seq: None, live_list }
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
                self.events.gaps.add_notice(rooms, seq);
            }
            GapReason::EpochChanged => {
                assert!(checker.may_change_epoch, "a gap notice for a new epoch, although there is none");
                assert_eq!(rooms, self.events.rooms, "P3: a new epoch's gap notice names other rooms");
                checker.coverage.record(Path::EpochGap);
                self.events.gaps = GapCoverage::default();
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
        let events = &checker.get_history(cursor.epoch).events;
        let is_genuine = |event: Option<&Event>| {
            event.is_some_and(|event| event.data == *data || decode_value(&event.data) == decode_value(data))
        };
        if let Err(kind) = self.events.check_event(events, &room.into(), cursor.position, is_genuine) {
            panic!("P3: {kind:?} {cursor} of {room} follows {}, in {:?}", self.cursor, self.events.rooms);
        }
        self.assert_nothing_is_missing(cursor);
        self.cursor = cursor;
    }

    /// Applies a checked event to the live list, and checks the list if the event ends its record.
    pub fn check_list_event(&mut self, checker: &mut Checker, event: &RoomEvent) {
        let Some(list) = &mut self.live_list else { return };
        list.apply_event(event.cursor.position.seq, &event.name, &event.data);
        let has_change = event.is_record_end && list.check_rows(checker, &self.events.rooms, event.cursor);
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
        self.events.advance_to(&checker.get_history(cursor.epoch).events, cursor.position);
        self.assert_nothing_is_missing(cursor);
        let is_new_end =
            cursor != self.cursor && cursor.position.is_record_end() && self.restart_seq.is_none();
        if let Some(list) = self.live_list.as_ref().filter(|_| is_new_end) {
            list.check_rows(checker, &self.events.rooms, cursor);
        }
        self.cursor = cursor;
    }

    /// Returns whether it has every event through `target`, or a gap notice for it.
    pub fn is_complete(&self, checker: &Checker, target: Cursor) -> bool {
        self.cursor.epoch == target.epoch
            && self
                .events
                .list_owed(&checker.get_history(target.epoch).events, target.position)
                .next()
                .is_none()
    }

    fn enter_epoch(&mut self, cursor: Cursor) {
        if cursor.epoch != self.cursor.epoch {
            let seq = self.restart_seq.take();
            let seq =
                seq.unwrap_or_else(|| panic!("P3: {cursor} follows {} without a gap notice", self.cursor));
            self.cursor = Cursor::end_of(cursor.epoch, seq);
            self.events.restart_at(self.cursor.position);
        }
    }

    fn assert_nothing_is_missing(&self, cursor: Cursor) {
        let missing = self.events.list_missing().next();
        assert!(missing.is_none(), "P3: {cursor} skips {missing:?} without a gap notice");
    }
}
