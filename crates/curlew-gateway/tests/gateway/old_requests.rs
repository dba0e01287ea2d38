//! HTTP requests that may be so old that their callers have completed them elsewhere.

use std::io::Write;
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use curlew_gateway::GatewayConfig;
use curlew_gateway::token::read_unix_time_ms;
use curlew_types::{CallId, Seq};

use crate::loopback::{HttpResponse, TestGateway, create_token, wait_until};

const MAX_GAP: Duration = Duration::from_millis(400);
const CALL: (&str, &str) = ("/v1/call/emit", "{}");
const ADMIN_REQUEST: (&str, &str) = ("/v1/admin", r#"{"verify": {}}"#);

fn start_gateway(configure: impl FnOnce(&mut GatewayConfig)) -> TestGateway {
    let gateway = TestGateway::start(|config| {
        config.max_transfer_gap = MAX_GAP;
        configure(config);
    });
    gateway.cluster.lock().refuses_expired_calls = true;
    gateway
}

fn format_request((path, body): (&str, &str), header: &str) -> String {
    let token = create_token(&["admin"], Duration::from_secs(600));
    let headers = format!("Host: test\r\nAuthorization: Bearer {token}\r\nIdempotency-Key: old\r\n{header}");
    format!("POST {path} HTTP/1.1\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len())
}

fn write_text(mut stream: &TcpStream, text: &str) {
    stream.write_all(text.as_bytes()).unwrap();
}

fn assert_only_a_new_call_runs(gateway: &TestGateway) {
    wait_until(|| gateway.send_request("POST /v1/call/emit", &[], b"").status == 200);
    assert!(!gateway.cluster.lock().outcomes.contains_key(&CallId::Key("old".into())));
}

#[test]
fn request_is_refused_after_a_gap_before_its_head_or_within_its_body() {
    let gateway = start_gateway(|_| {});
    let mut connections = Vec::new();
    for request in [CALL, ADMIN_REQUEST].map(|request| format_request(request, "")) {
        for index in [0, request.len() - 1] {
            let stream = gateway.connect();
            write_text(&stream, &request[..index]);
            connections.push((stream, request[index..].to_owned()));
        }
    }
    // A late read of the first part can hide up to `MAX_GAP`.
    thread::sleep(MAX_GAP * 3);
    for (stream, rest) in connections {
        write_text(&stream, &rest);
        let response = HttpResponse::read(stream);
        assert!(response.headers.contains(&"connection: close".to_owned()), "{:?}", response.headers);
        assert_eq!(response.into_error(), "503 unavailable");
    }
    assert_only_a_new_call_runs(&gateway);
}

#[test]
fn call_that_waited_in_the_accept_queue_is_refused() {
    let gateway = start_gateway(|config| config.max_connection_count = 1);
    let (accepted_stream, queued_stream) = (gateway.connect(), gateway.connect());
    write_text(&queued_stream, &format_request(CALL, "Connection: close\r\n"));
    thread::sleep(MAX_GAP * 2);
    drop(accepted_stream);
    let (status, body) = HttpResponse::read(queued_stream).into_json();
    assert_eq!((status, body["error"]["outcome"].as_str()), (503, Some("unknown")));
    assert_only_a_new_call_runs(&gateway);
}

#[cfg(target_os = "linux")]
#[test]
fn call_that_waited_briefly_runs_although_the_accept_queue_is_never_empty() {
    let gateway = start_gateway(|config| config.max_connection_count = 1);
    let mut streams = std::collections::VecDeque::from([gateway.connect(), gateway.connect()]);
    let started_at = std::time::Instant::now();
    wait_until(|| {
        let is_queue_old = started_at.elapsed() > MAX_GAP * 2;
        streams.push_back(gateway.connect());
        let stream = streams.pop_front().unwrap();
        write_text(&stream, &format_request(CALL, "Connection: close\r\n"));
        HttpResponse::read(stream).status == 200 && is_queue_old
    });
}

#[test]
fn call_that_a_shard_held_for_too_long_does_not_run() {
    let gateway = start_gateway(|config| config.shard_count = 1);
    assert_only_a_new_call_runs(&gateway);
    // The lock blocks the shard in its first attempt, which node 0 then redirects to the new leader.
    let mut cluster = gateway.cluster.lock();
    cluster.nodes[0].stopped_at = Some(Seq(0));
    let stream = gateway.connect();
    write_text(&stream, &format_request(CALL, "Connection: close\r\n"));
    thread::sleep(MAX_GAP * 3);
    drop(cluster);
    assert_eq!(HttpResponse::read(stream).into_json().1["error"]["outcome"], "unknown");
    assert_only_a_new_call_runs(&gateway);
}

#[test]
fn request_with_a_distant_send_time_is_refused_with_the_gateways_time() {
    let gateway = TestGateway::start(|_| {});
    let send_request = |request, sent_ms: u64| {
        let stream = gateway.connect();
        write_text(
            &stream,
            &format_request(request, &format!("Connection: close\r\nCurlew-Sent-Ms: {sent_ms}\r\n")),
        );
        HttpResponse::read(stream).into_json()
    };
    let now_ms = read_unix_time_ms();
    for request in [CALL, ADMIN_REQUEST] {
        for sent_ms in [0, now_ms - 241_000, now_ms + 180_000, u64::MAX] {
            let (status, body) = send_request(request, sent_ms);
            assert_eq!(status, 503, "{sent_ms}");
            assert!(body["error"]["data"]["gatewayTimeMs"].as_u64() >= Some(now_ms), "{body}");
        }
    }
    let response = gateway.send_request("POST /v1/call/emit", &[("Curlew-Sent-Ms", "soon")], b"");
    assert_eq!(response.into_error(), "400 malformed_request");
    assert_only_a_new_call_runs(&gateway);
    for sent_ms in [now_ms - 120_000, now_ms + 59_000] {
        assert_eq!(send_request(CALL, sent_ms).0, 200, "{sent_ms}");
    }
}

#[test]
fn command_whose_send_time_is_seconds_away_is_refused() {
    let gateway = TestGateway::start(|_| {});
    for sent_ms in [read_unix_time_ms() - 6_000, read_unix_time_ms() + 55_000] {
        let (stream, request) = (gateway.connect(), ("/v1/admin", r#"{"removeMember": {"name": "n2"}}"#));
        write_text(
            &stream,
            &format_request(request, &format!("Connection: close\r\nCurlew-Sent-Ms: {sent_ms}\r\n")),
        );
        let (status, body) = HttpResponse::read(stream).into_json();
        assert_eq!(status, 503, "{body}");
        assert!(body["error"]["data"]["gatewayTimeMs"].is_u64(), "{body}");
    }
}

#[test]
fn request_whose_send_time_grows_old_during_its_body_is_refused() {
    let gateway = TestGateway::start(|_| {});
    let expiry_ms = read_unix_time_ms() + 1_000;
    let header = format!("Connection: close\r\nCurlew-Sent-Ms: {}\r\n", expiry_ms - 240_000);
    let streams = [CALL, ADMIN_REQUEST].map(|request| {
        let stream = gateway.connect();
        write_text(&stream, format_request(request, &header).strip_suffix('}').unwrap());
        stream
    });
    wait_until(|| read_unix_time_ms() > expiry_ms);
    for stream in streams {
        write_text(&stream, "}");
        assert_eq!(HttpResponse::read(stream).status, 503);
    }
    assert_only_a_new_call_runs(&gateway);
}

#[test]
fn upload_time_extends_the_limit_of_the_body_and_not_of_the_head() {
    let gateway = TestGateway::start(|_| {});
    let expiry_ms = read_unix_time_ms() + 5_000;
    let cases = [(240_000, 60_000, 200), (240_000, 1, 503), (250_000, u64::MAX, 503)];
    let streams = cases.map(|(age_ms, upload_ms, expected_status)| {
        let sent_ms = expiry_ms - age_ms;
        let header =
            format!("Connection: close\r\nCurlew-Sent-Ms: {sent_ms}\r\nCurlew-Upload-Ms: {upload_ms}\r\n");
        let stream = gateway.connect();
        write_text(&stream, format_request(CALL, &header).strip_suffix('}').unwrap());
        (stream, expected_status)
    });
    wait_until(|| read_unix_time_ms() > expiry_ms + 1);
    for (stream, expected_status) in streams {
        write_text(&stream, "}");
        assert_eq!(HttpResponse::read(stream).status, expected_status);
    }
}
