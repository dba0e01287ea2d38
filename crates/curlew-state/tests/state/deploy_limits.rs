//! A deploy stays within the size limit, and every record within what a link carries.

use curlew_state::{DeployAdvance, ScheduleOptions, SizeLimit, StateConfig};
use curlew_types::limits::{MAX_OUTPUT_BYTES_PER_CALL, MAX_RECORD_BYTES, MAX_ROW_BYTES};
use curlew_types::{CallError, Payload, SystemCode};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::tasks::schedule_task;

fn declare_text_argument(size_bytes: usize) -> Value {
    json!({ "name": "text", "type": { "default": { "type": "string", "value": "x".repeat(size_bytes) } } })
}

fn add_task_argument(size_bytes: usize) -> Value {
    let mut manifest = create_manifest();
    manifest["tasks"][0]["args"]["object"].as_array_mut().unwrap().push(declare_text_argument(size_bytes));
    manifest
}

fn schedule_tasks(fixture: &mut Fixture, task_count: usize) {
    for _ in 0..task_count {
        fixture.execute(|transaction| schedule_task(transaction, ScheduleOptions::default())).unwrap();
    }
}

fn add_index(fixture: &mut Fixture, manifest: &mut Value) {
    fixture.execute(|transaction| transaction.insert_json("notes", json!({ "text": "" }))).unwrap();
    manifest["tables"][1]["indexes"] = json!([{ "name": "byText", "fields": ["text"] }]);
}

fn create_limited_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.overlay.commit_size_limit(START_MS, SizeLimit { max_data_bytes: 50_000, ..SizeLimit::NONE });
    fixture
}

#[test]
fn the_default_of_a_new_task_argument_counts_against_the_size_limit() {
    let mut fixture = create_limited_fixture();
    schedule_tasks(&mut fixture, 100);
    for allow_drop in [&[][..], &["expire"]] {
        assert_eq!(
            get_error_code(fixture.deploy(add_task_argument(1_000), allow_drop)),
            SystemCode::StorageFull
        );
    }
    fixture.deploy(add_task_argument(300), &[]).unwrap();
    assert!((30_000..50_000).contains(&fixture.drain().data_bytes()));
}

#[test]
fn large_retained_catalogs_count_against_the_size_limit() {
    let mut fixture = Fixture::new();
    fixture.overlay.commit_size_limit(START_MS, SizeLimit { max_data_bytes: 10_000_000, ..SizeLimit::NONE });
    let create_large_manifest = |index: usize| add_task_argument(3_000_000 + index);
    let deploy_count =
        (0..30).take_while(|index| fixture.deploy(create_large_manifest(*index), &[]).is_ok()).count();
    assert_eq!(deploy_count, 25);
    assert!((7_000_000..10_000_000).contains(&fixture.drain().data_bytes()));
    let mut manifest = create_large_manifest(25);
    assert_eq!(get_error_code(fixture.deploy(manifest.clone(), &[])), SystemCode::StorageFull);

    // Neither new code nor a drop is refused.
    fixture.deploy(create_large_manifest(24), &[]).unwrap();
    manifest["tables"].as_array_mut().unwrap().remove(0);
    fixture.deploy(manifest, &["jobs"]).unwrap();
}

#[test]
fn tasks_that_are_scheduled_during_a_backfill_count_against_the_size_limit() {
    let (mut fixture, mut manifest) = (create_limited_fixture(), add_task_argument(1_000));
    add_index(&mut fixture, &mut manifest);
    let call = fixture.start_deploy(manifest, &[]).unwrap();
    schedule_tasks(&mut fixture, 100);
    assert_eq!(get_error_code(fixture.finish_deploy(&call)), SystemCode::StorageFull);
}

#[test]
fn defaults_must_not_grow_one_task_past_the_output_of_a_call() {
    let declare_items = |fields: Value| {
        let mut manifest = create_manifest();
        manifest["tasks"][0]["args"]["object"] =
            json!([{ "name": "items", "type": { "array": { "object": fields } } }]);
        manifest
    };
    let mut fixture = Fixture::new();
    fixture.deploy(declare_items(json!([])), &[]).unwrap();
    let arguments = encode(json!({ "items": vec![json!({}); 100] }));
    fixture
        .execute(|transaction| {
            transaction.schedule_task(
                transaction.get_task_id("expire"),
                &arguments,
                &ScheduleOptions::default(),
            )
        })
        .unwrap();
    let manifest = declare_items(json!([declare_text_argument(MAX_OUTPUT_BYTES_PER_CALL / 100)]));
    assert!(fixture.deploy(manifest, &[]).unwrap_err().message.contains("with the new defaults"));
}

#[test]
fn a_deploy_does_not_copy_the_error_data_of_cron_tasks() {
    let declare_cron_task = |default_bytes| {
        let (mut manifest, cron) =
            (create_manifest(), json!({ "expression": "* * * * *", "timeZone": "UTC" }));
        manifest["tasks"] = json!([{ "name": "report", "args": { "object": [declare_text_argument(default_bytes)] }, "cron": cron }]);
        manifest
    };
    let mut fixture = Fixture::new();
    fixture.deploy(declare_cron_task(1), &[]).unwrap();
    fixture.time_ms = fixture.overlay.get_next_task_time_ms().unwrap();
    let task = fixture.overlay.get_due_task(fixture.time_ms).unwrap();
    let error = CallError::app("failed", "", Some(Payload::from_value(&"x".repeat(100_000)).unwrap()));
    fixture.overlay.begin_task(fixture.time_ms, &task).commit_task(Err(error));
    let retry_time_ms = fixture.overlay.get_next_task_time_ms().unwrap();
    for default_bytes in [1, 2] {
        fixture.deploy(declare_cron_task(default_bytes), &[]).unwrap();
        assert!(fixture.batches.last().unwrap().len() < 10_000);
        let task = fixture.overlay.get_due_task(retry_time_ms).unwrap();
        assert_eq!(task.occurrence.attempt, 2);
        assert_eq!(task.arguments.to_value(), Ok(json!({ "text": "x".repeat(default_bytes) })));
    }
}

#[test]
fn a_deploy_whose_record_is_too_large_is_rejected() {
    let report = Payload::from_value(&"x".repeat(MAX_RECORD_BYTES)).unwrap();
    for has_backfill in [false, true] {
        let (mut fixture, mut manifest) = (Fixture::new(), add_task_argument(1));
        if has_backfill {
            add_index(&mut fixture, &mut manifest);
        }
        let (before, call) = (fixture.drain(), fixture.create_next_call());
        let deploy = fixture.overlay.prepare_deploy(serde_json::from_value(manifest).unwrap(), &[]).unwrap();
        fixture.overlay.commit_deploy(START_MS, call.clone(), &deploy, "code", "", report.clone());
        assert_eq!(get_error_code(fixture.finish_deploy(&call)), SystemCode::LimitExceeded);
        assert_eq!(fixture.drain().catalog(), before.catalog());
        assert!(fixture.batches.iter().all(|batch| batch.len() < 10_000));
    }
}

#[test]
fn a_call_whose_record_is_too_large_is_rejected() {
    let mut fixture = Fixture::new();
    let (call, error) =
        (fixture.create_next_call(), CallError::app("failed", "x".repeat(MAX_RECORD_BYTES), None));
    fixture.overlay.begin(START_MS).commit_call(call, Err(error));
    let result = fixture.apply_all().pop().unwrap().call.unwrap().outcome.result;
    assert!(result.is_err_and(|error| error.system_code() == Some(SystemCode::LimitExceeded)));
}

#[test]
fn a_deploy_that_changes_task_arguments_rewrites_the_tasks_in_steps() {
    const TASK_COUNT: usize = 200;
    const DEFAULT_BYTES: usize = 1_000;
    let mut fixture =
        Fixture::with_config(StateConfig { backfill_rows_per_record: 3, ..StateConfig::default() });
    schedule_tasks(&mut fixture, TASK_COUNT);
    let count_bytes = |fixture: &mut Fixture| -> usize {
        fixture.drain().trees().map(|(_, tree)| tree.entry_bytes()).sum()
    };
    let old_data_bytes = fixture.drain().data_bytes();
    let call = fixture.start_deploy(add_task_argument(DEFAULT_BYTES), &[]).unwrap();
    let mut size_bytes = count_bytes(&mut fixture);
    while fixture.overlay.advance_deploy(START_MS) == DeployAdvance::Recorded {
        let old_bytes = std::mem::replace(&mut size_bytes, count_bytes(&mut fixture));
        assert!(size_bytes < old_bytes + TASK_COUNT * DEFAULT_BYTES / 4);
    }
    fixture.finish_deploy(&call).unwrap();
    assert!((fixture.drain().data_bytes() - old_data_bytes) as usize >= TASK_COUNT * DEFAULT_BYTES);
}

/// Returns the fixture's manifest in which a note is an array of objects with `fields`.
fn declare_points(fields: Value) -> Value {
    let mut manifest = create_manifest();
    manifest["tables"][1]["fields"][1] =
        json!({ "name": "points", "type": { "array": { "object": fields } } });
    manifest
}

fn insert_points(fixture: &mut Fixture, point_count: usize) {
    let row = json!({ "points": vec![json!({}); point_count] });
    fixture.execute(|transaction| transaction.insert_json("notes", row)).unwrap();
}

#[test]
fn a_new_nested_field_must_not_take_a_row_past_the_row_limit() {
    for is_written_during_backfill in [false, true] {
        let (mut fixture, target) =
            (Fixture::new(), declare_points(json!([declare_text_argument(MAX_ROW_BYTES / 100)])));
        fixture.deploy(declare_points(json!([])), &["notes"]).unwrap();
        insert_points(&mut fixture, 99);
        if !is_written_during_backfill {
            insert_points(&mut fixture, 100);
        }
        let call = fixture.start_deploy(target.clone(), &[]).unwrap();
        if is_written_during_backfill {
            assert_eq!(fixture.overlay.advance_deploy(START_MS), DeployAdvance::Recorded);
            fixture.apply_all();
            insert_points(&mut fixture, 100);
        }
        let error = fixture.finish_deploy(&call).unwrap_err();
        assert!(
            error.message.starts_with("cannot add the new fields of notes: in the row with key 2"),
            "{error}"
        );

        fixture
            .execute(|transaction| transaction.delete(transaction.get_table_id("notes"), &encode(json!(2))))
            .unwrap();
        fixture.deploy(target, &[]).unwrap();
    }
}

#[test]
fn the_work_of_a_nested_field_check_does_not_depend_on_the_size_of_the_default() {
    let read_row_counts = [1, MAX_ROW_BYTES / 200].map(|default_bytes| {
        let mut fixture = Fixture::new();
        fixture.deploy(declare_points(json!([])), &["notes"]).unwrap();
        (0..100).for_each(|_| insert_points(&mut fixture, 1));
        fixture.start_deploy(declare_points(json!([declare_text_argument(default_bytes)])), &[]).unwrap();
        fixture.apply_all();
        insert_points(&mut fixture, 100);
        fixture.apply_all();
        let progress = fixture
            .overlay
            .base()
            .begin(START_MS)
            .run_builtin("$getDeployProgress", &Payload::from_value(&json!({})).unwrap());
        progress.unwrap().to_value::<Value>().unwrap()["readRowCount"].take()
    });
    assert_eq!(read_row_counts, [1, 1]);
}

#[test]
fn an_update_counts_the_added_nested_fields_of_the_other_columns() {
    let declare_notes = |point_fields| {
        let mut manifest = declare_points(point_fields);
        manifest["tables"][1]["fields"].as_array_mut().unwrap().push(declare_text_argument(0));
        manifest
    };
    let mut fixture = Fixture::new();
    fixture.deploy(declare_notes(json!([])), &["notes"]).unwrap();
    insert_points(&mut fixture, 50);
    fixture.deploy(declare_notes(json!([declare_text_argument(MAX_ROW_BYTES / 100)])), &[]).unwrap();
    let mut update_text = |text_bytes| {
        let patch = encode(json!({ "text": "x".repeat(text_bytes) }));
        fixture.execute(|transaction| {
            transaction.update(transaction.get_table_id("notes"), &encode(json!(1)), &patch).map(drop)
        })
    };
    assert_eq!(get_error_code(update_text(MAX_ROW_BYTES / 2)), SystemCode::LimitExceeded);
    update_text(MAX_ROW_BYTES / 2 - 1_000).unwrap();
}

#[test]
fn a_new_nested_field_must_not_take_a_published_row_past_the_event_limit() {
    for is_published in [false, true] {
        let mut fixture = Fixture::new();
        fixture.deploy(declare_points(json!([])), &["notes"]).unwrap();
        insert_points(&mut fixture, 1);
        // The row has 13 bytes more than this default, and its event also has the names of the table and its fields.
        let mut target = declare_points(json!([declare_text_argument(MAX_ROW_BYTES - 20)]));
        target["tables"][1]["isPublished"] = json!(is_published);
        assert_eq!(fixture.deploy(target, &[]).is_err(), is_published);
    }
}

#[test]
fn a_new_top_level_field_starts_a_backfill_only_if_a_row_is_near_the_limit() {
    for (free_bytes, has_backfill, is_deployed) in
        [(100, true, false), (300, true, true), (10_000, false, true)]
    {
        let (mut fixture, mut manifest) = (Fixture::new(), create_manifest());
        let row = json!({ "text": "x".repeat(MAX_ROW_BYTES - free_bytes) });
        fixture.execute(|transaction| transaction.insert_json("notes", row)).unwrap();
        let mut field = declare_text_argument(200);
        field["name"] = json!("title");
        manifest["tables"][1]["fields"].as_array_mut().unwrap().push(field);
        let call = fixture.start_deploy(manifest, &[]).unwrap();
        assert_eq!(fixture.drain().has_staged_deploy(), has_backfill);
        assert_eq!(fixture.finish_deploy(&call).is_ok(), is_deployed);
        let result = fixture.execute(|transaction| {
            transaction
                .update(transaction.get_table_id("notes"), &encode(json!(1)), &encode(json!({})))
                .map(drop)
        });
        result.unwrap();
    }
}
