//! A leader that commits speculations must write the same log as one that runs everything in order.

use std::collections::VecDeque;

use curlew_state::{
    CallOrigin, Overlay, Prediction, ScanOptions, ScheduleOptions, SerialCounts, Speculation, Speculator,
    Transaction,
};
use curlew_types::{Auth, CallResult, Payload, ScanOrder, ScanRange, Seq};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::tasks::schedule_task;

/// Runs the operations that `seed` selects, and returns all that they read.
fn run_procedure(transaction: &mut Transaction<'_>, seed: u64) -> CallResult {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (jobs, handler) = (transaction.get_table_id("jobs"), transaction.get_task_id("expire"));
    let mut reads = Vec::new();
    for _ in 0..random.random_range(1..3) {
        let [id, zone, driver] = [24, 6, 12].map(|count| random.random_range(0..count).to_string());
        let [id_key, zone_prefix] =
            [&id, &format!("[{zone}]")].map(|text| Payload::from_json(text).unwrap().0);
        let row =
            Payload::from_json(format!(r#"{{"id":{id},"zone":{zone},"driver":"{driver}"}}"#)).unwrap().0;
        let order = if random.random() { ScanOrder::Ascending } else { ScanOrder::Descending };
        let range = ScanRange { prefix: Some(&zone_prefix), order, ..ScanRange::default() };
        let scan = ScanOptions { index: Some("byZone"), range, limit: Some(random.random_range(0..4)) };
        let schedule =
            ScheduleOptions { key: random.random_bool(0.8).then_some(&*driver), ..Default::default() };
        reads.push(match random.random_range(0..10) {
            0 => format!("{:?}", transaction.get(jobs, &id_key)),
            1 | 2 => format!("{:?}", transaction.upsert(jobs, &row)),
            3 => format!("{:?}", transaction.delete(jobs, &id_key)),
            4 => format!("{:?}", transaction.scan(jobs, &scan)),
            5 => format!("{:?}", transaction.count(jobs, &scan)),
            6 => format!("{:?}", transaction.insert_json("notes", json!({ "text": id }))),
            7 => format!("{:?}", transaction.schedule_task(handler, &encode(json!({ "id": 1 })), &schedule)),
            8 => format!("{:?}", transaction.cancel_task(&driver)),
            _ => format!("{:?} {}", transaction.get_task(&driver), transaction.time_ms()),
        });
    }
    if random.random_bool(0.1) { create_failure() } else { Ok(Payload::from_value(&reads).unwrap()) }
}

/// A call, or else the next due task.
#[derive(Clone)]
struct Work {
    call: Option<CallOrigin>,
    time_ms: u64,
    seed: u64,
}

impl Work {
    fn run(&self, overlay: &mut Overlay) {
        if let Some(call) = &self.call {
            let mut transaction = overlay.begin(self.time_ms);
            let result = run_procedure(&mut transaction, self.seed);
            transaction.commit_call(call.clone(), result);
        } else if let Some(task) = overlay.get_due_task(self.time_ms) {
            let mut transaction = overlay.begin_task(self.time_ms, &task);
            let result = run_procedure(&mut transaction, self.seed);
            transaction.commit_task(result);
        }
    }
}

/// Predicts that the `record_count` records ahead insert `note_count` notes.
fn predict_notes(fixture: &Fixture, record_count: usize, note_count: i64) -> Prediction {
    let mut counts = SerialCounts::default();
    counts.add_count(fixture.overlay.base().catalog().get_table("notes").unwrap().id, note_count);
    fixture.overlay.predict_turn(record_count, &counts, &counts)
}

/// Runs `run` on the base of `fixture`, as a call that returns what `run` returns.
fn speculate_call(
    fixture: &mut Fixture,
    prediction: &Prediction,
    run: impl FnOnce(&mut Transaction<'_>) -> Value,
) -> (Speculation, CallOrigin) {
    let call = fixture.create_next_call();
    let speculation = Speculator::new(fixture.overlay.base().clone()).run(prediction, |overlay| {
        let mut transaction = overlay.begin(fixture.time_ms);
        let result = run(&mut transaction);
        transaction.commit_call(call.clone(), Ok(Payload::from_value(&result).unwrap()));
    });
    (speculation.unwrap(), call)
}

fn commit_insert(fixture: &mut Fixture, table: &str, row: Value) {
    let call = fixture.create_next_call();
    let mut transaction = fixture.overlay.begin(fixture.time_ms);
    transaction.insert_json(table, row).unwrap();
    transaction.commit_call(call, Ok(Payload::NULL));
}

#[test]
fn an_insert_with_a_serial_key_is_valid_if_the_earlier_inserts_were_predicted() {
    let mut fixture = Fixture::new();
    commit_insert(&mut fixture, "notes", json!({ "text": "" }));
    let speculations = [0, 1, 3, 2].map(|earlier_count| {
        let prediction = predict_notes(&fixture, 0, earlier_count);
        speculate_call(&mut fixture, &prediction, |transaction| {
            transaction.insert_json("notes", json!({ "text": "" })).unwrap()
        })
    });
    let validities =
        speculations.map(|(speculation, call)| fixture.overlay.commit_speculation(&speculation, Some(&call)));
    assert_eq!(validities, [true, true, false, true]);
    let notes = fixture.overlay.begin(fixture.time_ms).scan_json("notes", &ScanOptions::default());
    assert_eq!(Vec::from_iter(notes.iter().map(|note| note["id"].as_u64().unwrap())), [1, 2, 3, 4]);
}

#[test]
fn a_speculation_that_depends_on_its_time_commits_only_between_the_records_around_that_time() {
    type Operation = fn(&mut Transaction<'_>);
    let operations: [(Operation, bool); 4] = [
        (|_| {}, false),
        (|transaction| _ = transaction.time_ms(), true),
        (|transaction| transaction.revoke_subject("ann", &Auth::ANONYMOUS).unwrap(), true),
        (
            |transaction| {
                let options = ScheduleOptions { key: Some("key"), ..Default::default() };
                schedule_task(transaction, options).unwrap()
            },
            true,
        ),
    ];
    for (operation, has_read_time) in operations {
        // The run's time is at offset 10.
        for (previous_ms, own_ms, is_between) in
            [(10, 10, true), (5, 20, true), (11, 20, false), (5, 9, false)]
        {
            let mut fixture = Fixture::new();
            let (prediction, start_ms) = (predict_notes(&fixture, 0, 0), fixture.time_ms);
            fixture.time_ms += 10;
            let (speculation, call) = speculate_call(&mut fixture, &prediction, |transaction| {
                operation(transaction);
                Value::Null
            });
            fixture.overlay.commit_time(start_ms + previous_ms);
            let is_valid =
                fixture.overlay.commit_late_speculation(&speculation, Some(&call), start_ms + own_ms).is_ok();
            assert_eq!(is_valid, is_between || !has_read_time);
            assert_eq!(fixture.drain().time_ms(), start_ms + if is_valid { own_ms } else { previous_ms });
        }
    }
}

#[test]
fn a_late_revocation_covers_the_tokens_issued_by_its_records_time() {
    let create_auth = |issue_time_ms: u64| Auth {
        subject: Some("ann".into()),
        claims: Payload::from_value(&json!({ "iat_ms": issue_time_ms })).unwrap(),
        ..Auth::ANONYMOUS
    };
    for caller_lead_ms in [0, 100] {
        let mut fixture = Fixture::new();
        let (prediction, time_ms) = (predict_notes(&fixture, 0, 0), fixture.time_ms);
        let (speculation, call) = speculate_call(&mut fixture, &prediction, |transaction| {
            transaction.revoke_subject("ann", &create_auth(time_ms + caller_lead_ms)).unwrap();
            Value::Null
        });
        assert!(fixture.overlay.commit_late_speculation(&speculation, Some(&call), time_ms + 500).is_ok());
        let tokens = [500, 501].map(|lead_ms| create_auth(time_ms + lead_ms));
        assert_eq!(
            tokens.each_ref().map(|auth| fixture.overlay.check_revocation(auth).is_ok()),
            [false, true]
        );
        let version = fixture.drain();
        assert_eq!(tokens.map(|auth| version.check_revocation(&auth).is_ok()), [false, true]);
    }
}

#[test]
fn a_scan_conflicts_only_with_writes_before_its_limit() {
    use ScanOrder::{Ascending, Descending};
    for (order, new_id, is_valid) in
        [(Ascending, 15, false), (Ascending, 21, true), (Descending, 25, false), (Descending, 19, true)]
    {
        let mut fixture = Fixture::new();
        for id in [10, 20, 30] {
            commit_insert(&mut fixture, "jobs", json!({ "id": id, "zone": 1 }));
        }
        fixture.drain();
        let scan =
            ScanOptions { index: None, range: ScanRange { order, ..ScanRange::default() }, limit: Some(2) };
        let prediction = predict_notes(&fixture, 0, 0);
        let (speculation, call) = speculate_call(&mut fixture, &prediction, |transaction| {
            transaction.scan_json("jobs", &scan).into()
        });
        commit_insert(&mut fixture, "jobs", json!({ "id": new_id, "zone": 1 }));
        assert_eq!(fixture.overlay.commit_speculation(&speculation, Some(&call)), is_valid, "{new_id}");
    }
}

#[test]
fn speculation_does_not_change_the_log() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let (mut serial, mut speculative) = (Fixture::new(), Fixture::new());
    let mut window = VecDeque::<(Work, Seq, Option<Speculation>)>::new();
    let (mut committed_count, mut refused_count) = (0, 0);
    for seed in 0..40_000 {
        match random.random_range(0..5) {
            0 | 1 if window.len() < 4 => {
                let call = random.random_bool(0.8).then(|| serial.create_next_call());
                serial.time_ms += 1;
                let work = Work { call, time_ms: serial.time_ms - random.random_range(0..2) * 2, seed };
                let base = speculative.overlay.base().clone();
                let prediction = predict_notes(&speculative, window.len(), random.random_range(0..2));
                let speculation = Speculator::new(base.clone()).run(&prediction, |overlay| work.run(overlay));
                window.push_back((work, base.seq(), speculation));
            }
            2 | 3 => {
                let Some((work, _, speculation)) = window.pop_front() else { continue };
                work.run(&mut serial.overlay);
                let overlay = &mut speculative.overlay;
                if speculation
                    .is_some_and(|speculation| overlay.commit_speculation(&speculation, work.call.as_ref()))
                {
                    committed_count += 1;
                } else {
                    refused_count += 1;
                    work.run(overlay);
                }
            }
            _ => {
                let oldest_seq = window.front().map(|(_, seq, _)| *seq).filter(|_| random.random_bool(0.9));
                speculative.overlay.set_oldest_speculation(oldest_seq);
                let should_apply = random.random_bool(0.7);
                for fixture in [&mut serial, &mut speculative] {
                    fixture.take_batches();
                    if should_apply {
                        fixture.apply_all();
                    }
                }
                assert_eq!(serial.batches.last(), speculative.batches.last());
            }
        }
    }
    assert_eq!(serial.drain().compute_hash(), speculative.drain().compute_hash());
    assert!(committed_count > 3_000 && refused_count > 3_000, "{committed_count} and {refused_count}");
}
