//! Deploys that build indexes and check references while calls write, and leaders change.

use std::collections::{BTreeMap, BTreeSet};

use curlew_state::{DeployAdvance, Overlay, ScanOptions, StateConfig, Transaction};
use curlew_types::{
    CANCEL_DEPLOY_PROCEDURE, CallResult, DeployProgress, GET_DEPLOY_PROGRESS_PROCEDURE, Payload,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

const JOB_COUNT: i64 = 24;

/// Adds a field with an index on it, and makes `jobs.zone` unique and a reference to `notes`.
fn create_target() -> Value {
    let mut manifest = create_manifest();
    let jobs = &mut manifest["tables"][0];
    let rank = json!({ "name": "rank", "type": { "default": { "type": "int", "value": 4 } } });
    jobs["fields"].as_array_mut().unwrap().push(rank);
    jobs["indexes"] = json!([
        { "name": "byRank", "fields": ["rank", "zone"] },
        { "name": "byZone", "fields": ["zone"], "unique": true },
    ]);
    jobs["references"] = json!([{ "field": "zone", "table": "notes", "onDelete": "cascade" }]);
    manifest
}

/// Returns a fixture in which each job has its own zone, and each possible zone has its note.
fn create_fixture() -> Fixture {
    let mut fixture =
        Fixture::with_config(StateConfig { backfill_rows_per_record: 3, ..StateConfig::default() });
    fixture.execute(|transaction| {
        (1..=3 * JOB_COUNT)
            .for_each(|id| drop(transaction.insert_json("notes", json!({ "id": id, "text": "" }))));
        (1..=JOB_COUNT).for_each(|id| drop(transaction.insert_json("jobs", json!({ "id": id, "zone": id }))));
    });
    fixture
}

/// The zone of each job, and the notes.
struct Model(BTreeMap<i64, i64>, BTreeSet<i64>);

impl Model {
    fn is_valid(&self) -> bool {
        let zones: BTreeSet<i64> = self.0.values().copied().collect();
        zones.len() == self.0.len() && zones.is_subset(&self.1)
    }

    /// Makes one write of the old application, which must succeed whatever the deploy needs.
    fn write_row(&mut self, transaction: &mut Transaction<'_>, random: &mut ChaCha8Rng) {
        let (jobs, notes) = (transaction.get_table_id("jobs"), transaction.get_table_id("notes"));
        let (id, zone) = (random.random_range(1..=JOB_COUNT), random.random_range(1..=3 * JOB_COUNT));
        let is_harmless = self.1.contains(&zone) && !self.0.values().any(|other| *other == zone);
        match random.random_range(0..6) {
            _ if !is_harmless && random.random_bool(0.9) => {}
            0 => assert_eq!(transaction.delete(jobs, &encode(json!(id))), Ok(self.0.remove(&id).is_some())),
            1 => assert_eq!(transaction.delete(notes, &encode(json!(zone))), Ok(self.1.remove(&zone))),
            _ => {
                transaction.upsert(jobs, &encode(json!({ "id": id, "zone": zone }))).unwrap();
                self.0.insert(id, zone);
            }
        }
    }
}

fn list_jobs(fixture: &mut Fixture, index: &str) -> Vec<(i64, i64)> {
    let options = ScanOptions { index: Some(index), ..ScanOptions::default() };
    let rows = fixture.drain().begin(0).scan_json("jobs", &options);
    rows.iter().map(|row| (row["zone"].as_i64().unwrap(), row["id"].as_i64().unwrap())).collect()
}

/// Returns whether the deploy succeeded.
fn run_seed(seed: u64) -> bool {
    let (mut fixture, random) = (create_fixture(), &mut ChaCha8Rng::seed_from_u64(seed));
    let mut model = Model((1..=JOB_COUNT).map(|id| (id, id)).collect(), (1..=3 * JOB_COUNT).collect());
    let tree_count = fixture.drain().trees().count();
    let call = fixture.start_deploy(create_target(), &[]).unwrap();
    let mut was_ever_invalid = false;
    let result: CallResult = loop {
        if let Some(outcome) = fixture.overlay.base().get_outcome(Some("ann"), &call.call_id) {
            break outcome.result;
        }
        let may_execute = fixture.overlay.advance_deploy(fixture.time_ms) != DeployAdvance::Draining;
        match random.random_range(0..20) {
            0..10 if may_execute && !fixture.overlay.is_deploy_pending() => {
                fixture.execute(|transaction| model.write_row(transaction, random));
                was_ever_invalid |= !model.is_valid();
            }
            0..14 => fixture.take_batches(),
            14 => {
                fixture.state = load_copy(&fixture.drain());
                fixture.overlay = Overlay::new(fixture.state.publish());
            }
            _ => drop(fixture.apply_next_batch()),
        }
    };

    let mut expected: Vec<_> = model.0.iter().map(|(id, zone)| (*zone, *id)).collect();
    expected.sort_unstable();
    assert_eq!(list_jobs(&mut fixture, "byZone"), expected, "seed {seed}");
    if result.is_ok() {
        assert!(model.is_valid(), "seed {seed}");
        assert_eq!(list_jobs(&mut fixture, "byRank"), expected, "seed {seed}");
    } else {
        assert!(was_ever_invalid, "seed {seed}: {result:?}");
        assert_eq!(fixture.drain().trees().count(), tree_count, "seed {seed}");
    }
    let mut replayed = create_state(*fixture.overlay.base().config());
    fixture.batches.iter().for_each(|batch| drop(replayed.apply_batch(batch).unwrap()));
    assert_eq!(replayed.publish().compute_hash(), fixture.drain().compute_hash(), "seed {seed}");
    result.is_ok()
}

#[test]
fn a_backfill_under_writes_and_leader_changes_is_complete_or_leaves_nothing() {
    let success_count = (0..400).filter(|seed| run_seed(*seed)).count();
    assert!((40..360).contains(&success_count), "{success_count} of 400 deploys succeeded");
}

fn call_builtin(fixture: &mut Fixture, name: &str) -> Payload {
    fixture.execute(|transaction| transaction.run_builtin(name, &Payload::EMPTY_OBJECT)).unwrap()
}

#[test]
fn a_deploy_in_progress_is_hidden_reports_progress_and_can_be_cancelled() {
    let mut fixture = create_fixture();
    let call = fixture.start_deploy(create_target(), &[]).unwrap();
    assert!(fixture.overlay.is_staged_call(&call));
    let advances = [(); 2].map(|()| fixture.overlay.advance_deploy(fixture.time_ms));
    assert_eq!(advances, [DeployAdvance::Recorded, DeployAdvance::Idle]);
    assert!(fixture.deploy(create_manifest(), &[]).unwrap_err().message.contains("another deploy"));
    let options = ScanOptions { index: Some("byRank"), ..ScanOptions::default() };
    assert!(
        fixture.execute(|transaction| transaction.count(transaction.get_table_id("jobs"), &options)).is_err()
    );

    let expected =
        DeployProgress { step: "index jobs.byRank".into(), read_row_count: 3, total_row_count: 72 };
    assert_eq!(call_builtin(&mut fixture, GET_DEPLOY_PROGRESS_PROCEDURE).to_value(), Ok(expected));
    assert_eq!(call_builtin(&mut fixture, CANCEL_DEPLOY_PROCEDURE).to_value(), Ok(true));
    assert_eq!(&*fixture.finish_deploy(&call).unwrap_err().message, "the deploy was cancelled");
    assert_eq!(call_builtin(&mut fixture, GET_DEPLOY_PROGRESS_PROCEDURE), Payload::NULL);
    fixture.deploy(create_target(), &[]).unwrap();
}

#[test]
fn a_task_that_is_scheduled_during_the_backfill_is_not_stranded() {
    let (mut fixture, mut target) = (create_fixture(), create_target());
    target["tasks"] = json!([]);
    let call = fixture.start_deploy(target, &[]).unwrap();
    fixture.execute(|transaction| schedule_task(transaction, KEYED)).unwrap();
    assert!(fixture.finish_deploy(&call).unwrap_err().message.contains("--allow-drop expire"));
}

#[test]
fn a_new_reference_must_fit_the_stored_rows() {
    let mut fixture = create_fixture();
    fixture.execute(|transaction| transaction.insert_json("jobs", json!({ "id": 99, "zone": -1 }))).unwrap();
    assert_eq!(
        &*fixture.deploy(create_target(), &[]).unwrap_err().message,
        "cannot add the reference jobs.zone to notes: the row with key 99 refers to -1, which does not exist"
    );
}
