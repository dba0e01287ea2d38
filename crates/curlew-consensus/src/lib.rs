//! Orders entries with Raft, and keeps that order safe on empty, damaged and old disks.
//!
//! [`Consensus`] does no I/O and reads no clock. The caller feeds it a batch of inputs through the
//! `handle_*` methods, then drains [`Consensus::poll_output`], and calls
//! [`Consensus::handle_timeout`] no later than [`Consensus::poll_timeout`].
//!
//! The `raft` crate decides elections, log matching and commitment. This crate owns every timer,
//! heartbeats, flow control, read barriers, the order of writes and messages, and membership.
//! `docs/recovery.md` states the fault model.

mod admin;
mod api;
mod boot;
mod checkpoint;
mod consensus;
mod contradiction;
mod election;
mod entry_reader;
mod epochs;
mod follower;
mod founding;
mod group;
mod leader;
mod log;
mod membership;
mod message;
mod peers;
mod reads;
mod reconfiguration;
mod recovery;
mod rejoin;
mod replication;
mod restore;
mod seal;
mod stalls;
mod status;
mod sync_quorum;
mod writes;

pub use api::{
    AdminError, CheckpointRefused, Config, LocalCheckpoint, Output, ReadSeqRange, Refused, StartError,
    Status, Timeouts, Writable, WriteId,
};
pub use boot::StoredLog;
pub use consensus::Consensus;
pub use membership::{AppliedState, CommittedEntry, EntryPayload, MemberInfo, MemberRole, Membership};
pub use message::{MESSAGE_VERSION, Message};

#[cfg(test)]
mod tests;
