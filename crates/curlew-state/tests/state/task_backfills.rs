//! A deploy that copies the tasks in a backfill leaves the same ones as a deploy that rewrites them in one record.

use curlew_btree::{Direction, KeyRange};
use curlew_state::{DeployAdvance, Overlay, ScheduleOptions, SizeLimit, StateConfig, TreeId};
use curlew_types::limits::MAX_FAILED_UNKEYED_TASKS;
use curlew_types::{CallError, Payload, SystemCode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::*;

/// The tasks, their time index, the order of their failures, and the two staged trees.
const TASK_TREES: [TreeId; 6] = [4, 5, 21, 22, 48, 49];
const NAMES: [&str; 3] = ["changed", "removed", "kept"];

fn declare_tasks(is_new: bool) -> Value {
    let mut manifest = create_manifest();
    let declare_task = |name: &str| {
        let argument =
            json!({ "name": "text", "type": { "default": { "type": "string", "value": "x".repeat(100) } } });
        let arguments = Vec::from_iter((is_new && name == "changed").then_some(argument));
        json!({ "name": name, "args": { "object": arguments }, "retry": { "maxAttempts": 1, "backoffMs": 1 } })
    };
    manifest["tasks"] =
        NAMES.into_iter().filter(|name| !is_new || *name != "removed").map(declare_task).collect();
    manifest
}

fn create_fixture(backfill_rows_per_record: u32) -> Fixture {
    let mut fixture =
        Fixture::with_config(StateConfig { backfill_rows_per_record, ..StateConfig::default() });
    fixture.deploy(declare_tasks(false), &[]).unwrap();
    fixture
}

fn schedule_task(fixture: &mut Fixture, name: &str, key: Option<&str>, delay_ms: u64) {
    let options = ScheduleOptions { key, delay_ms: Some(delay_ms), ..ScheduleOptions::default() };
    fixture
        .execute(|transaction| {
            transaction.schedule_task(transaction.get_task_id(name), &Payload::EMPTY_OBJECT.0, &options)
        })
        .unwrap();
}

fn run_due_task(fixture: &mut Fixture, is_failure: bool) {
    if let Some(task) = fixture.overlay.get_due_task(START_MS) {
        let result = if is_failure { create_failure() } else { Ok(Payload::NULL) };
        fixture.overlay.begin_task(START_MS, &task).commit_task(result);
    }
}

fn change_task(fixture: &mut Fixture, seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let key = format!("{:02}", random.random_range(0..100));
    match random.random_range(0..6) {
        0 => _ = fixture.execute(|transaction| transaction.cancel_task(&key)).unwrap(),
        1 => run_due_task(fixture, random.random()),
        _ => schedule_task(fixture, NAMES[random.random_range(0..3)], Some(&key), random.random_range(0..3)),
    }
}

fn list_entries(fixture: &mut Fixture) -> Vec<(TreeId, Vec<u8>, Vec<u8>)> {
    let mut entries = Vec::new();
    for (id, tree) in fixture.drain().trees().filter(|(id, _)| TASK_TREES.contains(id)) {
        let cursor = tree.range(KeyRange::ALL, Direction::Ascending);
        cursor.for_each(|key, value| entries.push((id, key.to_vec(), value.to_vec())));
    }
    entries
}

#[test]
fn tasks_that_change_during_the_backfill_and_a_restart_end_as_in_one_record() {
    for first_seed in (0..20).map(|index| index * 10_000) {
        let [mut staged, mut direct] = [1, u32::MAX].map(create_fixture);
        let mut seeds = first_seed..;
        let mut change_tasks = |staged: &mut Fixture, count| {
            for seed in seeds.by_ref().take(count) {
                [&mut *staged, &mut direct].into_iter().for_each(|fixture| change_task(fixture, seed));
            }
        };
        change_tasks(&mut staged, 150);
        let (catalog, mut step_count) = (staged.drain().catalog().clone(), 0);
        staged.start_deploy(declare_tasks(true), &["removed"]).unwrap();
        while staged.overlay.advance_deploy(START_MS) == DeployAdvance::Recorded
            && *staged.drain().catalog() == catalog
        {
            step_count += 1;
            if step_count == 2 {
                staged.state = load_copy(&staged.drain());
                staged.overlay = Overlay::new(staged.state.publish());
            }
            change_tasks(&mut staged, 3);
            staged.apply_all();
        }
        assert!(step_count > 2);
        direct.deploy(declare_tasks(true), &["removed"]).unwrap();
        assert!(list_entries(&mut staged) == list_entries(&mut direct), "seed {first_seed}");
    }
}

#[test]
fn a_failed_backfill_leaves_the_tasks_unchanged() {
    type Cause = fn(&mut Fixture);
    let causes: [(Cause, SystemCode, &str); 4] = [
        (
            |fixture| schedule_task(fixture, "removed", Some("00"), 1),
            SystemCode::InvalidDeploy,
            "--allow-drop removed",
        ),
        (
            |fixture| schedule_task(fixture, "removed", Some("99"), 1),
            SystemCode::InvalidDeploy,
            "--allow-drop removed",
        ),
        (
            |fixture| {
                _ = fixture
                    .execute(|transaction| transaction.run_builtin("$cancelDeploy", &Payload::EMPTY_OBJECT))
                    .unwrap()
            },
            SystemCode::InvalidDeploy,
            "cancelled",
        ),
        (
            |fixture| {
                let max_data_bytes = fixture.drain().data_bytes() + 49 * 100;
                fixture.overlay.commit_size_limit(START_MS, SizeLimit { max_data_bytes, ..SizeLimit::NONE });
            },
            SystemCode::StorageFull,
            "size limit",
        ),
    ];
    for (cause, code, message) in causes {
        let [mut fixture, mut expected] = [1, 1].map(create_fixture);
        for fixture in [&mut fixture, &mut expected] {
            (0..50).for_each(|index| schedule_task(fixture, "changed", Some(&format!("{index:02}")), 1));
        }
        let call = fixture.start_deploy(declare_tasks(true), &[]).unwrap();
        assert_eq!(fixture.overlay.advance_deploy(START_MS), DeployAdvance::Recorded);
        fixture.apply_all();
        [&mut fixture, &mut expected].into_iter().for_each(cause);
        let error: CallError = fixture.finish_deploy(&call).unwrap_err();
        assert!(error.system_code() == Some(code) && error.message.contains(message), "{error}");
        assert!(list_entries(&mut fixture) == list_entries(&mut expected), "{error}");
    }
}

#[test]
fn failed_tasks_that_are_evicted_or_dropped_during_the_backfill_leave_no_trace() {
    let mut fixture = create_fixture(512);
    let add_failure = |fixture: &mut Fixture, name| {
        schedule_task(fixture, name, None, 0);
        run_due_task(fixture, true);
    };
    (1..MAX_FAILED_UNKEYED_TASKS).for_each(|_| add_failure(&mut fixture, "kept"));
    add_failure(&mut fixture, "removed");
    let call = fixture.start_deploy(declare_tasks(true), &["removed"]).unwrap();
    assert_eq!(fixture.overlay.advance_deploy(START_MS), DeployAdvance::Recorded);
    fixture.apply_all();
    (0..10).for_each(|_| add_failure(&mut fixture, "kept"));
    fixture.finish_deploy(&call).unwrap();
    let max_count = MAX_FAILED_UNKEYED_TASKS as usize;
    for expected_count in [max_count - 1, max_count, max_count] {
        assert_eq!(fixture.drain().get_task_backlog().failed_count, expected_count);
        add_failure(&mut fixture, "kept");
    }
}
