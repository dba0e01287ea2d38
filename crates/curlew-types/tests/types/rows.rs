//! Encoding, patching and reading rows.

use curlew_types::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use curlew_types::{Dialect, SystemCode, TableError, TableSchema};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::support::*;

fn create_jobs() -> TableSchema {
    let mut table = declare_table(json!({
        "id": "serial",
        "state": declare_default(json!({ "enum": ["open", "assigned"] }), json!("open")),
        "driver": { "nullable": "string" },
    }));
    table["indexes"] = json!([{ "name": "byDriver", "fields": ["driver"] }]);
    create_table(table)
}

fn patch_row(table: &TableSchema, row: &[u8], patch: Value) -> Result<Value, TableError> {
    let mut patched = Vec::new();
    table
        .patch_row(row, &encode_json(&patch).0, Dialect::Native, &mut patched)
        .map(|()| read_row(table, &patched))
}

#[test]
fn a_row_has_no_names_and_stores_enums_as_ordinals() {
    let table = create_jobs();
    let row = encode_row(&table, json!({ "driver": "a", "state": "assigned", "id": 5 }));
    assert_eq!(row, [5, 1, 0xa1, b'a']);
    assert_eq!(read_row(&table, &row).to_string(), r#"{"id":5,"state":"assigned","driver":"a"}"#);
    assert_eq!(table.read_serial(&row), Some(5));
}

#[test]
fn missing_fields_get_a_serial_a_default_or_null() {
    let table = create_jobs();
    assert_eq!(
        read_row(&table, &encode_row(&table, json!({}))),
        json!({ "id": 77, "state": "open", "driver": null })
    );
}

#[test]
fn a_patch_changes_only_its_fields_and_never_the_primary_key() {
    let table = create_jobs();
    let row = encode_row(&table, json!({ "id": 5, "state": "assigned", "driver": "a" }));
    assert_eq!(
        patch_row(&table, &row, json!({ "driver": null, "id": 5 })),
        Ok(json!({ "id": 5, "state": "assigned", "driver": null }))
    );
    for (patch, expected) in [
        (
            json!({ "id": 6 }),
            "jobs.id: expected the row's primary key, which cannot change, got another value",
        ),
        (json!({ "state": 1 }), r#"jobs.state: expected enum ["open", "assigned"], got number 1"#),
        (json!(null), "jobs: expected an object, got null"),
    ] {
        assert_eq!(patch_row(&table, &row, patch).unwrap_err().to_string(), expected);
    }
}

#[test]
fn rows_and_keys_are_limited_in_size() {
    let table = create_jobs();
    let row = encode_row(&table, json!({ "driver": "x".repeat(MAX_KEY_BYTES) }));
    let mut key = Vec::new();
    assert_eq!(
        table.write_index_key(&table.indexes[0], &row, &mut key).unwrap_err().code(),
        SystemCode::LimitExceeded
    );
    assert!(key.is_empty());
    let result = patch_row(&table, &row, json!({ "driver": "x".repeat(MAX_ROW_BYTES) }));
    assert!(matches!(result, Err(TableError::RowTooLarge { .. })));
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn a_mutated_object_is_refused_or_gives_a_row_that_round_trips(
        object in generate_mutated(Just(json!({ "driver": "ann", "id": 300, "state": "assigned" })))
    ) {
        let table = create_jobs();
        let mut row = Vec::new();
        match table.encode_row(&object, Dialect::Native, || 1, &mut row) {
            Ok(()) => prop_assert_eq!(encode_row(&table, read_row(&table, &row)), row),
            Err(_) => prop_assert!(row.is_empty()),
        }
    }
}
