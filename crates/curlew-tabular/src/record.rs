//! The cells of one CSV row, without their quotes and escapes.

use std::ops::RangeInclusive;

#[derive(Clone, Copy)]
pub struct Cell<'a> {
    /// Only the cell of a `bytes` field may be other than UTF-8.
    pub bytes: &'a [u8],
    /// Whether it had quotes or an escape, so that it is no marker of null.
    pub is_literal: bool,
}

impl Cell<'_> {
    pub fn is_blank(self) -> bool {
        !self.bytes.iter().any(u8::is_ascii_graphic)
            && str::from_utf8(self.bytes).is_ok_and(|text| text.trim().is_empty())
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Record {
    pub bytes: Vec<u8>,
    /// Each cell's end in `bytes`, and its [`Cell::is_literal`].
    pub cell_ends: Vec<(u32, bool)>,
    /// The delimiters that a space follows.
    pub padded_count: usize,
    /// The delimiters that the text of an unquoted cell follows directly.
    pub unpadded_count: usize,
    /// The line of the first closing quote that does not end its cell.
    pub stray_quote_line: Option<u64>,
}

impl Record {
    pub fn iter_cells(&self) -> impl ExactSizeIterator<Item = Cell<'_>> + Clone {
        let get_start =
            |index: usize| index.checked_sub(1).map_or(0, |previous| self.cell_ends[previous].0 as usize);
        (self.cell_ends.iter().enumerate()).map(move |(index, &(end, is_literal))| Cell {
            bytes: &self.bytes[get_start(index)..end as usize],
            is_literal,
        })
    }

    pub fn count_filled_cells(&self) -> usize {
        self.iter_cells().filter(|cell| !cell.is_blank()).count()
    }

    pub fn is_blank(&self) -> bool {
        self.iter_cells().all(Cell::is_blank)
    }

    /// Returns whether it has several lines, and each is a row or blank if quotes are read as text. A row has at least
    /// the lowest of `cell_counts` cells, and those after the highest are blank.
    pub fn has_row_on_each_line(&self, delimiter: u8, cell_counts: RangeInclusive<usize>) -> bool {
        if !self.bytes.contains(&b'\n') && !self.bytes.contains(&b'\r') {
            return false;
        }
        let bytes = self.iter_cells().map(|cell| cell.bytes).collect::<Vec<_>>().join(&delimiter);
        let (text, delimiter) = (String::from_utf8_lossy(&bytes), char::from(delimiter));
        let is_blank_after = |line: &str, cell_count| {
            line.split(delimiter).skip(cell_count).all(|cell| cell.trim().is_empty())
        };
        let is_row = |line: &str| {
            line.split(delimiter).count() >= *cell_counts.start() && is_blank_after(line, *cell_counts.end())
        };
        let mut lines = text.split(['\r', '\n']).filter(|line| !line.is_empty());
        lines.clone().filter(|line| is_row(line)).count() > 1
            && lines.all(|line| is_row(line) || is_blank_after(line, 0))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.cell_ends[..])
    }
}
