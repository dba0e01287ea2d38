//! Generates loads without a cluster, and counts their calls.

use std::collections::{HashMap, HashSet};

use super::*;
use crate::dataset::DatasetSpec;
use crate::{Mix, Profile, Workload};

const START_MS: u64 = 1_800_000_000_000;

/// Returns 15 s of 25,000 calls a second.
fn generate_load(seed: u64) -> Vec<ScheduledAction> {
    generate_step(seed, LoadStep::new(5_000.0, 20_000.0))
}

fn generate_step(seed: u64, step: LoadStep) -> Vec<ScheduledAction> {
    let dataset = Dataset::new(DatasetSpec {
        seed,
        mix: Mix::Dispatch,
        customer_count: 0,
        driver_count: 10_000,
        dashboard_count: 150,
        finished_job_count: 100_000,
        live_job_count: 10_000,
        lifetime_ms: 10_000,
        seeded_at_ms: START_MS,
        live_origin_ms: START_MS,
        has_timer_burst: false,
    });
    generate_actions(dataset, step)
}

/// Returns 15 s of `step`. Every `createJob` and each race's first call commits.
fn generate_actions(dataset: Dataset, step: LoadStep) -> Vec<ScheduledAction> {
    let mut traffic = Traffic::new(Arc::new(dataset), Partition { index: 0, count: 1 });
    traffic.start_load(step.move_to(START_MS * 1_000, 15_000_000), Vec::new());
    let mut actions = Vec::new();
    while let Some(time_us) = traffic.get_next_time_us() {
        let first_index = actions.len();
        traffic.generate_actions(&|client| Some((client % 5) as NodeIndex), &mut actions);
        if let Some(Action::Write { change, zone, .. }) = actions.get(first_index).map(|first| first.action) {
            traffic.handle_commit(change, zone, time_us / 1_000);
        }
    }
    actions
}

#[track_caller]
fn assert_rates(actions: &[ScheduledAction], expected_rates: [f64; 8]) {
    let mut counts = [0.0; 8];
    for scheduled in actions {
        counts[match scheduled.action {
            Action::Write { change: Change::Create(_), .. } => 0,
            Action::Write { change: Change::Accept(..), .. } => 1,
            Action::Write { change: Change::Complete(..), .. } => 2,
            Action::Write { .. } => 3,
            Action::Read(ReadTarget::Job(_)) => 4,
            Action::Read(ReadTarget::Driver(_)) => 5,
            Action::Read(ReadTarget::OpenJobs(_)) => 6,
            Action::Vanish { .. } => 7,
        }] += 1.0;
    }
    for (count, expected_per_s) in counts.into_iter().zip(expected_rates) {
        let expected: f64 = expected_per_s * 15.0;
        assert!((count - expected).abs() < 6.0 * expected.sqrt(), "counts are {counts:?}");
    }
}

#[test]
fn calls_follow_the_specified_mix() {
    assert_rates(&generate_load(1), [1_000.0, 2_000.0, 900.0, 1_100.0, 12_000.0, 5_000.0, 3_000.0, 10.0]);
}

#[test]
fn national_follows_its_mix_and_retries_everything_but_positions() {
    let workload =
        Workload { worker_program: Some("curlew-bench".into()), ..Profile::National.build_workload(0.1) };
    let dataset = Dataset::new(workload.build_dataset_spec(START_MS).unwrap());
    let actions = generate_actions(dataset, workload.build_step());
    let is_accept = |scheduled: &ScheduledAction| {
        matches!(scheduled.action, Action::Write { change: Change::Accept(..), .. })
    };
    // The calls of one race are not independent arrivals, so the rates count each race once.
    let mut arrivals = actions.clone();
    arrivals.dedup_by(|next, first| {
        is_accept(next) && is_accept(first) && next.scheduled_us == first.scheduled_us
    });
    assert_rates(&arrivals, [200.0, 200.0, 180.0, 12_500.0, 9_300.0, 3_875.0, 2_325.0, 99.0]);
    let [call_count, race_count] = [&actions, &arrivals]
        .map(|actions| actions.iter().filter(|scheduled| is_accept(scheduled)).count() as f64);
    assert!((7.8..8.4).contains(&(call_count / race_count)), "{call_count} calls in {race_count} races");

    let mut position_counts = vec![0; 50_000];
    for scheduled in actions {
        let is_position = matches!(scheduled.action, Action::Write { change: Change::Move(..), .. });
        assert_eq!(scheduled.can_retry, !is_position, "{scheduled:?}");
        if is_position {
            position_counts[scheduled.client as usize] += 1;
        }
    }
    assert!(position_counts.iter().all(|count| (3..=4).contains(count)));
}

#[test]
fn no_change_repeats_and_racers_use_different_nodes() {
    let mut changes = HashSet::new();
    let mut racers = HashMap::<JobId, Vec<u32>>::new();
    for scheduled in generate_load(2) {
        let Action::Write { change, .. } = scheduled.action else { continue };
        assert!(changes.insert(change), "{change:?} is repeated");
        if let Change::Accept(job, driver) = change {
            racers.entry(job).or_default().push(driver.0 % 5);
        }
    }
    assert_eq!(racers.values().map(Vec::len).max(), Some(8));
    assert!(racers.values().all(|nodes| nodes.len() < 2 || nodes[0] != nodes[1]));
}

#[test]
fn only_extra_calls_lack_retries_and_drivers_send_their_locations_in_turn() {
    let step = LoadStep { retries_extra_calls: false, ..LoadStep::new(1_000.0, 4_000.0) };
    let (mut move_counts, mut read_count) = (vec![0; 10_000], 0);
    for scheduled in generate_step(5, step.add_extra_calls(15_000.0)) {
        match scheduled.action {
            _ if scheduled.can_retry => {}
            Action::Write { change: Change::Move(driver, _), .. } => move_counts[driver.0 as usize] += 1,
            Action::Read(_) => read_count += 1,
            action => panic!("{action:?} has no retries"),
        }
    }
    assert!(move_counts.iter().all(|count| (2..=4).contains(count)));
    assert!((118_000..122_000).contains(&read_count), "{read_count} reads are extra");
}

#[test]
fn the_seed_decides_the_calls() {
    assert_eq!(generate_load(3), generate_load(3));
    assert_ne!(generate_load(3), generate_load(4));
}
