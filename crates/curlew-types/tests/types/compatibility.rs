//! The changes that a deploy's plan reports as breaking old clients.

use curlew_types::Catalog;
use serde_json::{Value, json};

use crate::support::plan_manifest;

fn create_manifest() -> Value {
    let state = json!({ "name": "state", "type": { "enum": ["open", "done"] } });
    let note = json!({ "name": "note", "type": { "nullable": "string" } });
    json!({
        "tables": [{
            "name": "jobs", "fields": [{ "name": "id", "type": "int" }, state],
            "primaryKey": { "field": "id" }, "isPublished": true,
        }],
        "rooms": [{ "name": "zone", "addressName": "zone", "key": { "typed": "int" }, "events": [state] }],
        "procedures": [{
            "name": "run", "kind": "query", "args": { "object": [state, note] },
            "returns": { "array": { "object": [state, note] } }, "access": { "roles": ["a", "b"] },
        }],
    })
}

#[test]
fn only_changes_that_an_old_client_can_notice_are_listed() {
    let current = plan_manifest(&Catalog::default(), create_manifest(), &[]).unwrap().catalog;
    let (fewer, more) = (json!({ "enum": ["open"] }), json!({ "enum": ["open", "done", "lost"] }));
    let renamed = json!({ "name": "phase", "renamedFrom": "state", "type": { "enum": ["open", "done"] } });
    for (pointer, value, expected) in [
        ("/procedures/0/name", json!("start"), "procedure run no longer exists"),
        ("/procedures/0/kind", json!("mutation"), "procedure run changes between"),
        ("/procedures/0/access", json!({ "roles": ["a"] }), "procedure run: its access rule"),
        ("/procedures/0/access", json!("public"), ""),
        ("/procedures/0/args/object/0/type", fewer.clone(), "run.args.state: the type changes"),
        ("/procedures/0/args/object/0/type", more.clone(), ""),
        ("/procedures/0/args/object/1/name", json!("memo"), "run.args.note no longer exists"),
        ("/procedures/0/args/object/1/type", json!("json"), "run.args.note is now required"),
        ("/procedures/0/returns/array/object/0/type", more.clone(), "run.returns[].state: the type changes"),
        ("/procedures/0/returns/array/object/0/type", fewer, ""),
        ("/procedures/0/returns/array/object/1/type", json!("string"), ""),
        ("/procedures/0/returns", Value::Null, "run.returns is no longer declared"),
        ("/rooms/0/name", json!("area"), ""),
        ("/rooms/0/addressName", json!("area"), "room zone no longer exists"),
        ("/rooms/0/key", json!("none"), "room zone: its address is now zone"),
        ("/rooms/0/events/0/name", json!("phase"), "room zone.events.state no longer exists"),
        ("/tables/0/isPublished", json!(false), "table jobs is no longer published"),
        ("/tables/0/fields/1", renamed, "rows of jobs.state no longer exists"),
        ("/tables/0/fields/1/type", more, "rows of jobs.state: the type changes"),
    ] {
        let mut manifest = create_manifest();
        *manifest.pointer_mut(pointer).unwrap() = value;
        let changes = plan_manifest(&current, manifest, &[]).unwrap().breaking_changes;
        assert_eq!(changes.len(), usize::from(!expected.is_empty()), "{pointer}: {changes:?}");
        assert!(changes.iter().all(|change| change.starts_with(expected)), "{pointer}: {changes:?}");
    }
}

#[test]
fn an_endpoint_is_listed_if_its_route_no_longer_exists() {
    let plan_endpoint = |current: &Catalog, name: &str, method: &str, path: &str| {
        let integrations = json!([[name, { "endpoint": { "method": method, "path": path } }]]);
        plan_manifest(current, json!({ "integrations": integrations }), &[]).unwrap()
    };
    let current = plan_endpoint(&Catalog::default(), "hook", "POST", "/orders/:id").catalog;
    let expected = ["endpoint POST /orders/:id no longer exists"];
    assert_eq!(plan_manifest(&current, json!({}), &[]).unwrap().breaking_changes, expected);
    assert_eq!(plan_endpoint(&current, "hook", "PUT", "/orders/:id").breaking_changes, expected);
    assert_eq!(plan_endpoint(&current, "hook", "POST", "/v2/orders/:id").breaking_changes, expected);
    assert!(plan_endpoint(&current, "renamed", "POST", "/orders/:key").breaking_changes.is_empty());
}

#[test]
fn another_primary_key_of_a_published_table_is_listed() {
    let current = plan_manifest(&Catalog::default(), create_manifest(), &[]).unwrap().catalog;
    let mut manifest = create_manifest();
    manifest["tables"][0]["primaryKey"] = json!({ "tuple": ["state", "id"] });
    let changes = plan_manifest(&current, manifest, &["jobs"]).unwrap().breaking_changes;
    assert_eq!(changes, ["the primary key of jobs changes from id to [state, id]"]);
}
