//! The memory of slab segments, and the pool through which another thread maps and unmaps it.
//!
//! The first write to a new segment waits while the kernel, and in a virtual machine also the host, finds
//! and clears 2 MiB. That can take milliseconds, and while a checkpoint pins a version every write needs
//! new memory. So a host may lend a thread that keeps some segments ready.

use std::alloc::{Layout, handle_alloc_error};
use std::ptr::{self, NonNull};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

use crate::node::NodePointer;

pub(crate) const SEGMENT_BYTES: usize = 2 << 20;
const MIN_PAGE_BYTES: usize = 4 << 10;
const READY_SEGMENT_COUNT: usize = 16;

/// Shared by all forests, as an allocator is.
pub(crate) static SEGMENT_POOL: SegmentPool = SegmentPool::new();

/// One aligned anonymous mapping of [`SEGMENT_BYTES`].
pub(crate) struct Mapping(pub(crate) NodePointer);

impl Mapping {
    fn new() -> Self {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: A mapping at an address that the kernel chooses overlaps no existing memory.
        let result =
            unsafe { mmap_anonymous(ptr::null_mut(), 2 * SEGMENT_BYTES, protection, MapFlags::PRIVATE) };
        let Some(start) = result.ok().and_then(|start| NonNull::new(start.cast::<u8>())) else {
            handle_alloc_error(Layout::new::<[u8; SEGMENT_BYTES]>())
        };
        // Linux maps downwards, so the highest aligned address adjoins the previous segment, and the
        // kernel merges the two.
        let trailing_bytes = start.addr().get() % SEGMENT_BYTES;
        let leading_bytes = SEGMENT_BYTES - trailing_bytes;
        // SAFETY: All three ranges are parts of the new mapping, to which nothing refers. A failure
        // leaves untouched address space, or ordinary pages, and both are harmless.
        unsafe {
            let aligned = start.add(leading_bytes);
            let _ = munmap(start.as_ptr().cast(), leading_bytes);
            if trailing_bytes > 0 {
                let _ = munmap(aligned.add(SEGMENT_BYTES).as_ptr().cast(), trailing_bytes);
            }
            #[cfg(target_os = "linux")]
            let _ = rustix::mm::madvise(
                aligned.as_ptr().cast(),
                SEGMENT_BYTES,
                rustix::mm::Advice::LinuxHugepage,
            );
            Self(NodePointer(aligned))
        }
    }

    /// Makes the kernel back every page now.
    fn touch_pages(&mut self) {
        for offset in (0..SEGMENT_BYTES).step_by(MIN_PAGE_BYTES) {
            // SAFETY: The byte is within the mapping, which is in no slab.
            unsafe { self.0.0.add(offset).write_volatile(0) };
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: A segment is dropped only when it has no node, or with the memory of the whole forest.
        let _ = unsafe { munmap(self.0.0.as_ptr().cast(), SEGMENT_BYTES) };
    }
}

struct PoolState {
    mappings: Vec<Mapping>,
    has_supplier: bool,
    /// Whether a slab has asked for a segment. A process with only small forests needs none.
    has_demand: bool,
}

/// Unused segments whose pages are resident.
pub(crate) struct SegmentPool {
    state: Mutex<PoolState>,
    changed: Condvar,
}

impl SegmentPool {
    const fn new() -> Self {
        let state = PoolState { mappings: Vec::new(), has_supplier: false, has_demand: false };
        Self { state: Mutex::new(state), changed: Condvar::new() }
    }

    /// Returns a ready segment, or else maps one. Its contents are arbitrary.
    pub(crate) fn take_mapping(&self) -> Mapping {
        let mut state = self.state.lock();
        state.has_demand = true;
        let mapping = state.mappings.pop();
        drop(state);
        self.changed.notify_one();
        mapping.unwrap_or_else(Mapping::new)
    }

    /// Hands a segment to the supplier, or unmaps it if there is none.
    pub(crate) fn return_mapping(&self, mapping: Mapping) {
        let mut state = self.state.lock();
        if state.has_supplier {
            state.mappings.push(mapping);
            self.changed.notify_one();
        }
    }

    /// Maps one segment, or unmaps one and runs `pause`, or else waits for a change.
    fn run_supplier_step(&self, pause: impl FnOnce()) {
        let mut state = self.state.lock();
        state.has_supplier = true;
        if state.mappings.len() > 2 * READY_SEGMENT_COUNT {
            let mapping = state.mappings.pop();
            drop(state);
            drop(mapping);
            pause();
        } else if state.has_demand && state.mappings.len() < READY_SEGMENT_COUNT {
            let mapping = MutexGuard::unlocked(&mut state, || {
                let mut mapping = Mapping::new();
                mapping.touch_pages();
                mapping
            });
            state.mappings.push(mapping);
        } else {
            self.changed.wait(&mut state);
        }
    }
}

/// Maps, faults in and unmaps the memory of all forests of the process, so that their writers need not.
/// It holds at most 64 MiB when idle. Without a thread that runs it, the writers do that work themselves.
///
/// `pause` runs after each 2 MiB that it unmaps. Surplus segments are reused meanwhile.
pub fn supply_tree_memory(pause: impl Fn()) -> ! {
    loop {
        SEGMENT_POOL.run_supplier_step(&pause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn supplier_refills_the_pool_and_unmaps_the_surplus() {
        let pool = SegmentPool::new();
        let count_ready = || pool.state.lock().mappings.len();
        pool.return_mapping(pool.take_mapping());
        assert_eq!(count_ready(), 0);

        let mut pause_count = 0;
        (0..READY_SEGMENT_COUNT).for_each(|_| pool.run_supplier_step(|| pause_count += 1));
        assert_eq!((count_ready(), pause_count), (READY_SEGMENT_COUNT, 0));
        let taken = Vec::from_iter((0..2 * READY_SEGMENT_COUNT + 3).map(|_| pool.take_mapping()));
        assert_eq!(count_ready(), 0);

        taken.into_iter().for_each(|mapping| pool.return_mapping(mapping));
        (0..3).for_each(|_| pool.run_supplier_step(|| pause_count += 1));
        assert_eq!((count_ready(), pause_count), (2 * READY_SEGMENT_COUNT, 3));
    }
}
