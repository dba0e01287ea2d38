//! One-shot, interval, cancelled and retried tasks.

use serde_json::json;

use crate::support::*;

const HOUR_MS: u64 = 3_600_000;

#[test]
fn a_key_is_replaced_or_cancelled_and_fires_once() {
    let (_cluster, admin) = start_cluster(1);
    let mut ticks = admin.open_events("room=ticks", &[]).unwrap();
    for key in ["replaced", "cancelled"] {
        admin.call("scheduleTick", json!({ "schedule": { "key": key, "delayMs": HOUR_MS } }));
        assert_eq!(admin.call("getTask", json!({ "key": key }))["name"], "tick");
    }
    assert_eq!([(); 2].map(|()| admin.call("cancelTask", json!({ "key": "cancelled" }))), [true, false]);
    for key in ["replaced", "last"] {
        admin.call("scheduleTick", json!({ "schedule": { "key": key, "atMs": 1000 } }));
        assert_eq!(ticks.read_data()["key"], key);
    }
    for key in ["replaced", "cancelled"] {
        assert_eq!(admin.call("getTask", json!({ "key": key })), json!(null));
    }
}

#[test]
fn an_interval_keeps_its_phase_until_it_is_cancelled() {
    let (_cluster, admin) = start_cluster(1);
    let mut ticks = admin.open_events("room=ticks", &[]).unwrap();
    admin.call("scheduleTick", json!({ "schedule": { "key": "interval", "everyMs": 100 } }));
    let due_times_ms = [(); 3].map(|()| ticks.read_data()["dueMs"].as_u64().unwrap());
    assert!(
        due_times_ms.windows(2).all(|pair| pair[0] < pair[1] && (pair[1] - pair[0]) % 100 == 0),
        "{due_times_ms:?}"
    );

    let cancelled = admin.send("cancelTask", json!({ "key": "interval" })).body;
    admin.call("scheduleTick", json!({ "schedule": { "key": "last", "delayMs": 300 } }));
    let query = format!("room=ticks&after={}", cancelled["cursor"].as_str().unwrap());
    assert_eq!(admin.open_events(&query, &[]).unwrap().read_data()["key"], "last");
}

#[test]
fn a_task_that_throws_is_retried_and_finally_stays_failed() {
    let (_cluster, admin) = start_cluster(1);
    let mut ticks = admin.open_events("room=ticks", &[]).unwrap();
    for (key, failing_attempts) in [("failed", 3), ("retried", 2)] {
        admin.call(
            "scheduleTick",
            json!({ "schedule": { "key": key, "delayMs": 0 }, "failingAttempts": failing_attempts }),
        );
    }
    let tick = ticks.read_data();
    assert_eq!((&tick["key"], &tick["attempt"]), (&json!("retried"), &json!(3)));
    wait_until("the task has failed", || admin.call("getTask", json!({ "key": "failed" }))["failed"] == true);
}
