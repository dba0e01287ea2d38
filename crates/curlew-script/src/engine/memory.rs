//! A memory mapping whose prefix can be snapshotted, and restored in time proportional to the pages written.
//!
//! The snapshot's pages are read-only. The first write to one faults, and the signal handler saves the page
//! and makes it writable. It then stays writable and is copied back by every restore, so a steady workload
//! takes no faults and makes no system calls.

use std::cell::Cell;
use std::ffi::c_int;
use std::io;
use std::ptr;
use std::rc::Rc;

/// The writable pages at which the whole snapshot becomes writable. Each page may split the mapping, and the
/// kernel limits a process's mappings.
const MAX_TRACKED_PAGES: usize = 1024;
/// The page copies after which all pages become read-only again, so that pages which the workload no longer
/// writes stop being copied. A fault costs about as much as a hundred copies.
const COPIES_PER_PROTECTION: usize = 500_000;
/// A copy counts this many times less if the previous period ended with as many writable pages. A steady workload
/// would only fault the same pages in again, and each fault also interrupts the process's other threads.
const STEADY_COPY_DISCOUNT: usize = 16;
/// The step in which the accessible part of a mapping grows.
pub(super) const EXTENT_STEP_BYTES: usize = 4 << 20;
const READ_WRITE: c_int = libc::PROT_READ | libc::PROT_WRITE;

thread_local! {
    /// The memory that this thread may be writing. It has no destructor, so a signal handler can read it.
    static ACTIVE_MEMORY: Cell<*const Memory> = const { Cell::new(ptr::null()) };
}

/// The start of a [`Memory`] that may be accessed. The rest is only address space, which counts neither against
/// `RLIMIT_DATA` nor as committed memory.
pub(super) struct Extent {
    base: *mut u8,
    capacity: usize,
    length: Cell<usize>,
}

impl Extent {
    pub(super) fn get_length(&self) -> usize {
        self.length.get()
    }

    /// Makes the first `length` bytes accessible.
    ///
    /// # Safety
    /// The [`Memory`] must not have been dropped.
    #[inline]
    pub(super) unsafe fn extend_to(&self, length: usize) -> io::Result<()> {
        let old_length = self.length.get();
        if length > old_length {
            assert!(length <= self.capacity);
            let new_length = length.next_multiple_of(EXTENT_STEP_BYTES).min(self.capacity);
            // SAFETY: the range is inside the mapping, and holds nothing.
            unsafe { protect_range(self.base.add(old_length), new_length - old_length, READ_WRITE) }?;
            self.length.set(new_length);
        }
        Ok(())
    }
}

/// `capacity` usable bytes, followed by as many that hold the saved pages in the order of `writable_pages`, so that a
/// restore reads one sequential range.
pub(super) struct Memory {
    base: *mut u8,
    capacity: usize,
    extent: Rc<Extent>,
    page_bytes: usize,
    /// Whether each page of the snapshot is writable. Its length is the snapshot's page count.
    is_writable: Vec<Cell<bool>>,
    /// The first `writable_count` items are the indexes of the writable pages, all of which are saved.
    writable_pages: Vec<Cell<usize>>,
    writable_count: Cell<usize>,
    copy_count: Cell<usize>,
    /// The value of `writable_count` when the pages last became read-only.
    previous_writable_count: Cell<usize>,
}

impl Memory {
    /// Reserves `capacity` bytes, a multiple of the page size. Its [`Extent`] makes them accessible.
    pub(super) fn new(capacity: usize) -> io::Result<Self> {
        // SAFETY: a new anonymous mapping aliases nothing.
        let base = unsafe { map_anonymous(ptr::null_mut(), 2 * capacity, 0) }?;
        Ok(Self {
            base,
            capacity,
            extent: Rc::new(Extent { base, capacity, length: Cell::new(0) }),
            // SAFETY: `sysconf` has no preconditions.
            page_bytes: unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize,
            is_writable: Vec::new(),
            writable_pages: Vec::new(),
            writable_count: Cell::new(0),
            copy_count: Cell::new(0),
            previous_writable_count: Cell::new(0),
        })
    }

    pub(super) fn get_base(&self) -> *mut u8 {
        self.base
    }

    pub(super) fn share_extent(&self) -> Rc<Extent> {
        Rc::clone(&self.extent)
    }

    pub(super) fn get_page_bytes(&self) -> usize {
        self.page_bytes
    }

    #[cfg(test)]
    pub(super) fn count_writable_pages(&self) -> usize {
        self.writable_count.get()
    }

    /// Returns the size of the snapshot, or 0 before it is taken.
    fn get_snapshot_bytes(&self) -> usize {
        self.is_writable.len() * self.page_bytes
    }

    /// Snapshots the pages that hold the first `length` bytes. They may then be written only in
    /// [`Self::track_writes`].
    pub(super) fn take_snapshot(&mut self, length: usize) -> io::Result<()> {
        assert!(self.is_writable.is_empty() && length <= self.extent.length.get());
        let page_count = length.div_ceil(self.page_bytes);
        // SAFETY: the range is inside the second half of the mapping, and holds nothing.
        unsafe { protect_range(self.base.add(self.capacity), page_count * self.page_bytes, READ_WRITE) }?;
        self.is_writable = vec![Cell::new(false); page_count];
        self.writable_pages = vec![Cell::new(0); page_count];
        self.protect_pages(0, page_count, libc::PROT_READ).then_some(()).ok_or_else(io::Error::last_os_error)
    }

    /// Runs `write`, during which this thread may write to the snapshot's pages.
    pub(super) fn track_writes<T>(&self, write: impl FnOnce() -> T) -> T {
        struct RestorePrevious(*const Memory);
        impl Drop for RestorePrevious {
            fn drop(&mut self) {
                ACTIVE_MEMORY.set(self.0);
            }
        }
        let _previous = RestorePrevious(ACTIVE_MEMORY.replace(self));
        write()
    }

    /// Gives the snapshot's pages the contents that they had when it was taken.
    ///
    /// # Safety
    /// Nothing may rely on what was written since the snapshot.
    pub(super) unsafe fn restore_snapshot(&self) {
        let pages = &self.writable_pages[..self.writable_count.get()];
        for (slot, page) in pages.iter().enumerate() {
            let (live, saved) = self.locate_copies(page.get(), slot);
            // SAFETY: the page is writable, and its saved copy is in the other half of the mapping.
            unsafe { live.copy_from_nonoverlapping(saved, self.page_bytes) };
        }
        let steady_count = pages.len().min(self.previous_writable_count.get());
        let weighted_count = pages.len() - steady_count + steady_count.div_ceil(STEADY_COPY_DISCOUNT);
        self.copy_count.set(self.copy_count.get() + weighted_count);
        if self.copy_count.get() >= COPIES_PER_PROTECTION {
            self.copy_count.set(0);
            let is_protected = self.protect_pages(0, self.is_writable.len(), libc::PROT_READ);
            assert!(is_protected, "mprotect failed to merge mappings: {}", io::Error::last_os_error());
            pages.iter().for_each(|page| self.is_writable[page.get()].set(false));
            self.previous_writable_count.set(self.writable_count.replace(0));
        }
    }

    /// Returns the pages from `offset`, which lies past the snapshot, to the system, and removes them from the extent.
    ///
    /// # Safety
    /// Nothing may rely on their contents.
    pub(super) unsafe fn discard_pages(&self, offset: usize) {
        let start = offset.next_multiple_of(self.page_bytes);
        assert!(self.get_snapshot_bytes() <= start && start < self.capacity);
        // SAFETY: the range is inside this mapping, and the caller gives up its contents.
        let result = unsafe { map_anonymous(self.base.add(start), self.capacity - start, libc::MAP_FIXED) };
        result.expect("replacing part of a mapping needs no new resources");
        self.extent.length.set(self.extent.length.get().min(start));
    }

    fn protect_pages(&self, first_page: usize, page_count: usize, protection: c_int) -> bool {
        // SAFETY: callers pass pages of the snapshot, to which no Rust reference points.
        unsafe {
            let start = self.base.add(first_page * self.page_bytes);
            protect_range(start, page_count * self.page_bytes, protection).is_ok()
        }
    }

    fn save_page(&self, page: usize) {
        if self.is_writable[page].replace(true) {
            return;
        }
        let slot = self.writable_count.replace(self.writable_count.get() + 1);
        self.writable_pages[slot].set(page);
        let (live, saved) = self.locate_copies(page, slot);
        // SAFETY: the page is readable, and `take_snapshot` has made a slot writable for each page.
        unsafe { live.copy_to_nonoverlapping(saved, self.page_bytes) };
    }

    /// Returns the addresses of `page` and of its saved copy, if it is item `slot` of `writable_pages`.
    fn locate_copies(&self, page: usize, slot: usize) -> (*mut u8, *mut u8) {
        (
            self.base.wrapping_add(page * self.page_bytes),
            self.base.wrapping_add(self.capacity + slot * self.page_bytes),
        )
    }

    /// Makes `address` writable if it is in a read-only page of the snapshot. It neither allocates nor locks.
    fn handle_fault(&self, address: usize) -> bool {
        let page = address.wrapping_sub(self.base.addr()) / self.page_bytes;
        if self.is_writable.get(page).is_none_or(Cell::get) {
            return false;
        }
        self.save_page(page);
        if self.writable_count.get() < MAX_TRACKED_PAGES && self.protect_pages(page, 1, READ_WRITE) {
            return true;
        }
        (0..self.is_writable.len()).for_each(|page| self.save_page(page));
        self.protect_pages(0, self.is_writable.len(), READ_WRITE)
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and its only owner.
        unsafe { libc::munmap(self.base.cast(), 2 * self.capacity) };
    }
}

/// # Safety
/// The caller must own the range, and no Rust reference may point into it.
unsafe fn protect_range(start: *mut u8, length: usize, protection: c_int) -> io::Result<()> {
    // SAFETY: guaranteed by the caller.
    let result = unsafe { libc::mprotect(start.cast(), length, protection) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Maps inaccessible pages.
///
/// # Safety
/// With `MAP_FIXED` in `flags`, the caller must own the range and give up its contents.
unsafe fn map_anonymous(address: *mut u8, length: usize, flags: c_int) -> io::Result<*mut u8> {
    let flags = flags | libc::MAP_PRIVATE | libc::MAP_ANON | libc::MAP_NORESERVE;
    // SAFETY: guaranteed by the caller.
    let start = unsafe { libc::mmap(address.cast(), length, libc::PROT_NONE, flags, -1, 0) };
    if start == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(start.cast()) }
}

/// Makes `address` writable if it is in a read-only page of the snapshot that this thread may write. The handler of
/// the fault calls it.
pub(super) fn handle_write_fault(address: usize) -> bool {
    // SAFETY: `ACTIVE_MEMORY` is set only while `track_writes` borrows it, and the signal is synchronous: it
    // interrupts a write by the engine, never a method of `Memory`.
    unsafe { ACTIVE_MEMORY.get().as_ref() }.is_some_and(|memory| memory.handle_fault(address))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const SNAPSHOT_BYTES: usize = 32 << 20;
    const STRIDE: usize = 4096;

    fn create_memory() -> Memory {
        crate::engine::signals::install_handlers();
        let mut memory = Memory::new(2 * SNAPSHOT_BYTES).unwrap();
        // SAFETY: the range is inside the mapping.
        unsafe {
            memory.extent.extend_to(SNAPSHOT_BYTES).unwrap();
            memory.base.write_bytes(7, SNAPSHOT_BYTES);
        }
        memory.take_snapshot(SNAPSHOT_BYTES).unwrap();
        memory
    }

    fn check_restore(memory: &Memory, offsets: &[usize]) {
        // SAFETY: the offsets are inside the snapshot, which holds only these test bytes.
        unsafe {
            memory.track_writes(|| {
                offsets.iter().for_each(|&offset| memory.base.add(offset).write_volatile(9))
            });
            assert!(offsets.iter().all(|&offset| memory.base.add(offset).read_volatile() == 9));
            memory.restore_snapshot();
            assert!(offsets.iter().all(|&offset| memory.base.add(offset).read_volatile() == 7));
        }
    }

    #[test]
    fn restores_arbitrary_writes() {
        let memory = create_memory();
        let config = ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(64) };
        proptest!(config, |(offsets in prop::collection::vec(0..SNAPSHOT_BYTES, 0..40))| {
            check_restore(&memory, &offsets);
        });
    }

    #[test]
    fn a_steady_workload_is_protected_less_often() {
        let memory = create_memory();
        let offsets: Vec<_> = (0..STEADY_COPY_DISCOUNT).map(|page| page * memory.page_bytes).collect();
        check_restore(&memory, &offsets);
        assert_eq!(memory.copy_count.replace(COPIES_PER_PROTECTION), offsets.len());
        check_restore(&memory, &offsets);
        check_restore(&memory, &offsets);
        assert_eq!(memory.copy_count.get(), 1);
    }

    #[test]
    fn stops_copying_pages_that_are_no_longer_written() {
        let memory = create_memory();
        check_restore(&memory, &(0..SNAPSHOT_BYTES).step_by(STRIDE).collect::<Vec<_>>());
        assert_eq!(memory.writable_count.get(), memory.is_writable.len());

        memory.copy_count.set(COPIES_PER_PROTECTION);
        check_restore(&memory, &[]);
        check_restore(&memory, &[5]);
        assert_eq!(memory.writable_count.get(), 1);
    }
}
