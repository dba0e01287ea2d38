//! The Rust client of Curlew. `docs/clients.md` describes its guarantees.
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
mod failure;
mod framing;
mod http;
mod sans_io;
mod socket;
mod watch;

pub use client::{Client, ClientOptions, Subscription};
pub use driver::{Driver, TokenSource};
pub use endpoint::{Endpoints, EndpointsError};
pub use http::{CallOptions, HttpClient, HttpError, TokenIssuer};
pub use sans_io::{
    ClientCore, Command, ConnectionState, CoreConfig, Joined, Notification, Reply, RequestId, RequestOptions,
    RoomEvent, SubscriptionItem, WatchItem, WatchSnapshot,
};
pub use watch::Watch;
