//! Does admins' slow reads, so that they delay no call: state hashes and pages of the log.

use bytes::Bytes;
use curlew_protocol::admin::LogPage;
use curlew_state::{Batch, LogFormatter, Version};
use curlew_types::{CallError, Seq, SystemCode};

use crate::{Now, Outbox, Output, ReplyAddress, RouterInput, StateMachine};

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
}

/// The state machine that does admins' slow reads.
pub struct Inspector;

fn format_log_page(from: Option<Seq>, version: &Version, batches: &[Bytes]) -> Result<LogPage, CallError> {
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
    let from = from.unwrap_or(oldest).max(Seq(1));
    if from < oldest {
        let message =
            format!("record {from} is no longer in this node's log, which starts at record {oldest}");
        return Err(CallError::system(SystemCode::LogCompacted, message));
    }
    let mut formatter = LogFormatter::new(version);
    let selected = records.iter().filter(|record| (from..=version.seq()).contains(&record.seq));
    let lines = selected.map(|record| formatter.format_record(record)).collect::<Result<Vec<_>, _>>()?;
    Ok(LogPage { next: Seq(from.0 + lines.len() as u64), lines, applied_seq: version.seq() })
}

impl StateMachine for Inspector {
    type Input = InspectorInput;

    fn handle_input(&mut self, _now: Now, input: InspectorInput, outbox: &mut Outbox) {
        match input {
            InspectorInput::ComputeHash(version) => {
                outbox.push(Output::Router(RouterInput::HashComputed(
                    version.cursor(),
                    version.compute_hash(),
                )));
            }
            InspectorInput::FormatLog { address, from, version, batches } => {
                match format_log_page(from, &version, &batches) {
                    Ok(page) => outbox.answer_admin(address, &page),
                    Err(error) => outbox.refuse_admin(address, error),
                }
            }
        }
    }
}
