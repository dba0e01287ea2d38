//! The replicated state: tables, indexes, tasks, call outcomes and event history.
//!
//! The leader runs each call in a [`Transaction`] on its [`Overlay`], which yields a [`Record`] in
//! an encoded [`Batch`]. Every node applies committed batches to its [`State`], and publishes
//! immutable [`Version`]s for queries, event streams and checkpoints.
//!
//! All of the state is in the trees that `store` lists. Anything else is a cache of them.

mod actions;
mod apply;
mod backup;
mod batch;
mod builtin_tables;
mod cluster_version;
mod config;
mod deploy;
mod encoding;
mod failed_tasks;
mod history;
mod legacy_recoveries;
mod loader;
mod log_formatter;
mod log_schemas;
mod metadata;
mod outcome_budget;
mod outcomes;
mod overlay;
mod pauses;
mod read_set;
mod record;
mod record_size;
mod references;
mod response_budget;
mod restored_actions;
mod restored_revocations;
mod revocations;
mod rows;
mod serial_skips;
mod size_limit;
mod speculation;
mod stalled_time;
mod state;
mod store;
mod task_positions;
mod tasks;
mod transaction;
mod version;

pub use actions::{ClaimedAction, ScheduledAction};
pub use apply::{
    Applied, AppliedCall, AppliedRecord, AppliedRecords, AppliedTask, MAX_APPLY_HELPER_COUNT, ReportedEvent,
    ReportedRecord, run_apply_helper,
};
pub use backup::BackupContents;
pub use batch::{Batch, BatchError, BatchId};
pub use builtin_tables::BuiltinTable;
pub use config::StateConfig;
pub use deploy::{Bundle, DeployAdvance, DeployStep, PreparedDeploy};
pub use history::{EventHashes, HistoryPage};
pub use loader::{LoadError, StateLoader};
pub use log_formatter::LogFormatter;
pub use log_schemas::LogSchemas;
pub use metadata::decode_ended_branches;
pub use outcomes::{Admission, Outcome, PreparedAdmission};
pub use overlay::{EncodedBatch, LocalCatalog, Overlay};
pub use read_set::{ReadIndex, ReadInputs, ReadSet, ReadTracker, RecentWrites, TreeSet, WrittenKeys};
pub use record::{CallOrigin, CallOriginOf, Effect, Origin, Record, TaskOccurrence, Text};
pub use response_budget::ResponseBudget;
pub use restored_revocations::RevocationTimes;
pub use rows::{SERIAL_BLOCK_KEY_COUNT, decode_skipped_key_count};
pub use serial_skips::{choose_serial_offset, create_max_offset_decoder};
pub use size_limit::SizeLimit;
pub use speculation::{Prediction, SerialCounts, Speculation, SpeculationError, Speculator};
pub use stalled_time::{STALLED_TIME_TREE, decode_stalled_time_ms};
pub use state::State;
pub use store::{METADATA_TREE, PAUSES_TREE, RESTORE_TIME_KEY, REVOCATIONS_TREE, SERIALS_TREE, TreeId};
pub use task_positions::TaskPosition;
pub use tasks::{DueTask, Recurrence, Task, TaskBacklog, TaskKey};
pub use transaction::{ActionInputs, MissingTarget, ScanOptions, ScheduleOptions, Transaction};
pub use version::Version;
