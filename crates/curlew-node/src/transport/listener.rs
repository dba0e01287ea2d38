//! Accepts connections on the peer port, and bounds those that have not authenticated.

use std::collections::VecDeque;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};

use super::TransportError;
use super::config::TransportConfig;
use super::handshake::{self, Session, check_descriptor};
use super::sender::spawn_thread;

/// The pause after a failed accept, which is usually a lack of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Anyone who can reach the port can cause a refusal, so they are logged at most this often.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// The accepting thread. Dropping it closes the port.
pub(super) struct Listener {
    stop_signal: UnixStream,
    thread: Option<JoinHandle<()>>,
}

struct Acceptor {
    config: TransportConfig,
    handle_session: Box<dyn Fn(Session) -> Result<(), TransportError> + Send + Sync>,
    /// The sockets in their handshake, oldest first.
    pending_sockets: Mutex<VecDeque<Arc<TcpStream>>>,
    last_refusal_log: Mutex<Option<Instant>>,
}

impl Listener {
    /// Calls `handle_session` for each authenticated connection, on a thread of its own.
    pub fn start(
        config: TransportConfig,
        socket: TcpListener,
        handle_session: impl Fn(Session) -> Result<(), TransportError> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let (stop_signal, stop_receiver) = UnixStream::pair()?;
        let acceptor = Arc::new(Acceptor {
            config,
            handle_session: Box::new(handle_session),
            pending_sockets: Mutex::default(),
            last_refusal_log: Mutex::default(),
        });
        let thread = spawn_thread("net-listener", move || {
            loop {
                let mut events =
                    [PollFd::new(&socket, PollFlags::IN), PollFd::new(&stop_receiver, PollFlags::IN)];
                if poll(&mut events, None).is_ok() && !events[1].revents().is_empty() {
                    return;
                }
                let stream = socket.accept().and_then(|(stream, _)| check_descriptor(stream));
                match stream.and_then(|stream| acceptor.begin_handshake(Arc::new(stream))) {
                    Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                        acceptor.log_refusal(None, &error.into());
                        std::thread::sleep(ACCEPT_RETRY_INTERVAL);
                    }
                    _ => {}
                }
            }
        })?;
        Ok(Self { stop_signal, thread: Some(thread) })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if self.stop_signal.shutdown(Shutdown::Write).is_ok()
            && let Some(Err(_)) = self.thread.take().map(JoinHandle::join)
        {
            tracing::error!("the peer port's listener thread panicked");
        }
    }
}

impl Acceptor {
    fn begin_handshake(self: &Arc<Self>, socket: Arc<TcpStream>) -> io::Result<()> {
        let mut pending_sockets = self.pending_sockets.lock();
        // Evicting the oldest, unlike refusing the newest, keeps idle sockets from locking peers out.
        if pending_sockets.len() >= self.config.max_pending_handshakes
            && let Some(oldest) = pending_sockets.pop_front()
        {
            let _ = oldest.shutdown(Shutdown::Both);
        }
        let (acceptor, thread_socket) = (Arc::clone(self), Arc::clone(&socket));
        spawn_thread("net-reader", move || acceptor.serve_socket(thread_socket))?;
        pending_sockets.push_back(socket);
        Ok(())
    }

    fn serve_socket(&self, socket: Arc<TcpStream>) {
        let remote_address = socket.peer_addr().ok();
        let result = handshake::accept(&self.config, Arc::clone(&socket));
        self.pending_sockets.lock().retain(|pending| !Arc::ptr_eq(pending, &socket));
        drop(socket);
        match result.and_then(&self.handle_session) {
            // A port probe connects and closes.
            Ok(()) | Err(TransportError::Closed) => {}
            Err(error) => self.log_refusal(remote_address, &error),
        }
    }

    fn log_refusal(&self, remote_address: Option<std::net::SocketAddr>, error: &TransportError) {
        let mut last_log = self.last_refusal_log.lock();
        if last_log.is_none_or(|time| time.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *last_log = Some(Instant::now());
            tracing::warn!(?remote_address, %error, "refused a connection to the peer port");
        }
    }
}
