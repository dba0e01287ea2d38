//! Tests of the `curlew` binary and real local clusters, through the command line and HTTP only.

mod backups;
mod codegen;
mod commands;
mod data;
mod deploys;
mod durability;
mod failures;
mod foreign_directories;
mod import_checks;
mod import_replace;
mod imports;
mod local;
mod monitoring;
mod pauses;
mod processes;
mod rooms;
mod schema;
mod security;
mod size_limits;
mod snapshots;
mod stopped_transfers;
mod stored_formats;
mod support;
mod tasks;
mod tls;
mod verdicts;
