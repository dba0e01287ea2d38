//! Tests that run whole clusters of [`crate::Consensus`] on simulated disks and a simulated network.

mod abandoned_recoveries;
mod administration;
mod checkpoint_sources;
mod cluster;
mod damaged_logs;
mod decoding;
mod disk_faults;
mod foreign_directories;
mod handovers;
mod histories;
mod interrupted_recoveries;
mod known_issues;
mod layers;
mod leaderless_catch_up;
mod node;
mod operator;
mod placement;
mod random_faults;
mod replicas;
mod replication;
mod returning_members;
mod rollbacks;
mod sealing;
mod slow_environments;
