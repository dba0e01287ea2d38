//! Runs an application's code in the command's own process, without a cluster.

use std::time::{Duration, Instant};

use anyhow::anyhow;
use curlew_bundler::Bundle;
use curlew_script::{Host, Interpreter, LogLevel, THREAD_STACK_BYTES};
use curlew_state::{Overlay, State};
use curlew_types::{CallError, Manifest};

use crate::output::print_notice;

/// Writes `console` output to standard error.
pub struct TerminalHost {
    created_at: Instant,
}

impl TerminalHost {
    pub fn new() -> Self {
        Self { created_at: Instant::now() }
    }
}

impl Host for TerminalHost {
    fn read_clock(&self) -> Duration {
        self.created_at.elapsed()
    }

    fn write_log(&self, _: LogLevel, source: &str, message: &str) {
        print_notice(format_args!("[{source}] {message}"));
    }
}

/// Runs `work` on a thread whose stack holds a procedure above the test that calls it.
pub fn run_on_interpreter_thread<T: Send>(
    work: impl FnOnce() -> anyhow::Result<T> + Send,
) -> anyhow::Result<T> {
    std::thread::scope(|scope| {
        let thread =
            std::thread::Builder::new().stack_size(2 * THREAD_STACK_BYTES).spawn_scoped(scope, work)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Returns the declarations of `bundle`, if an empty cluster would accept them.
pub fn describe_bundle(interpreter: &mut Interpreter, bundle: &Bundle) -> anyhow::Result<Manifest> {
    let describe_error = |error: CallError| anyhow!("{}", error.admin_message.unwrap_or(error.message));
    let manifest = interpreter.describe_bundle(&bundle.code, &bundle.source_map).map_err(describe_error)?;
    Overlay::new(State::new().publish()).prepare_deploy(manifest.clone(), &[]).map_err(describe_error)?;
    Ok(manifest)
}
