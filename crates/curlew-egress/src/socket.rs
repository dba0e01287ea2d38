//! Decides what the kernel does with the unsent bytes of an HTTP/1.1 connection when that closes.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use hyper::http::Extensions;
use hyper_rustls::MaybeHttpsStream;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) type Socket = MaybeHttpsStream<TokioIo<TcpStream>>;

/// It has no linger time from a request's first byte to its response's first byte, and after
/// [`Self::discard_request`]. So an unanswered request is discarded, and an origin that answers before it has read a
/// body still gets the rest. It stays open while the library or an attempt has a handle.
pub(crate) struct Http1Socket(Arc<Mutex<SocketState>>);

struct SocketState {
    socket: TokioIo<Socket>,
    /// The client flushes once for each request, so the next write starts another.
    is_flushed: bool,
    is_awaiting_response: bool,
}

impl Http1Socket {
    pub fn new(socket: Socket) -> Self {
        let state =
            SocketState { socket: TokioIo::new(socket), is_flushed: true, is_awaiting_response: false };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Returns another handle of the socket that `connected` describes, unless that is closed.
    pub fn find_socket(connected: &Connected) -> Option<Self> {
        let mut extras = Extensions::new();
        connected.get_extras(&mut extras);
        extras.get::<Weak<Mutex<SocketState>>>()?.upgrade().map(Self)
    }

    /// Makes the close discard the unsent bytes of the current request, whatever part of a response has arrived.
    pub fn discard_request(&self) {
        let mut state = self.0.lock();
        state.is_awaiting_response = false;
        // It fails only after a reset, which has discarded them.
        _ = state.set_lingering(false);
    }
}

impl SocketState {
    fn set_lingering(&self, is_lingering: bool) -> io::Result<()> {
        let stream = match self.socket.inner() {
            MaybeHttpsStream::Http(stream) => stream.inner(),
            MaybeHttpsStream::Https(stream) => stream.inner().get_ref().0.inner().inner(),
        };
        #[allow(deprecated, reason = "only a positive linger time blocks the thread")]
        if is_lingering { stream.set_linger(None) } else { stream.set_zero_linger() }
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
        let (mut state, filled_bytes) = (self.0.lock(), buffer.filled().len());
        ready!(Pin::new(&mut state.socket).poll_read(context, buffer))?;
        if buffer.filled().len() > filled_bytes && std::mem::take(&mut state.is_awaiting_response) {
            // Some kernels refuse options after a reset, which must not lose the response.
            _ = state.set_lingering(true);
        }
        Poll::Ready(Ok(()))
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
        let mut state = self.0.lock();
        if std::mem::take(&mut state.is_flushed) {
            state.is_awaiting_response = true;
            state.set_lingering(false)?;
        }
        Pin::new(&mut state.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        state.is_flushed = true;
        Pin::new(&mut state.socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_shutdown(context)
    }
}
