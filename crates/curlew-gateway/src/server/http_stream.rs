//! The socket of an HTTP connection, with the checks that hyper lacks while it writes a response.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::http_connections::BlockedState;
use super::http_head::{HeadMeter, MAX_READ_BYTES};
use super::input_age::InputAge;

/// Sets the options of an accepted socket.
pub(super) fn set_socket_options(stream: &TcpStream) -> io::Result<()> {
    // By default a socket is writable only once a third of its buffer of some MiB is free, so a slow reader
    // would count as stalled.
    #[cfg(target_os = "linux")]
    {
        const MAX_UNSENT_BYTES: u32 = 128 << 10;
        socket2::SockRef::from(stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    }
    stream.set_nodelay(true)
}

/// Fails a write once `inner` has accepted no bytes for `stall_timeout`.
pub(super) struct HttpStream<'a, Stream> {
    pub inner: Stream,
    stall_timeout: Duration,
    /// It runs while a write is blocked.
    stall_timer: Option<Pin<Box<Sleep>>>,
    /// Whether the response has no end, so that only the end of the input shows that its client has left.
    /// Any other response is also written to a client that has closed its sending half.
    is_response_endless: &'a AtomicBool,
    input_age: &'a InputAge,
    head_meter: &'a HeadMeter,
    blocked_state: &'a BlockedState,
}

impl<'a, Stream: Unpin> HttpStream<'a, Stream> {
    pub fn new(
        inner: Stream,
        stall_timeout: Duration,
        is_response_endless: &'a AtomicBool,
        input_age: &'a InputAge,
        head_meter: &'a HeadMeter,
        blocked_state: &'a BlockedState,
    ) -> Self {
        Self {
            inner,
            stall_timeout,
            stall_timer: None,
            is_response_endless,
            input_age,
            head_meter,
            blocked_state,
        }
    }

    /// Returns whether the last write was blocked.
    pub fn is_stalled(&self) -> bool {
        self.stall_timer.is_some()
    }

    fn poll_with_timeout<T>(
        &mut self,
        context: &mut Context<'_>,
        poll_inner: impl FnOnce(Pin<&mut Stream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let result = poll_inner(Pin::new(&mut self.inner), context);
        self.blocked_state.is_write_blocked.store(result.is_pending(), Ordering::Relaxed);
        if result.is_ready() {
            self.stall_timer = None;
            return result;
        }
        let timer = self.stall_timer.get_or_insert_with(|| Box::pin(sleep(self.stall_timeout)));
        ready!(timer.as_mut().poll(context));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for HttpStream<'_, Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.head_meter.reserve_read() {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(MAX_READ_BYTES)));
        let result = Pin::new(&mut self.inner).poll_read(context, &mut part);
        self.blocked_state.is_read_blocked.store(result.is_pending(), Ordering::Relaxed);
        ready!(result)?;
        let byte_count = part.filled().len();
        buffer.advance(byte_count);
        self.head_meter.record_read(byte_count);
        self.input_age.record_transfer();
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncRead + AsyncWrite + Unpin> AsyncWrite for HttpStream<'_, Stream> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.input_age.record_transfer();
        self.poll_with_timeout(context, |inner, context| inner.poll_write_vectored(context, slices))
    }

    /// Otherwise hyper copies a body, which releases its reservation before it is written.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_response_endless.load(Ordering::Relaxed) {
            let mut bytes = [0; 1024];
            let mut buffer = ReadBuf::new(&mut bytes);
            if self.as_mut().poll_read(context, &mut buffer)?.is_ready() && buffer.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
        }
        self.poll_with_timeout(context, AsyncWrite::poll_flush)
    }

    /// hyper has flushed its buffer before this call. The owner of `inner` closes it.
    fn poll_shutdown(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
