//! The objects that `ctx.task`, `ctx.tasks.get` and `ctx.toLocalTime` return, as MessagePack that both engines decode.

use curlew_state::{TaskOccurrence, Transaction};
use curlew_types::CallError;
use curlew_types::msgpack::{self, Token};
use jiff::Timestamp;
use jiff::tz::TimeZone;

fn write_fields(fields: &[(&str, Token<'_>)], output: &mut Vec<u8>) {
    for (name, value) in fields {
        msgpack::write_str(output, name);
        msgpack::write_token(output, *value);
    }
}

fn write_object(fields: &[(&str, Token<'_>)], output: &mut Vec<u8>) {
    msgpack::write_map_len(output, fields.len() as u32);
    write_fields(fields, output);
}

/// Appends `ctx.task`.
pub fn write_attempt(task: &TaskOccurrence, output: &mut Vec<u8>) {
    let key = task.key.as_str().map_or(Token::Null, Token::Str);
    write_object(
        &[
            ("key", key),
            ("dueMs", Token::Float(task.due_ms as f64)),
            ("attempt", Token::Int(task.attempt.into())),
        ],
        output,
    );
}

/// Appends the result of `ctx.tasks.get(key)`.
pub fn write_task(
    transaction: &mut Transaction<'_>,
    key: &str,
    output: &mut Vec<u8>,
) -> Result<(), CallError> {
    let Some(task) = transaction.get_task(key)? else {
        msgpack::write_null(output);
        return Ok(());
    };
    let schema = transaction.catalog().get_task_by_id(task.handler).expect("a stored task is declared");
    let (interval_ms, cron) = (task.recurrence.get_interval_ms(), task.recurrence.get_cron());
    let first_fields = [("key", Token::Str(key)), ("name", Token::Str(&schema.name))];
    let last_fields = [
        ("dueMs", Token::Float(task.due_ms as f64)),
        ("everyMs", interval_ms.map_or(Token::Null, |interval_ms| Token::Float(interval_ms as f64))),
        ("cron", cron.map_or(Token::Null, |cron| Token::Str(&cron.expression))),
        ("timeZone", cron.map_or(Token::Null, |cron| Token::Str(&cron.time_zone))),
        ("attempt", Token::Int(task.attempt.into())),
        ("failed", Token::Bool(task.run_at_ms.is_none())),
    ];
    msgpack::write_map_len(output, (first_fields.len() + 1 + last_fields.len()) as u32);
    write_fields(&first_fields, output);
    msgpack::write_str(output, "args");
    output.extend_from_slice(&task.arguments.0);
    write_fields(&last_fields, output);
    Ok(())
}

/// A time that may be in the first or last day of the years -9999 to 9999, which [`Timestamp`] lacks.
#[derive(Clone, Copy)]
pub struct ExtendedTimestamp {
    timestamp: Timestamp,
    /// The years from `timestamp` to the time. Dates, weekdays and the zones' final rules repeat every 400 years.
    shift_years: i16,
}

/// Returns `None` unless `time_ms` is whole Unix milliseconds in the years -9999 to 9999.
pub fn convert_to_timestamp(time_ms: f64) -> Option<ExtendedTimestamp> {
    const RANGE_MS: std::ops::Range<f64> = -377_705_116_800_000.0..253_402_300_800_000.0;
    const CYCLE_MS: i64 = 146_097 * 86_400_000;
    let time_ms = (RANGE_MS.contains(&time_ms) && time_ms.fract() == 0.0).then_some(time_ms as i64)?;
    let cycle_count = Timestamp::from_millisecond(time_ms).map_or(time_ms.signum(), |_| 0);
    let timestamp = Timestamp::from_millisecond(time_ms - cycle_count * CYCLE_MS).ok()?;
    Some(ExtendedTimestamp { timestamp, shift_years: cycle_count as i16 * 400 })
}

/// Appends the result of `ctx.toLocalTime`.
pub fn write_local_time(timestamp: ExtendedTimestamp, time_zone: TimeZone, output: &mut Vec<u8>) {
    let time = timestamp.timestamp.to_zoned_datetime(time_zone);
    let fields: [(_, f64); _] = [
        ("year", (time.year() + timestamp.shift_years).into()),
        ("month", time.month().into()),
        ("day", time.day().into()),
        ("hour", time.hour().into()),
        ("minute", time.minute().into()),
        ("second", time.second().into()),
        ("millisecond", time.millisecond().into()),
        ("weekday", time.weekday().to_monday_one_offset().into()),
        ("offsetMinutes", f64::from(time.offset().seconds()) / 60.0),
    ];
    write_object(&fields.map(|(name, value)| (name, Token::Float(value))), output);
}
