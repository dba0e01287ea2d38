//! The serial keys after lossy recoveries, each of which starts from its own copy of one state.

use curlew_btree::{Direction, KeyRange};
use curlew_state::{
    Overlay, SERIAL_BLOCK_KEY_COUNT, SERIALS_TREE, StateConfig, choose_serial_offset,
    create_max_offset_decoder,
};
use serde_json::json;

use crate::fixture::*;

/// In January 2027.
const START_MS: u64 = 1_800_000_000_000;
const BLOCK_DURATION_MS: u64 = SERIAL_BLOCK_KEY_COUNT / 2048;

/// Deploys a table whose highest key is `highest_key`.
fn deploy_table(mut fixture: Fixture, highest_key: u64) -> Fixture {
    let fields = json!([{ "name": "id", "type": "serial" }]);
    let table = json!({ "name": "offers", "fields": fields, "primaryKey": { "field": "id" } });
    fixture.deploy(json!({ "tables": [table] }), &["jobs", "notes"]).unwrap();
    fixture.execute(|transaction| transaction.insert_json("offers", json!({ "id": highest_key }))).unwrap();
    fixture
}

fn create_fixture() -> Fixture {
    deploy_table(Fixture::new(), 1)
}

/// Starts an epoch that follows `recovery_count` lossy recoveries, its own included, and reloads it from a checkpoint.
fn start_epoch(fixture: &mut Fixture, recovery_count: u16) {
    fixture.drain();
    fixture.state.advance_serial_keys(recovery_count);
    fixture.state = load_copy(&fixture.state.publish());
    fixture.overlay = Overlay::new(fixture.state.publish());
}

/// Like [`start_epoch`], and returns the key of an insert at `time_ms`.
fn recover_and_insert(fixture: &mut Fixture, recovery_count: u16, time_ms: u64) -> u64 {
    start_epoch(fixture, recovery_count);
    fixture.time_ms = fixture.time_ms.max(time_ms);
    fixture.overlay.commit_recovery_serial_skip(time_ms);
    fixture.drain();
    assert!(!Overlay::new(fixture.state.publish()).commit_recovery_serial_skip(time_ms));
    let row = fixture.execute(|transaction| transaction.insert_json("offers", json!({}))).unwrap();
    row["id"].as_u64().unwrap()
}

#[test]
fn a_later_recovery_passes_the_keys_of_a_separate_one_that_had_a_longer_log() {
    let first_key = recover_and_insert(&mut deploy_table(Fixture::new(), 1 << 30), 1, START_MS);
    assert_eq!(recover_and_insert(&mut create_fixture(), 1, START_MS + 1000), first_key + 2_048_000);
}

#[test]
fn a_recovery_passes_those_that_it_gives_up_by_a_block() {
    for interval_ms in [0, 1, BLOCK_DURATION_MS - 1, BLOCK_DURATION_MS + 1, 100 * BLOCK_DURATION_MS] {
        let (mut abandoned, mut highest_key) = (create_fixture(), 0);
        for abandoned_count in 1..5 {
            let time_ms = START_MS + u64::from(abandoned_count) * interval_ms;
            highest_key = recover_and_insert(&mut abandoned, 1, time_ms).max(highest_key);
            let key = recover_and_insert(&mut create_fixture(), abandoned_count + 1, time_ms);
            assert!(key > highest_key + SERIAL_BLOCK_KEY_COUNT, "{abandoned_count} at {interval_ms} ms");
            highest_key = key;
        }
    }
}

#[test]
fn a_recovery_passes_the_keys_of_a_skip_whose_record_it_loses() {
    let lost_key = recover_and_insert(&mut create_fixture(), 1, START_MS);
    let mut survivor = create_fixture();
    start_epoch(&mut survivor, 1);
    assert!(recover_and_insert(&mut survivor, 1, START_MS) > lost_key + SERIAL_BLOCK_KEY_COUNT);
}

#[test]
fn a_backup_from_before_the_skip_bounds_the_keys_after_it() {
    for recovery_count in 1..4 {
        let mut backup = create_fixture();
        start_epoch(&mut backup, recovery_count);
        let (mut decode_offset, mut max_offset) = (create_max_offset_decoder(START_MS), None);
        let version = backup.state.publish();
        let cursor = version.store().get_tree(SERIALS_TREE).range(KeyRange::ALL, Direction::Ascending);
        cursor.for_each(|key, value| max_offset = decode_offset(key, value));
        assert!(Some(recover_and_insert(&mut create_fixture(), recovery_count, START_MS)) <= max_offset);
    }
}

#[test]
fn a_restore_of_a_backup_from_before_the_skip_skips_only_its_own_keys() {
    let mut fixture = create_fixture();
    start_epoch(&mut fixture, 1);
    fixture.state.skip_serial_keys(2 * SERIAL_BLOCK_KEY_COUNT, false);
    fixture.overlay = Overlay::new(fixture.state.publish());
    assert!(!fixture.overlay.commit_recovery_serial_skip(START_MS));
    let row = fixture.execute(|transaction| transaction.insert_json("offers", json!({}))).unwrap();
    assert_eq!(row["id"], 3 * SERIAL_BLOCK_KEY_COUNT + 2);
}

#[test]
fn a_recovery_skips_a_block_and_leaves_keys_with_any_clock() {
    for highest_key in [1, SERIAL_BLOCK_KEY_COUNT - 1, 1 << 52] {
        for time_ms in [0, START_MS, 100 * START_MS] {
            let key = recover_and_insert(&mut deploy_table(Fixture::new(), highest_key), 1, time_ms);
            assert!(
                (highest_key + SERIAL_BLOCK_KEY_COUNT + 1..7 << 50).contains(&key),
                "{key} at {time_ms} ms"
            );
        }
    }
}

/// A member of release 0.4.0 applies the same entry.
#[test]
fn a_recovery_at_the_first_cluster_version_skips_exactly_one_block() {
    let mut fixture = deploy_table(Fixture::at_first_cluster_version(StateConfig::default()), 1);
    assert_eq!(recover_and_insert(&mut fixture, 1, START_MS), SERIAL_BLOCK_KEY_COUNT + 2);
}

#[test]
#[should_panic(expected = "known issue: separate recoveries at the first cluster version assign one key")]
fn separate_recoveries_at_the_first_cluster_version_assign_different_keys() {
    let [first_key, second_key] = [START_MS, START_MS + 1000].map(|time_ms| {
        let mut fixture = deploy_table(Fixture::at_first_cluster_version(StateConfig::default()), 1);
        recover_and_insert(&mut fixture, 1, time_ms)
    });
    assert_ne!(
        first_key, second_key,
        "known issue: separate recoveries at the first cluster version assign one key"
    );
}

#[test]
#[should_panic(expected = "known issue: a recovery starts below the keys of one with a fast clock")]
fn a_recovery_passes_the_keys_of_an_abandoned_one_whose_clock_was_fast() {
    let abandoned_key = recover_and_insert(&mut create_fixture(), 1, START_MS + 4 * BLOCK_DURATION_MS);
    let key = recover_and_insert(&mut create_fixture(), 2, START_MS);
    assert!(key > abandoned_key, "known issue: a recovery starts below the keys of one with a fast clock");
}

#[test]
#[should_panic(expected = "known issue: a restore starts below the keys of a repeated recovery")]
fn a_restore_passes_the_keys_of_a_cluster_that_was_recovered_twice_after_its_backup() {
    let mut fixture = create_fixture();
    let [first_key, second_key] =
        [START_MS, START_MS + 1000].map(|time_ms| recover_and_insert(&mut fixture, 1, time_ms));
    // The offset that `curlew restore` chooses for a backup that has skipped no key.
    let restore_offset = choose_serial_offset(START_MS + 2000, 0) + SERIAL_BLOCK_KEY_COUNT;
    assert!(restore_offset > first_key);
    assert!(
        restore_offset > second_key,
        "known issue: a restore starts below the keys of a repeated recovery"
    );
}
