//! Decides what the kernel does with the unsent bytes of an HTTP/1.1 connection when that closes.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use hyper_rustls::MaybeHttpsStream;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) type Socket = MaybeHttpsStream<TokioIo<TcpStream>>;

/// It has no linger time from a request's first byte to its response's first byte. So an unanswered request is
/// discarded, and an origin that answers before it has read a body still gets the rest.
pub(crate) struct Http1Socket {
    socket: TokioIo<Socket>,
    /// The client flushes once for each request, so the next write starts another.
    is_flushed: bool,
    is_awaiting_response: bool,
}

impl Http1Socket {
    pub fn new(socket: Socket) -> Self {
        Self { socket: TokioIo::new(socket), is_flushed: true, is_awaiting_response: false }
    }

    fn set_awaiting_response(&mut self, is_awaiting: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_awaiting_response, is_awaiting) == is_awaiting {
            return Ok(());
        }
        let stream = match self.socket.inner() {
            MaybeHttpsStream::Http(stream) => stream.inner(),
            MaybeHttpsStream::Https(stream) => stream.inner().get_ref().0.inner().inner(),
        };
        #[allow(deprecated, reason = "only a positive linger time blocks the thread")]
        if is_awaiting { stream.set_zero_linger() } else { stream.set_linger(None) }
    }
}

impl Connection for Http1Socket {
    fn connected(&self) -> Connected {
        self.socket.inner().connected()
    }
}

impl AsyncRead for Http1Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled_bytes = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        if buffer.filled().len() > filled_bytes {
            // Some kernels refuse options after a reset, which must not lose the response.
            _ = self.set_awaiting_response(false);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Http1Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if std::mem::take(&mut self.is_flushed) {
            self.set_awaiting_response(true)?;
        }
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_flushed = true;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
