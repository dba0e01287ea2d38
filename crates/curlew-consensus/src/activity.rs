//! Whether this node's history was in use after a forced recovery had replaced it.
//!
//! Logs do not show that, and no wall clock is trusted. So each side keeps its times in memory, and reports pass them on
//! as ages. They survive restarts for as long as one node that knows them keeps running.

use std::time::Duration;

use curlew_types::limits::MAJORITY_TIMEOUT_MS;

use crate::consensus::Consensus;
use crate::membership::{Fork, History, Membership};
use crate::message::Report;

/// A longer time without a majority is an outage.
const MAX_MAJORITY_GAP_US: i64 = MAJORITY_TIMEOUT_MS as i64 * 1000;
/// Beyond this count the two oldest periods are merged, which can only protect more writes.
const MAX_PERIOD_COUNT: usize = 16;
/// A report dates a recovery too early by up to its round trip. Beyond this one it is imprecise.
const MAX_PRECISE_ROUND_TRIP_US: u64 = 250_000;
/// How long a protection waits for a precise report.
const MAX_PROTECTION_DELAY_US: i64 = 2_000_000;

/// A time of one history, on this boot's clock. It is negative if it precedes that clock's origin.
#[derive(Default)]
pub(crate) struct HistoryTime(Option<(History, i64)>);

impl HistoryTime {
    fn get_time_us(&self, history: History) -> Option<i64> {
        self.0.filter(|(own, _)| *own == history).map(|(_, time_us)| time_us)
    }

    pub fn get_age_us(&self, history: History, now_us: u64) -> Option<u64> {
        self.get_time_us(history).map(|time_us| (now_us as i64).abs_diff(time_us))
    }

    /// Replaces an earlier time, or one of another history.
    pub fn advance_time(&mut self, history: History, time_us: Option<i64>) {
        if time_us > self.get_time_us(history) {
            self.0 = time_us.map(|time_us| (history, time_us));
        }
    }
}

/// The periods in which one history had a majority without an outage, as ascending start and end times on this
/// boot's clock.
#[derive(Default)]
pub(crate) struct MajorityPeriods {
    history: History,
    bounds_us: Vec<(i64, i64)>,
}

impl MajorityPeriods {
    fn get_bounds_us(&self, history: History) -> &[(i64, i64)] {
        if self.history == history { &self.bounds_us } else { &[] }
    }

    pub fn list_ages_us(&self, history: History, now_us: u64) -> Vec<(u64, u64)> {
        let get_age_us = |time_us: i64| (now_us as i64).abs_diff(time_us);
        self.get_bounds_us(history).iter().map(|&(start, end)| (get_age_us(start), get_age_us(end))).collect()
    }

    fn insert_period(&mut self, history: History, start_us: i64, end_us: i64) {
        if std::mem::replace(&mut self.history, history) != history {
            self.bounds_us.clear();
        }
        self.bounds_us.push((start_us, end_us));
        self.bounds_us.sort_unstable();
        self.bounds_us.dedup_by(|(next_start_us, next_end_us), (_, end_us)| {
            let is_adjacent = *next_start_us <= *end_us + MAX_MAJORITY_GAP_US;
            if is_adjacent {
                *end_us = (*end_us).max(*next_end_us);
            }
            is_adjacent
        });
        if self.bounds_us.len() > MAX_PERIOD_COUNT {
            self.bounds_us[0].1 = self.bounds_us.remove(1).1;
        }
    }
}

#[derive(Default)]
pub(crate) struct Activity {
    /// When `newest_membership`'s history was founded.
    pub founded_at: HistoryTime,
    /// The last time at which the history of this node's data had a majority, and no outage since its last write.
    pub active_at: HistoryTime,
    pub majority_periods: MajorityPeriods,
    /// The last time at which this node itself had a majority.
    majority_at: HistoryTime,
    /// The commit index at `majority_at`.
    majority_commit_index: u64,
    /// Writes up to this index had committed before the last outage.
    outage_commit_index: u64,
    pub deferred_protection: Option<DeferredProtection>,
}

/// A protection that waits for a precise report. A restart loses the times that could confirm it, so `write` is stored
/// as the protected write until this node follows another history.
#[derive(Clone, Copy)]
pub(crate) struct DeferredProtection {
    pub write: Fork,
    deadline_us: i64,
}

impl Report {
    /// Returns the earliest time, on the prober's clock, of an event that had the age `age_us` at the sender.
    fn convert_age(&self, age_us: Option<u64>) -> Option<i64> {
        age_us.map(|age_us| (self.probe_sent_at_us as i64).saturating_sub_unsigned(age_us))
    }
}

impl Consensus {
    pub(crate) fn track_activity(&mut self) {
        if !self.has_majority() {
            return;
        }
        let (history, now_us) = (self.get_log_end_membership().history, self.get_now_us() as i64);
        let is_recent = |time_us: i64| time_us >= now_us - MAX_MAJORITY_GAP_US;
        let commit_index = self.leader_commit_index.max(self.get_commit_index());
        let (last_write, activity) = (self.find_last_write(), &mut self.activity);
        let majority_at_us = activity.majority_at.get_time_us(history);
        if !majority_at_us.is_some_and(is_recent) {
            activity.outage_commit_index = majority_at_us.map_or(0, |_| activity.majority_commit_index);
        }
        // The term alone does not date a write, because a paused leader keeps its term through an outage.
        if activity.active_at.get_time_us(history).is_some_and(is_recent)
            || (last_write.term == self.raft.term && last_write.index > activity.outage_commit_index)
        {
            activity.active_at.advance_time(history, Some(now_us));
        }
        activity.majority_at.advance_time(history, Some(now_us));
        activity.majority_commit_index = commit_index;
        activity.majority_periods.insert_period(history, now_us, now_us);
    }

    pub(crate) fn learn_activity(&mut self, report: &Report) {
        let (founded, active) = (report.membership_key.0, report.log_end.0);
        if founded == self.newest_membership.history {
            self.activity.founded_at.advance_time(founded, report.convert_age(report.history_age_us));
        }
        if active == self.get_log_end_membership().history {
            self.activity.active_at.advance_time(active, report.convert_age(report.activity_age_us));
            for &(start_age_us, end_age_us) in report.majority_period_ages_us.iter().take(MAX_PERIOD_COUNT) {
                // The latest start and the earliest end, so that a period does not grow as nodes pass it on.
                let start_us = (self.get_now_us() as i64).saturating_sub_unsigned(start_age_us);
                let end_us = report.convert_age(Some(end_age_us));
                if let Some(end_us) =
                    end_us.filter(|end_us| (start_us..=self.get_now_us() as i64).contains(end_us))
                {
                    self.activity.majority_periods.insert_period(active, start_us, end_us);
                }
            }
        }
    }

    /// Returns whether this node's history may have had a majority at the command that replaced it with `other`,
    /// the configuration in `report`, or may have taken a write since.
    pub(crate) fn may_have_outlived(&self, other: &Membership, report: &Report) -> bool {
        let history = self.membership.history;
        let active_at_us = self.activity.active_at.get_time_us(history);
        let periods_us = self.activity.majority_periods.get_bounds_us(history);
        let is_parent = other.forks.last().is_some_and(|fork| fork.history == history);
        // `founded_at` is known once this node follows the recovery. A less precise report must not undo that.
        let founded_at_us = self.activity.founded_at.get_time_us(other.history);
        let reported_at_us = report.convert_age(report.history_age_us);
        let Some(command_at_us) = reported_at_us.max(founded_at_us) else {
            // Periods do not count, since lost nodes may have returned before the recovered ones.
            return active_at_us.is_some();
        };
        let max_error_us = if founded_at_us.is_some() { 0 } else { self.get_round_trip_us(report) };
        let max_command_at_us = command_at_us.saturating_add_unsigned(max_error_us);
        if !is_parent {
            // The age is that of a later recovery, so it is only an upper bound of the first command's time.
            return active_at_us.is_some()
                || periods_us.iter().any(|&(start_us, _)| start_us <= max_command_at_us);
        }
        // A majority that has returned since may have committed a pending call, and an unused recovery loses nothing.
        let counts_later_period = report.is_recovery_unused && active_at_us.is_some();
        active_at_us >= Some(command_at_us)
            || periods_us.iter().any(|&(start_us, end_us)| {
                end_us >= command_at_us && (start_us <= max_command_at_us || counts_later_period)
            })
    }

    /// Returns whether this node's history has a majority, and has had no outage since its last write.
    fn is_history_active(&self) -> bool {
        self.activity.active_at.get_time_us(self.membership.history)
            >= Some(self.get_now_us() as i64 - MAX_MAJORITY_GAP_US)
    }

    /// Returns whether this leader may propose entries that hold no call or task. The first write after an outage or a
    /// recovery makes this history a rival of any other that a silent member may hold.
    pub fn may_propose_internal_records(&self) -> bool {
        self.leadership.is_some()
            && (self.is_history_active()
                || (self.activity.deferred_protection.is_none()
                    && self.list_silent_names(&self.collect_views(Duration::ZERO)).is_empty()))
    }

    fn get_round_trip_us(&self, report: &Report) -> u64 {
        self.get_now_us().saturating_sub(report.probe_sent_at_us)
    }

    /// Returns whether the protection of `write`, which is final, waits for a more precise report than `report`.
    /// A paused peer answers late, and a restarted one may yet learn the command's time from its own peers.
    pub(crate) fn defer_protection(&mut self, write: Fork, report: &Report) -> bool {
        let now_us = self.get_now_us() as i64;
        let is_imprecise = self.get_round_trip_us(report) > MAX_PRECISE_ROUND_TRIP_US
            || (report.history_age_us.is_none() && !report.condition.acknowledges());
        let previous = self.activity.deferred_protection;
        let deadline_us = previous.map_or(now_us + MAX_PROTECTION_DELAY_US, |previous| previous.deadline_us);
        let is_deferred = is_imprecise && !self.is_history_active() && now_us < deadline_us;
        if is_deferred && !self.catch_up.is_installing {
            self.activity.deferred_protection = Some(DeferredProtection { write, deadline_us });
            self.writes.is_state_changed |= previous.is_none_or(|previous| previous.write != write);
        }
        is_deferred
    }

    /// Cancels a deferred protection if `followed_history` is not the history of its write.
    pub(crate) fn cancel_deferred_protection(&mut self, followed_history: History) {
        let cancelled =
            self.activity.deferred_protection.take_if(|deferred| deferred.write.history != followed_history);
        self.writes.is_state_changed |= cancelled.is_some();
    }

    /// Returns whether this node's log is of the newest history, and holds no write since a recovery started that.
    pub(crate) fn is_recovery_unused(&self) -> bool {
        let own = self.get_log_end_membership();
        own.history == self.newest_membership.history
            && own.forks.last().is_some_and(|fork| self.find_last_write().index <= fork.last.index)
    }
}
