//! The correct behaviour of actions and endpoints, where a known issue prevents it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use curlew_gateway::token::read_unix_time_ms;

use super::*;
use crate::backups::{create_bulk_command, start_uninitialized_cluster, take_backup};
use crate::deploys::deploy_source;

#[test]
#[should_panic(expected = "known issue: a 409 after a proxy's 504 is final and certain")]
fn an_outcome_is_not_certain_after_a_gateway_timeout() {
    let ((_cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    admin.call("schedule", json!({ "topic": "a", "url": origin.url }));
    for status in [504, 409] {
        origin.take_request().respond(status, "");
    }
    wait_until("the handler has run", || {
        origin.poll_request().map(|request| request.respond(200, ""));
        !list_notes(&admin, "a").is_empty()
    });
    let note = wait_for_notes(&admin, "a", 1);
    assert!(
        note["status"] == 200 || note["isUncertain"] == true,
        "known issue: a 409 after a proxy's 504 is final and certain: {note}"
    );
}

#[test]
#[should_panic(expected = "known issue: a decimal Retry-After is ignored")]
fn a_retry_waits_for_a_decimal_retry_after() {
    let ((_cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    admin.call("schedule", json!({ "topic": "a", "url": origin.url }));
    let (request, start_ms) = (origin.take_request(), read_unix_time_ms());
    request.respond_with_headers(429, "retry-after: 200.0\r\n", "");
    let mut task = Value::Null;
    wait_until("the first attempt has ended", || {
        task = admin.call("$listTasks", json!({ "state": "pending" }))["tasks"][0].take();
        task["attempt"] == 2
    });
    assert!(
        task["runAtMs"].as_u64() > Some(start_ms + 150_000),
        "known issue: a decimal Retry-After is ignored: {task}"
    );
}

/// Returns the output of `curlew task list` with `flags`, while the action with the key `charge:7` is in flight.
fn list_started_action(flags: &[&str]) -> String {
    let ((cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    admin.call("schedule", json!({ "topic": "a", "url": origin.url, "options": { "key": "charge:7" } }));
    let _request = origin.take_request();
    run_command(&cluster, &[&["task", "list"], flags].concat())
}

#[test]
#[should_panic(expected = "known issue: an action in flight is listed as failed")]
fn an_action_in_flight_is_not_listed_as_failed() {
    let output = list_started_action(&[]);
    assert_contains(&output, "send");
    assert!(!output.contains("failed"), "known issue: an action in flight is listed as failed: {output}");
}

#[test]
#[should_panic(expected = "known issue: a started action is listed without its key")]
fn a_started_action_is_listed_under_its_key() {
    let output = list_started_action(&["--key-prefix=charge:"]);
    assert!(output.contains("charge:7"), "known issue: a started action is listed without its key: {output}");
}

#[test]
#[should_panic(expected = "known issue: resume after a restore ends an earlier pause")]
fn resuming_a_restored_cluster_keeps_the_pauses_from_before_its_backup() {
    let (source, _) = start_application(1, &[]);
    run_command(&source, &["pause", "sendBounded"]);
    let (directory, _) = take_backup(&source);
    drop(source);
    let cluster = start_uninitialized_cluster(1);
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    assert_contains(run_command(&cluster, &["resume"]), "resumed sendSerially");
    assert_eq!(
        run_command(&cluster, &["pause", "--list"]).trim_end(),
        "sendBounded",
        "known issue: resume after a restore ends an earlier pause"
    );
}

#[test]
#[should_panic(expected = "known issue: all endpoints have one share of the query workers")]
fn an_overloaded_endpoint_gets_no_request_to_another_refused() {
    const SOURCE: &str = r#"
        import { endpoint } from "@curlew/server";
        const verify = () => Array.from({ length: 100_000 }, (_, index) => String(index)).includes("");
        export const slow = endpoint({ method: "POST", path: "/slow", verify, handler() {} });
        export const idle = endpoint({ method: "POST", path: "/idle", verify: () => true, handler() {} });"#;
    let mut cluster = prepare_cluster(1, "", &["--query-threads=2"]);
    cluster.start_all().unwrap();
    deploy_source(&cluster, SOURCE, &[]).unwrap();
    let (client, url, is_finished) = (create_http_client(), &cluster.urls()[0], AtomicBool::new(false));
    let is_refused = |path: &str| {
        let response = client.post(format!("{url}/v1/http/{path}")).send();
        std::thread::sleep(Duration::from_millis(20));
        response.is_ok_and(|response| response.status() == 429)
    };
    let deadline = Instant::now() + TIMEOUT;
    // The load lasts until the first refusal of `idle`.
    std::thread::scope(|scope| {
        for path in std::iter::repeat_n("slow", 150).chain(["idle"; 4]) {
            let (is_refused, is_finished) = (&is_refused, &is_finished);
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) && Instant::now() < deadline {
                    is_finished.fetch_or(is_refused(path) && path == "idle", Ordering::Relaxed);
                }
            });
        }
    });
    assert!(!is_finished.into_inner(), "known issue: all endpoints have one share of the query workers");
}
