//! Compares each listener's frames with the committed events of its rooms.

use curlew_checker::{StreamChecker, StreamEvent};
use curlew_types::{Position, Seq};
use rayon::prelude::*;

use super::{CommittedChange, EventLog, ViolationKind, Violations};
use crate::app::Room;
use crate::history::{Delivery, History, Listener};

/// A committed event of a listener's rooms, after its join.
pub struct OwedEvent<'a> {
    pub room: Room,
    position: Position,
    pub change: &'a CommittedChange,
}

impl StreamEvent for OwedEvent<'_> {
    type Room = Room;

    fn get_address(&self) -> (&Room, Position) {
        (&self.room, self.position)
    }
}

fn list_owed_events<'a>(log: &'a EventLog, listener: &Listener) -> Vec<OwedEvent<'a>> {
    let mut owed = Vec::new();
    for &room in &listener.rooms {
        let events = log.list_events(room).filter(|(position, _)| position.seq > listener.joined_seq);
        owed.extend(events.map(|(position, change)| OwedEvent { room, position, change }));
    }
    owed.sort_by_key(|owed| owed.position);
    owed
}

/// Returns the events owed to `listener` in commit order, each with the time of its first delivery.
pub fn match_deliveries<'a>(log: &'a EventLog, listener: &Listener) -> Vec<(OwedEvent<'a>, Option<u64>)> {
    let mut matches = Vec::from_iter(list_owed_events(log, listener).into_iter().map(|owed| (owed, None)));
    for Delivery { position, room, received_us, .. } in listener.deliveries.iter() {
        if let Ok(index) = matches.binary_search_by_key(&position, |(owed, _)| owed.position)
            && matches[index].0.room == room
        {
            matches[index].1.get_or_insert(received_us);
        }
    }
    matches
}

/// Checks that each listener got exactly the committed events of its rooms, in order.
pub fn check_listeners(history: &History, log: &EventLog, violations: &mut Violations) {
    let final_seq = history.get_final_seq();
    let check_listener = |mut violations: Violations, listener: &Listener| {
        let (client, owed) = (listener.client, list_owed_events(log, listener));
        let mut stream = StreamChecker::new(listener.rooms.clone(), Position::end_of(listener.joined_seq));
        let mut gaps = listener.gaps.iter().peekable();
        for (index, delivery) in listener.deliveries.iter().map(Some).chain([None]).enumerate() {
            while let Some(gap) = gaps.next_if(|gap| gap.delivery_count <= index) {
                stream.gaps.add_notice(gap.rooms.iter().copied(), gap.through);
            }
            let Some(event) = delivery else { break };
            let is_genuine = |committed: Option<&OwedEvent<'_>>| match committed {
                Some(committed) => committed.change.hash.is_none_or(|hash| hash == event.hash),
                // The model is complete up to the final read, unless changes went unseen.
                None => event.position.seq > final_seq || !log.unseen_rooms.is_empty(),
            };
            if let Err(kind) = stream.check_event(&owed, &event.room, event.position, is_genuine) {
                violations.add(kind, format_args!("client {client} got {event:?}"));
            }
        }
        stream.advance_to(&owed, Position::end_of(Seq(u64::MAX)));
        for (room, position) in stream.list_missing() {
            let outages = &listener.outages;
            let description = format_args!("client {client} missed {position:?} of {room}; {outages:?}");
            violations.add(ViolationKind::MissingEvent, description);
        }
        violations
    };
    let findings: Vec<_> = history.listeners.par_iter().fold(Violations::default, check_listener).collect();
    findings.into_iter().for_each(|found| violations.merge(found));
}
