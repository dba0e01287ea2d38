//! Shares the memory for large requests that are still arriving, so that slow uploads cannot take all of it.

use std::collections::HashMap;
use std::sync::Arc;

use curlew_queue::is_within_share;
use parking_lot::Mutex;

use crate::rate_limits::Caller;

/// Input up to this size needs no reservation, so small requests are served while the pool is full.
const UNPOOLED_INPUT_BYTES: usize = 16 << 10;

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
    /// `identify_caller` returns `None` for an admin, who is exempt so that a deploy always gets through.
    pub fn resize(
        &self,
        reservation: &mut Reservation,
        size_bytes: usize,
        identify_caller: impl FnOnce() -> Option<Caller>,
    ) -> bool {
        reservation.0 = None;
        let Some(caller) = (size_bytes > UNPOOLED_INPUT_BYTES).then(identify_caller).flatten() else {
            return true;
        };
        let usage = &mut *self.usage.lock();
        let is_anonymous = matches!(caller, Caller::Anonymous(_));
        let fits =
            |own_bytes: usize| is_within_share(own_bytes, usage.total_bytes + size_bytes, self.limit_bytes);
        let own_bytes = usage.bytes_by_caller.get(&caller).copied().unwrap_or(0);
        // One address gets half of a subject's share, which leaves a part of the common share to the others.
        if !fits(if is_anonymous { usage.anonymous_bytes.max(2 * own_bytes) } else { own_bytes }) {
            return false;
        }
        usage.total_bytes += size_bytes;
        usage.anonymous_bytes += if is_anonymous { size_bytes } else { 0 };
        usage.bytes_by_caller.insert(caller.clone(), own_bytes + size_bytes);
        reservation.0 = Some(Box::new(ReservedBytes { usage: Arc::clone(&self.usage), caller, size_bytes }));
        true
    }
}

impl Drop for ReservedBytes {
    fn drop(&mut self) {
        let usage = &mut *self.usage.lock();
        usage.total_bytes -= self.size_bytes;
        usage.anonymous_bytes -=
            if matches!(self.caller, Caller::Anonymous(_)) { self.size_bytes } else { 0 };
        let own_bytes = usage.bytes_by_caller.get_mut(&self.caller).expect("a reservation is counted");
        *own_bytes -= self.size_bytes;
        if *own_bytes == 0 {
            usage.bytes_by_caller.remove(&self.caller);
        }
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
