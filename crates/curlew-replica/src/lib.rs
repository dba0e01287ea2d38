//! One node, as state machines that exchange messages and do no I/O of their own.
//!
//! A mutation passes through them in this order:
//!
//! 1. The leader's [`LinkReceiver`] takes it from a gateway's link.
//! 2. The leader's [`Executor`] runs it on the overlay and adds its record to a batch. Under a
//!    backlog, a [`SpeculationWorker`] may have run it already.
//! 3. The [`Driver`] proposes the batch, and each node's [`LogWriter`] makes it durable.
//! 4. Once a majority has it, each node's [`Applier`] applies it and publishes a version.
//! 5. Each [`Router`] streams the record's events, and the leader's answers the call.
//!
//! A query goes from any node's receiver to a [`QueryWorker`]. [`Subscriptions`] keeps a watched query current, on
//! the [`WatchWorker`]s. The [`Checkpointer`], the [`CommittedLog`] and the [`Inspector`] do the slow work.
//! A node runs the machines on threads, and the simulator interleaves them on one.
//! Either host must carry out what [`dispatch_outputs`] makes of a machine's outputs before it runs that machine again.

mod allowed_tokens;
mod applier;
mod boot;
mod bulk_sessions;
mod call;
mod checkpointer;
mod cluster_clock;
mod committed_log;
mod config;
mod dispatch;
mod driver;
mod executor;
mod export;
mod failure_log;
mod import;
mod inspector;
mod integrations;
mod link_receiver;
mod log_page;
mod log_writer;
mod message;
mod mutation;
mod observer;
mod peer_message;
mod query_batch;
mod query_queue;
mod query_worker;
mod room_access;
mod route;
mod router;
mod salvaged_records;
mod stored_data;
mod subscriptions;
#[cfg(test)]
mod tests;

pub use applier::{Applier, ApplierInput};
pub use boot::{BootError, StorageMachines, boot_from_disk};
pub use call::{SharedInterpreter, check_call};
pub use checkpointer::{BackupReplay, Checkpointer, CheckpointerInput};
pub use cluster_clock::ClockOffset;
pub use committed_log::{CommittedLog, CommittedLogInput};
pub use config::{LOG_MEMORY_BYTES, ReplicaConfig};
pub use dispatch::{Delivery, dispatch_outputs};
pub use driver::{AdminOperation, Driver, DriverInput};
pub use executor::{
    BLAME_RETENTION, BlamedWork, Executor, ExecutorInput, LogGate, Permit, SlowResult, SpeculationConfig,
    SpeculationCounts, SpeculationJob, SpeculationWorker, WorkId,
};
pub use export::{read_row_page, summarize_tables};
pub use inspector::{Inspector, InspectorInput};
pub use integrations::{
    EgressCommand, HandoverMessage, Integrations, IntegrationsInput, OutboundAttempt, PresenceCall,
    PresenceTracker, ShutdownStep,
};
pub use link_receiver::LinkReceiver;
pub use log_page::LogQuery;
pub use log_writer::{LogMaintainer, LogMaintainerInput, LogWriter, LogWriterInput};
pub use message::{LinkId, Now, Outbox, Output, ReplyAddress, StateMachine};
pub use mutation::{Mutation, Preparation, ReceivedMutation};
pub use observer::{CallStart, Measurement, Observer, Queue, Stage};
pub use peer_message::PeerMessage;
pub use query_queue::QueryQueue;
pub use query_worker::QueryWorker;
pub use room_access::{AccessJob, AccessResults};
pub use router::{Router, RouterInput};
pub use salvaged_records::SalvagedRecords;
pub use stored_data::{StoredData, StoredDataError};
pub use subscriptions::{
    MIN_WATCH_WORKER_COUNT, Subscriptions, SubscriptionsInput, WatchCounts, WatchQueue, WatchWorker,
};
