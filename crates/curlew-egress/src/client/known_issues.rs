//! The correct handling of HTTP/2 origins, where a known issue prevents it. The origins speak it without TLS.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};

use super::*;
use crate::parse_network;

const LONG_TIMEOUT: Duration = Duration::from_secs(60);
const HEADERS_FRAME: u8 = 1;
const SETTINGS_FRAME: u8 = 4;
const GOAWAY_FRAME: u8 = 7;

fn write_frame(
    mut socket: &TcpStream,
    kind: u8,
    flags: u8,
    stream_id: u32,
    payload: &[u8],
) -> io::Result<()> {
    socket.write_all(
        &[&[0, 0, payload.len() as u8, kind, flags][..], &stream_id.to_be_bytes(), payload].concat(),
    )
}

/// Ends the stream `stream_id` with `:status: 200`, which is entry 8 of HPACK's static table.
fn write_response(socket: &TcpStream, stream_id: u32) -> io::Result<()> {
    write_frame(socket, HEADERS_FRAME, 0b101, stream_id, &[0x88])
}

/// Serves one connection with `SETTINGS_MAX_CONCURRENT_STREAMS` of 1, and passes each stream's id to `handle_request`.
fn serve_connection(
    mut socket: &TcpStream,
    mut handle_request: impl FnMut(u32) -> io::Result<()>,
) -> io::Result<()> {
    socket.read_exact(&mut [0; 24])?;
    write_frame(socket, SETTINGS_FRAME, 0, 0, &[0, 3, 0, 0, 0, 1])?;
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head)?;
        socket.read_exact(&mut vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize])?;
        match (head[3], head[4]) {
            (SETTINGS_FRAME, 0) => write_frame(socket, SETTINGS_FRAME, 1, 0, &[])?,
            (HEADERS_FRAME, _) => handle_request(u32::from_be_bytes(*head.last_chunk().unwrap()))?,
            _ => {}
        }
    }
}

/// Starts an origin that answers every request but the one at `request_index` of its first connection. Returns its URL,
/// and the receiver of that request's socket and stream id.
fn start_origin(request_index: u32) -> (String, Receiver<(TcpStream, u32)>) {
    let (listener, (sender, receiver)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (connection_index, socket) in listener.incoming().flatten().enumerate() {
            let sender = sender.clone();
            std::thread::spawn(move || {
                serve_connection(&socket, |stream_id| {
                    if (connection_index, stream_id / 2) == (0, request_index) {
                        sender.send((socket.try_clone()?, stream_id)).map_err(io::Error::other)
                    } else {
                        write_response(&socket, stream_id)
                    }
                })
            });
        }
    });
    (url, receiver)
}

fn start_http2_client() -> EgressClient {
    let guard = AddressGuard::new(vec![parse_network("127.0.0.1").unwrap()]);
    let config = EgressConfig { guard, thread_count: 1, max_socket_count: 128, descriptor_limit: usize::MAX };
    let mut client = EgressClient::start(config).unwrap();
    let sender = Arc::get_mut(&mut client.sender).unwrap();
    #[allow(deprecated, reason = "the client uses the same provider")]
    let tls_config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(RootCertStore::empty())
        .with_no_client_auth();
    let connector = TcpConnector::new(GuardedResolver::new(Arc::clone(&sender.guard)), usize::MAX);
    sender.client =
        Client::builder(TokioExecutor::new()).http2_only(true).build((connector, tls_config).into());
    client
}

fn start_request(client: &EgressClient, url: &str, timeout: Duration) -> Receiver<AttemptOutcome> {
    let (sender, receiver) = channel();
    let request =
        OutboundRequest { method: "POST".into(), url: url.into(), headers: Vec::new(), body: "".into() };
    client.send_request(request, timeout, move |outcome| _ = sender.send(outcome));
    receiver
}

#[test]
#[should_panic(expected = "known issue: a request that GOAWAY excludes counts as unanswered")]
fn a_request_that_goaway_excludes_is_sent_again() {
    let ((url, held_requests), client) = (start_origin(1), start_http2_client());
    assert!(matches!(
        start_request(&client, &url, LONG_TIMEOUT).recv().unwrap(),
        AttemptOutcome::Answered(_)
    ));
    let outcomes = start_request(&client, &url, LONG_TIMEOUT);
    let (socket, _) = held_requests.recv_timeout(LONG_TIMEOUT).unwrap();
    // The last processed stream is 1, and the code is NO_ERROR.
    write_frame(&socket, GOAWAY_FRAME, 0, 0, &[0, 0, 0, 1, 0, 0, 0, 0]).unwrap();
    let outcome = outcomes.recv().unwrap();
    assert!(
        matches!(outcome, AttemptOutcome::Answered(_)),
        "known issue: a request that GOAWAY excludes counts as unanswered: {outcome:?}"
    );
}

#[test]
#[should_panic(expected = "known issue: the wait for a stream counts against the timeout")]
fn a_request_does_not_time_out_behind_the_stream_limit() {
    let ((url, held_requests), client) = (start_origin(1), start_http2_client());
    // The origin's settings precede this response.
    assert!(matches!(
        start_request(&client, &url, LONG_TIMEOUT).recv().unwrap(),
        AttemptOutcome::Answered(_)
    ));
    let _slow_outcomes = start_request(&client, &url, LONG_TIMEOUT);
    let (socket, stream_id) = held_requests.recv_timeout(LONG_TIMEOUT).unwrap();
    let outcomes = start_request(&client, &url, Duration::from_secs(1));
    let outcome = outcomes.recv_timeout(LONG_TIMEOUT / 4).unwrap_or_else(|_| {
        write_response(&socket, stream_id).unwrap();
        outcomes.recv().unwrap()
    });
    assert!(
        matches!(outcome, AttemptOutcome::Answered(_)),
        "known issue: the wait for a stream counts against the timeout: {outcome:?}"
    );
}
