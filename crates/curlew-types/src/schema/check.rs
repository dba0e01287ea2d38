//! Checks a value against its declared type and writes its normalized form.
//!
//! In the normalized form, objects have every declared field in declared order, a `t.int()` is an
//! integer, a `t.float()` is a 64-bit float, and `bigint` and bytes have their MessagePack types.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::{SmallVec, smallvec};

use super::types::join_names;
use super::{Field, Name, Type, TypeError};
use crate::limits::{MAX_CHECKED_VALUE_BYTES, MAX_NESTING_DEPTH};
use crate::msgpack::{self, Reader, Token, ValueError};
use crate::number::{is_safe_integer, parse_exact_float, to_safe_integer};
use crate::{Dialect, Payload};

/// The comparisons that linear searches of enums may take in one value, before hash sets replace them.
const MAX_ENUM_COMPARISONS: usize = 1 << 14;

/// Checks the one value in `bytes`, which may be untrusted, and appends its normalized form in the
/// native dialect to `output`. On failure `output` is unchanged.
pub fn check_value(
    value_type: &Type,
    bytes: &[u8],
    dialect: Dialect,
    output: &mut Vec<u8>,
) -> Result<(), TypeError> {
    check_value_at_depth(value_type, bytes, dialect, 0, output)
}

/// Like [`check_value`], but returns the normalized form as a new payload.
pub fn check_payload(value_type: &Type, bytes: &[u8], dialect: Dialect) -> Result<Payload, TypeError> {
    let mut output = Vec::with_capacity(bytes.len());
    check_value(value_type, bytes, dialect, &mut output)?;
    Ok(Payload(output.into()))
}

/// Like [`check_value`], for a value that is nested in `depth` arrays and objects.
pub(crate) fn check_value_at_depth(
    value_type: &Type,
    bytes: &[u8],
    dialect: Dialect,
    depth: usize,
    output: &mut Vec<u8>,
) -> Result<(), TypeError> {
    append_atomically(output, |output| {
        let mut reader = Reader::new(bytes);
        Checker::new(dialect, output).check_next(value_type, &mut reader, depth)?;
        Ok(reader.expect_end()?)
    })
}

/// Runs `append`, and removes what it appended if it fails.
#[inline]
pub(crate) fn append_atomically<T, E>(
    output: &mut Vec<u8>,
    append: impl FnOnce(&mut Vec<u8>) -> Result<T, E>,
) -> Result<T, E> {
    let start = output.len();
    append(output).inspect_err(|_| output.truncate(start))
}

/// Appends normalized values to a buffer.
pub(crate) struct Checker<'a> {
    dialect: Dialect,
    pub(crate) output: &'a mut Vec<u8>,
    /// Defaults can make the output far larger than the input, so it needs a bound of its own.
    max_output_length: usize,
    /// An upper bound of the comparisons so far.
    enum_comparison_count: usize,
    /// The values of each enum, by the address of its list.
    enum_sets: FxHashMap<*const Name, FxHashSet<Name>>,
}

impl<'a> Checker<'a> {
    pub(crate) fn new(dialect: Dialect, output: &'a mut Vec<u8>) -> Self {
        Self {
            dialect,
            max_output_length: output.len() + MAX_CHECKED_VALUE_BYTES,
            output,
            enum_comparison_count: 0,
            enum_sets: FxHashMap::default(),
        }
    }

    /// Searches an enum's `values` in amortized constant time, because an array can hold millions.
    fn is_enum_value(&mut self, values: &[Name], text: &str) -> bool {
        if self.enum_comparison_count < MAX_ENUM_COMPARISONS {
            self.enum_comparison_count += values.len();
            return values.iter().any(|value| **value == *text);
        }
        self.enum_sets
            .entry(values.as_ptr())
            .or_insert_with(|| values.iter().cloned().collect())
            .contains(text)
    }

    /// Checks the next value of `reader`, which is nested in `depth` arrays and objects.
    #[inline(always)]
    pub(crate) fn check_next(
        &mut self,
        value_type: &Type,
        reader: &mut Reader<'_>,
        depth: usize,
    ) -> Result<(), TypeError> {
        // Most values are one of these, and branching on the type first spares them two more dispatches.
        let mut rest = *reader;
        match value_type {
            Type::Int
                if let Ok(Token::Int(value)) = rest.read_token()
                    && is_safe_integer(value) =>
            {
                msgpack::write_int(self.output, value)
            }
            Type::Float if let Ok(Token::Float(value)) = rest.read_token() => {
                msgpack::write_float(self.output, value)
            }
            Type::String
                if let Some(text) = rest.read_string_bytes()
                    && text.is_ascii() =>
            {
                msgpack::write_utf8(self.output, text)
            }
            _ => return self.check_any(value_type, reader, depth),
        }
        *reader = rest;
        Ok(())
    }

    /// [`Self::check_next`] for every type and token.
    #[inline(never)]
    fn check_any(
        &mut self,
        value_type: &Type,
        reader: &mut Reader<'_>,
        depth: usize,
    ) -> Result<(), TypeError> {
        let token = reader.read_token()?;
        let dialect = self.dialect;
        let create_mismatch = || TypeError::from_mismatch(value_type, token, dialect);
        match (value_type.strip_modifiers().0, token) {
            (_, Token::Array(_) | Token::Map(_)) if depth >= MAX_NESTING_DEPTH => {
                Err(ValueError::TooDeep.into())
            }
            (Type::Array(element_type), Token::Array(length)) => {
                self.check_array(element_type, length, reader, depth)
            }
            (Type::Json, Token::Array(length)) => self.check_array(&Type::Json, length, reader, depth),
            (Type::Object(fields), Token::Map(length)) => self.check_object(fields, length, reader, depth),
            (Type::Json, Token::Map(length)) => self.check_json_object(length, reader, depth),
            (Type::Enum(values), Token::Str(text)) if self.is_enum_value(values, text) => {
                msgpack::write_str(self.output, text);
                Ok(())
            }
            (Type::Bytes, Token::Str(text)) if dialect == Dialect::Json => {
                let bytes = BASE64_STANDARD.decode(text).map_err(|_| create_mismatch())?;
                msgpack::write_bin(self.output, &bytes);
                Ok(())
            }
            _ => {
                let normalized = normalize_scalar(value_type, token, dialect).ok_or_else(create_mismatch)?;
                msgpack::write_token(self.output, normalized);
                Ok(())
            }
        }
    }

    fn check_array(
        &mut self,
        element_type: &Type,
        length: u32,
        reader: &mut Reader<'_>,
        depth: usize,
    ) -> Result<(), TypeError> {
        msgpack::write_array_len(self.output, length);
        for index in 0..length as usize {
            self.check_next(element_type, reader, depth + 1).map_err(|error| error.in_element(index))?;
            if self.output.len() > self.max_output_length {
                return Err(TypeError::new(
                    format!("at most {MAX_CHECKED_VALUE_BYTES} bytes"),
                    "a larger value",
                ));
            }
        }
        Ok(())
    }

    fn check_object(
        &mut self,
        fields: &[Field],
        length: u32,
        reader: &mut Reader<'_>,
        depth: usize,
    ) -> Result<(), TypeError> {
        msgpack::write_map_len(self.output, fields.len() as u32);
        visit_fields(
            fields,
            |field| Some(&field.name),
            length,
            reader,
            |field, value| {
                msgpack::write_str(self.output, &field.name);
                match value {
                    Some(reader) => self.check_next(&field.value_type, reader, depth + 1),
                    None => {
                        get_missing_value(&field.value_type).map(|value| self.output.extend_from_slice(value))
                    }
                }
            },
        )
    }

    fn check_json_object(
        &mut self,
        length: u32,
        reader: &mut Reader<'_>,
        depth: usize,
    ) -> Result<(), TypeError> {
        msgpack::write_map_len(self.output, length);
        let mut keys: SmallVec<[&str; 8]> = SmallVec::new();
        for _ in 0..length {
            let key = reader.read_key()?;
            msgpack::write_str(self.output, key);
            self.check_next(&Type::Json, reader, depth + 1).map_err(|error| error.in_field(key))?;
            // A procedure cannot repeat a key, and a stored value that does must stay readable.
            if self.dialect != Dialect::Native {
                keys.push(key);
            }
        }
        keys.sort_unstable();
        match keys.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(create_duplicate_error(pair[0])),
            None => Ok(()),
        }
    }
}

fn create_duplicate_error(key: &str) -> TypeError {
    TypeError::new("the field once", "a duplicate field").in_field(key)
}

/// Returns the value of a missing field of type `value_type`, or the error for a required one.
pub(crate) fn get_missing_value(value_type: &Type) -> Result<&[u8], TypeError> {
    value_type.get_missing_value().ok_or_else(|| TypeError::from_missing_field(value_type))
}

/// Returns the normalized form of a scalar, or `None` if it is not of type `value_type`.
#[inline]
pub(crate) fn normalize_scalar<'a>(
    value_type: &Type,
    token: Token<'a>,
    dialect: Dialect,
) -> Option<Token<'a>> {
    let (base_type, is_nullable) = value_type.strip_modifiers();
    match (base_type, token) {
        (_, Token::Null) if is_nullable => Some(token),
        (Type::Int | Type::Serial, _) => {
            let value = match token {
                Token::Int(value) if is_safe_integer(value) => value,
                Token::Float(value) => to_safe_integer(value)?,
                _ => return None,
            };
            (value > 0 || matches!(base_type, Type::Int)).then_some(Token::Int(value))
        }
        (Type::Float, Token::Int(value)) if is_safe_integer(value) => Some(Token::Float(value as f64)),
        (Type::Float | Type::Json, Token::Int(value)) if !is_safe_integer(value) => {
            parse_exact_float(&value.to_string()).map(Token::Float)
        }
        (Type::BigInt, Token::Int(value)) if dialect == Dialect::MessagePack => Some(Token::BigInt(value)),
        (Type::BigInt, Token::Str(text)) if dialect == Dialect::Json && !text.starts_with('+') => {
            text.parse().ok().map(Token::BigInt)
        }
        (Type::Enum(values), Token::Str(text)) => {
            values.iter().any(|value| **value == *text).then_some(token)
        }
        (Type::Float, Token::Float(_))
        | (Type::BigInt, Token::BigInt(_))
        | (Type::String, Token::Str(_))
        | (Type::Bool, Token::Bool(_))
        | (Type::Bytes, Token::Bin(_))
        | (Type::Json, Token::Null | Token::Bool(_) | Token::Int(_) | Token::Float(_) | Token::Str(_)) => {
            Some(token)
        }
        _ => None,
    }
}

/// Reads the `entry_count` entries of a map and calls `visit` once for each of `fields`, in order,
/// with a reader at the field's value if the map has it. `visit` must consume that value.
/// A field whose `get_name` is `None` is never in the map.
///
/// Entries that come in declared order are read once. The rest are skipped first, and then read.
#[inline]
pub(crate) fn visit_fields<'a, F>(
    fields: &[F],
    get_name: impl Fn(&F) -> Option<&str>,
    mut entry_count: u32,
    reader: &mut Reader<'a>,
    mut visit: impl FnMut(&F, Option<&mut Reader<'a>>) -> Result<(), TypeError>,
) -> Result<(), TypeError> {
    let mut visit_field = |field: &F, value: Option<&mut Reader<'a>>| {
        visit(field, value).map_err(|error| error.in_field(get_name(field).unwrap_or_default()))
    };
    let mut visited_count = 0;
    for field in fields {
        if entry_count == 0 {
            visit_field(field, None)?;
        } else if get_name(field).is_some_and(|name| reader.skip_string(name)) {
            entry_count -= 1;
            visit_field(field, Some(reader))?;
        } else {
            break;
        }
        visited_count += 1;
    }
    if entry_count == 0 {
        return Ok(());
    }

    let mut values: SmallVec<[Option<Reader<'a>>; 16]> = smallvec![None; fields.len() - visited_count];
    let mut next_index = visited_count;
    for _ in 0..entry_count {
        // The entries of a patch skip fields, but tend to be in order, so the search starts after the last match.
        let mut lookahead = *reader;
        let key = lookahead.read_string_bytes();
        let find_name = |index: usize| {
            Some((index, get_name(&fields[index]).filter(|name| Some(name.as_bytes()) == key)?))
        };
        let Some((index, key)) = (next_index..fields.len()).chain(0..next_index).find_map(find_name) else {
            let names = join_names(fields.iter().filter_map(&get_name).map(str::to_owned));
            let error = TypeError::new(format!("only the fields {{{names}}}"), "an unknown field");
            return Err(error.in_field(reader.read_key()?));
        };
        (*reader, next_index) = (lookahead, index + 1);
        match index.checked_sub(visited_count).map(|index| &mut values[index]) {
            Some(slot @ None) => *slot = Some(*reader),
            _ => return Err(create_duplicate_error(key)),
        }
        // `visit` checks the value.
        reader.skip_trusted_value().map_err(|error| TypeError::from(error).in_field(key))?;
    }
    fields[visited_count..]
        .iter()
        .zip(&mut values)
        .try_for_each(|(field, value)| visit_field(field, value.as_mut()))
}
