//! An export whose client has stopped reading, on a node that keeps applying writes.

use std::time::Duration;

use curlew_btree::MemoryConfig;
use curlew_protocol::admin::BulkSessionId;
use curlew_state::{BatchId, Overlay, State};
use curlew_types::Payload;
use serde_json::json;

use super::{START_MS, create_call, deploy_application};
use crate::export::Exports;

/// Overwrites every row in the batch `number`. The cap is half of the state, and the rows are most of that.
fn overwrite_rows(state: &mut State, number: u64) {
    let mut overlay = Overlay::new(state.publish());
    let table = overlay.base().catalog().get_table("texts").unwrap().id;
    let mut transaction = overlay.begin(START_MS);
    for id in 0..2_000 {
        let row = Payload::from_value(&json!({ "id": id, "text": format!("{number:500}") })).unwrap();
        transaction.upsert(table, &row.0).unwrap();
    }
    transaction.commit_call(create_call("add", number.into()).to_origin(), Ok(Payload::NULL));
    let batch = overlay.take_batch(BatchId { number, ..BatchId::default() }).unwrap();
    state.apply_batch(&batch.bytes).unwrap();
}

#[test]
fn stalled_export_releases_its_version_at_the_pin_cap() {
    let config = MemoryConfig { min_pin_limit_bytes: 2_000, ..MemoryConfig::default() };
    let mut state = deploy_application(State::with_memory_config(config));
    overwrite_rows(&mut state, 2);
    let (mut exports, id) = (Exports::new(), BulkSessionId(1));
    let table = state.publish().catalog().get_table("texts").unwrap().id;
    exports.open(Duration::ZERO, id, state.publish(), &[]).unwrap();
    let wake_at = exports.remove_expired(Duration::ZERO).unwrap();
    assert!(exports.read_rows(Duration::ZERO, id, table, &[]).is_ok());

    overwrite_rows(&mut state, 3);
    assert!(state.publish().store().is_pin_cap_reached());
    assert!(wake_at < Duration::from_secs(1), "the applier would pause for {wake_at:?}");
    exports.remove_expired(wake_at);
    assert!(!state.publish().store().is_pin_cap_reached());
    assert!(exports.read_rows(wake_at, id, table, &[]).is_err());
}
