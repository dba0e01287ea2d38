//! The process's allocator, and its setting for a node.

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the crate does not name. A test checks the number.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// Makes the allocator keep freed heap memory for reuse, unless `MIMALLOC_PURGE_DELAY` is set. Call it before
/// starting any thread.
///
/// A checkpoint's end frees hundreds of megabytes, which the node soon needs again. A virtual machine that reports
/// them to its host loses its network for an election timeout. See `journal/heap-reserve.md`.
#[allow(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn retain_freed_memory() {
    // SAFETY: It stores one integer in the allocator's table of options, which no other thread reads yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, -1) };
}

#[cfg(test)]
mod tests {
    use super::*;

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
        assert!(read_resident_pages() > page_count * 9 / 10);
    }
}
