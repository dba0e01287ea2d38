//! A leader that commits speculations must write the same log as one that runs everything in order.

use std::collections::VecDeque;

use curlew_state::{CallOrigin, Overlay, ScanOptions, ScheduleOptions, Speculation, Speculator, Transaction};
use curlew_types::{CallResult, Payload, ScanRange, Seq};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::fixture::*;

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
        let range = ScanRange { prefix: Some(&zone_prefix), ..ScanRange::default() };
        let scan = ScanOptions { index: Some("byZone"), range, limit: Some(2) };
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
                let seq = Seq(speculative.overlay.last_seq().0 + window.len() as u64 + 1);
                let speculation = Speculator::new(base.clone()).run(seq, |overlay| work.run(overlay));
                window.push_back((work, base.seq(), speculation));
            }
            2 | 3 => {
                let Some((work, _, speculation)) = window.pop_front() else { continue };
                work.run(&mut serial.overlay);
                let overlay = &mut speculative.overlay;
                if speculation.is_some_and(|speculation| overlay.commit_speculation(speculation)) {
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
