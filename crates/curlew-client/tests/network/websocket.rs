//! `Client` against a scripted WebSocket server.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_client::{
    Client, ClientOptions, ConnectionState, Endpoints, Subscription, SubscriptionItem, TokenSource,
};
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

/// Keeps tokio from advancing a paused clock while the sockets are idle, until the result is dropped. The client's
/// waits for a reader then take no time, so no stall of the test's thread matters.
fn inhibit_clock_advance() -> impl Sized {
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
    sender
}

/// Joins the rooms `0` to `room_count - 1`, each with its own subscription and a queue of 1,000 items.
async fn join_rooms(room_count: usize) -> (Vec<Subscription>, Peer<TcpStream>) {
    let (client, listener) =
        start_client(ClientOptions { max_buffered_items: 1_000, ..Default::default() }).await;
    let joins: Vec<_> =
        (0..room_count).map(|index| client.join(vec![index.to_string().into()], None)).collect();
    let mut peer = Peer::welcome_client(accept_stream(&listener).await).await;
    for _ in 0..room_count {
        let Some(ClientFrame::Join { id, .. }) = peer.receive_frame().await else { panic!("no join") };
        let joined = ServerFrame::Joined { id, result: None, field_types: None, seq: SEQ, cursor: CURSOR };
        peer.send_frame(joined).await;
    }
    (futures_util::future::try_join_all(joins).await.unwrap(), peer)
}

/// Sends a backlog of 12,000 events to room `0`, whose reader blocks its thread for `time_per_event`.
/// Returns whether it got every event.
async fn read_backlog(
    mut subscription: Subscription,
    peer: &mut Peer<TcpStream>,
    time_per_event: Duration,
) -> bool {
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
    let items = list_backlog_positions()
        .map(|(seq, index)| EventItem(seq, index, "changed".into(), Payload::NULL))
        .collect();
    peer.send_frame(ServerFrame::Events { room: "0".into(), items, partial: false }).await;
    reader.await.unwrap()
}

/// Overflows the unread subscriptions of the rooms `1` to `room_count`, whose queues fill together. Returns the time of
/// the paused clock until the client has left them.
async fn overflow_rooms(peer: &mut Peer<TcpStream>, room_count: u32) -> Duration {
    let rooms = (1..=room_count).chain(1..=room_count);
    for (first_index, room) in (0..).step_by(600).zip(rooms) {
        let indexes = first_index..first_index + 600;
        let items = indexes.map(|index| EventItem(Seq(2), index, "changed".into(), Payload::NULL)).collect();
        let partial = first_index < 600 * (2 * room_count - 1);
        peer.send_frame(ServerFrame::Events { room: room.to_string().into(), items, partial }).await;
    }
    let start = tokio::time::Instant::now();
    let mut left_count = 0;
    while left_count < room_count {
        tokio::select! {
            biased;
            frame = peer.receive_frame() => left_count += u32::from(matches!(frame, Some(ClientFrame::Leave { .. }))),
            // Only this step moves the clock, after the sockets have had a turn.
            _ = tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_millis(2))) => {
                tokio::time::advance(Duration::from_millis(5)).await;
            }
        }
    }
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn reader_that_keeps_reading_gets_a_backlog_larger_than_its_queue() {
    let _inhibitor = inhibit_clock_advance();
    let (mut subscriptions, mut peer) = join_rooms(1).await;
    assert!(read_backlog(subscriptions.remove(0), &mut peer, Duration::ZERO).await, "the subscription ended");
}

#[tokio::test(start_paused = true)]
async fn fast_reader_gets_its_backlog_beside_an_unread_subscription() {
    let _inhibitor = inhibit_clock_advance();
    let (mut subscriptions, mut peer) = join_rooms(2).await;
    overflow_rooms(&mut peer, 1).await;
    assert!(read_backlog(subscriptions.remove(0), &mut peer, Duration::ZERO).await, "the subscription ended");
}

#[tokio::test(start_paused = true)]
async fn unread_subscriptions_that_fill_together_share_one_wait() {
    let _inhibitor = inhibit_clock_advance();
    let (_subscriptions, mut peer) = join_rooms(21).await;
    let delay = overflow_rooms(&mut peer, 20).await;
    assert!(delay < Duration::from_secs(2), "the client waited for {delay:?}");
}

#[tokio::test]
async fn slow_reader_is_removed_and_does_not_throttle_the_connection() {
    let (mut subscriptions, mut peer) = join_rooms(1).await;
    let has_read_all = read_backlog(subscriptions.remove(0), &mut peer, Duration::from_millis(1)).await;
    assert!(!has_read_all, "the client waited for the reader");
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
