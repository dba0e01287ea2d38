//! Estimates cluster time as the lower median of the reachable voters' wall clocks.
//!
//! Time that is behind can catch up, while a task that ran early cannot be taken back. One fast clock is never the lower
//! median of two or more, and a delay only lowers a report. So every such median is a lower bound of the true time, and
//! each node continues the highest one on its monotonic clock, as its *floor*. With two voters, a wall clock counts as no
//! slower than its node's floor. See `journal/cluster-time.md`.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::message::Now;

/// How many of a member's reports [`RecentOffsets`] keeps: one second's.
const RECENT_OFFSET_COUNT: usize = 10;
/// Two clocks agree if they differ by at most this.
const MAX_SKEW_MS: u64 = 1_000;
/// How long most clocks must agree with a node's before its floor falls. A changing delay can fake a shorter agreement.
const MIN_AGREEMENT_DURATION: Duration = Duration::from_secs(10);
/// How long after its first estimate a node still adopts those of its peers, of which the first may arrive delayed.
const STARTUP_DURATION: Duration = Duration::from_secs(1);
/// A monotonic clock gains less than the elapsed time divided by this, even while it is slewed.
const DRIFT_DIVISOR: u64 = 10;

/// What to add to this process's monotonic time, in milliseconds, to get some wall clock's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockOffset(i64);

impl ClockOffset {
    /// Returns the offset of a clock that showed `wall_ms` at the monotonic time `now`.
    pub fn new(wall_ms: u64, now: Duration) -> Self {
        Self(i64::try_from(wall_ms).unwrap_or(i64::MAX) - now.as_millis() as i64)
    }

    /// Returns what the clock shows at the monotonic time `now`.
    pub fn to_time_ms(self, now: Duration) -> u64 {
        self.0.saturating_add(now.as_millis() as i64).max(0) as u64
    }

    /// Returns by how much delayed reports may have left this estimate of a leader behind the true time.
    ///
    /// That is at most a round trip to a majority, and no call is answered sooner than the shortest. More counts only if
    /// the leader's own clock shows it, so that one late heartbeat does not put the result in the future.
    pub(crate) fn estimate_lag_ms(
        self,
        now: Now,
        (min_round_trip, max_round_trip): (Duration, Duration),
    ) -> u64 {
        let observed_lag_ms = now.wall_ms.saturating_sub(self.to_time_ms(now.monotonic));
        observed_lag_ms.clamp(min_round_trip.as_millis() as u64, max_round_trip.as_millis() as u64)
    }

    /// Returns the monotonic time at which the clock shows `time_ms`.
    pub(crate) fn to_monotonic(self, time_ms: u64) -> Duration {
        let time_ms = i64::try_from(time_ms).unwrap_or(i64::MAX);
        Duration::from_millis(time_ms.saturating_sub(self.0).max(0) as u64)
    }
}

/// The offsets of one member's latest reports.
#[derive(Default)]
struct RecentOffsets(VecDeque<ClockOffset>);

impl RecentOffsets {
    /// Adds the offset of a new report, and drops the oldest past [`RECENT_OFFSET_COUNT`].
    fn push_offset(&mut self, offset: ClockOffset) {
        if self.0.len() == RECENT_OFFSET_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(offset);
    }

    /// Returns the offset of the least delayed report. A delay only lowers an offset, so that is the greatest.
    fn get_least_delayed(&self) -> Option<ClockOffset> {
        self.0.iter().copied().max()
    }
}

/// What a node reports of the time beside its wall clock. Release 0.4.0 sends none, which reads as the default.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockReport {
    /// The time of the sender's floor, or 0 without one.
    floor_ms: u64,
    /// Whether the sender may have yet to adopt the time that the cluster had before its start.
    is_starting: bool,
    /// The sender's estimate of cluster time, or 0 without one.
    estimate_ms: u64,
    /// How long that estimate has run on the sender's monotonic clock alone.
    estimate_age_ms: u64,
}

impl ClockReport {
    /// Returns the estimate, if the clock `wall` of a starting node is further behind it than a drift explains.
    fn get_inherited_floor(&self, now: Duration, wall: ClockOffset) -> Option<ClockOffset> {
        let lag_ms = self.estimate_ms.saturating_sub(wall.to_time_ms(now));
        (lag_ms > MAX_SKEW_MS + self.estimate_age_ms / DRIFT_DIVISOR)
            .then(|| ClockOffset::new(self.estimate_ms, now))
    }
}

/// One member's clocks, by its latest reports.
#[derive(Default)]
pub(crate) struct MemberClock {
    walls: RecentOffsets,
    floors: RecentOffsets,
    is_starting: bool,
}

impl MemberClock {
    /// Adds a report that arrived at the monotonic time `now`.
    pub fn add_report(&mut self, now: Duration, wall_ms: u64, report: &ClockReport) {
        self.walls.push_offset(ClockOffset::new(wall_ms, now));
        self.floors.push_offset(ClockOffset::new(report.floor_ms, now));
        self.is_starting = report.is_starting;
    }

    /// Returns the later of the wall clock and the floor. `own` stands in for the floor that a restart has erased.
    fn get_corrected_offset(&self, now: Duration, own: &ClockReport) -> Option<ClockOffset> {
        let wall = self.walls.get_least_delayed()?;
        let inherited_floor = own.get_inherited_floor(now, wall).filter(|_| self.is_starting);
        Some(wall).max(self.floors.get_least_delayed()).max(inherited_floor)
    }
}

/// One node's estimate of cluster time.
#[derive(Default)]
pub(crate) struct ClusterClock {
    estimate: Option<ClockOffset>,
    first_estimated_at: Option<Duration>,
    last_estimated_at: Duration,
    floor: Option<ClockOffset>,
    /// Since when most of the reachable voters' wall clocks have agreed with this node's.
    agreed_since: Option<Duration>,
}

impl ClusterClock {
    pub fn get_estimate(&self) -> Option<ClockOffset> {
        self.estimate
    }

    fn is_starting(&self, now: Duration) -> bool {
        self.first_estimated_at.is_none_or(|estimated_at| now < estimated_at + STARTUP_DURATION)
    }

    pub fn create_report(&self, now: Duration) -> ClockReport {
        let get_time_ms = |clock: Option<ClockOffset>| clock.map_or(0, |clock| clock.to_time_ms(now));
        ClockReport {
            floor_ms: get_time_ms(self.floor),
            is_starting: self.is_starting(now),
            estimate_ms: get_time_ms(self.estimate),
            estimate_age_ms: now.saturating_sub(self.last_estimated_at).as_millis() as u64,
        }
    }

    /// Lets a starting node with a slow clock continue from the estimate in a peer's `report`.
    pub fn inherit_floor(&mut self, now: Now, report: &ClockReport) {
        if self.is_starting(now.monotonic) {
            let wall = ClockOffset::new(now.wall_ms, now.monotonic);
            self.floor = self.floor.max(report.get_inherited_floor(now.monotonic, wall));
        }
    }

    /// Estimates cluster time from `voters`, if they are a majority of `voter_count`. Otherwise the last estimate runs on.
    /// `record_time_ms` is the time of the last applied record.
    pub fn update_estimate(
        &mut self,
        now: Now,
        voters: &[&MemberClock],
        voter_count: usize,
        record_time_ms: u64,
    ) {
        let mut walls = Vec::from_iter(voters.iter().filter_map(|voter| voter.walls.get_least_delayed()));
        if walls.len() <= voter_count / 2 {
            self.agreed_since = None;
            return;
        }
        walls.sort_unstable();
        let own = self.create_report(now.monotonic);
        self.estimate = match walls[..] {
            // The lower of the two, because a node whose clocks run at a fast rate also has a floor that is ahead.
            [_, faster] => {
                let offsets =
                    voters.iter().filter_map(|voter| voter.get_corrected_offset(now.monotonic, &own));
                offsets.chain([faster]).min()
            }
            _ => Some(walls[(walls.len() - 1) / 2]),
        };
        self.first_estimated_at.get_or_insert(now.monotonic);
        self.last_estimated_at = now.monotonic;
        self.update_floor(now, &walls, record_time_ms);
    }

    /// Updates the floor from the sorted wall clocks of a majority.
    fn update_floor(&mut self, now: Now, walls: &[ClockOffset], record_time_ms: u64) {
        let (lower_median, upper_median) = (walls[(walls.len() - 1) / 2], walls[walls.len() / 2]);
        let mut floor = self.floor.map_or(lower_median, |floor| floor.max(lower_median));
        // No record is ahead of a correct clock. So this node's is the wrong one, even if no running node remembers that.
        if now.wall_ms.max(floor.to_time_ms(now.monotonic)) + MAX_SKEW_MS < record_time_ms {
            floor = floor.max(upper_median);
        }
        let is_agreeing =
            |wall: &&ClockOffset| wall.to_time_ms(now.monotonic).abs_diff(now.wall_ms) <= MAX_SKEW_MS;
        let has_agreement = walls.iter().filter(is_agreeing).count() > walls.len() / 2;
        self.agreed_since = has_agreement.then(|| self.agreed_since.unwrap_or(now.monotonic));
        if self.agreed_since.is_some_and(|since| now.monotonic >= since + MIN_AGREEMENT_DURATION) {
            floor = floor.min(upper_median);
        }
        self.floor = Some(floor);
    }
}

#[cfg(test)]
mod tests;
