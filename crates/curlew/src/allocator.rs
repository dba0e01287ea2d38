//! The process's allocator, its counters, and its setting for a node.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::time::Duration;

use curlew_gateway::process_counters::{ALLOCATED_BYTES, ALLOCATION_COUNT};
use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// A thread adds its allocations to the process's counters in batches of this many.
const COUNTED_BATCH_SIZE: u64 = 256;
/// `mi_option_purge_delay`, which the crate does not name. A test checks the number.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Longer than any process lives. With purging disabled instead, the allocator could not purge on request either.
const PURGE_DELAY_MS: std::ffi::c_long = 1 << 40;
/// The resident size is read again when it could have reached its limit at this rate, within these bounds.
const MAX_GROWTH_BYTES_PER_S: f64 = 8e9;
const MIN_RESIDENT_SIZE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RESIDENT_SIZE_INTERVAL: Duration = Duration::from_secs(1);

thread_local! {
    /// The count and the bytes of this thread's incomplete batch. It has no destructor, so using it allocates nothing.
    static UNREPORTED: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

#[inline]
fn count_allocation(size_bytes: usize) {
    let (count, total_bytes) = UNREPORTED.get();
    UNREPORTED.set((count + 1, total_bytes.wrapping_add(size_bytes as u64)));
    if count + 1 >= COUNTED_BATCH_SIZE {
        report_allocations();
    }
}

#[cold]
fn report_allocations() {
    let (count, total_bytes) = UNREPORTED.take();
    ALLOCATION_COUNT.add_amount(count);
    ALLOCATED_BYTES.add_amount(total_bytes);
}

// SAFETY: Each method returns what `MiMalloc` returns for the same arguments, and counting neither allocates nor panics.
#[allow(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size());
        // SAFETY: The caller meets the same preconditions.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size());
        // SAFETY: The caller meets the same preconditions.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_allocation(new_size);
        // SAFETY: The caller meets the same preconditions, and `MiMalloc` has allocated `pointer`.
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller meets the same preconditions, and `MiMalloc` has allocated `pointer`.
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

/// Makes the allocator keep freed heap memory for reuse, unless `MIMALLOC_PURGE_DELAY` is set. Call it before
/// starting any thread.
///
/// A checkpoint's end frees hundreds of megabytes, which the node soon needs again. A virtual machine that reports
/// them to its host loses its network for an election timeout. See `journal/heap-reserve.md`.
#[allow(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn retain_freed_memory() {
    // SAFETY: It stores one integer in the allocator's table of options, which no other thread reads yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
}

/// Starts a thread that returns the freed heap memory whenever the process holds over seven eighths of `memory_bytes`.
/// The trees map their own memory, so they cannot reuse what the heap keeps.
pub fn release_memory_near_limit(memory_bytes: u64) -> std::io::Result<()> {
    let watch_size = move || {
        loop {
            let resident_bytes = release_memory_above(memory_bytes / 8 * 7);
            let headroom_bytes = (memory_bytes / 8 * 7).saturating_sub(resident_bytes.unwrap_or(0));
            let interval = Duration::from_secs_f64(headroom_bytes as f64 / MAX_GROWTH_BYTES_PER_S);
            std::thread::sleep(interval.clamp(MIN_RESIDENT_SIZE_INTERVAL, MAX_RESIDENT_SIZE_INTERVAL));
        }
    };
    std::thread::Builder::new().name("heap-release".into()).spawn(watch_size).map(drop)
}

/// Returns the resident size before the release.
#[allow(unsafe_code, reason = "the allocator's collection has no safe interface")]
fn release_memory_above(max_resident_bytes: u64) -> Option<u64> {
    let resident_bytes = read_resident_bytes();
    if resident_bytes.is_some_and(|resident_bytes| resident_bytes > max_resident_bytes) {
        // SAFETY: It has no precondition, and any thread may call it.
        unsafe { mi_collect(true) };
    }
    resident_bytes
}

/// Returns `None` on other systems than Linux.
fn read_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let size = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(size.trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allocations_and_their_bytes_are_counted() {
        let read_counters = || [ALLOCATION_COUNT.get_value(), ALLOCATED_BYTES.get_value()];
        let [start_count, start_bytes] = read_counters();
        (0..1_000 + COUNTED_BATCH_SIZE).for_each(|_| drop(std::hint::black_box(vec![1_u8; 100])));
        let [count, bytes] = read_counters();
        assert!(count >= start_count + 1_000 && bytes >= start_bytes + 100_000, "{count}, {bytes}");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn freed_memory_stays_resident_past_the_default_delay() {
        let read_resident_pages = || -> usize {
            std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse().unwrap()
        };
        let allocate_blocks = |count| std::hint::black_box(vec![vec![1_u8; 1 << 20]; count]);
        retain_freed_memory();
        let blocks = allocate_blocks(128);
        let page_count = read_resident_pages();
        drop(blocks);
        // The allocator purges when it next frees a block.
        std::thread::sleep(std::time::Duration::from_millis(1_500));
        drop(allocate_blocks(1));
        release_memory_above(u64::MAX);
        assert!(read_resident_pages() > page_count * 9 / 10);

        std::thread::spawn(|| release_memory_above(64 << 20)).join().unwrap();
        assert!(read_resident_pages() < page_count / 2, "the heap shrinks near the memory limit");
    }
}
