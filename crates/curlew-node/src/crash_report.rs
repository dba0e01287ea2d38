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
use crate::spawn::spawn_thread;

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

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::sync::{Arc, mpsc};

    use curlew_gateway::token::Identity;
    use curlew_gateway::{
        Connector, CrashGuard, CrashRegistry, Gateway, GatewayConfig, GatewaySink, LinkSender, LinkTarget,
        TokenAuthority, TokenVerifier, Topology,
    };
    use curlew_protocol::link::LinkRequest;
    use curlew_replica::WorkId;
    use curlew_types::{CallError, ClusterSecret, SystemCode};

    use crate::blamed_inputs::BlamedInputs;

    struct SilentNode;

    impl Connector for SilentNode {
        fn connect(&self, _: LinkTarget, _: Arc<dyn GatewaySink>) -> Box<dyn LinkSender> {
            Box::new(Self)
        }
    }

    impl LinkSender for SilentNode {
        fn send(&mut self, _: Vec<LinkRequest>) {}
    }

    /// Reports what a crash would blame while a gateway's thread verifies a token.
    struct WorkReporter(mpsc::Sender<Option<WorkId>>);

    impl TokenAuthority for WorkReporter {
        fn verify_token(&self, _: &str, _: u64) -> Result<Identity, CallError> {
            self.0.send(WorkId::get_running()).unwrap();
            Err(CallError::system(SystemCode::InvalidToken, "the test accepts no token"))
        }

        fn get_generation(&self) -> u64 {
            0
        }
    }

    #[test]
    fn a_gateway_handles_a_request_as_work_that_a_crash_blames() {
        let (sender, work_ids) = mpsc::channel();
        let blamed_inputs = &*Box::leak(Box::new(BlamedInputs::new(std::time::Instant::now())));
        let tokens =
            TokenVerifier::new(ClusterSecret::generate([7; 32]), Some(Arc::new(WorkReporter(sender))));
        let config = GatewayConfig {
            shard_count: 1,
            crash_guard: CrashGuard::new(blamed_inputs),
            ..GatewayConfig::new("gateway".into(), tokens, Topology::Embedded)
        };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let gateway = Gateway::start(config, listener, Arc::new(SilentNode)).unwrap();
        let mut stream = TcpStream::connect(gateway.get_local_address()).unwrap();
        // The token's header is `{"alg":"RS256"}`.
        let headers = "Host: test\r\nAuthorization: Bearer eyJhbGciOiJSUzI1NiJ9.e30.AA\r\nContent-Length: 2";
        write!(stream, "POST /v1/call/save HTTP/1.1\r\n{headers}\r\n\r\n{{}}").unwrap();
        let work_id = work_ids.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
        let work_id = work_id.expect("the token's verification has an id");
        assert!(!blamed_inputs.is_blamed(work_id.0));
        blamed_inputs.add_blame(work_id);
        assert!(blamed_inputs.is_blamed(work_id.0) && !blamed_inputs.is_blamed(!work_id.0));
    }

    #[test]
    fn the_threads_of_a_parallel_run_have_the_work_of_its_caller() {
        WorkId::replace_running(Some(WorkId(7)));
        crate::run_parallel(4, &|_| assert_eq!(WorkId::get_running(), Some(WorkId(7))));
    }
}
