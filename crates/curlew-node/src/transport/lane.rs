//! The kinds of traffic between two nodes, and the connections that carry each.

use std::ops::Range;

/// One TCP flow between virtual machines may carry a tenth of what their network does.
const BULK_CONNECTION_COUNT: usize = 8;
pub(super) const CONNECTION_COUNT: usize = 2 + BULK_CONNECTION_COUNT;

/// No lane's messages wait for another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Heartbeats, votes and reports, which are small.
    Control,
    /// Log entries and their acknowledgements.
    Replication,
    /// Checkpoint transfers. Its messages are spread over several connections, and arrive in any order.
    Bulk,
}

/// Names one of the connections between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionIndex(pub(super) usize);

impl Lane {
    pub(super) const ALL: [Self; 3] = [Self::Control, Self::Replication, Self::Bulk];

    /// Returns the indexes of the lane's connections. The first is always dialed, and the others once it is used.
    pub(super) fn get_connection_range(self) -> Range<usize> {
        match self {
            Self::Control => 0..1,
            Self::Replication => 1..2,
            Self::Bulk => 2..CONNECTION_COUNT,
        }
    }

    pub(super) fn get_first_connection(self) -> ConnectionIndex {
        ConnectionIndex(self.get_connection_range().start)
    }
}

impl ConnectionIndex {
    pub(super) fn get_lane(self) -> Lane {
        let has_connection = |lane: &Lane| lane.get_connection_range().contains(&self.0);
        Lane::ALL.into_iter().find(has_connection).expect("the index is below CONNECTION_COUNT")
    }
}
