//! Fault tests of real five-node clusters, through signals, sockets, files and the public interfaces.
//!
//! `docs/reference/guarantees.md` maps each promise and failure case to its tests.

mod calls;
mod crashes;
mod disk_space;
mod disks;
mod documentation;
mod gateways;
mod membership;
mod mixed;
mod overload;
mod partitions;
mod pauses;
mod procedures;
mod recovery;
mod regions;
mod rival_epochs;
mod support;
mod tasks;
mod upgrades;
