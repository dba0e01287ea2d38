//! Runs rooms' access rules on a query worker, and records what they read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::access::{
    AccessCheck, AccessResponse, AccessVerdict, GrantId, WithdrawalSearch, read_token_expiry_ms,
};
use curlew_protocol::link::LinkResponse;
use curlew_script::{CallContext, Interpreter};
use curlew_state::{ReadSet, ReadTracker, Transaction, Version};
use curlew_types::{
    AccessDecision, Auth, CallError, Cursor, Payload, Position, RoomAddress, Seq, SystemCode, get_room_name,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::call::is_overloaded;
use crate::executor::BlamedWork;
use crate::failure_log::FailureLog;
use crate::{Outbox, ReplyAddress, WorkId};

/// The errors of one answer stay whole until they have this size together.
const MAX_REFUSAL_BYTES: usize = 1 << 20;
/// How long a rule may run in a job that has several callers' checks. The gateway then sends its check alone.
const SHARED_JOB_TIME_LIMIT: Duration = Duration::from_millis(5);
/// How long a resume runs a rule on an earlier state. Two such runs, [`GRANT_SEARCH_TIME_LIMIT`] and a whole call fit
/// a request's time limit, so a resume of one room cannot fail because of an earlier state.
const PAST_STATE_TIME_LIMIT: Duration = Duration::from_millis(150);
/// How long a resume starts further runs for one room after the first.
const GRANT_SEARCH_TIME_LIMIT: Duration = Duration::from_millis(150);

/// Evaluates access rules on one version.
pub(crate) struct RuleEvaluator<'a> {
    pub version: &'a Version,
    pub time_ms: u64,
    pub interpreter: &'a mut Interpreter,
    pub random: &'a mut ChaCha8Rng,
    pub blamed_work: &'a BlamedWork,
    /// Whether a rule has refused at a time after the version's, before which later records may have allowed it.
    pub has_timed_refusal: bool,
}

impl RuleEvaluator<'_> {
    /// Returns the `rooms` that refuse `auth`, and whether the verdict of any other has dependencies.
    /// Past [`MAX_REFUSAL_BYTES`], an error keeps only its code. It fails if the node has no memory for a rule.
    pub fn check_rooms(
        &mut self,
        auth: &Auth,
        rooms: &[RoomAddress],
    ) -> Result<(Vec<(RoomAddress, CallError)>, bool), CallError> {
        let (mut refused, mut has_dependencies, mut refusal_bytes) = (Vec::new(), false, 0);
        for room in rooms {
            match self.check_room(auth, room, Duration::MAX) {
                Ok(dependencies) => has_dependencies |= !dependencies.is_empty(),
                Err(error) if is_overloaded(&error) => return Err(error),
                Err(error) if refusal_bytes < MAX_REFUSAL_BYTES => {
                    refusal_bytes += error.size_bytes();
                    refused.push((room.clone(), error));
                }
                Err(error) => {
                    let message =
                        "the room was refused; join it alone for the error's message and data".into();
                    refused.push((
                        room.clone(),
                        CallError { message, data: None, admin_message: None, ..error },
                    ));
                }
            }
        }
        Ok((refused, has_dependencies))
    }

    /// Returns those of the allowed `rooms` that refused `auth` at `after`, or else on the earliest later state that the
    /// node knows, each with the record before the one that granted access. A state on which the rule passes
    /// [`PAST_STATE_TIME_LIMIT`] counts as unknown. A room is omitted if one of the subject's `other_tokens` had access
    /// instead. It fails if the node has no memory for a rule.
    pub fn list_late_grants<'r>(
        &mut self,
        auth: &Auth,
        other_tokens: &[Arc<Auth>],
        rooms: impl Iterator<Item = &'r RoomAddress>,
        after: Position,
    ) -> Result<Vec<(RoomAddress, Seq)>, CallError> {
        // The state before a record and the one after it each permit its events.
        let first_seq = if after.is_record_end() { after.seq.0 } else { after.seq.0.saturating_sub(1) };
        let first_seq = first_seq.max(self.version.get_earliest_past_seq().0);
        let (mut grants, mut first_seqs) = (Vec::new(), BTreeMap::new());
        for room in rooms {
            let first_seq = first_seqs.entry(get_room_name(room)).or_insert(first_seq);
            let refused_seq = self.find_last_refusal(auth, other_tokens, room, first_seq)?;
            grants.extend(
                refused_seq.filter(|seq| Position::end_of(*seq) > after).map(|seq| (room.clone(), seq)),
            );
        }
        Ok(grants)
    }

    /// Bisects the states from `first_seq` on for the first on which `room` allows `auth`. Returns the record before it,
    /// if an earlier state refuses, unless one of `other_tokens` had access until then. A timeout moves `first_seq` past the
    /// states of the application that caused it.
    fn find_last_refusal(
        &mut self,
        auth: &Auth,
        other_tokens: &[Arc<Auth>],
        room: &str,
        first_seq: &mut u64,
    ) -> Result<Option<Seq>, CallError> {
        let (mut candidates, mut has_refusal) = (*first_seq..self.version.seq().0, false);
        let mut deadline = Duration::MAX;
        while !candidates.is_empty() && self.interpreter.read_clock() < deadline {
            // Most callers have had access all along, so the search starts at the first state.
            let is_first = deadline == Duration::MAX;
            let seq = if is_first { candidates.start } else { candidates.start.midpoint(candidates.end) };
            match self.run_past_rule(Seq(seq), auth, room, PAST_STATE_TIME_LIMIT) {
                Some(Ok(())) => candidates.end = seq,
                Some(Err(error)) if is_overloaded(&error) => return Err(error),
                Some(Err(error)) if is_timeout(&error) && has_refusal => break,
                Some(Err(error)) if is_timeout(&error) => {
                    let deploy_seq = self.version.find_past_deploy_seq().filter(|deploy| deploy.0 > seq);
                    *first_seq = deploy_seq.unwrap_or(self.version.seq()).0;
                    candidates.start = *first_seq;
                }
                Some(Err(_)) => (candidates.start, has_refusal) = (seq + 1, true),
                // The node forgets the earliest states first, so it may know a later one.
                None => candidates.start = seq + 1,
            }
            deadline = deadline.min(self.interpreter.read_clock() + GRANT_SEARCH_TIME_LIMIT);
        }
        // An unfinished search hides the events of all remaining candidates.
        let refused_seq = has_refusal.then(|| Seq(candidates.end - 1));
        Ok(refused_seq.filter(|&refused_seq| {
            let seqs = [Seq(*first_seq), refused_seq];
            !other_tokens.iter().any(|token| self.is_token_allowed(token, room, seqs, deadline))
        }))
    }

    /// Returns whether `room` allows `token` after both records `seqs`, by runs that start before `deadline`. The token
    /// must not have expired by the record after them, and must not be revoked.
    fn is_token_allowed(&mut self, token: &Auth, room: &str, seqs: [Seq; 2], deadline: Duration) -> bool {
        let grant_time_ms = self.version.read_past_state(seqs[1], |transaction| transaction.time_ms());
        grant_time_ms.is_some_and(|time_ms| time_ms < read_token_expiry_ms(token).unwrap_or(u64::MAX))
            && self.version.check_revocation(token).is_ok()
            && seqs.into_iter().all(|seq| {
                self.interpreter.read_clock() < deadline
                    && self.run_past_rule(seq, token, room, PAST_STATE_TIME_LIMIT) == Some(Ok(()))
            })
    }

    /// Returns what the verdict depends on, if the rule of the room at `address` allows `auth`.
    fn check_room(&mut self, auth: &Auth, address: &str, time_limit: Duration) -> Result<ReadSet, CallError> {
        let tracker = ReadTracker::default();
        let result =
            self.run_rule(&mut self.version.begin_tracked(self.time_ms, &tracker), auth, address, time_limit);
        let dependencies = tracker.into_read_set();
        self.has_timed_refusal |= dependencies.get_inputs().has_read_time
            && self.time_ms > self.version.time_ms()
            && result.as_ref().is_err_and(|error| !is_timeout(error) && !is_overloaded(error));
        result.map(|()| dependencies)
    }

    /// Bisects the records between `through` and `search.refused_seq` for the one that withdrew the access of the
    /// listener of `check`, and moves both bounds towards it. It stops early if the job has no time for another run,
    /// and fails if the node has no memory for one.
    fn find_withdrawal(
        &mut self,
        check: &AccessCheck,
        through: &mut Position,
        search: &mut WithdrawalSearch,
    ) -> Result<(), CallError> {
        let version = self.version;
        let first_seq = if through.is_record_end() { through.seq.0 } else { through.seq.0.saturating_sub(1) };
        let end_seq = search.refused_seq.min(version.seq());
        let mut candidates = first_seq.max(version.get_earliest_past_seq().0)..end_seq.0;
        // The change that caused the check is usually the withdrawal, so a new search starts there.
        let mut is_new = check.search.is_none();
        while !candidates.is_empty() && !search.is_finished {
            if !self.interpreter.has_time_for_call() {
                return Ok(());
            }
            let seq = Seq(if is_new { candidates.start } else { candidates.start.midpoint(candidates.end) });
            is_new = false;
            match self.run_past_rule(seq, &check.auth, &check.room, Duration::MAX) {
                Some(Ok(())) => (candidates.start, *through) = (seq.next().0, Position::end_of(seq.next())),
                Some(Err(error)) if is_overloaded(&error) => return Err(error),
                Some(Err(error)) if !is_timeout(&error) => {
                    (candidates.end, search.refused_seq) = (seq.0, seq)
                }
                _ => break,
            }
        }
        search.is_finished = true;
        Ok(())
    }

    /// Returns whether the listener of `check` is known to have had access before record `seq`.
    fn was_allowed(&mut self, check: &AccessCheck, seq: Seq, time_limit: Duration) -> bool {
        let previous_seq = Seq(seq.0.saturating_sub(1));
        self.interpreter.has_time_for_call()
            && self.run_past_rule(previous_seq, &check.auth, &check.room, time_limit) == Some(Ok(()))
    }

    /// Returns the verdict on the state after the earlier record `seq`, or `None` if that state is unknown, or if its
    /// access function needs a bundle that would evict the current one.
    fn run_past_rule(
        &mut self,
        seq: Seq,
        auth: &Auth,
        address: &str,
        time_limit: Duration,
    ) -> Option<Result<(), CallError>> {
        let version = self.version;
        let run_rule = |transaction: &mut Transaction<'_>| {
            let would_evict = self.interpreter.would_evict_application(transaction, version)
                && (transaction.catalog().parse_room_address(address)).is_ok_and(|(room, _)| {
                    room.access.check(auth, address) == Ok(AccessDecision::RunFunction)
                });
            (!would_evict).then(|| self.run_rule(transaction, auth, address, time_limit))
        };
        version.read_past_state(seq, run_rule).flatten()
    }

    fn run_rule(
        &mut self,
        transaction: &mut Transaction<'_>,
        auth: &Auth,
        address: &str,
        time_limit: Duration,
    ) -> Result<(), CallError> {
        let catalog = Arc::clone(transaction.catalog());
        let (room, key) = catalog.parse_room_address(address)?;
        if room.access.check(auth, address)? == AccessDecision::RunFunction {
            let context = CallContext { auth, random_seed: self.random.random() };
            let run_function = |interpreter: &mut Interpreter| {
                interpreter.check_room_access(transaction, room, &key, &context).map(|()| Payload::NULL)
            };
            self.blamed_work
                .run_unless_blamed(WorkId::from_hash(("access", &auth.subject, address)), || {
                    self.interpreter.run_with_time_limit(time_limit, run_function).0
                })?;
        }
        Ok(())
    }
}

/// A link's request to check its listeners' access again.
#[derive(Clone, Debug)]
pub struct AccessJob {
    pub(crate) address: ReplyAddress,
    pub(crate) checks: Arc<[AccessCheck]>,
    /// Whether the link is restricted, so that the `through` of its checks is only a claim.
    pub(crate) needs_permits: bool,
}

/// The verdicts of an [`AccessJob`], which the router compares with the records since their version.
pub struct AccessResults {
    pub(crate) address: ReplyAddress,
    pub(crate) cursor: Cursor,
    pub(crate) time_ms: u64,
    /// What each allowed check depends on, or else its verdict.
    pub(crate) results: Vec<(GrantId, Result<ReadSet, AccessVerdict>)>,
    pub(crate) checks: Arc<[AccessCheck]>,
    /// For each check, the position through which a run of the rule has allowed the room's events.
    pub(crate) proven_ends: Vec<Option<Position>>,
}

impl AccessResults {
    /// Returns the room of each allowed check that asks to end a pause.
    pub(crate) fn list_continued_rooms(&self) -> impl Iterator<Item = &RoomAddress> {
        let checks = self.checks.iter().zip(&self.results);
        checks
            .filter(|(check, (_, result))| check.missing_after.is_some() && result.is_ok())
            .map(|(check, _)| &check.room)
    }
}

impl AccessJob {
    /// Answers without a verdict, because the job was shed or passed its time limit.
    pub(crate) fn refuse(&self, error: &CallError, outbox: &mut Outbox) {
        self.answer_all(
            if is_timeout(error) { AccessVerdict::Failed } else { AccessVerdict::Postponed },
            outbox,
        );
    }

    pub(crate) fn answer_all(&self, verdict: AccessVerdict, outbox: &mut Outbox) {
        let response = AccessResponse::repeat_verdict(self.address.id, verdict, self.checks.len());
        outbox.respond(self.address.link, LinkResponse::Access(response));
    }

    pub(crate) fn run(
        &self,
        evaluator: &mut RuleEvaluator<'_>,
        failure_log: &mut FailureLog,
    ) -> AccessResults {
        let (cursor, time_ms) =
            (evaluator.version.cursor(), evaluator.time_ms.max(evaluator.version.time_ms()));
        let (mut lacks_memory, mut refusal_bytes) = (false, 0);
        let is_shared =
            self.checks.iter().any(|check| check.auth.get_caller() != self.checks[0].auth.get_caller());
        let time_limit = if is_shared { SHARED_JOB_TIME_LIMIT } else { Duration::MAX };
        let mut run_check =
            |evaluator: &mut RuleEvaluator<'_>, check @ AccessCheck { auth, room, .. }: &AccessCheck| {
                let (mut through, mut search) = (check.through.min(cursor.position), check.search);
                // The search comes first, so that a job which has time for only one run still advances it.
                if !lacks_memory && let Some(search) = &mut search {
                    lacks_memory = evaluator.find_withdrawal(check, &mut through, search).is_err();
                }
                // A job that passes its time limit loses all of its verdicts, and its answer is bounded.
                if lacks_memory
                    || !evaluator.interpreter.has_time_for_call()
                    || refusal_bytes >= MAX_REFUSAL_BYTES
                {
                    return Err(search.map_or(AccessVerdict::Postponed, |search| {
                        AccessVerdict::Searching(through, search)
                    }));
                }
                evaluator.check_room(auth, room, time_limit).map_err(|error| {
                    if !is_shared || !is_timeout(&error) {
                        failure_log.log_call_failure(time_ms, room, &error);
                    }
                    refusal_bytes += error.size_bytes();
                    if is_timeout(&error) {
                        return AccessVerdict::Failed;
                    }
                    if is_overloaded(&error) {
                        lacks_memory = true;
                        return AccessVerdict::Postponed;
                    }
                    let mut search = search
                        .unwrap_or(WithdrawalSearch { refused_seq: cursor.position.seq, is_finished: false });
                    lacks_memory = evaluator.find_withdrawal(check, &mut through, &mut search).is_err();
                    if search.is_finished {
                        AccessVerdict::Refused(through, search.refused_seq, error)
                    } else {
                        AccessVerdict::Searching(through, search)
                    }
                })
            };
        let (mut results, mut timed_indexes) = (Vec::with_capacity(self.checks.len()), Vec::new());
        let mut proven_ends = Vec::with_capacity(self.checks.len());
        for (index, check) in self.checks.iter().enumerate() {
            let result = run_check(evaluator, check);
            proven_ends.push(match result {
                Ok(_) => Some(cursor.position),
                Err(AccessVerdict::Refused(end, ..) | AccessVerdict::Searching(end, _))
                    if end > check.through =>
                {
                    Some(end)
                }
                Err(AccessVerdict::Refused(end, ..)) if self.needs_permits => {
                    evaluator.was_allowed(check, end.seq, time_limit).then_some(end)
                }
                Err(_) => None,
            });
            results.push((check.grant, result));
            timed_indexes.extend(std::mem::take(&mut evaluator.has_timed_refusal).then_some(index));
        }
        // A refusal that read the time needs a read barrier, for which no other caller's verdict waits.
        if is_shared && timed_indexes.len() < results.len() {
            timed_indexes.drain(..).for_each(|index| results[index].1 = Err(AccessVerdict::Failed));
        }
        evaluator.has_timed_refusal = !timed_indexes.is_empty();
        AccessResults {
            address: self.address,
            cursor,
            time_ms,
            results,
            checks: Arc::clone(&self.checks),
            proven_ends,
        }
    }
}

/// A timeout is no verdict: the machine may have been paused.
fn is_timeout(error: &CallError) -> bool {
    error.system_code() == Some(SystemCode::TimeLimitExceeded)
}
