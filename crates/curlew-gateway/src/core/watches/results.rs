//! The results that evaluations and watches share, and the count of their memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use curlew_protocol::patch::apply_patch;
use curlew_types::{CallResult, Payload, ValueError};

use crate::response::measure_result;

/// What a result counts besides its text: its own allocation, and an evaluation's.
const RESULT_OVERHEAD_BYTES: usize = 384;

/// One result of an evaluation. It counts against its [`ResultAllocator`] until it is dropped.
pub(super) struct SharedResult {
    serial_number: u64,
    value: CallResult,
    /// The patch that the node sent it as, with the serial number of its base.
    patch: Option<(u64, Payload)>,
    total_bytes: Arc<AtomicUsize>,
}

impl SharedResult {
    /// Returns a number that no other result of the shard has had.
    pub fn get_serial_number(&self) -> u64 {
        self.serial_number
    }

    pub fn get_value(&self) -> &CallResult {
        &self.value
    }

    /// Returns the node's patch, if it builds this result from `base`.
    pub fn get_patch(&self, base: &Self) -> Option<&Payload> {
        self.patch
            .as_ref()
            .filter(|(base_number, _)| *base_number == base.serial_number)
            .map(|(_, patch)| patch)
    }

    pub fn get_size_bytes(&self) -> usize {
        RESULT_OVERHEAD_BYTES
            + self.patch.as_ref().map_or(0, |(_, patch)| patch.0.len())
            + self.get_value_bytes()
    }

    pub fn get_value_bytes(&self) -> usize {
        measure_result(&self.value)
    }
}

impl Drop for SharedResult {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.get_size_bytes(), Ordering::Relaxed);
    }
}

#[derive(Default)]
pub(super) struct ResultAllocator {
    last_serial_number: u64,
    total_bytes: Arc<AtomicUsize>,
}

impl ResultAllocator {
    pub fn share_result(&mut self, value: CallResult) -> Arc<SharedResult> {
        self.allocate_result(value, None)
    }

    /// Returns the result that `patch` builds from `base`.
    pub fn patch_result(
        &mut self,
        base: &SharedResult,
        patch: Payload,
    ) -> Result<Arc<SharedResult>, ValueError> {
        let value = apply_patch(base.value.as_ref().unwrap_or(&Payload::NULL), &patch)?;
        Ok(self.allocate_result(Ok(value), Some((base.serial_number, patch))))
    }

    fn allocate_result(&mut self, value: CallResult, patch: Option<(u64, Payload)>) -> Arc<SharedResult> {
        self.last_serial_number += 1;
        let (serial_number, total_bytes) = (self.last_serial_number, Arc::clone(&self.total_bytes));
        let result = SharedResult { serial_number, value, patch, total_bytes };
        self.total_bytes.fetch_add(result.get_size_bytes(), Ordering::Relaxed);
        Arc::new(result)
    }

    /// Returns the size of the results that still exist.
    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes.load(Ordering::Relaxed)
    }
}
