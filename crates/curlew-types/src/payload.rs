//! The one representation of application values outside the interpreter.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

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
}
