//! The one representation of application values outside the interpreter.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::inline::{self, Inline};
use crate::json;
use crate::msgpack::{self, ValueError};

/// One MessagePack value. A `bigint` is extension type 1: eight big-endian, two's complement bytes.
///
/// It serializes as a byte string, which suits the internal binary codec.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payload(pub Bytes);

impl Payload {
    /// The value `null`.
    pub const NULL: Self = Self(Bytes::from_static(&[0xc0]));
    /// The value `{}`.
    pub const EMPTY_OBJECT: Self = Self(Bytes::from_static(&[0x80]));

    /// Copies the bytes of one value, without checking them.
    pub fn copy_from_slice(bytes: &[u8]) -> Self {
        Self(Bytes::copy_from_slice(bytes))
    }

    /// Transcodes JSON `text`. Strings stay strings: see [`Dialect::Json`](crate::Dialect::Json).
    pub fn from_json(text: impl AsRef<[u8]>) -> Result<Self, ValueError> {
        #[derive(Deserialize)]
        #[serde(transparent)]
        struct Document(#[serde(with = "inline")] Payload);

        json::from_slice(text.as_ref()).map(|Document(payload)| payload)
    }

    /// Returns the value as JSON, in which a `bigint` is a decimal string and bytes are base64.
    pub fn to_json(&self) -> Result<String, ValueError> {
        serde_json::to_string(&Inline(&self.0)).map_err(ValueError::from_message)
    }

    /// Serializes `value`. A struct becomes an object.
    pub fn from_value<T: Serialize + ?Sized>(value: &T) -> Result<Self, ValueError> {
        let mut bytes = Vec::with_capacity(64);
        msgpack::append_value(value, &mut bytes)?;
        msgpack::validate_value(&bytes)?;
        Ok(Self(bytes.into()))
    }

    /// Deserializes the value. A `bigint` is read as an `i64`.
    pub fn to_value<'a, T: Deserialize<'a>>(&'a self) -> Result<T, ValueError> {
        msgpack::from_slice(&self.0)
    }
}
