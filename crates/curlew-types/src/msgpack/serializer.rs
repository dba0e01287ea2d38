//! Serializes Rust types as MessagePack, with named fields.
//!
//! `rmp_serde` is not used here because it cannot embed a value that is already encoded: it would
//! rebuild each frame's payload token by token.

use serde::ser::{self, Serialize};

use super::{PendingHeader, RAW_VALUE_NAME, Reader, Token, ValueError, write_str, write_token};

use crate::json::{NUMBER_LITERAL_NAME, parse_number};

type Outcome = Result<(), ValueError>;

/// Appends `value` to `output`. On failure, `output` may end with a part of it.
pub fn append_value<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) -> Outcome {
    value.serialize(Serializer { output, is_raw: false })
}

struct Serializer<'a> {
    output: &'a mut Vec<u8>,
    /// Whether a byte string is an encoded value, to be copied as it is.
    is_raw: bool,
}

impl<'a> Serializer<'a> {
    #[inline]
    fn append_token(self, token: Token<'_>) -> Outcome {
        write_token(self.output, token);
        Ok(())
    }

    #[inline]
    fn start_items(self) -> Result<Items<'a>, ValueError> {
        Ok(Items { header: PendingHeader::reserve(self.output), output: self.output, count: 0 })
    }

    /// Starts the object whose only key is `variant`.
    #[inline]
    fn start_variant(self, variant: &str) -> Self {
        write_token(self.output, Token::Map(1));
        write_str(self.output, variant);
        self
    }
}

macro_rules! serialize_scalars {
    ($($method:ident($type:ty) => $token:ident;)*) => {$(
        fn $method(self, value: $type) -> Outcome {
            self.append_token(Token::$token(value.into()))
        }
    )*};
}

macro_rules! start_containers {
    ($($method:ident($($type:ty),*);)*) => {$(
        fn $method(self, $(_: $type),*) -> Result<Items<'a>, ValueError> {
            self.start_items()
        }
    )*};
}

impl<'a> ser::Serializer for Serializer<'a> {
    type Ok = ();
    type Error = ValueError;
    type SerializeSeq = Items<'a>;
    type SerializeTuple = Items<'a>;
    type SerializeTupleStruct = Items<'a>;
    type SerializeTupleVariant = Items<'a>;
    type SerializeMap = Items<'a>;
    type SerializeStruct = Struct<'a>;
    type SerializeStructVariant = Items<'a>;

    serialize_scalars! {
        serialize_bool(bool) => Bool;
        serialize_i8(i8) => Int;
        serialize_i16(i16) => Int;
        serialize_i32(i32) => Int;
        serialize_i64(i64) => Int;
        serialize_u8(u8) => Int;
        serialize_u16(u16) => Int;
        serialize_u32(u32) => Int;
        serialize_f32(f32) => Float;
        serialize_f64(f64) => Float;
    }

    start_containers! {
        serialize_seq(Option<usize>);
        serialize_tuple(usize);
        serialize_tuple_struct(&'static str, usize);
        serialize_map(Option<usize>);
    }

    fn serialize_struct(self, name: &'static str, _length: usize) -> Result<Struct<'a>, ValueError> {
        if name == NUMBER_LITERAL_NAME {
            Ok(Struct::Number(self.output))
        } else {
            self.start_items().map(Struct::Fields)
        }
    }

    fn serialize_u64(self, value: u64) -> Outcome {
        self.serialize_i64(
            value.try_into().map_err(|_| ValueError::InexactInteger(value.to_string().into()))?,
        )
    }

    fn serialize_char(self, value: char) -> Outcome {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, value: &str) -> Outcome {
        self.append_token(Token::Str(value))
    }

    fn serialize_bytes(self, value: &[u8]) -> Outcome {
        if !self.is_raw {
            return self.append_token(Token::Bin(value));
        }
        // Anything but exactly one value would change the structure of the enclosing message.
        let mut reader = Reader::new(value);
        self.output.extend_from_slice(reader.skip_value()?);
        reader.expect_end()
    }

    fn serialize_none(self) -> Outcome {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Outcome {
        value.serialize(self)
    }

    fn serialize_unit(self) -> Outcome {
        self.append_token(Token::Null)
    }

    fn serialize_unit_struct(self, _name: &'static str) -> Outcome {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _name: &'static str, _index: u32, variant: &'static str) -> Outcome {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, value: &T) -> Outcome {
        value.serialize(Serializer { output: self.output, is_raw: name == RAW_VALUE_NAME })
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _name: &'static str,
        _index: u32,
        variant: &'static str,
        value: &T,
    ) -> Outcome {
        value.serialize(self.start_variant(variant))
    }

    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        _: usize,
    ) -> Result<Items<'a>, ValueError> {
        self.start_variant(variant).start_items()
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        _: usize,
    ) -> Result<Items<'a>, ValueError> {
        self.start_variant(variant).start_items()
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// An unfinished array or map.
struct Items<'a> {
    output: &'a mut Vec<u8>,
    header: PendingHeader,
    count: u32,
}

/// Implements a trait whose `$method` appends one item, after its key if the key is named.
macro_rules! implement_container {
    ($trait:ident::$method:ident($($key:ident)?), $finish:ident $(, $extra_method:item)?) => {
        impl ser::$trait for Items<'_> {
            type Ok = ();
            type Error = ValueError;

            fn $method<T: Serialize + ?Sized>(&mut self, $($key: &'static str,)? value: &T) -> Outcome {
                $(write_str(self.output, $key);)?
                self.count += 1;
                append_value(value, self.output)
            }

            $($extra_method)?

            fn end(self) -> Outcome {
                self.header.$finish(self.output, self.count);
                Ok(())
            }
        }
    };
}

implement_container!(SerializeSeq::serialize_element(), finish_array);
implement_container!(SerializeTuple::serialize_element(), finish_array);
implement_container!(SerializeTupleStruct::serialize_field(), finish_array);
implement_container!(SerializeTupleVariant::serialize_field(), finish_array);
implement_container!(SerializeStructVariant::serialize_field(key), finish_map);
implement_container!(
    SerializeMap::serialize_value(),
    finish_map,
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Outcome {
        append_value(key, self.output)
    }
);

/// An unfinished struct.
enum Struct<'a> {
    Fields(Items<'a>),
    /// A `serde_json::Number`, whose only field is its literal.
    Number(&'a mut Vec<u8>),
}

impl ser::SerializeStruct for Struct<'_> {
    type Ok = ();
    type Error = ValueError;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, key: &'static str, value: &T) -> Outcome {
        match self {
            Self::Fields(items) => ser::SerializeStructVariant::serialize_field(items, key, value),
            Self::Number(output) => {
                let start = output.len();
                append_value(value, output)?;
                let number = parse_number(Reader::new(&output[start..]).read_key()?)?;
                output.truncate(start);
                write_token(output, number);
                Ok(())
            }
        }
    }

    fn end(self) -> Outcome {
        match self {
            Self::Fields(items) => ser::SerializeStructVariant::end(items),
            Self::Number(_) => Ok(()),
        }
    }
}
