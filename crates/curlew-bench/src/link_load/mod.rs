//! `--link-load`: clients without sockets.
//!
//! Each worker runs one gateway's [`Core`](curlew_gateway::core::Core) on its own thread, and exchanges frames
//! between it and the clients in memory. The nodes therefore get the link traffic of real gateways, with every
//! session and room, and the benchmark has no second implementation of the link protocol.

mod client;
mod gateway;

pub(crate) use self::client::MemoryClient;
pub(crate) use self::gateway::WorkerGateway;
