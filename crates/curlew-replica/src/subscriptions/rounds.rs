//! Decides when a round starts, and which invalid evaluations run in it.
//!
//! Each evaluation has a *level*, whose period is long enough for its run and doubles from one level to the next. A
//! round of one level is also a round of every lower level, and a level has at most one round in each period. So
//! evaluations of any levels are all valid on the versions of the slowest one's rounds, and none waits for another.
//! Only level 0 has rounds sooner, while they are cheap and all of their jobs have finished.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::watch_link::EvaluationId;
use curlew_types::Cursor;

pub(super) const LEVEL_COUNT: usize = 7;
/// The period of level 0.
pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(8);
/// The next round may follow a finished one sooner, after this time for each of that round's records, jobs and links.
const INTERVAL_PER_ITEM: Duration = Duration::from_micros(200);

pub(super) fn get_period(level: usize) -> Duration {
    ROUND_INTERVAL * (1 << level)
}

/// Returns the lowest level whose period exceeds `duration` by a quarter, or else the highest.
pub(super) fn choose_level(duration: Duration) -> usize {
    (0..LEVEL_COUNT).find(|&level| duration + duration / 4 <= get_period(level)).unwrap_or(LEVEL_COUNT - 1)
}

#[derive(Clone, Copy, Debug)]
pub(super) struct RoundStart {
    /// Counts the node's rounds, from 1. Two rounds may have one cursor.
    pub number: u64,
    pub cursor: Cursor,
    pub started_at: Duration,
}

impl RoundStart {
    /// Returns whether evaluations of `level` still run on this round's version at `now`.
    pub fn is_recent(&self, now: Duration, level: usize) -> bool {
        now < self.started_at + 2 * get_period(level)
    }
}

#[derive(Default)]
struct Level {
    last_round: Option<RoundStart>,
    /// The evaluations that wait for its next round.
    waiting: Vec<EvaluationId>,
    /// Those whose round has started, and which have no job yet.
    due: VecDeque<EvaluationId>,
}

#[derive(Default)]
pub(super) struct Rounds {
    levels: [Level; LEVEL_COUNT],
    /// Replaces the period of level 0 while the current round is finished.
    short_period: Option<Duration>,
}

impl Rounds {
    pub fn get_current(&self) -> Option<RoundStart> {
        self.levels[0].last_round
    }

    pub fn get_next_number(&self) -> u64 {
        self.get_current().map_or(1, |round| round.number + 1)
    }

    /// Schedules the first run of an evaluation, in the current round.
    pub fn schedule_first_run(&mut self, id: EvaluationId) {
        self.levels[0].due.push_back(id);
    }

    /// Schedules a run in a round of `level` after the round `after_number`.
    pub fn schedule_run(&mut self, now: Duration, id: EvaluationId, level: usize, after_number: u64) {
        let Level { last_round, waiting, due } = &mut self.levels[level];
        if last_round.is_some_and(|round| round.number > after_number && round.is_recent(now, level)) {
            due.push_back(id);
        } else {
            waiting.push(id);
        }
    }

    /// Says that the current round has finished with `item_count` records, jobs and links, or with `None` that it has not.
    pub fn set_finished(&mut self, item_count: Option<u64>) {
        let compute_period =
            |count: u64| (INTERVAL_PER_ITEM * count.try_into().unwrap_or(u32::MAX)).min(ROUND_INTERVAL);
        self.short_period = item_count.map(compute_period);
    }

    fn get_period_end(&self, level: usize) -> Duration {
        let period = self.short_period.filter(|_| level == 0).unwrap_or(get_period(level));
        self.levels[level].last_round.map_or(Duration::ZERO, |round| round.started_at + period)
    }

    fn list_waiting_levels(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..LEVEL_COUNT).filter(|&level| !self.levels[level].waiting.is_empty())
    }

    /// Returns when the next round is due. `is_needed` asks for one even if no evaluation waits.
    pub fn get_next_start(&self, is_needed: bool) -> Option<Duration> {
        is_needed.then_some(0).or(self.list_waiting_levels().next()).map(|level| self.get_period_end(level))
    }

    /// Starts a round at `cursor`, and returns it and its level.
    pub fn start_round(&mut self, now: Duration, cursor: Cursor) -> (RoundStart, usize) {
        let round = RoundStart { number: self.get_next_number(), cursor, started_at: now };
        let round_level =
            self.list_waiting_levels().rfind(|&level| self.get_period_end(level) <= now).unwrap_or(0);
        for level in &mut self.levels[..=round_level] {
            level.last_round = Some(round);
            level.due.extend(std::mem::take(&mut level.waiting));
        }
        self.short_period = None;
        (round, round_level)
    }

    /// Returns the lowest level with an evaluation that needs a job.
    pub fn find_due_level(&self) -> Option<usize> {
        self.levels.iter().position(|level| !level.due.is_empty())
    }

    pub fn pop_due_evaluation(&mut self) -> Option<EvaluationId> {
        self.levels[self.find_due_level()?].due.pop_front()
    }
}
