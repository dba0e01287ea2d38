//! Tests of the `curlew` binary and real local clusters, through the command line and HTTP only.

mod commands;
mod data;
mod deploys;
mod durability;
mod failures;
mod local;
mod rooms;
mod schema;
mod support;
mod tasks;
mod tls;
