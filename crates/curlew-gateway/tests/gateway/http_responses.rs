//! HTTP responses whose clients read slowly, never, or after closing their sending half.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::thread;
use std::time::Duration;

use curlew_gateway::{GatewayConfig, Topology};
use curlew_types::{CallId, Cursor, Epoch, Seq};
use serde_json::json;

use crate::loopback::{HttpResponse, TestGateway, create_token, wait_until};
use crate::model::{create_config, to_payload};

/// More than the buffers of two loopback sockets hold.
const RESULT_BYTES: usize = 16 << 20;

/// Starts a gateway whose call with the key `large` has a result of [`RESULT_BYTES`].
fn start_gateway(configure: impl FnOnce(&mut GatewayConfig)) -> TestGateway {
    let gateway = TestGateway::start(configure);
    let outcome = (Ok(to_payload(json!("x".repeat(RESULT_BYTES)))), Cursor::end_of(Epoch(1), Seq(0)));
    gateway.cluster.lock().outcomes.insert(CallId::Key("large".into()), outcome);
    gateway
}

fn request_large_result(gateway: &TestGateway) -> TcpStream {
    let mut stream = gateway.connect();
    let head = "POST /v1/call/emit HTTP/1.1\r\nHost: test\r\nConnection: close\r\nIdempotency-Key: large";
    write!(stream, "{head}\r\nContent-Length: 0\r\n\r\n").unwrap();
    stream
}

#[test]
fn client_that_reads_no_response_is_reset() {
    let gateway = start_gateway(|config| config.stall_timeout = Duration::from_millis(200));
    let stream = request_large_result(&gateway);
    wait_until(|| stream.take_error().unwrap().is_some());
}

#[test]
fn unread_responses_count_against_their_callers_share() {
    let gateway = start_gateway(|config| {
        (config.queue_bytes, config.stall_timeout) = (RESULT_BYTES * 5 / 2, Duration::from_secs(3600));
    });
    let unread_response = HttpResponse::read(request_large_result(&gateway));
    assert_eq!(unread_response.status, 200);
    assert_eq!(HttpResponse::read(request_large_result(&gateway)).into_error(), "504 outcome_unknown");
    let bearer = format!("Bearer {}", create_token(&[], Duration::from_secs(600)));
    let headers = [("Authorization", &*bearer), ("Idempotency-Key", "large")];
    assert_eq!(gateway.send_request("POST /v1/call/emit", &headers, b"").into_json().0, 200);
    drop(unread_response);
    wait_until(|| HttpResponse::read(request_large_result(&gateway)).status == 200);
}

#[test]
fn client_that_closes_its_sending_half_gets_its_response() {
    let gateway = start_gateway(|_| {});
    let stream = request_large_result(&gateway);
    stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!(HttpResponse::read(stream).into_json().1["result"].as_str().map(str::len), Some(RESULT_BYTES));
}

#[test]
fn a_drain_completes_a_response_that_its_client_is_reading() {
    for connection in ["close", "keep-alive"] {
        let mut gateway = start_gateway(|config| config.stall_timeout = Duration::from_secs(3600));
        let (handle, mut stream) = (gateway.handle.take().unwrap(), gateway.connect());
        let head = "POST /v1/call/emit HTTP/1.1\r\nHost: test\r\nIdempotency-Key: large\r\nContent-Length: 0";
        write!(stream, "{head}\r\nConnection: {connection}\r\n\r\n").unwrap();
        let response = HttpResponse::read(stream);
        thread::scope(|scope| {
            scope.spawn(|| handle.drain());
            wait_until(|| TcpStream::connect(gateway.address).is_err());
            let result_bytes = response.into_json().1["result"].as_str().map(str::len);
            assert_eq!(result_bytes, Some(RESULT_BYTES), "Connection: {connection}");
        });
    }
}

#[test]
fn handshake_may_have_two_connection_headers() {
    let gateway = TestGateway::start(|_| {});
    let mut stream = gateway.connect();
    let upgrade =
        "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==";
    let connection = "Connection: keep-alive\r\nConnection: Upgrade";
    write!(stream, "GET /v1/ws HTTP/1.1\r\nHost: test\r\n{connection}\r\n{upgrade}\r\n\r\n").unwrap();
    assert_eq!(HttpResponse::read(stream).status, 101);
}

#[test]
fn pools_shrink_to_a_memory_budget_but_hold_the_largest_message() {
    let get_sizes_mib = |budget_mib: usize| {
        let mut config = GatewayConfig { shard_count: 4, ..create_config(Topology::Embedded) };
        config.limit_memory(budget_mib << 20);
        (config.queue_bytes >> 20, config.room_buffer_bytes >> 20)
    };
    assert_eq!([60, 600, 60_000].map(get_sizes_mib), [(64, 10), (100, 100), (1024, 256)]);
}
