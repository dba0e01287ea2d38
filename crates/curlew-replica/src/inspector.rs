//! Does admins' slow reads, so that they delay no call: state hashes, pages of the log, and tables.

use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::admin::{BulkSessionId, TableRequest};
use curlew_state::Version;
use curlew_types::Payload;
use curlew_types::parallel::RunParallel;

use crate::executor::BlamedWork;
use crate::export::Exports;
use crate::import::check_import;
use crate::{
    LogQuery, Now, Outbox, Output, ReplyAddress, RouterInput, SharedInterpreter, StateMachine, WorkId,
};

/// An input of the [`Inspector`].
pub enum InspectorInput {
    /// Hashes a version for the router.
    ComputeHash(Version),
    /// Answers a request for a page of the log.
    FormatLog {
        /// The request.
        address: ReplyAddress,
        /// The records to return.
        query: LogQuery,
        /// The page ends at this version at the latest.
        version: Version,
        /// The stored batches that hold the page.
        batches: Vec<Bytes>,
    },
    /// Answers a step of an export or an import.
    ReadTable {
        /// Where the answer goes.
        address: ReplyAddress,
        /// The step.
        request: TableRequest,
        /// The id for an export that it opens.
        new_id: BulkSessionId,
        /// The node's current version.
        version: Version,
    },
    /// Unpins every version, because the node is about to load another state.
    ReleaseState,
    /// A node has crashed in this work. If it is one of the reads above, that fails instead of running.
    Blame(WorkId),
}

/// The state machine that does admins' slow reads.
pub struct Inspector {
    run_parallel: RunParallel,
    /// Runs the `publish` functions in an import's check.
    interpreter: SharedInterpreter,
    exports: Exports,
    blamed_work: BlamedWork,
}

impl Inspector {
    /// Creates an inspector that hashes on the threads of `run_parallel`.
    pub fn new(run_parallel: RunParallel, interpreter: SharedInterpreter) -> Self {
        Self { run_parallel, interpreter, exports: Exports::new(), blamed_work: BlamedWork::default() }
    }
}

impl StateMachine for Inspector {
    type Input = InspectorInput;

    fn handle_input(&mut self, now: Now, input: InspectorInput, outbox: &mut Outbox) {
        self.blamed_work.remove_expired(now.monotonic);
        match input {
            InspectorInput::ComputeHash(version) => {
                let compute_hashes = || {
                    let hash = version.compute_hash_in_parallel(self.run_parallel);
                    Ok((hash, version.compute_event_hashes(self.run_parallel)))
                };
                let result = self.blamed_work.run_unless_blamed(WorkId::from_hash("verify"), compute_hashes);
                outbox.push(Output::Router(RouterInput::HashComputed(version.cursor(), result)));
            }
            InspectorInput::FormatLog { address, query, version, batches } => {
                outbox.finish_admin(address, query.format_page(&version, &batches, &self.blamed_work));
            }
            InspectorInput::ReadTable { address, request, new_id, version } => match request {
                TableRequest::Open { tables, .. } => {
                    let work_id = WorkId::from_hash(("export", &tables));
                    let open_export = || self.exports.open(now.monotonic, new_id, version, &tables);
                    outbox.finish_admin(address, self.blamed_work.run_unless_blamed(work_id, open_export));
                }
                TableRequest::ReadRows { id, table, start_key } => {
                    let work_id = WorkId::from_hash(("rows", table, &start_key.0));
                    let read_rows = || self.exports.read_rows(now.monotonic, id, table, &start_key.0);
                    outbox.finish_admin(address, self.blamed_work.run_unless_blamed(work_id, read_rows));
                }
                TableRequest::Close(id) => {
                    self.exports.close(id);
                    outbox.acknowledge_admin(address, Ok(()));
                }
                TableRequest::CheckImport { arguments, tables, is_divisible } => {
                    let work_id = WorkId::from_hash(("import", &arguments.0));
                    let interpreter = &mut *self.interpreter.borrow_mut();
                    let run_check =
                        || check_import(interpreter, version, &Payload(arguments.0), &tables, is_divisible);
                    outbox.finish_admin(address, self.blamed_work.run_unless_blamed(work_id, run_check));
                }
            },
            InspectorInput::ReleaseState => self.exports.close_all(),
            InspectorInput::Blame(id) => self.blamed_work.insert(now.monotonic, id),
        }
    }

    fn run_step(&mut self, now: Now, _outbox: &mut Outbox) -> Option<Duration> {
        self.exports.remove_expired(now.monotonic)
    }
}
