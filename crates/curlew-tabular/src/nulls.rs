//! Decides whether a CSV cell is a value, null or its field's default.

use anyhow::{bail, ensure};
use curlew_types::{Payload, Type};

use crate::observations::Observations;
use crate::options::ReadOptions;
use crate::record::Cell;

pub const BACKSLASH_NULL: &str = "\\N";
/// What PostgreSQL, MySQL, R and pandas write for null, besides an empty cell.
pub const MARKERS: [&str; 5] = [BACKSLASH_NULL, "NULL", "null", "NA", "<NA>"];

pub enum Meaning {
    Value,
    Null,
    /// The field's default, or else null.
    Missing,
}

pub fn describe_ambiguous_marker(marker: &str) -> String {
    format!("{marker} may be null or text; pass --null '{marker}' if it is null, or --null '' if it is text")
}

/// What decides the meaning of one row's cells.
pub struct NullRules<'a> {
    pub options: &'a ReadOptions,
    /// Whether every heading is quoted, as by R, which quotes all text.
    pub has_quoted_header: bool,
    pub line: u64,
}

impl NullRules<'_> {
    pub fn classify_cell(
        &self,
        cell: Cell<'_>,
        value_type: &Type,
        observations: &mut Observations,
    ) -> anyhow::Result<Meaning> {
        let (base_type, is_nullable) = value_type.strip_modifiers();
        let is_empty = if is_textual(base_type) { cell.bytes.is_empty() } else { cell.is_blank() };
        if is_empty {
            return self.classify_empty_cell(cell, value_type, observations);
        }
        if cell.is_literal {
            return Ok(Meaning::Value);
        }
        let bytes = if is_textual(base_type) { cell.bytes } else { cell.bytes.trim_ascii() };
        let (options, equals_cell) = (self.options, |text: &str| text.as_bytes() == bytes);
        if options.default.as_deref().is_some_and(equals_cell) {
            return Ok(Meaning::Missing);
        }
        let is_null = options.null.iter().any(|marker| equals_cell(marker))
            || (options.has_backslash_escapes() && equals_cell(BACKSLASH_NULL))
            || match MARKERS.into_iter().position(equals_cell) {
                Some(index) if options.null.is_empty() => self.infer_null(index, value_type, observations)?,
                _ => false,
            };
        if !is_null {
            if matches!(base_type, Type::String | Type::Enum(_)) {
                observations.unquoted_string.get_or_insert(self.line);
            }
            return Ok(Meaning::Value);
        }
        ensure!(
            is_nullable || *base_type == Type::Json,
            "{} stands for null, but the field is not nullable; --null sets which cells are null",
            String::from_utf8_lossy(bytes)
        );
        if equals_cell(BACKSLASH_NULL) {
            observations.backslash_null.get_or_insert(self.line);
        }
        Ok(Meaning::Null)
    }

    /// Returns whether the marker at `index` is null in a file without `--null`.
    fn infer_null(
        &self,
        index: usize,
        value_type: &Type,
        observations: &mut Observations,
    ) -> anyhow::Result<bool> {
        let marker = MARKERS[index];
        let is_valid_value = match value_type.strip_modifiers().0 {
            Type::Json if marker == "null" => return Ok(false),
            Type::Array(_) | Type::Object(_) if marker == "null" => return Ok(false),
            Type::String => true,
            Type::Bytes => marker.eq_ignore_ascii_case("null") || self.options.bytes.is_some(),
            Type::Enum(values) => values.iter().any(|value| value.eq_ignore_ascii_case(marker)),
            _ => false,
        };
        if is_valid_value {
            if marker == "NA" && self.has_quoted_header {
                observations.unquoted_na.get_or_insert(self.line);
            } else if marker == BACKSLASH_NULL || value_type.get_missing_value().is_some() {
                bail!(describe_ambiguous_marker(marker));
            } else {
                return Ok(false);
            }
        }
        observations.inferred_null.get_or_insert((self.line, index));
        Ok(true)
    }

    fn classify_empty_cell(
        &self,
        cell: Cell<'_>,
        value_type: &Type,
        observations: &mut Observations,
    ) -> anyhow::Result<Meaning> {
        let ((base_type, is_nullable), options) = (value_type.strip_modifiers(), self.options);
        let (can_be_empty, missing_value) = (is_textual(base_type), value_type.get_missing_value());
        let (is_null, is_default) =
            (options.null.iter().any(String::is_empty), options.default.as_deref() == Some(""));
        Ok(match () {
            () if can_be_empty && cell.is_literal => Meaning::Value,
            () if is_null && (is_nullable || *base_type == Type::Json) => Meaning::Null,
            () if is_null && !is_default && (can_be_empty || missing_value.is_some()) => bail!(
                "an empty cell stands for null, but the field is not nullable; also pass --default '' to read it as {}",
                if missing_value.is_some() { "the field's default" } else { "the empty value" }
            ),
            () if can_be_empty && missing_value.is_none() => Meaning::Value,
            () if is_default => Meaning::Missing,
            () if !options.null.is_empty() || options.has_backslash_escapes() => {
                if can_be_empty {
                    Meaning::Value
                } else {
                    Meaning::Missing
                }
            }
            () if is_nullable && missing_value != Some(&Payload::NULL.0[..]) => {
                bail!("an empty cell may be null or the field's default; pass --null '' or --default ''")
            }
            () => {
                if can_be_empty {
                    observations.missing_string.get_or_insert(self.line);
                }
                Meaning::Missing
            }
        })
    }
}

/// Returns whether an empty cell and spaces are values of `base_type`.
pub fn is_textual(base_type: &Type) -> bool {
    match base_type {
        Type::Enum(values) => values.iter().any(|value| value.trim().is_empty()),
        _ => matches!(base_type, Type::String | Type::Bytes),
    }
}
