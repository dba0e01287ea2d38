//! Replaces a child of an inner node that snapshots share, without copying the node.
//!
//! Each inner node is followed by a few *overrides*, each of which replaces one child from one version on. A reader
//! ignores those of versions after its own. Only a node without an unused override is copied, so a write copies its
//! leaf and, on average, a quarter of an inner node. This is the node copying of Driscoll, Sarnak, Sleator and Tarjan.
//!
//! Relaxed ordering is enough. A reader got its snapshot after every override that is visible to it was written, and
//! such an override never changes again. Of any other it uses only the tag, whose old and new values both hide it.

use std::hint::select_unpredictable;
use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicPtr, AtomicU64};

use crate::node::NodePointer;

/// They take one cache line.
const OVERRIDE_COUNT: usize = 4;
const VERSION_BITS: u32 = 56;
/// The version at which the writer reads, which shows every override.
pub(crate) const LATEST_VERSION: u64 = (1 << VERSION_BITS) - 1;
/// No node has a child at this tag's index.
const UNUSED_TAG: u64 = u64::MAX;

struct Override {
    /// The child's index, followed by the version.
    tag: AtomicU64,
    child: AtomicPtr<u8>,
}

/// The overrides of one inner node, oldest first.
pub(crate) struct Overrides([Override; OVERRIDE_COUNT]);

#[inline]
fn build_tag(child_index: usize, version: u64) -> u64 {
    (child_index as u64) << VERSION_BITS | version
}

impl Overrides {
    pub(crate) fn new() -> Self {
        Self(std::array::from_fn(|_| Override {
            tag: UNUSED_TAG.into(),
            child: AtomicPtr::new(ptr::null_mut()),
        }))
    }

    /// Returns the child at `child_index` as of `version`, given the `original` child of the node.
    #[inline]
    pub(crate) fn find_child(&self, child_index: usize, version: u64, original: NodePointer) -> NodePointer {
        let least_tag = build_tag(child_index, 0);
        let child = self.0.iter().fold(original.0.as_ptr(), |found, Override { tag, child }| {
            select_unpredictable(
                tag.load(Relaxed).wrapping_sub(least_tag) <= version,
                child.load(Relaxed),
                found,
            )
        });
        NodePointer(NonNull::new(child).expect("a visible override has a child"))
    }

    /// Replaces the child at `child_index` from `version` on, which no snapshot has yet. Returns false, and changes
    /// nothing, if every override is in use.
    #[inline]
    pub(crate) fn set_child(&self, child_index: usize, version: u64, child: NodePointer) -> bool {
        let tag = build_tag(child_index, version);
        let Some(target) = self.0.iter().find(|target| [tag, UNUSED_TAG].contains(&target.tag.load(Relaxed)))
        else {
            return false;
        };
        target.child.store(child.0.as_ptr(), Relaxed);
        target.tag.store(tag, Relaxed);
        true
    }

    /// Returns the child's index, the version and the child of each override that is visible at `version`, oldest first.
    #[inline]
    pub(crate) fn list_visible(&self, version: u64) -> impl Iterator<Item = (usize, u64, NodePointer)> {
        self.0.iter().filter_map(move |Override { tag, child }| {
            let tag = Some(tag.load(Relaxed))
                .filter(|tag| *tag != UNUSED_TAG && tag & LATEST_VERSION <= version)?;
            Some((
                (tag >> VERSION_BITS) as usize,
                tag & LATEST_VERSION,
                NodePointer(NonNull::new(child.load(Relaxed))?),
            ))
        })
    }
}
