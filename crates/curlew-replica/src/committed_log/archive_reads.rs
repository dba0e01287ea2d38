//! Answers an archive's reads of batches, from this node's log or else from another member's.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::admin::{BatchPage, Binary};
use curlew_state::{Batch, Version};
use curlew_types::{ClusterVersion, Cursor, LogIndex, NodeName, Seq, VersionRange};

use super::{BatchReader, LogWindow, read_seq_range};
use crate::bulk_sessions::create_precondition_error;
use crate::{Outbox, PeerMessage, ReplyAddress};

/// The size, before compression, of the batches that one read returns from this node's log, and from a member's.
const LOCAL_READ_BYTES: usize = 8 << 20;
const MEMBER_READ_BYTES: usize = 2 << 20;
const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);

/// A request for the batches after a cursor, which has passed its read barrier.
pub(super) struct BatchRead {
    pub address: ReplyAddress,
    pub after: Cursor,
    pub max_version: Option<ClusterVersion>,
    pub version: Version,
    pub time_ms: u64,
}

/// A read that this node's log could not answer.
struct ForwardedRead {
    read: BatchRead,
    /// The members that have not answered.
    members: BTreeSet<NodeName>,
    /// Why this node may have the record after all.
    local_error: Option<String>,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct ArchiveReads(Vec<ForwardedRead>);

fn starts_with_record(batches: &[Bytes], seq: Seq) -> bool {
    batches.first().and_then(read_seq_range).is_some_and(|(first_seq, _)| first_seq == seq.0)
}

/// Returns whether the history of `version` has the batch in `data`. A member's log may end with batches that it lacks.
fn is_applied(version: &Version, data: &Bytes) -> bool {
    let read_end = || {
        let (id, _) = Batch::decode_ids(&Batch::decompress(data).ok()?).ok()?;
        Some(Cursor {
            branch: Some(id.get_branch()),
            ..Cursor::end_of(version.epoch(), Seq(read_seq_range(data)?.1))
        })
    };
    read_end().is_some_and(|end| end.position.seq <= version.seq() && !version.excludes_cursor(end))
}

impl BatchRead {
    fn get_first_seq(&self) -> Seq {
        self.after.position.seq.next()
    }

    fn send_batches(&self, batches: &[Bytes], outbox: &mut Outbox) {
        let append =
            |entries, batch| postcard::to_io(batch, entries).expect("writing to a vector cannot fail");
        let entries = Binary(batches.iter().fold(Vec::new(), append).into());
        let page = BatchPage::Batches { entries, applied_seq: self.version.seq(), time_ms: self.time_ms };
        outbox.answer_admin(self.address, &page);
    }
}

impl ForwardedRead {
    fn send_failure(&self, outbox: &mut Outbox) {
        let seq = self.read.get_first_seq();
        let page = match (&self.local_error, self.members.first()) {
            (None, None) => BatchPage::Missing(format!("record {seq} is no longer in the log")),
            (Some(error), _) => BatchPage::Unconfirmed(format!("a node cannot read record {seq}: {error}")),
            (None, Some(member)) if self.read.version.get_cluster_version() < ClusterVersion::SECOND => {
                BatchPage::Unconfirmed(format!(
                    "{member} may have record {seq}; until `curlew upgrade finalize`, list every node in --url"
                ))
            }
            (None, Some(member)) => {
                BatchPage::Unconfirmed(format!("{member} has not said whether it has record {seq}"))
            }
        };
        let page = match page {
            // Release 0.4.0 knows no other answer.
            BatchPage::Unconfirmed(reason) if self.read.max_version.is_none() => BatchPage::Missing(reason),
            page => page,
        };
        outbox.answer_admin(self.read.address, &page);
    }
}

impl ArchiveReads {
    pub fn count_waiting(&self) -> usize {
        self.0.len()
    }

    /// Answers `read`, or asks the other `members` for its batches.
    pub fn start_read(
        &mut self,
        now: Duration,
        read: BatchRead,
        (reader, window): (&mut BatchReader, &LogWindow),
        members: BTreeSet<NodeName>,
        outbox: &mut Outbox,
    ) {
        let BatchRead { address, after, version, .. } = &read;
        let (from, cluster_version) = (read.get_first_seq(), version.get_cluster_version());
        let supported = VersionRange::from_version(read.max_version.unwrap_or(ClusterVersion::FIRST));
        if let Err(error) = supported.check_version(cluster_version) {
            return match read.max_version {
                Some(_) => outbox.answer_admin(*address, &BatchPage::NewerVersion(error.to_string())),
                // Release 0.4.0 would take a newer batch for a gap. After this error it keeps its hold, and tries again.
                None => outbox.refuse_admin(*address, create_precondition_error(error.to_string())),
            };
        }
        if after.epoch != version.epoch()
            || after.position.seq > version.seq()
            || version.excludes_cursor(*after)
        {
            return outbox.answer_admin(*address, &BatchPage::OtherHistory);
        } else if from > version.seq() {
            return read.send_batches(&[], outbox);
        }
        let local_error = match reader.read_batches(window, Some(from), LOCAL_READ_BYTES) {
            Ok(batches) if starts_with_record(&batches, from) => return read.send_batches(&batches, outbox),
            result => result.err().map(|error| error.to_string()),
        };
        let forwarded = ForwardedRead { read, members, local_error, expires_at: now + MEMBER_TIMEOUT };
        if forwarded.members.is_empty() || cluster_version < ClusterVersion::SECOND {
            return forwarded.send_failure(outbox);
        }
        for member in &forwarded.members {
            outbox.send(member, PeerMessage::ReadBatches { from, last_index: window.last_index });
        }
        self.0.push(forwarded);
    }

    /// Handles the answer of `member` to the reads from record `from`.
    pub fn handle_batches(&mut self, member: &NodeName, from: Seq, batches: &[Bytes], outbox: &mut Outbox) {
        self.0.retain_mut(|forwarded| {
            if forwarded.read.get_first_seq() != from || !forwarded.members.remove(member) {
                return true;
            }
            let applied_count =
                batches.iter().take_while(|data| is_applied(&forwarded.read.version, data)).count();
            if starts_with_record(&batches[..applied_count], from) {
                forwarded.read.send_batches(&batches[..applied_count], outbox);
                return false;
            } else if forwarded.members.is_empty() {
                forwarded.send_failure(outbox);
            }
            !forwarded.members.is_empty()
        });
    }

    /// Ends the reads whose members have not answered in time, and returns when to call it again.
    pub fn expire_reads(&mut self, now: Duration, outbox: &mut Outbox) -> Option<Duration> {
        self.0
            .extract_if(.., |forwarded| forwarded.expires_at <= now)
            .for_each(|forwarded| forwarded.send_failure(outbox));
        self.0.first().map(|forwarded| forwarded.expires_at)
    }
}

/// Answers [`PeerMessage::ReadBatches`]. A failed read gets no answer, because it does not show that the log lacks `from`.
pub(super) fn answer_member(
    reader: &mut BatchReader,
    member: &NodeName,
    from: Seq,
    last_index: LogIndex,
    outbox: &mut Outbox,
) {
    match reader.read_durable_batches(from, last_index, MEMBER_READ_BYTES) {
        Ok(batches) => {
            let batches = if starts_with_record(&batches, from) { batches } else { Vec::new() };
            outbox.send(member, PeerMessage::Batches { from, batches });
        }
        Err(error) => tracing::warn!(%error, "cannot read the log for an archive"),
    }
}

#[cfg(test)]
mod tests {
    use curlew_state::{BatchId, Overlay, State, StateConfig};
    use curlew_storage::{MemoryDisk, Wal, WalConfig};

    use super::*;
    use crate::tests::{EPOCH, START_MS};
    use crate::{LinkId, Output};

    #[test]
    #[should_panic(expected = "known issue: no member is asked for the record")]
    fn a_node_without_a_record_asks_a_member_before_the_finalization() {
        let mut state = State::new();
        state.set_epoch(EPOCH, StateConfig::default());
        let mut overlay = Overlay::new(state.publish());
        overlay.commit_time(START_MS);
        let mut batch = overlay.take_batch(BatchId { number: 1, ..BatchId::default() }).unwrap().bytes;
        // The format of release 0.4.0.
        batch[0] = 6;
        state.apply_batch(&batch).unwrap();
        let version = state.publish();
        assert_eq!((version.get_cluster_version(), version.seq()), (ClusterVersion::FIRST, Seq(1)));
        let wal = Wal::create(MemoryDisk::new(0).to_shared(), WalConfig::default()).unwrap();
        let window = LogWindow { first_index: LogIndex(1), last_index: LogIndex(0), unsynced: Vec::new() };
        let read = BatchRead {
            address: ReplyAddress::new(LinkId(1), 1),
            after: Cursor::end_of(EPOCH, Seq(0)),
            max_version: Some(ClusterVersion::SECOND),
            version,
            time_ms: START_MS,
        };
        let (mut reader, mut outbox) = (BatchReader::new(wal.create_reader()), Outbox::new("n1".into()));
        let members = BTreeSet::from(["n2".into()]);
        ArchiveReads::default().start_read(
            Duration::ZERO,
            read,
            (&mut reader, &window),
            members,
            &mut outbox,
        );
        match outbox.drain().next().unwrap() {
            Output::Peer(_, PeerMessage::ReadBatches { .. }) => {}
            Output::Link(_, response) => {
                assert!(format!("{response:?}").contains("list every node in --url"), "{response:?}");
                panic!("known issue: no member is asked for the record");
            }
            _ => panic!("the read has an unexpected output"),
        }
    }
}
