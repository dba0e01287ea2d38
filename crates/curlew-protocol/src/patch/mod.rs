//! Patches, which turn one result of a live query into the next. `docs/reference/protocol.md` specifies the format.
//!
//! A patch is itself a value, so both encodings carry it as they carry a result.

mod apply;
mod diff;
#[cfg(test)]
mod tests;

use curlew_types::ValueError;
use curlew_types::msgpack::{Reader, Token};

pub use self::apply::apply_patch;
pub use self::diff::create_patch;

const SET_KEY: &str = "set";
const ITEMS_KEY: &str = "items";
const FROM_KEY: &str = "from";
const FIELDS_KEY: &str = "fields";
const REMOVE_KEY: &str = "remove";
const KEYS_KEY: &str = "keys";

/// The key and the encoded value of a field.
type Field<'a> = (&'a str, &'a [u8]);

/// Returns the encoded items of `value`, or `None` if it is no array.
fn split_array(value: &[u8]) -> Result<Option<Vec<&[u8]>>, ValueError> {
    let mut reader = Reader::new(value);
    let Token::Array(item_count) = reader.read_token()? else { return Ok(None) };
    (0..item_count).map(|_| reader.skip_trusted_value()).collect::<Result<_, _>>().map(Some)
}

/// Returns the fields of `value`, or `None` if it is no object.
fn split_object(value: &[u8]) -> Result<Option<Vec<Field<'_>>>, ValueError> {
    let mut reader = Reader::new(value);
    let Token::Map(field_count) = reader.read_token()? else { return Ok(None) };
    let fields = (0..field_count).map(|_| Ok((reader.read_key()?, reader.skip_trusted_value()?)));
    fields.collect::<Result<_, _>>().map(Some)
}
