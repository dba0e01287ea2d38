//! The pending requests for the end of a log, on both sides. See `tail_fetch`.

use std::collections::BTreeMap;

use crate::membership::RaftId;

#[derive(Default)]
pub(crate) struct TailRequests {
    /// How many fetches this node has started. It selects the source of the next.
    pub fetch_count: usize,
    /// The source of the running fetch, and the index after which its next part starts.
    pub awaited: Option<(RaftId, u64)>,
    /// The voters that wait for a read of this node's WAL, each with the index after which it starts.
    pub waiting_for_wal: BTreeMap<RaftId, u64>,
}
