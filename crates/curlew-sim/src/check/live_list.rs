//! Rebuilds the published table `notes` from one subscription's changes, and compares it with the model.

use std::collections::BTreeMap;

use curlew_types::{CHANGE_EVENT, Cursor, DEPLOY_EVENT, Payload, RoomAddress, Seq};
use serde_json::{Value, json};

use super::Checker;
use super::history::decode_value;
use crate::application::{ZONE_COUNT, format_room};

/// The room that a subscription must be in for its list to survive a deploy.
pub(crate) const DEPLOY_ROOM: &str = "$deploys:notes";

/// A live list. It takes the model's rows where a client would query: at its join, and after a deploy or a gap.
pub(super) struct LiveListCheck {
    /// The record at whose end it last loaded its rows. After a gap, the stream may not have got there yet.
    loaded_seq: Seq,
    /// The record and the row, or null, of each key's last change.
    changes: BTreeMap<u64, (Seq, Value)>,
}

impl LiveListCheck {
    pub fn new(loaded_seq: Seq) -> Self {
        Self { loaded_seq, changes: BTreeMap::new() }
    }

    /// Loads the rows at the end of record `seq`, unless it has loaded later ones.
    pub fn reload_rows(&mut self, seq: Seq) {
        self.loaded_seq = self.loaded_seq.max(seq);
    }

    pub fn apply_event(&mut self, seq: Seq, name: &str, data: &Payload) {
        match name {
            DEPLOY_EVENT => self.reload_rows(seq),
            CHANGE_EVENT => {
                let mut change = decode_value(data);
                assert_eq!(change["table"], "notes");
                let key = change["key"].as_u64().expect("a note's key is an integer");
                self.changes.insert(key, (seq, change["row"].take()));
            }
            _ => {}
        }
    }

    /// Checks the list after the client has reported the end of the record of `cursor`. Returns whether the
    /// list depended on a change.
    pub fn check_rows(&self, checker: &Checker, rooms: &[RoomAddress], cursor: Cursor) -> bool {
        if cursor.position.seq < self.loaded_seq {
            return false;
        }
        let read_model = |seq| {
            let state = checker.get_history(cursor.epoch).get_record(seq).rows.read_state();
            list_published_notes(&state, rooms)
        };
        let (mut rows, mut has_change) = (read_model(self.loaded_seq), false);
        for (&key, (_, row)) in self.changes.iter().filter(|(_, (seq, _))| *seq > self.loaded_seq) {
            rows.insert(key, row.clone());
            has_change = true;
        }
        rows.retain(|_, row| !row.is_null());
        let expected = read_model(cursor.position.seq);
        assert!(
            rows == expected,
            "P3: at {cursor}, the live list of {rooms:?} has {rows:?}, expected {expected:?}"
        );
        has_change
    }
}

/// Returns the notes that the application publishes to `rooms`, given the query's result `state`.
fn list_published_notes(state: &Value, rooms: &[RoomAddress]) -> BTreeMap<u64, Value> {
    let version = state["version"].as_u64().expect("the state has its version");
    let convert_note = |note: &Value| {
        let job = (1..=3).find_map(|index| note[index].as_u64())?;
        let is_listed = rooms.contains(&format_room((job + version) as usize % ZONE_COUNT));
        let row = json!({ "id": note[0], "owner": note[1], "mention": note[2], "pin": note[3] });
        is_listed.then_some((note[0].as_u64()?, row))
    };
    state["notes"].as_array().expect("the state has its notes").iter().filter_map(convert_note).collect()
}
