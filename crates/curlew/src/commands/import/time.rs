//! Reads a CSV cell as a point in time. It guesses neither the order of day and month, nor a time zone.

use anyhow::{Context, anyhow, ensure};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;

use super::cell::quote_cell;

/// Returns the Unix milliseconds of the ISO 8601 `text`. `time_zone` applies unless it has a UTC offset.
pub fn parse_time_ms(text: &str, time_zone: Option<&TimeZone>) -> anyhow::Result<i64> {
    let timestamp = text.parse::<Timestamp>().or_else(|_| parse_local_time(text, time_zone))?;
    let is_exact = timestamp.subsec_nanosecond() % 1_000_000 == 0;
    ensure!(is_exact, "{} has a fraction of a millisecond", quote_cell(text));
    Ok(timestamp.as_millisecond())
}

fn parse_local_time(text: &str, time_zone: Option<&TimeZone>) -> anyhow::Result<Timestamp> {
    let quoted = quote_cell(text);
    // Spreadsheets write the hours before 10 with one digit.
    let padded = match text.split_once(' ') {
        Some((date, time)) if time.find(':') == Some(1) => format!("{date} 0{time}"),
        _ => text.to_owned(),
    };
    // ISO 8601 also allows a date without hyphens, which could be any other number.
    let time = (padded.parse::<DateTime>().ok().filter(|_| text.contains('-'))).ok_or_else(|| {
        anyhow!("expected a time such as 2030-01-31, 2030-01-31 09:30 or 2030-01-31T09:30:00Z, got {quoted}")
    })?;
    let time_zone = time_zone.with_context(|| format!("{quoted} has no UTC offset; pass --time-zone"))?;
    (time_zone.to_ambiguous_timestamp(time).unambiguous()).map_err(|_| {
        anyhow!("{quoted} is not exactly one time in --time-zone; add its UTC offset, such as +01:00")
    })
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
            ("1969-12-31T23:59:59.999Z", -1),
        ] {
            assert_eq!(parse_time_ms(text, Some(&berlin)).unwrap(), expected_ms, "{text}");
        }
        for (text, time_zone, expected) in [
            ("2030-01-01 01:00", None, "pass --time-zone"),
            ("01/02/2030", Some(&berlin), "expected a time"),
            ("20300101", Some(&berlin), "expected a time"),
            ("2030-02-30", Some(&berlin), "expected a time"),
            ("2030-01-01 1:00 PM", Some(&berlin), "expected a time"),
            ("2030-03-31 02:30", Some(&berlin), "not exactly one time"),
            ("2030-10-27 02:30", Some(&berlin), "not exactly one time"),
            ("2030-01-01T00:00:00.0001Z", None, "fraction of a millisecond"),
        ] {
            let error = parse_time_ms(text, time_zone).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
