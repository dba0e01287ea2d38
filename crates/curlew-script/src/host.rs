//! What an interpreter needs from the process around it.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::Environment;

/// The `console` method that wrote a line. `console.log` is `Info`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogLevel {
    /// `console.debug`.
    Debug,
    /// `console.log` and `console.info`.
    Info,
    /// `console.warn`.
    Warn,
    /// `console.error`.
    Error,
}

impl LogLevel {
    pub(crate) fn from_method_name(name: &str) -> Self {
        match name {
            "debug" => Self::Debug,
            "warn" => Self::Warn,
            "error" => Self::Error,
            _ => Self::Info,
        }
    }
}

/// The clock and the log of an interpreter. Its methods are called inside the engine, where a panic aborts.
pub trait Host {
    /// Returns monotonic time, against which the time limit is measured. During a long call it is also read from a
    /// signal handler that has interrupted the engine, on a stack of a few KiB.
    fn read_clock(&self) -> Duration;

    /// Receives a line of `console` output from the procedure, task or room `source`. The lines of one call are
    /// limited in number and length. `message` is the application's text, and may hold control characters.
    fn write_log(&self, level: LogLevel, source: &str, message: &str);

    /// Returns the current variables of `ctx.env`. A transaction reads them at most once, apart from redaction.
    fn get_environment(&self) -> Arc<Environment> {
        Arc::default()
    }
}

thread_local! {
    /// It has no destructor, so a signal handler can read it.
    static EXCLUDED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A host whose clock leaves out the time for which this thread's calls have waited for memory.
pub(crate) struct HostWithoutWaits<H>(pub H);

impl<H: Host> Host for HostWithoutWaits<H> {
    fn read_clock(&self) -> Duration {
        self.0.read_clock().saturating_sub(EXCLUDED_TIME.get())
    }

    fn write_log(&self, level: LogLevel, source: &str, message: &str) {
        self.0.write_log(level, source, message);
    }

    fn get_environment(&self) -> Arc<Environment> {
        self.0.get_environment()
    }
}

/// Sets this thread's [`HostWithoutWaits`] back by `wait_time`, which has just passed on it.
pub(crate) fn exclude_wait(wait_time: Duration) {
    EXCLUDED_TIME.set(EXCLUDED_TIME.get() + wait_time);
}
