//! Passes log lines to a thread that writes them, so that no other thread waits for standard error.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use prometheus::IntCounter;

use crate::spawn::spawn_thread;

/// The lines that wait while the output is blocked. Further ones are dropped.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// How long an ending process waits for its last lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct LogQueue {
    state: Mutex<QueueState>,
    has_changed: Condvar,
    /// The lines that found the queue full, or whose write failed.
    pub dropped_count: IntCounter,
}

#[derive(Default)]
struct QueueState {
    lines: Vec<Vec<u8>>,
    /// It includes the lines that the thread is writing.
    size_bytes: usize,
}

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start(output: impl Write + Send + 'static) -> Arc<Self> {
        let help = "Log lines that were dropped, because standard error was blocked or failed.";
        let queue = Arc::new(Self {
            state: Mutex::default(),
            has_changed: Condvar::new(),
            dropped_count: IntCounter::new("curlew_log_dropped_lines_total", help)
                .expect("the name is valid"),
        });
        let shared_queue = Arc::clone(&queue);
        spawn_thread("log-output", move || shared_queue.write_lines(output));
        queue
    }

    pub fn push_line(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.size_bytes + line.len() > MAX_QUEUED_BYTES {
            return self.dropped_count.inc();
        }
        state.size_bytes += line.len();
        state.lines.push(line.to_vec());
        self.has_changed.notify_all();
    }

    /// Waits until the queue is empty, for at most [`FLUSH_TIMEOUT`].
    pub fn wait_until_written(&self) {
        self.has_changed.wait_while_for(&mut self.state.lock(), |state| state.size_bytes > 0, FLUSH_TIMEOUT);
    }

    fn write_lines(&self, mut output: impl Write) -> ! {
        let mut reported_count = 0;
        loop {
            let mut state = self.state.lock();
            self.has_changed.wait_while(&mut state, |state| state.lines.is_empty());
            let lines = std::mem::take(&mut state.lines);
            drop(state);
            // One write for each line keeps the lines of processes that share a pipe apart.
            let failure_count = lines.iter().filter(|line| output.write_all(line).is_err()).count();
            self.dropped_count.inc_by(failure_count as u64);
            self.state.lock().size_bytes -= lines.iter().map(Vec::len).sum::<usize>();
            self.has_changed.notify_all();
            let dropped_count = self.dropped_count.get();
            if failure_count == 0 && dropped_count > reported_count {
                tracing::warn!(line_count = dropped_count - reported_count, "log lines were dropped");
                reported_count = dropped_count;
            }
        }
    }
}

/// The subscriber writes each entry with one call.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
