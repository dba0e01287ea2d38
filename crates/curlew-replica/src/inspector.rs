//! Does admins' slow reads, so that they delay no call: state hashes, pages of the log, and tables.

use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::admin::{BulkSessionId, LogPage, TableRequest};
use curlew_state::{Batch, LogFormatter, Version};
use curlew_types::parallel::RunParallel;
use curlew_types::{CallError, Payload, Seq, SystemCode};

use crate::executor::BlamedWork;
use crate::export::Exports;
use crate::import::check_import;
use crate::{Now, Outbox, Output, ReplyAddress, RouterInput, SharedInterpreter, StateMachine, WorkId};

/// A page of the log ends with the line that takes it past this size. A line can be a hundred times its record.
const TARGET_LOG_PAGE_BYTES: usize = 4 << 20;

/// A page is formatted from batches through the one that takes them past this size.
const TARGET_PAGE_BATCH_BYTES: usize = 512 << 10;

/// An input of the [`Inspector`].
pub enum InspectorInput {
    /// Hashes a version for the router.
    ComputeHash(Version),
    /// Answers a request for a page of the log.
    FormatLog {
        /// The request.
        address: ReplyAddress,
        /// The first record to return, or `None` for the oldest retained one.
        from: Option<Seq>,
        /// The page ends at this version at the latest.
        version: Version,
        /// Consecutive committed batches, from the last one that starts at or before `from`.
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

pub(crate) fn get_first_seq(batch: &[u8]) -> Seq {
    Batch::decode(batch).expect("a committed batch can be decoded").records[0].seq
}

/// Takes as many of `batches` as one page of the log covers.
pub(crate) fn collect_page_batches(batches: impl Iterator<Item = Bytes>) -> Vec<Bytes> {
    let mut page_bytes = 0;
    let take_batch = |bytes: Bytes| {
        let is_full = page_bytes >= TARGET_PAGE_BATCH_BYTES;
        page_bytes += bytes.len();
        (!is_full).then_some(bytes)
    };
    batches.map_while(take_batch).collect()
}

pub(crate) fn format_log_page(
    from: Option<Seq>,
    version: &Version,
    batches: &[Bytes],
    blamed_work: &BlamedWork,
) -> Result<LogPage, CallError> {
    let mut records = Vec::new();
    let mut last_id = None;
    for bytes in batches {
        let batch = Batch::decode(bytes).expect("a committed batch can be decoded");
        if last_id.is_none_or(|last_id| last_id == batch.predecessor) {
            last_id = Some(batch.id);
            records.extend(batch.records);
        }
    }
    let oldest = records.first().map_or(version.seq().next(), |record| record.seq);
    let mut formatter = LogFormatter::new(version);
    // If `from` is past `batches`, the page is empty and names it as the next record.
    let from = from.unwrap_or_else(|| oldest.max(formatter.find_min_seq())).max(Seq(1));
    if from < oldest {
        let message =
            format!("record {from} is no longer in this node's log, which starts at record {oldest}");
        return Err(CallError::system(SystemCode::LogCompacted, message));
    }
    let selected = records.iter().filter(|record| (from..=version.seq()).contains(&record.seq));
    let (mut lines, mut page_bytes) = (Vec::new(), 0);
    for record in selected {
        page_bytes += lines.last().map_or(0, String::len);
        if page_bytes >= TARGET_LOG_PAGE_BYTES {
            break;
        }
        let id = WorkId::from_hash(("log", version.epoch(), record.seq));
        match (blamed_work.contains(|| id), lines.is_empty()) {
            (false, _) => lines.push(id.run_work(|| formatter.format_record(record))?),
            (true, false) => break,
            (true, true) => {
                let message = format!(
                    "a node crashed while it formatted record {}; read the log from record {}",
                    record.seq,
                    record.seq.next()
                );
                return Err(CallError::system(SystemCode::FailedPrecondition, message));
            }
        }
    }
    Ok(LogPage {
        next: Seq(from.0 + lines.len() as u64),
        lines,
        applied_seq: version.seq(),
        epoch: version.epoch(),
        branch: version.cursor().branch,
        ended_branches: version.read_ended_branches(),
    })
}

impl StateMachine for Inspector {
    type Input = InspectorInput;

    fn handle_input(&mut self, now: Now, input: InspectorInput, outbox: &mut Outbox) {
        self.blamed_work.remove_expired(now.monotonic);
        match input {
            InspectorInput::ComputeHash(version) => {
                outbox.push(Output::Router(RouterInput::HashComputed(
                    version.cursor(),
                    version.compute_hash_in_parallel(self.run_parallel),
                )));
            }
            InspectorInput::FormatLog { address, from, version, batches } => {
                outbox.finish_admin(address, format_log_page(from, &version, &batches, &self.blamed_work));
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
