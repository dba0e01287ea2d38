//! Every event's send time, room and content, as a function of the seed.

use std::ops::Range;

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::INDEX_BYTES;
use super::worker::ListenSetup;
use crate::workload::WARM_UP_US;

/// The position of an event in the schedule.
pub type EventIndex = u32;
/// Follows the last event of a listener's rooms.
pub const END_INDEX: EventIndex = EventIndex::MAX;

/// The data of the event `posted`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    pub index: EventIndex,
    pub text: String,
}

#[derive(Clone, Copy)]
pub struct ScheduledEvent {
    /// From the start of the warm-up.
    pub offset_us: u64,
    pub room: u32,
    /// The next event for the listeners of `room`, or [`END_INDEX`].
    pub next_index: EventIndex,
}

impl ScheduledEvent {
    pub fn is_measured(&self) -> bool {
        self.offset_us >= WARM_UP_US
    }
}

pub struct Schedule {
    seed: u64,
    text_bytes: usize,
    pub events: Vec<ScheduledEvent>,
    /// The first event of each group of rooms, or [`END_INDEX`].
    first_indexes: Vec<EventIndex>,
}

impl Schedule {
    /// Draws Poisson arrivals for the warm-up and the measured time.
    pub fn new(setup: &ListenSetup) -> Self {
        let spec = &setup.spec;
        let end_us = (WARM_UP_US + setup.duration.as_micros() as u64) as f64;
        let mut rng = SmallRng::seed_from_u64(setup.seed);
        let (mut events, mut time_us) = (Vec::new(), 0.0);
        loop {
            time_us -= (1.0 - rng.random::<f64>()).ln() * 1e6 / spec.events_per_s;
            if time_us >= end_us {
                break;
            }
            let room = rng.random_range(0..spec.room_count);
            events.push(ScheduledEvent { offset_us: time_us as u64, room, next_index: END_INDEX });
        }
        let mut first_indexes = vec![END_INDEX; spec.count_groups() as usize];
        for (index, event) in events.iter_mut().enumerate().rev() {
            let first_index = &mut first_indexes[(event.room / spec.rooms_per_listener) as usize];
            event.next_index = std::mem::replace(first_index, index as EventIndex);
        }
        Self {
            seed: setup.seed,
            text_bytes: (spec.event_bytes - INDEX_BYTES) as usize,
            events,
            first_indexes,
        }
    }

    /// Returns the first event of the rooms of listener `listener_id`.
    pub fn get_first_index(&self, listener_id: u32) -> EventIndex {
        self.first_indexes[listener_id as usize % self.first_indexes.len()]
    }

    /// Returns the events in `indexes` that have the same listeners as the first of them.
    pub fn list_group_events(
        &self,
        indexes: Range<EventIndex>,
    ) -> impl Iterator<Item = (EventIndex, &ScheduledEvent)> {
        let get_event = |index: EventIndex| Some((index, self.events.get(index as usize)?));
        std::iter::successors(get_event(indexes.start), move |(_, event)| get_event(event.next_index))
            .take_while(move |(index, _)| *index < indexes.end)
    }

    pub fn build_announcement(&self, index: EventIndex) -> Announcement {
        let mut rng = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ u64::from(index));
        Announcement { index, text: Alphanumeric.sample_string(&mut rng, self.text_bytes) }
    }
}
