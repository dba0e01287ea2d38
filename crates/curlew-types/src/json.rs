//! Reads JSON without rounding integers.

use serde::Deserialize;

use crate::msgpack::ValueError;
use crate::number::parse_exact_float;

/// Every integer literal with fewer characters fits an `i64`.
const MIN_OVERFLOWING_LITERAL_BYTES: usize = 19;
/// The characters of a refused literal that an error repeats.
const MAX_REPORTED_LITERAL_BYTES: usize = 64;

/// Deserializes `T` from JSON `text`, and refuses an integer that parsing would round.
pub fn from_slice<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<T, ValueError> {
    let value = serde_json::from_slice(text).map_err(ValueError::from_message)?;
    check_integer_literals(text)?;
    Ok(value)
}

/// `serde_json` turns an integer beyond 64 bits into the nearest float and does not tell its visitor,
/// so only the text shows whether digits were lost.
fn check_integer_literals(text: &[u8]) -> Result<(), ValueError> {
    let mut offset = 0;
    while let Some(&byte) = text.get(offset) {
        let start = offset;
        offset += 1;
        match byte {
            b'"' => {
                while let Some(&byte) = text.get(offset).filter(|&&byte| byte != b'"') {
                    offset += if byte == b'\\' { 2 } else { 1 };
                }
                offset += 1;
            }
            b'-' | b'0'..=b'9' => {
                let is_number_byte =
                    |byte: &&u8| matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-');
                offset += text[offset..].iter().take_while(is_number_byte).count();
                check_literal(&text[start..offset])?;
            }
            _ => {}
        }
    }
    Ok(())
}

fn check_literal(literal: &[u8]) -> Result<(), ValueError> {
    if literal.len() < MIN_OVERFLOWING_LITERAL_BYTES || !literal[1..].iter().all(u8::is_ascii_digit) {
        return Ok(());
    }
    let digits = String::from_utf8_lossy(literal);
    if digits.parse::<i64>().is_ok() || parse_exact_float(&digits).is_some() {
        return Ok(());
    }
    Err(ValueError::InexactInteger(digits[..digits.len().min(MAX_REPORTED_LITERAL_BYTES)].into()))
}
