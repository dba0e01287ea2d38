//! Accepts connections, and serves each over HTTP until it closes or a shard takes it.

use std::convert::Infallible;
use std::future::pending;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout, timeout_at};
use tokio_rustls::server::TlsStream;

use super::accept_queue::{AcceptQueue, SAMPLE_INTERVAL};
use super::http_connections::{BlockedState, HttpConnections};
use super::http_head::HeadMeter;
use super::http_stream::{HttpStream, set_socket_options};
use super::input_age::InputAge;
use super::lifecycle::{LINGER_TIMEOUT, Lifecycle, close_gracefully};
use super::log_stream::{create_response_body, is_followed_log};
use super::mailbox::{NewConnection, ShardMessage};
use super::routes::{Client, Routed, Router};
use super::socket::ClientSocket;
use super::tls::Handshaker;
use crate::DescriptorRange;

/// The delay after a failed accept. The cause, such as a lack of descriptors, would fail the next one too.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The size of a request's line and headers.
const MAX_HEAD_BYTES: usize = 128 << 10;

/// The connections that may be open at once.
#[derive(Clone, Copy)]
pub(super) struct ConnectionLimits {
    pub total_count: usize,
    /// Those that no shard has taken, whose buffers are much larger.
    pub http_count: usize,
}

async fn wait_for_stop(lifecycle: &mut watch::Receiver<Lifecycle>) -> Instant {
    match lifecycle.wait_for(|state| matches!(state, Lifecycle::Stopping { .. })).await.as_deref() {
        Ok(&Lifecycle::Stopping { deadline }) => deadline,
        _ => Instant::now(),
    }
}

pub(super) async fn serve(
    listener: TcpListener,
    handshaker: Option<Arc<Handshaker>>,
    router: Arc<Router>,
    ConnectionLimits { total_count: max_connection_count, http_count: max_http_count }: ConnectionLimits,
    mut lifecycle: watch::Receiver<Lifecycle>,
) {
    let permits = Arc::new(Semaphore::new(max_connection_count.min(Semaphore::MAX_PERMITS)));
    // The last permits serve one request each, so that a full gateway still answers and says that it is full.
    let spare_permit_count = (max_connection_count / 4).min(128);
    let descriptors = DescriptorRange::for_clients();
    let lasting_descriptors = DescriptorRange { end: descriptors.end.saturating_sub(spare_permit_count) };
    let mut connections = HttpConnections::new(max_http_count);
    let mut accepted_count = 0usize;
    let mut queue_checks = interval(SAMPLE_INTERVAL);
    queue_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut queue = AcceptQueue::new();
    let mut is_eviction_due = false;
    let deadline = loop {
        queue.sample_length(&listener);
        // The pass over the connections runs at most once for each tick.
        if connections.is_full() && std::mem::take(&mut is_eviction_due) {
            connections.evict_connections();
        }
        let (stream, address, permit) = tokio::select! {
            accepted = accept_connection(&listener, &permits, descriptors), if !connections.is_full() => accepted,
            Some(()) = connections.join_next() => continue,
            _ = queue_checks.tick() => {
                is_eviction_due = true;
                continue;
            }
            deadline = wait_for_stop(&mut lifecycle) => break deadline,
        };
        accepted_count = accepted_count.wrapping_add(1);
        let is_spare =
            permits.available_permits() < spare_permit_count || !lasting_descriptors.contains(&stream);
        let client = Client {
            shard_index: accepted_count,
            address,
            opened_after: queue.record_accept(),
            is_spare,
            is_short_lived: !connections.has_lasting_capacity() || is_spare,
        };
        let (router, mut lifecycle) = (router.clone(), lifecycle.clone());
        let blocked_state = Arc::new(BlockedState::new());
        let task_state = Arc::clone(&blocked_state);
        let task: Pin<Box<dyn Future<Output = ()> + Send>> = match handshaker.clone() {
            None => Box::pin(serve_connection(stream, permit, client, task_state, router, lifecycle)),
            Some(handshaker) => Box::pin(async move {
                let stream = tokio::select! {
                    stream = task_state.track_handshake(handshaker.accept_stream(stream, &task_state)) => stream,
                    _ = wait_for_stop(&mut lifecycle) => None,
                };
                if let Some(stream) = stream {
                    serve_connection(stream, permit, client, task_state, router, lifecycle).await;
                }
            }),
        };
        if client.is_short_lived {
            connections.spawn_short_lived(task, address, blocked_state);
        } else {
            connections.spawn_lasting(task);
        }
    };
    drop(listener);
    if timeout_at(deadline.into(), async { while connections.join_next().await.is_some() {} }).await.is_err()
    {
        connections.abort_tasks().await;
    }
}

async fn accept_connection(
    listener: &TcpListener,
    permits: &Arc<Semaphore>,
    descriptors: DescriptorRange,
) -> (TcpStream, IpAddr, OwnedSemaphorePermit) {
    let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
    loop {
        while !descriptors.has_free_descriptor(listener) {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!("new clients wait for descriptors; raise the limit on open files")
            });
            sleep(ACCEPT_RETRY_DELAY).await;
        }
        match listener.accept().await {
            // The free descriptor was taken during the wait for a client.
            Ok((stream, _)) if !descriptors.contains(&stream) => {}
            Ok((stream, address)) if set_socket_options(&stream).is_ok() => {
                return (stream, address.ip(), permit);
            }
            // In these two cases the client has already gone.
            Ok(_) => {}
            Err(error) if error.kind() == std::io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// A connection that the HTTP server can give to a shard.
trait ClientStream: AsyncRead + AsyncWrite + Unpin {
    fn into_socket(self) -> std::io::Result<ClientSocket>;
}

impl ClientStream for TcpStream {
    fn into_socket(self) -> std::io::Result<ClientSocket> {
        Ok(ClientSocket::new(self.into_std()?, None))
    }
}

impl ClientStream for TlsStream<TcpStream> {
    fn into_socket(self) -> std::io::Result<ClientSocket> {
        let (stream, session) = self.into_inner();
        Ok(ClientSocket::new(stream.into_std()?, Some(session)))
    }
}

async fn serve_connection(
    stream: impl ClientStream,
    permit: OwnedSemaphorePermit,
    client: Client,
    blocked_state: Arc<BlockedState>,
    router: Arc<Router>,
    mut lifecycle: watch::Receiver<Lifecycle>,
) {
    // hyper releases a socket only after status 101, and an event stream needs it too. So a request that is
    // handed over gets no response from hyper: its handler stays pending while the socket is taken.
    let (handover_sender, mut handover_receiver) = mpsc::channel(1);
    let (router, handover_sender, stream_lifecycle) = (&*router, &handover_sender, &lifecycle.clone());
    let is_response_endless = &AtomicBool::new(false);
    let input_age = &Arc::new(InputAge::new(client.opened_after, router.max_transfer_gap));
    let head_meter = &HeadMeter::new(router.get_input_pool(), client.address);
    let stream = HttpStream::new(
        stream,
        router.stall_timeout,
        is_response_endless,
        input_age,
        head_meter,
        &blocked_state,
    );
    let service = service_fn(move |request| {
        Box::pin(async move {
            head_meter.set_in_request(true);
            match router.route(request, client, input_age).await {
                Routed::Response(response) => {
                    head_meter.set_in_request(false);
                    is_response_endless.store(is_followed_log(&response), Ordering::Relaxed);
                    Ok::<_, Infallible>(create_response_body(response, stream_lifecycle))
                }
                Routed::Handover(handover) => {
                    handover_sender.send(handover).await.expect("the receiver outlives the service");
                    pending().await
                }
            }
        })
    });
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(if client.is_short_lived { LINGER_TIMEOUT } else { router.read_timeout })
        .keep_alive(!client.is_short_lived)
        .half_close(true)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    let mut is_stopping = false;
    let handover = loop {
        tokio::select! {
            // After `graceful_shutdown`, `poll_without_shutdown` would end with a response still in hyper's buffer.
            _ = &mut connection => break None,
            handover = handover_receiver.recv() => break handover,
            _ = wait_for_stop(&mut lifecycle), if !is_stopping => {
                is_stopping = true;
                Pin::new(&mut connection).graceful_shutdown();
            }
        }
    };
    let parts = connection.into_parts();
    let (is_stalled, mut stream) = (parts.io.inner().is_stalled(), parts.io.into_inner().inner);
    if is_stalled {
        // A reset also frees the kernel's buffer.
        drop(stream.into_socket().map(ClientSocket::reset));
    } else if let Some(handover) = handover {
        if let Ok(socket) = stream.into_socket() {
            let connection = NewConnection { socket, permit, handover, early_input: parts.read_buf };
            router.get_mailbox(client).push(ShardMessage::Connection(connection));
        }
    } else {
        drop(parts.read_buf);
        if let Some(response) = head_meter.take_refusal() {
            drop(timeout(LINGER_TIMEOUT, stream.write_all(&response)).await);
        }
        close_gracefully(stream).await;
    }
}
