//! Compares each listener's frames with the committed events of its rooms.

use curlew_types::Position;
use rayon::prelude::*;

use super::{CommittedEvent, EventLog, ViolationKind, Violations};
use crate::app::Room;
use crate::history::{Delivery, History, Listener, ObservedEvent};

/// How one frame or one committed event fits into a listener's stream.
pub enum StreamEntry<'a> {
    /// A committed event of the listener's rooms after its join, with its first delivery.
    Owed(Room, &'a CommittedEvent, Option<(&'a Delivery, &'a ObservedEvent)>),
    /// A further delivery of an event.
    Repeated(&'a ObservedEvent),
    /// A delivery that matches no owed event.
    Unmatched(&'a ObservedEvent),
}

/// Pairs the events owed to `listener` with its deliveries, and calls `visit` in commit order.
pub fn match_stream<'a>(
    history: &'a History,
    log: &'a EventLog,
    listener: &'a Listener,
    mut visit: impl FnMut(StreamEntry<'a>),
) {
    let mut owed = Vec::new();
    for room in &listener.rooms {
        let events = log.rooms.get(room).into_iter().flatten();
        owed.extend(
            events.filter(|event| event.position.seq > listener.joined_seq).map(|event| (*room, event)),
        );
    }
    owed.sort_by_key(|(_, event)| event.position);
    let mut delivered: Vec<_> =
        listener.deliveries.iter().map(|delivery| (delivery, get_event(history, delivery))).collect();
    delivered.sort_by_key(|(_, event)| event.position);

    let mut owed = owed.into_iter().peekable();
    let mut previous = None;
    for (delivery, event) in delivered {
        while let Some((room, missing)) = owed.next_if(|(_, next)| next.position < event.position) {
            visit(StreamEntry::Owed(room, missing, None));
        }
        let identity = (event.room, event.position);
        visit(match owed.next_if(|(room, next)| (*room, next.position) == identity) {
            Some((room, committed)) => StreamEntry::Owed(room, committed, Some((delivery, event))),
            None if previous == Some(identity) => StreamEntry::Repeated(event),
            None => StreamEntry::Unmatched(event),
        });
        previous = Some(identity);
    }
    owed.for_each(|(room, missing)| visit(StreamEntry::Owed(room, missing, None)));
}

fn get_event<'a>(history: &'a History, delivery: &Delivery) -> &'a ObservedEvent {
    &history.events[delivery.event_index as usize]
}

/// Returns whether a gap notice names the event, and arrived before every later event.
fn is_covered_by_gap(history: &History, listener: &Listener, room: Room, position: Position) -> bool {
    listener.gaps.iter().any(|gap| {
        let last_delivery = listener.deliveries[..gap.delivery_count].last();
        gap.through >= position.seq
            && gap.rooms.contains(&room)
            && last_delivery.is_none_or(|delivery| get_event(history, delivery).position < position)
    })
}

/// Checks that each listener got exactly the committed events of its rooms, in order.
pub fn check_listeners(history: &History, log: &EventLog, violations: &mut Violations) {
    let final_seq = history.get_final_seq();
    let check_listener = |mut violations: Violations, listener: &Listener| {
        let client = listener.client;
        for pair in listener.deliveries.windows(2) {
            let [first, second] = [0, 1].map(|index| get_event(history, &pair[index]).position);
            if second < first {
                let description = format_args!("client {client} got {second:?} after {first:?}: {pair:?}");
                violations.add(ViolationKind::ReorderedEvent, description);
            }
        }
        match_stream(history, log, listener, |entry| match entry {
            StreamEntry::Owed(room, event, None) => {
                if !is_covered_by_gap(history, listener, room, event.position) {
                    let outages = &listener.outages;
                    let description = format_args!("client {client} missed {event:?} of {room}; {outages:?}");
                    violations.add(ViolationKind::MissingEvent, description);
                }
            }
            StreamEntry::Owed(_, committed, Some((_, event))) => {
                if committed.hash.is_some_and(|hash| hash != event.hash) {
                    let description = format_args!("client {client} got {event:?}, expected {committed:?}");
                    violations.add(ViolationKind::PhantomEvent, description);
                }
            }
            StreamEntry::Repeated(event) => {
                violations
                    .add(ViolationKind::DuplicateEvent, format_args!("client {client} got {event:?} again"));
            }
            StreamEntry::Unmatched(event) => {
                // The model is complete up to the final read, unless changes went unseen.
                let is_known = event.position.seq <= final_seq && log.unseen_rooms.is_empty();
                let is_joined =
                    listener.rooms.contains(&event.room) && event.position.seq > listener.joined_seq;
                if is_known || !is_joined {
                    let description = format_args!("client {client} got {event:?}, which it was not owed");
                    violations.add(ViolationKind::PhantomEvent, description);
                }
            }
        });
        violations
    };
    let findings: Vec<_> = history.listeners.par_iter().fold(Violations::default, check_listener).collect();
    findings.into_iter().for_each(|found| violations.merge(found));
}
