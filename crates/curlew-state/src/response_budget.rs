//! Bounds the attempts of actions in flight, whose responses the size limit cannot refuse.

use curlew_types::ClusterVersion;
use curlew_types::http::AttemptOutcome;
use curlew_types::limits::{MAX_HTTP_BODY_BYTES, MAX_HTTP_HEAD_BYTES};

use crate::Version;
use crate::actions::read_excess_bytes;

const MAX_RESPONSE_BYTES: u64 = (MAX_HTTP_HEAD_BYTES + MAX_HTTP_BODY_BYTES) as u64;
/// The reserve for responses under any limit.
const MIN_RESERVE_BYTES: u64 = 4 * MAX_RESPONSE_BYTES;
/// What a task grows by when it stores an outcome, besides the response's headers and body.
const OUTCOME_OVERHEAD_BYTES: u64 = 256;

/// Returns what a task grows by when it stores `outcome`, at most.
pub(crate) fn count_stored_bytes(outcome: &AttemptOutcome) -> u64 {
    outcome.count_response_bytes() as u64 + OUTCOME_OVERHEAD_BYTES
}

/// One leadership's capacity for responses.
#[derive(Default)]
pub struct ResponseBudget {
    /// The part of [`MIN_RESERVE_BYTES`] that stored responses have not used. Data that is past the limit for another
    /// reason, such as a lowered limit, does not reduce it, because that data may be the queue of actions itself.
    credit_bytes: Option<u64>,
}

impl ResponseBudget {
    /// Returns how many responses of the greatest size may still be stored at `version`. No more attempts may be in
    /// flight.
    pub fn count_storable_responses(&mut self, version: &Version) -> usize {
        let limit = version.size_limit();
        let max_bytes =
            limit.max_data_bytes.saturating_add(limit.compute_reserve_bytes().max(MIN_RESERVE_BYTES));
        let free_bytes = max_bytes.saturating_sub(version.data_bytes());
        // Responses stop short of `max_bytes`, so an election gives no credit for a reserve that they have used.
        let credit_bytes = self.credit_bytes.get_or_insert_with(|| match free_bytes {
            0 => MIN_RESERVE_BYTES,
            ..MAX_RESPONSE_BYTES if version.get_cluster_version() >= ClusterVersion::SECOND => {
                MIN_RESERVE_BYTES.saturating_sub(read_excess_bytes(version.store()))
            }
            _ => 0,
        });
        *credit_bytes = free_bytes.min(MIN_RESERVE_BYTES).max(*credit_bytes);
        (free_bytes.max(*credit_bytes) / MAX_RESPONSE_BYTES).try_into().unwrap_or(usize::MAX)
    }

    /// Counts `outcome`, which has committed without its handler.
    pub fn charge_outcome(&mut self, outcome: &AttemptOutcome) {
        if let Some(credit_bytes) = &mut self.credit_bytes {
            *credit_bytes = credit_bytes.saturating_sub(count_stored_bytes(outcome));
        }
    }
}
