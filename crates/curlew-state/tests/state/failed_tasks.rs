//! The limit on failed tasks without a key.

use curlew_state::{ScheduleOptions, TaskKey};
use curlew_types::limits::MAX_FAILED_UNKEYED_TASKS;
use curlew_types::{CANCEL_TASK_PROCEDURE, CallError, Payload, RETRY_TASK_PROCEDURE};
use serde_json::json;

use crate::fixture::*;
use crate::tasks::schedule_task;

fn create_fixture() -> Fixture {
    let (mut fixture, mut manifest) = (Fixture::new(), create_manifest());
    manifest["tasks"][0]["retry"]["maxAttempts"] = json!(1);
    fixture.deploy(manifest, &[]).unwrap();
    fixture
}

fn fail_due_task(fixture: &mut Fixture) -> TaskKey {
    let task = fixture.overlay.get_due_task(fixture.time_ms).unwrap();
    fixture.overlay.begin_task(fixture.time_ms, &task).commit_task(create_failure());
    task.occurrence.key
}

fn add_failed_task(fixture: &mut Fixture) -> TaskKey {
    fixture.execute(|transaction| schedule_task(transaction, ScheduleOptions::default())).unwrap();
    fail_due_task(fixture)
}

/// Runs the built-in `procedure` on the task `key`, and returns whether that task existed.
fn change_task(fixture: &mut Fixture, procedure: &str, key: &TaskKey) -> bool {
    let arguments = Payload::from_value(&json!({ "id": key.to_id() })).unwrap();
    fixture.execute(|transaction| transaction.run_builtin(procedure, &arguments)).is_ok()
}

#[test]
fn only_tasks_that_are_still_failed_count_towards_the_limit() {
    let mut fixture = create_fixture();
    let oldest_key = add_failed_task(&mut fixture);
    for index in 0..MAX_FAILED_UNKEYED_TASKS {
        let key = add_failed_task(&mut fixture);
        if index % 2 == 0 {
            assert!(change_task(&mut fixture, RETRY_TASK_PROCEDURE, &key));
            fail_due_task(&mut fixture);
        }
        assert!(change_task(&mut fixture, CANCEL_TASK_PROCEDURE, &key));
        fixture.apply_all();
    }
    assert!(change_task(&mut fixture, CANCEL_TASK_PROCEDURE, &oldest_key));

    // Batches of format version 3 evicted it, and must replay to the same state.
    let mut replayed = create_state(*fixture.overlay.base().config());
    for batch in &fixture.batches {
        replayed.apply_batch(&[&[3], &batch[1..]].concat()).unwrap();
    }
    assert_eq!(replayed.publish().get_task_backlog().failed_count, 0);
    assert_eq!(fixture.overlay.base().get_task_backlog().failed_count, 1);
}

#[test]
fn the_task_whose_last_failure_is_the_oldest_is_evicted() {
    let mut fixture = create_fixture();
    let keys = Vec::from_iter((0..MAX_FAILED_UNKEYED_TASKS).map(|_| add_failed_task(&mut fixture)));
    assert!(change_task(&mut fixture, RETRY_TASK_PROCEDURE, &keys[0]));
    fail_due_task(&mut fixture);
    add_failed_task(&mut fixture);
    assert_eq!(fixture.drain().get_task_backlog().failed_count, MAX_FAILED_UNKEYED_TASKS as usize);
    let has_existed = [0, 1, 2].map(|index| change_task(&mut fixture, CANCEL_TASK_PROCEDURE, &keys[index]));
    assert_eq!(has_existed, [true, false, true]);
}

#[test]
fn a_recurring_task_in_which_a_node_crashed_is_not_evicted() {
    let (mut fixture, mut manifest) = (Fixture::new(), create_manifest());
    manifest["tasks"][0]["retry"]["maxAttempts"] = json!(1);
    let cron = json!({ "expression": "* * * * *", "timeZone": "UTC" });
    manifest["tasks"]
        .as_array_mut()
        .unwrap()
        .push(json!({ "name": "report", "args": { "object": [] }, "cron": cron }));
    fixture.deploy(manifest, &[]).unwrap();
    let options = ScheduleOptions { every_ms: Some(60_000), ..ScheduleOptions::default() };
    fixture.execute(|transaction| schedule_task(transaction, options)).unwrap();
    fixture.time_ms += 60_000;
    let recurring_keys = [(); 2].map(|()| {
        let task = fixture.overlay.get_due_task(fixture.time_ms).unwrap();
        fixture.overlay.begin_task(fixture.time_ms, &task).commit_task(Err(CallError::from_node_crash()));
        task.occurrence.key
    });
    for _ in 0..=MAX_FAILED_UNKEYED_TASKS {
        add_failed_task(&mut fixture);
    }
    assert_eq!(fixture.drain().get_task_backlog().failed_count, MAX_FAILED_UNKEYED_TASKS as usize + 2);
    assert!(recurring_keys.iter().all(|key| change_task(&mut fixture, RETRY_TASK_PROCEDURE, key)));
}
