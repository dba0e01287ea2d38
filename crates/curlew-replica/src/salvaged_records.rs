//! Reads every intact record of a data directory whose log or checkpoint is damaged, for `curlew log --data-dir`.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use curlew_consensus::{StoredLog, get_proposal};
use curlew_protocol::admin::LogPage;
use curlew_state::{Batch, BatchError, LogFormatter, LogSchemas, Version};
use curlew_storage::{CheckpointStore, Disk, SalvagedLog};
use curlew_types::{CallError, Seq, SystemCode};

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

/// Returns the batches of consecutive `runs`, in which each comes with whether it is known to have committed. If a later
/// leader has reused a run's sequence numbers, the gap replaced its uncommitted end, and those batches are left out.
fn join_runs<'a>(runs: impl Iterator<Item = Vec<(&'a Bytes, bool)>>) -> Result<Vec<&'a Bytes>, BatchError> {
    let mut batches = Vec::<(&Bytes, bool)>::new();
    for run in runs {
        if let (Some((last, _)), Some((next, _))) = (batches.last(), run.first()) {
            let (last, next) = (Batch::decompress(last)?, Batch::decompress(next)?);
            let (last, next) = (Batch::decode(&last)?, Batch::decode(&next)?);
            let is_overlapping =
                next.records.first().map(|first| first.seq) <= last.records.last().map(|end| end.seq.next());
            if is_overlapping && next.predecessor != last.id && next.id.term > last.id.term {
                batches.truncate(
                    batches.iter().rposition(|(_, is_committed)| *is_committed).map_or(0, |index| index + 1),
                );
            }
        }
        batches.extend(run);
    }
    Ok(Vec::from_iter(batches.into_iter().map(|(data, _)| data)))
}

impl SalvagedRecords {
    /// Loads the whole log on `disk`, and changes nothing.
    pub fn load(disk: Arc<dyn Disk>) -> Result<Self, StoredDataError> {
        let (log, mut schemas, mut batches) =
            (SalvagedLog::read(Arc::clone(&disk), None)?, LogSchemas::default(), Vec::new());
        CheckpointStore::new(disk).visit_intact_ranges(LogSchemas::TREE, |entries| {
            entries.iter().all(|(key, value)| schemas.add_stored_entry(key, value));
        })?;
        let runs = log.runs.iter().map(|run| {
            let commit_index = run.state.as_deref().map(StoredLog::decode_commit_index).unwrap_or_default();
            Vec::from_iter(
                run.entries
                    .iter()
                    .filter_map(|entry| Some((get_proposal(entry)?, entry.index <= commit_index))),
            )
        });
        for data in join_runs(runs)? {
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
        if !query.tables.is_empty() && self.version.catalog().tables().next().is_none() {
            let message = "the tables' names are in no intact file; leave out --table to read the records";
            return Err(CallError::system(SystemCode::FailedPrecondition, message).into());
        }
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

#[cfg(test)]
mod tests {
    use curlew_state::{BatchId, Overlay, State, StateConfig};
    use curlew_types::{Epoch, Term};

    use super::*;

    /// Returns a log with one record in a batch of each of `terms`.
    fn create_batches(terms: &[u64]) -> Vec<Bytes> {
        let mut state = State::new();
        state.set_epoch(Epoch(1), StateConfig::default());
        Vec::from_iter((1..).zip(terms).map(|(number, &term)| {
            let mut overlay = Overlay::new(state.publish());
            overlay.commit_time(number);
            let bytes = overlay.take_batch(BatchId { term: Term(term), number }).unwrap().bytes;
            state.apply_batch(&bytes).unwrap();
            bytes.into()
        }))
    }

    #[test]
    fn an_uncommitted_end_is_left_out_only_if_a_later_leader_has_reused_its_numbers() {
        let (deposed, committed) = (create_batches(&[1; 5]), create_batches(&[1, 1, 2, 2, 2, 2, 2]));
        for (end_index, start_index, expected_count) in [(5, 3, 2), (4, 4, 2), (3, 5, 3), (2, 2, 2)] {
            let first_run = deposed[..end_index].iter().zip([true, true, false, false, false]).collect();
            let second_run = committed[start_index..].iter().map(|data| (data, true)).collect();
            let expected = Vec::from_iter(deposed[..expected_count].iter().chain(&committed[start_index..]));
            assert_eq!(
                join_runs([first_run, second_run].into_iter()).unwrap(),
                expected,
                "{end_index}, {start_index}"
            );
        }
    }
}
