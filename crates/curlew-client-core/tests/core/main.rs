//! Tests of the sans-IO core: scripted scenarios, and a seeded run against a faulty model of a cluster.

mod backoffs;
mod calls;
mod connection;
mod crashes;
mod harness;
mod moves;
mod overload;
mod rooms;
mod saving;
mod simulation;
mod subjects;
mod uploads;
mod watches;
