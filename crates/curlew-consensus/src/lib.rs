//! Orders entries with Raft, and keeps that order safe on empty, damaged and old disks.
//!
//! [`Consensus`] does no I/O and reads no clock. The caller feeds it a batch of inputs through the
//! `handle_*` methods, then drains [`Consensus::poll_output`], and calls
//! [`Consensus::handle_timeout`] no later than [`Consensus::poll_timeout`].
//!
//! The `raft` crate decides elections, log matching and commitment. This crate owns every timer,
//! heartbeats, flow control, read barriers, the order of writes and messages, and membership.
//! `docs/operations/recovery.md` states the fault model, and `docs/internals/architecture.md` the layers of the modules.

mod admin;
mod api;
mod applier;
mod boot;
mod bootstrap;
mod candidacy;
mod clock_offset;
mod cluster_match;
mod config;
mod consensus;
mod context;
mod discovery;
mod election;
mod entry_reader;
mod error;
mod follower;
mod group;
mod kept_files;
mod leader;
mod log;
mod majority_proof;
mod membership;
mod message;
mod node;
mod paths;
mod peers;
mod placement;
mod reads;
mod reconfiguration;
mod recovery;
mod rejoin;
mod replication;
mod seal;
mod sealing;
mod stalls;
mod status;
mod tail_fetch;
mod tail_requests;
mod trust;
mod voting;
mod writes;

pub use api::{Output, Status, Writable, WriteId};
pub use boot::{LocalCheckpoint, StoredLog};
pub use config::{Config, ReadSeqRange, Timeouts};
pub use consensus::Consensus;
pub use entry_reader::get_proposal;
pub use error::{AdminError, CheckpointRefused, Refused, StartError};
pub use membership::{AppliedState, CommittedEntry, EntryPayload, MemberInfo, MemberRole, Membership};
pub use message::{AdminReport, Message};

#[cfg(test)]
mod tests;
