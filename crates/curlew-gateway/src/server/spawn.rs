//! Starts the gateway's threads.

use std::io;
use std::thread::{self, JoinHandle};

/// Spawns a thread whose panic ends the process. Without its thread, a shard's clients would wait forever
/// on a process that looks alive.
pub(super) fn spawn_thread(name: String, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name).spawn(|| {
        if std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)).is_err() {
            std::process::abort();
        }
    })
}
