//! Takes an encoded object apart into its fields, and puts one together.

use super::{Reader, Token, write_map_len, write_str};

/// Returns the name and the encoded value of each field, or `None` if `object` is no object.
pub fn list_fields(object: &[u8]) -> Option<Vec<(&str, &[u8])>> {
    let mut reader = Reader::new(object);
    let Token::Map(field_count) = reader.read_token().ok()? else { return None };
    (0..field_count).map(|_| reader.read_key().ok().zip(reader.skip_value().ok())).collect()
}

/// Appends the object that has `fields`.
pub fn write_fields(output: &mut Vec<u8>, fields: Vec<(&str, impl AsRef<[u8]>)>) {
    write_map_len(output, fields.len() as u32);
    for (name, value) in fields {
        write_str(output, name);
        output.extend_from_slice(value.as_ref());
    }
}
