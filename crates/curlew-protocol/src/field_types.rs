//! The types that JSON loses: it carries a `bigint` and bytes as text, which sorts in another order.

use std::collections::BTreeMap;

use curlew_types::msgpack::{Reader, Token};
use curlew_types::{Payload, ValueError};
use serde::{Deserialize, Serialize};

/// A type whose JSON form is a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FieldType {
    /// A decimal string.
    BigInt,
    /// A base64 string.
    Bytes,
}

/// The type of each field that has a `bigint` or bytes in some row.
pub type FieldTypes = BTreeMap<String, FieldType>;

/// Reads the field types of `rows`, which has none unless it is an array with objects. They come from the
/// values, because a query may return views, which have no declared type.
pub fn read_field_types(rows: &Payload) -> Result<FieldTypes, ValueError> {
    let (mut types, mut reader) = (FieldTypes::new(), Reader::new(&rows.0));
    let Token::Array(row_count) = reader.read_token()? else { return Ok(types) };
    for _ in 0..row_count {
        let mut fields = reader;
        let Token::Map(field_count) = fields.read_token()? else {
            reader.skip_value()?;
            continue;
        };
        for _ in 0..field_count {
            let name = fields.read_key()?;
            let field_type = match Reader::new(fields.skip_value()?).read_token()? {
                Token::BigInt(_) => FieldType::BigInt,
                Token::Bin(_) => FieldType::Bytes,
                _ => continue,
            };
            if !types.contains_key(name) {
                types.insert(name.to_owned(), field_type);
            }
        }
        reader = fields;
    }
    Ok(types)
}
