//! `JSON.stringify` without a list of keys, and `JSON.parse` without a reviver.

use curlew_types::Payload;
use curlew_types::msgpack::{MAX_SAFE_INTEGER, Reader, Token};

use super::Table;
use super::array::is_array;
use crate::exit::{OrBailOut, Result, bail_out, require};
use crate::host::decode::Decoder;
use crate::value::{Kind, Text, Value};
use crate::vm::conversion::{format_primitive, is_callable};
use crate::vm::reading::{get_property, visit_properties};
use crate::vm::{Call, Vm};

const MAX_INDENT_WIDTH: usize = 10;

#[derive(Clone, Copy)]
struct Style {
    replacer: Value,
    indent_width: usize,
    /// The containers around the present value.
    depth: usize,
}

impl Style {
    fn start_line(self, output: &mut Vec<u8>) {
        output.extend((self.indent_width > 0).then_some(b'\n'));
        output.resize(output.len() + self.indent_width * self.depth, b' ');
    }
}

pub(super) const TABLE: Table = &[("JSON.stringify", stringify_value), ("JSON.parse", parse_text)];

fn stringify_value(vm: &mut Vm, call: &Call) -> Result {
    let [value, replacer, indentation] = vm.get_arguments(call);
    require(replacer.is_nullish() || is_callable(vm.heap, replacer)?)?;
    let indent_width = if indentation.is_nullish() {
        0
    } else {
        indentation.as_array_index().or_bail_out()?.min(MAX_INDENT_WIDTH)
    };
    let style = Style { replacer, indent_width, depth: 0 };
    let (mut holder, key) = (Value::UNDEFINED, Text::EMPTY.into());
    if replacer.is_object() {
        let table;
        (holder, table) = vm.create_dictionary(vm.shapes.dictionary)?;
        table.set_value(vm.heap, key, value)?;
    }
    match replace_value(vm, style, holder, key, value)? {
        None => Ok(Value::UNDEFINED),
        Some(value) => vm.build_string(|vm, output| write_value(vm, style, value, output)),
    }
}

/// Applies `toJSON` and `replacer` to the property `key` of `holder`. Returns `None` if JSON omits the result.
fn replace_value(
    vm: &mut Vm,
    style: Style,
    holder: Value,
    key: Value,
    mut value: Value,
) -> Result<Option<Value>> {
    if let Kind::Object(_) | Kind::BigInt(_) = value.get_kind() {
        let to_json = get_property(vm, value, vm.keys.to_json)?;
        if is_callable(vm.heap, to_json)? {
            value = format_primitive(vm, key).and_then(|key| vm.call(to_json, value, &[key.into()]))?;
        }
    }
    if style.replacer.is_object() {
        value = format_primitive(vm, key)
            .and_then(|key| vm.call(style.replacer, holder, &[key.into(), value]))?;
    }
    let is_omitted =
        matches!(value.get_kind(), Kind::Undefined | Kind::Symbol) || is_callable(vm.heap, value)?;
    Ok((!is_omitted).then_some(value))
}

fn write_value(vm: &mut Vm, style: Style, value: Value, output: &mut Vec<u8>) -> Result<()> {
    vm.charge_work(8)?;
    require(output.len() <= Text::MAX_END)?;
    match value.get_kind() {
        Kind::BigInt(_) => bail_out(),
        Kind::String(text) => serde_json::to_writer(output, vm.heap.strings.get_str(text)).or_bail_out(),
        Kind::Number(number) if !number.is_finite() => write_value(vm, style, Value::NULL, output),
        Kind::Object(id) => {
            // The engine throws at the first repeated object, before it calls `toJSON` again.
            require(!vm.scratch.json_ancestors.contains(&id))?;
            vm.scratch.json_ancestors.push(id);
            let result = vm.run_nested(|vm| {
                write_container(vm, Style { depth: style.depth + 1, ..style }, value, output)
            });
            vm.scratch.json_ancestors.pop();
            result
        }
        _ => format_primitive(vm, value).and_then(|text| vm.append_text(text, output)),
    }
}

fn write_container(vm: &mut Vm, style: Style, container: Value, output: &mut Vec<u8>) -> Result<()> {
    let is_array = is_array(vm.heap, container)?;
    output.push(if is_array { b'[' } else { b'{' });
    if is_array {
        for index in 0..vm.heap.count_items(container)? {
            let item =
                replace_value(vm, style, container, index.into(), vm.heap.get_item(container, index)?)?;
            style.start_line(output);
            write_value(vm, style, item.unwrap_or(Value::NULL), output)?;
            output.push(b',');
        }
    } else {
        visit_properties(vm, container, |vm, key, value| {
            if let Some(value) = replace_value(vm, style, container, key, value)? {
                style.start_line(output);
                write_value(vm, style, key, output)?;
                output.push(b':');
                output.extend((style.indent_width > 0).then_some(b' '));
                write_value(vm, style, value, output)?;
                output.push(b',');
            }
            Ok(())
        })?;
    }
    if output.pop_if(|last| *last == b',').is_some() {
        Style { depth: style.depth - 1, ..style }.start_line(output);
    }
    output.push(if is_array { b']' } else { b'}' });
    Ok(())
}

fn parse_text(vm: &mut Vm, call: &Call) -> Result {
    let [text, reviver] = vm.get_arguments(call);
    require(reviver.is_undefined())?;
    vm.charge_work(2 * text.require_text()?.count_bytes())?;
    let text = vm.heap.strings.get_str(text.require_text()?);
    // `from_json` ignores a byte-order mark, which is a syntax error in JavaScript.
    require(!text.starts_with('\u{feff}'))?;
    let value = Payload::from_json(text).or_bail_out()?;
    let mut reader = Reader::new(&value.0);
    while !reader.is_empty() {
        // The decoder would turn such an integer into a bigint.
        require(
            !matches!(reader.read_token().or_bail_out()?, Token::Int(integer) if integer.unsigned_abs() > MAX_SAFE_INTEGER as u64),
        )?;
    }
    Decoder::Untyped.decode_value(vm.heap, vm.shapes, &value.0)
}
