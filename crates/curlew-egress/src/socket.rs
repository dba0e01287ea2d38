//! Decides what the kernel does with the unsent bytes of an HTTP/1.1 connection when that closes.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use hyper::http::Extensions;
use hyper_rustls::MaybeHttpsStream;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) type Socket = MaybeHttpsStream<TokioIo<TcpStream>>;

/// It stays open while the library or an attempt has a handle.
pub(crate) struct Http1Socket(Arc<Mutex<SocketState>>);

struct SocketState {
    socket: TokioIo<Socket>,
    /// The number of attempts that have got this connection.
    attempt_count: u64,
    /// Whether an unanswered attempt has shut the socket down.
    is_shut_down: bool,
}

/// An attempt's handle of its socket. The socket has no linger time until the attempt ends, so a crash discards the request.
pub(crate) struct AttemptSocket {
    state: Arc<Mutex<SocketState>>,
    attempt_number: u64,
}

impl Http1Socket {
    pub fn new(socket: Socket) -> Self {
        let state = SocketState { socket: TokioIo::new(socket), attempt_count: 0, is_shut_down: false };
        // The library may get a response and close the connection before a preempted attempt has its handle.
        _ = state.get_tcp_socket().set_linger(None);
        Self(Arc::new(Mutex::new(state)))
    }
}

// An option or a shutdown fails only after a reset, which has discarded the unsent bytes.
impl AttemptSocket {
    /// Makes `handle` that of the socket that `connected` describes, unless that is closed.
    pub fn update_handle(handle: &mut Option<Self>, connected: &Connected) {
        let mut extras = Extensions::new();
        connected.get_extras(&mut extras);
        if let Some(state) = extras.get::<Weak<Mutex<SocketState>>>().and_then(Weak::upgrade)
            && handle.as_ref().is_none_or(|handle| !Arc::ptr_eq(&handle.state, &state))
        {
            let mut locked = state.lock();
            locked.attempt_count += 1;
            _ = locked.get_tcp_socket().set_linger(Some(Duration::ZERO));
            let attempt_number = locked.attempt_count;
            drop(locked);
            *handle = Some(Self { state, attempt_number });
        }
    }

    /// An origin that has answered before it has read a body still gets the rest. Otherwise the connection is reset.
    pub fn finish_attempt(self, is_answered: bool) {
        let mut state = self.state.lock();
        // The library passes a connection on once it has read a response.
        if state.attempt_count == self.attempt_number {
            state.is_shut_down = !is_answered;
            let socket = state.get_tcp_socket();
            // The library would write the rest of the request before it closes the socket, however long that takes.
            _ = if is_answered { socket.set_linger(None) } else { socket.shutdown(Shutdown::Write) };
        }
    }
}

impl SocketState {
    fn get_tcp_socket(&self) -> SockRef<'_> {
        SockRef::from(match self.socket.inner() {
            MaybeHttpsStream::Http(stream) => stream.inner(),
            MaybeHttpsStream::Https(stream) => stream.inner().get_ref().0.inner().inner(),
        })
    }
}

impl Connection for Http1Socket {
    fn connected(&self) -> Connected {
        self.0.lock().socket.inner().connected().extra(Arc::downgrade(&self.0))
    }
}

impl AsyncRead for Http1Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        // A response that arrives with its attempt's timeout returns the connection to the pool. After this error,
        // the library sends the next request on another connection.
        if state.is_shut_down {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Pin::new(&mut state.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Http1Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::net::TcpListener;

    use super::*;

    /// The library reads an idle connection before it writes a request, and takes another one after an error.
    #[tokio::test]
    async fn a_read_fails_at_once_only_after_an_unanswered_attempt() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for is_answered in [true, false] {
            let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (mut socket, mut handle) = (Http1Socket::new(Socket::Http(TokioIo::new(stream))), None);
            AttemptSocket::update_handle(&mut handle, &socket.connected());
            handle.unwrap().finish_attempt(is_answered);
            let (mut context, mut bytes) = (Context::from_waker(Waker::noop()), [0]);
            let poll = Pin::new(&mut socket).poll_read(&mut context, &mut ReadBuf::new(&mut bytes));
            assert_eq!(matches!(poll, Poll::Ready(Err(_))), !is_answered);
        }
    }
}
