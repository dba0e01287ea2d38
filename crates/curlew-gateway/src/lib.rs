//! Client connections and fan-out: HTTP, WebSocket and Server-Sent Events in front of a cluster's nodes.
//!
//! [`core::Core`] makes every decision and performs no I/O. [`Gateway`] runs one core per shard thread,
//! behind an HTTP server, and reaches nodes through the [`Connector`] that its host supplies.

mod certificate;
mod config;
mod connector;
pub mod core;
mod cors;
mod crash_guard;
pub mod delegation;
mod descriptors;
mod fingerprint;
mod input_pool;
mod metrics;
#[cfg(feature = "oracles")]
pub mod oracles;
pub mod process_counters;
mod query_string;
mod rate_limits;
mod response;
mod server;
mod session_tickets;
mod splitting;
mod sse;
pub mod token;
mod validation;
mod verifier;
mod websocket;
mod wire;

pub use certificate::{CertificateError, CertificateStore};
pub use config::{DEFAULT_LINK_WINDOW_BYTES, GatewayConfig, Topology};
pub use connector::{Connector, GatewaySink, InputState, LinkReader, LinkSender, LinkSink, LinkTarget};
pub use cors::OriginPattern;
pub use crash_guard::{CrashGuard, CrashRegistry};
pub use descriptors::DescriptorRange;
pub use metrics::{Metrics, Registry};
pub use rate_limits::RateLimits;
pub use server::{Gateway, GatewayHandle, TcpInfo, read_tcp_info};
pub use verifier::{TokenAuthority, TokenVerifier};
pub use wire::FrameDecoder;
