//! One client's watches: starts them, and records what they show.

use std::time::Duration;

use curlew_client::{ClientCore, RequestId, WatchItem};
use curlew_types::{CallError, Payload, Seq, ValueError};
use serde_json::json;

use super::board::Board;
use super::{WatchNotice, WatchRecord};
use crate::app::{Room, encode_arguments};
use crate::history::{Digest, ReadTarget};
use crate::worker::calls::{decode_job_list, encode_read, is_caused_by_fault};

struct Watch {
    id: RequestId,
    room: Room,
    is_live: bool,
}

#[derive(Default)]
pub struct Watcher {
    /// In the order of the client's rooms, and of their ids.
    watches: Vec<Watch>,
    /// One more watch, whose first result makes the gateway send the cursor of the others.
    probe: Option<RequestId>,
    live_seq: Seq,
    records: Vec<WatchRecord>,
}

impl Watcher {
    /// Watches the query of each of `rooms`. Returns `None` for the archive's listener, which has none.
    pub fn start(
        core: &mut ClientCore,
        now: Duration,
        rooms: &[Room],
        board_row_count: u32,
    ) -> Result<Option<Self>, CallError> {
        let mut watcher = Self::default();
        for &room in rooms {
            let (name, arguments) = match room {
                Room::Zone(zone) => ("getZoneBoard", json!({"zone": zone, "limit": board_row_count})),
                Room::Driver(_) => ("listDriverJobs", json!({})),
                _ => return Ok(None),
            };
            let id = core.watch(now, name.into(), encode_arguments(&arguments))?;
            watcher.watches.push(Watch { id, room, is_live: false });
        }
        Ok(Some(watcher))
    }

    /// Returns whether every watch is live at `seq` or later.
    pub fn has_reached(&self, seq: Seq) -> bool {
        self.live_seq >= seq && self.watches.iter().all(|watch| watch.is_live)
    }

    /// Asks for the live watches' cursor, which the gateway does not send while no result changes.
    pub fn send_probe(&mut self, core: &mut ClientCore, now: Duration) {
        if self.probe.is_none() {
            let (name, arguments) = encode_read(ReadTarget::Job(0));
            self.probe = core.watch(now, name.into(), arguments).ok();
        }
    }

    pub fn record_mutation_reply(&mut self, seq: Seq, received_us: u64) {
        self.records.push(WatchRecord { received_us, notice: WatchNotice::MutationReply(seq) });
    }

    /// Records one notification, or describes why no correct cluster causes it.
    pub fn record_items(
        &mut self,
        core: &mut ClientCore,
        live_seq: Option<Seq>,
        items: Vec<(RequestId, WatchItem)>,
        received_us: u64,
    ) -> Result<(), String> {
        for (id, item) in items {
            let snapshot = match item {
                WatchItem::Snapshot(snapshot) => snapshot,
                WatchItem::Ended(error) => return Err(format!("the end of watch {id}: {error}")),
            };
            let Ok(index) = self.watches.binary_search_by_key(&id, |watch| watch.id) else {
                if self.probe.take_if(|probe| *probe == id && snapshot.is_live).is_some() {
                    core.unwatch(id);
                }
                continue;
            };
            let (room, seq, is_live) = (self.watches[index].room, snapshot.seq(), snapshot.is_live);
            let result = match &snapshot.result {
                Ok(payload) => decode_result(room, payload).map(Some).map_err(|error| error.to_string()),
                Err(error) if is_caused_by_fault(error) => Ok(None),
                Err(error) => Err(error.to_string()),
            };
            let result = result.map_err(|error| format!("for the watch of {room} at seq {seq}: {error}"))?;
            self.watches[index].is_live = is_live && result.is_some();
            let notice = WatchNotice::Snapshot { index: index as u16, seq, result, is_live };
            self.records.push(WatchRecord { received_us, notice });
        }
        if let Some(seq) = live_seq {
            self.live_seq = seq;
            self.records.push(WatchRecord { received_us, notice: WatchNotice::LiveCursor(seq) });
        }
        Ok(())
    }

    pub fn into_records(self) -> Vec<WatchRecord> {
        self.records
    }
}

fn decode_result(room: Room, payload: &Payload) -> Result<Digest, ValueError> {
    match room {
        Room::Zone(_) => payload.to_value().map(|board: Board<'_>| board.compute_digest()),
        _ => decode_job_list(payload),
    }
}
