//! Runs random calls, tasks and deploys against a simple model, with apply lagging by a random amount.

use std::collections::BTreeMap;

use curlew_state::{Admission, CallOrigin, ScanOptions, ScheduleOptions, StateConfig, TaskKey, Transaction};
use curlew_types::{CallId, Payload, ScanOrder, ScanRange, SessionCall, SessionId, SystemCode};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};

use crate::fixture::*;

const ZONE_COUNT: u8 = 3;
const TASK_KEY_COUNT: u8 = 4;

#[derive(Clone, Debug)]
enum Operation {
    Put { id: u8, zone: u8, driver: Option<u8>, may_replace: bool },
    Update { id: u8, driver: Option<u8> },
    Delete { id: u8 },
    AddNote,
    Emit { zone: u8, length: usize },
    Schedule { key: u8, delay_ms: u64 },
    Cancel { key: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Commit,
    Fail,
    Drop,
}

#[derive(Clone, Debug)]
enum Step {
    Call { operations: Vec<Operation>, ending: Ending, session: Option<u8> },
    RunDueTask(Vec<Operation>),
    AdvanceTime(u64),
    TakeBatches,
    ApplyBatch,
    Deploy { has_extra_index: bool, has_notes: bool },
    Checkpoint,
}

fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
    let (id, driver) = (0u8..12, option::of(0u8..6));
    let operation = prop_oneof![
        4 => (id.clone(), 0..ZONE_COUNT, driver.clone(), any::<bool>())
            .prop_map(|(id, zone, driver, may_replace)| Operation::Put { id, zone, driver, may_replace }),
        2 => (id.clone(), driver).prop_map(|(id, driver)| Operation::Update { id, driver }),
        2 => id.prop_map(|id| Operation::Delete { id }),
        1 => Just(Operation::AddNote),
        2 => (0..ZONE_COUNT, 0usize..200).prop_map(|(zone, length)| Operation::Emit { zone, length }),
        2 => (0..TASK_KEY_COUNT, 0u64..100).prop_map(|(key, delay_ms)| Operation::Schedule { key, delay_ms }),
        1 => (0..TASK_KEY_COUNT).prop_map(|key| Operation::Cancel { key }),
    ];
    vec(operation, 0..6)
}

fn generate_step() -> impl Strategy<Value = Step> {
    let ending = prop_oneof![4 => Just(Ending::Commit), 1 => Just(Ending::Fail), 1 => Just(Ending::Drop)];
    prop_oneof![
        12 => (generate_operations(), ending, option::of(0u8..3))
            .prop_map(|(operations, ending, session)| Step::Call { operations, ending, session }),
        4 => generate_operations().prop_map(Step::RunDueTask),
        4 => (0u64..150).prop_map(Step::AdvanceTime),
        4 => Just(Step::TakeBatches),
        4 => Just(Step::ApplyBatch),
        1 => any::<(bool, bool)>().prop_map(|(has_extra_index, has_notes)| Step::Deploy { has_extra_index, has_notes }),
        1 => Just(Step::Checkpoint),
    ]
}

#[derive(Clone, Default)]
struct Model {
    /// The zone and the driver of each job.
    jobs: BTreeMap<u8, (u8, Option<String>)>,
    /// The highest serial of the table of notes, which survives its drop.
    note_count: u64,
    is_notes_dropped: bool,
    /// When each task runs, and when it is due.
    task_times_ms: BTreeMap<String, (u64, u64)>,
    is_in_task: bool,
}

impl Model {
    /// Stores the job unless another has its driver.
    fn put_job(&mut self, id: u8, zone: u8, driver: Option<String>) -> Option<SystemCode> {
        if driver.is_some() && self.jobs.iter().any(|(other_id, job)| *other_id != id && job.1 == driver) {
            return Some(SystemCode::DuplicateKey);
        }
        self.jobs.insert(id, (zone, driver));
        None
    }

    fn run_operation(&mut self, transaction: &mut Transaction<'_>, operation: Operation) {
        let jobs = transaction.get_table_id("jobs");
        let format_driver = |driver: Option<u8>| driver.map(|driver| "d".repeat(driver.into()));
        match operation {
            Operation::Put { id, zone, driver, may_replace } => {
                let driver = format_driver(driver);
                let object = encode(json!({ "id": id, "zone": zone, "driver": driver }));
                let result = if may_replace {
                    transaction.upsert(jobs, &object)
                } else {
                    transaction.insert(jobs, &object)
                };
                let is_duplicate = !may_replace && self.jobs.contains_key(&id);
                let expected = if is_duplicate {
                    Some(SystemCode::DuplicateKey)
                } else {
                    self.put_job(id, zone, driver)
                };
                assert_eq!(result.err().and_then(|error| error.system_code()), expected);
            }
            Operation::Update { id, driver } => {
                let driver = format_driver(driver);
                let result =
                    transaction.update(jobs, &encode(json!(id)), &encode(json!({ "driver": driver })));
                let zone = self.jobs.get(&id).map(|job| job.0);
                let expected =
                    zone.map_or(Some(SystemCode::RowNotFound), |zone| self.put_job(id, zone, driver));
                assert_eq!(result.err().and_then(|error| error.system_code()), expected);
            }
            Operation::Delete { id } => {
                assert_eq!(transaction.delete(jobs, &encode(json!(id))), Ok(self.jobs.remove(&id).is_some()));
            }
            Operation::AddNote => {
                if !self.is_notes_dropped {
                    self.note_count += 1;
                    assert_eq!(
                        transaction.insert_json("notes", json!({ "text": "" })).unwrap()["id"],
                        self.note_count
                    );
                }
            }
            Operation::Emit { zone, length } => {
                transaction.emit_text(zone.into(), &"x".repeat(length)).unwrap()
            }
            Operation::Schedule { key, delay_ms } => {
                let key = key.to_string();
                let options =
                    ScheduleOptions { key: Some(&key), delay_ms: Some(delay_ms), ..Default::default() };
                transaction
                    .schedule_task(transaction.get_task_id("expire"), &encode(json!({ "id": 1 })), &options)
                    .unwrap();
                let run_delay_ms = delay_ms.max(self.is_in_task.into());
                let time_ms = transaction.time_ms();
                self.task_times_ms.insert(key, (time_ms + run_delay_ms, time_ms + delay_ms));
            }
            Operation::Cancel { key } => {
                let key = key.to_string();
                assert_eq!(transaction.cancel_task(&key), Ok(self.task_times_ms.remove(&key).is_some()));
            }
        }
    }

    fn run_operations(&mut self, transaction: &mut Transaction<'_>, operations: Vec<Operation>) {
        operations.into_iter().for_each(|operation| self.run_operation(transaction, operation));
        self.check_reads(transaction);
    }

    fn check_reads(&self, transaction: &mut Transaction<'_>) {
        let rows: Vec<Value> = self
            .jobs
            .iter()
            .map(|(id, (zone, driver))| json!({ "id": id, "zone": zone, "driver": driver }))
            .collect();
        assert_eq!(transaction.scan_json("jobs", &ScanOptions::default()), rows);
        for index in ["byDriver", "extra"] {
            if transaction.catalog().get_table("jobs").unwrap().get_index(index).is_some() {
                let mut expected = rows.clone();
                let get_zone = |row: &Value| row["zone"].as_u64().filter(|_| index == "extra");
                expected.sort_by_key(|row| (get_zone(row), row["driver"].as_str().map(str::to_owned)));
                assert_eq!(
                    transaction.scan_json("jobs", &ScanOptions { index: Some(index), ..Default::default() }),
                    expected
                );
            }
        }
        for zone in 0..ZONE_COUNT {
            let prefix = encode(json!([zone]));
            let range =
                ScanRange { prefix: Some(&prefix), order: ScanOrder::Descending, ..Default::default() };
            let options = ScanOptions { index: Some("byZone"), range, limit: Some(3) };
            let expected: Vec<_> =
                rows.iter().rev().filter(|row| row["zone"] == zone).take(3).cloned().collect();
            assert_eq!(transaction.scan_json("jobs", &options), expected);
            assert_eq!(transaction.count(transaction.get_table_id("jobs"), &options), Ok(expected.len()));
        }
        for key in (0..TASK_KEY_COUNT).map(|key| key.to_string()) {
            let due_ms = transaction.get_task(&key).unwrap().map(|task| task.due_ms);
            assert_eq!(due_ms, self.task_times_ms.get(&key).map(|(_, due_ms)| *due_ms));
        }
    }
}

fn run_call(
    fixture: &mut Fixture,
    model: &mut Model,
    operations: Vec<Operation>,
    ending: Ending,
    session: Option<u8>,
) {
    let mut call = fixture.create_next_call();
    if let Some(session) = session {
        let number = fixture.overlay.last_seq().0;
        let call_id = CallId::Session { session: SessionId(session.into()), number };
        call =
            CallOrigin { call_id, order: Some(SessionCall { previous: 0, lowest: number / 8 * 8 }), ..call };
    }
    assert_eq!(fixture.overlay.admit_call(&call, fixture.time_ms), Admission::Run);
    let mut transaction = fixture.overlay.begin(fixture.time_ms);
    let mut changed_model = model.clone();
    changed_model.run_operations(&mut transaction, operations);
    match ending {
        Ending::Commit => {
            transaction.commit_call(call.clone(), Ok(Payload::NULL));
            *model = changed_model;
        }
        Ending::Fail => _ = transaction.commit_call(call.clone(), create_failure()),
        Ending::Drop => drop(transaction),
    }
    let expected = if ending == Ending::Drop { Admission::Run } else { Admission::AlreadyExecuted };
    assert_eq!(fixture.overlay.admit_call(&call, fixture.time_ms), expected);
}

fn run_due_task(fixture: &mut Fixture, model: &mut Model, operations: Vec<Operation>) {
    let earliest = model
        .task_times_ms
        .iter()
        .map(|(key, &(run_at_ms, due_ms))| (run_at_ms, TaskKey::Named(key.as_str().into()), due_ms))
        .min();
    assert_eq!(fixture.overlay.get_next_task_time_ms(), earliest.as_ref().map(|(run_at_ms, ..)| *run_at_ms));
    let task = fixture.overlay.get_due_task(fixture.time_ms);
    let expected = earliest
        .filter(|(run_at_ms, ..)| *run_at_ms <= fixture.time_ms)
        .map(|(_, key, due_ms)| (due_ms, key));
    assert_eq!(task.as_ref().map(|task| (task.occurrence.due_ms, task.occurrence.key.clone())), expected);
    if let Some(task) = task {
        model.task_times_ms.remove(task.occurrence.key.as_str().unwrap());
        let mut transaction = fixture.overlay.begin_task(fixture.time_ms, &task);
        model.is_in_task = true;
        model.run_operations(&mut transaction, operations);
        model.is_in_task = false;
        transaction.commit_task(Ok(Payload::NULL));
    }
}

fn run_deploy(fixture: &mut Fixture, model: &mut Model, has_extra_index: bool, has_notes: bool) {
    let mut manifest = create_manifest();
    if has_extra_index {
        let indexes = manifest["tables"][0]["indexes"].as_array_mut().unwrap();
        indexes.push(json!({ "name": "extra", "fields": ["zone", "driver"], "unique": true }));
    }
    if !has_notes {
        manifest["tables"].as_array_mut().unwrap().pop();
    }
    fixture.deploy(manifest, &["notes"]).unwrap();
    model.is_notes_dropped = !has_notes;
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn overlay_live_state_replay_and_checkpoints_agree(steps in vec(generate_step(), 0..120)) {
        let config = StateConfig {
            call_timeout_ms: 10,
            max_forwarded_call_age_ms: 30,
            session_retention_ms: 50,
            history_retention_ms: 400,
            max_history_bytes: 1_200,
            ..StateConfig::default()
        };
        let mut fixture = Fixture::with_config(config);
        let mut model = Model::default();
        let mut replicas = vec![(create_state(config), 0)];
        for step in steps {
            match step {
                Step::Call { operations, ending, session } => run_call(&mut fixture, &mut model, operations, ending, session),
                Step::RunDueTask(operations) => run_due_task(&mut fixture, &mut model, operations),
                Step::AdvanceTime(duration_ms) => fixture.time_ms += duration_ms,
                Step::TakeBatches => fixture.take_batches(),
                Step::ApplyBatch => _ = fixture.apply_next_batch(),
                Step::Deploy { has_extra_index, has_notes } => run_deploy(&mut fixture, &mut model, has_extra_index, has_notes),
                Step::Checkpoint => replicas.push((load_copy(fixture.overlay.base()), fixture.applied_batch_count)),
            }
            model.check_reads(&mut fixture.overlay.begin(fixture.time_ms));
        }
        let version = fixture.drain();
        model.check_reads(&mut version.begin(0));
        for (mut state, applied_batch_count) in replicas {
            apply_in_groups(&mut state, &fixture.batches[applied_batch_count..], usize::MAX);
            let replica = state.publish();
            prop_assert_eq!(replica.compute_hash(), version.compute_hash());
            prop_assert_eq!((replica.catalog(), replica.bundle()), (version.catalog(), version.bundle()));
        }

        fixture.idle_for(60_000);
        let idle = fixture.drain();
        prop_assert_eq!((idle.outcome_bytes(), idle.get_subject_outcome_bytes(Some("ann")), idle.history_bytes()), (0, 0, 0));
        prop_assert_eq!(fixture.overlay.get_time_record_due_ms(), None);
    }
}
