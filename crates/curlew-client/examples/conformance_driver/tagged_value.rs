//! Converts between `serde`'s data model and the form of `sdk/typescript/test/conformance/tagged-value.ts`.

use std::fmt;

use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

fn decode_hex(text: &str) -> Vec<u8> {
    let parse_byte = |index| u8::from_str_radix(&text[index..index + 2], 16).expect("it is hexadecimal");
    (0..text.len()).step_by(2).map(parse_byte).collect()
}

fn decode_text(hex: &str) -> String {
    String::from_utf8(decode_hex(hex)).expect("it is UTF-8")
}

fn tag_bytes(tag: char, bytes: &[u8]) -> String {
    std::iter::once(tag.to_string()).chain(bytes.iter().map(|byte| format!("{byte:02x}"))).collect()
}

/// Serializes as the value that its tagged form stands for.
pub struct TaggedInput<'a>(pub &'a Value);

impl Serialize for TaggedInput<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Value::Array(items) => serializer.collect_seq(items.iter().map(Self)),
            Value::Object(entries) => {
                serializer.collect_map(entries.iter().map(|(key, item)| (decode_text(&key[1..]), Self(item))))
            }
            Value::String(text) => match text.split_at(1) {
                ("s", hex) => serializer.serialize_str(&decode_text(hex)),
                ("b", hex) => serializer.serialize_bytes(&decode_hex(hex)),
                ("f", hex) => {
                    serializer.serialize_f64(f64::from_be_bytes(decode_hex(hex).try_into().expect("8 bytes")))
                }
                (_, digits) => serializer.serialize_i64(digits.parse().expect("it is an integer")),
            },
            value => value.serialize(serializer),
        }
    }
}

/// Deserializes any value into its tagged form.
pub struct TaggedOutput(pub Value);

impl<'de> Deserialize<'de> for TaggedOutput {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TaggingVisitor).map(Self)
    }
}

struct TaggingVisitor;

impl<'de> Visitor<'de> for TaggingVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(format!("i{value}").into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(format!("i{value}").into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(tag_bytes('f', &value.to_be_bytes()).into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(tag_bytes('s', value.as_bytes()).into())
    }

    fn visit_bytes<E>(self, value: &[u8]) -> Result<Value, E> {
        Ok(tag_bytes('b', value).into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| array.next_element::<TaggedOutput>().transpose())
            .map(|item| item.map(|item| item.0))
            .collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| map.next_entry::<String, TaggedOutput>().transpose())
            .map(|entry| entry.map(|(key, item)| (tag_bytes('s', key.as_bytes()), item.0)))
            .collect()
    }
}
