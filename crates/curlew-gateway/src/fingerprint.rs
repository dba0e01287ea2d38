//! Tells a retry under an idempotency key from a reuse of that key.

use curlew_types::limits::MAX_NESTING_DEPTH;
use curlew_types::msgpack::{Reader, Token};
use curlew_types::{CallId, Payload};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

/// Hashes a call's name and arguments. The order of an object's fields does not count, because a
/// client may serialize a retry differently. Only keys need it: other ids are not chosen by users.
pub(crate) fn compute_fingerprint(call_id: &CallId, name: &str, arguments: &Payload) -> u128 {
    if !matches!(call_id, CallId::Key(_)) {
        return 0;
    }
    let arguments_hash =
        hash_value(&mut Reader::new(&arguments.0), 0).unwrap_or_else(|| xxh3_128(&arguments.0));
    combine_hashes(xxh3_128(name.as_bytes()), arguments_hash)
}

fn combine_hashes(first: u128, second: u128) -> u128 {
    xxh3_128([first.to_le_bytes(), second.to_le_bytes()].as_flattened())
}

fn hash_value(reader: &mut Reader<'_>, depth: usize) -> Option<u128> {
    if depth > MAX_NESTING_DEPTH {
        return None;
    }
    Some(match reader.read_token().ok()? {
        Token::Null => xxh3_128_with_seed(&[], 0),
        Token::Bool(value) => xxh3_128_with_seed(&[u8::from(value)], 1),
        Token::Int(value) | Token::BigInt(value) => xxh3_128_with_seed(&value.to_le_bytes(), 2),
        Token::Float(value) if value as i64 as f64 == value => {
            xxh3_128_with_seed(&(value as i64).to_le_bytes(), 2)
        }
        Token::Float(value) => xxh3_128_with_seed(&value.to_le_bytes(), 3),
        Token::Str(value) => xxh3_128_with_seed(value.as_bytes(), 4),
        Token::Bin(value) => xxh3_128_with_seed(value, 5),
        Token::Array(length) => (0..length).try_fold(xxh3_128_with_seed(&[], 6), |hash, _| {
            Some(combine_hashes(hash, hash_value(reader, depth + 1)?))
        })?,
        Token::Map(length) => {
            (0..length).try_fold(xxh3_128_with_seed(&[], 7), |sum, _| {
                Some(sum.wrapping_add(combine_hashes(
                    hash_value(reader, depth + 1)?,
                    hash_value(reader, depth + 1)?,
                )))
            })?
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_call(name: &str, json: &str) -> u128 {
        compute_fingerprint(&CallId::Key("key".into()), name, &Payload::from_json(json).unwrap())
    }

    #[test]
    fn only_the_meaning_of_a_call_counts() {
        let original = hash_call("pay", r#"{"to": "a", "items": [1, {"x": 1, "y": 2}]}"#);
        assert_eq!(original, hash_call("pay", r#"{"items": [1.0, {"y": 2, "x": 1}], "to": "a"}"#));
        assert_ne!(original, hash_call("refund", r#"{"to": "a", "items": [1, {"x": 1, "y": 2}]}"#));
        assert_ne!(original, hash_call("pay", r#"{"to": "a", "items": [1, {"x": 2, "y": 1}]}"#));
        assert_ne!(original, hash_call("pay", r#"{"to": "a", "items": [{"x": 1, "y": 2}, 1]}"#));
    }
}
