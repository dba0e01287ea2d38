//! Deploys that build indexes and check references while calls write, and leaders change.

use std::collections::{BTreeMap, BTreeSet};

use curlew_state::{CallOrigin, DeployAdvance, Overlay, ScanOptions, StateConfig, Transaction};
use curlew_types::{
    CANCEL_DEPLOY_PROCEDURE, CallId, CallResult, DeployProgress, Epoch, GET_DEPLOY_PROGRESS_PROCEDURE,
    Payload, SessionCall, SessionId,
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
        DeployProgress { step: "index jobs.byRank".into(), read_row_count: 3, total_row_count: 96 };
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

#[test]
fn a_deploy_in_progress_fails_in_a_new_epoch() {
    // The copy is taken before the first backfill record, and after the last.
    for record_count in [0, 100] {
        let (mut fixture, mut target) = (create_fixture(), create_target());
        target["tables"][0]["fields"].as_array_mut().unwrap().remove(2);
        let call = fixture.start_deploy(target, &["jobs.driver"]).unwrap();
        let is_complete =
            |fixture: &mut Fixture| read_progress(fixture).read_row_count == 3 * JOB_COUNT as u64;
        for _ in 0..record_count {
            if !is_complete(&mut fixture) {
                assert_eq!(fixture.overlay.advance_deploy(fixture.time_ms), DeployAdvance::Recorded);
            }
        }
        let before = fixture.drain();
        fixture.state = load_copy(&before);
        fixture.state.set_epoch(Epoch(2), *before.config());
        fixture.overlay = Overlay::new(fixture.state.publish());

        assert!(fixture.finish_deploy(&call).unwrap_err().message.contains("a restore"));
        assert_eq!(**fixture.drain().catalog(), before.catalog().remove_staged_indexes());
        assert_eq!(fixture.drain().bundle(), before.bundle());
    }
}

fn read_progress(fixture: &mut Fixture) -> DeployProgress {
    let progress =
        fixture.drain().begin(0).run_builtin(GET_DEPLOY_PROGRESS_PROCEDURE, &Payload::EMPTY_OBJECT);
    progress.unwrap().to_value().unwrap()
}

#[test]
fn a_deploy_finishes_after_its_session_has_given_up_on_it() {
    let mut fixture = create_fixture();
    let create_session_call = |number| CallOrigin {
        order: Some(SessionCall { previous: number - 1, lowest: number }),
        ..create_call(CallId::Session { session: SessionId(1), number }, START_MS)
    };
    fixture.apply_all();
    let deploy =
        fixture.overlay.prepare_deploy(serde_json::from_value(create_target()).unwrap(), &[]).unwrap();
    fixture.overlay.commit_deploy(START_MS, create_session_call(1), &deploy, "new code", "", Payload::NULL);
    fixture.apply_all();
    fixture.overlay.begin(START_MS).commit_call(create_session_call(2), Ok(Payload::NULL));
    while fixture.drain().has_staged_deploy() {
        assert_eq!(fixture.overlay.advance_deploy(START_MS), DeployAdvance::Recorded);
    }
    assert_eq!(&*fixture.drain().bundle().unwrap().code, "new code");
    assert_eq!(list_jobs(&mut fixture, "byRank").len(), JOB_COUNT as usize);
}

#[test]
fn a_deploy_that_follows_a_refused_call_of_its_session_stores_its_outcome() {
    let mut fixture = create_fixture();
    let call = CallOrigin {
        order: Some(SessionCall { previous: 1, lowest: 1 }),
        ..create_call(CallId::Session { session: SessionId(1), number: 2 }, START_MS)
    };
    fixture.apply_all();
    let deploy =
        fixture.overlay.prepare_deploy(serde_json::from_value(create_target()).unwrap(), &[]).unwrap();
    fixture.overlay.commit_deploy(START_MS, call.clone(), &deploy, "new code", "", Payload::NULL);
    assert!(fixture.drain().has_staged_deploy());
    assert_eq!(fixture.finish_deploy(&call), Ok(()));
}

/// Starts a deploy that adds one index to `jobs`.
fn start_index_deploy(fixture: &mut Fixture) -> CallOrigin {
    let mut manifest = create_manifest();
    manifest["tables"][0]["indexes"][0] = json!({ "name": "byZoneAndId", "fields": ["zone", "id"] });
    fixture.start_deploy(manifest, &[]).unwrap()
}

/// Inserts 10 jobs after the job `last_id`, which is more than a backfill record reads.
fn append_jobs(fixture: &mut Fixture, last_id: &mut i64) {
    fixture.execute(|transaction| {
        for _ in 0..10 {
            *last_id += 1;
            transaction.insert_json("jobs", json!({ "id": *last_id, "zone": *last_id })).unwrap();
        }
    });
}

#[test]
fn a_backfill_ends_although_rows_are_inserted_ahead_of_it_faster_than_its_records_read() {
    // With a last row far ahead, the inserts are not at the table's end.
    for has_distant_row in [false, true] {
        let (mut fixture, mut last_id) = (create_fixture(), JOB_COUNT);
        if has_distant_row {
            fixture
                .execute(|transaction| transaction.insert_json("jobs", json!({ "id": 1 << 30, "zone": 0 })))
                .unwrap();
        }
        let call = start_index_deploy(&mut fixture);
        for _ in 0..JOB_COUNT {
            append_jobs(&mut fixture, &mut last_id);
            fixture.apply_all();
            let _ = fixture.overlay.advance_deploy(fixture.time_ms);
            fixture.apply_all();
        }
        assert!(!fixture.drain().has_staged_deploy());
        fixture.finish_deploy(&call).unwrap();
        assert_eq!(list_jobs(&mut fixture, "byZoneAndId").len() as i64, last_id + i64::from(has_distant_row));
    }
}

#[test]
fn writes_in_a_batch_of_format_version_3_do_not_advance_a_backfill() {
    for (format_version, expected_row_count) in [(3, 0), (4, 10)] {
        let mut fixture = create_fixture();
        start_index_deploy(&mut fixture);
        append_jobs(&mut fixture, &mut JOB_COUNT.clone());
        fixture.take_batches();
        fixture.batches.last_mut().unwrap()[0] = format_version;
        assert_eq!(read_progress(&mut fixture).read_row_count, expected_row_count);
    }
}
