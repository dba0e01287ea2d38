//! The process's allocator, and its setting for a node.

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the crate does not name. A test checks the number.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Longer than any process lives. With purging disabled instead, the allocator could not purge on request either.
const PURGE_DELAY_MS: std::ffi::c_long = 1 << 40;
const RESIDENT_SIZE_INTERVAL: Duration = Duration::from_millis(50);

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
            release_memory_above(memory_bytes / 8 * 7);
            std::thread::sleep(RESIDENT_SIZE_INTERVAL);
        }
    };
    std::thread::Builder::new().name("heap-release".into()).spawn(watch_size).map(drop)
}

#[allow(unsafe_code, reason = "the allocator's collection has no safe interface")]
fn release_memory_above(max_resident_bytes: u64) {
    if read_resident_bytes().is_some_and(|resident_bytes| resident_bytes > max_resident_bytes) {
        // SAFETY: It has no precondition, and any thread may call it.
        unsafe { mi_collect(true) };
    }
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
