//! Checks that a listener gets each committed event of its rooms once and in order, or an earlier gap notice (P3).

use std::collections::BTreeMap;

use curlew_types::{Event, Position, RoomAddress, Seq};

use crate::ViolationKind;

/// A committed event. A slice of them is in ascending order, and may hold those of other rooms.
pub trait StreamEvent {
    /// Names a room.
    type Room;

    /// Returns the event's room and position.
    fn get_address(&self) -> (&Self::Room, Position);
}

impl StreamEvent for Event {
    type Room = RoomAddress;

    fn get_address(&self) -> (&RoomAddress, Position) {
        (&self.room, self.position)
    }
}

/// For each room, the last record that a listener's gap notices cover.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GapCoverage<Room>(BTreeMap<Room, Seq>);

impl<Room> Default for GapCoverage<Room> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Room: Ord> GapCoverage<Room> {
    /// Adds a notice that events of `rooms` may be missing, up to and including record `through`.
    pub fn add_notice(&mut self, rooms: impl IntoIterator<Item = Room>, through: Seq) {
        for room in rooms {
            let covered_seq = self.0.entry(room).or_default();
            *covered_seq = through.max(*covered_seq);
        }
    }

    /// Returns whether a notice covers the events of `room` in record `seq`.
    pub fn contains(&self, room: &Room, seq: Seq) -> bool {
        self.0.get(room).is_some_and(|covered_seq| seq <= *covered_seq)
    }

    /// Returns whether there was no notice.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Follows one subscription. It takes the frames in their order of arrival.
pub struct StreamChecker<Room> {
    /// The rooms that are joined now.
    pub rooms: Vec<Room>,
    /// The notices that have arrived.
    pub gaps: GapCoverage<Room>,
    joined_at: Position,
    position: Position,
    /// The events before `position` that have had neither a delivery nor an earlier notice.
    missing_events: BTreeMap<Position, Room>,
}

impl<Room: Clone + Ord> StreamChecker<Room> {
    /// Starts a subscription that is owed the events of `rooms` after `joined_at`.
    pub fn new(rooms: Vec<Room>, joined_at: Position) -> Self {
        let (gaps, missing_events) = (GapCoverage::default(), BTreeMap::new());
        Self { rooms, gaps, joined_at, position: joined_at, missing_events }
    }

    /// Continues after `position` of another epoch. The caller has reset `gaps` at that epoch's notice.
    pub fn restart_at(&mut self, position: Position) {
        (self.joined_at, self.position) = (position, position);
    }

    /// Checks the delivery of an event. `is_genuine` compares it with the event of `committed` that has its
    /// `room` and `position`, if there is one. The events that it skips become [missing](Self::list_missing).
    pub fn check_event<Committed: StreamEvent<Room = Room>>(
        &mut self,
        committed: &[Committed],
        room: &Room,
        position: Position,
        is_genuine: impl FnOnce(Option<&Committed>) -> bool,
    ) -> Result<(), ViolationKind> {
        if position <= self.joined_at || !self.rooms.contains(room) {
            return Err(ViolationKind::PhantomEvent);
        }
        let is_late = position <= self.position;
        if !is_late {
            self.advance_to(committed, position);
        }
        let was_missing = self.missing_events.get(&position) == Some(room);
        if was_missing {
            self.missing_events.remove(&position);
        }
        let event = committed.get(committed.partition_point(|event| event.get_address().1 < position));
        if !is_genuine(event.filter(|event| event.get_address() == (room, position))) {
            Err(ViolationKind::PhantomEvent)
        } else if !is_late {
            Ok(())
        } else if was_missing || self.gaps.contains(room, position.seq) {
            Err(ViolationKind::ReorderedEvent)
        } else {
            Err(ViolationKind::DuplicateEvent)
        }
    }

    /// Moves to a cursor that arrived without an event, or to the end of the history.
    pub fn advance_to(&mut self, committed: &[impl StreamEvent<Room = Room>], position: Position) {
        let mut missing_events = std::mem::take(&mut self.missing_events);
        missing_events.extend(self.list_owed(committed, position).map(|(room, at)| (at, room.clone())));
        (self.missing_events, self.position) = (missing_events, position.max(self.position));
    }

    /// Returns the events up to and including `through` that are yet to arrive, and that no notice covers.
    pub fn list_owed<'a>(
        &'a self,
        committed: &'a [impl StreamEvent<Room = Room>],
        through: Position,
    ) -> impl Iterator<Item = (&'a Room, Position)> {
        let first_index = committed.partition_point(|event| event.get_address().1 <= self.position);
        (committed[first_index..].iter().map(StreamEvent::get_address))
            .take_while(move |(_, position)| *position <= through)
            .filter(|(room, position)| self.rooms.contains(room) && !self.gaps.contains(room, position.seq))
    }

    /// Returns the events that the stream has passed without an earlier gap notice, and not delivered since.
    pub fn list_missing(&self) -> impl Iterator<Item = (&Room, Position)> {
        self.missing_events.iter().map(|(position, room)| (room, *position))
    }
}
