//! Manifest validation, and what each schema change does to stored rows.

use curlew_types::{Catalog, DeployError, Dialect, IndexChange, RowSize, RowSizer};
use serde_json::{Value, json};

use crate::support::*;

fn deploy_fields(current: &Catalog, fields: Value, allow_drop: &[&str]) -> Catalog {
    deploy_table(current, declare_table(fields), allow_drop)
}

/// Returns a catalog with `fields`, and the row of `object` in it.
fn create_catalog_and_row(fields: Value, object: Value) -> (Catalog, Vec<u8>) {
    let catalog = deploy_fields(&Catalog::default(), fields, &[]);
    let row = encode_row(get_only_table(&catalog), object);
    (catalog, row)
}

#[test]
fn invalid_declarations_are_named() {
    let declare_tables = |fields: Value| json!({ "tables": [declare_table(fields)] });
    let args = declare_object(json!({}));
    for (manifest, expected) in [
        (declare_tables(json!({ "key": "int" })), r#"jobs.primaryKey: the table has no field "id""#),
        (
            declare_tables(json!({ "id": { "nullable": "int" } })),
            "has type nullable int, which cannot be part",
        ),
        (declare_tables(json!({ "id": "json" })), "has type json, which cannot be part"),
        (declare_tables(json!({ "id": "int", "number": "serial" })), "jobs.number: t.serial() must be"),
        (declare_tables(json!({ "id": "int", "__proto__": "int" })), "is not a valid field name"),
        (
            declare_tables(json!({ "id": { "enum": ["a", "a"] } })),
            r#"jobs.id: the enum value "a" is used twice"#,
        ),
        (
            declare_tables(json!({ "id": declare_default(json!("int"), json!("1")) })),
            "jobs.id: invalid default: expected int",
        ),
        (json!({ "procedures": [{ "name": "$deploy", "kind": "mutation", "args": args }] }), "are reserved"),
        (json!({ "tasks": [{ "name": "a", "args": args, "retry": { "maxAttempts": 0 } }] }), "maxAttempts"),
        (json!({ "rooms": [{ "name": "a", "addressName": "a:b", "events": [] }] }), "contains ':'"),
        (
            json!({ "rooms": [{ "name": "a", "addressName": "a", "key": { "typed": "float" }, "events": [] }] }),
            "a.key: expected",
        ),
    ] {
        let message = plan_manifest(&Catalog::default(), manifest, &[]).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn an_added_field_reads_as_the_default_that_it_was_added_with() {
    let (mut catalog, row) = create_catalog_and_row(json!({ "id": "int" }), json!({ "id": 1 }));
    for default in ["low", "high"] {
        let priority = declare_default(json!({ "enum": ["high", "low"] }), json!(default));
        catalog = deploy_fields(
            &catalog,
            json!({ "priority": priority, "id": "int", "note": { "nullable": "string" } }),
            &[],
        );
        let table = get_only_table(&catalog);
        assert_eq!(read_row(table, &row), json!({ "id": 1, "priority": "low", "note": null }));
        assert_eq!(read_row(table, &encode_row(table, json!({ "id": 2 })))["priority"], default);
        let mut patched = Vec::new();
        table
            .patch_row(&row, &encode_json(&json!({ "note": "a" })).0, Dialect::Native, &mut patched)
            .unwrap();
        assert_eq!(read_row(table, &patched), json!({ "id": 1, "priority": "low", "note": "a" }));
    }
}

#[test]
fn a_nested_renamed_from_that_would_move_data_is_refused() {
    let declare_stops = |lat_source: Option<&str>, lng_source: Option<&str>| {
        let fields = json!([
            { "name": "lat", "type": "float", "renamedFrom": lat_source },
            { "name": "lng", "type": "float", "renamedFrom": lng_source },
        ]);
        let stop = declare_object(json!({ "location": { "nullable": { "object": fields } } }));
        declare_table(json!({ "id": "int", "stops": { "array": stop } }))
    };
    let exchanged = declare_stops(Some("lng"), Some("lat"));
    let catalog = deploy_table(&Catalog::default(), declare_stops(None, None), &[]);
    let error = plan_manifest(&catalog, json!({ "tables": [exchanged] }), &[]).unwrap_err().to_string();
    assert!(error.contains(r#"the nested field "lng" cannot be renamed to "lat""#), "{error}");

    // These move no data: the former name is unused, or the deployed schema has the same declarations.
    deploy_table(&catalog, declare_stops(Some("latitude"), None), &[]);
    let earlier = deploy_table(&Catalog::default(), exchanged.clone(), &[]);
    deploy_table(&earlier, exchanged.clone(), &[]);

    // Neither does the rollback of a deploy that has removed them.
    let current = deploy_table(&earlier, declare_stops(None, None), &[]);
    let manifest = serde_json::from_value(json!({ "tables": [exchanged] })).unwrap();
    let plan = curlew_types::plan_rollback(&current, &earlier, manifest, &[]).unwrap();
    assert_eq!(get_only_table(&plan.catalog), get_only_table(&earlier));
}

#[test]
fn an_added_nested_field_reads_as_the_default_that_it_was_added_with() {
    let declare_stops = |stop: Value| json!({ "id": "int", "stops": { "array": declare_object(stop) } });
    let (mut catalog, row) = create_catalog_and_row(
        declare_stops(json!({ "zone": "int" })),
        json!({ "id": 1, "stops": [{ "zone": 2 }] }),
    );
    for floor in
        [declare_default(json!("int"), json!(3)), declare_default(json!("int"), json!(4)), json!("int")]
    {
        catalog = deploy_fields(&catalog, declare_stops(json!({ "floor": floor, "zone": "int" })), &[]);
        assert_eq!(read_row(get_only_table(&catalog), &row)["stops"], json!([{ "floor": 3, "zone": 2 }]));
    }
}

#[test]
fn enums_can_grow_and_be_reordered_and_fields_can_become_nullable() {
    let (catalog, row) = create_catalog_and_row(
        json!({ "id": "int", "state": { "enum": ["a", "b"] } }),
        json!({ "id": 1, "state": "b" }),
    );
    let catalog = deploy_fields(
        &catalog,
        json!({ "id": "int", "state": { "nullable": { "enum": ["b", "c", "a"] } } }),
        &[],
    );
    assert_eq!(read_row(get_only_table(&catalog), &row)["state"], "b");
}

#[test]
fn a_change_that_loses_data_needs_allow_drop() {
    let (catalog, _) = create_catalog_and_row(
        json!({ "id": "int", "state": { "nullable": { "enum": ["a", "b"] } } }),
        json!({ "id": 1 }),
    );
    let state = json!({ "nullable": { "enum": ["a", "b"] } });
    for (tables, expected_name) in [
        (json!([]), "jobs"),
        (json!([declare_table(json!({ "id": "int" }))]), "jobs.state"),
        (
            json!([declare_table(json!({ "id": "int", "state": { "nullable": { "enum": ["a"] } } }))]),
            "jobs.state",
        ),
        (json!([declare_table(json!({ "id": "int", "state": { "enum": ["a", "b"] } }))]), "jobs"),
        (json!([declare_table(json!({ "id": "string", "state": state }))]), "jobs"),
        (json!([declare_table(json!({ "id": "int", "state": state, "zone": "int" }))]), "jobs"),
    ] {
        let manifest = json!({ "tables": tables });
        let error = plan_manifest(&catalog, manifest.clone(), &["other"]).unwrap_err();
        assert!(
            matches!(&error, DeployError::DropNotAllowed { name, .. } if name == expected_name),
            "{error}"
        );
        let plan = plan_manifest(&catalog, manifest, &[expected_name]).unwrap();
        assert_eq!(plan.dropped_tables.len(), usize::from(expected_name == "jobs"));
        assert!(plan.dropped_tables.iter().all(|&id| plan.catalog.get_table_by_id(id).is_none()));
    }
}

#[test]
fn a_probable_rename_is_advised_before_a_drop() {
    let catalog = deploy_fields(&Catalog::default(), json!({ "id": "int", "seats": "int" }), &[]);
    let plan_tables =
        |tables: Value| plan_manifest(&catalog, json!({ "tables": tables }), &[]).unwrap_err().to_string();
    for (value_type, is_rename) in [
        (json!("int"), true),
        (json!({ "nullable": "int" }), true),
        (json!("string"), false),
        (json!({ "nullable": "string" }), false),
    ] {
        let error = plan_tables(json!([declare_table(json!({ "id": "int", "capacity": value_type }))]));
        let advice = r#"if jobs.capacity is the renamed field seats, add .renamedFrom("seats")"#;
        assert_eq!(error.contains(advice), is_rename, "{error}");
    }
    assert!(plan_tables(json!([])).contains(r#"renamedFrom: "jobs""#));
}

#[test]
fn allowing_a_table_drop_does_not_turn_a_field_drop_into_one() {
    let catalog = deploy_fields(&Catalog::default(), json!({ "id": "int", "note": "string" }), &[]);
    let manifest = json!({ "tables": [declare_table(json!({ "id": "int" }))] });
    let error = plan_manifest(&catalog, manifest, &["jobs"]).unwrap_err();
    assert!(error.to_string().ends_with("--allow-drop jobs.note"), "{error}");
}

#[test]
fn a_dropped_field_stays_dropped_when_its_name_is_reused() {
    let fields = json!({ "note": { "nullable": "string" }, "id": "int" });
    let (catalog, row) = create_catalog_and_row(fields.clone(), json!({ "id": 1, "note": "old" }));
    let catalog = deploy_fields(&catalog, json!({ "id": "int" }), &["jobs.note"]);
    assert_eq!(read_row(get_only_table(&catalog), &row), json!({ "id": 1 }));
    let catalog = deploy_fields(&catalog, fields, &[]);
    let table = get_only_table(&catalog);
    assert_eq!(read_row(table, &row), json!({ "id": 1, "note": null }));
    assert_eq!(
        read_row(table, &encode_row(table, json!({ "note": "new", "id": 2 }))),
        json!({ "id": 2, "note": "new" })
    );
}

#[test]
fn a_rename_applies_once_even_if_it_swaps_names() {
    let (mut catalog, row) = create_catalog_and_row(
        json!({ "id": "int", "a": "int", "b": "int" }),
        json!({ "id": 1, "a": 2, "b": 3 }),
    );
    let id = get_only_table(&catalog).id;
    let mut table = declare_table(json!({ "id": "int", "a": "int", "b": "int" }));
    (table["name"], table["renamedFrom"]) = (json!("orders"), json!("jobs"));
    table["fields"][1]["renamedFrom"] = json!("b");
    table["fields"][2]["renamedFrom"] = json!("a");
    for _ in 0..2 {
        catalog = deploy_table(&catalog, table.clone(), &[]);
        let orders = catalog.get_table("orders").unwrap();
        assert_eq!((orders.id, read_row(orders, &row)), (id, json!({ "id": 1, "a": 3, "b": 2 })));
    }
}

#[test]
fn an_index_is_rebuilt_only_if_its_definition_changes() {
    let plan_indexes = |current: &Catalog, indexes: Value| {
        let mut table = declare_table(json!({ "id": "int", "a": "int", "b": "int" }));
        table["indexes"] = indexes;
        plan_manifest(current, json!({ "tables": [table] }), &[]).unwrap()
    };
    let first = plan_indexes(
        &Catalog::default(),
        json!([{ "name": "byA", "fields": ["a"] }, { "name": "byB", "fields": ["b"] }]),
    );
    let second = plan_indexes(
        &first.catalog,
        json!([{ "name": "onA", "fields": ["a"] }, { "name": "byB", "fields": ["b"], "unique": true }]),
    );
    let table = get_only_table(&second.catalog);
    assert_eq!(table.indexes[0].id, first.added_indexes[0].index);
    assert_eq!(second.dropped_indexes, first.added_indexes[1..]);
    assert_eq!(second.added_indexes, [IndexChange { table: table.id, index: table.indexes[1].id }]);
    assert_ne!(second.added_indexes, second.dropped_indexes);
}

#[test]
fn task_changes_are_reported_and_the_catalog_round_trips() {
    let declare_task = |name: &str, fields: Value| json!({ "name": name, "args": declare_object(fields) });
    let tasks = [declare_task("expire", json!({})), declare_task("remind", json!({}))];
    let old = plan_manifest(&Catalog::default(), json!({ "tasks": tasks }), &[]).unwrap().catalog;
    let mut renamed = declare_task("cancel", json!({ "id": declare_default(json!("bigint"), json!("1")) }));
    renamed["renamedFrom"] = json!("expire");
    let manifest = json!({ "tasks": [declare_task("added", json!({})), renamed], "tables": [declare_table(json!({ "id": "int" }))] });
    let plan = plan_manifest(&old, manifest.clone(), &["remind"]).unwrap();

    let id = old.get_task("expire").unwrap().id;
    assert_eq!(&*plan.catalog.get_task_by_id(id).unwrap().name, "cancel");
    assert!(matches!(&plan.changed_tasks[..], [task] if task.id == id && !task.is_drop_allowed));
    assert!(matches!(&plan.dropped_tasks[..], [task] if &*task.name == "remind" && task.is_drop_allowed));

    let decoded: Catalog = postcard::from_bytes(&postcard::to_stdvec(&plan.catalog).unwrap()).unwrap();
    assert_eq!(decoded, plan.catalog);
    let repeated = plan_manifest(&decoded, manifest, &[]).unwrap();
    assert_eq!((repeated.catalog, repeated.descriptions), (decoded, vec![]));
}

#[test]
fn a_measured_row_has_the_size_of_the_row_that_is_read_and_written_again() {
    let declare_fields = |stop: Value| {
        let stops = json!({ "array": { "nullable": declare_object(stop) } });
        json!({ "id": "int", "stops": stops, "state": { "enum": ["open", "closed"] }, "extra": "json" })
    };
    let mut fields = declare_fields(json!({ "zone": "int", "gate": declare_object(json!({})) }));
    fields["removed"] = json!("string");
    let stops = json!([{ "zone": 2, "gate": {} }, null, { "zone": 70_000, "gate": {} }]);
    let object =
        json!({ "id": 1, "stops": stops, "state": "closed", "extra": { "a": [1] }, "removed": "text" });
    let (mut catalog, row) = create_catalog_and_row(fields, object);
    let (mut rows, table_name) = (vec![row], get_only_table(&catalog).name.to_string());
    // The second count needs a longer map header.
    for added_count in [1, 20] {
        let mut gate = json!({});
        for index in 0..added_count {
            gate[format!("field{index}")] = declare_default(json!("string"), json!("x".repeat(40 * index)));
        }
        let gate = declare_object(gate);
        let mut fields =
            declare_fields(json!({ "zone": "int", "gate": gate, "note": { "nullable": "int" } }));
        fields["gates"] = declare_default(json!({ "array": gate }), json!([{}, {}]));
        fields["priority"] = declare_default(json!({ "enum": ["high", "low"] }), json!("low"));
        catalog = deploy_fields(&catalog, fields, &[&format!("{table_name}.removed")]);
        let table = get_only_table(&catalog);
        for row in rows.clone() {
            let rewritten = encode_row(table, read_row(table, &row));
            let expected =
                RowSize { row_bytes: rewritten.len(), object_bytes: table.row_to_payload(&row).0.len() };
            assert_eq!(RowSizer::new(table).measure_row(&row), expected);
            rows.push(rewritten);
        }
    }
}
