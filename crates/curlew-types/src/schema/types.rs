//! The types that an application declares with `t.*`.

use std::fmt;
use std::sync::Arc;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::Payload;
use crate::msgpack::NULL_BYTE;

/// The name of a table, field, index, procedure, task, room, event or enum value.
pub type Name = Arc<str>;

/// The enum values or field names that a type's description lists.
const MAX_DESCRIBED_NAMES: usize = 12;

/// A declared type. Its JSON is `"int"`, `{"enum": ["a"]}`, `{"nullable": T}`, `{"array": T}`,
/// `{"object": [{"name": "a", "type": T}]}` or `{"default": {"type": T, "value": 1}}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Type {
    /// An integer within ±(2^53 − 1).
    Int,
    /// A 64-bit signed integer.
    BigInt,
    /// A finite 64-bit float.
    Float,
    /// A UTF-8 string.
    String,
    /// A boolean.
    Bool,
    /// A byte string.
    Bytes,
    /// Any JSON value, which excludes `bigint` and bytes.
    Json,
    /// A positive integer that an insert assigns if it is missing.
    Serial,
    /// One of these strings.
    Enum(Vec<Name>),
    /// The inner type, or null. A missing field is null.
    Nullable(Box<Type>),
    /// An array of the inner type.
    Array(Box<Type>),
    /// An object with exactly these fields.
    Object(Vec<Field>),
    /// The inner type. A missing field has `value`.
    Default {
        /// The type without its default.
        #[serde(rename = "type")]
        inner: Box<Type>,
        /// In the JSON dialect in a manifest, and normalized in a catalog.
        #[serde(with = "default_value")]
        value: Payload,
    },
}

/// A field of an object or a table, or an event of a room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Field {
    /// Its name.
    pub name: Name,
    /// Its type.
    #[serde(rename = "type")]
    pub value_type: Type,
    /// The name that a table's field had in the previous deploy.
    pub renamed_from: Option<Name>,
}

impl Field {
    /// Creates a field that was not renamed.
    pub fn new(name: &str, value_type: Type) -> Self {
        Self { name: name.into(), value_type, renamed_from: None }
    }
}

impl Type {
    /// Returns the type inside any `Nullable` and `Default`, and whether there was a `Nullable`.
    #[inline]
    pub fn strip_modifiers(&self) -> (&Self, bool) {
        let (mut current, mut is_nullable) = (self, false);
        while let Self::Nullable(inner) | Self::Default { inner, .. } = current {
            is_nullable |= matches!(current, Self::Nullable(_));
            current = inner;
        }
        (current, is_nullable)
    }

    /// Returns the encoded value of a missing field of this type, or `None` if the field is required.
    pub fn get_missing_value(&self) -> Option<&[u8]> {
        match self {
            Self::Default { value, .. } => Some(&value.0),
            Self::Nullable(inner) => inner.get_missing_value().or(Some(&[NULL_BYTE])),
            _ => None,
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Int => formatter.write_str("int"),
            Self::BigInt => formatter.write_str("bigint"),
            Self::Float => formatter.write_str("float"),
            Self::String => formatter.write_str("string"),
            Self::Bool => formatter.write_str("bool"),
            Self::Bytes => formatter.write_str("bytes"),
            Self::Json => formatter.write_str("json"),
            Self::Serial => formatter.write_str("serial"),
            Self::Enum(values) => {
                write!(formatter, "enum [{}]", join_names(values.iter().map(|value| format!("{value:?}"))))
            }
            Self::Nullable(inner) => write!(formatter, "nullable {inner}"),
            Self::Array(inner) => write!(formatter, "array of {inner}"),
            Self::Object(fields) => {
                write!(
                    formatter,
                    "object {{{}}}",
                    join_names(fields.iter().map(|field| field.name.to_string()))
                )
            }
            Self::Default { inner, .. } => inner.fmt(formatter),
        }
    }
}

/// Joins the first few of `names` with commas.
pub(crate) fn join_names(mut names: impl Iterator<Item = String>) -> String {
    let mut listed: Vec<String> = names.by_ref().take(MAX_DESCRIBED_NAMES).collect();
    listed.extend(names.next().map(|_| "...".into()));
    listed.join(", ")
}

/// Serializes a default inline in a manifest's JSON, and as bytes in a catalog's binary form.
mod default_value {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::{Payload, inline};

    pub fn serialize<S: Serializer>(value: &Payload, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            inline::serialize(value, serializer)
        } else {
            value.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Payload, D::Error> {
        if deserializer.is_human_readable() {
            inline::deserialize(deserializer)
        } else {
            Payload::deserialize(deserializer)
        }
    }
}

/// Iterates in insertion order, so its serialized form is the same on every node.
pub(super) type NameMap<T> = IndexMap<Name, T, FxBuildHasher>;
