//! The load generator and history checker behind `curlew-bench` and the fault tests.
//!
//! [`run_on_cluster`] runs a [`Workload`] on a local cluster while a closure injects faults, and returns a
//! [`Summary`] with the violations. Underneath, workers drive the clients and record a
//! [`History`](history::History), which [`check_history`] checks. `docs/internals/benchmark.md` describes the method.

mod action;
mod affinity;
pub mod app;
mod broadcast;
mod caller;
mod capacity;
mod check;
mod checkpoints;
mod clock;
mod closed_loop;
mod cluster;
mod counters;
mod dataset;
mod deliveries;
mod error;
mod fan_out;
mod fault_cost;
mod forum;
mod goodput;
pub mod history;
mod interference;
mod latency;
mod link_load;
mod live_queries;
mod measure;
mod mix;
mod overload;
mod pool;
mod profile;
mod run;
mod search;
mod seed_cache;
mod series;
mod slow_machine;
mod summary;
mod threads;
mod timeline;
mod transfer;
mod usage;
mod valkey;
mod worker;
mod workload;

pub use action::Action;
pub use broadcast::{BroadcastSpec, Transport};
pub use capacity::{CapacityAttempt, CapacityCriterion, search_capacity};
pub use check::{HistoryFindings, ViolationKind, Violations, check_history};
pub use clock::Clock;
pub use closed_loop::{ClosedLoop, LoopApplication};
pub use cluster::ClusterAccess;
pub use dataset::{Dataset, DatasetSpec};
pub use error::BenchError;
pub use fan_out::{BunOptions, FanOut, FanOutSummary};
pub use interference::InterferenceSummary;
pub use live_queries::summary::WatchSummary;
pub use mix::Mix;
pub use overload::{Overload, OverloadStepSummary, OverloadSummary};
pub use pool::{PoolOptions, WORKER_SUBCOMMAND, WorkerHost, serve_worker};
pub use profile::{LocalOptions, Profile, kill_and_restart_leader};
pub use run::{read_secret, run_on_cluster, run_on_urls, run_on_valkey};
pub use series::Series;
pub use slow_machine::{PacketFault, SlowFault, SlowMachine, SlowTarget};
pub use summary::{BroadcastSummary, StepSummary, Summary, format_fields};
pub use threads::{ProcessClass, ThreadCores};
pub use timeline::Timeline;
pub use valkey::ValkeyOptions;
pub use workload::{LoadShape, Workload};
