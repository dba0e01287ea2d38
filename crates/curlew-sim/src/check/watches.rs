//! Checks what one watch of a live query gets, against the model at each cursor that its client is told.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use curlew_replica::WorkId;
use curlew_types::{Cursor, SystemCode};
use serde_json::Value;

use super::model::Rows;
use super::{Checker, ReadFloor, WatchedCall, WatchedQuery};
use crate::coverage::Path;
use crate::host::MAX_CLOCK_ERROR_MS;

/// How long a live watch may miss a commit: 1 s until a node notices that it is cut off or behind, 1 s until its
/// gateway gives up waiting, and a margin for scheduling.
const MAX_STALENESS: Duration = Duration::from_millis(2_500);
/// How old the time in a current result may be: the interval of its reruns, and a margin for scheduling.
const MAX_TIME_AGE_MS: u64 = 1_200;

/// A query's value, or the code of its error.
pub(crate) type WatchResult = Result<Value, String>;

/// The application's queries have no bug, so only a blame fails them with this code.
fn is_crash_error(result: &WatchResult) -> bool {
    result.as_ref().is_err_and(|code| code == SystemCode::ProcedureFailed.as_str())
}

/// Returns the id under which a node reports a crash in `call` of `subject`.
fn compute_work_id(call: WatchedCall, subject: &str) -> WorkId {
    let (name, arguments) = call.encode();
    WorkId(BuildHasherDefault::<DefaultHasher>::default().hash_one(("query", Some(subject), name, arguments)))
}

pub(crate) struct WatchCheck {
    call: WatchedCall,
    /// What its next result must include.
    floor: ReadFloor,
    /// Whether `floor` is the last commit before a request without a cursor, and not one that the client has seen.
    is_fresh: bool,
    /// The last result, without its time.
    result: Option<WatchResult>,
    time_ms: Option<u64>,
    /// When the watch was first seen live with a result that is wrong at this cursor.
    missed_commit: Option<(Duration, Cursor)>,
}

impl Checker {
    /// Checks that a node has crashed in the query and key of `call`. Callers share runs, so it may have been another's.
    fn check_blame(&mut self, call: WatchedCall) {
        let is_crashed = |subject: String| self.crashed_work.contains(&compute_work_id(call, &subject));
        let mut subjects =
            (0..10).flat_map(|caller| ["session", "stream"].map(|kind| format!("{kind}-{caller}")));
        assert!(subjects.any(is_crashed), "{call:?} failed, but no node has crashed in that query and key");
        self.coverage.record(Path::BlamedWatchFailed);
    }

    fn get_rows(&self, cursor: Cursor) -> &Rows {
        &self.get_history(cursor.epoch).get_record(cursor.position.seq).rows
    }

    /// Returns whether `reached` includes `floor`.
    pub fn includes_floor(&self, reached: ReadFloor, floor: ReadFloor) -> bool {
        let (Some(reached), Some(floor)) = (reached.0, floor.0) else { return floor.0.is_none() };
        self.includes_epoch(reached.epoch, floor.epoch)
            && (reached.epoch != floor.epoch || reached.position >= floor.position)
    }
}

impl WatchCheck {
    /// Starts the check of a watch whose first result must include `floor`.
    pub fn new(call: WatchedCall, floor: ReadFloor) -> Self {
        Self { call, floor, is_fresh: false, result: None, time_ms: None, missed_commit: None }
    }

    /// Starts the check of a watch that is requested now, without a cursor.
    pub fn without_cursor(call: WatchedCall, checker: &Checker) -> Self {
        Self { is_fresh: true, ..Self::new(call, ReadFloor(checker.newest_cursor)) }
    }

    pub fn get_floor(&self) -> ReadFloor {
        self.floor
    }

    #[cfg(test)]
    pub fn get_result(&self) -> Option<&WatchResult> {
        self.result.as_ref()
    }

    /// Checks a `result` that arrives at the true time `now_ms`.
    pub fn check_result(
        &mut self,
        checker: &mut Checker,
        mut result: WatchResult,
        cursor: Cursor,
        now_ms: u64,
    ) {
        if is_crash_error(&result) {
            checker.check_blame(self.call);
        }
        let time = result.as_mut().ok().and_then(|value| value.get_mut("timeMs"));
        self.time_ms = time.map(|time| time.take().as_u64().expect("timeMs is an integer"));
        assert!(
            self.time_ms <= Some(now_ms + MAX_CLOCK_ERROR_MS as u64 + 2),
            "{:?} has read the time {:?}, although the true time is {now_ms}",
            self.call,
            self.time_ms
        );
        let has_changed = self.result.as_ref().is_some_and(|previous| *previous != result);
        let has_new_epoch = self.floor.0.is_some_and(|floor| floor.epoch != cursor.epoch);
        let has_read_caller = self.call.query == WatchedQuery::GetViewer && result != Ok(Value::Null);
        let has_new_version = self.result.is_some()
            && self
                .floor
                .0
                .is_some_and(|floor| checker.get_rows(floor).version != checker.get_rows(cursor).version);
        let coverage = &mut checker.coverage;
        coverage.record_if(has_changed, Path::WatchChanged);
        coverage.record_if(has_changed && result.is_err(), Path::WatchThrew);
        coverage.record_if(has_changed && has_read_caller, Path::WatchReadCallerLater);
        coverage.record_if(has_changed && has_new_version, Path::WatchCrossedDeploy);
        coverage.record_if(self.result.is_some() && has_new_epoch, Path::WatchCrossedEpoch);
        self.result = Some(result);
        self.check_cursor(checker, cursor);
    }

    /// Checks the claim that the last result holds at `cursor`.
    pub fn check_cursor(&mut self, checker: &Checker, cursor: Cursor) {
        let (call, rows, reached) = (self.call, checker.get_rows(cursor), ReadFloor(Some(cursor)));
        if std::mem::take(&mut self.is_fresh) {
            checker.check_fresh_read(self.floor, None, Some(cursor));
        } else if let Some(floor) = self.floor.0 {
            checker.check_floor(floor, cursor);
        }
        if let Some(code) = call.predict_refusal(rows) {
            panic!("{call:?} has a result at {cursor}, where it is refused with {}", code.as_str());
        }
        assert!(
            self.matches_rows(rows),
            "{call:?} has {:?} at {cursor}, but the model has {:?}",
            self.result,
            call.predict_result(rows)
        );
        self.floor = reached;
        self.missed_commit.take_if(|(_, missed)| checker.includes_floor(reached, ReadFloor(Some(*missed))));
    }

    fn matches_rows(&self, rows: &Rows) -> bool {
        self.result.as_ref().is_some_and(is_crash_error)
            || self.result == Some(self.call.predict_result(rows).map_err(str::to_owned))
    }

    /// Checks that a state from the watch's floor on refuses it with `code`.
    pub fn check_refusal(&self, checker: &mut Checker, code: &str) {
        if code == SystemCode::ProcedureFailed.as_str() && self.call.query == WatchedQuery::GetGuardedCount {
            // Its access function is blamed.
            return checker.check_blame(self.call);
        }
        let is_refusing =
            |rows: &Rows| self.call.predict_refusal(rows).is_some_and(|found| found.as_str() == code);
        let is_justified = checker.epochs.keys().any(|&epoch| {
            let history = checker.get_history(epoch);
            let may_be_on_other_side = self.is_fresh && checker.has_lost_members();
            let floor = ReadFloor(self.floor.0.filter(|floor| floor.epoch == epoch || !may_be_on_other_side));
            let cursors = history.entries.iter().rev().map(|(_, version)| version.cursor());
            cursors
                .take_while(|cursor| {
                    cursor.epoch == epoch && checker.includes_floor(ReadFloor(Some(*cursor)), floor)
                })
                .any(|cursor| match cursor.position.seq.0 {
                    0 => is_refusing(&Rows::default()),
                    _ => is_refusing(checker.get_rows(cursor)),
                })
        });
        assert!(
            is_justified,
            "{:?} ended with {code}, but no state since {:?} refuses it so",
            self.call, self.floor.0
        );
        let is_denied = code == SystemCode::AccessDenied.as_str();
        checker.coverage.record(match self.result {
            None => Path::WatchRefused,
            Some(_) if is_denied => Path::WatchAccessWithdrawn,
            Some(_) => Path::WatchedQueryRemoved,
        });
    }

    /// Checks how long the watch has missed a commit. That counts only while it `claims_currency`.
    pub fn check_staleness(&mut self, checker: &Checker, now: Duration, claims_currency: bool) {
        let is_included = |cursor: &Cursor| {
            self.result.is_some() && checker.includes_floor(self.floor, ReadFloor(Some(*cursor)))
        };
        let is_missed = |cursor: &Cursor| {
            cursor.position.seq.0 > 0 && {
                let rows = checker.get_rows(*cursor);
                self.call.predict_refusal(rows).is_some() || !self.matches_rows(rows)
            }
        };
        // The members that a recovery has left out may go on in their own epoch.
        let is_owed = |cursor: &Cursor| {
            !checker.has_lost_members() || self.floor.0.is_some_and(|floor| floor.epoch == cursor.epoch)
        };
        let missed = checker
            .commit_order
            .iter()
            .copied()
            .rfind(|cursor| is_owed(cursor) && !is_included(cursor))
            .filter(|_| claims_currency)
            .filter(is_missed);
        self.missed_commit = missed.map(|cursor| self.missed_commit.unwrap_or((now, cursor)));
        if let Some((since, cursor)) = self.missed_commit {
            assert!(
                now <= since + MAX_STALENESS,
                "{:?} is live, although it has missed {cursor} since {since:?}",
                self.call
            );
        }
    }

    /// Returns whether the result is that of `target` or of a later cursor, and any time in it is recent.
    pub fn is_current(&self, checker: &Checker, target: Cursor, now_ms: u64) -> bool {
        let rows = checker.get_rows(target);
        let has_passed = self.result.is_some() && checker.includes_floor(self.floor, ReadFloor(Some(target)));
        let is_unchanged = self.floor.0.is_some_and(|floor| floor.epoch == target.epoch)
            && self.call.predict_refusal(rows).is_none()
            && self.matches_rows(rows);
        (has_passed || is_unchanged) && self.time_ms.is_none_or(|time_ms| now_ms <= time_ms + MAX_TIME_AGE_MS)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::config::Config;
    use crate::random::Random;

    #[test]
    #[should_panic(expected = "key: 2, caller: 0 } failed, but no node has crashed in that query and key")]
    fn a_crash_does_not_explain_the_failure_of_another_key() {
        let mut checker = Checker::new(&Config::draw(&mut Random::seed_from_u64(0)));
        let call = WatchedCall { query: WatchedQuery::GetJob, key: 1, caller: 0 };
        checker.crashed_work.extend(["session-1", "stream-2"].map(|subject| compute_work_id(call, subject)));
        checker.check_blame(call);
        checker.check_blame(WatchedCall { key: 2, ..call });
    }
}
