//! Sorted entries, prepared on any thread, from which a tree is loaded.

use crate::compact_bytes::CompactBytes;

/// Why entries cannot be loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// A key is not greater than the previous key of its run.
    #[error("a key is not greater than the previous key of its sorted run")]
    UnsortedKey,
    /// The key ranges of two runs overlap.
    #[error("the key ranges of two sorted runs overlap")]
    OverlappingRuns,
}

/// Entries in strictly ascending key order.
#[derive(Default)]
pub struct SortedRun {
    pub(crate) entries: Vec<(CompactBytes, CompactBytes)>,
}

impl SortedRun {
    /// Creates an empty run.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends an entry, whose `key` must be greater than every key in the run.
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<(), OrderError> {
        if self.entries.last().is_some_and(|(last_key, _)| last_key.as_slice() >= key) {
            return Err(OrderError::UnsortedKey);
        }
        self.entries.push((CompactBytes::new(key), CompactBytes::new(value)));
        Ok(())
    }
}
