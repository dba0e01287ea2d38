//! Reads the cluster's batches for an archive, and decides whether a record is gone from every node.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use curlew_archive::HeadFile;
use curlew_client::HttpError;
use curlew_protocol::admin::{AdminRequest, ArchiveRequest, BatchPage};
use curlew_protocol::codec::take_link_message;
use curlew_state::{Batch, BatchError, BatchId};
use curlew_types::{Cursor, Epoch, Seq, VersionRange};
use tokio::time::Instant;

use crate::admin_session::AdminSession;
use crate::output::print_notice;

/// How long a timeline waits for a node that may hold its next record. No later record is archived meanwhile.
pub const UNCONFIRMED_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a read waits before it asks for its endpoint's status, and how long it waits for that.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
const OTHER_READ_TIMEOUT: Duration = Duration::from_secs(6);
const UNCONFIRMED_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The cluster has finalized an upgrade that this binary does not support.
#[derive(Debug, thiserror::Error)]
#[error("{0}; the newer release continues the timeline")]
pub struct NewerRelease(String);

/// Why the cluster cannot supply the next record.
#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
pub struct MissingRecords {
    pub reason: String,
    /// Whether every member has said so. Otherwise one that is down may have the record.
    pub is_confirmed: bool,
}

/// A batch's id, and its last record.
type BatchEnd = (BatchId, HeadFile);

/// Consecutive batches.
pub struct Batches {
    pub entries: Vec<Bytes>,
    pub last: Option<BatchEnd>,
    /// The node's last applied record.
    pub applied_seq: Seq,
    /// A cluster time through which the node's log has no later record.
    pub time_ms: u64,
}

/// Reads the batches after `after`, of which the first must follow the batch `last_id`. Otherwise it returns why the
/// cluster cannot supply them: every endpoint has said so, or has been unsure of it for `unconfirmed_timeout`.
pub async fn read_batches(
    session: &AdminSession,
    after: Cursor,
    last_id: Option<BatchId>,
    unconfirmed_timeout: Duration,
) -> anyhow::Result<Result<Batches, MissingRecords>> {
    let request = ArchiveRequest::ReadBatches { after, max_version: Some(VersionRange::SUPPORTED.max) };
    let endpoint_count = session.connection.endpoints.urls().len();
    let (deadline, mut is_first_round) = (Instant::now() + unconfirmed_timeout, true);
    loop {
        let (mut reason, mut is_confirmed) = (String::new(), true);
        for attempt_index in 0..=endpoint_count {
            if let Some(endpoint_index) = attempt_index.checked_sub(1) {
                session.select_endpoint(endpoint_index);
            }
            match send_read(session, &request, after.epoch).await? {
                BatchPage::Batches { entries, applied_seq, time_ms } => {
                    match split_entries(&entries.0, last_id) {
                        Ok((entries, last)) => {
                            return Ok(Ok(Batches { entries, last, applied_seq, time_ms }));
                        }
                        Err(error) => match error.downcast_ref() {
                            Some(BatchError::UnknownVersion(_) | BatchError::ClusterVersion(_)) => {
                                return Err(NewerRelease(error.to_string()).into());
                            }
                            _ => {
                                (reason, is_confirmed) =
                                    (format!("the node's log is inconsistent: {error:#}"), false)
                            }
                        },
                    }
                }
                BatchPage::NewerVersion(message) => return Err(NewerRelease(message).into()),
                BatchPage::OtherHistory => {
                    let reason = "the cluster was restored, recovered or rolled back".into();
                    return Ok(Err(MissingRecords { reason, is_confirmed: true }));
                }
                BatchPage::Unconfirmed(message) => (reason, is_confirmed) = (message, false),
                BatchPage::Missing(message) if is_confirmed => reason = message,
                BatchPage::Missing(_) => {}
            }
        }
        if is_confirmed || Instant::now() >= deadline {
            return Ok(Err(MissingRecords { reason, is_confirmed }));
        }
        if std::mem::take(&mut is_first_round) {
            print_notice(format_args!(
                "warning: {reason}; the timeline waits up to {unconfirmed_timeout:?} for it"
            ));
        }
        tokio::time::sleep(UNCONFIRMED_RETRY_DELAY).await;
    }
}

/// Sends `request`. If its endpoint falls silent, it also sends it to another one of `epoch`, and moves there if that
/// answers first. The first request goes on, because a saturated link is silent too.
async fn send_read(
    session: &AdminSession,
    request: &ArchiveRequest,
    epoch: Epoch,
) -> Result<BatchPage, HttpError> {
    let send_to_other = async {
        loop {
            tokio::time::sleep(SILENCE_TIMEOUT).await;
            let index = session.get_endpoint_index();
            if tokio::time::timeout(SILENCE_TIMEOUT, session.get_endpoint_status(index)).await.is_err()
                && let Some(other_index) = session.find_other_endpoint(index, epoch).await
                && let Ok(page) = session
                    .create_probe(other_index, OTHER_READ_TIMEOUT)
                    .send(AdminRequest::Archive(request.clone()))
                    .await
            {
                session.select_endpoint(other_index);
                return page;
            }
        }
    };
    tokio::select! {
        page = session.send(AdminRequest::Archive(request.clone())) => page,
        page = send_to_other => Ok(page),
    }
}

/// Splits a page into its batches, and checks that each was executed on the one before, starting with `last_id`.
fn split_entries(
    mut encoded: &[u8],
    mut last_id: Option<BatchId>,
) -> anyhow::Result<(Vec<Bytes>, Option<BatchEnd>)> {
    let mut entries = Vec::new();
    while !encoded.is_empty() {
        let entry: Bytes = take_link_message(&mut encoded)?;
        let (id, predecessor) = Batch::decode_ids(&Batch::decompress(&entry)?)?;
        let expected = last_id.replace(id).unwrap_or(predecessor);
        ensure!(predecessor == expected, "batch {id:?} follows {predecessor:?}, expected {expected:?}");
        entries.push(entry);
    }
    let end = entries.last().map(read_batch_end).transpose()?;
    Ok((entries, last_id.zip(end)))
}

/// Returns the last record of the batch in `entry`.
pub fn read_batch_end(entry: &Bytes) -> anyhow::Result<HeadFile> {
    let bytes = Batch::decompress(entry)?;
    let batch = Batch::decode(&bytes)?;
    let record = batch.records.last().context("a batch has no records")?;
    Ok(HeadFile { seq: record.seq, branch: batch.id.get_branch(), time_ms: record.time_ms })
}
