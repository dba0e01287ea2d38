//! Replaying the log on a backup gives the rows, indexes and tasks of the cluster that wrote it.

use std::ops::ControlFlow;

use curlew_btree::KeyRange;
use curlew_state::{
    BackupContents, DeployAdvance, ScheduleOptions, State, StateConfig, StateLoader, TreeId, Version,
};
use curlew_types::Epoch;
use curlew_types::parallel::run_serially;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::*;

const ROW_COUNT: u32 = 120;

type Entry = (Vec<u8>, Vec<u8>);

/// Application 0 has a large field, which 1 drops. Application 2 adds two indexes and a task's argument.
fn declare_application(number: u32) -> Value {
    let mut fields = vec![json!({ "name": "id", "type": "int" }), json!({ "name": "code", "type": "int" })];
    fields.extend((number == 0).then(|| json!({ "name": "photo", "type": "string" })));
    let indexes = json!([
        { "name": "byCode", "fields": ["code"], "unique": true },
        { "name": "byBoth", "fields": ["code", "id"] },
    ]);
    let argument = json!({ "name": "count", "type": { "default": { "type": "int", "value": 1 } } });
    json!({
        "tables": [{
            "name": "parcels",
            "fields": fields,
            "primaryKey": { "field": "id" },
            "indexes": if number == 2 { indexes } else { json!([]) },
        }],
        "tasks": [{ "name": "remind", "args": { "object": Vec::from_iter((number == 2).then_some(argument)) } }],
    })
}

fn list_backup_entries(version: &Version) -> Vec<(TreeId, Vec<Entry>)> {
    let contents = BackupContents::new(version, run_serially);
    let list_entries = |tree| {
        let mut entries = Vec::new();
        contents.scan_range(tree, KeyRange::ALL, |key, value| {
            entries.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        });
        (tree, entries)
    };
    contents
        .list_tree_ids()
        .into_iter()
        .map(list_entries)
        .filter(|(_, entries)| !entries.is_empty())
        .collect()
}

fn load_backup(version: &Version) -> State {
    let loader = StateLoader::new();
    list_backup_entries(version)
        .into_iter()
        .for_each(|(tree, entries)| loader.add_run(tree, entries).unwrap());
    let mut state = loader.finish().unwrap();
    state.set_epoch(Epoch::default(), StateConfig::default());
    state
}

fn write_parcel(fixture: &mut Fixture, row: Value) {
    fixture.execute(|transaction| {
        transaction.upsert(transaction.get_table_id("parcels"), &encode(row)).unwrap();
    });
}

fn change_task(fixture: &mut Fixture, random: &mut ChaCha8Rng) {
    let key = random.random_range(0..40).to_string();
    let options =
        ScheduleOptions { key: Some(&key), delay_ms: Some(random.random_range(1..99)), ..Default::default() };
    let is_cancelled = random.random_ratio(1, 4);
    fixture.execute(|transaction| {
        if is_cancelled {
            transaction.cancel_task(&key).unwrap();
        } else {
            transaction
                .schedule_task(transaction.get_task_id("remind"), &encode(json!({})), &options)
                .unwrap();
        }
    });
}

/// Returns whether the last deploy succeeded.
fn compare_replay(seed: u64, create_fixture: fn(StateConfig) -> Fixture) -> bool {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut fixture = create_fixture(StateConfig { backfill_rows_per_record: 4, ..StateConfig::default() });
    fixture.deploy(declare_application(0), &["jobs", "notes"]).unwrap();
    // Two rows have one code until a call changes it during the backfill, which may be too late.
    let (duplicate_id, repair_step) = (random.random_range(1..ROW_COUNT), random.random_range(0..40));
    let large_row_count = random.random_range(1..ROW_COUNT);
    for id in 0..ROW_COUNT {
        let photo = "x".repeat(if id < large_row_count { random.random_range(0..4_000) } else { 0 });
        let code = if id == duplicate_id && seed.is_multiple_of(2) { 0 } else { id };
        write_parcel(&mut fixture, json!({ "id": id, "code": code, "photo": photo }));
        change_task(&mut fixture, &mut random);
    }
    fixture.deploy(declare_application(1), &["parcels.photo"]).unwrap();

    let mut bases = vec![(load_backup(&fixture.drain()), fixture.batches.len())];
    let (call, hot_id) =
        (fixture.start_deploy(declare_application(2), &[]).unwrap(), random.random_range(0..ROW_COUNT));
    for step in 0.. {
        if fixture.overlay.advance_deploy(fixture.time_ms) != DeployAdvance::Recorded {
            break;
        }
        if fixture.drain().get_outcome(call.subject.as_deref(), &call.call_id).is_some() {
            break;
        }
        if step == repair_step {
            write_parcel(&mut fixture, json!({ "id": duplicate_id, "code": duplicate_id }));
        }
        if hot_id != duplicate_id && random.random_ratio(1, 8) {
            (0..50).for_each(|_| write_parcel(&mut fixture, json!({ "id": hot_id, "code": hot_id })));
        }
        change_task(&mut fixture, &mut random);
        let version = fixture.drain();
        if step == 3 {
            bases.push((load_backup(&version), fixture.batches.len()));
        }
    }
    let is_deployed = fixture.finish_deploy(&call).is_ok();

    // Tree 0 holds the metadata, which names the epoch.
    let list_data = |version: &Version| list_backup_entries(version).split_off(1);
    let expected = list_data(&fixture.drain());
    for (mut state, batch_count) in bases {
        apply_in_groups(&mut state, &fixture.batches[batch_count..], 8);
        assert!(list_data(&state.publish()) == expected, "seed {seed}, from batch {batch_count}");
    }
    is_deployed
}

#[test]
fn a_replay_through_a_backfill_of_rows_with_dropped_fields_gives_the_live_state() {
    for create_fixture in [Fixture::with_config, Fixture::at_first_cluster_version] {
        let deployed_count = (0..100).filter(|&seed| compare_replay(seed, create_fixture)).count();
        assert!((60..100).contains(&deployed_count), "{deployed_count} deploys succeeded");
    }
}
