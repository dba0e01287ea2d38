//! Allocates blocks inside a runtime's memory: free lists by size class, on top of a bump pointer.
//!
//! QuickJS carves its small objects from 4 KiB blocks by itself, so few requests arrive here.

use std::cell::Cell;
use std::ptr;

/// Precedes each block and holds its size, header included. It keeps blocks aligned like `malloc`.
const HEADER_BYTES: usize = 16;
/// Sizes up to `LINEAR_BYTES` are rounded up to a multiple of this. Larger ones have four classes per doubling.
const GRANULE_BYTES: usize = 128;
const LINEAR_BYTES: usize = 8192;
const LINEAR_CLASS_COUNT: usize = LINEAR_BYTES / GRANULE_BYTES;
/// Requests from this size on are refused.
const MAX_BLOCK_BYTES: usize = 1 << 30;
const CLASS_COUNT: usize = LINEAR_CLASS_COUNT + 4 * (MAX_BLOCK_BYTES / LINEAR_BYTES).ilog2() as usize;

/// An allocator of the bytes from `base + start`.
pub(super) struct Allocator {
    base: *mut u8,
    /// Blocks below this offset belong to the snapshot, and are never reused.
    start: Cell<usize>,
    /// The offset of the first byte that was never allocated.
    top: Cell<usize>,
    /// The first free block of each class, or null. A free block holds the next one.
    free_lists: [Cell<*mut u8>; CLASS_COUNT],
    has_free_blocks: Cell<bool>,
}

/// Returns the class and the size of a block of at least `block_bytes`, which is below `MAX_BLOCK_BYTES`.
fn get_size_class(block_bytes: usize) -> (usize, usize) {
    if block_bytes <= LINEAR_BYTES {
        let granule_count = block_bytes.div_ceil(GRANULE_BYTES);
        return (granule_count - 1, granule_count * GRANULE_BYTES);
    }
    let doubling_count = ((block_bytes - 1) / LINEAR_BYTES).ilog2() as usize;
    let step_bytes = (LINEAR_BYTES / 4) << doubling_count;
    let step_count = block_bytes.div_ceil(step_bytes);
    (LINEAR_CLASS_COUNT + 4 * doubling_count + step_count - 5, step_count * step_bytes)
}

fn get_request_class(length: usize) -> Option<(usize, usize)> {
    (length < MAX_BLOCK_BYTES - HEADER_BYTES).then(|| get_size_class(length + HEADER_BYTES))
}

impl Allocator {
    pub(super) fn new(base: *mut u8) -> Self {
        Self {
            base,
            start: Cell::new(0),
            top: Cell::new(0),
            free_lists: [const { Cell::new(ptr::null_mut()) }; CLASS_COUNT],
            has_free_blocks: Cell::new(false),
        }
    }

    /// Returns the offset from which it allocates.
    pub(super) fn get_start(&self) -> usize {
        self.start.get()
    }

    /// Returns the bytes claimed since the last reset, free blocks included.
    pub(super) fn get_used_bytes(&self) -> usize {
        self.top.get() - self.start.get()
    }

    /// Forgets every block at or past the offset `start`, and allocates from there.
    pub(super) fn reset(&self, start: usize) {
        self.start.set(start);
        self.top.set(start);
        if self.has_free_blocks.replace(false) {
            self.free_lists.iter().for_each(|list| list.set(ptr::null_mut()));
        }
    }

    /// Returns a block of `length` bytes, or null if that needs more used bytes than `may_use` accepts.
    ///
    /// # Safety
    /// `may_use` must accept only sizes that are writable from `base + start`.
    pub(super) unsafe fn allocate(&self, length: usize, may_use: impl Fn(usize) -> bool) -> *mut u8 {
        let Some((class, block_bytes)) = get_request_class(length) else {
            may_use(usize::MAX);
            return ptr::null_mut();
        };
        let free_block = self.free_lists[class].get();
        if !free_block.is_null() {
            // SAFETY: `free` stored the link in the block.
            self.free_lists[class].set(unsafe { free_block.cast::<*mut u8>().read() });
            return free_block;
        }
        if !may_use(self.get_used_bytes() + block_bytes) {
            return ptr::null_mut();
        }
        // SAFETY: `may_use` accepted the bytes up to the new top.
        unsafe {
            let header = self.base.add(self.top.replace(self.top.get() + block_bytes));
            header.cast::<usize>().write(block_bytes);
            header.add(HEADER_BYTES)
        }
    }

    /// Like `realloc`, for a `block` that is not null.
    ///
    /// # Safety
    /// As for [`Self::allocate`] and [`Self::free`].
    pub(super) unsafe fn reallocate(
        &self,
        block: *mut u8,
        length: usize,
        may_use: impl Fn(usize) -> bool,
    ) -> *mut u8 {
        // SAFETY: `block` is live, so its header and its usable bytes are valid. The rest is as in `allocate`.
        unsafe {
            let old_length = Self::get_usable_bytes(block);
            if (old_length / 2..=old_length).contains(&length) {
                return block;
            }
            let offset = block.offset_from_unsigned(self.base) - HEADER_BYTES;
            let is_last = offset >= self.start.get() && offset + HEADER_BYTES + old_length == self.top.get();
            if is_last
                && length > old_length
                && let Some((_, block_bytes)) = get_request_class(length)
            {
                if !may_use(offset + block_bytes - self.start.get()) {
                    return ptr::null_mut();
                }
                self.top.set(offset + block_bytes);
                self.base.add(offset).cast::<usize>().write(block_bytes);
                return block;
            }
            let new_block = self.allocate(length, may_use);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, old_length.min(length));
                self.free(block);
            }
            new_block
        }
    }

    /// # Safety
    /// `block` must be a live block of this allocator.
    pub(super) unsafe fn free(&self, block: *mut u8) {
        if block.addr() < self.base.addr() + self.start.get() {
            return;
        }
        // SAFETY: the block is live until here, and every block has room for a pointer.
        unsafe {
            let (class, _) = get_size_class(Self::get_usable_bytes(block) + HEADER_BYTES);
            block.cast::<*mut u8>().write(self.free_lists[class].replace(block));
        }
        self.has_free_blocks.set(true);
    }

    /// # Safety
    /// `block` must be a live block of an `Allocator`.
    pub(super) unsafe fn get_usable_bytes(block: *const u8) -> usize {
        // SAFETY: `allocate` wrote the header before the block.
        unsafe { block.sub(HEADER_BYTES).cast::<usize>().read() - HEADER_BYTES }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn size_classes_fit_and_are_stable(block_bytes in prop_oneof![1..70_000_usize, 1..MAX_BLOCK_BYTES]) {
            let (class, class_bytes) = get_size_class(block_bytes);
            prop_assert!(class < CLASS_COUNT && class_bytes >= block_bytes);
            prop_assert_eq!(get_size_class(class_bytes), (class, class_bytes));
            prop_assert_eq!(get_size_class(class_bytes + 1).0, class + 1);
        }

        #[test]
        fn live_blocks_keep_their_contents(steps in prop::collection::vec((0..8_usize, 0..20_000_usize), 0..100)) {
            let mut storage = vec![0_u128; 1 << 18];
            let may_use = |used_bytes| used_bytes <= 16 << 18;
            let allocator = Allocator::new(storage.as_mut_ptr().cast());
            let mut blocks = [(ptr::null_mut::<u8>(), 0); 8];
            for (index, length) in steps {
                let (old_block, old_length) = blocks[index];
                // SAFETY: `may_use` matches `storage`, which the steps cannot fill, and `blocks` are live.
                unsafe {
                    let block = if old_block.is_null() {
                        allocator.allocate(length, may_use)
                    } else {
                        allocator.reallocate(old_block, length, may_use)
                    };
                    let kept_bytes = std::slice::from_raw_parts(block, old_length.min(length));
                    prop_assert!(kept_bytes.iter().all(|&byte| usize::from(byte) == index));
                    block.write_bytes(index as u8, length);
                    blocks[index] = (block, length);
                }
            }
        }
    }
}
