//! Shares the outcome table between subjects, so that none can use it up for the others.
//!
//! Outcomes with large results have one budget, and all other outcomes another. No stored outcome is ever
//! evicted, since a retry must find it. Instead, the more of a budget a subject holds, the earlier it is refused.
//!
//! The callers without a token have one share. Past it, each group of their addresses still gets an equal part of it.
//! Past that, each network of the group gets a small part, until the subjects' share has halved five times.

use std::ops::{AddAssign, Sub};

use curlew_types::limits::{ADDRESS_GROUP_COUNT, MAX_SMALL_RESULT_BYTES};
use curlew_types::{
    ACKNOWLEDGE_PROCEDURE, AddressGroup, CallError, CallId, CallResult, RESERVED_PREFIX, SystemCode,
};
use serde::{Deserialize, Serialize};

use crate::outcomes::{get_address_group_bytes, get_subject_bytes, has_session};
use crate::{CallOriginOf, Text, Version};

/// The share at which the halving ends.
const MIN_SHARE_BYTES: u64 = 1 << 10;
/// The share in the last eighth of a budget. It admits a subject that has one session.
const LAST_SHARE_BYTES: u64 = 256;
/// A network may hold a share divided by this.
const NETWORKS_PER_SHARE: u64 = 256;
/// Networks get nothing below the largest share divided by this, so that no number of them can shrink it much further.
const MAX_SHARE_DIVISOR_FOR_NETWORKS: u64 = 32;

/// The sizes of some outcomes by budget, or a change of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutcomeBytes {
    pub(crate) small: i64,
    pub(crate) large: i64,
}

impl OutcomeBytes {
    pub(crate) const ZERO: Self = Self { small: 0, large: 0 };

    fn compute_total(self) -> u64 {
        (self.small + self.large) as u64
    }
}

impl Sub for OutcomeBytes {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { small: self.small - other.small, large: self.large - other.large }
    }
}

impl AddAssign for OutcomeBytes {
    fn add_assign(&mut self, other: Self) {
        *self = Self { small: self.small + other.small, large: self.large + other.large };
    }
}

struct Budget {
    used_bytes: u64,
    max_bytes: u64,
    max_share_bytes: u64,
    /// The part of the budget's second half over which the share halves.
    halving_bytes: u64,
}

impl Budget {
    /// Returns what one subject may hold now. From half of the budget on, that halves in equal
    /// steps from `max_share_bytes` to [`MIN_SHARE_BYTES`], so each step takes twice as many subjects to fill.
    fn compute_share_bytes(&self, is_admin: bool) -> u64 {
        let half_bytes = self.max_bytes / 2;
        if is_admin || self.used_bytes < half_bytes {
            return self.max_share_bytes;
        }
        if self.used_bytes >= self.max_bytes {
            return 0;
        }
        if self.used_bytes >= self.max_bytes / 8 * 7 {
            return LAST_SHARE_BYTES.min(self.max_share_bytes);
        }
        let step_count = u64::from((self.max_share_bytes / MIN_SHARE_BYTES).max(1).ilog2());
        let step_index = (self.used_bytes - half_bytes) * step_count / self.halving_bytes.max(1);
        self.max_share_bytes >> step_index.min(step_count)
    }
}

/// Returns whether `call` is an admin's command, or any call of the leader, which is the only admin without a subject.
fn is_exempt_from_budgets(call: &CallOriginOf<impl Text>, is_admin: bool) -> bool {
    is_admin && (call.subject.is_none() || call.procedure.starts_with(RESERVED_PREFIX))
}

/// Returns whether `call` is an acknowledgement that leaves its session with no other outcome.
fn is_final_acknowledgement(call: &CallOriginOf<impl Text>) -> bool {
    let (CallId::Session { number, .. }, Some(order)) = (&call.call_id, call.order) else { return false };
    &*call.procedure == ACKNOWLEDGE_PROCEDURE && order.lowest >= *number
}

impl Version {
    /// Returns the size of the outcome table.
    pub fn outcome_bytes(&self) -> u64 {
        self.metadata().outcome_bytes.compute_total()
    }

    /// Returns the part of [`Self::outcome_bytes`] that outcomes with large results take.
    pub fn large_outcome_bytes(&self) -> u64 {
        self.metadata().outcome_bytes.large as u64
    }

    /// Returns the size of `subject`'s part of the outcome table. All anonymous callers share one part.
    pub fn get_subject_outcome_bytes(&self, subject: Option<&str>) -> u64 {
        get_subject_bytes(self.store(), subject).compute_total()
    }

    /// Returns whether `call`, which has no outcome yet, must be refused because its subject holds its share
    /// of the small outcomes. Only an admin's own outcomes count against an admin.
    pub fn is_outcome_table_full(&self, call: &CallOriginOf<impl Text>, is_admin: bool) -> bool {
        let used_bytes = self.metadata().outcome_bytes.small as u64;
        let max_bytes = self.config().max_outcome_table_bytes;
        let max_share_bytes = self.config().max_outcome_bytes_per_subject;
        // A subject can pass its share by one outcome, so the last quarter is for subjects that hold almost nothing.
        let budget = Budget { used_bytes, max_bytes, max_share_bytes, halving_bytes: max_bytes / 4 };
        let share_bytes = budget.compute_share_bytes(is_admin);
        if used_bytes < share_bytes || is_exempt_from_budgets(call, is_admin) {
            return false;
        }
        let held_bytes = get_subject_bytes(self.store(), call.subject.as_deref()).small as u64;
        if held_bytes < share_bytes {
            return false;
        }
        // A session's next outcome usually replaces its last, so new sessions and keys are refused first.
        let is_established = has_session(self.store(), call);
        let allowed_bytes = if is_established { share_bytes.saturating_mul(2) } else { share_bytes };
        !(held_bytes < allowed_bytes
            || (is_established && is_final_acknowledgement(call))
            || (self.list_address_parts(call, &budget))
                .any(|(bytes, part_count)| (bytes.small as u64) < allowed_bytes / part_count))
    }

    /// Returns the size of the outcomes of `call`'s address group and of its network, as far as `budget` has parts for
    /// them, each with the number of such parts in a share.
    fn list_address_parts(
        &self,
        call: &CallOriginOf<impl Text>,
        budget: &Budget,
    ) -> impl Iterator<Item = (OutcomeBytes, u64)> {
        let has_network_parts =
            budget.compute_share_bytes(false) >= budget.max_share_bytes / MAX_SHARE_DIVISOR_FOR_NETWORKS;
        let group = call.address_group.filter(|_| call.subject.is_none());
        let parts = [
            (group.map(|group| AddressGroup { network: None, ..group }), ADDRESS_GROUP_COUNT as u64),
            (group.filter(|group| has_network_parts && group.network.is_some()), NETWORKS_PER_SHARE),
        ];
        parts.into_iter().filter_map(|(group, part_count)| {
            Some((get_address_group_bytes(self.store(), group?), part_count))
        })
    }

    /// Fails if `result` is a call's large result, and its subject's share of those has no capacity for it.
    #[inline]
    pub(crate) fn check_result_budget(
        &self,
        call: &CallOriginOf<impl Text>,
        result: &CallResult,
        is_admin: bool,
    ) -> Result<(), CallError> {
        let result_bytes = result.as_ref().map_or_else(CallError::size_bytes, |value| value.0.len());
        if result_bytes <= MAX_SMALL_RESULT_BYTES || is_exempt_from_budgets(call, is_admin) {
            return Ok(());
        }
        let max_bytes = self.config().max_large_outcome_bytes;
        let (used_bytes, halving_bytes) = (self.large_outcome_bytes(), max_bytes / 8 * 3);
        let budget = Budget { used_bytes, max_bytes, max_share_bytes: max_bytes / 2, halving_bytes };
        let share_bytes = budget.compute_share_bytes(is_admin);
        let fits_share = |held_bytes: i64| held_bytes as u64 + result_bytes as u64 <= share_bytes;
        if fits_share(get_subject_bytes(self.store(), call.subject.as_deref()).large)
            || self.list_address_parts(call, &budget).any(|(bytes, part_count)| {
                (bytes.large as u64) < share_bytes / part_count && fits_share(bytes.large)
            })
        {
            return Ok(());
        }
        let message = format!(
            "the call changed nothing, because its result has {result_bytes} bytes and the caller's budget for \
             stored results of over {MAX_SMALL_RESULT_BYTES} bytes is full"
        );
        Err(CallError::system(SystemCode::ResultStorageFull, message))
    }
}
