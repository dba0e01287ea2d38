//! The limits on clients, over loopback.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_gateway::delegation::check_request;
use curlew_gateway::token::Identity;
use curlew_gateway::{RateLimits, Topology};
use curlew_protocol::link::LinkRequest;
use curlew_types::limits::{
    ADDRESS_GROUP_COUNT, MAX_NESTING_DEPTH, MAX_REQUEST_BYTES, MAX_REQUESTS_PER_CONNECTION,
    MAX_ROOMS_PER_CONNECTION,
};
use curlew_types::{AddressGroup, Auth, ClusterVersion};
use serde_json::{Value, json};
use socket2::{Domain, Socket, Type};

use crate::loopback::{HttpResponse, TIMEOUT, TestGateway, TestSocket, create_token, wait_until};
use crate::model::create_config;
use crate::simulation::Simulation;

#[test]
fn only_a_response_that_precedes_the_end_of_the_body_announces_a_close() {
    let gateway = TestGateway::start(|_| {});
    let oversized = format!("Content-Length: {}\r\n\r\n", MAX_REQUEST_BYTES + 1);
    for (path, rest, expected_status, expected_close) in [
        ("/v1/call/emit", &*oversized, 413, true),
        ("/v1/call/emit", "Authorization: Bearer x\r\nContent-Length: 9\r\n\r\n{", 401, true),
        ("/v1/other", "Transfer-Encoding: chunked\r\n\r\n", 404, true),
        ("/v1/other", "Content-Length: 0\r\n\r\n", 404, false),
        ("/v1/call/emit", "Content-Length: 1\r\n\r\n{", 400, false),
        ("/v1/call/emit", "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n", 200, false),
    ] {
        let mut stream = gateway.connect();
        write!(stream, "POST {path} HTTP/1.1\r\nHost: test\r\n{rest}").unwrap();
        let response = HttpResponse::read(stream.try_clone().unwrap());
        let has_close = response.headers.contains(&"connection: close".to_owned());
        assert_eq!((response.status, has_close), (expected_status, expected_close), "{path} {rest}");
        if !has_close {
            stream.write_all(b"GET /healthz HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n").unwrap();
            let mut text = String::new();
            stream.read_to_string(&mut text).unwrap();
            assert!(text.contains("HTTP/1.1 200"), "{text}");
        }
    }
}

/// Sends `frame` until it is refused, and returns the error. The counts restart at each full second.
fn repeat_until_refused(socket: &mut TestSocket, frame: &Value) -> Value {
    let mut error = Value::Null;
    wait_until(|| {
        socket.send_json(frame.clone());
        let answer: Value = serde_json::from_str(socket.0.read().unwrap().to_text().unwrap()).unwrap();
        error = answer["reply"]["error"].clone();
        !error.is_null()
    });
    error
}

#[test]
fn a_caller_past_its_rate_is_refused_with_a_retry_hint_and_others_are_not() {
    let gateway = TestGateway::start(|config| config.rate_limits = RateLimits::new(2, 1));
    let mut socket = gateway.open_listener("a");
    for (frame, noun) in [
        (json!({ "query": { "id": 2, "name": "readSeq" } }), "2 calls"),
        (json!({ "join": { "id": 3, "rooms": ["b"] } }), "1 joins"),
    ] {
        let error = repeat_until_refused(&mut socket, &frame);
        assert_eq!(
            (&error["code"], &error["data"]),
            (&json!("overloaded"), &json!({ "retryAfterMs": 1000 }))
        );
        assert!(error["message"].as_str().unwrap().contains(noun), "{error}");
    }
    wait_until(|| {
        gateway.send_request("GET /v1/events?room=a", &[], b"").read_event()[1] == "event: unavailable"
    });

    let send_call = |headers: &[(&str, &str)]| gateway.send_request("POST /v1/call/readSeq", headers, b"");
    let [user, admin] = [&[][..], &["admin"]]
        .map(|roles| format!("Bearer {}", create_token(roles, Duration::from_secs(600))));
    wait_until(|| send_call(&[]).headers.contains(&"retry-after: 1".to_owned()));
    assert_eq!(send_call(&[("Authorization", &user)]).status, 200);
    wait_until(|| send_call(&[("Authorization", &user)]).status == 429);
    (0..20).for_each(|_| assert_eq!(send_call(&[("Authorization", &admin)]).status, 200));
    wait_until(|| send_call(&[]).status == 200);
}

#[test]
fn a_connection_past_its_rooms_requests_or_nesting_is_refused() {
    let gateway = TestGateway::start(|_| {});
    let mut socket = gateway.open_listener("a");
    let rooms: Vec<_> = (1..MAX_ROOMS_PER_CONNECTION).map(|index| format!("a{index}")).collect();
    socket.send_json(json!({ "join": { "id": 2, "rooms": rooms } }));
    socket.read_json("joined");
    socket.send_json(json!({ "join": { "id": 3, "rooms": ["b"] } }));
    assert_eq!(socket.read_json("reply")["error"]["code"], "request_too_large");

    gateway.cluster.lock().nodes.iter_mut().for_each(|node| node.is_busy = true);
    for id in 0..=MAX_REQUESTS_PER_CONNECTION {
        let frame = json!({ "query": { "id": id, "name": "readSeq" } });
        socket.0.write(frame.to_string().into()).unwrap();
    }
    socket.0.flush().unwrap();
    let reply = socket.read_json("reply");
    gateway.cluster.lock().nodes.iter_mut().for_each(|node| node.is_busy = false);
    assert_eq!(
        (&reply["id"], &reply["error"]["code"]),
        (&json!(MAX_REQUESTS_PER_CONNECTION), &json!("overloaded"))
    );
    assert!((250..2000).contains(&reply["error"]["data"]["retryAfterMs"].as_u64().unwrap()));

    let mut socket = gateway.open_listener("a");
    let args = (0..=MAX_NESTING_DEPTH).fold(json!(1), |inner, _| json!({ "a": inner }));
    socket.send_json(json!({ "query": { "id": 2, "name": "readSeq", "args": args } }));
    assert_eq!(socket.read_json("closed")["error"]["code"], "malformed_request");
}

#[test]
fn a_silent_websocket_is_told_and_closed() {
    let gateway = TestGateway::start(|config| config.heartbeat_interval = Duration::from_secs(1));
    let mut socket = gateway.open_listener("a");
    assert_eq!(socket.read_json("unavailable")["reason"], "heartbeat_timeout");
    assert_eq!(socket.read_close_code(), 1001);
}

#[test]
fn a_listener_that_reads_nothing_is_reset() {
    let gateway = TestGateway::start(|config| {
        (config.stall_timeout, config.heartbeat_interval) =
            (Duration::from_millis(200), Duration::from_secs(3600));
    });
    let socket = gateway.open_listener("a");
    (0..200).for_each(|_| {
        gateway.cluster.lock().commit(&["a"], &json!("x".repeat(50_000)));
    });
    wait_until(|| socket.0.get_ref().take_error().unwrap().is_some());
}

#[test]
fn a_resume_reads_the_history_no_faster_than_the_configured_rate() {
    let gateway =
        TestGateway::start(|config| (config.shard_count, config.history_bytes_per_s) = (1, 1 << 20));
    (0..200).for_each(|_| {
        gateway.cluster.lock().commit(&["a"], &json!("x".repeat(10_000)));
    });
    // A join ends once the gateway's stream has passed those events. Before that, they could arrive live.
    let _other_listener = gateway.open_listener("b");
    let started_at = Instant::now();
    let mut stream = gateway.send_request("GET /v1/events?room=a&after=1-0", &[], b"");
    assert_eq!(stream.read_event()[1], "event: joined");
    (1..=200).for_each(|seq| assert_eq!(stream.read_event()[1], format!("id: 1-{seq}-0-0")));
    // A busy machine only makes it slower.
    assert!(started_at.elapsed() > Duration::from_secs(1));
}

#[test]
fn slow_uploads_of_one_caller_leave_the_body_pool_to_the_others() {
    let gateway = TestGateway::start(|config| config.queue_bytes = 2 << 20);
    let body = json!({ "data": "x".repeat(100_000) }).to_string();
    let mut uploads = Vec::new();
    wait_until(|| {
        let mut stream = gateway.connect();
        let head =
            format!("POST /v1/call/emit HTTP/1.1\r\nHost: test\r\nContent-Length: {MAX_REQUEST_BYTES}");
        // A refused upload may be closed before all of it is written.
        uploads.extend(write!(stream, "{head}\r\n\r\n{body}").is_ok().then_some(stream));
        gateway.send_request("POST /v1/call/emit", &[], body.as_bytes()).status == 429
    });
    let user = format!("Bearer {}", create_token(&[], Duration::from_secs(600)));
    let response = gateway.send_request("POST /v1/call/emit", &[("Authorization", &user)], body.as_bytes());
    assert_eq!(response.status, 200);
    drop(uploads);
    wait_until(|| gateway.send_request("POST /v1/call/emit", &[], body.as_bytes()).status == 200);
}

#[test]
fn a_mutation_without_a_token_names_its_network_from_the_second_cluster_version_on() {
    for (version, has_network) in [(ClusterVersion::FIRST, false), (ClusterVersion::SECOND, true)] {
        let mut simulation = Simulation::new(create_config(Topology::Embedded), 1);
        simulation.cluster.cluster_version = version;
        simulation.run_for_ms(300);
        let index = simulation.add_client(None);
        simulation.call_emit(index, "a");
        simulation.run_for_ms(300);
        let mut auth = simulation.cluster.last_call.take().unwrap().auth;
        let AddressGroup { index, network } = auth.get_address_group().unwrap();
        let group_auth = Auth::from_address_group(index.into());
        assert_eq!((network.is_some(), auth.get_caller()), (has_network, group_auth.get_caller()));

        let mut request = LinkRequest::CheckRevocation { id: 1, auth: Arc::clone(&auth) };
        let expected_request = request.clone();
        check_request(&create_config(Topology::Embedded).tokens, &mut request, 0).unwrap();
        assert_eq!(request, expected_request);
        auth.set_network(None);
        assert_eq!(*auth, group_auth);
    }
}

#[test]
fn callers_without_a_token_are_spread_over_the_address_groups() {
    let get_caller = |index| Identity::create_anonymous([10, 0, 0, index].into()).auth.get_caller().clone();
    assert_eq!((0..=u8::MAX).map(get_caller).collect::<BTreeSet<_>>().len(), ADDRESS_GROUP_COUNT);
}

/// Sends a request whose head has a header of `padding_bytes`, and returns its connection with the response's status.
fn send_padded_request(gateway: &TestGateway, padding_bytes: usize) -> (TcpStream, String) {
    let (mut stream, mut status_line) = (gateway.connect(), [0; 12]);
    let head =
        format!("GET /healthz HTTP/1.1\r\nHost: test\r\nCookie: {}\r\n\r\n", "x".repeat(padding_bytes));
    stream.write_all(head.as_bytes()).unwrap();
    stream.read_exact(&mut status_line).unwrap();
    (stream, String::from_utf8_lossy(&status_line[9..]).into_owned())
}

#[test]
fn large_heads_count_against_the_input_pool_while_their_connections_last() {
    let gateway = TestGateway::start(|config| config.queue_bytes = 2 << 20);
    let (streams, statuses): (Vec<_>, Vec<_>) =
        (0..20).map(|_| send_padded_request(&gateway, 100_000)).unzip();
    assert_eq!([&statuses[0], &statuses[19]], ["200", "429"]);
    assert!(statuses.iter().filter(|status| *status == "200").count() * 300_000 < 2 << 20);
    assert_eq!(send_padded_request(&gateway, 10_000).1, "200");
    let user = format!("Bearer {}", create_token(&[], Duration::from_secs(600)));
    let body = json!({ "data": "x".repeat(100_000) }).to_string();
    assert_eq!(
        gateway.send_request("POST /v1/call/emit", &[("Authorization", &user)], body.as_bytes()).status,
        200
    );
    drop(streams);
    wait_until(|| send_padded_request(&gateway, 100_000).1 == "200");
}

#[test]
fn idle_http_connections_are_limited_and_leave_room_for_requests_and_websockets() {
    let gateway = TestGateway::start(|config| {
        (config.max_http_connection_count, config.request_read_timeout) = (8, Duration::from_secs(3_600));
    });
    let mut streams: Vec<_> = (0..20).map(|_| send_padded_request(&gateway, 0)).collect();
    assert!(streams.iter().all(|(_, status)| status == "200"));
    streams.iter().for_each(|(stream, _)| stream.set_nonblocking(true).unwrap());
    wait_until(|| {
        streams.retain_mut(|(stream, _)| stream.read_to_end(&mut Vec::new()).is_err());
        streams.len() <= 6
    });
    let _listeners: Vec<_> = (0..20).map(|_| gateway.open_listener("a")).collect();
}

/// Starts a call from `127.0.0.host` whose body of two bytes is not yet sent, and returns once the gateway awaits it.
fn start_upload(gateway: &TestGateway, host: u8) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
    socket.connect(&gateway.address.into()).unwrap();
    let (mut stream, mut interim_head) = (TcpStream::from(socket), [0; 25]);
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let head =
        "POST /v1/call/readSeq HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
    stream.write_all(head.as_bytes()).unwrap();
    stream.read_exact(&mut interim_head).expect("the gateway accepts the connection");
    assert_eq!(&interim_head, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream
}

#[test]
fn slow_bodies_at_the_connection_limit_are_evicted_from_the_address_that_holds_the_most() {
    let gateway = TestGateway::start(|config| {
        (config.max_http_connection_count, config.request_read_timeout) = (32, Duration::from_secs(3_600));
    });
    let lasting_uploads: Vec<_> = (0..24).map(|_| start_upload(&gateway, 2)).collect();
    let other_upload = start_upload(&gateway, 3);
    let _excess_uploads: Vec<_> = (0..14).map(|_| start_upload(&gateway, 2)).collect();
    assert_eq!(send_padded_request(&gateway, 0).1, "200");
    for mut stream in lasting_uploads.into_iter().chain([other_upload]) {
        let mut status_line = [0; 12];
        stream.write_all(b"{}").unwrap();
        stream.read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 200");
    }
}
