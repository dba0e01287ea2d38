//! Standard output carries a command's result, and standard error everything else.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Context;
use curlew_types::{CallError, ErrorOutcome};

/// The reader of a stream has exited, as `head` does. The command ends successfully.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Writes one line of the command's result. A closed output stops neither the command's work nor its verdict.
pub fn print_result(line: impl Display) -> anyhow::Result<()> {
    write_result(format!("{line}\n").as_bytes()).or_else(|error| error.downcast::<OutputClosed>().map(drop))
}

/// Writes whole lines of a stream, which has no other effect and so ends with its reader.
pub fn write_result(lines: &[u8]) -> anyhow::Result<()> {
    match io::stdout().write_all(lines) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(OutputClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

/// Text may quote stored data, which must not be able to send commands to a terminal.
pub fn escape_control_characters(text: &str) -> String {
    let mut line = String::new();
    for character in text.chars() {
        match character {
            '\n' | '\t' => line.push(character),
            _ if character.is_control() => line.extend(character.escape_default()),
            _ => line.push(character),
        }
    }
    line
}

/// Writes progress or an error, with control characters escaped.
pub fn print_notice(message: impl Display) {
    let line = escape_control_characters(&message.to_string()) + "\n";
    // There is nowhere left to report a failure of standard error.
    let _ = io::stderr().write_all(line.as_bytes());
}

/// Converts the error of a call, with its data and what it means for the call's effects.
pub fn describe_call_error(error: CallError) -> anyhow::Error {
    let mut description = error.to_string();
    if let Some(data) = error.data.and_then(|data| data.to_json().ok()) {
        description += &format!("\ndata: {data}");
    }
    if error.outcome == ErrorOutcome::Unknown {
        description += "\nthe outcome is unknown: the call may have committed";
    }
    anyhow::Error::msg(description)
}

/// Formats `rows` as left-aligned columns.
pub fn format_table<const WIDTH: usize>(rows: &[[String; WIDTH]]) -> String {
    let widths: [usize; WIDTH] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; WIDTH]| {
        let cells: Vec<String> =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}
