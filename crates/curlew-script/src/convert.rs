//! Converts JavaScript values to native MessagePack. A value is converted exactly, or refused.

use curlew_types::SystemCode;
use curlew_types::limits::{MAX_NESTING_DEPTH, MAX_OUTPUT_BYTES_PER_CALL};
use curlew_types::msgpack::{self, PendingHeader};

use crate::engine::{Kind, Scope, Thrown, Value};
use crate::failure::Failure;

/// The root of the paths in errors about a handler's result.
pub(crate) const RESULT_NAME: &str = "result";

/// Appends `value` to `output`. An error's path starts with `root_name`.
pub(crate) fn encode_value(value: &Value<'_>, root_name: &str, output: &mut Vec<u8>) -> Result<(), Failure> {
    encode_at_depth(value, root_name, 0, output)
}

/// Like [`encode_value`], for a value that is nested in `depth` arrays and objects.
pub(crate) fn encode_at_depth(
    value: &Value<'_>,
    root_name: &str,
    depth: usize,
    output: &mut Vec<u8>,
) -> Result<(), Failure> {
    encode_nested(value, depth, output).map_err(|error| convert_error(*error, root_name))
}

/// A property of an object that is being encoded.
pub(crate) struct Property<'a, 's> {
    name: &'a str,
    value: &'a Value<'s>,
    depth: usize,
}

impl Property<'_, '_> {
    /// Appends its value.
    #[inline(always)]
    pub(crate) fn append_to(self, output: &mut Vec<u8>) -> Result<(), Box<EncodeError>> {
        encode_nested(self.value, self.depth, output).map_err(|error| {
            error.prepend_path(&format!(".{}", curlew_types::TypeError::format_field_name(self.name)))
        })
    }
}

/// Passes each property of the plain `object` to `encode`, with its name. An error's path starts with `root_name`.
#[inline(always)]
pub(crate) fn encode_properties(
    object: &Value<'_>,
    root_name: &str,
    encode: impl FnMut(&str, Property<'_, '_>) -> Result<(), Box<EncodeError>>,
) -> Result<(), Failure> {
    visit_properties(object, 0, encode).map_err(|error| convert_error(*error, root_name))
}

#[inline(always)]
fn visit_properties(
    object: &Value<'_>,
    depth: usize,
    mut encode: impl FnMut(&str, Property<'_, '_>) -> Result<(), Box<EncodeError>>,
) -> Result<(), Box<EncodeError>> {
    object.visit_properties(
        #[inline(always)]
        |name, value| {
            let name =
                name.ok_or_else(|| EncodeError::create_unsupported("a property name with a lone surrogate"))?;
            encode(name, Property { name, value, depth: depth + 1 })
        },
    )
}

#[cold]
fn convert_error(error: EncodeError, root_name: &str) -> Failure {
    match error {
        EncodeError::Thrown => Failure::Thrown,
        EncodeError::TooLarge => create_size_error(root_name),
        EncodeError::TooDeep => Failure::from_invalid_value(format!(
            "{root_name} has a cycle, or is nested more than {MAX_NESTING_DEPTH} levels deep"
        )),
        EncodeError::Unsupported { path, given } => {
            Failure::from_invalid_value(format!("{root_name}{path}: {given} cannot be stored or sent"))
        }
    }
}

pub(crate) fn create_size_error(root_name: &str) -> Failure {
    let message = format!("{root_name} is larger than the limit of {MAX_OUTPUT_BYTES_PER_CALL} bytes");
    Failure::from_limit(SystemCode::LimitExceeded, message)
}

/// It is returned in a box, so that a result fits a register.
pub(crate) enum EncodeError {
    Thrown,
    TooLarge,
    TooDeep,
    Unsupported { path: String, given: &'static str },
}

impl EncodeError {
    #[cold]
    fn create_unsupported(given: &'static str) -> Box<Self> {
        Box::new(Self::Unsupported { path: String::new(), given })
    }

    #[cold]
    fn prepend_path(mut self: Box<Self>, segment: &str) -> Box<Self> {
        if let Self::Unsupported { path, .. } = &mut *self {
            path.insert_str(0, segment);
        }
        self
    }
}

impl From<Thrown> for Box<EncodeError> {
    fn from(_: Thrown) -> Self {
        Box::new(EncodeError::Thrown)
    }
}

/// It is inlined into the loops over properties and items, so that only a container costs a call.
#[inline(always)]
fn encode_nested(value: &Value<'_>, depth: usize, output: &mut Vec<u8>) -> Result<(), Box<EncodeError>> {
    let refuse = |given| Err(EncodeError::create_unsupported(given));
    match value.get_kind() {
        Kind::Null => msgpack::write_null(output),
        Kind::Bool(value) => msgpack::write_bool(output, value),
        Kind::Number(number) if number.is_finite() => msgpack::write_number(output, number),
        Kind::Number(_) => return refuse("NaN or an infinite number"),
        Kind::BigInt => match value.get_bigint()? {
            Some(integer) => msgpack::write_bigint(output, integer),
            None => return refuse("a bigint of more than 64 bits"),
        },
        Kind::String => {
            if value.read_string(|text| text.map(|text| msgpack::write_str(output, text)))?.is_none() {
                return refuse("a string with a lone surrogate");
            }
        }
        Kind::Object if value.is_plain_object() => encode_object(value, depth, output)?,
        Kind::Object if value.is_plain_array() => encode_array(value, depth, output)?,
        Kind::Object if value.copy_bytes(output, msgpack::write_bin)? => {}
        Kind::Object => return refuse("a function or class instance (such as a Date, Map or Promise)"),
        Kind::Undefined => return refuse("undefined"),
        Kind::Symbol => return refuse("a symbol"),
    }
    // Shared references make the encoding of a small value arbitrarily large.
    if output.len() > MAX_OUTPUT_BYTES_PER_CALL { Err(EncodeError::TooLarge.into()) } else { Ok(()) }
}

#[inline(never)]
fn encode_object(object: &Value<'_>, depth: usize, output: &mut Vec<u8>) -> Result<(), Box<EncodeError>> {
    if depth == MAX_NESTING_DEPTH {
        return Err(EncodeError::TooDeep.into());
    }
    let header = PendingHeader::reserve(output);
    let mut property_count = 0;
    visit_properties(
        object,
        depth,
        #[inline(always)]
        |name, property| {
            msgpack::write_str(output, name);
            property_count += 1;
            property.append_to(output)
        },
    )?;
    header.finish_map(output, property_count);
    Ok(())
}

#[inline(never)]
fn encode_array(array: &Value<'_>, depth: usize, output: &mut Vec<u8>) -> Result<(), Box<EncodeError>> {
    if depth == MAX_NESTING_DEPTH {
        return Err(EncodeError::TooDeep.into());
    }
    let length = u32::try_from(array.get_length()?).expect("an array's length has 32 bits");
    msgpack::write_array_len(output, length);
    (0..length).try_for_each(|index| {
        encode_nested(&array.get_item(index)?, depth + 1, output)
            .map_err(|error| error.prepend_path(&format!("[{index}]")))
    })
}

/// Returns a plain object with `properties`.
pub(crate) fn create_object<'s, const COUNT: usize>(
    scope: Scope<'s>,
    properties: [(&str, Value<'s>); COUNT],
) -> Result<Value<'s>, Thrown> {
    let object = scope.create_object()?;
    properties.into_iter().try_for_each(|(name, value)| object.define_property(name, value))?;
    Ok(object)
}

/// Passes the string `value` to `read`, and refuses any other value. `name` is the parameter's, for errors.
pub(crate) fn read_text<T>(
    value: &Value<'_>,
    name: &str,
    read: impl FnOnce(&str) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let result =
        if value.get_kind() == Kind::String { value.read_string(|text| text.map(read))? } else { None };
    result.unwrap_or_else(|| {
        Err(Failure::from_invalid_value(format!("{name} must be a string without lone surrogates")))
    })
}
