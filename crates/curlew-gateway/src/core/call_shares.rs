//! Each caller's part of a shard's pool of unanswered requests.

use std::collections::HashMap;
use std::sync::Arc;

use curlew_protocol::link::{Call, RequestId};
use curlew_queue::is_within_share;
use curlew_types::{CallError, SystemCode};

use super::requests::REQUEST_OVERHEAD_BYTES;

/// A call is charged to its caller only if the pool's use exceeds its limit divided by this, so that a shard without a
/// backlog does no work for each call.
const UNCHARGED_DIVISOR: usize = 4;

/// The maps are never iterated, so their order cannot affect behaviour.
#[derive(Default)]
pub(super) struct CallShares {
    charges: HashMap<RequestId, (Option<Arc<str>>, usize)>,
    /// No value is 0.
    bytes_by_caller: HashMap<Option<Arc<str>>, usize>,
}

impl CallShares {
    /// Charges `call` to its caller, unless that has its share of a pool of `limit_bytes` with `used_bytes` in use.
    /// Admins are exempt.
    pub fn charge_call(
        &mut self,
        id: RequestId,
        call: &Call,
        used_bytes: usize,
        limit_bytes: usize,
    ) -> Result<(), CallError> {
        if used_bytes <= limit_bytes / UNCHARGED_DIVISOR || call.auth.is_admin() {
            return Ok(());
        }
        let (caller, size_bytes) =
            (call.auth.get_caller(), REQUEST_OVERHEAD_BYTES + call.arguments.payload.0.len());
        let own_bytes = self.bytes_by_caller.get(caller).copied().unwrap_or(0);
        if !is_within_share(own_bytes, used_bytes + size_bytes, limit_bytes) {
            let message = "too many of the caller's requests await an answer; retry";
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        self.bytes_by_caller.insert(caller.clone(), own_bytes + size_bytes);
        self.charges.insert(id, (caller.clone(), size_bytes));
        Ok(())
    }

    /// Ends the charge of the answered call `id`, if it has one.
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
