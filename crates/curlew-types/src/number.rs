//! Conversions between integers and floats that never round.

use crate::msgpack::MAX_SAFE_INTEGER;

/// Returns `value` as an integer, if it is one within the range of `t.int()`.
#[inline]
pub(crate) fn to_safe_integer(value: f64) -> Option<i64> {
    let integer = value as i64;
    (integer as f64 == value && is_safe_integer(integer)).then_some(integer)
}

/// Returns whether `value` is within the range of `t.int()`.
#[inline]
pub(crate) fn is_safe_integer(value: i64) -> bool {
    value.unsigned_abs() <= MAX_SAFE_INTEGER as u64
}

/// Returns the float that the integer literal `digits` stands for, unless parsing rounds it. The
/// literal may be the float's exact value, or the shortest form in which JavaScript prints it.
pub(crate) fn parse_exact_float(digits: &str) -> Option<f64> {
    let value: f64 = digits.parse().ok()?;
    (format!("{value}") == digits || format!("{value:.0}") == digits).then_some(value)
}

/// Returns whether `literal` is an integer without an exponent, such as `7` or `7.0`, that was rounded to `value`.
pub fn is_rounded_integer(literal: &str, value: f64) -> bool {
    if value.abs() <= MAX_SAFE_INTEGER as f64 {
        return false;
    }
    let digits = literal.trim_start_matches(['+', '-', '0']);
    let (integer, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    !integer.contains(['e', 'E'])
        && fraction.bytes().all(|digit| digit == b'0')
        && parse_exact_float(integer).is_none()
}
