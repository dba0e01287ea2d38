//! Deserializes Rust types from MessagePack.
//!
//! `rmp_serde` is not used here because it cannot return a nested value's bytes, which lets a frame's
//! payload be copied instead of rebuilt, and because it does not read a `bigint` as an integer.

use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};
use serde::{Deserialize, forward_to_deserialize_any};

use super::{NULL_BYTE, RAW_VALUE_NAME, Reader, Token, ValueError};
use crate::limits::MAX_NESTING_DEPTH;

/// Deserializes `T` from exactly one value. A `bigint` is read as an `i64`.
pub fn from_slice<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, ValueError> {
    let mut deserializer = Deserializer { reader: Reader::new(bytes), depth: 0 };
    let value = T::deserialize(&mut deserializer)?;
    deserializer.reader.expect_end()?;
    Ok(value)
}

struct Deserializer<'a> {
    reader: Reader<'a>,
    depth: usize,
}

impl<'a> Deserializer<'a> {
    fn visit_items<T>(
        &mut self,
        length: u32,
        visit: impl FnOnce(&mut Items<'_, 'a>) -> Result<T, ValueError>,
    ) -> Result<T, ValueError> {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(ValueError::TooDeep);
        }
        self.depth += 1;
        let mut items = Items { deserializer: self, remaining_count: length };
        let value = visit(&mut items)?;
        if items.remaining_count > 0 {
            return Err(de::Error::invalid_length(length as usize, &"fewer items"));
        }
        self.depth -= 1;
        Ok(value)
    }
}

impl<'a> de::Deserializer<'a> for &mut Deserializer<'a> {
    type Error = ValueError;

    fn deserialize_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, ValueError> {
        match self.reader.read_token()? {
            Token::Null => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Int(value) | Token::BigInt(value) => visitor.visit_i64(value),
            Token::Float(value) => visitor.visit_f64(value),
            Token::Str(value) => visitor.visit_borrowed_str(value),
            Token::Bin(value) => visitor.visit_borrowed_bytes(value),
            Token::Array(length) => self.visit_items(length, |items| visitor.visit_seq(items)),
            Token::Map(length) => self.visit_items(length, |items| visitor.visit_map(items)),
        }
    }

    /// Some JavaScript encoders write every integer above 32 bits, such as a time, as a float.
    fn deserialize_u64<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, ValueError> {
        let mut lookahead = self.reader;
        match lookahead.read_token()? {
            Token::Float(value) if let Some(integer) = crate::number::to_safe_integer(value) => {
                self.reader = lookahead;
                visitor.visit_i64(integer)
            }
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_i64<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, ValueError> {
        self.deserialize_u64(visitor)
    }

    /// Derived visitors match a field's name by its bytes, which then need no conversion to a string.
    fn deserialize_identifier<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, ValueError> {
        match self.reader.read_ascii_string() {
            Some(bytes) => visitor.visit_borrowed_bytes(bytes),
            None => self.deserialize_any(visitor),
        }
    }

    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, ValueError> {
        if self.reader.skip_prefix(&[NULL_BYTE]) { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'a>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, ValueError> {
        if name == RAW_VALUE_NAME {
            visitor.visit_borrowed_bytes(self.reader.read_valid_value()?)
        } else {
            visitor.visit_newtype_struct(self)
        }
    }

    fn deserialize_enum<V: Visitor<'a>>(
        self,
        _name: &'static str,
        _variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, ValueError> {
        match self.reader.read_token()? {
            Token::Str(variant) => visitor.visit_enum(variant.into_deserializer()),
            Token::Map(1) => {
                self.visit_items(1, |items| visitor.visit_enum(de::value::MapAccessDeserializer::new(items)))
            }
            _ => Err(ValueError::from_message("expected a string, or an object with exactly one key")),
        }
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    forward_to_deserialize_any! {
        <V: Visitor<'a>>
        bool i8 i16 i32 i128 u8 u16 u32 u128 f32 f64 char str string bytes byte_buf unit unit_struct seq
        tuple tuple_struct map struct ignored_any
    }
}

/// The unread items of an array or map.
struct Items<'b, 'a> {
    deserializer: &'b mut Deserializer<'a>,
    remaining_count: u32,
}

impl Items<'_, '_> {
    fn start_item(&mut self) -> bool {
        self.remaining_count.checked_sub(1).map(|count| self.remaining_count = count).is_some()
    }
}

impl<'a> de::SeqAccess<'a> for Items<'_, 'a> {
    type Error = ValueError;

    fn next_element_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>, ValueError> {
        self.start_item().then(|| seed.deserialize(&mut *self.deserializer)).transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_count as usize)
    }
}

impl<'a> de::MapAccess<'a> for Items<'_, 'a> {
    type Error = ValueError;

    fn next_key_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>, ValueError> {
        if !self.start_item() {
            return Ok(None);
        }
        seed.deserialize(de::value::BorrowedStrDeserializer::new(self.deserializer.reader.read_key()?))
            .map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value, ValueError> {
        seed.deserialize(&mut *self.deserializer)
    }
}
