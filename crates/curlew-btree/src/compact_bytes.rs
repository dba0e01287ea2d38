//! The stored form of a key or a value.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::sync::Arc;

/// The most that fits beside the tag and the length in the 24 bytes that `Shared` needs anyway.
const INLINE_CAPACITY_BYTES: usize = 22;

/// Immutable bytes that are cheap to clone. Short ones need no allocation, and no cache miss to compare.
#[derive(Clone)]
pub(crate) enum CompactBytes {
    Inline { length: u8, bytes: [u8; INLINE_CAPACITY_BYTES] },
    Shared(Arc<[u8]>),
}

impl CompactBytes {
    #[inline]
    pub(crate) fn new(source: &[u8]) -> Self {
        if source.len() > INLINE_CAPACITY_BYTES {
            return Self::Shared(source.into());
        }
        let mut bytes = [0; INLINE_CAPACITY_BYTES];
        bytes[..source.len()].copy_from_slice(source);
        Self::Inline { length: source.len() as u8, bytes }
    }

    #[inline]
    pub(crate) fn as_slice(&self) -> &[u8] {
        match self {
            Self::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for CompactBytes {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self.as_slice()
    }
}

impl PartialEq for CompactBytes {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.as_slice() == other.as_slice()
    }
}

impl Eq for CompactBytes {}

impl PartialOrd for CompactBytes {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for CompactBytes {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_slice().cmp(other.as_slice())
    }
}
