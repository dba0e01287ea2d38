//! The state does not depend on the threads that apply it.

use curlew_state::{MAX_APPLY_HELPER_COUNT, ScheduleOptions, StateConfig, run_apply_helper};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::fixture::*;

/// Executes calls that write rows, both indexes, tasks and events.
fn execute_calls(fixture: &mut Fixture, random: &mut ChaCha8Rng, call_count: usize) {
    for _ in 0..call_count {
        fixture.time_ms += 1;
        let (id, zone) = (random.random_range(0..300), random.random_range(0..20));
        let key = format!("job:{id}");
        let options =
            ScheduleOptions { key: Some(&key), at_ms: Some(2 * fixture.time_ms), ..Default::default() };
        fixture.execute(|transaction| {
            if !transaction.delete(transaction.get_table_id("jobs"), &encode(json!(id))).unwrap() || zone > 5
            {
                transaction
                    .insert_json("jobs", json!({ "id": id, "zone": zone, "driver": format!("{id}:{zone}") }))
                    .unwrap();
            }
            transaction.insert_json("notes", json!({ "text": "note" })).unwrap();
            transaction
                .schedule_task(transaction.get_task_id("expire"), &encode(json!({ "id": id })), &options)
                .unwrap();
            transaction.emit_text(zone, "text").unwrap();
        });
    }
}

#[test]
fn helper_threads_change_neither_the_state_nor_the_applied_records() {
    let config = StateConfig { max_history_bytes: 50_000, ..Default::default() };
    let (mut fixture, mut random) = (Fixture::with_config(config), ChaCha8Rng::seed_from_u64(1));
    let (mut replica, mut expected) = (load_copy(&fixture.drain()), Vec::new());
    let first_index = fixture.batches.len();
    for _ in 0..30 {
        execute_calls(&mut fixture, &mut random, 200);
        expected.extend(fixture.apply_all());
    }
    for index in 0..MAX_APPLY_HELPER_COUNT {
        std::thread::spawn(move || run_apply_helper(index));
    }
    let batches = fixture.batches[first_index..].iter();
    let records = Vec::from_iter(batches.flat_map(|batch| replica.apply_batch(batch).unwrap().records));
    assert_eq!(records, expected);
    assert_eq!(replica.publish().compute_hash(), fixture.drain().compute_hash());
}
