//! The arenas from which a call allocates its first small objects. They lie outside the snapshot.
//!
//! Every call writes to most of them, so as part of the snapshot they would add many pages to each restore. But the
//! contents of a free block mean nothing, so an arena is as good as new once all of its blocks are free again.

use std::ffi::c_void;

use super::layout::{Arena, BlockHeader};

/// The largest request that QuickJS serves from an arena.
const MAX_REQUEST_BYTES: usize = 504;
/// Requests are rounded up to a multiple of this, or of a multiple of it.
const REQUEST_STEP_BYTES: usize = 8;

/// An arena whose first block is allocated for ever, so that the engine never frees the arena.
pub(super) struct CallArena {
    arena: *mut Arena,
    links: [*mut c_void; 4],
    block_bytes: usize,
}

impl CallArena {
    /// Fills every free block below the address `start`, where calls would otherwise scatter their objects over the
    /// snapshot. Returns one new arena for each block size.
    ///
    /// # Safety
    /// `runtime` must be live and idle, have no arena from `start` on, and allocate new ones only there.
    pub(super) unsafe fn create_all(runtime: *mut qjs::JSRuntime, start: usize) -> Vec<Self> {
        let mut arenas: Vec<Self> = Vec::new();
        for request_bytes in (REQUEST_STEP_BYTES..=MAX_REQUEST_BYTES).step_by(REQUEST_STEP_BYTES) {
            if arenas.last().is_some_and(|last| request_bytes + size_of::<BlockHeader>() <= last.block_bytes)
            {
                continue;
            }
            // SAFETY: the runtime is live. The blocks are leaked on purpose.
            let mut blocks =
                std::iter::repeat_with(|| unsafe { qjs::js_malloc_rt(runtime, request_bytes as _) });
            let block =
                blocks.find(|block| !(1..start).contains(&block.addr())).filter(|block| !block.is_null());
            let block = block.expect("the arenas fit in the memory limit");
            // SAFETY: the block is the first of a new arena, whose header precedes it.
            unsafe {
                let header = BlockHeader::locate(block);
                let arena = header.cast::<Arena>().sub(1);
                let counts = ((*header).index, (*arena).used_block_count, (*arena).first_free_index);
                assert_eq!(counts, (0, 1, 1), "layout.rs matches the engine's arenas");
                let block_bytes =
                    qjs::js_malloc_usable_size_rt(runtime, block) as usize + size_of::<BlockHeader>();
                arenas.push(Self { arena, links: (*arena).links, block_bytes });
            }
        }
        arenas
    }

    /// Frees every block that a call left, and gives the arena the links that it had at the snapshot.
    ///
    /// # Safety
    /// The runtime must be live and idle, and have just been restored to the snapshot that followed
    /// [`Self::create_all`].
    #[inline]
    pub(super) unsafe fn reset(&self) {
        // SAFETY: the arena is never freed, and the snapshot refers to none of its blocks.
        unsafe {
            (*self.arena).links = self.links;
            if (*self.arena).used_block_count == 1 {
                return;
            }
            let block_count = (*self.arena).block_count;
            for index in 1..block_count {
                let header =
                    self.arena.add(1).byte_add(usize::from(index) * self.block_bytes).cast::<BlockHeader>();
                (*header).index = if index + 1 == block_count { BlockHeader::NO_INDEX } else { index + 1 };
            }
            (*self.arena).used_block_count = 1;
            (*self.arena).first_free_index = 1;
        }
    }
}
