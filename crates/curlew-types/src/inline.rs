//! A `#[serde(with)]` module that writes a [`Payload`] as a native value of the enclosing format.
//!
//! A human-readable format is taken to be JSON: a `bigint` is written as a decimal string and bytes as
//! base64. Read JSON with [`crate::json::from_slice`]. Any other format must be that of [`crate::msgpack`].

use std::cell::Cell;
use std::fmt;

use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use serde::de::{self, DeserializeSeed, Visitor};
use serde::ser::{self, SerializeMap, SerializeSeq};
use serde::{Deserializer, Serialize, Serializer};

use crate::Payload;
use crate::limits::MAX_NESTING_DEPTH;
use crate::msgpack::{self, PendingHeader, RAW_VALUE_NAME, Reader, Token, ValueError};
use crate::number::{parse_exact_float, to_safe_integer};

/// Serializes `payload` as the value that it holds.
pub fn serialize<S: Serializer>(payload: &Payload, serializer: S) -> Result<S::Ok, S::Error> {
    Inline(&payload.0).serialize(serializer)
}

/// Deserializes any value into a payload.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Payload, D::Error> {
    if deserializer.is_human_readable() {
        let mut output = Vec::with_capacity(64);
        Transcoder { output: &mut output, depth: 0 }.deserialize(deserializer)?;
        Ok(Payload(output.into()))
    } else {
        deserializer.deserialize_newtype_struct(RAW_VALUE_NAME, RawValueVisitor)
    }
}

/// The same for an `Option<Payload>`, in which `null` is `Some`. Use it with `default` and
/// `skip_serializing_if = "Option::is_none"`, so that `None` is an absent field.
pub mod optional {
    use super::{Deserializer, Payload, Serializer};

    /// Serializes `payload` as the value that it holds.
    pub fn serialize<S: Serializer>(payload: &Option<Payload>, serializer: S) -> Result<S::Ok, S::Error> {
        super::serialize(payload.as_ref().unwrap_or(&Payload::NULL), serializer)
    }

    /// Deserializes any value into a payload.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Payload>, D::Error> {
        super::deserialize(deserializer).map(Some)
    }
}

/// The bytes of one MessagePack value, which serialize as that value.
#[derive(Clone, Copy, Debug)]
pub struct Inline<'a>(pub &'a [u8]);

impl Serialize for Inline<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return serializer.serialize_newtype_struct(RAW_VALUE_NAME, &RawValue(self.0));
        }
        let reader = Cell::new(Reader::new(self.0));
        let result = NextValue { reader: &reader, depth: 0 }.serialize(serializer)?;
        reader.get().expect_end().map_err(ser::Error::custom)?;
        Ok(result)
    }
}

struct RawValue<'a>(&'a [u8]);

impl Serialize for RawValue<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Consumes one value from `reader` when it is serialized as JSON.
struct NextValue<'b, 'a> {
    reader: &'b Cell<Reader<'a>>,
    depth: usize,
}

impl<'a> NextValue<'_, 'a> {
    fn read_with<T, E: ser::Error>(
        &self,
        read: fn(&mut Reader<'a>) -> Result<T, ValueError>,
    ) -> Result<T, E> {
        let mut reader = self.reader.get();
        let value = read(&mut reader).map_err(E::custom)?;
        self.reader.set(reader);
        Ok(value)
    }
}

impl Serialize for NextValue<'_, '_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let item = NextValue { reader: self.reader, depth: self.depth + 1 };
        match self.read_with(Reader::read_token)? {
            Token::Null => serializer.serialize_unit(),
            Token::Bool(value) => serializer.serialize_bool(value),
            Token::Int(value) => serializer.serialize_i64(value),
            Token::BigInt(value) => serializer.collect_str(&value),
            // As in JavaScript, a float without a fraction is printed as an integer.
            Token::Float(value) if let Some(integer) = to_safe_integer(value) => {
                serializer.serialize_i64(integer)
            }
            Token::Float(value) => serializer.serialize_f64(value),
            Token::Str(value) => serializer.serialize_str(value),
            Token::Bin(value) => serializer.collect_str(&Base64Display::new(value, &BASE64_STANDARD)),
            Token::Array(_) | Token::Map(_) if self.depth == MAX_NESTING_DEPTH => {
                Err(ser::Error::custom(ValueError::TooDeep))
            }
            Token::Array(length) => {
                let mut array = serializer.serialize_seq(Some(length as usize))?;
                (0..length).try_for_each(|_| array.serialize_element(&item))?;
                array.end()
            }
            Token::Map(length) => {
                let mut map = serializer.serialize_map(Some(length as usize))?;
                (0..length)
                    .try_for_each(|_| map.serialize_entry(self.read_with(Reader::read_key)?, &item))?;
                map.end()
            }
        }
    }
}

struct RawValueVisitor;

impl Visitor<'_> for RawValueVisitor {
    type Value = Payload;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a value read by msgpack::from_slice")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Payload, E> {
        Ok(Payload::copy_from_slice(bytes))
    }
}

/// Appends the JSON value that it visits to `output`, as MessagePack.
struct Transcoder<'a> {
    output: &'a mut Vec<u8>,
    depth: usize,
}

impl Transcoder<'_> {
    fn append_token<E>(self, token: Token<'_>) -> Result<(), E> {
        msgpack::write_token(self.output, token);
        Ok(())
    }

    fn start_container<E: de::Error>(&mut self) -> Result<PendingHeader, E> {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(E::custom(ValueError::TooDeep));
        }
        Ok(PendingHeader::reserve(self.output))
    }

    fn borrow_for_item(&mut self) -> Transcoder<'_> {
        Transcoder { output: self.output, depth: self.depth + 1 }
    }
}

impl<'de> DeserializeSeed<'de> for Transcoder<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Transcoder<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E: de::Error>(self) -> Result<(), E> {
        self.append_token(Token::Null)
    }

    fn visit_bool<E: de::Error>(self, value: bool) -> Result<(), E> {
        self.append_token(Token::Bool(value))
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<(), E> {
        self.append_token(Token::Int(value))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<(), E> {
        if let Ok(value) = i64::try_from(value) {
            return self.visit_i64(value);
        }
        let digits = value.to_string();
        let float = parse_exact_float(&digits);
        self.visit_f64(float.ok_or_else(|| E::custom(ValueError::InexactInteger(digits.into())))?)
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<(), E> {
        self.append_token(Token::Float(value))
    }

    fn visit_str<E: de::Error>(self, value: &str) -> Result<(), E> {
        self.append_token(Token::Str(value))
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut array: A) -> Result<(), A::Error> {
        let header = self.start_container()?;
        let mut length = 0;
        while array.next_element_seed(self.borrow_for_item())?.is_some() {
            length += 1;
        }
        header.finish_array(self.output, length);
        Ok(())
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, mut map: A) -> Result<(), A::Error> {
        let header = self.start_container()?;
        let mut length = 0;
        while map.next_key_seed(self.borrow_for_item())?.is_some() {
            map.next_value_seed(self.borrow_for_item())?;
            length += 1;
        }
        header.finish_map(self.output, length);
        Ok(())
    }
}
