//! The states between published versions, on which rooms' access rules run to find a withdrawal.

use std::time::{Duration, Instant};

use curlew_state::{ScanOptions, ScheduleOptions, Transaction};
use curlew_types::{ScanRange, Seq};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

fn create_guarded_manifest() -> Value {
    let mut manifest = create_manifest();
    manifest["rooms"][0]["access"] = "function".into();
    manifest
}

fn create_guarded_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.deploy(create_guarded_manifest(), &[]).unwrap();
    fixture
}

/// Reads the jobs by their key and by an index, and a task.
fn read_everything(transaction: &mut Transaction<'_>) -> Value {
    let by_zone = ScanOptions { index: Some("byZone"), ..ScanOptions::default() };
    let jobs = [ScanOptions::default(), by_zone].map(|options| transaction.scan_json("jobs", &options));
    let rows = [0, 3].map(|id| {
        transaction.get(transaction.get_table_id("jobs"), &encode(json!(id))).unwrap().map(<[u8]>::to_vec)
    });
    json!([jobs, rows, transaction.get_task("key").unwrap().map(|task| task.due_ms)])
}

fn write_randomly(transaction: &mut Transaction<'_>, random: &mut ChaCha8Rng) {
    for _ in 0..random.random_range(0..4) {
        let id = random.random_range(0..6);
        transaction.delete(transaction.get_table_id("jobs"), &encode(json!(id))).unwrap();
        if random.random() {
            transaction.insert_json("jobs", json!({ "id": id, "zone": random.random_range(0..3) })).unwrap();
        }
    }
    match random.random_range(0..4) {
        0 => {
            schedule_task(transaction, ScheduleOptions { delay_ms: Some(1_000), ..KEYED }).unwrap();
        }
        1 => _ = transaction.cancel_task("key").unwrap(),
        _ => {}
    }
}

#[test]
fn each_past_state_equals_the_one_that_its_record_left() {
    let (mut fixture, mut random) = (create_guarded_fixture(), ChaCha8Rng::seed_from_u64(1));
    let (first_seq, mut expected_states) = (fixture.drain().seq(), Vec::new());
    for _ in 0..300 {
        fixture.time_ms += 1;
        let state = fixture.execute(|transaction| {
            let state = read_everything(transaction);
            write_randomly(transaction, &mut random);
            // The replaced notes make the log span several segments.
            let note = encode(json!({ "id": 1, "text": "x".repeat(3_000) }));
            transaction.upsert(transaction.get_table_id("notes"), &note).unwrap();
            state
        });
        expected_states.push((state, fixture.time_ms));
        if random.random_ratio(1, 8) {
            fixture.take_batches();
        }
    }
    fixture.take_batches();
    apply_in_groups(&mut fixture.state, &fixture.batches[fixture.applied_batch_count..], 3);
    let version = fixture.state.publish();
    for (seq, expected) in (first_seq.0..).zip(expected_states) {
        let state = version.read_past_state(Seq(seq), |past| (read_everything(past), past.time_ms()));
        assert_eq!(state, Some(expected), "after record {seq}");
    }
    assert_eq!(version.read_past_state(version.seq(), read_everything), None);
}

#[test]
fn a_state_before_a_deploy_has_its_application_and_no_dropped_table() {
    let mut fixture = create_guarded_fixture();
    fixture.execute(|transaction| transaction.insert_json("jobs", json!({ "id": 1, "zone": 1 })).unwrap());
    let (previous, mut manifest) = (fixture.drain(), create_guarded_manifest());
    manifest["tables"].as_array_mut().unwrap().pop();
    fixture.deploy(manifest, &["notes"]).unwrap();
    let version = fixture.drain();
    let state =
        version.read_past_state(previous.seq(), |past| (read_everything(past), past.bundle().unwrap().hash));
    assert_eq!(state, Some((read_everything(&mut previous.begin(0)), previous.bundle().unwrap().hash)));
    assert_eq!(
        version.read_past_state(previous.seq(), |past| past.scan_json("notes", &ScanOptions::default())),
        None
    );
}

#[test]
fn rows_that_were_written_without_an_access_function_have_no_past() {
    let mut fixture = Fixture::new();
    let seq = fixture.drain().seq();
    fixture.execute(|transaction| transaction.insert_json("jobs", json!({ "id": 1, "zone": 1 })).unwrap());
    assert_eq!(fixture.drain().read_past_state(seq, read_everything), None);
}

#[test]
fn an_index_scan_past_the_limits_returns_no_later_entry() {
    for (scan_count, row_count) in [(1, 1_100), (40, 1)] {
        let mut fixture = create_guarded_fixture();
        let seq = fixture.drain().seq();
        fixture.execute(|transaction| {
            for id in 0..row_count {
                transaction.insert_json("jobs", json!({ "id": id, "zone": 1 })).unwrap();
            }
        });
        let by_zone = ScanOptions { index: Some("byZone"), ..ScanOptions::default() };
        let scan_index = |past: &mut Transaction<'_>| {
            (0..scan_count).for_each(|_| assert!(past.scan_json("jobs", &by_zone).is_empty()))
        };
        assert_eq!(fixture.drain().read_past_state(seq, scan_index), None);
    }
}

#[test]
fn a_state_whose_values_were_not_kept_returns_no_later_row_or_task() {
    let mut fixture = create_guarded_fixture();
    let previous = fixture.drain();
    fixture.execute(|transaction| transaction.insert_json("jobs", json!({ "id": 0, "zone": 1 })).unwrap());
    fixture.deploy(create_manifest(), &[]).unwrap();
    fixture.drain();
    fixture.execute(|transaction| {
        transaction.delete(transaction.get_table_id("jobs"), &encode(json!(0))).unwrap();
        transaction.insert_json("jobs", json!({ "id": 0, "zone": 2 })).unwrap();
        schedule_task(transaction, ScheduleOptions { delay_ms: Some(1_000), ..KEYED }).unwrap();
    });
    let expected = read_everything(&mut previous.begin(0));
    let check_reads = |past: &mut Transaction<'_>| assert_eq!(read_everything(past), expected);
    assert_eq!(fixture.drain().read_past_state(previous.seq(), check_reads), None);
}

#[test]
fn reading_a_past_row_takes_no_time_for_the_writes_to_other_rows() {
    let mut fixture = create_guarded_fixture();
    fixture.execute(|transaction| transaction.insert_json("jobs", json!({ "id": 0, "zone": 1 })).unwrap());
    let seq = fixture.drain().seq();
    for first_id in (1..30_000).step_by(100) {
        fixture.execute(|transaction| {
            for id in first_id..first_id + 100 {
                transaction.insert_json("jobs", json!({ "id": id, "zone": 2 })).unwrap();
            }
        });
        fixture.apply_all();
    }
    let (version, prefix) = (fixture.drain(), encode(json!([1])));
    let in_zone = ScanOptions {
        index: Some("byZone"),
        range: ScanRange { prefix: Some(&prefix), ..ScanRange::default() },
        ..ScanOptions::default()
    };
    // These take about a second. With a pass over the log for each, they take minutes.
    let deadline = Instant::now() + Duration::from_secs(30);
    for _ in 0..10_000 {
        assert_eq!(version.read_past_state(seq, |past| past.scan_json("jobs", &in_zone).len()), Some(1));
        assert!(Instant::now() < deadline, "each read takes time in proportion to the log");
    }
    let scan_table = |past: &mut Transaction<'_>| past.scan_json("jobs", &ScanOptions::default()).len();
    assert_eq!(version.read_past_state(seq, scan_table), None, "a scan of all changes passes its limit");
}

#[test]
fn a_past_state_is_unknown_after_large_writes() {
    let mut fixture = create_guarded_fixture();
    let seq = fixture.drain().seq();
    for id in 1..=20 {
        let note = json!({ "text": "x".repeat(500_000) });
        fixture.execute(|transaction| transaction.insert_json("notes", note).unwrap());
        fixture.execute(|transaction| {
            transaction.delete(transaction.get_table_id("notes"), &encode(json!(id))).unwrap()
        });
        fixture.drain();
    }
    let version = fixture.drain();
    assert!(version.read_past_state(version.get_earliest_past_seq(), read_everything).is_some());
    assert!(version.read_past_state(seq, read_everything).is_none());
}

#[test]
fn a_past_state_is_unknown_after_many_writes_in_a_scanned_range() {
    let mut fixture = create_guarded_fixture();
    let seq = fixture.drain().seq();
    let mut count_past_rows = |ids: std::ops::Range<u32>| {
        fixture.execute(|transaction| {
            ids.for_each(|id| _ = transaction.insert_json("jobs", json!({ "id": id, "zone": 1 })).unwrap());
        });
        fixture.drain().read_past_state(seq, |past| past.scan_json("jobs", &ScanOptions::default()).len())
    };
    assert_eq!(count_past_rows(0..1_000), Some(0));
    assert!(count_past_rows(1_000..1_100).is_none());
}

#[test]
fn a_past_state_outlasts_many_earlier_writes_in_a_scanned_range() {
    let count_past_rows = |row_count: usize| {
        let mut fixture = create_guarded_fixture();
        let seq = fixture.drain().seq().next();
        fixture.execute(|transaction| {
            for id in 0..row_count {
                transaction.insert_json("jobs", json!({ "id": id, "zone": 1 })).unwrap();
            }
        });
        // The only record after `seq` writes to another table.
        fixture.execute(|transaction| transaction.insert_json("notes", json!({ "text": "x" })).unwrap());
        fixture.drain().read_past_state(seq, |past| {
            past.scan_json("jobs", &ScanOptions { limit: Some(1), ..ScanOptions::default() }).len()
        })
    };
    assert_eq!(count_past_rows(900), Some(1));
    assert_eq!(count_past_rows(1_100), Some(1));
}
