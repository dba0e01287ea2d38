//! A seeded, deterministic simulator of a whole cluster. `docs/internals/simulator.md` is its manual.
//!
//! It runs the production replica, storage, gateway core, client core and interpreter on one
//! thread, on a simulated network, disks and clocks. Read `run` first: it is one seed's schedule.
//!
//! | Module | Job |
//! |---|---|
//! | `world`, `network`, `host` | The event queue, the routes, and the servers' processes and threads. |
//! | `application`, `clients` | The procedures, and the clients that call them. |
//! | `config`, `faults` | What a seed decides before and during its run. |
//! | `check`, `coverage` | The promises, and the counts of what was reached. |
//! | `scenarios` | Scripted schedules, as tests. |

mod application;
mod check;
mod clients;
mod config;
mod coverage;
mod faults;
mod host;
mod network;
mod random;
mod run;
#[cfg(test)]
mod scenarios;
mod sweep;
mod world;

pub use coverage::Coverage;
pub use run::{Failure, Report, THREAD_STACK_BYTES, run_seed};
pub use sweep::{Sweep, has_split, run_seeds};
