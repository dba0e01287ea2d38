//! Restores the field names of the results and events that nodes send in their positional form.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_protocol::link::LinkResponse;
use curlew_protocol::permits::PermitResponse;
use curlew_protocol::wire::{BorrowedEvent, EventList};
use curlew_types::{ShapeTable, ValueError};

use super::output::LinkId;

/// The shapes that each link's node has last sent.
#[derive(Default)]
pub(super) struct LinkShapes {
    tables: BTreeMap<LinkId, Arc<ShapeTable>>,
    /// That of a link without shapes.
    empty_table: ShapeTable,
    buffer: Vec<u8>,
}

impl LinkShapes {
    /// Stores the shapes that `response` brings, or restores the names of its values.
    pub fn restore_names(&mut self, link: LinkId, response: &mut LinkResponse) -> Result<(), ValueError> {
        let shapes = self.tables.get(&link).map_or(&self.empty_table, |shapes| shapes);
        match response {
            LinkResponse::Reply { result: Ok(value), .. } => shapes.unpack_payload(value, &mut self.buffer),
            LinkResponse::History { events, .. } => events
                .iter_mut()
                .try_for_each(|event| shapes.unpack_payload(&mut event.data, &mut self.buffer)),
            LinkResponse::Events { events, .. } => {
                self.restore_event_names(link, std::mem::take(events)).map(|restored| *events = restored)
            }
            LinkResponse::Permit(PermitResponse::Pages(pages)) => pages.iter_mut().try_for_each(|page| {
                self.restore_event_names(link, std::mem::take(&mut page.events))
                    .map(|restored| page.events = restored)
            }),
            LinkResponse::Shapes(shapes) => {
                self.tables.insert(link, Arc::clone(shapes));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Returns `events` of `link` with the names of their values.
    fn restore_event_names(&self, link: LinkId, events: EventList) -> Result<EventList, ValueError> {
        let Some(shapes) = self.tables.get(&link) else { return Ok(events) };
        let mut restored = EventList::default();
        for event in events.iter() {
            restored.push(BorrowedEvent { data: &shapes.unpack_value(event.data)?, ..event });
        }
        Ok(restored)
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.tables.remove(&link);
    }
}
