//! Types, keys, indexes, scans and access rules.

use serde_json::{Value, json};

use crate::support::*;

#[test]
fn every_type_round_trips_exactly() {
    let (_cluster, admin) = start_cluster(1);
    let mut sample = json!({
        "group": "a\u{0}é🚲", "big": "9223372036854775807", "ratio": 0.1, "flag": true, "blob": "AP8=",
        "stops": [{ "zone": 9_007_199_254_740_991_i64 }], "extra": { "list": [1, null, "x"] },
    });
    let result = admin.call("storeSample", &sample);
    sample["stops"][0]["note"] = json!("none");
    assert_eq!(result, json!({ "stored": sample, "predecessor": "9223372036854775806", "isBytes": true }));
}

#[test]
fn scans_follow_the_index_the_bounds_and_the_page() {
    let (_cluster, admin) = start_cluster(1);
    let jobs = [2, 1, 3, 1, 2].map(|zone| admin.call("createJob", json!({ "zone": zone })));
    admin.call("acceptJob", json!({ "jobId": 4 }));
    for (options, expected) in [
        (json!({}), &[1, 2, 3, 4, 5][..]),
        (json!({ "from": 2, "to": 4 }), &[2, 3]),
        (json!({ "index": "byZoneState" }), &[4, 2, 1, 5, 3]),
        (json!({ "index": "byZoneState", "prefix": [1, "open"] }), &[2]),
        (json!({ "index": "byZoneState", "from": 2, "order": "desc", "limit": 2 }), &[3, 5]),
        (json!({ "index": "byZoneState", "after": jobs[0] }), &[5, 3]),
        (json!({ "index": "byZoneState", "after": jobs[0], "order": "desc" }), &[2, 4]),
    ] {
        assert_eq!(admin.call("scanJobs", json!({ "options": options })), json!(expected), "{options}");
    }
    assert_eq!(admin.call("countJobs", json!({ "range": { "index": "byZoneState", "prefix": [2] } })), 2);
}

#[test]
fn a_unique_index_refuses_duplicates_except_null() {
    let (_cluster, admin) = start_cluster(1);
    for code in [Some("a"), None, None] {
        admin.call("createJob", json!({ "zone": 1, "code": code }));
    }
    let patch = json!({ "jobId": 2, "patch": { "code": "a" } });
    admin.send("createJob", json!({ "zone": 1, "code": "a" })).expect_error(409, "duplicate_key", "rejected");
    admin.send("patchJob", &patch).expect_error(409, "duplicate_key", "rejected");
    assert_eq!([(); 2].map(|()| admin.call("deleteJob", json!({ "jobId": 1 }))), [true, false]);
    assert_eq!(admin.call("patchJob", &patch), json!({ "id": 2, "zone": 1, "state": "open", "code": "a" }));
    assert_eq!(admin.call("scanJobs", json!({ "options": { "index": "byCode" } })), json!([3, 2]));
}

#[test]
fn an_update_needs_an_existing_row_and_valid_fields() {
    let (_cluster, admin) = start_cluster(1);
    admin.call("createJob", json!({ "zone": 1 }));
    admin.send("patchJob", json!({ "jobId": 9, "patch": {} })).expect_error(404, "row_not_found", "rejected");
    for (patch, path) in [
        (json!({ "zone": 1.5 }), "jobs.zone"),
        (json!({ "id": 2 }), "jobs.id"),
        (json!({ "city": 1 }), "jobs.city"),
    ] {
        let response = admin.send("patchJob", json!({ "jobId": 1, "patch": patch }));
        assert_contains(response.expect_error(422, "invalid_value", "rejected"), path);
    }
}

#[test]
fn access_is_denied_unless_a_rule_allows_it() {
    let (cluster, admin) = start_cluster(1);
    let callers = [
        admin.with_token(None),
        create_caller(&cluster, "ann", "driver"),
        create_caller(&cluster, "bob", "dispatcher"),
        admin,
    ];
    for (name, arguments, expected) in [
        ("increment", json!({}), [200, 200, 200, 200]),
        ("createJob", json!({ "zone": 1 }), [401, 403, 200, 200]),
        ("getInboxName", json!({ "owner": "ann" }), [401, 200, 403, 200]),
        ("countJobs", json!({}), [401, 403, 403, 200]),
    ] {
        assert_eq!(callers.each_ref().map(|caller| caller.send(name, &arguments).status), expected, "{name}");
    }
    assert_eq!(callers[3].call("countJobs", "{}"), 2);
    assert_eq!(callers[0].call("getContext", "{}")["subject"], json!(null));
    let expected = json!({ "subject": "ann", "roles": ["driver"], "isDateConstant": true, "hourInTokyo": 9 });
    assert_eq!(callers[1].call("getContext", "{}"), expected);
}

const NOTES_APPLICATION: &str = r#"
export const notes = table(
  { big: t.bigint(), blob: t.bytes(), group: t.int(), text: t.string().default("none") },
  { primaryKey: ["big", "blob"], indexes: { byGroup: { fields: ["group"] } } },
);
export const addNotes = mutation({
  args: { start: t.int(), count: t.int(), size: t.int() },
  handler(ctx, { start, count, size }) {
    for (let n = start; n < start + count; n++)
      ctx.db.insert(notes, { big: 2n ** 62n + BigInt(n), blob: new Uint8Array([n]), group: n % 2, text: "x".repeat(size) });
  },
});"#;
const FIRST_KEY: u64 = 1 << 62;

/// Returns the offsets from `FIRST_KEY` of the rows of each page.
fn read_pages(admin: &Caller, mut arguments: Value) -> Vec<Vec<u64>> {
    arguments["table"] = "notes".into();
    let mut pages = Vec::new();
    loop {
        let page = admin.call("$readRows", &arguments);
        let parse_offset = |row: &Value| row["big"].as_str().unwrap().parse::<u64>().unwrap() - FIRST_KEY;
        pages.push(page["rows"].as_array().unwrap().iter().map(parse_offset).collect());
        if page["next"].is_null() {
            return pages;
        }
        arguments["after"] = page["next"].clone();
    }
}

#[test]
fn an_admin_pages_through_a_table_by_any_key() {
    let cluster = start_empty_cluster(1);
    cluster.deploy(create_application(NOTES_APPLICATION).path()).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    admin.call("addNotes", json!({ "start": 0, "count": 6, "size": 1 }));
    let table = &admin.call("$describe", "{}")["tables"][0];
    assert_eq!((&table["rowCount"], &table["primaryKey"]), (&json!(6), &json!(["big", "blob"])));
    assert_eq!(table["fields"][3]["type"], json!({ "default": { "type": "string", "value": "none" } }));

    assert_eq!(read_pages(&admin, json!({ "limit": 3 })), [[0, 1, 2], [3, 4, 5]]);
    let arguments = json!({ "index": "byGroup", "prefix": [1], "descending": true, "limit": 2 });
    assert_eq!(read_pages(&admin, arguments), [vec![5, 3], vec![1]]);
    assert_eq!(read_pages(&admin, json!({ "prefix": [(FIRST_KEY + 4).to_string(), "BA=="] })), [[4]]);
    admin.call("addNotes", json!({ "start": 6, "count": 3, "size": 600_000 }));
    assert_eq!(read_pages(&admin, json!({})), [Vec::from_iter(0..8), vec![8]]);

    for (arguments, expected) in [
        (json!({ "table": "missing" }), "no table named missing"),
        (json!({ "table": "notes", "index": "missing" }), "missing"),
        (json!({ "table": "notes", "prefix": [true] }), "big"),
        (json!({ "table": "notes", "prefix": [1, "", 3] }), "the key has 2"),
        (json!({ "table": "notes", "after": "wQ==" }), "after"),
    ] {
        assert_contains(&admin.send("$readRows", arguments).body["error"]["message"], expected);
    }
    for (name, arguments) in [("$describe", json!({})), ("$readRows", json!({ "table": "notes" }))] {
        create_caller(&cluster, "ann", "metrics").send(name, &arguments).expect_error(
            403,
            "access_denied",
            "not_executed",
        );
        admin.with_token(None).send(name, &arguments).expect_error(401, "unauthenticated", "not_executed");
    }
}

#[test]
fn the_last_day_of_year_9999_has_a_local_time() {
    const DAY_MS: i64 = 86_400_000;
    const LAST_DAY_MS: i64 = 253_402_214_400_000;
    let cluster = start_empty_cluster(1);
    let source = "export const getDay = query({
        args: { timeMs: t.int() }, handler: (ctx, { timeMs }) => ctx.toLocalTime(timeMs, 'UTC').day });";
    cluster.deploy(create_application(source).path()).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    assert_eq!(admin.call("getDay", json!({ "timeMs": LAST_DAY_MS - DAY_MS })), 30);
    let body = admin.send("getDay", json!({ "timeMs": LAST_DAY_MS })).body;
    assert_eq!(body["result"], 31, "{body}");
}
