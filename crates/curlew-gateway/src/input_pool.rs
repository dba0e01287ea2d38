//! Shares the memory for large requests that are still arriving or queued, for large responses, or for rooms, so
//! that one caller cannot take all of it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use curlew_queue::is_within_share;
use parking_lot::Mutex;

use crate::rate_limits::Caller;

/// Input up to this size is *small*, and is never refused, so small requests are served while the pool is full.
/// A shard bounds the sum in `core/small_buffers.rs`, and the limit on HTTP connections does so for those.
pub(crate) const UNPOOLED_INPUT_BYTES: usize = 16 << 10;

/// A clone shares the pool.
#[derive(Clone)]
pub(crate) struct InputPool {
    limit_bytes: usize,
    usage: Arc<Mutex<Usage>>,
    small_usage: Arc<SmallUsage>,
}

#[derive(Default)]
struct SmallUsage {
    /// The sum of all growth of reservations up to [`UNPOOLED_INPUT_BYTES`] each.
    growth_bytes: AtomicU64,
    /// The part of `growth_bytes` that the last measurement found to be released or exempt.
    released_bytes: AtomicU64,
}

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    /// Addresses are cheap, so callers without a token also have one share together.
    anonymous_bytes: usize,
    /// Never iterated, so its order cannot affect behaviour. No value is 0.
    bytes_by_caller: HashMap<Caller, usize>,
}

/// One request's part of a pool, which it holds until it is dropped.
#[derive(Default)]
pub(crate) struct Reservation {
    /// Is `None` while the reservation is small.
    reserved: Option<Box<ReservedBytes>>,
    /// Its size, up to [`UNPOOLED_INPUT_BYTES`].
    capped_bytes: usize,
    start_offset: u64,
}

struct ReservedBytes {
    usage: Arc<Mutex<Usage>>,
    caller: Caller,
    size_bytes: usize,
}

impl InputPool {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, usage: Arc::default(), small_usage: Arc::default() }
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Returns the last size given to [`Self::record_small_bytes`], plus the growth of small reservations since then.
    pub fn estimate_small_bytes(&self) -> u64 {
        let SmallUsage { growth_bytes, released_bytes } = &*self.small_usage;
        growth_bytes.load(Ordering::Relaxed).wrapping_sub(released_bytes.load(Ordering::Relaxed))
    }

    /// Records the measured size of the small reservations.
    pub fn record_small_bytes(&self, size_bytes: usize) {
        let SmallUsage { growth_bytes, released_bytes } = &*self.small_usage;
        released_bytes
            .store(growth_bytes.load(Ordering::Relaxed).wrapping_sub(size_bytes as u64), Ordering::Relaxed);
    }

    /// Makes `reservation` cover `size_bytes`, and returns whether that is within its caller's share.
    /// Otherwise `reservation` is unchanged. `identify_caller` returns `None` for an admin, who is exempt so that a deploy always gets through.
    pub fn resize(
        &self,
        reservation: &mut Reservation,
        size_bytes: usize,
        identify_caller: impl FnOnce() -> Option<Caller>,
    ) -> bool {
        let capped_bytes = size_bytes.min(UNPOOLED_INPUT_BYTES);
        if size_bytes <= reservation.get_size_bytes().max(UNPOOLED_INPUT_BYTES) {
            reservation.release_reserved_bytes(size_bytes);
        } else if !self.reserve_bytes(reservation, size_bytes, identify_caller) {
            return false;
        }
        let previous_bytes = std::mem::replace(&mut reservation.capped_bytes, capped_bytes);
        if capped_bytes != previous_bytes {
            let growth_bytes = capped_bytes.saturating_sub(previous_bytes) as u64;
            let offset = self.small_usage.growth_bytes.fetch_add(growth_bytes, Ordering::Relaxed);
            if previous_bytes == 0 || growth_bytes == 0 {
                reservation.start_offset = offset;
            }
        }
        true
    }

    fn reserve_bytes(
        &self,
        reservation: &mut Reservation,
        size_bytes: usize,
        identify_caller: impl FnOnce() -> Option<Caller>,
    ) -> bool {
        let reserved_caller = reservation.reserved.as_ref().map(|reserved| reserved.caller.clone());
        let Some(caller) = reserved_caller.or_else(identify_caller) else { return true };
        let (usage, previous_bytes) = (&mut *self.usage.lock(), reservation.get_size_bytes());
        let own_bytes = usage.bytes_by_caller.get(&caller).copied().unwrap_or(0) - previous_bytes;
        // One address gets half of a subject's share, which leaves a part of the common share to the others.
        let charged_bytes = match caller {
            Caller::Anonymous(_) => (usage.anonymous_bytes - previous_bytes).max(2 * own_bytes),
            Caller::Subject(_) => own_bytes,
        };
        if !is_within_share(charged_bytes, usage.total_bytes - previous_bytes + size_bytes, self.limit_bytes)
        {
            return false;
        }
        let create_empty =
            || Box::new(ReservedBytes { usage: Arc::clone(&self.usage), caller, size_bytes: 0 });
        usage.resize_reservation(reservation.reserved.get_or_insert_with(create_empty), size_bytes);
        true
    }
}

impl Usage {
    fn resize_reservation(&mut self, reserved: &mut ReservedBytes, size_bytes: usize) {
        let previous_bytes = std::mem::replace(&mut reserved.size_bytes, size_bytes);
        let update_count = |count: &mut usize| *count = *count - previous_bytes + size_bytes;
        update_count(&mut self.total_bytes);
        if matches!(reserved.caller, Caller::Anonymous(_)) {
            update_count(&mut self.anonymous_bytes);
        }
        let own_bytes = self.bytes_by_caller.entry(reserved.caller.clone()).or_default();
        update_count(own_bytes);
        if *own_bytes == 0 {
            self.bytes_by_caller.remove(&reserved.caller);
        }
    }
}

impl Reservation {
    pub fn get_size_bytes(&self) -> usize {
        self.reserved.as_ref().map_or(0, |reserved| reserved.size_bytes)
    }

    /// Returns its size if it is small, and otherwise 0.
    pub fn get_small_bytes(&self) -> usize {
        if self.reserved.is_some() { 0 } else { self.capped_bytes }
    }

    /// Returns the pool's total growth at the last resize that found it empty or shrank it. An older buffer has less.
    pub fn get_start_offset(&self) -> u64 {
        self.start_offset
    }

    /// Releases the bytes in excess of `size_bytes`.
    pub fn shrink_to(&mut self, size_bytes: usize) {
        self.capped_bytes = self.capped_bytes.min(size_bytes);
        self.release_reserved_bytes(size_bytes);
    }

    fn release_reserved_bytes(&mut self, size_bytes: usize) {
        match &mut self.reserved {
            _ if size_bytes <= UNPOOLED_INPUT_BYTES => self.reserved = None,
            Some(reserved) if size_bytes < reserved.size_bytes => {
                Arc::clone(&reserved.usage).lock().resize_reservation(reserved, size_bytes);
            }
            _ => {}
        }
    }
}

impl Drop for ReservedBytes {
    fn drop(&mut self) {
        Arc::clone(&self.usage).lock().resize_reservation(self, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLOAD_BYTES: usize = 1 << 20;

    fn fill_pool(pool: &InputPool, get_caller: impl Fn(u8) -> Caller) -> Vec<Reservation> {
        let reserve = |index| {
            let mut reservation = Reservation::default();
            pool.resize(&mut reservation, UPLOAD_BYTES, || Some(get_caller(index))).then_some(reservation)
        };
        (0..=u8::MAX).map_while(reserve).collect()
    }

    #[test]
    fn each_kind_of_caller_leaves_a_share_and_releases_its_own() {
        let pool = InputPool::new(100 * UPLOAD_BYTES);
        let one_address = fill_pool(&pool, |_| Caller::Anonymous([10, 0, 0, 0].into()));
        let many_addresses = fill_pool(&pool, |index| Caller::Anonymous([10, 0, 1, index].into()));
        let subject = fill_pool(&pool, |_| Caller::Subject("ann".into()));
        let reservations = [one_address, many_addresses, subject];
        assert_eq!(reservations.each_ref().map(Vec::len), [60, 15, 18]);
        assert!(pool.resize(&mut Reservation::default(), 16 * UPLOAD_BYTES, || None));
        drop(reservations);
        let usage = pool.usage.lock();
        assert_eq!((usage.total_bytes, usage.anonymous_bytes, usage.bytes_by_caller.len()), (0, 0, 0));
    }
}
