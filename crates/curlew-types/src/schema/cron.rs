//! Cron schedules and time zones. The zone data is part of the binary, so every node has the same.

use croner::parser::{CronParser, FixedTimeRule, Year};
use jiff::Timestamp;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use serde::{Deserialize, Serialize};

use super::Name;
use crate::limits::MAX_IDENTIFIER_BYTES;

/// The time zone of a schedule that names none.
pub const DEFAULT_TIME_ZONE: &str = "UTC";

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
    pub fn find_next_ms(&self, time_ms: u64) -> Result<u64, ScheduleError> {
        let refuse_expression =
            |reason: String| ScheduleError::InvalidExpression { expression: self.expression.clone(), reason };
        if self.expression.len() > MAX_IDENTIFIER_BYTES {
            return Err(refuse_expression(format!("it is longer than {MAX_IDENTIFIER_BYTES} bytes")));
        }
        let parser =
            CronParser::builder().year(Year::Disallowed).fixed_time_rule(FixedTimeRule::NoWildcard).build();
        let cron = parser.parse(&self.expression).map_err(|error| {
            let reason = error.to_string();
            refuse_expression(format!(
                "{}; expected MINUTE HOUR DAY MONTH WEEKDAY, as in \"30 9 * * MON-FRI\"",
                reason.trim_end_matches('.')
            ))
        })?;
        let time_zone = find_time_zone(&self.time_zone)?;
        Timestamp::from_second((time_ms / 1000) as i64)
            .ok()
            .and_then(|start| cron.find_next_occurrence(&start.to_zoned_datetime(time_zone), false).ok())
            .and_then(|next| u64::try_from(next.timestamp().as_millisecond()).ok())
            .filter(|next_ms| *next_ms > time_ms)
            .ok_or_else(|| ScheduleError::NoOccurrence(self.expression.clone()))
    }
}
