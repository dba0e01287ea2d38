//! The memory that a new bundle's top level may use. Every interpreter of every member holds a copy of it.

use std::collections::BTreeMap;

use curlew_protocol::link::MemberStatus;
use curlew_types::NodeName;

/// What a top level may use on any node.
const MIN_LIMIT_BYTES: u64 = 16 << 20;

pub(super) struct TopLevelLimits {
    /// This node's.
    interpreter_count: usize,
    /// Each member's last report. It outlasts that member's outage, after which it must load the bundle too.
    limits_bytes: BTreeMap<NodeName, u64>,
}

impl TopLevelLimits {
    pub fn new(interpreter_count: usize) -> Self {
        Self { interpreter_count, limits_bytes: BTreeMap::new() }
    }

    /// Returns the limit of a node with `memory_bytes` and this node's threads. The copies may take half of the memory.
    pub fn compute_node_limit_bytes(&self, memory_bytes: u64) -> u64 {
        (memory_bytes / 2 / self.interpreter_count as u64).max(MIN_LIMIT_BYTES)
    }

    pub fn insert_limit(&mut self, name: NodeName, limit_bytes: u64) {
        self.limits_bytes.insert(name, limit_bytes);
    }

    /// Returns the least limit of `members`, and forgets other nodes. A member that has not reported since this node
    /// started counts as having `min_memory_bytes`, the least that the replicated state has recorded.
    pub fn choose_limit_bytes(&mut self, members: &[MemberStatus], min_memory_bytes: u64) -> u64 {
        let list_names = || members.iter().filter(|member| !member.lost).map(|member| &member.name);
        self.limits_bytes.retain(|name, _| list_names().any(|other| other == name));
        let default_bytes = self.compute_node_limit_bytes(min_memory_bytes);
        let limits_bytes =
            list_names().map(|name| self.limits_bytes.get(name).copied().unwrap_or(default_bytes));
        limits_bytes.min().unwrap_or(default_bytes)
    }
}
