//! The error for a value that does not match its declared type.

use std::fmt;

use super::Type;
use crate::Dialect;
use crate::limits::MAX_QUOTED_BYTES;
use crate::msgpack::{MAX_SAFE_INTEGER, Token, ValueError};

/// Displayed as `PATH: expected TYPE, got VALUE`. It is boxed to keep the success path's results small.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct TypeError(Box<Details>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Details {
    path: String,
    expected: String,
    given: String,
}

impl TypeError {
    /// Creates an error with an empty path.
    #[cold]
    pub fn new(expected: impl ToString, given: impl ToString) -> Self {
        Self(Box::new(Details {
            path: String::new(),
            expected: expected.to_string(),
            given: given.to_string(),
        }))
    }

    /// Creates the error for `token` where a value of type `expected` is required.
    #[cold]
    pub(crate) fn from_mismatch(expected: &Type, token: Token<'_>, dialect: Dialect) -> Self {
        let hint = match (expected.strip_modifiers().0, token) {
            (Type::Int, Token::Int(_) | Token::Float(_)) => {
                format!(" (an integer within ±{MAX_SAFE_INTEGER})")
            }
            (Type::Serial, _) => " (a positive integer)".into(),
            (Type::Float | Type::Json, Token::Int(_)) => " (a number that 64-bit floats hold exactly)".into(),
            (Type::BigInt, _) if dialect == Dialect::Json => " (a decimal string within 64 bits)".into(),
            (Type::Bytes, _) if dialect == Dialect::Json => " (a base64 string)".into(),
            _ => String::new(),
        };
        Self::from_token(format!("{expected}{hint}"), token)
    }

    /// Creates the error for `token` where what `expected` describes is required.
    #[cold]
    pub(crate) fn from_token(expected: impl ToString, token: Token<'_>) -> Self {
        Self::new(expected, describe_token(token))
    }

    /// Creates the error for a missing field of type `expected`.
    #[cold]
    pub(crate) fn from_missing_field(expected: &Type) -> Self {
        Self::new(expected, "nothing (the field is missing)")
    }

    /// Prepends a field, or a name for the whole value such as `args`, to the path.
    #[cold]
    #[must_use]
    pub fn in_field(self, name: &str) -> Self {
        self.prepend_segment(&Self::format_field_name(name))
    }

    /// Returns `name` as a segment of a path. A long one is truncated and quoted.
    pub fn format_field_name(name: &str) -> String {
        if name.len() <= MAX_QUOTED_BYTES { name.escape_debug().to_string() } else { quote_text(name) }
    }

    #[cold]
    pub(crate) fn in_element(self, index: usize) -> Self {
        self.prepend_segment(&format!("[{index}]"))
    }

    fn prepend_segment(mut self, segment: &str) -> Self {
        let path = &mut self.0.path;
        let separator = if path.is_empty() || path.starts_with('[') { "" } else { "." };
        *path = format!("{segment}{separator}{path}");
        self
    }

    /// Returns where the wrong value is, such as `stops[2].zone`. It is empty for the whole value.
    pub fn path(&self) -> &str {
        &self.0.path
    }
}

impl fmt::Display for TypeError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Details { path, expected, given } = &*self.0;
        let separator = if path.is_empty() { "" } else { ": " };
        write!(formatter, "{path}{separator}expected {expected}, got {given}")
    }
}

impl From<ValueError> for TypeError {
    #[cold]
    fn from(error: ValueError) -> Self {
        Self::new("a valid value", format!("an invalid one: {error}"))
    }
}

/// Returns the start of `text` in quotes. `...` follows if it is truncated, by which redaction finds the start of a secret.
pub(super) fn quote_text(text: &str) -> String {
    let start = &text[..text.floor_char_boundary(MAX_QUOTED_BYTES)];
    format!("{start:?}{}", if start.len() < text.len() { "..." } else { "" })
}

/// Returns the kind of `token` and the start of its value.
fn describe_token(token: Token<'_>) -> String {
    match token {
        Token::Null => "null".into(),
        Token::Bool(value) => format!("bool {value}"),
        Token::Int(value) => format!("number {value}"),
        Token::BigInt(value) => format!("bigint {value}"),
        Token::Float(value) => format!("number {value:?}"),
        Token::Str(value) => format!("string {}", quote_text(value)),
        Token::Bin(value) => format!("bytes of length {}", value.len()),
        Token::Array(length) => format!("array of length {length}"),
        Token::Map(_) => "object".into(),
    }
}
