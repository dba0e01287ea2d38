//! Tests of the gateway against a model of a cluster: the core in simulated time, and the server over
//! loopback.

mod binding;
mod client;
mod crashes;
mod freshness;
mod hidden_events;
mod hot_rooms;
mod http_responses;
mod layers;
mod limits;
mod links;
mod loopback;
mod model;
mod old_requests;
mod operations;
mod output;
mod paths;
mod random_faults;
mod record_ends;
mod scenarios;
mod server;
mod simulation;
mod slow_clock;
mod tls;
mod tokens;
mod watches;
