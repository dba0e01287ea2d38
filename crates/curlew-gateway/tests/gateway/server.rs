//! The HTTP, Server-Sent Events and WebSocket endpoints, over loopback.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use curlew_protocol::Encoding;
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::link::UnavailableReason;
use curlew_types::limits::MAX_REQUEST_BYTES;
use serde_json::json;
use tungstenite::Message;

use crate::loopback::{HttpResponse, TestGateway, TestSocket, create_token, wait_until};

const HOUR: Duration = Duration::from_secs(3600);

fn create_bearer(roles: &[&str], ttl: Duration) -> String {
    format!("Bearer {}", create_token(roles, ttl))
}

fn remove_majority(gateway: &TestGateway) {
    gateway
        .cluster
        .lock()
        .nodes
        .iter_mut()
        .for_each(|node| node.unavailable = Some(UnavailableReason::NoMajority));
}

#[test]
fn call_returns_its_result_and_a_retry_returns_the_stored_outcome() {
    let gateway = TestGateway::start(|_| {});
    let bearer = create_bearer(&[], HOUR);
    let headers = [("Authorization", &*bearer), ("Idempotency-Key", "key")];
    for _ in 0..2 {
        let response = gateway.send_request("POST /v1/call/emit", &headers, br#"{"room": "a"}"#);
        assert_eq!(response.into_json(), (200, json!({ "result": "ann", "seq": 1, "cursor": "1-1" })));
    }
    let error = json!({ "source": "app", "code": "not_open", "message": "the job is not open", "outcome": "rejected" });
    assert_eq!(
        gateway.send_request("POST /v1/call/reject", &[], b"").into_json(),
        (422, json!({ "error": error, "seq": 2, "cursor": "1-2" }))
    );
    let response = gateway.send_request("POST /v1/call/read%53eq", &[("Curlew-After", "1-2")], b"{}");
    assert_eq!(response.into_json().1["result"], 2);
}

#[test]
fn invalid_requests_get_clear_errors_and_change_nothing() {
    let gateway = TestGateway::start(|_| {});
    let (user, admin) = (create_bearer(&[], HOUR), create_bearer(&["admin"], HOUR));
    let expired = format!("Bearer {}", crate::model::mint_token("ann", &[], 0, HOUR));
    let (long_text, deep_body) = ("x".repeat(300), "[".repeat(100_000));
    let no_header = ("Accept", "*/*");
    let cases = [
        ("POST /v1/call/emit", ("Authorization", "Bearer x"), "{}", "401 invalid_token"),
        ("POST /v1/call/emit", ("Authorization", "Basic x"), "{}", "401 invalid_token"),
        ("POST /v1/call/emit", ("Authorization", &expired), "{}", "401 token_expired"),
        ("POST /v1/call/emit", no_header, "{", "400 malformed_request"),
        ("POST /v1/call/emit", no_header, &deep_body, "400 malformed_request"),
        ("POST /v1/call/%ff", no_header, "{}", "400 malformed_request"),
        ("POST /v1/call/emit", ("Curlew-After", "soon"), "{}", "400 malformed_request"),
        ("POST /v1/call/emit", ("Idempotency-Key", &long_text), "{}", "413 request_too_large"),
        ("GET /v1/call/emit", no_header, "", "404 not_found"),
        ("POST /v1/admin", no_header, r#"{"init": {}}"#, "401 unauthenticated"),
        ("POST /v1/admin", ("Authorization", &user), r#"{"init": {}}"#, "403 access_denied"),
        ("POST /v1/admin", ("Authorization", &admin), r#"{"other": {}}"#, "400 malformed_request"),
        ("GET /v1/ws", no_header, "", "400 malformed_request"),
        ("GET /v1/events", no_header, "", "400 malformed_request"),
        ("GET /v1/events?room=a:%ff", no_header, "", "400 malformed_request"),
        ("GET /v1/events?room=a&after=soon", no_header, "", "400 malformed_request"),
        ("GET /v1/events?room=a&access_token=x", no_header, "", "401 invalid_token"),
        ("GET /v1/events?room=a&room=private", no_header, "", "403 access_denied"),
        ("GET /v1/events?room=a&room=missing", ("Last-Event-ID", "1-0"), "", "404 unknown_room"),
    ];
    for (request_line, header, body, expected) in cases {
        let response = gateway.send_request(request_line, &[header], body.as_bytes());
        assert_eq!(response.into_error(), expected, "{request_line} with {}", header.0);
    }
    assert!(gateway.cluster.lock().outcomes.is_empty());
}

#[test]
fn refused_attempt_of_a_call_with_a_key_is_unknown_unless_every_attempt_is_refused() {
    let gateway = TestGateway::start(|config| config.queue_bytes = 100_000);
    let expect_refusal = |header: (&str, &str), body: &str, code: &str, keyed_outcome: &str| {
        // A browser or a proxy can resend a request that has committed, with all of its headers.
        for (key_header, is_only_attempt, outcome) in [
            ("Idempotency-Key", "false", keyed_outcome),
            ("Idempotency-Key", "true", keyed_outcome),
            ("Other", "false", "not_executed"),
        ] {
            let headers = [header, (key_header, "key"), ("Curlew-Only-Attempt", is_only_attempt)];
            let response = gateway.send_request("POST /v1/call/emit", &headers, body.as_bytes());
            let error = &response.into_json().1["error"];
            assert_eq!((error["code"].as_str(), error["outcome"].as_str()), (Some(code), Some(outcome)));
        }
    };
    let no_header = ("Accept", "*/*");
    expect_refusal(no_header, "{", "malformed_request", "not_executed");
    expect_refusal(("Authorization", "Bearer x"), "{}", "invalid_token", "unknown");
    expect_refusal(no_header, &json!("x".repeat(200_000)).to_string(), "overloaded", "unknown");
    remove_majority(&gateway);
    wait_until(|| gateway.send_request("POST /v1/call/readSeq", &[], b"").status == 503);
    expect_refusal(no_header, "{}", "unavailable", "unknown");
}

#[test]
fn only_an_admin_deploy_has_the_larger_body_limit() {
    let gateway = TestGateway::start(|_| {});
    let body = json!({ "code": "x".repeat(MAX_REQUEST_BYTES) }).to_string();
    for (name, role, expected) in
        [("$deploy", "admin", 200), ("$deploy", "driver", 413), ("emit", "admin", 413)]
    {
        let headers = [("Authorization", &*create_bearer(&[role], HOUR))];
        assert_eq!(
            gateway.send_request(&format!("POST /v1/call/{name}"), &headers, body.as_bytes()).status,
            expected
        );
    }
}

#[test]
fn large_input_is_refused_while_its_pool_is_full() {
    let gateway = TestGateway::start(|config| config.queue_bytes = 100_000);
    let body = json!({ "data": "x".repeat(1 << 20) });
    let response = gateway.send_request("POST /v1/call/emit", &[], body.to_string().as_bytes());
    assert_eq!(response.into_error(), "429 overloaded");
    let mut socket = gateway.open_listener("a");
    socket.send_json(json!({ "query": { "id": 2, "name": "readSeq", "args": body } }));
    assert_eq!(socket.read_json("unavailable")["reason"], "overloaded");
    assert_eq!(gateway.send_request("POST /v1/call/emit", &[], b"{}").status, 200);
}

#[test]
fn status_and_admin_requests_concern_the_embedding_node_in_every_state() {
    let gateway = TestGateway::start(|config| config.shard_count = 1);
    let get_status = |path: &str| gateway.send_request(&format!("GET {path}"), &[], b"").status;
    wait_until(|| get_status("/readyz") == 200);
    gateway.cluster.lock().nodes[0].unavailable = Some(UnavailableReason::CatchingUp);
    wait_until(|| get_status("/readyz") == 503);
    assert_eq!(gateway.send_request("POST /v1/call/emit", &[], b"{}").status, 200);
    let (status, body) = gateway.send_request("GET /v1/status", &[], b"").into_json();
    assert_eq!((status, &body["name"], &body["ready"]), (200, &json!("n0"), &json!(false)));
    assert_eq!(get_status("/healthz"), 200);
    let headers = [("Authorization", &*create_bearer(&["admin"], HOUR))];
    assert_eq!(
        gateway.send_request("POST /v1/admin", &headers, br#"{"verify": {}}"#).into_json(),
        (200, json!({ "node": 0, "request": { "verify": {} } }))
    );
}

#[test]
fn event_stream_keeps_user_text_inside_its_data_and_resumes() {
    let gateway = TestGateway::start(|_| {});
    let mut stream = gateway.send_request("GET /v1/events?room=a%0A%0Aid:9&room=b", &[], b"");
    assert!(stream.headers.contains(&"content-type: text/event-stream; charset=utf-8".to_owned()));
    assert_eq!(stream.read_event(), ["retry", "event: joined", "id: 1-0", r#"data: {"seq":0}"#]);
    gateway.cluster.lock().commit(&["a\n\nid:9", "b"], &json!("\r\n\nevent: closed"));
    let data = r#"data: {"room":"a\n\nid:9","name":"changed","data":"\r\n\nevent: closed","seq":1}"#;
    assert_eq!(stream.read_event(), ["event: message", "id: 1-1-0-0", data]);

    gateway.cluster.lock().commit(&["b"], &json!(7));
    let mut stream =
        gateway.send_request("GET /v1/events?room=b&after=1-0", &[("Last-Event-ID", "1-1-1")], b"");
    assert_eq!(stream.read_event()[2], "id: 1-1-1");
    assert_eq!(stream.read_event()[1], "id: 1-2-0-0");

    let mut stream = gateway.send_request("GET /v1/events?room=b&after=ff-1", &[], b"");
    assert_eq!(
        stream.read_event(),
        ["retry", "event: gap", r#"data: {"rooms":["b"],"reason":"epoch_changed","seq":2}"#]
    );
    assert_eq!(stream.read_event()[..2], ["event: joined", "id: 1-2"]);
}

#[test]
fn event_stream_gets_heartbeats_until_its_token_expires() {
    let gateway = TestGateway::start(|config| config.heartbeat_interval = Duration::from_millis(500));
    let token = create_token(&["member"], Duration::from_secs(4));
    let mut stream =
        gateway.send_request(&format!("GET /v1/events?room=private&access_token={token}"), &[], b"");
    let events: Vec<_> =
        std::iter::repeat_with(|| stream.read_event()).take_while(|lines| !lines.is_empty()).collect();
    assert_eq!(events[1], ["event: heartbeat", "id: 1-0", r#"data: {"seq":0}"#]);
    assert_eq!(events.last().unwrap(), &["event: closed", r#"data: {"code":"token_expired"}"#]);
}

#[test]
fn loss_of_the_majority_ends_streams_and_refuses_calls() {
    let gateway = TestGateway::start(|config| config.shard_count = 1);
    let mut socket = gateway.open_listener("a");
    remove_majority(&gateway);
    assert_eq!(socket.read_json("unavailable")["reason"], "no_majority");
    assert_eq!(socket.read_close_code(), 1001);
    assert_eq!(gateway.send_request("POST /v1/call/emit", &[], b"{}").into_error(), "503 unavailable");
    let mut stream = gateway.send_request("GET /v1/events?room=a", &[], b"");
    assert_eq!(stream.status, 200);
    assert_eq!(stream.read_event()[..2], ["retry", "event: unavailable"]);
    assert!(stream.read_event().is_empty());
}

#[test]
fn json_websocket_calls_listens_and_closes() {
    let gateway = TestGateway::start(|_| {});
    let mut socket = gateway.open_listener("a");
    gateway.cluster.lock().nodes[0].is_down = true;
    socket.send_json(json!({ "mutate": {
        "id": 2, "name": "emit", "args": { "room": "b" }, "session": "1", "epoch": "1",
        "firstSentMs": 0, "previous": 0, "lowest": 2,
    } }));
    assert_eq!(socket.read_json("reply"), json!({ "id": 2, "result": null, "seq": 1, "cursor": "1-1" }));
    gateway.cluster.lock().commit(&["a"], &json!({ "jobId": 7 }));
    let expected = json!({ "room": "a", "items": [[2, 0, "changed", { "jobId": 7 }]] });
    assert_eq!(socket.read_json("events"), expected);
    socket.send_json(json!({ "ping": {} }));
    assert_eq!(socket.read_json("heartbeat")["cursor"], "1-2");
    socket.0.send(Message::Ping("payload".into())).unwrap();
    assert_eq!(socket.0.read().unwrap(), Message::Pong("payload".into()));
    socket.0.close(None).unwrap();
    assert_eq!(socket.read_close_code(), 1000);
}

#[test]
fn hello_that_arrives_with_the_handshake_chooses_messagepack() {
    let gateway = TestGateway::start(|_| {});
    let mut hello = Vec::new();
    Encoding::MessagePack
        .encode(
            &ClientFrame::Hello {
                version: 2,
                token: None,
                features: None,
                max_connections: None,
                epoch: None,
            },
            &mut hello,
        )
        .unwrap();
    let handshake = b"GET /v1/ws HTTP/1.1\r\nHost: test\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    let mut stream = gateway.connect();
    stream
        .write_all(&[handshake, &[0x82, 0x80 | hello.len() as u8, 0, 0, 0, 0][..], &hello].concat())
        .unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        assert_eq!((&stream).take(1).read_to_end(&mut head).unwrap(), 1);
    }
    let mut socket =
        tungstenite::WebSocket::from_raw_socket(stream, tungstenite::protocol::Role::Client, None);
    let Message::Binary(bytes) = socket.read().unwrap() else { panic!("expected a binary message") };
    assert!(matches!(
        Encoding::MessagePack.decode(&bytes),
        Ok(ServerFrame::Welcome { heartbeat_ms: 10_000, .. })
    ));
}

#[test]
fn malformed_frames_get_closed() {
    let gateway = TestGateway::start(|_| {});
    let cases = [
        ("{".to_owned(), "malformed_request", 1008),
        (json!({ "ping": {} }).to_string(), "malformed_request", 1008),
        (json!({ "hello": { "version": 1 } }).to_string(), "malformed_request", 1008),
        (json!({ "hello": { "version": 3 } }).to_string(), "malformed_request", 1008),
        (json!({ "hello": { "version": 2, "token": "x" } }).to_string(), "invalid_token", 1008),
        (" ".repeat(MAX_REQUEST_BYTES + 1), "request_too_large", 1009),
    ];
    for (text, expected_code, expected_close_code) in cases {
        let mut socket = gateway.open_websocket();
        socket.0.send(Message::text(text)).unwrap();
        assert_eq!(socket.read_json("closed")["error"]["code"], expected_code);
        assert_eq!(socket.read_close_code(), expected_close_code);
    }
}

#[test]
fn oversized_room_list_refuses_a_join_and_closes_on_a_leave() {
    let gateway = TestGateway::start(|_| {});
    let (mut socket, rooms) = (gateway.open_listener("a"), vec!["b"; 10_000]);
    socket.send_json(json!({ "join": { "rooms": rooms, "id": 2 } }));
    let reply = socket.read_json("reply");
    assert_eq!((&reply["id"], &reply["error"]["code"]), (&json!(2), &json!("request_too_large")));
    socket.send_json(json!({ "leave": { "rooms": rooms } }));
    assert_eq!(socket.read_json("closed")["error"]["code"], "request_too_large");
}

#[test]
fn slow_clients_time_out() {
    let gateway = TestGateway::start(|config| {
        (config.hello_timeout, config.request_read_timeout) =
            (Duration::from_millis(100), Duration::from_secs(2));
    });
    let (mut slow_head, mut slow_body) = (gateway.connect(), gateway.connect());
    slow_head.write_all(b"GET /healthz HTTP/1.1\r\n").unwrap();
    slow_body.write_all(b"POST /v1/call/emit HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n\r\n{").unwrap();
    assert_eq!(gateway.open_websocket().read_json("unavailable")["reason"], "heartbeat_timeout");
    assert_eq!(HttpResponse::read(slow_body).into_error(), "400 malformed_request");
    assert_eq!(slow_head.read(&mut [0]).unwrap(), 0);
}

#[test]
fn body_may_outlast_its_timeout_unless_it_is_below_the_minimum_rate() {
    let gateway = TestGateway::start(|config| config.request_read_timeout = Duration::from_secs(2));
    let body = json!({ "data": "x".repeat(150_000) }).to_string();
    let send_slowly = |piece_bytes: usize| {
        let mut stream = gateway.connect();
        let head = "POST /v1/call/emit HTTP/1.1\r\nHost: test\r\nConnection: close";
        write!(stream, "{head}\r\nContent-Length: {}\r\n\r\n", body.len()).unwrap();
        let reader = stream.try_clone().unwrap();
        thread::scope(|scope| {
            let response = scope.spawn(|| HttpResponse::read(reader));
            for piece in body.as_bytes().chunks(piece_bytes).take_while(|_| !response.is_finished()) {
                stream.write_all(piece).unwrap();
                thread::sleep(Duration::from_millis(100));
            }
            response.join().unwrap().status
        })
    };
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(send_slowly(5_000), 200));
        assert_eq!(send_slowly(1), 400);
    });
}

#[test]
fn stalled_listener_delays_nobody_and_later_catches_up() {
    let gateway = TestGateway::start(|config| (config.shard_count, config.room_buffer_bytes) = (1, 1 << 20));
    let (mut stalled, mut healthy) = (gateway.open_listener("a"), gateway.open_listener("a"));
    for seq in 1..=2_000 {
        gateway.cluster.lock().commit(&["a"], &json!("x".repeat(5_000)));
        if seq % 20 == 0 {
            assert_eq!(healthy.read_event_seqs(20), Vec::from_iter(seq - 19..=seq));
            stalled.send_json(json!({ "ping": {} }));
            healthy.send_json(json!({ "ping": {} }));
        }
    }
    assert_eq!(stalled.read_event_seqs(2_000), Vec::from_iter(1..=2_000));
    assert!(gateway.cluster.lock().history_page_count > 0);
}

/// Each round is a write small enough for an io_uring batch, so the socket fills up within one.
pub fn check_small_writes_to_a_full_socket<S: Read + Write>(
    gateway: &TestGateway,
    open_listener: impl Fn() -> TestSocket<S>,
) {
    let (mut stalled, mut healthy) = (open_listener(), open_listener());
    for seq in 1..=150 {
        gateway.cluster.lock().commit(&["a"], &json!("x".repeat(10_000)));
        assert_eq!(healthy.read_event_seqs(1), [seq]);
    }
    assert_eq!(stalled.read_event_seqs(150), Vec::from_iter(1..=150));
}

#[test]
fn full_socket_loses_no_byte_with_or_without_io_uring() {
    for allows_io_uring in [true, false] {
        let gateway =
            TestGateway::start(|config| (config.shard_count, config.allows_io_uring) = (1, allows_io_uring));
        check_small_writes_to_a_full_socket(&gateway, || gateway.open_listener("a"));
    }
}

#[test]
fn full_gateway_refuses_new_streams_and_recovers() {
    let gateway = TestGateway::start(|config| config.max_connection_count = 16);
    let try_connect =
        || tungstenite::client(format!("ws://{}/v1/ws", gateway.address), gateway.connect()).ok();
    let sockets: Vec<_> = std::iter::from_fn(try_connect).collect();
    assert!((8..=12).contains(&sockets.len()), "{} sockets", sockets.len());
    let mut stream = gateway.send_request("GET /v1/events?room=a", &[], b"");
    assert_eq!(stream.read_event(), ["retry", "event: unavailable", r#"data: {"reason":"overloaded"}"#]);
    assert_eq!(gateway.send_request("GET /v1/status", &[], b"").status, 200);
    drop(sockets);
    wait_until(|| try_connect().is_some());
}

#[cfg(target_os = "linux")]
#[test]
fn half_open_event_stream_is_closed() {
    /// The BPF program `ret #0`, which drops every packet as a vanished host would.
    const DROP_ALL_PACKETS: [socket2::SockFilter; 1] = [socket2::SockFilter::new(0x06, 0, 0, 0)];
    let gateway = TestGateway::start(|config| {
        (config.max_connection_count, config.heartbeat_interval) = (1, Duration::from_millis(250));
    });
    let mut stream = gateway.connect();
    stream.write_all(b"GET /v1/events?room=a HTTP/1.1\r\nHost: test\r\n\r\n").unwrap();
    let mut response = HttpResponse::read(stream.try_clone().unwrap());
    assert_eq!(response.read_event()[1], "event: joined");
    socket2::SockRef::from(&stream).attach_filter(&DROP_ALL_PACKETS).unwrap();
    // The gateway accepts this connection only once it has closed the first.
    assert_eq!(gateway.send_request("GET /healthz", &[], b"").status, 200);
}

#[test]
fn drain_finishes_pending_calls_and_tells_listeners() {
    let mut gateway = TestGateway::start(|_| {});
    let handle = gateway.handle.take().unwrap();
    let mut socket = gateway.open_listener("a");
    let _idle_connection = gateway.connect();
    gateway.cluster.lock().nodes.iter_mut().for_each(|node| node.is_busy = true);
    thread::scope(|scope| {
        let call = scope.spawn(|| gateway.send_request("POST /v1/call/emit", &[], b"{}").status);
        wait_until(|| !gateway.cluster.lock().outcomes.is_empty());
        scope.spawn(|| handle.drain());
        assert_eq!(socket.read_json("unavailable")["reason"], "shutting_down");
        wait_until(|| TcpStream::connect(gateway.address).is_err());
        gateway.cluster.lock().nodes.iter_mut().for_each(|node| node.is_busy = false);
        assert_eq!(call.join().unwrap(), 200);
    });
}
