//! Sends the HTTP requests of actions, on threads of its own.
//!
//! It connects only to addresses that its [`AddressGuard`] allows, uses no proxy, and follows no redirect. No text
//! that it returns quotes a request, any part of which may be a secret.

mod address_guard;
mod attempt_timer;
mod client;
mod connector;
mod deadline;
mod http2;
mod limits;
mod permits;
mod resolver;
mod socket;

pub use address_guard::{AddressGuard, parse_network};
pub use client::{EgressClient, EgressConfig};
pub use connector::connect_to_any_address;
pub use deadline::SendDeadline;
pub use ipnet::IpNet;
