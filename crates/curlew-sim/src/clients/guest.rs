//! A guest: a listener whose access to each room comes and goes with the jobs and the deploys.

use std::sync::Arc;

use curlew_types::{Auth, Cursor, RoomAddress, Seq};
use serde_json::Value;

use super::create_auth;
use crate::application::draw_rooms;
use crate::coverage::Path;
use crate::world::World;

const GUEST_ROLE: &str = "guest";

/// What a [`Listener`](super::Listener) that is a guest has besides.
pub(crate) struct Guest {
    /// Its subject, which the access function reads as a number.
    pub number: usize,
    /// Where its current socket's stream started, once it has.
    pub joined_seq: Option<Seq>,
    pub left_count: usize,
    /// The rooms whose `left` notices must follow its current socket's gap notice at once, in any order.
    pub due_left_rooms: Vec<RoomAddress>,
    /// The rooms of its current socket's last gap notice before `joined`.
    pub resume_gap_rooms: Vec<RoomAddress>,
}

impl Guest {
    pub fn new(number: usize) -> Self {
        Self {
            number,
            joined_seq: None,
            left_count: 0,
            due_left_rooms: Vec::new(),
            resume_gap_rooms: Vec::new(),
        }
    }

    pub fn create_auth(&self) -> Arc<Auth> {
        create_auth(&self.number.to_string(), GUEST_ROLE)
    }
}

impl World {
    /// Checks the event `name` if listener `index` is a guest. Returns whether no other check applies to it.
    pub(super) fn check_guest_event(
        &mut self,
        index: usize,
        name: &str,
        cursor: Option<Cursor>,
        data: &Value,
    ) -> bool {
        let listener = &mut self.clients.listeners[index];
        let Some(guest) = &mut listener.guest else { return false };
        let room = data["room"].as_str().unwrap_or_default();
        let has_gap = !guest.due_left_rooms.is_empty();
        let due_count = guest.due_left_rooms.extract_if(.., |due_room| **due_room == *room).count();
        assert!(
            !has_gap || (name == "left" && due_count == 1),
            "F1: a gap notice for a room that the guest keeps, although no event has expired"
        );
        let parse_gap_rooms =
            || serde_json::from_value(data["rooms"].clone()).expect("a gap notice has rooms");
        let gap_seq = Seq(data["seq"].as_u64().unwrap_or(0));
        let precedes_grants = |epoch| {
            let rooms: Vec<RoomAddress> = parse_gap_rooms();
            rooms
                .iter()
                .all(|room| self.checker.precedes_grant(guest.number, room, Cursor::end_of(epoch, gap_seq)))
        };
        match (name, cursor, &mut listener.stream) {
            ("gap", None, Some(stream))
                if data["reason"] == "history_expired"
                    && guest.joined_seq.is_some()
                    && precedes_grants(stream.cursor.epoch) =>
            {
                stream.events.gaps.add_notice(parse_gap_rooms(), gap_seq);
                return true;
            }
            ("gap", None, Some(_))
                if data["reason"] == "history_expired" && self.checker.keeps_all_history =>
            {
                guest.due_left_rooms = parse_gap_rooms();
                assert!(!guest.due_left_rooms.is_empty(), "a gap notice names no room");
                return true;
            }
            ("gap", ..) if guest.joined_seq.is_none() => guest.resume_gap_rooms = parse_gap_rooms(),
            ("joined", Some(cursor), _) => guest.joined_seq = Some(cursor.position.seq),
            ("message", Some(cursor), _) => self.checker.check_guest_delivery(guest.number, room, cursor),
            ("left", None, Some(stream)) => {
                // A resume's notice precedes `joined`, and may come from an epoch that the guest has not seen.
                if let Some(joined_seq) = guest.joined_seq {
                    let start = Cursor::end_of(stream.cursor.epoch, joined_seq);
                    self.checker.check_guest_removal(guest.number, room, start);
                    self.checker.coverage.record(Path::AccessWithdrawn);
                }
                // The `seq` of a later epoch's notice can precede records that the recovery has lost.
                let may_have_later_epoch_gap = guest.joined_seq.is_none()
                    && self.checker.has_later_epoch(stream.cursor.epoch)
                    && guest.resume_gap_rooms.iter().any(|gap_room| **gap_room == *room);
                if !has_gap && !may_have_later_epoch_gap {
                    let joined_seq = guest.joined_seq.unwrap_or(stream.cursor.position.seq);
                    self.checker.check_guest_completeness(guest.number, room, stream, joined_seq);
                }
                assert!(stream.events.rooms.iter().any(|joined| **joined == *room), "{room} is left twice");
                guest.left_count += 1;
                stream.events.rooms.retain(|joined| **joined != *room);
                listener.rooms.clone_from(&stream.events.rooms);
                if listener.rooms.is_empty() {
                    (listener.stream, guest.joined_seq) = (None, None);
                    listener.rooms = draw_rooms(&mut self.random);
                }
                return true;
            }
            ("closed", _, None) if data["code"] == "access_denied" => return true,
            _ => {}
        }
        false
    }

    /// Returns whether listener `index` is a guest that a room refuses now, and that is in no room.
    pub fn is_refused_guest(&self, index: usize, target: Cursor) -> bool {
        let listener = &self.clients.listeners[index];
        listener.guest.as_ref().is_some_and(|guest| {
            guest.joined_seq.is_none()
                && !self.checker.allows_guest_now(guest.number, &listener.rooms, target.epoch)
        })
    }

    /// Returns whether every guest has been told of each room that refuses it now.
    pub fn are_guests_told(&self, target: Cursor) -> bool {
        self.clients.listeners.iter().all(|listener| {
            let guest = listener.guest.as_ref().filter(|guest| guest.joined_seq.is_some());
            guest.is_none_or(|guest| {
                self.checker.allows_guest_now(guest.number, &listener.rooms, target.epoch)
            })
        })
    }
}
