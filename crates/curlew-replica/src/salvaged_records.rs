//! Reads every intact record of a data directory whose log or checkpoint is damaged, for `curlew log --data-dir`.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use curlew_consensus::{StoredLog, get_proposal};
use curlew_protocol::admin::LogPage;
use curlew_state::{Batch, LogFormatter, LogSchemas, Version};
use curlew_storage::{CheckpointStore, Disk, SalvagedLog};
use curlew_types::Seq;

use crate::executor::BlamedWork;
use crate::{LogQuery, StoredDataError};

/// A page is formatted from batches of about this stored size.
const PAGE_BATCH_BYTES: usize = 1 << 20;

/// The records in the intact frames of a log. They need no state, and only the catalogs of the checkpoint.
pub struct SalvagedRecords {
    version: Version,
    /// The stored batches in ascending order, each with its records.
    batches: Vec<(RangeInclusive<Seq>, Bytes)>,
}

impl SalvagedRecords {
    /// Loads the whole log on `disk`, and changes nothing.
    pub fn load(disk: Arc<dyn Disk>) -> Result<Self, StoredDataError> {
        let (log, mut schemas, mut batches) =
            (SalvagedLog::read(Arc::clone(&disk), None)?, LogSchemas::default(), Vec::new());
        CheckpointStore::new(disk).visit_intact_ranges(LogSchemas::TREE, |entries| {
            entries.iter().all(|(key, value)| schemas.add_stored_entry(key, value));
        })?;
        for data in log.runs.iter().flat_map(|run| &run.entries).filter_map(get_proposal) {
            let bytes = Batch::decompress(data)?;
            let batch = Batch::decode(&bytes)?;
            if schemas.add_batch(&batch) {
                batches
                    .push((batch.records[0].seq..=batch.records[batch.records.len() - 1].seq, data.clone()));
            }
        }
        let epoch = log.state.as_deref().and_then(StoredLog::decode_epoch).unwrap_or_default();
        Ok(Self { version: schemas.build_version(epoch), batches })
    }

    /// Returns the runs of consecutive records that are readable.
    pub fn list_runs(&self) -> Vec<RangeInclusive<Seq>> {
        let runs = self.batches.chunk_by(|(left, _), (right, _)| left.end().next() == *right.start());
        runs.map(|run| *run[0].0.start()..=*run[run.len() - 1].0.end()).collect()
    }

    /// Returns the first page of the readable records that `query` selects. It skips those that a gap holds.
    pub fn read_log_page(&self, query: &LogQuery) -> Result<LogPage, StoredDataError> {
        let from = query.from.unwrap_or_else(|| LogFormatter::new(&self.version).find_min_seq());
        let later = &self.batches[self.batches.partition_point(|(seqs, _)| *seqs.end() < from)..];
        let mut page_bytes = 0;
        let batches = later.iter().map(|(_, data)| data.clone()).take_while(|data| {
            page_bytes += data.len();
            page_bytes - data.len() < PAGE_BATCH_BYTES
        });
        let from = later.first().map_or(from, |(seqs, _)| from.max(*seqs.start()));
        let query = LogQuery { from: Some(from), tables: query.tables.clone() };
        Ok(query.format_page(&self.version, &Vec::from_iter(batches), &BlamedWork::default())?)
    }
}
