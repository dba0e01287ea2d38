//! Bad requests and bad procedures get a clear error and change nothing.

use serde_json::json;
use tungstenite::Message;

use crate::support::*;

#[test]
fn a_bad_request_is_not_executed() {
    let (cluster, admin) = start_cluster(1);
    for (name, body, status, code, expected_message) in [
        ("createJob", r#"{"zone":"7"}"#, 400, "invalid_arguments", r#"zone: expected int, got string "7""#),
        ("createJob", r#"{"zone":9007199254740993}"#, 400, "invalid_arguments", "9007199254740993"),
        ("createJob", r#"{"zone":"#, 400, "malformed_request", "line 1"),
        ("createJobs", "{}", 404, "unknown_procedure", "createJobs"),
        ("tick", "{}", 404, "unknown_procedure", "tick"),
    ] {
        assert_contains(admin.send(name, body).expect_error(status, code, "not_executed"), expected_message);
    }
    let foreign_token = start_empty_cluster(1).mint_admin_token().unwrap();
    for token in ["garbage", &foreign_token] {
        admin.with_token(Some(token)).send("createJob", json!({ "zone": 1 })).expect_error(
            401,
            "invalid_token",
            "not_executed",
        );
    }
    let mut command = cluster.create_command();
    let token = run_successful(
        command.args(["token", "--subject=ann", "--ttl=0s", "--secret-file"]).arg(cluster.secret_file()),
    );
    let expiring = admin.with_token(Some(&token));
    wait_until("the token expires", || expiring.send("getCount", "{}").status != 200);
    expiring.send("increment", "{}").expect_error(401, "token_expired", "not_executed");
    assert_eq!([admin.call("countJobs", "{}"), admin.call("getCount", "{}")], [0, 0]);
}

#[test]
fn a_malformed_frame_closes_only_its_connection() {
    let (cluster, admin) = start_cluster(1);
    for frame in [r#"{"mutate":{"name":"increment"}}"#, "not json"] {
        let (mut socket, _) =
            tungstenite::connect(format!("ws://{}/v1/ws", cluster.nodes()[0].address())).unwrap();
        socket.send(Message::text(r#"{"hello":{"version":2}}"#)).unwrap();
        assert_contains(socket.read().unwrap(), "welcome");
        socket.send(Message::text(frame)).unwrap();
        let mut frames = std::iter::from_fn(|| socket.read().ok()).map(|message| message.to_string());
        assert_contains(frames.find(|text| text.starts_with(r#"{"closed""#)).unwrap(), "malformed_request");
    }
    assert_eq!(admin.call("getCount", "{}"), 0);
}

#[test]
fn a_failed_procedure_leaves_no_row_event_or_task() {
    let (_cluster, admin) = start_cluster(1);
    let mut events = admin.open_events("room=zone:1", &[]).unwrap();
    for (failure, code) in [
        ("throw", "procedure_failed"),
        ("loop", "time_limit_exceeded"),
        ("recursion", "stack_limit_exceeded"),
        ("allocation", "memory_limit_exceeded"),
        ("promise", "procedure_failed"),
        ("result", "invalid_value"),
    ] {
        admin.send("failAfterWriting", json!({ "failure": failure })).expect_error(422, code, "rejected");
    }
    assert_eq!(admin.call("countJobs", "{}"), 0);
    assert_eq!(admin.call("getTask", json!({ "key": "leaked" })), json!(null));
    let created = admin.send("createJob", json!({ "zone": 1 }));
    assert_eq!(events.read_event("message").data["seq"], created.body["seq"]);
}

#[test]
fn only_an_admin_sees_the_details_of_an_exception() {
    let (_cluster, admin) = start_cluster(1);
    let [details, public] = [admin.clone(), admin.with_token(None)]
        .map(|caller| caller.send("failAfterWriting", json!({ "failure": "throw" })).body.to_string());
    for internal in ["internal detail", "app.ts:"] {
        assert!(details.contains(internal) && !public.contains(internal), "{details} {public}");
    }
    let expected = json!({ "source": "app", "code": "not_open", "message": "job 7 is not open", "outcome": "rejected", "data": { "jobId": 7 } });
    assert_eq!(admin.send("acceptJob", json!({ "jobId": 7 })).body["error"], expected);
}

#[test]
fn module_state_does_not_survive_a_call() {
    let (_cluster, admin) = start_cluster(1);
    for _ in 0..3 {
        let body = admin.send("incrementModuleCounter", "{}").body;
        assert!(body["result"] == 1 || body["error"]["outcome"] == "rejected", "{body}");
    }
}
