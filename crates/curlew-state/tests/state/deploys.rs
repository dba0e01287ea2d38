//! Deploys over stored rows and pending tasks, and the log across them.

use curlew_btree::{Direction, KeyRange};
use curlew_state::{Batch, LogFormatter, Version};
use curlew_types::SystemCode;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

/// Returns the fixture's manifest with the value at `pointer` replaced.
fn change_manifest(pointer: &str, value: Value) -> Value {
    let mut manifest = create_manifest();
    *manifest.pointer_mut(pointer).unwrap() = value;
    manifest
}

/// Returns every entry except those of the metadata, the catalog's history and the outcomes, which the
/// records of a failed backfill change.
fn list_application_entries(version: &Version) -> Vec<(u32, Vec<u8>, Vec<u8>)> {
    const BOOKKEEPING_TREES: [u32; 5] = [0, 2, 6, 7, 8];
    let mut entries = Vec::new();
    for (id, tree) in version.trees().filter(|(id, _)| !BOOKKEEPING_TREES.contains(id)) {
        tree.range(KeyRange::starting_at(&[]), Direction::Ascending)
            .for_each(|key, value| entries.push((id, key.to_vec(), value.to_vec())));
    }
    entries
}

fn check_refusal(fixture: &mut Fixture, manifest: Value, expected_text: &str) {
    let before = fixture.drain();
    let error = match fixture.start_deploy(manifest, &[]) {
        Ok(call) => fixture.finish_deploy(&call).unwrap_err(),
        Err(error) => {
            assert_eq!(fixture.drain().compute_hash(), before.compute_hash());
            error
        }
    };
    assert_eq!(error.system_code(), Some(SystemCode::InvalidDeploy));
    assert!(error.message.contains(expected_text), "{error}");
    let after = fixture.drain();
    assert_eq!(list_application_entries(&after), list_application_entries(&before));
    assert!(after.catalog().tables().eq(before.catalog().tables()));
    assert!(after.catalog().tasks().eq(before.catalog().tasks()));
}

#[test]
fn new_index_must_fit_the_stored_rows() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| {
        transaction.insert_json("jobs", json!({ "id": 1, "zone": 5 })).unwrap();
        transaction.insert_json("jobs", json!({ "id": 2, "zone": 5 })).unwrap();
        transaction.insert_json("notes", json!({ "text": "x".repeat(3_000) })).unwrap();
    });
    let unique_zone = json!({ "name": "byZone", "fields": ["zone"], "unique": true });
    check_refusal(
        &mut fixture,
        change_manifest("/tables/0/indexes/0", unique_zone),
        "jobs.byZone: the rows with keys 1 and 2",
    );
    let mut manifest = create_manifest();
    manifest["tables"][1]["indexes"] = json!([{ "name": "byText", "fields": ["text"] }]);
    check_refusal(&mut fixture, manifest, "expected at most 2048");
}

/// Returns a manifest without the task `expire`, and one that its stored arguments do not fit.
fn list_stranding_manifests() -> [Value; 2] {
    [change_manifest("/tasks", json!([])), change_manifest("/tasks/0/args/object/0/type", json!("string"))]
}

#[test]
fn pending_task_is_stranded_only_with_permission() {
    for manifest in list_stranding_manifests() {
        let mut fixture = Fixture::new();
        fixture.execute(|transaction| schedule_task(transaction, KEYED)).unwrap();
        check_refusal(&mut fixture, manifest.clone(), "--allow-drop expire");
        fixture.deploy(manifest, &["expire"]).unwrap();
        assert_eq!((fixture.get_committed_task(), fixture.overlay.get_next_task_time_ms()), (None, None));
    }
}

#[test]
fn failed_task_is_removed_only_with_permission() {
    for manifest in list_stranding_manifests() {
        let mut fixture = Fixture::new();
        fixture.execute(|transaction| schedule_task(transaction, KEYED)).unwrap();
        while let Some(time_ms) = fixture.overlay.get_next_task_time_ms() {
            let task = fixture.overlay.get_due_task(time_ms).unwrap();
            fixture.overlay.begin_task(time_ms, &task).commit_task(create_failure());
        }
        check_refusal(&mut fixture, manifest.clone(), "the task expire has failed and");
        fixture.deploy(manifest, &["expire"]).unwrap();
        assert_eq!(fixture.get_committed_task(), None);
    }
}

#[test]
fn pending_task_survives_a_rename_and_gains_defaults() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| schedule_task(transaction, KEYED)).unwrap();
    let fields = json!([{ "name": "id", "type": "int" }, { "name": "tries", "type": { "default": { "type": "int", "value": 3 } } }]);
    let task = json!({ "name": "timeOut", "renamedFrom": "expire", "args": { "object": fields } });
    fixture.deploy(change_manifest("/tasks/0", task), &[]).unwrap();
    let task = fixture.overlay.get_due_task(START_MS).unwrap();
    assert_eq!(
        (&*task.occurrence.name, task.arguments.to_json().unwrap().as_str()),
        ("timeOut", r#"{"id":1,"tries":3}"#)
    );
}

#[test]
fn log_uses_the_names_of_each_record_after_renames_and_drops() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| {
        transaction.insert_json("notes", json!({ "text": "a\nb" })).unwrap();
        transaction.emit_text(3, "hi").unwrap();
        schedule_task(transaction, KEYED).unwrap();
    });
    let mut manifest = change_manifest("/tables/1/name", json!("memos"));
    manifest["tables"][1]["renamedFrom"] = json!("notes");
    fixture.deploy(manifest, &[]).unwrap();
    fixture
        .execute(|transaction| transaction.delete(transaction.get_table_id("memos"), &encode(json!(1))))
        .unwrap();
    let task = fixture.overlay.get_due_task(START_MS).unwrap();
    fixture.overlay.begin_task(START_MS, &task).commit_task(create_failure());
    fixture.deploy(change_manifest("/tables", json!([])), &["jobs", "memos"]).unwrap();

    let version = load_copy(&fixture.drain()).publish();
    let mut formatter = LogFormatter::new(&version);
    let records = fixture.batches.iter().flat_map(|batch| Batch::decode(batch).unwrap().records);
    let lines: Vec<Value> =
        records.map(|record| formatter.format_record(&record).unwrap().parse().unwrap()).collect();
    let expected = json!({
        "seq": 2, "cursor": "1-2", "timeMs": START_MS, "procedure": "run", "subject": "ann",
        "callId": format!("{:032x}", 2), "task": null, "outcome": "committed", "result": null,
        "mutations": [{ "table": "notes", "key": 1, "row": { "id": 1, "text": "a\nb" } }],
        "events": [{ "room": "zone:3", "name": "said", "data": "hi" }],
    });
    assert_eq!(lines[1], expected);
    assert_eq!(lines[3]["mutations"], json!([{ "table": "memos", "key": 1, "row": null }]));
    assert_eq!(lines[4]["task"], json!({ "key": "key", "dueMs": START_MS, "attempt": 1 }));
    assert_eq!((&lines[4]["outcome"], &lines[4]["error"]["code"]), (&json!("rejected"), &json!("failed")));
}

#[test]
fn defaults_must_not_multiply_the_catalog_past_its_limit() {
    let text = json!({ "default": { "type": "string", "value": "x".repeat(100_000) } });
    let items = json!({ "array": { "object": [{ "name": "text", "type": text }] } });
    let items = json!({ "default": { "type": items, "value": vec![json!({}); 100] } });
    check_refusal(
        &mut Fixture::new(),
        change_manifest("/rooms/0/events/0/type", items),
        "with their defaults",
    );
}

#[test]
fn a_deploy_with_a_backfill_drops_a_presence_only_with_permission() {
    let (mut fixture, mut manifest) = (
        Fixture::with_config(curlew_state::StateConfig {
            backfill_rows_per_record: 1,
            ..curlew_state::StateConfig::default()
        }),
        create_manifest(),
    );
    manifest["integrations"] = json!([["drivers", { "presence": {} }]]);
    fixture.deploy(manifest, &[]).unwrap();
    for _ in 0..3 {
        fixture
            .execute(|transaction| {
                crate::tasks::schedule_task(transaction, curlew_state::ScheduleOptions::default())
            })
            .unwrap();
    }
    let manifest = change_manifest("/tasks", json!([]));
    let message = fixture.deploy(manifest.clone(), &["expire"]).unwrap_err().message;
    assert!(message.contains("--allow-drop drivers"), "{message}");
    fixture.deploy(manifest, &["expire", "drivers"]).unwrap();
}
