//! Shares the memory for large requests that are still arriving or queued, for large responses, or for rooms, so
//! that one caller cannot take all of it.

use std::collections::HashMap;
use std::sync::Arc;

use curlew_queue::is_within_share;
use parking_lot::Mutex;

use crate::rate_limits::Caller;

/// Input up to this size needs no reservation, so small requests are served while the pool is full.
pub(crate) const UNPOOLED_INPUT_BYTES: usize = 16 << 10;

/// A clone shares the pool.
#[derive(Clone)]
pub(crate) struct InputPool {
    limit_bytes: usize,
    usage: Arc<Mutex<Usage>>,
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
pub(crate) struct Reservation(Option<Box<ReservedBytes>>);

struct ReservedBytes {
    usage: Arc<Mutex<Usage>>,
    caller: Caller,
    size_bytes: usize,
}

impl InputPool {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, usage: Arc::default() }
    }

    /// Makes `reservation` cover `size_bytes`, and returns whether that is within its caller's share.
    /// Otherwise `reservation` is unchanged. `identify_caller` returns `None` for an admin, who is exempt so that a deploy always gets through.
    pub fn resize(
        &self,
        reservation: &mut Reservation,
        size_bytes: usize,
        identify_caller: impl FnOnce() -> Option<Caller>,
    ) -> bool {
        if size_bytes <= reservation.get_size_bytes().max(UNPOOLED_INPUT_BYTES) {
            reservation.shrink_to(size_bytes);
            return true;
        }
        let reserved_caller = reservation.0.as_ref().map(|reserved| reserved.caller.clone());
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
        usage.resize_reservation(reservation.0.get_or_insert_with(create_empty), size_bytes);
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
        self.0.as_ref().map_or(0, |reserved| reserved.size_bytes)
    }

    /// Releases the bytes in excess of `size_bytes`.
    pub fn shrink_to(&mut self, size_bytes: usize) {
        match &mut self.0 {
            _ if size_bytes <= UNPOOLED_INPUT_BYTES => self.0 = None,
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
