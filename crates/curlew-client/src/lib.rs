//! The Rust client of Curlew. `docs/guide/clients.md` describes its guarantees.
//!
//! | Type | Use |
//! |---|---|
//! | [`Client`] | Applications: a cloneable handle with `async` calls, subscriptions and watches. |
//! | [`Driver`] | Many connections in one process: a core and its socket, without a task or channels. |
//! | [`ClientCore`] | Simulators and other runtimes: all of the protocol's logic, without I/O. |
//! | [`HttpClient`] | Single calls, status and administration over HTTP. |

mod client;
mod driver;
mod endpoint;
#[cfg(feature = "http")]
mod http;
mod socket;
mod tcp;
mod watch;

pub use client::{Client, ClientOptions, Subscription};
pub use curlew_client_core::{
    ClientCore, Command, ConnectionState, CoreConfig, Joined, Notification, Reply, RequestId, RequestOptions,
    RoomEvent, SubscriptionItem, WatchItem, WatchSnapshot,
};
pub use driver::{Driver, TokenSource};
pub use endpoint::{Endpoints, EndpointsError};
#[cfg(feature = "http")]
pub use http::{CallOptions, HttpClient, HttpError, TokenIssuer};
pub use watch::Watch;
