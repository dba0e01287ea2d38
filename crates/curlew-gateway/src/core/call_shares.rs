//! Each caller's part of a shard's pool of unanswered requests.

use std::collections::HashMap;
use std::sync::Arc;

use curlew_protocol::link::{Call, RequestId};
use curlew_queue::is_within_share;
use curlew_types::{Auth, CallError, SystemCode};

use super::requests::REQUEST_OVERHEAD_BYTES;

/// A request is charged to its caller only if the pool's use exceeds its limit divided by this, so that a shard without a
/// backlog does no work for each call.
const UNCHARGED_DIVISOR: usize = 4;

/// Admins are exempt.
fn is_charged(auth: &Auth, used_bytes: usize, limit_bytes: usize) -> bool {
    used_bytes > limit_bytes / UNCHARGED_DIVISOR && !auth.is_admin()
}

/// The maps are never iterated, so their order cannot affect behaviour.
#[derive(Default)]
pub(super) struct CallShares {
    charges: HashMap<RequestId, (Option<Arc<str>>, usize)>,
    /// No value is 0.
    bytes_by_caller: HashMap<Option<Arc<str>>, usize>,
}

impl CallShares {
    /// Fails if the caller `auth` has its share of a pool of `limit_bytes`, in which a further request would make
    /// `used_bytes`.
    pub fn check_share(&self, auth: &Auth, used_bytes: usize, limit_bytes: usize) -> Result<(), CallError> {
        let get_own_bytes = || self.bytes_by_caller.get(auth.get_caller()).copied().unwrap_or(0);
        if is_charged(auth, used_bytes, limit_bytes)
            && !is_within_share(get_own_bytes(), used_bytes, limit_bytes)
        {
            let message = "too many of the caller's requests await an answer; retry";
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        Ok(())
    }

    /// Charges the `size_bytes` of call or join `id` to its caller. `used_bytes` includes them.
    pub fn charge_request(
        &mut self,
        id: RequestId,
        auth: &Auth,
        size_bytes: usize,
        used_bytes: usize,
        limit_bytes: usize,
    ) {
        if is_charged(auth, used_bytes, limit_bytes) {
            *self.bytes_by_caller.entry(auth.get_caller().clone()).or_default() += size_bytes;
            self.charges.insert(id, (auth.get_caller().clone(), size_bytes));
        }
    }

    /// Charges `call` to its caller, unless that has its share of a pool of `limit_bytes` with `used_bytes` in use.
    pub fn charge_call(
        &mut self,
        id: RequestId,
        call: &Call,
        used_bytes: usize,
        limit_bytes: usize,
    ) -> Result<(), CallError> {
        let size_bytes = REQUEST_OVERHEAD_BYTES + call.arguments.payload.0.len();
        self.check_share(&call.auth, used_bytes + size_bytes, limit_bytes)?;
        self.charge_request(id, &call.auth, size_bytes, used_bytes + size_bytes, limit_bytes);
        Ok(())
    }

    /// Ends the charge of the answered call or join `id`, if it has one.
    pub fn release_call(&mut self, id: RequestId) {
        if !self.charges.is_empty()
            && let Some((caller, size_bytes)) = self.charges.remove(&id)
        {
            let own_bytes = self.bytes_by_caller.get_mut(&caller).expect("a charged call's caller has a sum");
            *own_bytes -= size_bytes;
            if *own_bytes == 0 {
                self.bytes_by_caller.remove(&caller);
            }
        }
    }
}
