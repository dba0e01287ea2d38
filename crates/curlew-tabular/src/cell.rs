//! Reads a CSV cell as its field's type. It never guesses what a separator in a number means.

use std::borrow::Cow;

use anyhow::{Context, anyhow, bail, ensure};
use curlew_types::limits::MAX_QUOTED_BYTES;
use curlew_types::msgpack;
use curlew_types::{Payload, Type, is_rounded_integer};

use crate::bytes::convert_to_base64;
use crate::options::ReadOptions;
use crate::postgres_array::split_array;
use crate::python_literal::convert_to_json;

pub fn quote_cell(cell: &str) -> String {
    format!("{:?}", &cell[..cell.floor_char_boundary(MAX_QUOTED_BYTES)])
}

/// Appends `cell` as a MessagePack value in the JSON dialect. The table's schema checks it afterwards.
pub fn write_cell(
    value_type: &Type,
    cell: &str,
    options: &ReadOptions,
    output: &mut Vec<u8>,
) -> anyhow::Result<()> {
    let (text, has_decimal_comma) = (cell.trim(), options.decimal_comma);
    match value_type.strip_modifiers().0 {
        Type::String => msgpack::write_str(output, cell),
        Type::Enum(values) if values.iter().any(|value| **value == *cell) => msgpack::write_str(output, cell),
        Type::Enum(values) => {
            let mut matches = values.iter().filter(|value| value.to_lowercase() == text.to_lowercase());
            let only_match = matches.next().filter(|_| matches.next().is_none());
            msgpack::write_str(output, only_match.map_or(text, |value| value));
        }
        Type::Int | Type::Serial => msgpack::write_int(output, parse_integer(text, has_decimal_comma)?),
        Type::BigInt => msgpack::write_str(output, &parse_integer(text, has_decimal_comma)?.to_string()),
        Type::Float => msgpack::write_float(output, parse_float(text, has_decimal_comma)?),
        Type::Bool => match text.to_ascii_lowercase().as_str() {
            "true" | "t" | "yes" | "1" => msgpack::write_bool(output, true),
            "false" | "f" | "no" | "0" => msgpack::write_bool(output, false),
            _ => bail!("expected true or false, got {}", quote_cell(text)),
        },
        Type::Array(element_type) if text.starts_with('{') => {
            let has_arrays = matches!(element_type.strip_modifiers().0, Type::Array(_));
            let elements = split_array(text).filter(|_| has_arrays || !text.starts_with("{{"));
            let elements =
                elements.with_context(|| format!("expected {value_type}, got {}", quote_cell(text)))?;
            // A longer set has a space after each comma, which is invalid in an array.
            let quoted_text = text.strip_prefix("{'").and_then(|rest| rest.strip_suffix("'}"));
            ensure!(
                quoted_text.is_none_or(|quoted_text| quoted_text.contains('\'')),
                "{} may be a Python set, or a PostgreSQL array whose elements have quotes; write it as a JSON array",
                quote_cell(text)
            );
            msgpack::write_array_len(output, elements.len() as u32);
            for element in elements {
                match element {
                    Some(element) => write_cell(element_type, &element, options, output)?,
                    None => msgpack::write_null(output),
                }
            }
        }
        Type::Json | Type::Array(_) | Type::Object(_) => {
            let value = Payload::from_json(text).or_else(|error| {
                let json = text.starts_with(['[', '{']).then(|| convert_to_json(text)).flatten();
                json.and_then(|json| Payload::from_json(json).ok())
                    .ok_or_else(|| anyhow!("expected JSON, got {}: {error}", quote_cell(text)))
            });
            output.extend_from_slice(&value?.0);
        }
        Type::Bytes => msgpack::write_str(output, &convert_to_base64(cell.as_bytes(), options)?),
        Type::Nullable(_) | Type::Default { .. } => unreachable!("the modifiers are stripped"),
    }
    Ok(())
}

/// R writes `100000` as `1e+05`, with all of up to 15 digits. A spreadsheet's `1.23457E+11` has lost digits.
fn parse_scientific_integer(text: &str, has_decimal_comma: bool) -> Option<i64> {
    let (mantissa, _) = text.split_once('e')?;
    let value = parse_float(text, has_decimal_comma).ok()?;
    let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count();
    (digit_count <= 15 && value.abs() <= 1e15 && value.fract() == 0.0).then_some(value as i64)
}

/// Tools that hold integers as floats write `7.0`. But `7.000` may be seven thousand.
fn parse_integer(text: &str, has_decimal_comma: bool) -> anyhow::Result<i64> {
    let digits = text.strip_suffix(".0").or(text.strip_suffix(".00")).unwrap_or(text);
    digits.parse().ok().or_else(|| parse_scientific_integer(text, has_decimal_comma)).ok_or_else(|| {
        let is_time = text.matches(['-', '/', ':']).count() >= 2;
        let hint = if is_time { "; pass --time-column to store times as Unix milliseconds" } else { "" };
        anyhow!("expected a 64-bit integer without separators or units, got {}{hint}", quote_cell(text))
    })
}

fn parse_float(text: &str, has_decimal_comma: bool) -> anyhow::Result<f64> {
    let (literal, hint) = if has_decimal_comma {
        ((!text.contains('.')).then(|| Cow::from(text.replace(',', "."))), "")
    } else {
        (
            Some(Cow::from(text)),
            if text.contains(',') { "; pass --decimal-comma if the comma is a decimal point" } else { "" },
        )
    };
    let value = literal.as_ref().and_then(|literal| literal.parse().ok());
    let Some((value, literal)) = value.filter(|value: &f64| value.is_finite()).zip(literal) else {
        bail!("expected a number without thousands separators or units, got {}{hint}", quote_cell(text))
    };
    ensure!(
        !loses_value(&literal, value),
        "a float cannot hold {}, and would round it to {value}; use a bigint or a string field",
        quote_cell(text)
    );
    Ok(value)
}

/// Returns whether parsing `literal` as `value` has rounded an integer, or has rounded any number to zero.
fn loses_value(literal: &str, value: f64) -> bool {
    if value == 0.0 {
        let digits = literal.trim_start_matches(['+', '-', '.', '0']);
        return digits.starts_with(|digit: char| digit.is_ascii_digit());
    }
    is_rounded_integer(literal, value)
}
