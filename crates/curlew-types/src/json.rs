//! Reads JSON without rounding integers.
//!
//! This crate turns on `serde_json`'s `arbitrary_precision` feature, which shows visitors a number's
//! literal instead of its nearest float. The bundler turns it on in the `curlew` binary in any case, so
//! naming it here also makes every test build behave as that binary does.

use serde::Deserialize;

use crate::limits::MAX_QUOTED_BYTES;
use crate::msgpack::{Token, ValueError};
use crate::number::{is_rounded_integer, parse_exact_float, to_safe_integer};

/// Escapes U+0085, U+2028 and U+2029 in the JSON at `output[start..]`. JSON allows them in a string, but Python's
/// `splitlines`, and so the line readers of `requests` and `httpx`, end a line at each.
///
/// # Panics
/// If `output[start..]` is not UTF-8.
pub fn escape_line_separators(output: &mut Vec<u8>, start: usize) {
    const SEPARATORS: [(&str, &str); 3] =
        [("\u{85}", "\\u0085"), ("\u{2028}", "\\u2028"), ("\u{2029}", "\\u2029")];
    let text = str::from_utf8(&output[start..]).expect("JSON is UTF-8");
    if SEPARATORS.iter().any(|(separator, _)| text.contains(separator)) {
        let escaped = SEPARATORS
            .iter()
            .fold(text.to_owned(), |text, (separator, escape)| text.replace(separator, escape));
        output.truncate(start);
        output.extend_from_slice(escaped.as_bytes());
    }
}

/// `serde_json` passes a number's literal as a struct of this name, whose only field has this name too.
pub(crate) const NUMBER_LITERAL_NAME: &str = "$serde_json::private::Number";

/// Deserializes `T` from JSON `text`. A byte-order mark is ignored.
pub fn from_slice<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<T, ValueError> {
    serde_json::from_slice(crate::strip_byte_order_mark(text)).map_err(ValueError::from_message)
}

/// Converts a JSON number. An integer literal is refused if neither an `i64` nor a float holds it, and a
/// fraction if its nearest float would pass for an `int`: the declared type is not known here.
pub(crate) fn parse_number(literal: &str) -> Result<Token<'static>, ValueError> {
    let quote_literal = || literal[..literal.floor_char_boundary(MAX_QUOTED_BYTES)].into();
    if literal.contains(['.', 'e', 'E']) {
        let value = literal.parse().ok().filter(|value: &f64| value.is_finite());
        let value = value.ok_or(ValueError::NonFiniteFloat)?;
        if to_safe_integer(value).is_some() && has_fraction(literal) {
            return Err(ValueError::LostFraction(quote_literal()));
        }
        if is_rounded_integer(literal, value) {
            return Err(ValueError::InexactInteger(quote_literal()));
        }
        return Ok(Token::Float(value));
    }
    // The integer 0 would lose the sign.
    if literal == "-0" {
        return Ok(Token::Float(-0.0));
    }
    let token = literal.parse().ok().map(Token::Int).or_else(|| parse_exact_float(literal).map(Token::Float));
    token.ok_or_else(|| ValueError::InexactInteger(quote_literal()))
}

/// Returns whether the exact value of the JSON number `literal` is not an integer.
fn has_fraction(literal: &str) -> bool {
    let (mantissa, exponent) = literal.split_once(['e', 'E']).unwrap_or((literal, "0"));
    let exponent = exponent.parse().unwrap_or(if exponent.starts_with('-') { i64::MIN } else { i64::MAX });
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let mut digits = whole.bytes().chain(fraction.bytes()).rev();
    let trailing_zero_count = digits.position(|digit| matches!(digit, b'1'..=b'9'));
    trailing_zero_count.is_some_and(|count| exponent.saturating_add(count as i64) < fraction.len() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fraction_that_would_round_to_an_integer_is_refused() {
        for literal in [
            "1.0000000000000000001",
            "-0.99999999999999999999",
            "4503599627370497.5",
            "10000000000000000001e-19",
            "1e-400",
            "1e-99999999999999999999",
        ] {
            assert_eq!(parse_number(literal), Err(ValueError::LostFraction(literal.into())));
        }
        for literal in ["1.000", "-0.0", "0e-400", "1.5e1", "1500E-2", "1e+3", "0.1", "1e23", "5e-324"] {
            assert_eq!(parse_number(literal), Ok(Token::Float(literal.parse().unwrap())));
        }
    }

    #[test]
    fn an_integer_with_a_zero_fraction_is_exact_or_refused() {
        for literal in ["9007199254740993.0", "-9007199254740993.000", "9223372036854775809.0"] {
            assert_eq!(parse_number(literal), Err(ValueError::InexactInteger(literal.into())));
        }
        for value in [2f64.powi(53), 2f64.powi(53) + 2.0, -(2f64.powi(60)), 1e23, f64::MAX] {
            for literal in
                [format!("{value}.0"), format!("{value:.1}"), serde_json::to_string(&value).unwrap()]
            {
                assert_eq!(parse_number(&literal), Ok(Token::Float(value)), "{literal}");
            }
        }
    }

    #[test]
    fn negative_zero_keeps_its_sign_without_a_fraction() {
        let convert_json = |text| crate::Payload::from_json(text).unwrap().to_json().unwrap();
        assert_eq!(convert_json("[-0,0,-0.0,-0e0]"), "[-0.0,0,-0.0,-0.0]");
    }
}
