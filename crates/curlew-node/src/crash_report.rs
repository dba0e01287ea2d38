//! Reports the request or task during which a thread crashed, so that it does not crash the next node too.
//!
//! The crashed thread is in a signal handler, so it only writes the work's id to a pipe, and waits. Another thread sends
//! the id to the peers, appends it to a file that this node reads at its next start, and blames it locally.

use std::fs::{self, OpenOptions};
use std::io::{self, PipeWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use curlew_replica::{BLAME_RETENTION, ExecutorInput, Output, PeerMessage, WorkId};
use curlew_storage::NODE_FILE_PREFIX;

use crate::dispatcher::Dispatcher;
use crate::machine_thread::spawn_thread;

/// How long the process outlives the crash. The crashed thread may hold a lock that the report needs.
const REPORT_DURATION: Duration = Duration::from_millis(250);

static REPORT_PIPE: OnceLock<PipeWriter> = OnceLock::new();

/// Passes the reports of this node's recent crashes to its machines, and prepares to report the next.
pub(crate) fn start_crash_reporter(data_directory: &Path, dispatcher: &Arc<Dispatcher>) -> io::Result<()> {
    let path = data_directory.join(format!("{NODE_FILE_PREFIX}crashes"));
    let is_expired = |metadata: fs::Metadata| {
        metadata.modified().is_ok_and(|time| time.elapsed().is_ok_and(|age| age > BLAME_RETENTION))
    };
    if fs::metadata(&path).is_ok_and(is_expired) {
        fs::remove_file(&path)?;
    }
    for &bytes in fs::read(&path).unwrap_or_default().as_chunks().0 {
        blame_locally(dispatcher, WorkId(u64::from_le_bytes(bytes)));
    }

    let (mut reader, writer) = io::pipe()?;
    REPORT_PIPE.get_or_init(|| writer);
    curlew_script::set_crash_handler(handle_crash);
    let dispatcher = Arc::clone(dispatcher);
    spawn_thread("crash-reporter", move || {
        let mut bytes = [0; _];
        while reader.read_exact(&mut bytes).is_ok() {
            let id = WorkId(u64::from_le_bytes(bytes));
            if let Some(transport) = dispatcher.transport.get() {
                transport.broadcast(&PeerMessage::Blame(id).encode());
            }
            // The file needs no sync: losing it costs one more crash.
            let file = OpenOptions::new().create(true).append(true).mode(0o600).open(&path);
            let save_error = file.and_then(|mut file| file.write_all(&bytes)).err();
            // The other threads run for `REPORT_DURATION` more, and may get a resent attempt.
            blame_locally(&dispatcher, id);
            tracing::error!(?save_error, "the node crashed in a request or task, which will not run again");
        }
    });
    Ok(())
}

fn blame_locally(dispatcher: &Dispatcher, id: WorkId) {
    dispatcher.wake_threads(dispatcher.deliver_input(Output::Executor(ExecutorInput::Blame(id))));
}

fn handle_crash() {
    if let (Some(WorkId(id)), Some(mut pipe)) = (WorkId::get_running(), REPORT_PIPE.get())
        && pipe.write_all(&id.to_le_bytes()).is_ok()
    {
        std::thread::sleep(REPORT_DURATION);
    }
}
