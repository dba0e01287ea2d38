//! Reads a CSV cell as a point in time. It guesses neither the order of day and month, nor a time zone.

use anyhow::{Context, anyhow, ensure};
use curlew_types::find_time_zone;
use jiff::fmt::temporal::{Pieces, PiecesOffset, TimeZoneAnnotationKind};
use jiff::tz::TimeZone;

use crate::cell::quote_cell;

/// The Gregorian calendar repeats after this many years, with its days of the week.
const CYCLE_YEARS: i16 = 400;
const CYCLE_NS: i128 = 146_097 * 86_400 * 1_000_000_000;

/// Returns the Unix nanoseconds of the ISO 8601 `text`. `time_zone` applies unless it has a UTC offset or a zone.
pub fn parse_time_ns(text: &str, time_zone: Option<&TimeZone>) -> anyhow::Result<i128> {
    let quoted = || quote_cell(text);
    // Spreadsheets write the hours before 10 with one digit.
    let padded = match text.split_once(' ') {
        Some((date, time)) if time.find(':') == Some(1) => format!("{date} 0{time}"),
        _ => text.to_owned(),
    };
    // ISO 8601 also allows a date without hyphens, which could be any other number.
    let pieces = Pieces::parse(&padded).ok().filter(|pieces| text.contains('-') || pieces.offset().is_some());
    let pieces = pieces.with_context(|| {
        format!(
            "expected a time such as 2030-01-31, 2030-01-31 09:30 or 2030-01-31T09:30:00Z, got {}",
            quoted()
        )
    })?;
    // The parser reads second 60 as 59.
    ensure!(!text.contains(":60"), "{} is a leap second, which Unix time does not have", quoted());
    ensure!(
        !may_be_time_range(text, &pieces),
        "{} may be a range of times, or a time with a UTC offset; give one time, and write one with an offset as \
         2030-01-31T09:30-05:00",
        quoted()
    );
    // jiff's timestamps end on 9999-12-30, so that year is computed one calendar cycle earlier.
    let cycle_count = i16::from(pieces.date().year() == 9999);
    let date = pieces.date().with().year(pieces.date().year() - cycle_count * CYCLE_YEARS).build()?;
    let time = date.to_datetime(pieces.time().unwrap_or_default());
    let cell_zone = match pieces.time_zone_annotation().map(|annotation| annotation.kind()) {
        None => None,
        Some(TimeZoneAnnotationKind::Offset(offset)) => Some(TimeZone::fixed(*offset)),
        Some(TimeZoneAnnotationKind::Named(name)) => Some(find_time_zone(name.as_str())?),
        Some(_) => return Err(anyhow!("{} has an unknown kind of time zone", quoted())),
    };
    let timestamp = if let Some(offset) = pieces.offset() {
        let timestamp = offset.to_numeric_offset().to_timestamp(time)?;
        let is_consistent = offset == PiecesOffset::Zulu
            || cell_zone.is_none_or(|zone| zone.to_offset(timestamp) == offset.to_numeric_offset());
        ensure!(is_consistent, "the UTC offset of {} is not that of its time zone", quoted());
        timestamp
    } else {
        let time_zone = cell_zone.as_ref().or(time_zone);
        let time_zone =
            time_zone.with_context(|| format!("{} has no UTC offset; pass --time-zone", quoted()))?;
        (time_zone.to_ambiguous_timestamp(time).unambiguous()).map_err(|_| {
            anyhow!(
                "{} is not exactly one time in its time zone; add its UTC offset, such as +01:00",
                quoted()
            )
        })?
    };
    Ok(timestamp.as_nanosecond() + i128::from(cycle_count) * CYCLE_NS)
}

/// Returns whether the negative UTC offset of `text` may be the end of a range, as in `2030-01-31 08:00-12:00`.
fn may_be_time_range(text: &str, pieces: &Pieces<'_>) -> bool {
    let offset_s = pieces.to_numeric_offset().map_or(0, |offset| offset.seconds());
    // Until 1972, some zones had offsets with seconds, or below -12:00.
    let is_modern = pieces.date().year() > 1972;
    let times = text.split_once(' ').and_then(|(_, times)| times.split_once('-'));
    // A program that writes a space before the time also writes its seconds.
    let has_range_form = times.is_some_and(|(start, end)| {
        start.matches(':').count() < 2 || (is_modern && end.matches(':').count() == 2)
    });
    pieces.time_zone_annotation().is_none() && (has_range_form || (is_modern && offset_s < -12 * 3600))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_exactly_or_refused() {
        let berlin = curlew_types::find_time_zone("Europe/Berlin").unwrap();
        for (text, expected_ms) in [
            ("2030-01-01T00:00:00Z", 1_893_456_000_000),
            ("2030-01-01 05:30:00.250+05:30", 1_893_456_000_250),
            ("2030-01-01 01:00", 1_893_456_000_000),
            ("2030-01-01 1:00:00", 1_893_456_000_000),
            ("2030-01-01", 1_893_452_400_000),
            ("2030-01-01 5:00+05:00", 1_893_456_000_000),
            ("2030-01-01 0:00Z", 1_893_456_000_000),
            ("2029-12-31T19:00[America/New_York]", 1_893_456_000_000),
            ("2029-12-31T19:00-05:00[America/New_York]", 1_893_456_000_000),
            ("2030-01-01T05:00[+05:00]", 1_893_456_000_000),
            ("1900-01-01 05:21:10+05:21:10", -2_208_988_800_000),
            ("1969-12-31T23:59:59.999Z", -1),
            ("2029-12-31 19:00:00-05", 1_893_456_000_000),
            ("2029-12-31T12:00-12:00", 1_893_456_000_000),
            ("9999-12-31 01:00", 253_402_214_400_000),
            ("9999-12-31 23:59:59.999Z", 253_402_300_799_999),
        ] {
            assert_eq!(parse_time_ns(text, Some(&berlin)).unwrap(), expected_ms * 1_000_000, "{text}");
        }
        for (text, time_zone, expected) in [
            ("2030-01-01 01:00", None, "pass --time-zone"),
            ("01/02/2030", Some(&berlin), "expected a time"),
            ("20300101", Some(&berlin), "expected a time"),
            ("2030-02-30", Some(&berlin), "expected a time"),
            ("2030-01-01 1:00 PM", Some(&berlin), "expected a time"),
            ("2030-03-31 02:30", Some(&berlin), "not exactly one time"),
            ("2030-10-27 02:30", Some(&berlin), "not exactly one time"),
            ("2030-01-01T09:30+01:00[America/New_York]", None, "is not that of its time zone"),
            ("2030-01-01T09:30[Mars/Olympus]", Some(&berlin), "Mars/Olympus"),
            ("2016-12-31T23:59:60Z", None, "leap second"),
            ("2030-01-01T13:00-17:00", None, "range of times"),
            ("2030-01-01 8:00-12:00", None, "range of times"),
            ("2030-01-01 22:00-06:00", None, "range of times"),
            ("2030-01-01 08:00:00-11:30:00", None, "range of times"),
        ] {
            let error = parse_time_ns(text, time_zone).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
