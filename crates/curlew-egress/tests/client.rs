//! The client against scripted servers on loopback.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use curlew_egress::{AddressGuard, EgressClient, EgressConfig, SendDeadline, parse_network};
use curlew_types::http::{AttemptOutcome, OutboundRequest, find_header};
use curlew_types::limits::MAX_HTTP_BODY_BYTES;

const LONG_TIMEOUT: Duration = Duration::from_secs(60);
const SHORT_TIMEOUT: Duration = Duration::from_secs(5);
const SECRET: &str = "s3cr3t-value";

/// Runs `respond` for each connection once it has read a request's head. Returns the port, and those heads.
fn start_server(respond: fn(&mut TcpStream) -> std::io::Result<()>) -> (u16, Receiver<String>) {
    let (listener, (sender, receiver)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || {
        for (mut stream, sender) in listener.incoming().flatten().zip(std::iter::repeat(sender)) {
            std::thread::spawn(move || {
                let lines =
                    BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
                _ = sender.send(Vec::from_iter(lines).join("\n"));
                _ = respond(&mut stream);
            });
        }
    });
    (port, receiver)
}

fn create_config(allowed_networks: &[&str]) -> EgressConfig {
    let guard = AddressGuard::new(allowed_networks.iter().map(|text| parse_network(text).unwrap()).collect());
    EgressConfig { guard, thread_count: 2, max_socket_count: 128, descriptor_limit: usize::MAX }
}

fn start_client(allowed_networks: &[&str]) -> EgressClient {
    EgressClient::start(create_config(allowed_networks)).unwrap()
}

fn start_request(client: &EgressClient, origin: &str, timeout: Duration) -> Receiver<AttemptOutcome> {
    let (url, headers) =
        (format!("{origin}/a b?key={SECRET}#part"), vec![("authorization".into(), SECRET.into())]);
    let (request, (sender, receiver)) =
        (OutboundRequest { method: "POST".into(), url, headers, body: "".into() }, channel());
    client.send_request(request, timeout, move |outcome| _ = sender.send(outcome));
    receiver
}

fn fetch_outcome(port: u16, timeout: Duration) -> AttemptOutcome {
    let client = start_client(&["127.0.0.1"]);
    let outcome = start_request(&client, &format!("http://127.0.0.1:{port}"), timeout).recv().unwrap();
    assert!(!format!("{outcome:?}").contains(SECRET));
    outcome
}

fn wait_for_close(stream: &mut TcpStream) -> std::io::Result<()> {
    std::io::copy(stream, &mut std::io::sink()).map(drop)
}

fn write_largest_response(stream: &mut TcpStream) -> std::io::Result<()> {
    stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    stream.write_all(&vec![b'x'; MAX_HTTP_BODY_BYTES])
}

#[test]
fn loopback_is_refused_by_name_and_in_every_notation() {
    let ((port, heads), client) = (start_server(wait_for_close), start_client(&[]));
    for host in ["127.0.0.1", "localhost", "2130706433", "0x7f.1", "[::ffff:127.0.0.1]"] {
        let outcome = start_request(&client, &format!("http://{host}:{port}"), LONG_TIMEOUT).recv().unwrap();
        assert!(
            matches!(&outcome, AttemptOutcome::Forbidden(reason) if reason.contains("--allow-egress")),
            "{outcome:?}"
        );
    }
    assert!(heads.try_recv().is_err());
}

#[test]
fn a_header_value_is_sent_as_utf8() {
    let (port, heads) = start_server(|stream| stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n"));
    let (url, headers) = (format!("http://127.0.0.1:{port}"), vec![("x-city".into(), "Tromsø".into())]);
    let (request, (sender, receiver)) =
        (OutboundRequest { method: "GET".into(), url, headers, body: "".into() }, channel());
    let client = start_client(&["127.0.0.1"]);
    client.send_request(request, LONG_TIMEOUT, move |outcome| _ = sender.send(outcome));
    let outcome = receiver.recv().unwrap();
    assert!(matches!(outcome, AttemptOutcome::Answered(_)), "{outcome:?}");
    assert!(heads.recv().unwrap().contains("x-city: Tromsø"));
}

#[test]
fn a_redirect_is_returned_and_not_followed() {
    let (port, heads) = start_server(|stream| {
        stream.write_all(b"HTTP/1.1 302 Found\r\nLocation: /b\r\nContent-Length: 2\r\n\r\nhi")
    });
    let AttemptOutcome::Answered(response) = fetch_outcome(port, LONG_TIMEOUT) else { panic!("no response") };
    assert_eq!((response.status, find_header(&response.headers, "location")), (302, Some("/b")));
    assert_eq!(response.body, "hi");
    let [head] = &Vec::from_iter(heads.try_iter())[..] else { panic!("expected one request") };
    assert!(
        head.starts_with(&format!("POST /a%20b?key={SECRET} HTTP/1.1")) && head.contains("content-length: 0"),
        "{head}"
    );
}

#[test]
fn only_a_request_that_had_a_connection_is_unanswered() {
    // A bound socket that does not listen refuses connections, and keeps its port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    assert!(matches!(
        fetch_outcome(socket.local_addr().unwrap().port(), LONG_TIMEOUT),
        AttemptOutcome::NotSent(_)
    ));
    let scripts: [fn(&mut TcpStream) -> _; 4] = [
        |_| Ok(()),
        |stream| stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nshort"),
        |stream| stream.write_all(b"not http\r\n\r\n"),
        wait_for_close,
    ];
    for respond in scripts {
        let outcome = fetch_outcome(start_server(respond).0, Duration::from_secs(2));
        assert!(matches!(outcome, AttemptOutcome::Unanswered(_)), "{outcome:?}");
    }
}

#[test]
fn a_response_without_end_stops_at_the_limit() {
    let (port, _) =
        start_server(|stream| std::iter::repeat(()).try_for_each(|()| write_largest_response(stream)));
    assert!(matches!(fetch_outcome(port, LONG_TIMEOUT), AttemptOutcome::Oversized(_)));
    let (port, _) = start_server(|stream| {
        stream.write_all(b"HTTP/1.1 200 OK\r\nName: ")?;
        std::iter::repeat([b'x'; 4096]).try_for_each(|bytes| stream.write_all(&bytes))
    });
    let outcome = fetch_outcome(port, LONG_TIMEOUT);
    assert!(
        matches!(&outcome, AttemptOutcome::Unanswered(reason) if reason.contains("too large")),
        "{outcome:?}"
    );
}

#[test]
fn an_origin_that_stalls_large_responses_leaves_sockets_and_memory_to_another() {
    let client = start_client(&["127.0.0.1"]);
    let (slow_port, heads) =
        start_server(|stream| write_largest_response(stream).and_then(|()| wait_for_close(stream)));
    let stalled = Vec::from_iter(
        (0..500).map(|_| start_request(&client, &format!("http://127.0.0.1:{slow_port}"), LONG_TIMEOUT)),
    );
    assert_eq!(heads.iter().take(32).count(), 32);
    let origin = format!("http://localhost:{}", start_server(write_largest_response).0);
    let outcome = start_request(&client, &origin, LONG_TIMEOUT).recv().unwrap();
    assert!(
        matches!(outcome, AttemptOutcome::Answered(response) if response.body.len() == MAX_HTTP_BODY_BYTES)
    );
    assert!(heads.try_recv().is_err() && stalled.iter().all(|outcome| outcome.try_recv().is_err()));
}

#[test]
fn a_response_may_have_many_header_fields_or_a_folded_one() {
    let scripts: [fn(&mut TcpStream) -> _; 4] = [
        |stream| write!(stream, "HTTP/1.1 204 No Content\r\n{}\r\n", "name: a b\r\n".repeat(150)),
        |stream| write!(stream, "HTTP/1.1 204 No Content\r\n{}name: a b\r\n\r\n", "a: b\r\n".repeat(3000)),
        |stream| stream.write_all(b"HTTP/1.1 204 No Content\r\nname: a\r\n b\r\n\r\n"),
        |stream| stream.write_all(b"HTTP/1.1 204 No Content\r\nname : a b\r\n\r\n"),
    ];
    for respond in scripts {
        let outcome = fetch_outcome(start_server(respond).0, LONG_TIMEOUT);
        let AttemptOutcome::Answered(response) = outcome else { panic!("{outcome:?}") };
        assert_eq!(find_header(&response.headers, "name"), Some("a b"));
    }
}

#[test]
fn a_response_keeps_only_the_memory_of_its_own_size() {
    let scripts: [fn(&mut TcpStream) -> _; 2] = [
        |stream| write!(stream, "HTTP/1.1 200 OK\r\n\r\n{}", "x".repeat(20_000)),
        |stream| {
            stream.write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 20000\r\n\r\n")?;
            stream.write_all(&[b'x'; 20_000])
        },
    ];
    for respond in scripts {
        let (client, origin) =
            (start_client(&["127.0.0.1"]), format!("http://127.0.0.1:{}", start_server(respond).0));
        let outcomes = [(); 40]
            .map(|()| start_request(&client, &origin, LONG_TIMEOUT).recv_timeout(LONG_TIMEOUT).unwrap());
        assert!(outcomes.iter().all(|outcome| outcome.count_response_bytes() >= 20_000));
    }
}

#[test]
fn an_answered_request_does_not_time_out_behind_other_large_responses() {
    let (port, heads) = start_server(write_largest_response);
    let (client, origin) = (start_client(&["127.0.0.1"]), format!("http://127.0.0.1:{port}"));
    // Each response keeps its permit until it is dropped.
    let responses = [(); 16].map(|()| start_request(&client, &origin, LONG_TIMEOUT).recv().unwrap());
    assert!(responses.iter().all(|outcome| matches!(outcome, AttemptOutcome::Answered(_))));
    let outcomes = start_request(&client, &origin, SHORT_TIMEOUT);
    assert_eq!(heads.iter().take(17).count(), 17);
    assert!(outcomes.recv_timeout(SHORT_TIMEOUT + Duration::from_secs(1)).is_err());
    drop(responses);
    assert!(matches!(outcomes.recv().unwrap(), AttemptOutcome::Answered(_)));
}

#[test]
fn a_request_does_not_time_out_while_it_waits_for_a_socket() {
    let client =
        EgressClient::start(EgressConfig { max_socket_count: 1, ..create_config(&["127.0.0.1"]) }).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let _slow_outcomes =
        start_request(&client, &format!("http://{}", listener.local_addr().unwrap()), LONG_TIMEOUT);
    let slow_stream = listener.accept().unwrap();
    let (port, _) = start_server(|stream| stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n"));
    let outcomes = start_request(&client, &format!("http://127.0.0.1:{port}"), SHORT_TIMEOUT);
    assert!(outcomes.recv_timeout(SHORT_TIMEOUT + Duration::from_secs(1)).is_err());
    drop(slow_stream);
    assert!(matches!(outcomes.recv().unwrap(), AttemptOutcome::Answered(_)));
}

#[test]
fn the_timeout_covers_the_whole_of_a_slow_body() {
    let (port, _) = start_server(|stream| {
        stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        loop {
            stream.write_all(b"x")?;
            std::thread::sleep(Duration::from_micros(200));
        }
    });
    let outcome = fetch_outcome(port, SHORT_TIMEOUT);
    assert!(
        matches!(&outcome, AttemptOutcome::Unanswered(reason) if reason.contains("timed out")),
        "{outcome:?}"
    );
}

#[test]
fn an_attempt_without_a_connection_at_the_deadline_sends_nothing() {
    let ((port, heads), deadline) = (start_server(write_largest_response), SendDeadline::default());
    let client = EgressClient::start_with_deadline(create_config(&["127.0.0.1"]), deadline.clone()).unwrap();
    let fetch_outcome =
        || start_request(&client, &format!("http://127.0.0.1:{port}"), LONG_TIMEOUT).recv().unwrap();
    deadline.set_time(Instant::now() - Duration::from_millis(1));
    assert_eq!(fetch_outcome(), AttemptOutcome::Abandoned);
    deadline.set_time(Instant::now() + LONG_TIMEOUT);
    assert!(matches!(fetch_outcome(), AttemptOutcome::Answered(_)));
    assert_eq!(heads.try_iter().count(), 1);
}

#[test]
fn a_cancellation_reports_which_requests_may_have_arrived_and_closes_their_connections() {
    let (listener, client) = (TcpListener::bind("127.0.0.1:0").unwrap(), start_client(&["127.0.0.1"]));
    // The listener answers no TLS handshake.
    let [(sent, mut stream), (unsent, _stream)] = ["http", "https"].map(|scheme| {
        let outcome =
            start_request(&client, &format!("{scheme}://{}", listener.local_addr().unwrap()), LONG_TIMEOUT);
        let (stream, _) = listener.accept().unwrap();
        stream.peek(&mut [0]).unwrap();
        (outcome, stream)
    });
    client.cancel_attempts();
    assert!(matches!(sent.try_recv(), Ok(AttemptOutcome::Unanswered(_))));
    assert_eq!(unsent.try_recv(), Ok(AttemptOutcome::Abandoned));
    _ = wait_for_close(&mut stream);
}

/// Returns the bytes that an origin reads after an attempt with the largest body has ended, and the client has closed the
/// connection. The origin has sent `response` before that.
fn count_bytes_after_attempt(response: &[u8], is_complete: bool) -> usize {
    let (listener, client) = (TcpListener::bind("127.0.0.1:0").unwrap(), start_client(&["127.0.0.1"]));
    let (url, body) = (format!("http://{}", listener.local_addr().unwrap()), vec![0; MAX_HTTP_BODY_BYTES]);
    let (request, (sender, outcomes)) =
        (OutboundRequest { method: "POST".into(), url, headers: Vec::new(), body: body.into() }, channel());
    let timeout = if is_complete { LONG_TIMEOUT } else { SHORT_TIMEOUT };
    client.send_request(request, timeout, move |outcome| _ = sender.send(outcome));
    let (mut stream, _) = listener.accept().unwrap();
    stream.peek(&mut [0]).unwrap();
    stream.write_all(response).unwrap();
    assert_eq!(matches!(outcomes.recv().unwrap(), AttemptOutcome::Answered(_)), is_complete);
    // The origin cannot observe the close without reading. An idle connection closes within 8 s.
    std::thread::sleep(2 * SHORT_TIMEOUT);
    let mut bytes = Vec::new();
    _ = stream.read_to_end(&mut bytes);
    bytes.len()
}

#[test]
fn an_origin_gets_the_rest_of_a_body_only_if_it_has_answered() {
    let cases: [(&[u8], bool); 8] = [
        (b"HTTP/1.1 202 Accepted\r\ncontent-length: 0\r\nconnection: close\r\n\r\n", true),
        (b"HTTP/1.1 202 Accepted\r\ncontent-length: 0\r\n\r\n", true),
        (b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 202 Accepted\r\ncontent-length: 0\r\n\r\n", true),
        (b"", false),
        (b"HTTP/1.1 100 Continue\r\n\r\n", false),
        (b"HTTP/1.1 103 Early Hints\r\nlink: </a>\r\n\r\nHTTP/1.1 2", false),
        (b"HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\nshort", false),
        (b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\nx\r\n", false),
    ];
    let threads = cases.map(|(response, is_complete)| {
        std::thread::spawn(move || count_bytes_after_attempt(response, is_complete))
    });
    assert_eq!(
        threads.map(|thread| thread.join().unwrap() > MAX_HTTP_BODY_BYTES),
        cases.map(|(_, is_complete)| is_complete)
    );
}

/// Starts an attempt whose body exceeds the client's send buffer, and returns the origin's end after `response`.
fn start_stalled_upload(
    client: &EgressClient,
    response: &[u8],
    timeout: Duration,
) -> (TcpStream, Receiver<AttemptOutcome>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // A send buffer grows with the size and the number of the acknowledged segments.
    let socket = socket2::SockRef::from(&listener);
    socket.set_tcp_mss(536).and_then(|()| socket.set_recv_buffer_size(4096)).unwrap();
    let (url, body) = (format!("http://{}", listener.local_addr().unwrap()), vec![0; MAX_HTTP_BODY_BYTES]);
    let (request, (sender, outcomes)) =
        (OutboundRequest { method: "POST".into(), url, headers: Vec::new(), body: body.into() }, channel());
    client.send_request(request, timeout, move |outcome| _ = sender.send(outcome));
    let (mut stream, _) = listener.accept().unwrap();
    stream.peek(&mut [0]).unwrap();
    stream.write_all(response).unwrap();
    (stream, outcomes)
}

/// Reads nothing, so that the client can send no more. Returns whether it resets the connection within the timeout.
fn wait_for_reset(stream: &TcpStream) -> bool {
    let deadline = Instant::now() + LONG_TIMEOUT / 3;
    while stream.take_error().unwrap().is_none() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    true
}

const PARTIAL_RESPONSES: [&[u8]; 3] =
    [b"", b"HTTP/1.1 100 Continue\r\n\r\n", b"HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\nshort"];

#[test]
fn a_timeout_resets_a_connection_whose_request_exceeds_the_send_buffer() {
    let client = start_client(&["127.0.0.1"]);
    for (stream, outcomes) in
        PARTIAL_RESPONSES.map(|response| start_stalled_upload(&client, response, SHORT_TIMEOUT))
    {
        assert!(matches!(outcomes.recv().unwrap(), AttemptOutcome::Unanswered(_)));
        assert!(wait_for_reset(&stream));
    }
}

#[test]
fn a_crash_resets_a_connection_with_a_partial_response() {
    let client = start_client(&["127.0.0.1"]);
    let uploads = PARTIAL_RESPONSES.map(|response| start_stalled_upload(&client, response, LONG_TIMEOUT));
    // The origin cannot observe that the client has read the response. A close before that resets too.
    std::thread::sleep(Duration::from_secs(1));
    // As in a crash, the sockets close and no attempt ends.
    drop(client);
    assert!(uploads.iter().all(|(stream, _)| wait_for_reset(stream)));
}
