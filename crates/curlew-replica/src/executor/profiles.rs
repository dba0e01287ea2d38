//! What each procedure has lately cost the executor, and whether running it ahead has paid.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_queue::{Caller, FlowIds, Share};
use curlew_state::SerialCounts;
use curlew_types::{Catalog, RESERVED_PREFIX, TaskId};
use hashbrown::HashMap;

use super::reruns::ConflictHistory;
use super::table::Work;
use crate::ReceivedMutation;

/// The speculations over which the share of valid ones is measured.
const SAMPLE_COUNT: u32 = 256;
/// With fewer valid ones in a sample, the workers waste more time than they save the executor.
const MIN_VALID_COUNT: u32 = SAMPLE_COUNT * 2 / 5;
/// The calls that are then not offered. It is 32 windows, so that trying again wastes about 3%.
const BACKOFF_CALL_COUNT: u32 = 32 * super::window::MAX_ITEM_COUNT as u32;

/// A procedure that changes its number of serial keys is predicted right again after this many runs.
const MAX_SERIAL_LEAD: u8 = 8;

/// After this many slow calls in a row, a procedure counts as slow for every caller.
const MAX_SLOW_CALL_COUNT: usize = 64;

/// A declaration's tasks may have one trial per interval that confirms a prediction, in bursts of
/// `MAX_FAILED_TRIAL_BURST`. Each such trial delays all calls, and the task itself, by up to 5 ms.
const FAILED_TRIAL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FAILED_TRIAL_BURST: u32 = 8;

/// A task that starts this long after the end of a delayed period was held up by something else, such as a pause.
const MAX_CATCH_UP_GAP_MS: u64 = 1_000;

/// Names the profile of a procedure or of a task's declaration.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ProfileId(usize);

#[derive(Default)]
pub(super) struct Profile {
    /// The name of the procedure or task.
    pub name: Arc<str>,
    /// Whether it is a built-in command, which always runs to its end on the executor's thread.
    pub is_builtin: bool,
    /// The share that it counts against, if it is a task's. No procedure has its name.
    pub flow_ids: FlowIds,
    /// The size of its last record.
    pub record_bytes: usize,
    /// The moving average of the runs on the executor's own thread.
    pub run_time: Option<Duration>,
    /// The durations of its last few first runs on workers that depended on their times, newest first.
    timed_run_times: [Option<Duration>; 4],
    /// The last span of cluster time that was filled by slow tasks which depended on their times. Their repeated runs and
    /// waits are the executor's doing, so an occurrence that came due meanwhile is delayed, but not missed.
    delayed_period_ms: Option<RangeInclusive<u64>>,
    pub conflicts: ConflictHistory,
    /// The serial keys that most recent runs took, and by how many runs that majority leads.
    pub serial_counts: SerialCounts,
    serial_lead: u8,
    /// The callers of the last calls that were all too slow for the executor's thread.
    pub slow_callers: Vec<Caller>,
    /// When the budget for failed trials of its tasks is full again.
    trial_budget_full_at: Duration,
    speculation_count: u32,
    valid_count: u32,
    backoff_count: u32,
}

impl Profile {
    fn new(name: Arc<str>) -> Self {
        let flow_ids = FlowIds::new(&Share::Calls(Arc::clone(&name)), &None);
        Self { is_builtin: name.starts_with(RESERVED_PREFIX), flow_ids, name, ..Self::default() }
    }

    pub fn record_run(&mut self, run_time: Duration) {
        // One long run is more often a preempted thread than a change in the procedure.
        let update = |average: Duration| (average * 7 + run_time.min(average * 4)) / 8;
        self.run_time = Some(self.run_time.map_or(run_time, update));
    }

    pub fn record_slow_call(&mut self, caller: &Caller) {
        if self.slow_callers.len() < MAX_SLOW_CALL_COUNT {
            self.slow_callers.push(caller.clone());
        }
    }

    /// Notes that a task which was predicted to be slow or large has proved so in a trial.
    pub fn record_failed_trial(&mut self, now: Duration) {
        self.trial_budget_full_at = self.trial_budget_full_at.max(now) + FAILED_TRIAL_INTERVAL;
    }

    pub fn has_trial_budget(&self, now: Duration) -> bool {
        self.trial_budget_full_at <= now + FAILED_TRIAL_INTERVAL * (MAX_FAILED_TRIAL_BURST - 1)
    }

    pub fn record_timed_run(&mut self, run_time: Duration) {
        self.timed_run_times.rotate_right(1);
        self.timed_run_times[0] = Some(run_time);
    }

    /// Returns the longest of the recent runs that depended on their times. Repeating a quick run costs less than repeating a long one.
    pub fn get_timed_duration(&self) -> Option<Duration> {
        self.timed_run_times.into_iter().flatten().max()
    }

    /// Returns whether `work`, which starts at `time_ms`, is a task that came due in the delayed period.
    pub fn may_catch_up(&self, work: &Work, time_ms: u64) -> bool {
        let Work::Task(task) = work else { return false };
        self.get_delayed_period_ms(time_ms)
            .is_some_and(|period| period.contains(&task.position.get_run_at_ms()))
    }

    /// Returns the delayed period, unless it ended long before `time_ms`.
    fn get_delayed_period_ms(&self, time_ms: u64) -> Option<&RangeInclusive<u64>> {
        self.delayed_period_ms.as_ref().filter(|period| time_ms <= period.end() + MAX_CATCH_UP_GAP_MS)
    }

    /// Notes that a task for `run_at_ms`, whose first run started at `start_ms`, has committed at `end_ms` after a slow run
    /// that depended on its time.
    pub fn record_timed_task(&mut self, run_at_ms: u64, start_ms: u64, end_ms: u64) {
        let period = self
            .get_delayed_period_ms(start_ms)
            .filter(|period| period.contains(&run_at_ms) || start_ms <= *period.end());
        self.delayed_period_ms =
            Some(period.map_or(start_ms, |period| start_ms.min(*period.start()))..=end_ms);
    }

    pub fn record_serial_counts(&mut self, counts: &SerialCounts) {
        if self.serial_counts == *counts {
            self.serial_lead = MAX_SERIAL_LEAD.min(self.serial_lead + 1);
        } else if self.serial_lead > 0 {
            self.serial_lead -= 1;
        } else {
            self.serial_counts = counts.clone();
        }
    }

    pub fn record_speculation(&mut self, is_valid: bool) {
        if self.backoff_count > 0 {
            return;
        }
        self.speculation_count += 1;
        self.valid_count += u32::from(is_valid);
        if self.speculation_count == SAMPLE_COUNT {
            self.backoff_count = if self.valid_count < MIN_VALID_COUNT { BACKOFF_CALL_COUNT } else { 0 };
            (self.speculation_count, self.valid_count) = (0, 0);
        }
    }

    /// Returns whether to offer the next call to the workers.
    pub fn should_offer(&mut self) -> bool {
        self.backoff_count = self.backoff_count.saturating_sub(1);
        self.backoff_count == 0 && self.slow_callers.is_empty()
    }
}

#[derive(Default)]
pub(super) struct Profiles {
    /// By the hash of the name. Never iterated, so its order cannot affect behaviour. Only deployed names enter it.
    ids: HashMap<u64, ProfileId>,
    task_ids: HashMap<TaskId, ProfileId>,
    profiles: Vec<Profile>,
    /// See [`SpeculationConfig::max_slow_trial_count`](super::SpeculationConfig::max_slow_trial_count).
    max_slow_trial_count: u8,
}

impl Profiles {
    pub fn new(max_slow_trial_count: u8) -> Self {
        Self { max_slow_trial_count, ..Self::default() }
    }

    /// Returns whether any work that may be slow first runs on the executor's thread.
    pub fn has_trials(&self) -> bool {
        self.max_slow_trial_count > 0
    }

    /// Returns whether a call with the profile `id` is expected to be slow, for the caller that `get_caller` returns.
    pub fn is_slow_for<'a>(&self, id: ProfileId, get_caller: impl Fn() -> &'a Caller) -> bool {
        let callers = &self.profiles[id.0].slow_callers;
        callers.len() >= MAX_SLOW_CALL_COUNT
            || callers.iter().filter(|caller| *caller == get_caller()).count()
                >= usize::from(self.max_slow_trial_count)
    }

    /// Returns the profile of the procedure that `call` names, or `None` for a deploy or an unknown name.
    pub fn find_id(&mut self, catalog: &Catalog, call: &ReceivedMutation) -> Option<ProfileId> {
        self.ids.get(&call.summary.name_hash).copied().or_else(|| {
            let name = &*call.mutation.name;
            catalog.get_procedure(name).filter(|_| name != DEPLOY_PROCEDURE)?;
            let id = ProfileId(self.profiles.len());
            self.profiles.push(Profile::new(name.into()));
            self.ids.insert(call.summary.name_hash, id);
            Some(id)
        })
    }

    /// Returns the profile of the declared task `handler`.
    pub fn find_task_id(&mut self, catalog: &Catalog, handler: TaskId) -> ProfileId {
        *self.task_ids.entry(handler).or_insert_with(|| {
            let name = Arc::clone(&catalog.get_task_by_id(handler).expect("a stored task is declared").name);
            self.profiles.push(Profile::new(name));
            ProfileId(self.profiles.len() - 1)
        })
    }

    pub fn get_task_profile(&self, handler: TaskId) -> Option<&Profile> {
        self.task_ids.get(&handler).map(|id| &self.profiles[id.0])
    }

    pub fn get_profile(&self, id: ProfileId) -> &Profile {
        &self.profiles[id.0]
    }

    pub fn get_mut(&mut self, id: ProfileId) -> &mut Profile {
        &mut self.profiles[id.0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_procedure_that_mostly_conflicts_is_offered_again_after_a_backoff() {
        let mut profile = Profile::default();
        (0..SAMPLE_COUNT).for_each(|index| profile.record_speculation(index % 2 == 0));
        assert!(profile.should_offer());
        (0..SAMPLE_COUNT).for_each(|index| profile.record_speculation(index % 4 == 0));
        assert_eq!((1..).find(|_| profile.should_offer()), Some(BACKOFF_CALL_COUNT));
    }
}
