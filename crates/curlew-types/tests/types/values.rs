//! MessagePack, and its transcoding to and from JSON.

use curlew_types::limits::MAX_NESTING_DEPTH;
use curlew_types::msgpack::{self, Reader, Token};
use curlew_types::{Payload, ValueError};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::support::*;

/// Serializes numbers as numbers, where `Value` would serialize their literals.
struct PlainNumbers<'a>(&'a Value);

impl serde::Serialize for PlainNumbers<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Value::Array(items) => serializer.collect_seq(items.iter().map(PlainNumbers)),
            Value::Object(map) => {
                serializer.collect_map(map.iter().map(|(key, item)| (key, PlainNumbers(item))))
            }
            Value::Number(number) if number.is_i64() => number.as_i64().serialize(serializer),
            Value::Number(number) => number.as_f64().serialize(serializer),
            other => other.serialize(serializer),
        }
    }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn json_round_trips_and_agrees_with_rmp_serde(value in generate_json()) {
        let payload = encode_json(&value);
        prop_assert_eq!(&payload.0[..], rmp_serde::to_vec(&PlainNumbers(&value)).unwrap());
        prop_assert_eq!(&Payload::from_value(&value).unwrap(), &payload);
        prop_assert_eq!(&decode_json(&payload), &value);
        prop_assert_eq!(&payload.to_value::<Value>().unwrap(), &value);
        prop_assert_eq!(Reader::new(&payload.0).skip_value().unwrap(), &payload.0[..]);
    }

    #[test]
    fn all_decoders_agree_on_arbitrary_and_mutated_bytes(bytes in prop_oneof![any::<Vec<u8>>(), generate_mutated(generate_json())]) {
        let is_valid = msgpack::validate_value(&bytes).is_ok();
        let payload = Payload::copy_from_slice(&bytes);
        prop_assert_eq!(payload.to_json().is_ok(), is_valid);
        prop_assert_eq!(payload.to_value::<serde::de::IgnoredAny>().is_ok(), is_valid);
        let skipped = Reader::new(&bytes).skip_value();
        prop_assert!(!is_valid || skipped == Ok(&bytes));
        prop_assert!(!is_valid || Reader::new(&bytes).skip_trusted_value() == skipped);
    }

    #[test]
    fn integers_of_every_width_agree_with_rmp_serde(exponent in 0..63, offset in -2..=2_i64, sign in prop_oneof![Just(1_i64), Just(-1)]) {
        let (value, mut bytes) = (sign * (1_i64 << exponent) + offset, Vec::new());
        msgpack::write_int(&mut bytes, value);
        prop_assert_eq!(Reader::new(&bytes).skip_trusted_value(), Ok(&bytes[..]));
        prop_assert_eq!(bytes, rmp_serde::to_vec(&value).unwrap());
    }

    #[test]
    fn arbitrary_json_text_is_refused_or_valid(text in r#"[\[\]{}",:\\0-9eu.-]{0,40}"#) {
        if let Ok(payload) = Payload::from_json(text) {
            prop_assert_eq!(msgpack::validate_value(&payload.0), Ok(()));
        }
    }
}

#[test]
fn rust_types_agree_with_rmp_serde() {
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    enum Shape {
        Unit,
        Newtype(Option<char>),
        Tuple(u8, (i32, bool)),
        Struct { ratio: f64, empty: () },
    }
    let shapes = vec![
        Shape::Unit,
        Shape::Newtype(Some('é')),
        Shape::Tuple(200, (-70_000, true)),
        Shape::Struct { ratio: 0.5, empty: () },
    ];
    let payload = Payload::from_value(&shapes).unwrap();
    assert_eq!(payload.0, rmp_serde::to_vec_named(&shapes).unwrap());
    assert_eq!(payload.to_value(), Ok(shapes));
}

#[test]
fn long_arrays_get_wide_headers() {
    for length in [15, 16, 65_535, 65_536] {
        let value = json!({ "before": 1, "items": vec![7; length], "after": 2 });
        assert_eq!(encode_json(&value).0, rmp_serde::to_vec(&PlainNumbers(&value)).unwrap());
    }
}

#[test]
fn bigint_and_bytes_are_strings_in_json() {
    let payload =
        Payload(encode_tokens(&[Token::Array(2), Token::BigInt(i64::MIN), Token::Bin(&[0xff, 0])]).into());
    assert_eq!(payload.to_json().unwrap(), r#"["-9223372036854775808","/wA="]"#);
    assert_eq!(payload.to_value::<(i64, &[u8])>().unwrap(), (i64::MIN, &[0xff, 0][..]));
}

#[test]
fn integers_are_exact_or_refused() {
    for text in ["9007199254740993", "-9223372036854775808", r#""\"123456789012345678901234567890""#] {
        assert_eq!(Payload::from_json(text).unwrap().to_json().unwrap(), text);
    }
    // JavaScript prints these floats without an exponent.
    for (text, expected) in [("10000000000000000000", 1e19), ("-123000000000000000000", -1.23e20)] {
        assert_eq!(Payload::from_json(text).unwrap().to_value::<f64>(), Ok(expected));
    }
    for text in ["9223372036854775809", "-9223372036854775809", r#"{"a\\":[123456789012345678901234567890]}"#]
    {
        let message = Payload::from_json(text).unwrap_err().to_string();
        assert!(message.contains("cannot be represented exactly"), "{text}: {message}");
    }
    assert!(matches!(Payload::from_value(&u64::MAX), Err(ValueError::InexactInteger(_))));
}

#[test]
fn an_object_that_resembles_a_number_literal_stays_an_object() {
    let deepest_float = "[".repeat(MAX_NESTING_DEPTH) + "0.5" + &"]".repeat(MAX_NESTING_DEPTH);
    for text in [
        r#"{"$serde_json::private::Number":"1"}"#,
        r#"{"$serde_json::private::Number":0.5,"a":"2"}"#,
        &deepest_float,
    ] {
        assert_eq!(Payload::from_json(text).unwrap().to_json().unwrap(), text);
    }
    assert!(Payload::from_json(r#"{"a":"#.repeat(65) + "1" + &"}".repeat(65)).is_err());
}

#[test]
fn non_finite_floats_are_refused() {
    assert_eq!(Payload::from_value(&f64::NAN), Err(ValueError::NonFiniteFloat));
    assert_eq!(Payload::from_value(&f32::INFINITY), Err(ValueError::NonFiniteFloat));
    assert!(Payload::from_json("1e999").is_err());
}

#[test]
fn nesting_is_limited_in_both_encodings() {
    for (depth, is_allowed) in [(MAX_NESTING_DEPTH, true), (MAX_NESTING_DEPTH + 1, false), (1_000_000, false)]
    {
        assert_eq!(Payload::from_json("[".repeat(depth) + &"]".repeat(depth)).is_ok(), is_allowed);
        let payload = Payload([vec![0x91; depth], vec![0xc0]].concat().into());
        assert_eq!(msgpack::validate_value(&payload.0).is_ok(), is_allowed);
        assert_eq!(payload.to_json().is_ok(), is_allowed);
        assert_eq!(payload.to_value::<Value>().is_ok(), is_allowed);
    }
}

#[test]
fn a_length_that_the_input_cannot_hold_is_refused() {
    for marker in [0xc6, 0xdb, 0xdd, 0xdf] {
        assert_eq!(
            Reader::new(&[marker, 0xff, 0xff, 0xff, 0xff, 0]).read_token(),
            Err(ValueError::Truncated)
        );
    }
}

#[test]
fn a_byte_order_mark_before_json_is_ignored() {
    assert_eq!(Payload::from_json("\u{feff}{}\r\n"), Ok(Payload::EMPTY_OBJECT));
}
