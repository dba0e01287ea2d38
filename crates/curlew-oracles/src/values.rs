//! MessagePack against `rmpv`, JSON against `serde_json`, and the text of identifiers.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use curlew_types::limits::MAX_NESTING_DEPTH;
use curlew_types::msgpack::{self, BIGINT_EXTENSION, Reader, Token};
use curlew_types::{Cursor, Epoch, Payload, SessionId, ValueError};
use rmpv::Value;
use serde::de::IgnoredAny;
use serde_json::Value as Json;

use crate::schemas::CATALOG;
use crate::{bound_allocation, convert_texts, transcode_json};

const JSON_SAMPLES: &[&str] = &[
    r#"{"id": 7, "tags": ["a", null, true, 1.5, -1e-7], "__proto__": {"0": "\ud83d\ude00\n", "é": []}}"#,
    "[0, -33, 255, 65536, 9007199254740993, -9223372036854775808, 10000000000000000000, -0.0, 1E2]",
];

/// Returns the one value that `rmpv` reads from `bytes`, if it is one that a payload may hold.
pub(crate) fn read_reference_value(mut bytes: &[u8]) -> Option<Value> {
    let value = rmpv::decode::read_value_with_max_depth(&mut bytes, 4 * MAX_NESTING_DEPTH).ok()?;
    (bytes.is_empty() && is_allowed(&value, 0)).then_some(value)
}

fn is_allowed(value: &Value, depth: usize) -> bool {
    match value {
        Value::Nil | Value::Boolean(_) | Value::Binary(_) => true,
        Value::Integer(integer) => integer.is_i64(),
        Value::F32(_) | Value::F64(_) => value.as_f64().is_some_and(f64::is_finite),
        Value::String(text) => text.is_str(),
        Value::Ext(kind, bytes) => *kind == BIGINT_EXTENSION && bytes.len() == 8,
        Value::Array(_) | Value::Map(_) if depth == MAX_NESTING_DEPTH => false,
        Value::Array(items) => items.iter().all(|item| is_allowed(item, depth + 1)),
        Value::Map(entries) => entries.iter().all(|(key, item)| key.is_str() && is_allowed(item, depth + 1)),
    }
}

/// Checks that the next tokens of `reader` are `expected`.
fn compare_tokens(reader: &mut Reader<'_>, expected: &Value) {
    match (reader.read_token().unwrap(), expected) {
        (Token::Null, Value::Nil) => {}
        (Token::Bool(value), _) => assert_eq!(Some(value), expected.as_bool()),
        (Token::Int(value), _) => assert_eq!(Some(value), expected.as_i64()),
        (Token::Float(value), Value::F32(_) | Value::F64(_)) => assert_eq!(Some(value), expected.as_f64()),
        (Token::Str(value), _) => assert_eq!(Some(value), expected.as_str()),
        (Token::Bin(value), Value::Binary(bytes)) => assert_eq!(value, bytes),
        (Token::BigInt(value), Value::Ext(_, bytes)) => assert_eq!(value.to_be_bytes(), bytes[..]),
        (Token::Array(length), Value::Array(items)) if length as usize == items.len() => {
            items.iter().for_each(|item| compare_tokens(reader, item));
        }
        (Token::Map(length), Value::Map(entries)) if length as usize == entries.len() => {
            entries.iter().flat_map(|(key, item)| [key, item]).for_each(|item| compare_tokens(reader, item));
        }
        (token, _) => panic!("read {token:?}, expected {expected}"),
    }
}

pub(crate) fn check_msgpack(bytes: &[u8]) -> bool {
    let result = bound_allocation(bytes, 0, || msgpack::validate_value(bytes));
    let payload = Payload::copy_from_slice(bytes);
    let json = bound_allocation(bytes, 20, || payload.to_json());
    assert_eq!(json.is_ok(), result.is_ok());
    assert_eq!(payload.to_value::<IgnoredAny>().is_ok(), result.is_ok());
    let expected = read_reference_value(bytes);
    // `rmpv` reads the reserved marker as null, and takes any header for an extension of eight bytes.
    if !matches!(result, Err(ValueError::UnsupportedMarker(0xc1 | 0xc7..=0xc9))) {
        assert_eq!(result.is_ok(), expected.is_some(), "{result:?}");
    }
    let (Ok(json), Some(expected)) = (json, expected) else { return false };
    compare_tokens(&mut Reader::new(bytes), &expected);
    assert_eq!(Reader::new(bytes).skip_value(), Ok(bytes));
    assert_eq!(Payload::from_json(&json).unwrap().to_json().unwrap(), json);
    true
}

pub(crate) fn create_msgpack_seeds() -> Vec<Vec<u8>> {
    let mut native = vec![0x93, 0xca, 0x3f, 0xc0, 0, 0];
    msgpack::write_bigint(&mut native, i64::MIN);
    msgpack::write_bin(&mut native, &[0, 0xff]);
    JSON_SAMPLES.iter().copied().map(transcode_json).chain([native]).collect()
}

/// Compares by meaning: `1.0` is `1`, `-0` is `-0.0`, and an integer of 64 bits is compared exactly.
pub(crate) fn is_same_json(left: &Json, right: &Json) -> bool {
    match (left, right) {
        (Json::Number(left), Json::Number(right)) if left.as_str() == "-0" => right.as_str() == "-0.0",
        (Json::Number(left), Json::Number(right)) => match left.as_i64() {
            Some(integer) => right.as_i64() == Some(integer),
            None => left.as_f64() == right.as_f64(),
        },
        (Json::Array(left), Json::Array(right)) => {
            left.len() == right.len() && left.iter().zip(right).all(|(left, right)| is_same_json(left, right))
        }
        (Json::Object(left), Json::Object(right)) => {
            left.keys().eq(right.keys())
                && left.values().zip(right.values()).all(|(left, right)| is_same_json(left, right))
        }
        _ => left == right,
    }
}

pub(crate) fn check_json(text: &[u8]) -> bool {
    let result = bound_allocation(text, 10, || Payload::from_json(text));
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    let is_json = serde_json::from_slice::<IgnoredAny>(text).is_ok();
    assert!(is_json || result.is_err());
    // `serde_json::Value` takes an object with this key for a number, so it is no reference for one.
    let is_comparable = !String::from_utf8_lossy(text).contains("::private::");
    let expected = serde_json::from_slice::<Json>(text).ok().filter(|_| is_comparable);
    match (&result, expected) {
        (Ok(payload), expected) => {
            assert_eq!(msgpack::validate_value(&payload.0), Ok(()));
            if let Some(expected) = expected {
                let actual = serde_json::from_str(&payload.to_json().unwrap()).unwrap();
                assert!(is_same_json(&expected, &actual), "read {actual}, expected {expected}");
            }
        }
        (Err(error), Some(_)) => {
            let reasons = ["represented exactly", "levels deep", "infinite", "out of range"];
            assert!(reasons.iter().any(|reason| error.to_string().contains(reason)), "{error}");
        }
        (Err(_), None) => {}
    }
    result.is_ok()
}

pub(crate) fn create_json_seeds() -> Vec<Vec<u8>> {
    convert_texts(JSON_SAMPLES)
}

fn check_text_round_trip<T: FromStr + Display + PartialEq + Debug>(text: &str) -> bool {
    let Ok(value) = text.parse::<T>() else { return false };
    assert_eq!(value.to_string().parse().ok(), Some(value));
    true
}

/// Checks cursors, epochs and session ids, and that a room's key has exactly one address.
pub(crate) fn check_identifier(bytes: &[u8]) -> bool {
    let text = &*String::from_utf8_lossy(bytes);
    let is_address = CATALOG.parse_room_address(text).is_ok_and(|(room, key)| {
        let mut address = String::new();
        room.write_address(&key.0, &mut address).unwrap();
        assert_eq!(address, text);
        true
    });
    is_address
        | check_text_round_trip::<Cursor>(text)
        | check_text_round_trip::<Epoch>(text)
        | check_text_round_trip::<SessionId>(text)
}

pub(crate) fn create_identifier_seeds() -> Vec<Vec<u8>> {
    let addresses =
        ["zone:-42", "account:9223372036854775807", "state:open", "flag:true", "user:a:b", "lobby"];
    [convert_texts(&addresses), convert_texts(&["a1-3", "ffffffffffffffff-18446744073709551615-0", "0f"])]
        .concat()
}
