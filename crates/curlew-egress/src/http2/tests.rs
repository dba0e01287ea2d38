//! The client against HTTP/2 origins on loopback, with TLS.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use curlew_types::http::{AttemptOutcome, OutboundRequest};
use curlew_types::limits::MAX_HTTP_BODY_BYTES;
use h2::Reason;
use rustls::pki_types::PrivateKeyDer;
use rustls::{RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio_rustls::TlsAcceptor;

use super::*;
use crate::{AddressGuard, EgressClient, EgressConfig, SendDeadline, parse_network};

type Socket = tokio_rustls::server::TlsStream<TcpStream>;

const LONG_TIMEOUT: Duration = Duration::from_secs(60);
const HEADERS_FRAME: u8 = 1;
const RST_STREAM_FRAME: u8 = 3;
const SETTINGS_FRAME: u8 = 4;
const GOAWAY_FRAME: u8 = 7;
const WINDOW_UPDATE_FRAME: u8 = 8;

/// A client, and an origin that it trusts.
struct Fixture {
    client: Option<EgressClient>,
    url: String,
    attempt_timeout: Duration,
    connection_count: Arc<AtomicUsize>,
}

impl Drop for Fixture {
    fn drop(&mut self) {
        // A runtime cannot be dropped on another's thread.
        let client = self.client.take();
        std::thread::spawn(move || drop(client));
    }
}

impl Fixture {
    async fn start<F: Future<Output: Send> + Send>(
        serve: impl Fn(Socket) -> F + Clone + Send + 'static,
    ) -> Self {
        Self::start_with_protocol(b"h2", Duration::ZERO, serve).await
    }

    async fn start_with_protocol<F: Future<Output: Send> + Send>(
        protocol: &[u8],
        handshake_delay: Duration,
        serve: impl Fn(Socket) -> F + Clone + Send + 'static,
    ) -> Self {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
        #[allow(deprecated, reason = "it finds ring, the only provider that is built")]
        let builder = ServerConfig::builder().with_no_client_auth();
        let mut tls_config = builder.with_single_cert(vec![identity.cert.der().clone()], key).unwrap();
        tls_config.alpn_protocols = vec![protocol.to_vec()];
        let (acceptor, listener) =
            (TlsAcceptor::from(Arc::new(tls_config)), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (url, connection_count) = (format!("https://{}", listener.local_addr().unwrap()), Arc::default());
        let counter: Arc<AtomicUsize> = Arc::clone(&connection_count);
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                counter.fetch_add(1, Ordering::Relaxed);
                let (handshake, serve) = (acceptor.accept(socket), serve.clone());
                tokio::spawn(async move {
                    sleep(handshake_delay).await;
                    if let Ok(socket) = handshake.await {
                        serve(socket).await;
                    }
                });
            }
        });
        let mut roots = RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let guard = AddressGuard::new(vec![parse_network("127.0.0.1").unwrap()]);
        let config =
            EgressConfig { guard, thread_count: 1, max_socket_count: 512, descriptor_limit: usize::MAX };
        let client = EgressClient::start_with_roots(config, SendDeadline::default(), roots).ok();
        Self { client, url, attempt_timeout: LONG_TIMEOUT, connection_count }
    }

    fn start_request(&self, method: &str, body: Bytes) -> impl Future<Output = AttemptOutcome> + use<> {
        let ((sender, receiver), headers) =
            (oneshot::channel(), vec![("proxy-connection".into(), "close".into())]);
        let request = OutboundRequest { method: method.into(), url: self.url.clone(), headers, body };
        self.client
            .as_ref()
            .unwrap()
            .send_request(request, self.attempt_timeout, |outcome| _ = sender.send(outcome));
        async { receiver.await.unwrap() }
    }

    fn start_empty_request(&self) -> impl Future<Output = AttemptOutcome> + use<> {
        self.start_request("POST", Bytes::new())
    }
}

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags][..], &stream_id.to_be_bytes(), payload].concat()
}

/// Ends the stream `stream_id` with `:status: 200`, which is entry 8 of HPACK's static table.
fn encode_response(stream_id: u32) -> Vec<u8> {
    encode_frame(HEADERS_FRAME, 0b101, stream_id, &[0x88])
}

fn encode_goaway(last_stream_id: u32, reason: Reason) -> Vec<u8> {
    encode_frame(GOAWAY_FRAME, 0, 0, &[last_stream_id, reason.into()].map(u32::to_be_bytes).concat())
}

fn encode_reset(stream_id: u32, reason: Reason) -> Vec<u8> {
    encode_frame(RST_STREAM_FRAME, 0, stream_id, &u32::from(reason).to_be_bytes())
}

/// Starts an origin that allows `max_stream_count` streams on a connection, and answers a request with the frames that
/// `respond` returns for its stream id. After a GOAWAY it closes the connection. Returns each request's stream id too.
async fn start_scripted_origin(
    max_stream_count: u8,
    respond: fn(u32) -> Vec<u8>,
) -> (Fixture, mpsc::UnboundedReceiver<u32>) {
    let (sender, stream_ids) = mpsc::unbounded_channel();
    let serve = move |mut socket: Socket| {
        let sender = sender.clone();
        async move {
            socket.read_exact(&mut [0; 24]).await?;
            socket.write_all(&encode_frame(SETTINGS_FRAME, 0, 0, &[0, 3, 0, 0, 0, max_stream_count])).await?;
            let mut head = [0; 9];
            while socket.read_exact(&mut head).await.is_ok() {
                socket
                    .read_exact(&mut vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize])
                    .await?;
                let stream_id = u32::from_be_bytes(*head.last_chunk().unwrap());
                if (head[3], head[4]) == (SETTINGS_FRAME, 0) {
                    socket.write_all(&encode_frame(SETTINGS_FRAME, 1, 0, &[])).await?;
                } else if head[3] == HEADERS_FRAME {
                    _ = sender.send(stream_id);
                    let frames = respond(stream_id);
                    socket.write_all(&frames).await?;
                    if frames.get(3) == Some(&GOAWAY_FRAME) {
                        socket.shutdown().await?;
                    }
                }
            }
            io::Result::Ok(())
        }
    };
    (Fixture::start(serve).await, stream_ids)
}

#[tokio::test]
async fn a_request_that_goaway_excludes_is_sent_again() {
    let scripts: [fn(u32) -> _; 2] = [
        |id| if id == 1 { encode_response(id) } else { encode_goaway(1, Reason::NO_ERROR) },
        |id| if id == 1 { encode_response(id) } else { encode_goaway(1, Reason::ENHANCE_YOUR_CALM) },
    ];
    for respond in scripts {
        let (fixture, _) = start_scripted_origin(100, respond).await;
        for _ in 0..5 {
            let outcome = fixture.start_empty_request().await;
            assert!(matches!(outcome, AttemptOutcome::Answered(_)), "{outcome:?}");
        }
    }
}

#[tokio::test]
async fn a_request_that_the_origin_may_have_processed_is_not_sent_again() {
    let scripts: [fn(u32) -> _; 5] = [
        |id| encode_goaway(id, Reason::NO_ERROR),
        |id| encode_goaway(id, Reason::REFUSED_STREAM),
        |id| encode_reset(id, Reason::REFUSED_STREAM),
        |id| encode_reset(id, Reason::INTERNAL_ERROR),
        |id| encode_reset(id, Reason::NO_ERROR),
    ];
    for respond in scripts {
        let (fixture, stream_ids) = start_scripted_origin(100, respond).await;
        let outcome = fixture.start_empty_request().await;
        assert!(matches!(outcome, AttemptOutcome::Unanswered(_)), "{outcome:?}");
        assert_eq!(stream_ids.len(), 1);
    }
}

#[tokio::test]
async fn a_request_that_the_origin_always_refuses_counts_as_not_sent() {
    let scripts: [fn(u32) -> _; 2] =
        [|_| encode_goaway(0, Reason::NO_ERROR), |_| encode_goaway(0, Reason::ENHANCE_YOUR_CALM)];
    for respond in scripts {
        let (fixture, stream_ids) = start_scripted_origin(100, respond).await;
        let outcome = fixture.start_empty_request().await;
        assert!(matches!(outcome, AttemptOutcome::NotSent(_)), "{outcome:?}");
        assert_eq!(stream_ids.len(), 4);
    }
}

#[tokio::test]
async fn a_request_does_not_time_out_behind_the_stream_limit() {
    // No stream ends, so a request that waited for one would never arrive.
    for max_stream_count in [1, 3] {
        let (fixture, mut stream_ids) = start_scripted_origin(max_stream_count, |_| Vec::new()).await;
        for request_count in [1, 1, 1, 1, 20] {
            let _outcomes = Vec::from_iter((0..request_count).map(|_| fixture.start_empty_request()));
            for _ in 0..request_count {
                timeout(LONG_TIMEOUT / 2, stream_ids.recv()).await.expect("the request waits for a stream");
            }
        }
    }
}

#[tokio::test]
async fn a_slow_handshake_leaves_the_origin_its_whole_timeout() {
    const DELAY: Duration = Duration::from_secs(5);
    let fetch_outcome = async |protocol: &'static [u8]| {
        let serve = move |mut socket: Socket| async move {
            sleep(DELAY).await;
            if protocol == b"h2" {
                return serve_echo(socket).await;
            }
            socket.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.ok()?;
            socket.read_to_end(&mut Vec::new()).await.ok().map(drop)
        };
        let mut fixture = Fixture::start_with_protocol(protocol, DELAY, serve).await;
        fixture.attempt_timeout = 2 * DELAY;
        let outcome = fixture.start_empty_request().await;
        assert!(matches!(outcome, AttemptOutcome::Answered(_)), "{outcome:?}");
    };
    tokio::join!(fetch_outcome(b"h2"), fetch_outcome(b"http/1.1"));
}

/// Answers each request with its body and `content-length`, or a HEAD request with a length past the limit.
async fn serve_echo(socket: Socket) -> Option<()> {
    let mut connection = h2::server::handshake(socket).await.ok()?;
    loop {
        let (request, mut responder) = connection.accept().await?.ok()?;
        tokio::spawn(async move {
            let (head, mut stream) = request.into_parts();
            let mut body = Vec::new();
            while let Some(data) = stream.data().await {
                body.extend_from_slice(data.as_ref().unwrap());
                stream.flow_control().release_capacity(data.unwrap().len()).unwrap();
            }
            let is_head = head.method == Method::HEAD;
            let length =
                if is_head { (2 * MAX_HTTP_BODY_BYTES).into() } else { head.headers[CONTENT_LENGTH].clone() };
            let response = Response::builder().header(CONTENT_LENGTH, length).body(()).unwrap();
            _ = responder.send_response(response, is_head).unwrap().send_data(body.into(), true);
        });
    }
}

#[tokio::test]
async fn bodies_of_every_allowed_size_pass_in_both_directions() {
    let fixture = Fixture::start(serve_echo).await;
    let sizes = [0, 1, 20_000, MAX_HTTP_BODY_BYTES];
    for (method, size_bytes) in sizes.map(|size_bytes| ("POST", size_bytes)).into_iter().chain([("HEAD", 0)])
    {
        let body = Bytes::from_iter((0..size_bytes).map(|index| index as u8));
        let outcome = fixture.start_request(method, body.clone()).await;
        assert!(
            matches!(outcome, AttemptOutcome::Answered(response) if response.body == body),
            "{size_bytes}"
        );
    }
    let outcome = fixture.start_request("POST", vec![0; MAX_HTTP_BODY_BYTES + 1].into()).await;
    assert!(matches!(outcome, AttemptOutcome::Oversized(_)), "{outcome:?}");
}

#[tokio::test]
async fn requests_share_a_connection_until_it_is_idle() {
    let (sender, mut closures) = mpsc::unbounded_channel();
    let fixture = Fixture::start(move |socket| {
        let sender = sender.clone();
        async move { sender.send(serve_echo(socket).await) }
    })
    .await;
    for _ in 0..20 {
        assert!(matches!(fixture.start_empty_request().await, AttemptOutcome::Answered(_)));
    }
    // A stall of the machine can expire a connection.
    assert!(fixture.connection_count.load(Ordering::Relaxed) < 10);
    timeout(LONG_TIMEOUT, closures.recv()).await.expect("the idle connection stays open");
    assert!(matches!(fixture.start_empty_request().await, AttemptOutcome::Answered(_)));
}

#[tokio::test]
async fn an_origin_that_answers_early_gets_the_whole_body() {
    let (sender, mut sizes) = mpsc::unbounded_channel();
    let serve = move |socket: Socket| {
        let sender = sender.clone();
        async move {
            let mut connection = h2::server::handshake(socket).await.unwrap();
            let (request, mut responder) = connection.accept().await.unwrap().unwrap();
            responder.send_response(Response::new(()), true).unwrap();
            tokio::spawn(async move { connection.accept().await.map(drop) });
            sleep(3 * IDLE_CONNECTION_TIMEOUT).await;
            let (mut stream, mut size_bytes) = (request.into_body(), 0);
            while let Some(Ok(data)) = stream.data().await {
                size_bytes += data.len();
                _ = stream.flow_control().release_capacity(data.len());
            }
            sender.send(size_bytes)
        }
    };
    let fixture = Fixture::start(serve).await;
    let outcome = fixture.start_request("POST", vec![0; MAX_HTTP_BODY_BYTES].into()).await;
    assert!(matches!(outcome, AttemptOutcome::Answered(_)), "{outcome:?}");
    assert_eq!(timeout(LONG_TIMEOUT, sizes.recv()).await, Ok(Some(MAX_HTTP_BODY_BYTES)));
}

#[tokio::test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "known issue: an HTTP/2 request is completed after its timeout")]
async fn no_request_is_completed_after_its_timeout() {
    // It exceeds the origin's receive buffer, and fits the client's send buffer.
    const SIZE_BYTES: u32 = 300_000;
    let (sender, mut sockets) = mpsc::unbounded_channel();
    let serve = move |mut socket: Socket| {
        let (sender, window) = (sender.clone(), (2 * SIZE_BYTES).to_be_bytes());
        async move {
            let settings = encode_frame(SETTINGS_FRAME, 0, 0, &[&[0, 4][..], &window].concat());
            let frames = [settings, encode_frame(WINDOW_UPDATE_FRAME, 0, 0, &window)].concat();
            socket.write_all(&frames).await.unwrap();
            sender.send(socket)
        }
    };
    let mut fixture = Fixture::start(serve).await;
    fixture.attempt_timeout = Duration::from_secs(8);
    let outcome = fixture.start_request("POST", vec![0; SIZE_BYTES as usize].into()).await;
    assert!(matches!(outcome, AttemptOutcome::Unanswered(_)), "{outcome:?}");
    let mut socket = sockets.recv().await.unwrap();
    assert!(
        socket.read_exact(&mut vec![0; SIZE_BYTES as usize]).await.is_err(),
        "known issue: an HTTP/2 request is completed after its timeout"
    );
}
