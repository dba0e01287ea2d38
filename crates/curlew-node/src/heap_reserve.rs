//! Resident heap memory that a busy node keeps for the moment at which it becomes the leader.
//!
//! A new leader's threads allocate about 75 MiB at once, and in a virtual machine each new 2 MiB page stops its
//! thread for milliseconds. The allocator reuses the freed reserve instead. See `journal/heap-reserve.md`.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const MAX_RESERVE_BYTES: u64 = 96 << 20;
/// The reserve is at most the node's memory divided by this.
const MEMORY_DIVISOR: u64 = 128;
const BLOCK_BYTES: usize = 1 << 20;
const BLOCK_INTERVAL: Duration = Duration::from_millis(10);
/// Filling it again sooner would take the freed memory back while the new leader needs it.
const REFILL_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Empty,
    Held,
    Released,
}

#[derive(Default)]
pub(crate) struct HeapReserve {
    phase: Mutex<Phase>,
    changed: Condvar,
}

impl HeapReserve {
    /// Starts to fill the reserve, unless it is held or was just released.
    pub fn request_memory(&self) {
        self.replace_phase(Phase::Empty, Phase::Held);
    }

    /// Frees the reserve, if it is held.
    pub fn release_memory(&self) {
        self.replace_phase(Phase::Held, Phase::Released);
    }

    fn replace_phase(&self, expected: Phase, next: Phase) {
        let mut phase = self.phase.lock();
        if *phase == expected {
            *phase = next;
            self.changed.notify_one();
        }
    }

    /// Makes this thread the reserve's owner, until the process exits.
    pub fn run_thread(&self, memory_bytes: u64) -> ! {
        let block_count = (memory_bytes / MEMORY_DIVISOR).min(MAX_RESERVE_BYTES) as usize / BLOCK_BYTES;
        loop {
            self.changed.wait_while(&mut self.phase.lock(), |phase| *phase == Phase::Empty);
            let mut blocks = Vec::new();
            while blocks.len() < block_count && *self.phase.lock() == Phase::Held {
                // Zeros would leave the pages untouched.
                blocks.push(std::hint::black_box(vec![1_u8; BLOCK_BYTES]));
                std::thread::sleep(BLOCK_INTERVAL);
            }
            self.changed.wait_while(&mut self.phase.lock(), |phase| *phase == Phase::Held);
            drop(blocks);
            std::thread::sleep(REFILL_DELAY);
            self.replace_phase(Phase::Released, Phase::Empty);
        }
    }
}
