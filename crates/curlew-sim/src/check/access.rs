//! Checks that a guest gets a room's events only while the room's access rule allows it.

use curlew_types::{Cursor, Epoch, Position, RoomAddress, Seq};

use super::history::CommittedRecord;
use super::{Checker, StreamCheck};
use crate::application::{INDEX_VERSION, JOB_COUNT, REFERENCE_VERSION, ZONE_COUNT, format_room};

/// Predicts the application's access rule for `guest` in `room`, on the state after `record`.
fn allows_guest(record: &CommittedRecord, guest: usize, room: &str) -> bool {
    let zone = (0..ZONE_COUNT).find(|&zone| *format_room(zone) == *room).expect("the room is a zone's");
    let state = record.rows.read_state();
    let mut jobs = state["jobs"].as_array().expect("the state lists the jobs").iter();
    match record.rows.version {
        0 | INDEX_VERSION => false,
        REFERENCE_VERSION => jobs.all(|job| job[1] != guest + zone),
        _ => jobs.all(|job| job[0] != (guest + zone) % JOB_COUNT),
    }
}

impl Checker {
    /// Returns the committed records from the one at `cursor` on, or from `earlier_count` records before it.
    fn list_records_from(&self, cursor: Cursor, earlier_count: usize) -> &[CommittedRecord] {
        let records = &self.get_history(cursor.epoch).records;
        &records[(cursor.position.seq.0 as usize).saturating_sub(1 + earlier_count).min(records.len())..]
    }

    /// Access includes the history, so it must have held just before the event's record, or at any time since.
    pub fn check_guest_delivery(&self, guest: usize, room: &str, cursor: Cursor) {
        assert!(
            self.list_records_from(cursor, 1).iter().any(|record| allows_guest(record, guest, room)),
            "guest {guest} gets event {cursor} of {room}, although an earlier record withdrew its access"
        );
    }

    /// Returns whether the record after `cursor` gave `guest` access to `room`, so that a resume may skip to it.
    pub fn precedes_grant(&self, guest: usize, room: &str, cursor: Cursor) -> bool {
        matches!(self.list_records_from(cursor, 0), [before, after, ..]
            if !allows_guest(before, guest, room) && allows_guest(after, guest, room))
    }

    /// Checks that `room` has refused `guest` at some time since its stream's `start`.
    pub fn check_guest_removal(&self, guest: usize, room: &str, start: Cursor) {
        assert!(
            self.list_records_from(start, 0).iter().any(|record| !allows_guest(record, guest, room)),
            "guest {guest} is removed from {room}, although its access has held since {start}"
        );
    }

    /// Checks that `stream`, which leaves `room` without a gap notice, has its events through the record that first
    /// withdrew the access of `guest` since `joined_seq` and the room's last event. Other rooms may have passed that record.
    pub fn check_guest_completeness(&self, guest: usize, room: &str, stream: &StreamCheck, joined_seq: Seq) {
        let history = self.get_history(stream.cursor.epoch);
        let last_event = (history.events.iter())
            .rfind(|event| *event.room == *room && event.position <= stream.cursor.position);
        let start_seq = last_event.map_or(joined_seq, |event| event.position.seq.max(joined_seq));
        let records = self.list_records_from(Cursor::end_of(stream.cursor.epoch, start_seq), 0);
        let allowed_count = records.iter().take_while(|record| allows_guest(record, guest, room)).count();
        let withdrawal = Position::end_of(Seq(start_seq.0 + allowed_count as u64));
        let missing = stream.events.list_owed(&history.events, withdrawal).find(|(owed, _)| ***owed == *room);
        assert!(missing.is_none(), "P3: guest {guest} leaves without {missing:?}, and without a gap notice");
    }

    /// Returns whether the newest state of `epoch` allows `guest` in all of `rooms`.
    pub fn allows_guest_now(&self, guest: usize, rooms: &[RoomAddress], epoch: Epoch) -> bool {
        let last_record = self.get_history(epoch).records.last();
        last_record.is_some_and(|record| rooms.iter().all(|room| allows_guest(record, guest, room)))
    }
}
