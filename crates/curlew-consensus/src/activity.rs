//! Whether this node's history was in use after a forced recovery had replaced it.
//!
//! Logs do not show that, and no wall clock is trusted. So each side keeps one time in memory, and reports pass it on
//! as an age. It survives restarts for as long as one node that knows it keeps running.

use std::ops::RangeInclusive;

use curlew_types::limits::MAJORITY_TIMEOUT_MS;

use crate::consensus::Consensus;
use crate::membership::{History, Membership};
use crate::message::Report;

/// A longer time without a majority is an outage.
const MAX_MAJORITY_GAP_US: i64 = MAJORITY_TIMEOUT_MS as i64 * 1000;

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

#[derive(Default)]
pub(crate) struct Activity {
    /// When `newest_membership`'s history was founded.
    pub founded_at: HistoryTime,
    /// The last time at which the history of this node's data had a majority, and no outage since its last write.
    pub active_at: HistoryTime,
    /// The latest period in which this boot had a majority without an outage.
    majority_period_us: Option<RangeInclusive<i64>>,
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
        // A leader steps down in an outage, so a write of its term followed the last one.
        if self.activity.active_at.get_time_us(history).is_some_and(is_recent)
            || self.find_last_write().term == self.raft.term
        {
            self.activity.active_at.advance_time(history, Some(now_us));
        }
        let period = self.activity.majority_period_us.take().filter(|period| is_recent(*period.end()));
        self.activity.majority_period_us = Some(period.map_or(now_us, |period| *period.start())..=now_us);
    }

    pub(crate) fn learn_activity(&mut self, report: &Report) {
        let (founded, active) = (report.membership_key.0, report.log_end.0);
        if founded == self.newest_membership.history {
            self.activity.founded_at.advance_time(founded, report.convert_age(report.history_age_us));
        }
        if active == self.get_log_end_membership().history {
            self.activity.active_at.advance_time(active, report.convert_age(report.activity_age_us));
        }
    }

    /// Returns whether this node's history may have had a majority at the command that replaced it with `other`,
    /// the configuration in `report`, or may have taken a write since.
    pub(crate) fn may_have_outlived(&self, other: &Membership, report: &Report) -> bool {
        let history = self.membership.history;
        let active_at_us = self.activity.active_at.get_time_us(history);
        // The age is that of the last recovery, which may be a later one.
        let is_parent = other.forks.last().is_some_and(|fork| fork.history == history);
        let Some(command_at_us) = report.convert_age(report.history_age_us).filter(|_| is_parent) else {
            return active_at_us.is_some();
        };
        // A majority that has returned since may have committed a pending call, and an unused recovery loses nothing.
        let counts_later_period = report.is_recovery_unused && active_at_us.is_some();
        active_at_us >= Some(command_at_us)
            || self.activity.majority_period_us.as_ref().is_some_and(|period| {
                period.contains(&command_at_us) || (counts_later_period && *period.end() >= command_at_us)
            })
    }

    /// Returns whether this node's log is of the newest history, and holds no write since a recovery started that.
    pub(crate) fn is_recovery_unused(&self) -> bool {
        let own = self.get_log_end_membership();
        own.history == self.newest_membership.history
            && own.forks.last().is_some_and(|fork| self.find_last_write().index <= fork.last.index)
    }
}
