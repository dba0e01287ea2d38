//! Shows the application's `console` output and failures, from the JSON logs of a local cluster's nodes.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;

use serde::Deserialize;

use crate::output::print_notice;

/// The lines of one node that one poll reads, so that a busy node cannot delay a deploy.
const MAX_LINES_PER_POLL: usize = 10_000;

#[derive(Deserialize, Default)]
#[serde(default)]
struct LogEntry {
    target: String,
    source: Option<String>,
    /// A line of `console` output.
    text: Option<String>,
    message: String,
    code: String,
    error: Option<String>,
}

/// Returns the notice for `line` of a node's log, if it concerns the application.
fn format_entry(line: &[u8]) -> Option<String> {
    let LogEntry { target, source, text, message, code, error } = serde_json::from_slice(line).ok()?;
    if target != "application" {
        return None;
    }
    let text = text.or(error.map(|error| format!("{message} with {code}: {error}"))).unwrap_or(message);
    // The indentation keeps the application's text from imitating a notice of the command.
    let text = text.replace('\n', "\n  ");
    Some(source.map(|source| format!("[{}] {text}", source.escape_debug())).unwrap_or(text))
}

/// Follows one node's log file.
pub struct ApplicationLog {
    reader: BufReader<File>,
    /// The start of a line that the node is still writing.
    line: Vec<u8>,
}

impl ApplicationLog {
    /// Starts at the end of `log_file`, which also holds the entries of earlier runs.
    pub fn open(log_file: &Path) -> io::Result<Self> {
        let mut file = File::open(log_file)?;
        file.seek(SeekFrom::End(0))?;
        Ok(Self { reader: BufReader::new(file), line: Vec::new() })
    }

    pub fn print_new_entries(&mut self) -> io::Result<()> {
        for _ in 0..MAX_LINES_PER_POLL {
            self.reader.read_until(b'\n', &mut self.line)?;
            if !self.line.ends_with(b"\n") {
                break;
            }
            if let Some(notice) = format_entry(&std::mem::take(&mut self.line)) {
                print_notice(notice);
            }
        }
        Ok(())
    }
}
