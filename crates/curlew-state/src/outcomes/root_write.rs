//! Computes the entries that a batch's calls leave in the outcome table.
//!
//! The calls of one session are taken together, so that a client with many calls in flight costs one update of its
//! session and one insertion of adjacent outcomes for each batch.

use std::ops::Range;

use curlew_types::CallId;

use super::{Session, append_root_key, compute_expiry_ms, split_value};
use crate::StateConfig;
use crate::batch::{OriginView, RecordView};
use crate::encoding::append_encoded;
use crate::record::CallOriginOf;

/// A session that always has calls in flight frees its spilled outcomes once in this many spills.
const SPILLS_PER_CLEANUP: u64 = 8;

/// A call and its record.
#[derive(Clone, Copy)]
pub(super) struct CallRecord<'a>(&'a CallOriginOf<&'a str>, &'a RecordView<'a>);

impl CallRecord<'_> {
    /// Appends `head` and then the call's outcome.
    #[inline]
    fn append_outcome(self, head: impl serde::Serialize, output: &mut Vec<u8>) {
        let Self(call, record) = self;
        // The fields of a `StoredOutcome` follow the head.
        append_encoded(output, &(head, record.seq));
        output.extend_from_slice(&call.fingerprint.to_le_bytes());
        output.extend_from_slice(record.result);
        if let Some(group) = call.address_group {
            output.push(group.index);
            output.extend(group.network.into_iter().flat_map(u16::to_le_bytes));
        }
    }
}

/// The calls of one batch. Those of each session keep their order.
pub(super) struct BatchCalls<'a> {
    calls: Vec<CallRecord<'a>>,
    key_bytes: Vec<u8>,
    /// The root key of some consecutive calls, and those calls.
    groups: Vec<(Range<usize>, Range<usize>)>,
}

impl<'a> BatchCalls<'a> {
    pub(super) fn new(records: &'a [RecordView<'a>]) -> Self {
        let mut calls = Vec::with_capacity(records.len());
        for record in records {
            if let OriginView::Call(call) = &record.origin {
                calls.push(CallRecord(call, record));
            }
        }
        let get_session = |CallRecord(call, _): &CallRecord<'_>| match call.call_id {
            CallId::Session { session, .. } => Some(session.0),
            CallId::Key(_) | CallId::Generated(_) => None,
        };
        let is_pipelined = |CallRecord(call, _): &&CallRecord<'_>| matches!((&call.call_id, call.order), (CallId::Session { number, .. }, Some(order)) if order.lowest < *number);
        // Sorting costs each call about an eighth of what it saves a pipelined one.
        if calls.iter().filter(is_pipelined).count() > calls.len() / 8 {
            calls.sort_by_cached_key(|call| get_session(call).map_or(0, |id| (id >> u64::BITS ^ id) as u64));
        }
        let (mut key_bytes, mut groups) =
            (Vec::with_capacity(32 * calls.len()), Vec::with_capacity(calls.len()));
        let mut call_index = 0;
        let is_same_session = |left: &CallRecord<'_>, right: &CallRecord<'_>| {
            get_session(left).is_some_and(|id| get_session(right) == Some(id))
                && left.0.subject == right.0.subject
        };
        for group in calls.chunk_by(is_same_session) {
            let (CallRecord(call, _), key_start) = (group[0], key_bytes.len());
            append_root_key(&mut key_bytes, call.subject, &call.call_id);
            groups.push((key_start..key_bytes.len(), call_index..call_index + group.len()));
            call_index += group.len();
        }
        Self { calls, key_bytes, groups }
    }

    /// Returns each group's root key and calls.
    pub(super) fn list_groups(&self) -> Vec<(&[u8], &[CallRecord<'a>])> {
        Vec::from_iter(
            self.groups.iter().map(|(key, calls)| (&self.key_bytes[key.clone()], &self.calls[calls.clone()])),
        )
    }
}

/// The spilled outcomes that are to be freed: those below `low_mark`, and those that have expired by `time_ms`.
#[derive(Clone, Copy)]
pub(super) struct Cleanup {
    pub(super) low_mark: u64,
    pub(super) time_ms: u64,
    /// The number of calls that asked for it.
    pub(super) count: usize,
}

/// What calls with one root key write. Its buffers are reused.
#[derive(Default)]
pub(super) struct RootWrite {
    /// The new value of the root.
    pub(super) root: Vec<u8>,
    /// The expiry time of the first call's outcome.
    pub(super) first_expires_ms: u64,
    pub(super) cleanup: Option<Cleanup>,
    spill_bytes: Vec<u8>,
    /// The key and the value of each outcome that spills.
    spills: Vec<(Range<usize>, Range<usize>)>,
}

impl RootWrite {
    /// Sets the write to that of `calls`. Only those of a session are more than one.
    #[inline]
    pub(super) fn compute(
        &mut self,
        config: &StateConfig,
        root_key: &[u8],
        old_root: Option<&[u8]>,
        calls: &[CallRecord<'_>],
    ) {
        self.root.clear();
        self.spill_bytes.clear();
        self.spills.clear();
        self.cleanup = None;
        let compute_expiry =
            |CallRecord(call, record)| compute_expiry_ms(config, &call.call_id, record.time_ms);
        self.first_expires_ms = compute_expiry(calls[0]);
        if !matches!(calls[0].0.call_id, CallId::Session { .. }) {
            return calls[0].append_outcome(self.first_expires_ms, &mut self.root);
        }
        let (mut head, old_outcome) = old_root.map(split_value::<(u64, Session)>).unzip();
        for (index, &CallRecord(call, record)) in calls.iter().enumerate() {
            let CallId::Session { number, .. } = call.call_id else {
                unreachable!("a group has one session")
            };
            let session = Session::advance(head, number, call.order, record.time_ms);
            let Some((old_expires_ms, old)) = head.replace((compute_expiry(calls[index]), session)) else {
                continue;
            };
            if session.has_spilled() {
                let (bytes, key_start) =
                    (&mut self.spill_bytes, self.spills.last().map_or(0, |spill| spill.1.end));
                bytes.extend_from_slice(root_key);
                bytes.extend_from_slice(&old.highest_executed.to_be_bytes());
                let value_start = bytes.len();
                if index > 0 {
                    calls[index - 1].append_outcome(old_expires_ms, bytes);
                } else {
                    append_encoded(bytes, &old_expires_ms);
                    bytes.extend_from_slice(old_outcome.unwrap_or_default());
                }
                self.spills.push((key_start..value_start, value_start..bytes.len()));
            }
            if old.spill_count > 0 && session.spill_count.is_multiple_of(SPILLS_PER_CLEANUP) {
                let count = 1 + self.cleanup.map_or(0, |cleanup| cleanup.count);
                self.cleanup = Some(Cleanup { low_mark: session.low_mark, time_ms: record.time_ms, count });
            }
        }
        calls[calls.len() - 1].append_outcome(head.expect("a group has a call"), &mut self.root);
    }

    /// Returns the keys and values of the outcomes that spill.
    #[inline]
    pub(super) fn list_spills(&self) -> Vec<(&[u8], &[u8])> {
        let spills = self.spills.iter();
        Vec::from_iter(
            spills.map(|(key, value)| (&self.spill_bytes[key.clone()], &self.spill_bytes[value.clone()])),
        )
    }
}
