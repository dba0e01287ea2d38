//! Divides the memory for the copies of an application's top level between a node's interpreters.

use std::sync::Arc;

use curlew_replica::ReplicaConfig;
use curlew_script::TopLevelBudget;

/// The budget of a node with little memory, which holds every copy of an ordinary application.
const MIN_TOTAL_BYTES: u64 = 128 << 20;

pub(crate) struct TopLevelBudgets {
    /// All writes wait for the executor, so it always keeps its copy.
    pub executor: Arc<TopLevelBudget>,
    pub workers: Arc<TopLevelBudget>,
}

impl TopLevelBudgets {
    /// Gives the copies half of the memory, as a deploy's check does.
    pub fn new(config: &ReplicaConfig) -> Self {
        let total_bytes = (config.size_limit.memory_bytes / 2).max(MIN_TOTAL_BYTES) as usize;
        let share_bytes = total_bytes / config.interpreter_count;
        Self {
            executor: TopLevelBudget::new(share_bytes, usize::MAX),
            workers: TopLevelBudget::new(share_bytes, total_bytes - share_bytes),
        }
    }
}
