//! Every mutation that a client made, and the checks of what clients were told about calls.

use std::collections::BTreeMap;

use curlew_state::CallOrigin;
use curlew_types::limits::SESSION_RETENTION_MS;
use curlew_types::{CallId, CallResult, Cursor, Epoch, ErrorOutcome, Seq, SystemCode};

use super::Checker;
use super::history::decode_value;
use super::task_starts::TaskStarts;
use crate::application::Mutation;
use crate::coverage::Path;

/// Names one mutation, however often it is sent.
pub(crate) type CallIndex = usize;

struct Call {
    mutation: Mutation,
    id: Option<CallId>,
    /// The attempts that were not refused as `not_executed`. It may commit only while there is one.
    live_attempt_count: u32,
    /// Whether its client has reported a final result.
    is_finished: bool,
    /// Whether later calls of its session may run without it, after which it is skipped or has expired.
    is_skippable: bool,
    /// The epoch of the newest cursor that its session had seen when it was made.
    seen_epoch: Option<Epoch>,
}

#[derive(Default)]
pub(crate) struct CallTable {
    calls: Vec<Call>,
    by_id: BTreeMap<CallId, CallIndex>,
    pub task_starts: TaskStarts,
}

impl CallTable {
    pub fn add_call(&mut self, mutation: Mutation) -> CallIndex {
        // The leader runs a session's next call as soon as it has refused this one.
        let is_skippable = mutation.get_refusal_code().is_some();
        self.calls.push(Call {
            mutation,
            id: None,
            live_attempt_count: 0,
            is_finished: false,
            is_skippable,
            seen_epoch: None,
        });
        self.calls.len() - 1
    }

    /// Notes the id under which `call` is sent.
    pub fn set_id(&mut self, call: CallIndex, id: CallId) {
        let previous = self.calls[call].id.replace(id.clone());
        assert!(
            previous.is_none_or(|previous| previous == id),
            "call {call} was resent under the new id {id:?}"
        );
        self.by_id.insert(id, call);
    }

    /// Returns whether no earlier attempt of `call` may run.
    pub fn begin_attempt(&mut self, call: CallIndex) -> bool {
        self.calls[call].live_attempt_count += 1;
        self.calls[call].live_attempt_count == 1
    }

    /// Notes that `call` was reported as `not_executed` in all of its attempts.
    pub fn end_attempts(&mut self, call: CallIndex) {
        self.calls[call].live_attempt_count = 0;
    }

    pub fn set_floor(&mut self, call: CallIndex, floor: ReadFloor) {
        self.calls[call].seen_epoch = floor.0.map(|cursor| cursor.epoch);
    }

    pub fn allow_skipping(&mut self, call: CallIndex) {
        self.calls[call].is_skippable = true;
    }

    pub fn get_mutation(&self, call: CallIndex) -> &Mutation {
        &self.calls[call].mutation
    }

    pub(super) fn find_call(&self, origin: &CallOrigin) -> CallIndex {
        *self.by_id.get(&origin.call_id).unwrap_or_else(|| panic!("no client sent {origin:?}"))
    }

    /// Checks that `call` may commit after the calls in `committed`.
    pub(super) fn check_commit(&self, call: CallIndex, committed: &BTreeMap<CallIndex, Seq>) {
        assert!(
            !committed.contains_key(&call),
            "call {call} committed twice, first as record {}",
            committed[&call]
        );
        assert!(
            self.calls[call].live_attempt_count > 0,
            "call {call} committed after it was reported as not executed"
        );
        let Some(CallId::Session { session, number }) = self.calls[call].id else { return };
        let create_id = |number| CallId::Session { session, number };
        for (id, other) in self.by_id.range(create_id(0)..=create_id(u64::MAX)) {
            let is_committed = committed.contains_key(other);
            let is_in_order = match id.cmp(&create_id(number)) {
                std::cmp::Ordering::Less => {
                    is_committed || self.calls[*other].is_finished || self.calls[*other].is_skippable
                }
                _ => !is_committed,
            };
            assert!(is_in_order, "call {call} committed out of its session's order with call {other}");
        }
    }
}

/// What a read must include.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReadFloor(pub Option<Cursor>);

impl Checker {
    /// Checks the answer to one attempt of `call`.
    pub fn check_mutation_reply(&mut self, call: CallIndex, result: &CallResult, cursor: Option<Cursor>) {
        self.calls.calls[call].is_finished = true;
        if let Some(cursor) = cursor {
            let (history, seq) = (self.get_history(cursor.epoch), cursor.position.seq);
            let seen_epoch = self.calls.calls[call].seen_epoch.unwrap_or(cursor.epoch);
            assert!(
                self.includes_epoch(cursor.epoch, seen_epoch),
                "call {call} ran at {cursor}, although its session had seen the unretired epoch {seen_epoch}"
            );
            let committed_seq = history.call_seqs.get(&call);
            assert_eq!(committed_seq, Some(&seq), "P1: call {call} was acknowledged with another record");
            let normalize =
                |result: &CallResult| result.as_ref().map(decode_value).map_err(|error| error.code.clone());
            let expected = normalize(&history.get_record(seq).result);
            return assert_eq!(normalize(result), expected, "call {call} was answered with another result");
        }
        let error = result.as_ref().expect_err("P1: a mutation's result has its record's cursor");
        let code = error.system_code();
        if code == Some(SystemCode::CallExpired) {
            let has_short_retention = self.state_config.session_retention_ms < SESSION_RETENTION_MS;
            assert!(
                has_short_retention || self.may_change_epoch || self.calls.calls[call].is_skippable,
                "call {call} has expired within its retention"
            );
            self.coverage.record(Path::ExpiredCall);
        }
        if code == Some(SystemCode::CallSkipped) {
            assert!(
                self.calls.calls[call].is_skippable,
                "call {call} was skipped, although its client awaited it"
            );
            assert!(
                self.may_change_epoch || !self.has_committed(call),
                "call {call} has committed, but was reported as skipped"
            );
            return self.coverage.record(Path::RefusedCall);
        }
        self.coverage.record_if(error.message.contains("outcomes is full"), Path::OutcomeTableFull);
        self.record_excess(&error.message);
        if error.outcome == ErrorOutcome::Unknown {
            return self.coverage.record(Path::UnknownOutcome);
        }
        let is_expected_refusal = code.is_some() && code == self.calls.get_mutation(call).get_refusal_code();
        let is_justified = match code {
            Some(SystemCode::Unavailable | SystemCode::Overloaded | SystemCode::TokenExpired) => true,
            _ if is_expected_refusal => true,
            Some(SystemCode::UnknownProcedure) => self.is_loss_accepted,
            Some(SystemCode::UnknownEpoch) => self.may_refuse_epoch(error),
            _ => false,
        };
        self.coverage.record_if(is_expected_refusal, Path::InvalidCallRefused);
        assert!(is_justified, "call {call} was refused without a record: {error}");
        self.coverage.record(Path::RefusedCall);
        self.calls.calls[call].live_attempt_count -= 1;
        let is_consistent = self.calls.calls[call].live_attempt_count > 0 || !self.has_committed(call);
        assert!(is_consistent, "call {call} has committed, but was reported as not executed: {error}");
    }

    /// Checks the answer to an attempt that was sent after `call` had committed.
    pub fn check_retry_reply(&self, call: CallIndex, result: &CallResult) {
        let Err(error) = result else { return };
        assert!(
            error.outcome != ErrorOutcome::NotExecuted || error.is_temporary() || self.may_change_epoch,
            "call {call} had committed, but its retry was refused for good: {error}"
        );
    }

    /// Counts the error with `message` if it is a gateway's refusal of a call for which it had no credit.
    pub fn record_excess(&mut self, message: &str) {
        self.coverage.record_if(message.contains("more calls of this procedure"), Path::ExcessCallRefused);
    }

    pub fn has_committed(&self, call: CallIndex) -> bool {
        self.histories.iter().any(|history| history.call_seqs.contains_key(&call))
    }

    /// Checks the answer to the query, or to a join.
    pub fn check_read(&self, floor: ReadFloor, result: Option<&CallResult>, cursor: Option<Cursor>) {
        let value = match result {
            Some(Err(error)) => {
                let is_justified = match error.system_code() {
                    Some(SystemCode::UnknownProcedure | SystemCode::UnknownRoom) => self.is_loss_accepted,
                    Some(SystemCode::TimeLimitExceeded | SystemCode::TokenExpired) => true,
                    Some(SystemCode::UnknownEpoch) => self.may_refuse_epoch(error),
                    _ => error.http_status() == 429 || error.http_status() >= 500,
                };
                return assert!(is_justified, "a read failed: {error}");
            }
            Some(Ok(payload)) => Some(decode_value(payload)),
            None => None,
        };
        let cursor = cursor.expect("a read has a cursor");
        if let ReadFloor(Some(floor)) = floor {
            self.check_floor(floor, cursor);
        }
        let expected = self.get_history(cursor.epoch).get_record(cursor.position.seq).rows.read_state();
        assert!(
            value.as_ref().is_none_or(|value| *value == expected),
            "P2: a read at {cursor} gave {value:?}, not {expected}"
        );
    }

    /// Returns the error code of the committed `call`, or `None` if it succeeded.
    #[cfg(test)]
    pub fn get_error_code(&self, call: CallIndex) -> Option<&str> {
        let history = self.histories.last().expect("there is a history");
        history.get_record(history.call_seqs[&call]).result.as_ref().err().map(|error| &*error.code)
    }

    /// Returns whether the record that `cursor` ends is that of `call`, and its procedure finished.
    pub fn is_successful_at(&self, call: CallIndex, cursor: Cursor) -> bool {
        let (history, seq) = (self.get_history(cursor.epoch), cursor.position.seq);
        history.call_seqs.get(&call) == Some(&seq) && history.get_record(seq).result.is_ok()
    }
}
