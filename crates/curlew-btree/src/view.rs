//! Point reads and range reads.

use std::ops::Bound;

use imbl::ordmap::RangedIter;
use imbl::shared_ptr::DefaultSharedPtr;

use crate::Map;
use crate::compact_bytes::CompactBytes;

/// The order in which a [`Cursor`] visits keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the least key to the greatest.
    Ascending,
    /// From the greatest key to the least.
    Descending,
}

/// A half-open range of keys. It is empty if `end` is not greater than `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyRange<'a> {
    /// The inclusive lower bound.
    pub start: &'a [u8],
    /// The exclusive upper bound, or `None` for no bound.
    pub end: Option<&'a [u8]>,
}

impl<'a> KeyRange<'a> {
    /// Every key.
    pub const ALL: Self = Self { start: &[], end: None };

    /// Returns the keys from `start`, inclusive, to `end`, exclusive.
    pub fn between(start: &'a [u8], end: &'a [u8]) -> Self {
        Self { start, end: Some(end) }
    }

    /// Returns the keys from `start` on.
    pub fn starting_at(start: &'a [u8]) -> Self {
        Self { start, end: None }
    }

    /// Returns the bounds in the standard library's form, with the end never before the start.
    pub fn to_bounds(self) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
        let end = self.end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(self.start)));
        (Bound::Included(self.start), end)
    }
}

/// A borrowed reader of a [`Tree`](crate::Tree) or a [`Snapshot`](crate::Snapshot).
#[derive(Clone, Copy)]
pub struct TreeView<'a> {
    pub(crate) map: &'a Map,
}

impl<'a> TreeView<'a> {
    /// Returns the value of `key`.
    #[inline]
    pub fn get(self, key: &[u8]) -> Option<&'a [u8]> {
        self.map.get(key).map(CompactBytes::as_slice)
    }

    /// Returns a cursor at the first entry of `range` in `direction`.
    pub fn range(self, range: KeyRange<'_>, direction: Direction) -> Cursor<'a> {
        let entries = self.map.range::<_, [u8]>(range.to_bounds());
        let mut cursor = Cursor { entries, direction, current: None };
        cursor.advance();
        cursor
    }
}

/// A position in a range of entries.
pub struct Cursor<'a> {
    entries: RangedIter<'a, CompactBytes, CompactBytes, DefaultSharedPtr>,
    direction: Direction,
    current: Option<(&'a CompactBytes, &'a CompactBytes)>,
}

impl<'a> Cursor<'a> {
    /// Returns the key and the value at the cursor, or `None` past the end of the range. The key is
    /// borrowed from the cursor, and the value from the tree.
    #[inline]
    pub fn get_entry(&self) -> Option<(&[u8], &'a [u8])> {
        self.current.map(|(key, value)| (key.as_slice(), value.as_slice()))
    }

    /// Moves to the next entry in the cursor's direction.
    #[inline]
    pub fn advance(&mut self) {
        self.current = match self.direction {
            Direction::Ascending => self.entries.next(),
            Direction::Descending => self.entries.next_back(),
        };
    }

    /// Calls `visit` with each remaining key and value, and stops at its first error.
    pub fn try_for_each<E>(
        mut self,
        mut visit: impl FnMut(&[u8], &'a [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while let Some((key, value)) = self.get_entry() {
            visit(key, value)?;
            self.advance();
        }
        Ok(())
    }

    /// Calls `visit` with each remaining key and value.
    pub fn for_each(self, mut visit: impl FnMut(&[u8], &'a [u8])) {
        let Ok(()) = self.try_for_each(|key, value| {
            visit(key, value);
            Ok::<(), std::convert::Infallible>(())
        });
    }
}
