//! The layout of a node, and how it is searched.
//!
//! ```text
//! leaf:   header | key offsets | value offsets | prefix | key suffixes | values
//! inner:  header | heads       | key offsets   | prefix | key suffixes | child pointers | overrides
//! blob:   header | prefix      | value
//! ```
//!
//! A node of `n` entries has `n + 1` 16-bit offsets of each kind, relative to the first suffix or value.
//! An inner node's key is the inclusive lower bound of its child. Its first key has no meaning, and is
//! stored as an empty suffix. A head is the first four bytes of a suffix, so that most searches of an
//! inner node compare only integers. A blob holds one value that is too large for a leaf, or one of a cell's.
//! Only a cell's blob has a prefix.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr::{self, NonNull};

use crate::cell::prefetch_cell_blob;
use crate::cell_slots::Cell;
use crate::overrides::{LATEST_VERSION, Overrides};

/// A node splits above this size, unless a few long keys fill it.
pub(crate) const MAX_NODE_BYTES: usize = 1536;
pub(crate) const MAX_LEAF_ENTRIES: usize = 64;
pub(crate) const MAX_CHILDREN: usize = 32;
/// A longer value is stored in a blob.
pub(crate) const MAX_INLINE_VALUE_BYTES: usize = 768;

pub(crate) const HEADER_BYTES: usize = size_of::<Header>();
pub(crate) const POINTER_BYTES: usize = size_of::<usize>();
/// It suits a header too.
pub(crate) const NODE_ALIGNMENT: usize = align_of::<Overrides>();
pub(crate) const CACHE_LINE_BYTES: usize = 64;
const HEADS_BYTES: usize = MAX_CHILDREN * size_of::<u32>();
/// Set in the end offset of a value that is a pointer to a blob or a cell.
pub(crate) const BLOB_FLAG: u16 = 1 << 15;
/// The height in a blob's header.
pub(crate) const BLOB_HEIGHT: u8 = u8::MAX;
/// Is added to the address of a cell, which has no header, to tell it from a node.
const CELL_FLAG: usize = 1;
/// Covers a typical inner node with its overrides, and the offsets and keys of a leaf.
const SEARCH_PREFETCH_BYTES: usize = 11 * CACHE_LINE_BYTES;

/// The start of every node. It has no padding, so a whole node can be read as bytes.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(crate) struct Header {
    /// The version in which the node was written.
    pub(crate) birth: u64,
    /// The slab page that holds the node, or `HEAP_PAGE`.
    pub(crate) page: u32,
    pub(crate) shape: Shape,
}

/// The part of a header that describes the contents.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Shape {
    /// Includes the header, but not the overrides.
    pub(crate) size_bytes: u32,
    pub(crate) prefix_bytes: u16,
    pub(crate) entry_count: u8,
    /// 0 for a leaf.
    pub(crate) height: u8,
}

impl Shape {
    #[inline]
    pub(crate) fn is_inner(self) -> bool {
        self.height != 0 && self.height != BLOB_HEIGHT
    }

    /// Returns the position of an inner node's overrides.
    #[inline]
    fn locate_overrides(self) -> usize {
        (self.size_bytes as usize).next_multiple_of(NODE_ALIGNMENT)
    }

    /// Returns the size of the node with its overrides.
    #[inline]
    pub(crate) fn compute_allocation_bytes(self) -> usize {
        if self.is_inner() {
            self.locate_overrides() + size_of::<Overrides>()
        } else {
            self.size_bytes as usize
        }
    }
}

/// Returns the size of everything before the prefix.
#[inline]
pub(crate) fn compute_prefix_start(height: u8, entry_count: usize) -> usize {
    let offsets_bytes = 2 * (entry_count + 1);
    HEADER_BYTES + offsets_bytes + if height == 0 { offsets_bytes } else { HEADS_BYTES }
}

/// The address of a node or of a cell, which says nothing about how long that lives.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodePointer(pub(crate) NonNull<u8>);

// SAFETY: It is only an address. Each access through it is `unsafe`, and must exclude data races.
unsafe impl Send for NodePointer {}
// SAFETY: As for `Send`.
unsafe impl Sync for NodePointer {}

impl NodePointer {
    #[inline]
    pub(crate) fn encode(self) -> [u8; POINTER_BYTES] {
        self.0.as_ptr().expose_provenance().to_ne_bytes()
    }

    #[inline]
    pub(crate) fn decode(bytes: &[u8]) -> Self {
        let address = usize::from_ne_bytes(*bytes.first_chunk().expect("a stored pointer is complete"));
        Self(NonNull::new(ptr::with_exposed_provenance_mut(address)).expect("a stored pointer is not null"))
    }

    pub(crate) fn from_cell(cell: &Cell) -> Self {
        Self(NonNull::from(cell).cast().map_addr(|address| address | CELL_FLAG))
    }

    /// Returns the cell at this address, or `None` if it is that of a node.
    ///
    /// # Safety
    /// The memory of the cell's forest must not be dropped during `'a`.
    #[inline]
    pub(crate) unsafe fn as_cell<'a>(self) -> Option<&'a Cell> {
        // SAFETY: Only `from_cell` sets the flag, and a cell lives as long as its memory.
        (self.0.addr().get() & CELL_FLAG != 0).then(|| unsafe { self.0.sub(CELL_FLAG).cast().as_ref() })
    }

    /// Returns the node as the writer reads it.
    ///
    /// # Safety
    /// The node, and each descendant that is read through the result, must be initialized, and must be
    /// neither freed nor modified while the result or a slice from it is in use.
    #[inline]
    pub(crate) unsafe fn as_node<'a>(self) -> Node<'a> {
        Node { pointer: self, version: LATEST_VERSION, lifetime: PhantomData }
    }

    /// Returns the node as the snapshot of `version` reads it.
    ///
    /// # Safety
    /// As for [`Self::as_node`], with the descendants as of `version`.
    #[inline]
    pub(crate) unsafe fn as_node_at<'a>(self, version: u64) -> Node<'a> {
        Node { pointer: self, version, lifetime: PhantomData }
    }

    /// Replaces the bytes at `offset`.
    ///
    /// # Safety
    /// The range must be within the node, and nothing else may be reading the node.
    #[inline]
    pub(crate) unsafe fn overwrite(self, offset: usize, bytes: &[u8]) {
        // SAFETY: The caller guarantees the range, and that `bytes` is not borrowed from the node.
        unsafe { self.0.add(offset).as_ptr().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    /// Starts to load the node's bytes in `range` into the cache. The range may exceed the node.
    #[inline]
    pub(crate) fn prefetch(self, range: Range<usize>) {
        range
            .step_by(CACHE_LINE_BYTES)
            .for_each(|offset| prefetch_line(self.0.as_ptr().wrapping_add(offset)));
    }

    /// Like [`Self::prefetch`], and also takes the lines from the other cores' caches, so that a write need not.
    #[inline]
    pub(crate) fn prefetch_for_write(self, range: Range<usize>) {
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        for offset in range.step_by(CACHE_LINE_BYTES) {
            let address = self.0.addr().get() + offset;
            // SAFETY: A prefetch never faults, and changes no memory.
            unsafe {
                std::arch::asm!("prefetchw [{}]", in(reg) address, options(nomem, nostack, preserves_flags))
            };
        }
        #[cfg(not(all(target_arch = "x86_64", not(miri))))]
        self.prefetch(range);
    }

    /// Prefetches what a search reads, so that it waits for one cache miss and not for a chain of them.
    #[inline]
    pub(crate) fn prefetch_for_search(self) {
        self.prefetch(0..SEARCH_PREFETCH_BYTES);
    }
}

#[inline]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch never faults, and every x86-64 processor has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts to load `value` into this core's cache, without what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, size_bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    let misalignment_bytes = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment_bytes + size_bytes).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
}

/// Takes the cache lines that later appends to `items` will write, after `added_count` items were appended. A store that
/// misses the cache delays every later store.
#[inline]
pub fn prefetch_spare_capacity<T>(items: &Vec<T>, added_count: usize) {
    const LEAD_BYTES: usize = 1 << 10;
    let end = size_of_val(items.as_slice()) + LEAD_BYTES;
    let start = end - LEAD_BYTES.min(added_count * size_of::<T>());
    let pointer = NodePointer(NonNull::from(items.as_slice()).cast());
    pointer.prefetch_for_write(start..end.min(items.capacity() * size_of::<T>()));
}

/// A value as a node holds it: the value itself, or an encoded pointer to a blob, a cell or a child.
#[derive(Clone, Copy)]
pub(crate) struct StoredValue<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) is_blob: bool,
}

impl<'a> StoredValue<'a> {
    #[inline]
    pub(crate) fn new_inline(bytes: &'a [u8]) -> Self {
        Self { bytes, is_blob: false }
    }

    #[inline]
    pub(crate) fn get_offset_flag(self) -> u16 {
        if self.is_blob { BLOB_FLAG } else { 0 }
    }
}

/// A node that can be read, with its descendants, for `'a`.
#[derive(Clone, Copy)]
pub(crate) struct Node<'a> {
    pub(crate) pointer: NodePointer,
    /// Overrides of later versions are hidden.
    version: u64,
    lifetime: PhantomData<&'a [u8]>,
}

impl<'a> Node<'a> {
    #[inline]
    pub(crate) fn header(self) -> &'a Header {
        // SAFETY: `as_node` guarantees an initialized node, and every allocation is aligned for a header.
        unsafe { self.pointer.0.cast().as_ref() }
    }

    /// Returns the whole node, with its header and without its overrides.
    #[inline]
    pub(crate) fn as_bytes(self) -> &'a [u8] {
        // SAFETY: `NodeWriter::finish` checked that `size_bytes` bytes were written, and `as_node`
        // guarantees that they stay unchanged.
        unsafe {
            std::slice::from_raw_parts(self.pointer.0.as_ptr(), self.header().shape.size_bytes as usize)
        }
    }

    #[inline]
    pub(crate) fn height(self) -> u8 {
        self.header().shape.height
    }

    #[inline]
    pub(crate) fn entry_count(self) -> usize {
        self.header().shape.entry_count.into()
    }

    #[inline]
    fn prefix_range(self) -> Range<usize> {
        let start = compute_prefix_start(self.height(), self.entry_count());
        start..start + usize::from(self.header().shape.prefix_bytes)
    }

    /// Returns the bytes that all keys start with.
    #[inline]
    pub(crate) fn prefix(self) -> &'a [u8] {
        &self.as_bytes()[self.prefix_range()]
    }

    #[inline]
    fn get_offsets(self, start: usize) -> &'a [[u8; 2]] {
        self.as_bytes()[start..start + 2 * (self.entry_count() + 1)].as_chunks().0
    }

    #[inline]
    pub(crate) fn key_offsets(self) -> &'a [[u8; 2]] {
        self.get_offsets(HEADER_BYTES + if self.height() == 0 { 0 } else { HEADS_BYTES })
    }

    /// Only a leaf has them.
    #[inline]
    pub(crate) fn value_offsets(self) -> &'a [[u8; 2]] {
        self.get_offsets(HEADER_BYTES + 2 * (self.entry_count() + 1))
    }

    /// Returns the position in the node of the suffix at `index`, which may be the entry count.
    #[inline]
    pub(crate) fn locate_suffix(self, index: usize) -> usize {
        self.prefix_range().end + usize::from(u16::from_ne_bytes(self.key_offsets()[index]))
    }

    /// Returns the position in a leaf of the value at `index`, which may be the entry count.
    #[inline]
    pub(crate) fn locate_value(self, index: usize) -> usize {
        let offset = u16::from_ne_bytes(self.value_offsets()[index]) & !BLOB_FLAG;
        self.locate_suffix(self.entry_count()) + usize::from(offset)
    }

    /// Returns the position in an inner node of the child pointer at `index`.
    #[inline]
    pub(crate) fn locate_child(self, index: usize) -> usize {
        assert!(self.height() > 0 && index < self.entry_count(), "the node has no child at this index");
        self.as_bytes().len() - POINTER_BYTES * (self.entry_count() - index)
    }

    #[inline]
    pub(crate) fn get_suffix(self, index: usize) -> &'a [u8] {
        &self.as_bytes()[self.locate_suffix(index)..self.locate_suffix(index + 1)]
    }

    /// Returns a leaf's value at `index`, as the leaf holds it.
    #[inline]
    pub(crate) fn get_stored_value(self, index: usize) -> StoredValue<'a> {
        StoredValue {
            bytes: &self.as_bytes()[self.locate_value(index)..self.locate_value(index + 1)],
            is_blob: u16::from_ne_bytes(self.value_offsets()[index + 1]) & BLOB_FLAG != 0,
        }
    }

    /// Returns the blob or the cell of a leaf's entry at `index`, if it has one.
    #[inline]
    pub(crate) fn get_outer_pointer(self, index: usize) -> Option<NodePointer> {
        let is_blob = u16::from_ne_bytes(self.value_offsets()[index + 1]) & BLOB_FLAG != 0;
        is_blob.then(|| NodePointer::decode(&self.as_bytes()[self.locate_value(index)..]))
    }

    /// Returns the blob that holds the value of a leaf's entry at `index`, if one does. It starts to load that of a cell.
    #[inline]
    pub(crate) fn prefetch_blob(self, index: usize) -> Option<Self> {
        let pointer = self.get_outer_pointer(index)?;
        // SAFETY: The cell and its blob are descendants as of the same version, which `as_node` covers.
        unsafe {
            let Some(cell) = pointer.as_cell() else { return Some(Self { pointer, ..self }) };
            Some(
                prefetch_cell_blob(cell, self.version)
                    .expect("a cell has a slot for every version that reaches it"),
            )
        }
    }

    /// Returns a leaf's value at `index`.
    #[inline]
    pub(crate) fn get_value(self, index: usize) -> &'a [u8] {
        self.prefetch_blob(index)
            .map_or_else(|| self.get_stored_value(index).bytes, |blob| blob.split_blob().1)
    }

    /// Returns the prefix and the value of a blob.
    #[inline]
    pub(crate) fn split_blob(self) -> (&'a [u8], &'a [u8]) {
        self.as_bytes()[HEADER_BYTES..].split_at(self.header().shape.prefix_bytes.into())
    }

    /// Returns whether a cell of a leaf got its value after `version`.
    pub(crate) fn has_cell_changed_after(self, version: u64) -> bool {
        // SAFETY: The cells are descendants, which `as_node` covers.
        let mut cells = self.list_references().filter_map(|pointer| unsafe { pointer.as_cell() });
        cells.any(|cell| cell.find_value(self.version).is_none_or(|value| value.version > version))
    }

    #[inline]
    pub(crate) fn overrides(self) -> &'a Overrides {
        let shape = self.header().shape;
        assert!(shape.is_inner(), "only an inner node has overrides");
        // SAFETY: `NodeWriter::new` initialized them there, within the allocation. Only their atomics change.
        unsafe { self.pointer.0.add(shape.locate_overrides()).cast().as_ref() }
    }

    #[inline]
    pub(crate) fn get_child(self, index: usize) -> Self {
        let original = NodePointer::decode(&self.as_bytes()[self.locate_child(index)..]);
        // The child is a descendant as of the same version, which `as_node` covers.
        Self { pointer: self.overrides().find_child(index, self.version, original), ..self }
    }

    /// Returns the last version in which an inner node was written, or one of its children replaced.
    pub(crate) fn find_last_change(self) -> u64 {
        self.overrides()
            .list_visible(self.version)
            .last()
            .map_or(self.header().birth, |(_, version, _)| version)
    }

    /// Returns the children of an inner node, or the blobs and cells of a leaf.
    pub(crate) fn list_references(self) -> impl Iterator<Item = NodePointer> {
        (0..self.entry_count()).filter_map(move |index| match self.height() {
            0 => self.get_outer_pointer(index),
            _ => Some(self.get_child(index).pointer),
        })
    }

    /// Returns the index of the child whose key range holds `key`.
    #[inline]
    pub(crate) fn find_child_index(self, key: &[u8]) -> usize {
        let suffix = match self.strip_prefix(key) {
            Ok(suffix) => suffix,
            Err(lower_count) => return lower_count.saturating_sub(1),
        };
        let head = load_head(key, key.len() - suffix.len()..key.len());
        let short_head = (head >> 32) as u32;
        let heads: &[[u8; 4]; MAX_CHILDREN] =
            self.as_bytes()[HEADER_BYTES..].as_chunks().0.first_chunk().expect("an inner node has heads");
        let get_head = |bytes: &[u8; 4]| u32::from_ne_bytes(*bytes);
        // Unused heads are `u32::MAX`, so both searches have a fixed length and compile without branches.
        let end = heads.partition_point(|stored| get_head(stored) <= short_head).min(self.entry_count());
        // The first head is 0 and the first suffix is empty, so at least one of each is not greater.
        if get_head(&heads[end - 1]) != short_head {
            return end - 1;
        }
        let start = heads.partition_point(|stored| get_head(stored) < short_head);
        self.find_upper_bound(suffix, head, start..end) - 1
    }

    /// Returns the index of `key` in a leaf, or the index at which it would be inserted.
    #[inline]
    pub(crate) fn find_key(self, key: &[u8]) -> Result<usize, usize> {
        let suffix = self.strip_prefix(key)?;
        let head = load_head(key, key.len() - suffix.len()..key.len());
        match self.find_upper_bound(suffix, head, 0..self.entry_count()) {
            end if end > 0 && are_keys_equal(self.get_suffix(end - 1), suffix) => Ok(end - 1),
            end => Err(end),
        }
    }

    /// Returns how many keys of a leaf are less than `key`.
    pub(crate) fn count_lower_keys(self, key: &[u8]) -> usize {
        self.find_key(key).unwrap_or_else(|index| index)
    }

    /// Returns the rest of `key` after the prefix, or else how many keys are less: none or all.
    #[inline]
    fn strip_prefix(self, key: &[u8]) -> Result<&[u8], usize> {
        let prefix = self.prefix_range();
        let (key_prefix, suffix) = key.split_at(key.len().min(prefix.len()));
        let ordering = if prefix.len() <= size_of::<u64>() {
            let stored = (load_head(self.as_bytes(), prefix.clone()), prefix.len());
            (load_head(key, 0..key_prefix.len()), key_prefix.len()).cmp(&stored)
        } else {
            key_prefix.cmp(self.prefix())
        };
        match ordering {
            Ordering::Less => Err(0),
            Ordering::Equal => Ok(suffix),
            Ordering::Greater => Err(self.entry_count()),
        }
    }

    /// Returns the first of `indexes` with a suffix greater than `suffix`, or their end.
    #[inline]
    fn find_upper_bound(self, suffix: &[u8], head: u64, indexes: Range<usize>) -> usize {
        let (bytes, offsets, base) = (self.as_bytes(), self.key_offsets(), self.prefix_range().end);
        let locate = |index: usize| base + usize::from(u16::from_ne_bytes(offsets[index]));
        let Range { mut start, mut end } = indexes;
        while start < end {
            let middle = (start + end) / 2;
            let stored = locate(middle)..locate(middle + 1);
            let stored_head = load_head(bytes, stored.clone());
            let is_greater = if stored_head != head {
                stored_head > head
            } else if stored.len().min(suffix.len()) <= size_of::<u64>() {
                stored.len() > suffix.len()
            } else {
                bytes[stored] > *suffix
            };
            (start, end) = select_unpredictable(is_greater, (start, middle), (middle + 1, end));
        }
        start
    }
}

/// Returns whether two keys are equal. It compares a typical one without calling `memcmp`.
#[inline]
pub(crate) fn are_keys_equal(left: &[u8], right: &[u8]) -> bool {
    match left.len() {
        length if length != right.len() => false,
        0..8 => left.iter().zip(right).all(|(left, right)| left == right),
        8..=16 => {
            left.first_chunk::<8>() == right.first_chunk() && left.last_chunk::<8>() == right.last_chunk()
        }
        17..=32 => {
            left.first_chunk::<16>() == right.first_chunk() && left.last_chunk::<16>() == right.last_chunk()
        }
        _ => left == right,
    }
}

/// Returns the first 8 bytes of `bytes[range]`, padded with zeros, as a number that sorts like them.
#[inline]
pub(crate) fn load_head(bytes: &[u8], range: Range<usize>) -> u64 {
    let length = (range.end - range.start).min(size_of::<u64>());
    let bytes = &bytes[..range.start + length];
    // One load that ends with the range never leaves the slice. The shift drops what precedes the range.
    let word = match bytes.last_chunk() {
        Some(chunk) => u64::from_be_bytes(*chunk),
        None => bytes.iter().fold(0, |word, byte| word << 8 | u64::from(*byte)),
    };
    word.unbounded_shl(64 - 8 * length as u32)
}

/// Initializes a new node from front to back.
pub(crate) struct NodeWriter<'a> {
    pointer: NodePointer,
    unwritten: &'a mut [MaybeUninit<u8>],
}

impl NodeWriter<'_> {
    /// # Safety
    /// `pointer` must be an unshared allocation of [`Shape::compute_allocation_bytes`], aligned to [`NODE_ALIGNMENT`].
    #[inline]
    pub(crate) unsafe fn new(pointer: NodePointer, header: Header) -> Self {
        let body_bytes = header.shape.size_bytes as usize - HEADER_BYTES;
        // SAFETY: The caller guarantees the allocation, and `MaybeUninit` needs no initialization.
        let unwritten = unsafe {
            pointer.0.cast().write(header);
            if header.shape.is_inner() {
                pointer.0.add(header.shape.locate_overrides()).cast().write(Overrides::new());
            }
            std::slice::from_raw_parts_mut(pointer.0.add(HEADER_BYTES).cast().as_ptr(), body_bytes)
        };
        Self { pointer, unwritten }
    }

    #[inline]
    fn take_bytes(&mut self, length: usize) -> &mut [MaybeUninit<u8>] {
        self.unwritten.split_off_mut(..length).expect("a node's contents fit its size_bytes")
    }

    #[inline]
    pub(crate) fn push_bytes(&mut self, bytes: &[u8]) {
        self.take_bytes(bytes.len()).write_copy_of_slice(bytes);
    }

    /// Appends `offsets`, each increased by `delta` modulo 2^16.
    #[inline]
    pub(crate) fn push_offsets(&mut self, offsets: &[[u8; 2]], delta: u16) {
        let targets = self.take_bytes(2 * offsets.len()).as_chunks_mut::<2>().0;
        for (target, offset) in targets.iter_mut().zip(offsets) {
            *target = u16::from_ne_bytes(*offset).wrapping_add(delta).to_ne_bytes().map(MaybeUninit::new);
        }
    }

    #[inline]
    pub(crate) fn finish(self) -> NodePointer {
        assert!(self.unwritten.is_empty(), "a node's contents fill its size_bytes");
        self.pointer
    }
}
