//! The text of all strings, as UTF-8 in one buffer. No string has a lone surrogate: making one bails out.

use std::cell::Cell;
use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::ops::Range;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use crate::exit::{Result, require};
use crate::value::Text;

#[derive(Clone, Default)]
pub(crate) struct Strings {
    bytes: Vec<u8>,
    /// The *atoms*: strings of which the heap has one copy, so that their bits identify them.
    atoms: HashTable<Text>,
    /// The bytes that the running call has read. They count against its budget.
    read_bytes: Cell<usize>,
    /// The last result of `find_offset`, from which the next search in the same string starts.
    last_position: Cell<Position>,
}

/// A character boundary of the string that starts at `text_start` of the buffer.
#[derive(Clone, Copy, Default)]
struct Position {
    text_start: usize,
    unit_index: usize,
    byte_offset: usize,
}

impl Strings {
    pub(crate) fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn count_read_bytes(&self) -> usize {
        self.read_bytes.get()
    }

    pub(crate) fn reset(&mut self, byte_count: usize) {
        super::truncate_arena(&mut self.bytes, byte_count);
        self.read_bytes.set(0);
        self.last_position.take();
    }

    #[inline(always)]
    pub(crate) fn get_bytes(&self, text: Text) -> &[u8] {
        self.read_bytes.set(self.read_bytes.get() + text.count_bytes());
        &self.bytes[text.get_range()]
    }

    pub(crate) fn find_byte(&self, text: Text, offset: usize) -> Option<u8> {
        self.bytes[text.get_range()].get(offset).copied()
    }

    pub(crate) fn get_str(&self, text: Text) -> &str {
        str::from_utf8(self.get_bytes(text)).expect("a string is UTF-8")
    }

    #[inline]
    pub(crate) fn create_text(&mut self, bytes: impl AsRef<[u8]>) -> Result<Text> {
        let (start, bytes) = (self.bytes.len(), bytes.as_ref());
        require(start + bytes.len() <= Text::MAX_END)?;
        self.bytes.extend_from_slice(bytes);
        Ok(Text::new(start, bytes.len(), bytes.is_ascii()))
    }

    /// Returns the atom for `name`. It must be called before the heap is sealed.
    pub(crate) fn intern_text(&mut self, name: &str) -> Result<Text> {
        if let Some(atom) = self.find_atom(name.as_bytes()) {
            return Ok(atom);
        }
        let atom = self.create_text(name)?;
        let hash_atom = |atom: &Text| FxBuildHasher.hash_one(&self.bytes[atom.get_range()]);
        self.atoms.insert_unique(hash_atom(&atom), atom, hash_atom);
        Ok(atom)
    }

    pub(crate) fn find_atom(&self, bytes: &[u8]) -> Option<Text> {
        self.atoms.find(FxBuildHasher.hash_one(bytes), |atom| self.bytes[atom.get_range()] == *bytes).copied()
    }

    /// Appending to the newest string copies only `right`.
    pub(crate) fn concatenate(&mut self, left: Text, right: Text) -> Result<Text> {
        let (left_range, right_range) = (left.get_range(), right.get_range());
        if left_range.is_empty() || right_range.is_empty() {
            return Ok(if left_range.is_empty() { right } else { left });
        }
        let (mut start, byte_count) = (left_range.start, left_range.len() + right_range.len());
        if left_range.end != right_range.start {
            require(self.bytes.len() + byte_count <= Text::MAX_END)?;
            if left_range.end != self.bytes.len() {
                start = self.bytes.len();
                self.bytes.extend_from_within(left_range);
            }
            self.bytes.extend_from_within(right_range);
        }
        Ok(Text::new(start, byte_count, left.is_ascii() && right.is_ascii()))
    }

    /// Returns the part of `text` between two byte offsets, which are boundaries of characters.
    pub(crate) fn slice_bytes(&self, text: Text, range: Range<usize>) -> Text {
        let start = text.get_range().start + range.start;
        let is_ascii = text.is_ascii() || self.get_bytes(Text::new(start, range.len(), false)).is_ascii();
        Text::new(start, range.len(), is_ascii)
    }

    /// Returns the part of `text` between two indexes of UTF-16 code units.
    pub(crate) fn slice_units(&self, text: Text, range: Range<usize>) -> Result<Text> {
        if range.is_empty() {
            return Ok(Text::EMPTY);
        }
        Ok(self.slice_bytes(text, self.find_offset(text, range.start)?..self.find_offset(text, range.end)?))
    }

    /// Returns the `length` of `text`, in UTF-16 code units.
    pub(crate) fn count_units(&self, text: Text) -> usize {
        if text.is_ascii() {
            return text.count_bytes();
        }
        self.get_bytes(text).iter().map(|byte| count_started_units(*byte)).sum()
    }

    /// Returns the byte offset of the code unit at `index`, which is at most the length.
    pub(crate) fn find_offset(&self, text: Text, index: usize) -> Result<usize> {
        if text.is_ascii() || index == 0 {
            return Ok(index);
        }
        let (bytes, text_start) = (&self.bytes[text.get_range()], text.get_range().start);
        let start = Some(self.last_position.get())
            .filter(|last| last.text_start == text_start && last.byte_offset <= bytes.len())
            .unwrap_or_default();
        let Position { mut unit_index, mut byte_offset, .. } = start;
        while unit_index > index {
            byte_offset -= 1;
            unit_index -= count_started_units(bytes[byte_offset]);
        }
        while let Some(unit_count) = bytes.get(byte_offset).map(|byte| count_started_units(*byte))
            && (unit_index < index || unit_count == 0)
        {
            (unit_index, byte_offset) = (unit_index + unit_count, byte_offset + 1);
        }
        self.read_bytes.set(self.read_bytes.get() + byte_offset.abs_diff(start.byte_offset));
        self.last_position.set(Position { text_start, unit_index, byte_offset });
        require(unit_index == index).map(|()| byte_offset)
    }

    /// Compares by UTF-16 code units.
    pub(crate) fn compare_texts(&self, left: Text, right: Text) -> Ordering {
        if left.is_ascii() || right.is_ascii() {
            return self.get_bytes(left).cmp(self.get_bytes(right));
        }
        self.get_str(left).encode_utf16().cmp(self.get_str(right).encode_utf16())
    }

    /// Returns the array index of which `text` is the canonical form.
    pub(crate) fn parse_array_index(&self, text: Text) -> Option<usize> {
        let [b'1'..=b'9', ..] = self.bytes[text.get_range()] else {
            return (self.bytes[text.get_range()] == *b"0").then_some(0);
        };
        self.get_str(text).parse().ok().filter(|index| *index < u32::MAX as usize)
    }
}

/// Returns the UTF-16 code units of the character that starts with `byte`, or 0 for a continuation byte.
fn count_started_units(byte: u8) -> usize {
    usize::from(byte & 0xc0 != 0x80) + usize::from(byte >= 0xf0)
}

/// Returns whether JavaScript counts `character` as white space or a line terminator.
pub(crate) fn is_space(character: char) -> bool {
    character == '\u{feff}' || (character.is_whitespace() && character != '\u{85}')
}
