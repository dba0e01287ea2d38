//! `GET /v1/watch/NAME` over loopback.

use std::time::Duration;

use serde_json::json;

use crate::loopback::{HttpResponse, TestGateway, create_token};

fn open_watch(gateway: &TestGateway, arguments: &str, token: Option<&str>) -> HttpResponse {
    let mut query = form_urlencoded::Serializer::new(String::new());
    query.append_pair("args", arguments).extend_pairs(token.map(|token| ("access_token", token)));
    gateway.send_request(&format!("GET /v1/watch/list?{}", query.finish()), &[], b"")
}

#[test]
fn a_stream_has_whole_results_and_errors_until_access_is_withdrawn() {
    let gateway = TestGateway::start(|_| {});
    let token = create_token(&[], Duration::from_secs(60));
    let mut stream = open_watch(&gateway, r#"{"room": "a", "isGuarded": true}"#, Some(&token));
    assert_eq!(stream.read_event(), ["retry", "event: result", "id: 1-0", r#"data: {"result":[],"seq":0}"#]);
    gateway.cluster.lock().commit(&["a"], &json!("throw"));
    let error = r#"{"source":"app","code":"thrown","message":"the query throws","outcome":"rejected"}"#;
    assert_eq!(
        stream.read_event(),
        ["event: error", "id: 1-1", &format!(r#"data: {{"error":{error},"seq":1}}"#)]
    );
    for seq in 2..4 {
        let text = "\n\nevent: closed\u{2028}";
        gateway.cluster.lock().commit(&["a"], &json!(text));
        let lines = stream.read_event();
        assert!(lines[0] == "event: result" && lines[2].is_ascii(), "{lines:?}");
        let data: serde_json::Value = serde_json::from_str(&lines[2]["data: ".len()..]).unwrap();
        assert_eq!((&data["seq"], &data["result"][0]["data"]), (&json!(seq), &json!(text)));
        assert_eq!(data["result"].as_array().unwrap().len(), seq);
    }
    gateway.cluster.lock().commit(&["a", "bans"], &json!("ann"));
    assert_eq!(stream.read_event(), ["event: closed", r#"data: {"code":"access_denied"}"#]);
    assert!(stream.read_event().is_empty());
}

#[test]
fn a_refused_request_gets_an_error_status() {
    let gateway = TestGateway::start(|_| {});
    assert_eq!(open_watch(&gateway, r#"{"room": "private"}"#, None).into_error(), "403 access_denied");
    assert_eq!(open_watch(&gateway, "{", None).into_error(), "400 malformed_request");
    assert_eq!(open_watch(&gateway, "", Some("token")).into_error(), "401 invalid_token");
    for (path, expected) in [
        ("missing", "404 unknown_procedure"),
        ("list?args=%22%FF%22", "400 malformed_request"),
        (&"n".repeat(129), "413 request_too_large"),
    ] {
        assert_eq!(gateway.send_request(&format!("GET /v1/watch/{path}"), &[], b"").into_error(), expected);
    }
}

#[test]
fn heartbeats_advance_the_seq_of_an_unchanged_result_until_the_token_expires() {
    let gateway = TestGateway::start(|config| config.heartbeat_interval = Duration::from_millis(300));
    let mut stream = open_watch(&gateway, "", Some(&create_token(&[], Duration::from_secs(4))));
    assert_eq!(stream.read_event()[1], "event: result");
    gateway.cluster.lock().commit(&["a"], &json!(1));
    let events: Vec<_> =
        std::iter::repeat_with(|| stream.read_event()).take_while(|lines| !lines.is_empty()).collect();
    let [.., heartbeat, last] = &events[..] else { panic!("too few events: {events:?}") };
    assert_eq!(heartbeat, &["event: heartbeat", "id: 1-1", r#"data: {"seq":1}"#]);
    assert_eq!(last, &["event: closed", r#"data: {"code":"token_expired"}"#]);
}
