//! Connects a [`ClientCore`] to its worker's gateway, as a [`Driver`](curlew_client::Driver) does to a socket.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use curlew_client::{ClientCore, Command, CoreConfig, Notification};
use curlew_gateway::core::ConnectionId;
use futures_util::FutureExt;
use tokio::time::{Instant, Sleep};

use super::WorkerGateway;

pub struct MemoryClient {
    core: ClientCore,
    gateway: Rc<RefCell<WorkerGateway>>,
    connection: Option<ConnectionId>,
    timer: Pin<Box<Sleep>>,
    /// When `timer` fires, on the gateway's clock. The core's timeout may have moved later since.
    timer_due_at: Duration,
}

impl MemoryClient {
    pub fn new(gateway: Rc<RefCell<WorkerGateway>>, token: String, config: CoreConfig) -> Self {
        let core = ClientCore::new(config, 1, Some(token), rand::random());
        let timer = Box::pin(tokio::time::sleep(Duration::ZERO));
        Self { core, gateway, connection: None, timer, timer_due_at: Duration::ZERO }
    }

    /// Returns the core, and the `now` to pass to it.
    pub fn get_core(&mut self) -> (&mut ClientCore, Duration) {
        (&mut self.core, self.gateway.borrow().read_clock())
    }

    pub fn poll_notification(&mut self, waker: &Waker) -> Poll<Notification> {
        let now = self.gateway.borrow().read_clock();
        loop {
            self.run_commands(now, waker);
            if let Some(notification) = self.core.poll_notification() {
                return Poll::Ready(notification);
            }
            match self.connection.map_or(Poll::Pending, |id| self.gateway.borrow_mut().poll_frame(id)) {
                Poll::Ready(Some(frame)) => self.core.handle_frame(now, frame),
                Poll::Ready(None) => {
                    self.close_connection();
                    self.core.handle_disconnected(now, "the gateway closed the connection");
                }
                Poll::Pending => match self.core.next_timeout() {
                    Some(due_at) if due_at <= now => self.core.handle_timeout(now),
                    due_at => {
                        self.set_timer(now, due_at, waker);
                        return Poll::Pending;
                    }
                },
            }
        }
    }

    fn set_timer(&mut self, now: Duration, due_at: Option<Duration>, waker: &Waker) {
        let is_needed = |due_at: &Duration| self.timer_due_at <= now || *due_at < self.timer_due_at;
        let Some(due_at) = due_at.filter(is_needed) else { return };
        self.timer_due_at = due_at;
        self.timer.as_mut().reset(Instant::now() + (due_at - now));
        if self.timer.poll_unpin(&mut Context::from_waker(waker)).is_ready() {
            waker.wake_by_ref();
        }
    }

    fn close_connection(&mut self) {
        if let Some(id) = self.connection.take() {
            self.gateway.borrow_mut().close_connection(id);
        }
    }

    fn run_commands(&mut self, now: Duration, waker: &Waker) {
        while let Some(command) = self.core.poll_command() {
            match (command, self.connection) {
                (Command::Connect { .. }, _) => {
                    self.close_connection();
                    self.connection = Some(self.gateway.borrow_mut().open_connection(now, waker.clone()));
                    self.core.handle_connected();
                }
                (Command::Send(frame), Some(id)) => self.gateway.borrow_mut().send_frame(now, id, frame),
                (Command::Send(_), None) | (Command::CloseStandby, _) => {}
                (Command::Close, _) => self.close_connection(),
                (Command::ConnectStandby { .. }, _) => self.core.handle_standby_disconnected(now),
                (command @ (Command::SendStandby(_) | Command::PromoteStandby | Command::FetchToken), _) => {
                    unreachable!(
                        "{command:?} needs a standby or a token provider, and the client has neither"
                    )
                }
            }
        }
    }
}
