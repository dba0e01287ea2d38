//! One client's way to the system under test: a WebSocket, its worker's gateway, or connections to the peer.

use std::task::{Context, Poll, Waker};
use std::time::Duration;

use curlew_client::{ClientCore, Driver, Notification, RequestId, RequestOptions};
use curlew_types::{CallError, Cursor, Payload, RoomAddress};

use crate::link_load::MemoryClient;
use crate::valkey::link::ValkeyLink;

#[expect(clippy::large_enum_variant, reason = "a box would add a cache miss to each of Curlew's calls")]
pub enum Link {
    Curlew(Driver),
    Memory(MemoryClient),
    Valkey(ValkeyLink),
}

/// What takes a link's requests.
enum Backend<'a> {
    Curlew(&'a mut ClientCore, Duration),
    Valkey(&'a mut ValkeyLink),
}

impl Link {
    pub fn submit_call(
        &mut self,
        is_mutation: bool,
        name: &'static str,
        arguments: Payload,
        can_retry: bool,
    ) -> Result<RequestId, CallError> {
        match self.get_backend() {
            Backend::Curlew(core, now) => {
                let submit = if is_mutation {
                    ClientCore::mutate_with_options
                } else {
                    ClientCore::query_with_options
                };
                submit(core, now, name.into(), arguments, RequestOptions { retry: can_retry })
            }
            Backend::Valkey(link) => Ok(link.submit_call(is_mutation, name, arguments)),
        }
    }

    pub fn join_rooms(&mut self, rooms: Vec<RoomAddress>) -> Result<RequestId, CallError> {
        match self.get_backend() {
            Backend::Curlew(core, now) => core.join(now, rooms, None),
            Backend::Valkey(link) => Ok(link.join_rooms(rooms)),
        }
    }

    pub fn reconnect(&mut self) {
        match self.get_backend() {
            Backend::Curlew(core, now) => {
                core.handle_disconnected(now, "the workload dropped the connection")
            }
            Backend::Valkey(link) => link.reconnect(),
        }
    }

    pub fn poll_notification(
        &mut self,
        waker: &Waker,
        observe_attempt: impl FnMut(RequestId),
    ) -> Poll<Notification> {
        match self {
            Self::Curlew(driver) => {
                driver.poll_observed_notification(&mut Context::from_waker(waker), observe_attempt)
            }
            Self::Memory(client) => client.poll_notification(waker),
            Self::Valkey(link) => link.poll_notification(),
        }
    }

    pub fn get_stream_cursor(&mut self) -> Option<Cursor> {
        match self.get_backend() {
            Backend::Curlew(core, _) => core.stream_cursor(),
            Backend::Valkey(link) => link.cursor,
        }
    }

    /// Returns Curlew's client and the `now` to pass to it, for what has no counterpart on the peer.
    pub fn get_core(&mut self) -> Option<(&mut ClientCore, Duration)> {
        if let Backend::Curlew(core, now) = self.get_backend() { Some((core, now)) } else { None }
    }

    fn get_backend(&mut self) -> Backend<'_> {
        let (core, now) = match self {
            Self::Curlew(driver) => {
                let now = driver.now();
                (driver.core_mut(), now)
            }
            Self::Memory(client) => client.get_core(),
            Self::Valkey(link) => return Backend::Valkey(link),
        };
        Backend::Curlew(core, now)
    }
}
