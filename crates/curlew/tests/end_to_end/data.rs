//! Types, keys, indexes, scans and access rules.

use serde_json::json;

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
