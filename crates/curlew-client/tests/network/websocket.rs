//! `Client` against a scripted WebSocket server.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_client::{Client, ClientOptions, ConnectionState, Endpoints, SubscriptionItem, TokenSource};
use curlew_protocol::Encoding;
use curlew_protocol::event_run::EventItem;
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_types::{Cursor, Epoch, Payload, Seq, SystemCode};
use futures_util::{SinkExt, StreamExt};
use rustls::pki_types::PrivateKeyDer;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

use crate::bind_listener;

const SEQ: Seq = Seq(1);
const CURSOR: Cursor = Cursor::end_of(Epoch(1), SEQ);

struct Peer<S>(WebSocketStream<S>);

impl<S: AsyncRead + AsyncWrite + Unpin> Peer<S> {
    async fn welcome_client(stream: S) -> Self {
        let mut peer = Self(tokio_tungstenite::accept_async(stream).await.unwrap());
        assert!(matches!(peer.receive_frame().await, Some(ClientFrame::Hello { .. })));
        let (name, epoch) = ("n1".into(), CURSOR.epoch);
        peer.send_frame(ServerFrame::Welcome {
            branch: None,
            name,
            epoch,
            subject: None,
            time_ms: 1,
            heartbeat_ms: 600_000,
            token_expires_ms: None,
        })
        .await;
        peer
    }

    async fn receive_frame(&mut self) -> Option<ClientFrame> {
        Some(Encoding::MessagePack.decode(&self.0.next().await?.ok()?.into_data()).unwrap())
    }

    async fn send_frame(&mut self, frame: ServerFrame) {
        let mut bytes = Vec::new();
        Encoding::MessagePack.encode(&frame, &mut bytes).unwrap();
        self.0.send(Message::binary(bytes)).await.unwrap();
    }

    async fn echo_mutation(&mut self) {
        let Some(ClientFrame::Mutate { id, args, .. }) = self.receive_frame().await else {
            panic!("no mutation")
        };
        self.send_frame(ServerFrame::Reply {
            id,
            result: Some(args),
            error: None,
            seq: Some(SEQ),
            cursor: Some(CURSOR),
        })
        .await;
    }
}

async fn accept_stream(listener: &TcpListener) -> TcpStream {
    listener.accept().await.unwrap().0
}

async fn start_client(options: ClientOptions) -> (Client, TcpListener) {
    let (listener, url) = bind_listener("ws").await;
    (Client::new(Endpoints::parse([url]).unwrap(), options), listener)
}

#[tokio::test]
async fn large_mutation_survives_a_lost_connection_and_a_dropped_client() {
    let (client, listener) = start_client(ClientOptions::default()).await;
    let args = Payload::from_value(&"x".repeat(3 << 20)).unwrap();
    let reply = client.mutate("echo", args.clone());
    drop(client);
    drop(Peer::welcome_client(accept_stream(&listener).await).await);
    let mut peer = Peer::welcome_client(accept_stream(&listener).await).await;
    peer.echo_mutation().await;
    assert!(reply.await.result == Ok(args));
    let frame = peer.receive_frame().await;
    assert!(
        matches!(frame, Some(ClientFrame::Mutate { id: 2, lowest: 2, name, .. }) if &*name == "$acknowledge")
    );
    assert_eq!(peer.receive_frame().await, None);
}

#[tokio::test]
async fn a_proxys_ping_is_answered() {
    let (_client, listener) = start_client(ClientOptions::default()).await;
    let mut peer = Peer::welcome_client(accept_stream(&listener).await).await;
    peer.0.send(Message::Ping("probe".into())).await.unwrap();
    assert_eq!(peer.0.next().await.unwrap().unwrap(), Message::Pong("probe".into()));
}

#[tokio::test]
async fn unread_subscription_ends_with_overloaded_and_blocks_no_reply() {
    let (client, listener) =
        start_client(ClientOptions { max_buffered_items: 2, ..Default::default() }).await;
    let (subscription, reply) = (client.join(vec!["a".into()], None), client.mutate("echo", Payload::NULL));
    let mut peer = Peer::welcome_client(accept_stream(&listener).await).await;
    let Some(ClientFrame::Join { id, rooms, .. }) = peer.receive_frame().await else { panic!("no join") };
    peer.send_frame(ServerFrame::Joined { id, result: None, field_types: None, seq: SEQ, cursor: CURSOR })
        .await;
    for index in 0..3 {
        let items = vec![EventItem(SEQ.next(), index, "changed".into(), Payload::NULL)];
        peer.send_frame(ServerFrame::Events { room: "a".into(), items, partial: false }).await;
    }
    peer.echo_mutation().await;
    assert_eq!(reply.await.result, Ok(Payload::NULL));
    assert_eq!(peer.receive_frame().await, Some(ClientFrame::Leave { rooms }));

    let mut subscription = subscription.await.unwrap();
    for _ in 0..2 {
        assert!(matches!(subscription.next_item().await, Some(SubscriptionItem::Event(_))));
    }
    let Some(SubscriptionItem::Removed { error, .. }) = subscription.next_item().await else {
        panic!("no removal")
    };
    assert_eq!(error.system_code(), Some(SystemCode::Overloaded));
    assert_eq!(subscription.next_item().await, None);
}

const BACKLOG_RECORD_COUNT: u64 = 40;
const EVENTS_PER_RECORD: u32 = 300;

fn list_backlog_positions() -> impl Iterator<Item = (Seq, u32)> {
    (3..3 + BACKLOG_RECORD_COUNT).flat_map(|seq| (0..EVENTS_PER_RECORD).map(move |index| (Seq(seq), index)))
}

/// Sends a backlog of 12,000 events to a reader that blocks its thread for `time_per_event`.
/// Returns whether it got every event. With `has_unread_subscription`, another subscription overflows first.
async fn read_backlog(
    max_buffered_items: usize,
    time_per_event: Duration,
    has_unread_subscription: bool,
) -> bool {
    let (client, listener) = start_client(ClientOptions { max_buffered_items, ..Default::default() }).await;
    let subscription = client.join(vec!["a".into()], None);
    let _unread_subscription = client.join(vec!["b".into()], None);
    let mut peer = Peer::welcome_client(accept_stream(&listener).await).await;
    for _ in 0..2 {
        let Some(ClientFrame::Join { id, .. }) = peer.receive_frame().await else { panic!("no join") };
        peer.send_frame(ServerFrame::Joined {
            id,
            result: None,
            field_types: None,
            seq: SEQ,
            cursor: CURSOR,
        })
        .await;
    }
    let mut subscription = subscription.await.unwrap();
    let reader = tokio::spawn(async move {
        for (seq, index) in list_backlog_positions() {
            let Some(SubscriptionItem::Event(event)) = subscription.next_item().await else { return false };
            assert_eq!(
                (event.cursor.position.seq, event.is_record_end),
                (seq, index == EVENTS_PER_RECORD - 1)
            );
            std::thread::sleep(time_per_event);
        }
        true
    });
    if has_unread_subscription {
        let items =
            (0..2_000).map(|index| EventItem(Seq(2), index, "changed".into(), Payload::NULL)).collect();
        peer.send_frame(ServerFrame::Events { room: "b".into(), items, partial: false }).await;
    }
    let items = list_backlog_positions()
        .map(|(seq, index)| EventItem(seq, index, "changed".into(), Payload::NULL))
        .collect();
    peer.send_frame(ServerFrame::Events { room: "a".into(), items, partial: false }).await;
    reader.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn reader_that_keeps_reading_gets_a_backlog_larger_than_its_queue() {
    // The queue fills many times. Those waits take no time on the paused clock, so no stall of this thread matters.
    // A running blocking task keeps tokio from advancing the clock while the sockets are idle.
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
    assert!(read_backlog(1_000, Duration::ZERO, false).await, "the subscription ended");
}

#[tokio::test]
#[should_panic(expected = "known issue: the fast reader was removed")]
async fn fast_reader_gets_its_backlog_beside_an_unread_subscription() {
    // A stall of this thread can renew the client's budget, so one run is not enough.
    for _ in 0..5 {
        assert!(read_backlog(1_000, Duration::ZERO, true).await, "known issue: the fast reader was removed");
    }
}

#[tokio::test]
async fn slow_reader_is_removed_and_does_not_throttle_the_connection() {
    assert!(!read_backlog(1_000, Duration::from_millis(1), false).await, "the client waited for the reader");
}

#[tokio::test]
async fn tls_accepts_only_a_trusted_certificate() {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
    let certificate = identity.cert.der().clone();
    #[allow(deprecated, reason = "it finds ring, the only provider that is built")]
    let config = rustls::ServerConfig::builder().with_no_client_auth();
    let acceptor =
        TlsAcceptor::from(Arc::new(config.with_single_cert(vec![certificate.clone()], key).unwrap()));
    let start_tls_client = async |roots| {
        let (listener, url) = bind_listener("https").await;
        let client =
            Client::new(Endpoints::parse_with_roots([url], roots).unwrap(), ClientOptions::default());
        (client, acceptor.accept(accept_stream(&listener).await).await, listener)
    };

    let mut roots = rustls::RootCertStore::empty();
    let (client, stream, _listener) = start_tls_client(roots.clone()).await;
    assert!(stream.is_err());
    let is_refused = |state: &_| matches!(state, ConnectionState::Reconnecting { reason } if reason.contains("certificate"));
    client.watch_state().wait_for(is_refused).await.unwrap();

    roots.add(certificate).unwrap();
    let (client, stream, _listener) = start_tls_client(roots).await;
    let reply = client.mutate("echo", Payload::NULL);
    let mut peer = Peer::welcome_client(stream.unwrap()).await;
    peer.echo_mutation().await;
    assert_eq!(reply.await.result, Ok(Payload::NULL));
}

#[test]
fn invalid_urls_are_refused_by_name() {
    assert!(Endpoints::parse([""; 0]).unwrap_err().to_string().contains("at least one"));
    for url in ["localhost:7000", "127.0.0.1:7000", "ftp://localhost"] {
        assert!(Endpoints::parse([url]).unwrap_err().to_string().contains(url));
    }
}

#[tokio::test]
async fn a_token_provider_that_panics_is_called_again() {
    let is_first_call = AtomicBool::new(true);
    let token = TokenSource::from_provider(move || {
        assert!(!is_first_call.swap(false, Ordering::Relaxed), "the provider's first call fails");
        async { Ok::<_, String>("opaque".to_owned()) }
    });
    let (client, listener) = start_client(ClientOptions { token, ..Default::default() }).await;
    tokio::select! {
        stream = accept_stream(&listener) => drop(Peer::welcome_client(stream).await),
        reply = client.query("get", Payload::EMPTY_OBJECT) => panic!("the client has stopped: {:?}", reply.result),
    }
}
