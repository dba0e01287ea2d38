//! Helpers for the keys and values of the system trees.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A tree key. Most need no allocation.
pub(crate) type Key = SmallVec<[u8; 64]>;

/// A system tree's value. Most need no allocation.
pub(crate) type Value = SmallVec<[u8; 256]>;

/// Appends the postcard encoding of `value` to `output`.
pub(crate) fn append_encoded(output: &mut impl std::io::Write, value: &impl Serialize) {
    // Most values are short, and one write of them all is faster than one for each field.
    let is_written = match postcard::to_slice(value, &mut [0; 256]) {
        Ok(encoded) => output.write_all(encoded).is_ok(),
        Err(_) => postcard::to_io(value, output).is_ok(),
    };
    assert!(is_written, "a state type serializes into memory");
}

/// Returns the postcard encoding of `value`.
pub(crate) fn encode_value(value: &impl Serialize) -> Value {
    let mut output = Value::new();
    append_encoded(&mut output, value);
    output
}

/// Decodes a value that [`encode_value`] wrote, or its leading fields.
pub(crate) fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("a system tree holds only values that this crate encoded")
}

/// Returns a key that sorts by `number` and then by `suffix`.
pub(crate) fn build_numbered_key(number: u64, suffix: &[u8]) -> Key {
    let mut key = Key::from_slice(&number.to_be_bytes());
    key.extend_from_slice(suffix);
    key
}

/// Reverses [`build_numbered_key`].
pub(crate) fn split_numbered_key(key: &[u8]) -> (u64, &[u8]) {
    let (number, suffix) = key.split_first_chunk().expect("a numbered key starts with 8 bytes");
    (u64::from_be_bytes(*number), suffix)
}
