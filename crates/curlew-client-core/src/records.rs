//! Holds a record's events until its end, so that subscriptions get whole transactions.

use std::collections::BTreeSet;

use curlew_protocol::event_run::EventItem;
use curlew_types::{Cursor, Event, RoomAddress};

use super::{ClientCore, Notification, RoomEvent, SubscriptionItem};

impl ClientCore {
    pub(crate) fn handle_events(&mut self, room: &RoomAddress, items: Vec<EventItem>, is_partial: bool) {
        for event in items.into_iter().map(|item| item.into_event(room.clone())) {
            if self.open_record.last().is_some_and(|last| last.position.seq != event.position.seq) {
                self.finish_record();
            }
            self.open_record.push(event);
        }
        if !is_partial {
            self.finish_record();
        }
    }

    /// Delivers the events of the open record, which has ended.
    pub(crate) fn finish_record(&mut self) {
        let (mut events, start) = (std::mem::take(&mut self.open_record), self.notifications.len());
        let has_several_events = events.len() > 1;
        events.drain(..).for_each(|event| self.deliver_event(event));
        self.open_record = events;
        if has_several_events {
            let mut ended_ids = BTreeSet::new();
            for notification in self.notifications.range_mut(start..).rev() {
                if let Notification::Item { id, item: SubscriptionItem::Event(event) } = notification {
                    event.is_record_end = ended_ids.insert(*id);
                }
            }
        }
    }

    fn deliver_event(&mut self, Event { position, room, name, data }: Event) {
        let cursor = Cursor { epoch: self.epoch, position, branch: self.branch };
        self.advance_stream(cursor);
        self.ignored_event_count += u64::from(self.rooms.get_subscribers(&room).next().is_none());
        let ids = self.rooms.get_recipients(&room, position.seq);
        let item = SubscriptionItem::Event(RoomEvent { room, name, data, cursor, is_record_end: true });
        let items = ids.clone().zip(std::iter::repeat_n(item, ids.count()));
        self.notifications.extend(items.map(|(id, item)| Notification::Item { id, item }));
    }
}
