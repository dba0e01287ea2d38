//! One client's way to the system under test: a WebSocket to Curlew, or shared connections to the peer.

use std::task::{Context, Poll, Waker};

use curlew_client::{ClientCore, Driver, Notification, RequestId, RequestOptions};
use curlew_types::{CallError, Cursor, Payload, RoomAddress};

use crate::valkey::link::ValkeyLink;

#[expect(clippy::large_enum_variant, reason = "a box would add a cache miss to each of Curlew's calls")]
pub enum Link {
    Curlew(Driver),
    Valkey(ValkeyLink),
}

impl Link {
    pub fn submit_call(
        &mut self,
        is_mutation: bool,
        name: &'static str,
        arguments: Payload,
        can_retry: bool,
    ) -> Result<RequestId, CallError> {
        match self {
            Self::Curlew(driver) => {
                let (now, submit) = (
                    driver.now(),
                    if is_mutation {
                        ClientCore::mutate_with_options
                    } else {
                        ClientCore::query_with_options
                    },
                );
                submit(driver.core_mut(), now, name.into(), arguments, RequestOptions { retry: can_retry })
            }
            Self::Valkey(link) => Ok(link.submit_call(is_mutation, name, arguments)),
        }
    }

    pub fn join_rooms(&mut self, rooms: Vec<RoomAddress>) -> Result<RequestId, CallError> {
        match self {
            Self::Curlew(driver) => {
                let now = driver.now();
                driver.core_mut().join(now, rooms, None)
            }
            Self::Valkey(link) => Ok(link.join_rooms(rooms)),
        }
    }

    pub fn reconnect(&mut self) {
        match self {
            Self::Curlew(driver) => {
                let now = driver.now();
                driver.core_mut().handle_disconnected(now, "the workload dropped the connection");
            }
            Self::Valkey(link) => link.reconnect(),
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
            Self::Valkey(link) => link.poll_notification(),
        }
    }

    pub fn get_stream_cursor(&mut self) -> Option<Cursor> {
        match self {
            Self::Curlew(driver) => driver.core_mut().stream_cursor(),
            Self::Valkey(link) => link.cursor,
        }
    }

    /// Returns Curlew's client, for what has no counterpart on the peer.
    pub fn get_core(&mut self) -> Option<&mut ClientCore> {
        if let Self::Curlew(driver) = self { Some(driver.core_mut()) } else { None }
    }
}
