//! Seeded crash, corruption and transfer tests on the in-memory disk.

mod cache_eviction;
mod checkpoint;
mod fixture;
mod inherited_files;
mod load_limit;
mod superseded;
mod transfer;
mod wal_crash;
mod wal_damage;
mod wal_reader;
mod wal_salvage;
