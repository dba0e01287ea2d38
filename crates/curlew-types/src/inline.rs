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
use crate::json::{NUMBER_LITERAL_NAME, parse_number};
use crate::limits::MAX_NESTING_DEPTH;
use crate::msgpack::{self, PendingHeader, RAW_VALUE_NAME, Reader, Token, ValueError};
use crate::number::to_safe_integer;

/// Serializes `payload` as the value that it holds.
pub fn serialize<S: Serializer>(payload: &Payload, serializer: S) -> Result<S::Ok, S::Error> {
    Inline(&payload.0).serialize(serializer)
}

/// Deserializes any value into a payload.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Payload, D::Error> {
    if deserializer.is_human_readable() {
        let mut output = Vec::with_capacity(64);
        Transcoder { output: &mut output, depth: 0, may_be_number_literal: false }
            .deserialize(deserializer)?;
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
            // The integer 0 would lose the sign.
            Token::Float(value) if value == 0.0 && value.is_sign_negative() => {
                serializer.serialize_f64(value)
            }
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
    /// Whether the value is in an object whose first key is [`NUMBER_LITERAL_NAME`].
    may_be_number_literal: bool,
}

/// The number that replaces the enclosing object, if the visited value was a number's literal.
type EnclosingNumber = Option<Token<'static>>;

impl Transcoder<'_> {
    fn append_token<E>(self, token: Token<'_>) -> Result<EnclosingNumber, E> {
        msgpack::write_token(self.output, token);
        Ok(None)
    }

    fn check_container_depth<E: de::Error>(&self) -> Result<(), E> {
        if self.depth < MAX_NESTING_DEPTH { Ok(()) } else { Err(E::custom(ValueError::TooDeep)) }
    }

    fn borrow_for_item(&mut self) -> Transcoder<'_> {
        Transcoder { output: self.output, depth: self.depth + 1, may_be_number_literal: false }
    }
}

impl<'de> DeserializeSeed<'de> for Transcoder<'_> {
    type Value = EnclosingNumber;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<EnclosingNumber, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Transcoder<'_> {
    type Value = EnclosingNumber;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E: de::Error>(self) -> Result<EnclosingNumber, E> {
        self.append_token(Token::Null)
    }

    fn visit_bool<E: de::Error>(self, value: bool) -> Result<EnclosingNumber, E> {
        self.append_token(Token::Bool(value))
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<EnclosingNumber, E> {
        self.append_token(Token::Int(value))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<EnclosingNumber, E> {
        if let Ok(value) = i64::try_from(value) {
            return self.visit_i64(value);
        }
        self.append_token(parse_number(&value.to_string()).map_err(E::custom)?)
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<EnclosingNumber, E> {
        self.append_token(Token::Float(value))
    }

    fn visit_str<E: de::Error>(self, value: &str) -> Result<EnclosingNumber, E> {
        self.append_token(Token::Str(value))
    }

    /// The parser passes only number literals as owned strings, so a caller's object that has the
    /// same key stays an object.
    fn visit_string<E: de::Error>(self, value: String) -> Result<EnclosingNumber, E> {
        if self.may_be_number_literal {
            parse_number(&value).map(Some).map_err(E::custom)
        } else {
            self.visit_str(&value)
        }
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut array: A) -> Result<EnclosingNumber, A::Error> {
        self.check_container_depth()?;
        let header = PendingHeader::reserve(self.output);
        let mut length = 0;
        while array.next_element_seed(self.borrow_for_item())?.is_some() {
            length += 1;
        }
        header.finish_array(self.output, length);
        Ok(None)
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, mut map: A) -> Result<EnclosingNumber, A::Error> {
        let start = self.output.len();
        let header = PendingHeader::reserve(self.output);
        let mut length = 0;
        while map.next_key_seed(self.borrow_for_item())?.is_some() {
            let is_number_key = Reader::new(&self.output[start + 1..]).skip_string(NUMBER_LITERAL_NAME);
            let value = Transcoder { may_be_number_literal: is_number_key, ..self.borrow_for_item() };
            if let Some(number) = map.next_value_seed(value)? {
                self.output.truncate(start);
                return self.append_token(number);
            }
            length += 1;
        }
        // Only now is it known not to be a number. The parser's own limit has bounded the recursion.
        self.check_container_depth()?;
        header.finish_map(self.output, length);
        Ok(None)
    }
}
