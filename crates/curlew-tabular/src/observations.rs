//! What the cells of a file show about its writer. One cell can make the reading of another ambiguous.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};

use crate::nulls::{MARKERS, describe_ambiguous_marker};
use crate::text_export::{EXPORT_MARKERS, ExportEvidence};

pub const ESCAPES_ADVICE: &str = "pass --escapes backslashes for PostgreSQL's text format or MySQL, --escapes both for \
                                  MySQL with ENCLOSED BY, or --escapes quotes for CSV";

/// The first line with each kind of cell.
#[derive(Default)]
pub struct Observations {
    /// A marker that was read as null without `--null`, and its index in [`MARKERS`].
    pub(crate) inferred_null: Option<(u64, usize)>,
    /// An unquoted, empty string that was read as null or the default without `--null`.
    pub(crate) missing_string: Option<u64>,
    /// An `NA` that was read as null because the file seems to quote all text.
    pub(crate) unquoted_na: Option<u64>,
    pub(crate) unquoted_string: Option<u64>,
    /// A `\N` that was read as null.
    pub(crate) backslash_null: Option<u64>,
    /// A cell that `--escapes`, which is not given, could change.
    pub(crate) possible_escape: Option<u64>,
    /// The first row, and its number of cells.
    first_row: Option<(u64, usize)>,
    pub(crate) export_evidence: ExportEvidence,
    pub(crate) rounded_time: Option<u64>,
    pub(crate) skipped_row_number: Option<u64>,
    /// The headings and JSON fields that `--ignore-column` has left out.
    pub(crate) ignored_headings: BTreeSet<String>,
}

impl Observations {
    pub(crate) fn add_ignored_heading(&mut self, heading: &str) {
        if !self.ignored_headings.contains(heading) {
            self.ignored_headings.insert(heading.into());
        }
    }

    /// Fails unless the row at `line` has as many cells as the first. A delimiter in a cell moves the later cells, and
    /// an empty heading at the header's end would hide that.
    pub(crate) fn check_cell_count(&mut self, line: u64, cell_count: usize) -> anyhow::Result<()> {
        let (first_line, first_count) = *self.first_row.get_or_insert((line, cell_count));
        ensure!(
            cell_count == first_count,
            "it has {cell_count} cells, and line {first_line} has {first_count}; quote or escape each delimiter in a \
             cell, and end all rows alike"
        );
        Ok(())
    }

    /// Adds the observations of `later` rows of the same file. Fails if they contradict each other.
    pub fn merge_rows(&mut self, later: Self) -> anyhow::Result<()> {
        if let Some((line, cell_count)) = later.first_row {
            self.check_cell_count(line, cell_count).with_context(|| format!("line {line}"))?;
        }
        *self = Self {
            first_row: self.first_row,
            inferred_null: self.inferred_null.or(later.inferred_null),
            missing_string: self.missing_string.or(later.missing_string),
            unquoted_na: self.unquoted_na.or(later.unquoted_na),
            unquoted_string: self.unquoted_string.or(later.unquoted_string),
            backslash_null: self.backslash_null.or(later.backslash_null),
            possible_escape: self.possible_escape.or(later.possible_escape),
            export_evidence: self.export_evidence.merge_rows(later.export_evidence),
            rounded_time: self.rounded_time.or(later.rounded_time),
            skipped_row_number: self.skipped_row_number.or(later.skipped_row_number),
            ignored_headings: &self.ignored_headings | &later.ignored_headings,
        };
        if let Some(line) = self.unquoted_string.and(self.unquoted_na) {
            bail!("line {line}: {}", describe_ambiguous_marker("NA"));
        }
        if let Some((line, (null_line, index))) = self.missing_string.zip(self.inferred_null) {
            let marker = MARKERS[index];
            bail!(
                "line {line}: an empty cell may be the empty string, because line {null_line} writes null as {marker}; \
                 pass --null '{marker}', and also --null '' if empty cells are null"
            );
        }
        if let Some((line, null_line)) = self.possible_escape.zip(self.backslash_null) {
            bail!(
                "line {line}: a backslash or quote may be an escape or text, because line {null_line} writes null as \\N; \
                 {ESCAPES_ADVICE}"
            );
        }
        Ok(())
    }

    /// Fails if the observations of a whole file leave it two readings that give different rows.
    pub fn check_file(&self) -> anyhow::Result<()> {
        let has_other_marker =
            self.inferred_null.is_some_and(|(_, index)| !EXPORT_MARKERS.contains(&MARKERS[index]));
        if has_other_marker { Ok(()) } else { self.export_evidence.check_file() }
    }

    /// Describes what the file holds and its rows do not.
    pub fn list_notices(&self) -> impl Iterator<Item = String> {
        [
            (self.rounded_time, "rounding times down to whole milliseconds"),
            (self.skipped_row_number, "skipping the row numbers in column 1, which has no heading"),
        ]
        .into_iter()
        .filter_map(|(line, notice)| Some(format!("{notice}, first in line {}", line?)))
    }
}
