//! The causes for which a shard changes a path, as the log and the metrics name them.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::NodeName;

use crate::core::output::LinkId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    /// The active link closed.
    Closed,
    /// The active node states that it does not serve.
    Unavailable,
    /// The active node does not answer, and another does.
    Silent,
    /// The active node answers, but its stream stands still while other nodes have newer records.
    Stalled,
    /// The active path is clearly slower than another.
    Slow,
    /// A path within the margin leads to the embedding node, the gateway's zone or a follower.
    Preferred,
    /// A path within the margin leads to a node with fewer streams.
    Balance,
}

impl Cause {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Closed => "closed",
            Self::Unavailable => "unavailable",
            Self::Silent => "silent",
            Self::Stalled => "stalled",
            Self::Slow => "slow",
            Self::Preferred => "preferred",
            Self::Balance => "balance",
        }
    }
}

/// The label of a change from the direct link to the leader to a faster relay.
pub(super) const RELAYED_LABEL: &str = "relayed";

/// A standby link that is to take over the stream, and why.
pub(super) struct Verdict {
    pub link: LinkId,
    pub cause: Cause,
}

/// What a shard reports of its paths to `/metrics`.
#[derive(Default)]
pub(crate) struct PathStatistics {
    /// The nodes that were reached or measured since the last report, and the latest estimate for each.
    pub delays: BTreeMap<NodeName, Option<Duration>>,
    /// The changes since the last report, by the node that lost the load and the label of the cause.
    pub change_counts: BTreeMap<(NodeName, &'static str), u64>,
}

impl PathStatistics {
    /// Starts the series of `node` at 0, so that an alert sees their first increment.
    pub(super) fn add_node(&mut self, node: &NodeName) {
        self.delays.entry(node.clone()).or_default();
        self.change_counts.entry((node.clone(), Cause::Slow.get_label())).or_default();
    }

    pub(super) fn count_change(&mut self, node: &NodeName, label: &'static str) {
        *self.change_counts.entry((node.clone(), label)).or_default() += 1;
    }
}
