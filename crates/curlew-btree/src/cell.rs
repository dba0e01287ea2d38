//! Keeps the value of an often updated key outside its leaf, so that an update neither searches nor copies the tree.
//!
//! The leaf points to a *cell*, which holds the key and a few *slots*. Each slot points to a blob with the value from
//! one version on, and a reader takes the newest slot that is not after its own version. An update writes a new blob
//! and reuses a slot that no snapshot reads. Only if there is none does it put a new cell into the leaf.
//!
//! Relaxed ordering is enough. A reader got its snapshot after its slot was written, and that slot does not change
//! while the snapshot exists. Of any other slot it uses only the version, whose old and new values both lose.

use std::hint::select_unpredictable;
use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicPtr, AtomicU64};

use crate::TreeId;
use crate::cell_index::hash_key;
use crate::memory::Memory;
use crate::node::{CELL_HEIGHT, HEADER_BYTES, Node, NodePointer, Shape};

/// One is for a checkpoint, one for the version that is being written, and two for the versions that readers still use.
const SLOT_COUNT: usize = 4;
/// No forest has this version.
const UNUSED_VERSION: u64 = 0;
/// A cell repeats its key, so a longer one would waste too much memory.
const MAX_CELL_KEY_BYTES: usize = 128;

struct Slot {
    version: AtomicU64,
    blob: AtomicPtr<u8>,
}

/// The values of one cell, in no order.
pub(crate) struct CellSlots([Slot; SLOT_COUNT]);

impl CellSlots {
    pub(crate) fn new() -> Self {
        Self(std::array::from_fn(|_| Slot {
            version: UNUSED_VERSION.into(),
            blob: AtomicPtr::new(ptr::null_mut()),
        }))
    }

    /// Returns the blob that a reader of `version` sees, and the version in which it was written.
    #[inline]
    pub(crate) fn find_blob(&self, version: u64) -> (NodePointer, u64) {
        let (slot, written_version) = self.0.iter().fold((&self.0[0], UNUSED_VERSION), |found, slot| {
            let slot_version = slot.version.load(Relaxed);
            let is_better = (slot_version <= version) & (slot_version > found.1);
            select_unpredictable(is_better, (slot, slot_version), found)
        });
        assert!(written_version != UNUSED_VERSION, "a cell has a slot for every version that reaches it");
        (NodePointer(NonNull::new(slot.blob.load(Relaxed)).expect("a used slot has a blob")), written_version)
    }

    /// Returns a slot that no snapshot of `memory` reads. If one has the current version, it is that slot.
    #[inline]
    fn find_free_slot(&self, memory: &Memory) -> Option<&Slot> {
        let versions = self.0.each_ref().map(|slot| slot.version.load(Relaxed));
        let is_free = |&version: &u64| {
            let later_versions = versions.into_iter().filter(|other| *other > version);
            version == UNUSED_VERSION
                || !memory.has_snapshot_in(version..later_versions.fold(memory.version, u64::min))
        };
        let current_index = versions.iter().position(|version| *version == memory.version);
        Some(&self.0[current_index.or_else(|| versions.iter().position(is_free))?])
    }
}

impl Slot {
    fn set_blob(&self, version: u64, blob: NodePointer) {
        self.blob.store(blob.0.as_ptr(), Relaxed);
        self.version.store(version, Relaxed);
    }
}

/// Returns whether a cell can hold `key` and `value`.
#[inline]
pub(crate) fn fits_cell(key: &[u8], value: &[u8]) -> bool {
    key.len() <= MAX_CELL_KEY_BYTES && !value.is_empty()
}

/// Returns the tree and the key of `cell`.
#[inline]
pub(crate) fn get_cell_key(cell: Node<'_>) -> (TreeId, &[u8]) {
    let (tree, key) = cell.as_bytes()[HEADER_BYTES..].split_first_chunk().expect("a cell names its tree");
    (TreeId::from_ne_bytes(*tree), key)
}

impl Memory {
    /// Returns the indexed cell of `key`, whose [`hash_key`] is `hash`. The caller must not use it after retiring it.
    #[inline]
    pub(crate) fn find_cell(&self, hash: u64, tree: TreeId, key: &[u8]) -> Option<Node<'_>> {
        // SAFETY: A cell leaves the index before it is retired.
        let mut cells = self.cell_index.list_candidates(hash).map(|cell| unsafe { cell.as_node() });
        cells.find(|cell| get_cell_key(*cell) == (tree, key))
    }

    /// Allocates and indexes a cell. The caller must store it in the leaf of `key`.
    pub(crate) fn create_cell(&mut self, tree: TreeId, key: &[u8], value: &[u8]) -> NodePointer {
        let (blob, version) = (self.create_blob(value, true), self.version);
        let size_bytes = (HEADER_BYTES + size_of::<TreeId>() + key.len()) as u32;
        let mut writer =
            self.start_node(Shape { size_bytes, prefix_bytes: 0, entry_count: 0, height: CELL_HEIGHT });
        writer.push_bytes(&tree.to_ne_bytes());
        writer.push_bytes(key);
        let cell = writer.finish();
        // SAFETY: The cell has just been initialized.
        unsafe { cell.as_node() }.cell_slots().0[0].set_blob(version, blob);
        self.cell_index.insert_cell(hash_key(tree, key), cell);
        cell
    }

    /// Gives `cell` another value from the current version on. Returns false, and changes nothing, if snapshots read
    /// all its slots.
    ///
    /// # Safety
    /// The cell must be of this memory and not retired, and the caller must not use its old value again.
    #[inline]
    pub(crate) unsafe fn replace_cell_value(&mut self, cell: NodePointer, value: &[u8]) -> bool {
        // SAFETY: The caller guarantees that the cell is allocated, and this function does not retire it.
        let slots = unsafe { cell.as_node() }.cell_slots();
        let Some(slot) = slots.find_free_slot(self) else { return false };
        let (old_blob, _) = slots.find_blob(self.version);
        slot.set_blob(self.version, self.create_blob(value, true));
        // SAFETY: Only this cell referred to the blob, and the current version now reads the new one.
        unsafe { self.retire_node(old_blob) };
        true
    }

    /// Retires `cell` and its current value. Its earlier values were retired when they were replaced.
    ///
    /// # Safety
    /// As for [`Self::retire_node`].
    pub(crate) unsafe fn retire_cell(&mut self, cell: Node<'_>) {
        let (tree, key) = get_cell_key(cell);
        self.cell_index.remove_cell(hash_key(tree, key), cell.pointer);
        // SAFETY: The caller gives up the cell, and nothing else refers to its blob.
        unsafe {
            self.retire_node(cell.cell_slots().find_blob(self.version).0);
            self.retire_node(cell.pointer);
        }
    }
}
