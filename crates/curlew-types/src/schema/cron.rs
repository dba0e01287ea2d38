//! Cron schedules and time zones. The zone data is part of the binary, so every node has the same.

use croner::parser::{CronParser, FixedTimeRule, Year};
use croner::{Cron, JobType};
use jiff::tz::{AmbiguousOffset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::Name;
use crate::limits::MAX_IDENTIFIER_BYTES;

/// The time zone of a schedule that names none.
pub const DEFAULT_TIME_ZONE: &str = "UTC";

/// How far ahead an occurrence may be. The 29th of February falls on each weekday within 40 years.
const MAX_SEARCH_DURATION: SignedDuration = SignedDuration::from_hours(41 * 366 * 24);
const ONE_SECOND: SignedDuration = SignedDuration::from_secs(1);

/// Why a schedule has no next occurrence.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    /// The bundled zone data has no such name.
    #[error("{0:.64} is not an IANA time zone, such as Europe/London or UTC")]
    UnknownTimeZone(Name),
    /// The expression cannot be parsed.
    #[error("the cron expression \"{expression:.64}\" is invalid: {reason}")]
    InvalidExpression {
        /// The expression.
        expression: Name,
        /// What is wrong with it.
        reason: String,
    },
    /// No date matches the expression, as with the 30th of February.
    #[error("the cron expression {0:?} matches no future time")]
    NoOccurrence(Name),
}

/// Returns the IANA time zone `name`.
pub fn find_time_zone(name: &str) -> Result<TimeZone, ScheduleError> {
    let time_zone = TimeZoneDatabase::bundled().get(name).ok().filter(|time_zone| !time_zone.is_unknown());
    time_zone.ok_or_else(|| ScheduleError::UnknownTimeZone(name.into()))
}

/// The wall-clock times, in one time zone, at which a task recurs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct CronSchedule {
    /// Five fields from the minute to the weekday, or six from the second.
    pub expression: Name,
    /// An IANA time zone.
    pub time_zone: Name,
}

impl CronSchedule {
    /// Returns the first occurrence after `time_ms`.
    ///
    /// An expression that lists its times of day occurs once at a time that a clock change repeats,
    /// and at the change for a time that it skips. One with `*` or a step in them follows the clock.
    ///
    /// As in Vixie cron, a date must have both the day and the weekday if either field starts with `*`, and
    /// otherwise one of them.
    pub fn find_next_ms(&self, time_ms: u64) -> Result<u64, ScheduleError> {
        // The weekday is the last field, and the day is two before it. The parser reads `?` as `*`.
        let mut day_fields = self.expression.split_whitespace().rev().step_by(2).take(2);
        self.find_match_ms(time_ms, day_fields.any(|field| field.starts_with(['*', '?'])))
    }

    /// Like [`Self::find_next_ms`], by the rule of the schedules that were stored before batch format 6. In those, a
    /// field such as `*/2` counts as a list of its values.
    pub fn find_next_legacy_ms(&self, time_ms: u64) -> Result<u64, ScheduleError> {
        self.find_match_ms(time_ms, false)
    }

    /// Returns the zone's offset from UTC at `time_ms`, if new zone data could move the schedule's listed times of day.
    pub fn find_revisable_offset_s(&self, time_ms: u64) -> Option<i32> {
        let is_revisable = &*self.time_zone != DEFAULT_TIME_ZONE
            && self.parse_expression(false).ok()?.determine_job_type() == JobType::FixedTime;
        let time = Timestamp::from_millisecond(time_ms.try_into().ok()?).ok().filter(|_| is_revisable)?;
        Some(find_time_zone(&self.time_zone).ok()?.to_offset(time).seconds())
    }

    fn parse_expression(&self, requires_both_day_fields: bool) -> Result<Cron, ScheduleError> {
        let refuse_expression =
            |reason: String| ScheduleError::InvalidExpression { expression: self.expression.clone(), reason };
        if self.expression.len() > MAX_IDENTIFIER_BYTES {
            return Err(refuse_expression(format!("it is longer than {MAX_IDENTIFIER_BYTES} bytes")));
        }
        let parser = CronParser::builder()
            .year(Year::Disallowed)
            .fixed_time_rule(FixedTimeRule::NoWildcard)
            .dom_and_dow(requires_both_day_fields)
            .build();
        parser.parse(&normalize_sunday_ranges(&self.expression)).map_err(|error| {
            let reason = error.to_string();
            refuse_expression(format!(
                "{}; expected MINUTE HOUR DAY MONTH WEEKDAY, as in \"30 9 * * MON-FRI\"",
                reason.trim_end_matches('.')
            ))
        })
    }

    fn find_match_ms(&self, time_ms: u64, requires_both_day_fields: bool) -> Result<u64, ScheduleError> {
        let cron = self.parse_expression(requires_both_day_fields)?;
        let time_zone = find_time_zone(&self.time_zone)?;
        Timestamp::from_second((time_ms / 1000) as i64)
            .ok()
            .and_then(|start| find_occurrence(&cron, &time_zone, start.checked_add(ONE_SECOND).ok()?))
            .and_then(|next| u64::try_from(next.as_millisecond()).ok())
            .ok_or_else(|| ScheduleError::NoOccurrence(self.expression.clone()))
    }
}

/// Rewrites `0-SUN` and `SUN-SUN` as `0-0`. The parser reads a range's final `SUN` as 7, and so the whole week.
fn normalize_sunday_ranges(expression: &str) -> String {
    let expression = expression.trim().to_uppercase();
    let Some((other_fields, weekdays)) = expression.rsplit_once(char::is_whitespace) else {
        return expression;
    };
    let is_sunday = |start: &str| start.trim_start_matches('+') == "SUN" || start.parse() == Ok(0_u16);
    let normalize_range = |range: &str| match range.split_once("-SUN") {
        Some((start, suffix)) if is_sunday(start) => format!("{start}-0{suffix}"),
        _ => range.to_owned(),
    };
    format!("{other_fields} {}", Vec::from_iter(weekdays.split(',').map(normalize_range)).join(","))
}

/// Returns the first occurrence at or after `start`, which is a whole second.
///
/// `cron` searches only wall-clock times, once for each period with a constant offset. Its own search in a time zone
/// visits each skipped second, and misses a skipped time whose gap ends on another day.
fn find_occurrence(cron: &Cron, time_zone: &TimeZone, mut start: Timestamp) -> Option<Timestamp> {
    let is_fixed_time = cron.determine_job_type() == JobType::FixedTime;
    let end = start.saturating_add(MAX_SEARCH_DURATION).ok()?;
    // A gap that ends at `start` belongs to the preceding period.
    let mut period_time = start.checked_sub(ONE_SECOND).ok()?;
    while start < end {
        let offset = time_zone.to_offset(period_time);
        let local_time = cron.find_next_occurrence(&offset.to_datetime(start), true).ok()?;
        let time = offset.to_timestamp(local_time).ok()?;
        match time_zone.following(period_time).next().filter(|change| change.timestamp() <= time) {
            Some(change) if is_fixed_time && local_time < change.offset().to_datetime(change.timestamp()) => {
                return Some(change.timestamp());
            }
            Some(change) => (start, period_time) = (change.timestamp(), change.timestamp()),
            None => match time_zone.to_ambiguous_timestamp(local_time).offset() {
                AmbiguousOffset::Fold { after, .. } if is_fixed_time && after == offset => {
                    start = time.checked_add(ONE_SECOND).ok()?;
                }
                _ => return Some(time),
            },
        }
    }
    None
}
