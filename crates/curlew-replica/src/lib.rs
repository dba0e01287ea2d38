//! One node, as state machines that exchange messages and do no I/O of their own.
//!
//! A mutation passes through them in this order:
//!
//! 1. The [`Router`] of the node that a gateway is linked to accepts it and forwards it to the leader.
//! 2. The leader's [`Executor`] runs it on the overlay and adds its record to a batch. Under a
//!    backlog, a [`SpeculationWorker`] may have run it already.
//! 3. The [`Driver`] proposes the batch, and each node's [`LogWriter`] makes it durable.
//! 4. Once a majority has it, each node's [`Applier`] applies it and publishes a version.
//! 5. Each router streams the record's events, and the first one answers the call.
//!
//! A query goes from the router to a [`QueryWorker`]. The [`Checkpointer`] and the [`Inspector`] do
//! the slow work. A node runs the machines on threads, and the simulator interleaves them on one.
//! Either host must queue a machine's outputs in their order before it runs that machine again.

mod applier;
mod boot;
mod bulk_sessions;
mod call;
mod checkpointer;
mod cluster_clock;
mod config;
mod driver;
mod executor;
mod export;
mod failure_log;
mod fair_queue;
mod import;
mod inspector;
mod log_writer;
mod message;
mod observer;
mod peer_message;
mod query_queue;
mod query_worker;
mod room_access;
mod router;
#[cfg(test)]
mod tests;

pub use applier::{Applier, ApplierInput};
pub use boot::{BootError, StorageMachines, boot_from_disk};
pub use call::{ForwardedCall, SharedInterpreter, check_call};
pub use checkpointer::{Checkpointer, CheckpointerInput};
pub use cluster_clock::ClockOffset;
pub use config::{AdmissionConfig, ReplicaConfig};
pub use driver::{Driver, DriverInput};
pub use executor::{
    BLAME_RETENTION, Executor, ExecutorInput, Permit, SpeculationConfig, SpeculationCounts, SpeculationJob,
    SpeculationWorker, WorkId,
};
pub use inspector::{Inspector, InspectorInput};
pub use log_writer::{LogMaintainer, LogWriter, LogWriterInput};
pub use message::{LinkId, Now, Outbox, Output, ReplyAddress, StateMachine};
pub use observer::{CallStart, Measurement, Observer, Queue, Stage};
pub use peer_message::{PeerMessage, PeerMessageError};
pub use query_queue::QueryJob;
pub use query_worker::{QueryWork, QueryWorker};
pub use room_access::{AccessJob, AccessResults};
pub use router::{Router, RouterInput};
