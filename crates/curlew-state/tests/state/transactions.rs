//! The limits and the errors of a transaction.

use curlew_state::{ScanOptions, Transaction};
use curlew_types::limits::*;
use curlew_types::{CallError, Payload, SystemCode};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

/// Checks that `operation` succeeds `limit` times and then fails the whole call, though it is caught.
fn check_limit(limit: usize, operation: impl Fn(&mut Transaction<'_>) -> Result<(), CallError>) {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| {
        (0..limit).for_each(|_| operation(transaction).unwrap());
        assert_eq!(transaction.get_limit_error(), None);
        assert_eq!(get_error_code(operation(transaction)), SystemCode::LimitExceeded);
        assert_eq!(get_error_code(transaction.get_task("key")), SystemCode::LimitExceeded);
    });
    let record = fixture.apply_all().remove(0);
    assert_eq!(get_error_code(record.call.unwrap().outcome.result), SystemCode::LimitExceeded);
    assert!(record.events.is_empty() && fixture.get_committed_task().is_none());
    assert!(fixture.drain().begin(0).scan_json("notes", &ScanOptions::default()).is_empty());
}

fn insert_note(transaction: &mut Transaction<'_>, length: usize) -> Result<(), CallError> {
    transaction.insert_json("notes", json!({ "text": "x".repeat(length) })).map(drop)
}

#[test]
fn each_limit_is_exact_and_sticky() {
    let key = encode(json!(1));
    check_limit(MAX_ROWS_READ_PER_CALL, |transaction| {
        transaction.get(transaction.get_table_id("jobs"), &key).map(drop)
    });
    check_limit(MAX_ROWS_WRITTEN_PER_CALL, |transaction| insert_note(transaction, 1));
    check_limit(MAX_TASK_CHANGES_PER_CALL, |transaction| schedule_task(transaction, KEYED));
    check_limit(MAX_EVENTS_PER_CALL, |transaction| transaction.emit_text(1, ""));
    check_limit(16, |transaction| insert_note(transaction, MAX_OUTPUT_BYTES_PER_CALL / 16 - 100));
    check_limit(0, |transaction| insert_note(transaction, MAX_ROW_BYTES));
    check_limit(0, |transaction| transaction.emit_text(1, &"x".repeat(MAX_EVENT_BYTES)));
    check_limit(0, |transaction| {
        transaction
            .insert_json("jobs", json!({ "id": 1, "zone": 1, "driver": "d".repeat(MAX_KEY_BYTES) }))
            .map(drop)
    });
}

#[test]
fn scan_and_result_past_their_limits_fail() {
    let mut fixture = Fixture::new();
    (0..=MAX_ROWS_READ_PER_CALL)
        .for_each(|_| fixture.execute(|transaction| insert_note(transaction, 0)).unwrap());
    let version = fixture.drain();
    let notes = version.begin(0).get_table_id("notes");
    let at_limit = ScanOptions { limit: Some(MAX_ROWS_READ_PER_CALL), ..Default::default() };
    assert_eq!(version.begin(0).count(notes, &at_limit), Ok(MAX_ROWS_READ_PER_CALL));
    assert_eq!(
        get_error_code(version.begin(0).scan(notes, &ScanOptions::default())),
        SystemCode::LimitExceeded
    );
    let result = Payload::from_value(&"x".repeat(MAX_OUTPUT_BYTES_PER_CALL)).unwrap();
    assert_eq!(get_error_code(version.begin(0).check_result(Ok(result))), SystemCode::LimitExceeded);
}

#[test]
fn serial_keys_follow_the_highest_ever_held() {
    Fixture::new().execute(|transaction| {
        transaction.insert_json("notes", json!({ "id": 50, "text": "" })).unwrap();
        transaction.insert_json("notes", json!({ "id": 7, "text": "" })).unwrap();
        transaction.delete(transaction.get_table_id("notes"), &encode(json!(50))).unwrap();
        transaction.insert_json("notes", json!({ "text": 1 })).unwrap_err();
        assert_eq!(transaction.insert_json("notes", json!({ "text": "" })).unwrap()["id"], 51);
    });
}

#[test]
fn only_admins_see_values_in_errors() {
    Fixture::new().execute(|transaction| {
        let jobs = transaction.get_table_id("jobs");
        transaction.insert_json("jobs", json!({ "id": 4242, "zone": 1, "driver": "ann" })).unwrap();
        for error in [
            transaction.insert_json("jobs", json!({ "id": 1, "zone": 1, "driver": "ann" })).unwrap_err(),
            transaction.insert_json("jobs", json!({ "id": 4242, "zone": 1 })).unwrap_err(),
            transaction.insert_json("jobs", json!({ "id": 1, "zone": "4242" })).unwrap_err(),
            transaction.update(jobs, &encode(json!(42420)), &encode(json!({}))).unwrap_err(),
            transaction.emit("zone", &encode(json!(1)), "said", &encode(json!(4242))).unwrap_err(),
            transaction.emit("zone", &encode(json!(1)), "4242", &encode(json!(""))).unwrap_err(),
            transaction.scan(jobs, &ScanOptions { index: Some("4242"), ..Default::default() }).unwrap_err(),
        ] {
            assert!(
                !error.message.contains("4242") && error.admin_message.as_ref().unwrap().contains("4242"),
                "{error:?}"
            );
        }
    });
}

#[test]
fn version_refuses_writes() {
    let version = Fixture::new().drain();
    let mut transaction = version.begin(0);
    assert!(!transaction.is_writable());
    for result in [
        insert_note(&mut transaction, 1),
        transaction.emit_text(1, ""),
        schedule_task(&mut transaction, KEYED),
    ] {
        assert_eq!(get_error_code(result), SystemCode::ProcedureFailed);
    }
}

/// Deploys the table `wide`, which has `fields` after its key.
fn deploy_wide_table(fixture: &mut Fixture, fields: &[Value], indexes: &[Value]) {
    let fields = [&[json!({ "name": "id", "type": "int" })], fields].concat();
    let table = json!({
        "name": "wide", "fields": fields, "primaryKey": { "field": "id" }, "indexes": indexes, "isPublished": true,
    });
    fixture.deploy(json!({ "tables": [table] }), &["jobs", "notes"]).unwrap();
}

#[test]
fn index_entries_of_one_call_are_limited() {
    let mut fixture = Fixture::new();
    let indexes =
        Vec::from_iter((0..200).map(|number| json!({ "name": format!("by{number}"), "fields": ["text"] })));
    deploy_wide_table(&mut fixture, &[json!({ "name": "text", "type": "string" })], &indexes);
    let mut transaction = fixture.overlay.begin(START_MS);
    let mut insert_row = |id| transaction.insert_json("wide", json!({ "id": id, "text": "x".repeat(2_000) }));
    (0..150).for_each(|id| _ = insert_row(id).unwrap());
    assert_eq!(
        get_error_code((150..200).try_for_each(|id| insert_row(id).map(drop))),
        SystemCode::LimitExceeded
    );
}

#[test]
fn defaults_of_one_calls_published_rows_are_limited() {
    let mut fixture = Fixture::new();
    deploy_wide_table(&mut fixture, &[], &[]);
    fixture.execute(|transaction| {
        (0..200).for_each(|id| _ = transaction.insert_json("wide", json!({ "id": id })).unwrap())
    });
    let added_type = json!({ "default": { "type": "string", "value": "x".repeat(500_000) } });
    deploy_wide_table(&mut fixture, &[json!({ "name": "text", "type": added_type })], &[]);
    let mut delete_rows = |row_count: usize| {
        let mut transaction = fixture.overlay.begin(START_MS);
        let table = transaction.get_table_id("wide");
        (0..row_count).for_each(|id| assert!(transaction.delete(table, &encode(json!(id))).unwrap()));
        transaction.publish_changes(|_, _| Ok(Payload::from_value(&vec![[(); 0]; row_count]).unwrap()))
    };
    delete_rows(10).unwrap();
    assert_eq!(get_error_code(delete_rows(200)), SystemCode::LimitExceeded);
}
