//! Turns stored batches into a page of `/v1/log`.

use bytes::Bytes;
use curlew_protocol::admin::LogPage;
use curlew_state::{Batch, Effect, LogFormatter, Version};
use curlew_storage::StorageError;
use curlew_types::{CallError, Seq, SystemCode, TableId};

use crate::WorkId;
use crate::committed_log::{BatchReader, LogWindow};
use crate::executor::BlamedWork;

/// A page of the log ends with the line that takes it past this size. A line can be a hundred times its record.
const TARGET_LOG_PAGE_BYTES: usize = 4 << 20;
/// A page is formatted from batches of this size, or of the larger one if it shows only some tables.
const PAGE_BATCH_BYTES: usize = 1 << 20;
const FILTERED_PAGE_BATCH_BYTES: usize = 4 << 20;

/// What an admin reads of the log.
#[derive(Default)]
pub struct LogQuery {
    /// The first record, or `None` for the oldest retained one.
    pub from: Option<Seq>,
    /// The tables whose changes are shown, by their present names. With none, every record is shown whole.
    pub tables: Vec<String>,
}

impl LogQuery {
    /// Returns the stored batches for [`Self::format_page`].
    pub(crate) fn read_batches(
        &self,
        reader: &mut BatchReader,
        window: &LogWindow,
        version: &Version,
    ) -> Result<Vec<Bytes>, StorageError> {
        if self.from > Some(version.seq()) {
            return Ok(Vec::new());
        }
        let max_bytes = if self.tables.is_empty() { PAGE_BATCH_BYTES } else { FILTERED_PAGE_BATCH_BYTES };
        reader.read_batches(window, self.from, max_bytes)
    }

    fn find_table_ids(&self, version: &Version) -> Result<Vec<TableId>, CallError> {
        let find_id = |name: &String| {
            let table = version.catalog().tables().find(|table| *table.name == **name);
            let message = || format!("the application has no table {name:?}");
            table.map(|table| table.id).ok_or_else(|| CallError::system(SystemCode::NotFound, message()))
        };
        self.tables.iter().map(find_id).collect()
    }

    /// Formats consecutive stored `batches`, the first of which is the last that starts at or before `self.from`.
    pub(crate) fn format_page(
        &self,
        version: &Version,
        batches: &[Bytes],
        blamed_work: &BlamedWork,
    ) -> Result<LogPage, CallError> {
        let table_ids = self.find_table_ids(version)?;
        let decompress = |bytes| Batch::decompress(bytes).expect("a committed batch can be decompressed");
        let (batches, mut records, mut last_id) =
            (Vec::from_iter(batches.iter().map(decompress)), Vec::new(), None);
        for bytes in &batches {
            let batch = Batch::decode(bytes).expect("a committed batch can be decoded");
            if last_id.is_none_or(|last_id| last_id == batch.predecessor) {
                last_id = Some(batch.id);
                records.extend(batch.records);
            }
        }
        let oldest = records.first().map_or(version.seq().next(), |record| record.seq);
        let mut formatter = LogFormatter::new(version);
        // If `from` is past `batches`, the page is empty and names it as the next record.
        let from = self.from.unwrap_or_else(|| oldest.max(formatter.find_min_seq())).max(Seq(1));
        if from < oldest {
            let message =
                format!("record {from} is no longer in this node's log, which starts at record {oldest}");
            return Err(CallError::system(SystemCode::LogCompacted, message));
        }
        let (mut lines, mut page_bytes, mut next) = (Vec::new(), 0, from);
        for mut record in records.into_iter().filter(|record| (from..=version.seq()).contains(&record.seq)) {
            if !table_ids.is_empty() {
                (record.effects).retain(
                    |effect| matches!(effect, Effect::WriteRow { table, .. } if table_ids.contains(table)),
                );
            }
            if table_ids.is_empty() || !record.effects.is_empty() {
                let id = WorkId::from_hash(("log", version.epoch(), record.seq));
                let is_blamed = blamed_work.contains(|| id);
                if is_blamed && lines.is_empty() {
                    return Err(create_blame_error(record.seq));
                }
                if is_blamed || page_bytes >= TARGET_LOG_PAGE_BYTES {
                    break;
                }
                let line = id.run_work(|| formatter.format_record(&record))?;
                page_bytes += line.len();
                lines.push(line);
            }
            next = record.seq.next();
        }
        Ok(LogPage {
            replaced_table: (!table_ids.is_empty())
                .then(|| formatter.find_table_replacement(&self.tables, from))
                .flatten(),
            next,
            lines,
            applied_seq: version.seq(),
            epoch: version.epoch(),
            branch: version.cursor().branch,
            ended_branches: version.read_ended_branches(),
        })
    }
}

fn create_blame_error(seq: Seq) -> CallError {
    let message =
        format!("a node crashed while it formatted record {seq}; read the log from record {}", seq.next());
    CallError::system(SystemCode::FailedPrecondition, message)
}
