//! Reads JSON without rounding integers.
//!
//! This crate turns on `serde_json`'s `arbitrary_precision` feature, which shows visitors a number's
//! literal instead of its nearest float. The bundler turns it on in the `curlew` binary in any case, so
//! naming it here also makes every test build behave as that binary does.

use serde::Deserialize;

use crate::msgpack::{Token, ValueError};
use crate::number::parse_exact_float;

/// `serde_json` passes a number's literal as a struct of this name, whose only field has this name too.
pub(crate) const NUMBER_LITERAL_NAME: &str = "$serde_json::private::Number";

/// The characters of a refused literal that an error repeats.
const MAX_REPORTED_LITERAL_BYTES: usize = 64;

/// Deserializes `T` from JSON `text`. A byte-order mark, which Windows editors write, is ignored.
pub fn from_slice<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<T, ValueError> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    serde_json::from_slice(text).map_err(ValueError::from_message)
}

/// Converts a JSON number. An integer literal is refused if neither an `i64` nor a float holds it.
pub(crate) fn parse_number(literal: &str) -> Result<Token<'static>, ValueError> {
    if literal.contains(['.', 'e', 'E']) {
        let value = literal.parse().ok().filter(|value: &f64| value.is_finite());
        return value.map(Token::Float).ok_or(ValueError::NonFiniteFloat);
    }
    let token = literal.parse().ok().map(Token::Int).or_else(|| parse_exact_float(literal).map(Token::Float));
    token.ok_or_else(|| {
        ValueError::InexactInteger(literal[..literal.floor_char_boundary(MAX_REPORTED_LITERAL_BYTES)].into())
    })
}
