//! The replicated limit that keeps the state within the nodes' memory.
//!
//! The *data* is the rows, indexes, tasks and revocations, and the retained catalogs if they are large. Its size follows from their entries alone, so it is the same on
//! every node. The leader checks it before it orders a record. Applying a record never does.

use curlew_btree::{Snapshot, TreeView};
use curlew_types::internal_calls::{CLAIM_ATTEMPTS_PROCEDURE, FINISH_ATTEMPT_PROCEDURE};
use curlew_types::{CallError, DeployPlan, Payload, RETRY_TASK_PROCEDURE, RUN_TASK_PROCEDURE, SystemCode};
use serde::{Deserialize, Serialize};

use crate::metadata::Metadata;
use crate::store::{
    CATALOGS_TREE, FIRST_APPLICATION_TREE, REVOCATIONS_BY_SEQ_TREE, REVOCATIONS_TREE, TASKS_BY_TIME_TREE,
    TASKS_TREE, TreeId,
};
use crate::{BuiltinTable, CallOriginOf, Effect, Origin, Overlay, StateConfig, Text, Version};

/// What an entry counts for beyond its key and value: its two offsets. Node headers take about as much as
/// the keys' shared prefixes save.
const ENTRY_OVERHEAD_BYTES: usize = 4;
/// The memory of a process apart from the state and the log: interpreters, queues and connections.
const PROCESS_RESERVE_BYTES: u64 = 256 << 20;
/// Old versions may pin half the size of the state, and at least this much.
const MIN_PINNED_BYTES: u64 = 512 << 20;
/// The memory for ten bytes of data. An old version takes five, and two are for whatever else grows with a node.
const MEMORY_BYTES_PER_TEN_DATA_BYTES: u64 = 17;
/// The retained catalogs count as data beyond this size, which ordinary schemas never reach.
const UNCOUNTED_CATALOG_BYTES: u64 = 64 << 20;
/// Revocations, windows of rate limits and responses of actions may use a reserve above the limit, of the limit
/// divided by this.
const RESERVE_DIVISOR: u64 = 16;
const MIN_RESERVE_BYTES: u64 = 1 << 20;
/// With spare memory, the history may take its configured size for each this much of a node's memory.
/// A smaller node keeps only the reserved size.
const MEMORY_BYTES_PER_HISTORY_LIMIT: u64 = 8 << 30;
/// The memory past this does not enlarge the history.
const MAX_HISTORY_MEMORY_BYTES: u64 = 28 << 30;

const TASK_TREES: [TreeId; 2] = [TASKS_TREE, TASKS_BY_TIME_TREE];
const REVOCATION_TREES: [TreeId; 2] = [REVOCATIONS_TREE, REVOCATIONS_BY_SEQ_TREE];

/// How large the state may grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeLimit {
    /// The size of the data.
    pub max_data_bytes: u64,
    /// A node's memory, of which the history and the outcomes together take at most a quarter.
    pub memory_bytes: u64,
}

impl SizeLimit {
    /// No limit, as before the first record that sets one.
    pub const NONE: Self = Self { max_data_bytes: u64::MAX, memory_bytes: u64::MAX };

    /// Returns the limit for a node with `memory_bytes`, whose log takes up to `log_bytes` of them.
    pub fn from_memory(memory_bytes: u64, log_bytes: u64, config: StateConfig) -> Self {
        let limit = Self { memory_bytes, ..Self::NONE };
        let config = limit.fit_config(config);
        let budget_bytes =
            config.max_history_bytes + config.max_outcome_table_bytes + config.max_large_outcome_bytes;
        // An old version may add half of the state, which includes the history and the outcomes.
        let rule_bytes =
            memory_bytes.saturating_sub(budget_bytes / 2 * 3) / MEMORY_BYTES_PER_TEN_DATA_BYTES * 10;
        let free_bytes = memory_bytes.saturating_sub(log_bytes).saturating_sub(PROCESS_RESERVE_BYTES);
        let max_state_bytes = (free_bytes / 3 * 2).min(free_bytes.saturating_sub(MIN_PINNED_BYTES));
        let max_data_bytes = rule_bytes.min(max_state_bytes.saturating_sub(budget_bytes));
        // A node that is too small for every reserve at once still holds some data.
        Self { max_data_bytes: max_data_bytes.max(memory_bytes / 8), ..limit }
    }

    /// Returns the greatest limit that is within both `self` and `other`.
    #[must_use]
    pub fn intersect(self, other: Self) -> Self {
        Self {
            max_data_bytes: self.max_data_bytes.min(other.max_data_bytes),
            memory_bytes: self.memory_bytes.min(other.memory_bytes),
        }
    }

    /// Lowers the sizes in `config` to their fractions of the memory. From 16 GiB on, the defaults fit.
    pub(crate) fn fit_config(self, config: StateConfig) -> StateConfig {
        let sixteenth_bytes = self.memory_bytes / 16;
        StateConfig {
            max_history_bytes: config.max_history_bytes.min(sixteenth_bytes),
            max_large_outcome_bytes: config.max_large_outcome_bytes.min(sixteenth_bytes),
            max_outcome_table_bytes: config.max_outcome_table_bytes.min(2 * sixteenth_bytes),
            max_outcome_bytes_per_subject: config.max_outcome_bytes_per_subject.min(sixteenth_bytes),
            ..config
        }
    }

    pub(crate) fn compute_reserve_bytes(self) -> u64 {
        (self.max_data_bytes / RESERVE_DIVISOR).max(MIN_RESERVE_BYTES)
    }

    pub(crate) fn create_error(self) -> CallError {
        let message = format!(
            "the rows, indexes, tasks and revocations would pass the cluster's size limit of {} bytes; delete data, or give the nodes more memory",
            self.max_data_bytes
        );
        CallError::system(SystemCode::StorageFull, message)
    }
}

/// Returns what an entry counts for, if there is one, given the `length` of its key and value together.
pub(crate) fn count_entry_bytes(length: Option<usize>) -> i64 {
    length.map_or(0, |length| (length + ENTRY_OVERHEAD_BYTES) as i64)
}

fn count_tree_bytes(tree: TreeView<'_>) -> u64 {
    (tree.entry_bytes() + tree.len() * ENTRY_OVERHEAD_BYTES) as u64
}

pub(crate) fn count_data_bytes(trees: &Snapshot) -> u64 {
    let count_bytes = |(id, tree)| match id {
        CATALOGS_TREE => count_tree_bytes(tree).saturating_sub(UNCOUNTED_CATALOG_BYTES),
        _ if id >= FIRST_APPLICATION_TREE || TASK_TREES.contains(&id) || REVOCATION_TREES.contains(&id) => {
            count_tree_bytes(tree)
        }
        _ if BuiltinTable::has_tree(id) => count_tree_bytes(tree),
        _ => 0,
    };
    trees.list_trees().map(count_bytes).sum()
}

/// Returns whether `call` is a command that may grow the data past the limit. An import is not one.
pub(crate) fn is_exempt_command(call: &CallOriginOf<impl Text>) -> bool {
    [RUN_TASK_PROCEDURE, RETRY_TASK_PROCEDURE, CLAIM_ATTEMPTS_PROCEDURE, FINISH_ATTEMPT_PROCEDURE]
        .contains(&&*call.procedure)
}

impl Metadata {
    /// Returns the size that the history may have while the data and the outcomes leave `spare_bytes` of their limits.
    pub(crate) fn compute_history_limit(&self, spare_bytes: u64) -> usize {
        let reserved_bytes = self.config.max_history_bytes;
        let memory_bytes = Some(self.size_limit.memory_bytes)
            .filter(|bytes| (MEMORY_BYTES_PER_HISTORY_LIMIT..SizeLimit::NONE.memory_bytes).contains(bytes));
        let max_bytes = u128::from(self.epoch_config.max_history_bytes)
            * u128::from(memory_bytes.unwrap_or(0).min(MAX_HISTORY_MEMORY_BYTES))
            / u128::from(MEMORY_BYTES_PER_HISTORY_LIMIT);
        let limit_bytes =
            max_bytes.clamp(reserved_bytes.into(), reserved_bytes.saturating_add(spare_bytes).into());
        limit_bytes.try_into().unwrap_or(usize::MAX)
    }
}

impl Version {
    /// Returns what the data and the outcomes leave of their limits.
    pub(crate) fn count_spare_bytes(&self) -> u64 {
        let (config, limit) = (self.config(), self.size_limit());
        let limits_bytes =
            [limit.max_data_bytes, config.max_outcome_table_bytes, config.max_large_outcome_bytes];
        let used_bytes = self.data_bytes() + self.outcome_bytes() + self.count_fingerprint_bytes();
        limits_bytes.into_iter().fold(0, u64::saturating_add).saturating_sub(used_bytes)
    }

    /// Returns whether the limit or its reserve has capacity for another window of a rate limit. Data that is past the
    /// limit for another reason does not use the reserve up.
    pub(crate) fn has_capacity_for_rate_window(&self) -> bool {
        let (limit, tables) =
            (self.size_limit(), [BuiltinTable::RateWindows, BuiltinTable::RateWindowsByEnd]);
        let count_table_bytes =
            |table: BuiltinTable| count_tree_bytes(self.store().get_tree(table.get_tree()));
        self.data_bytes().saturating_sub(limit.max_data_bytes) < limit.compute_reserve_bytes()
            || tables.map(count_table_bytes).iter().sum::<u64>() < limit.compute_reserve_bytes()
    }

    /// Returns the part of [`Self::data_bytes`] that the revocations take.
    pub fn count_revocation_bytes(&self) -> u64 {
        REVOCATION_TREES.map(|id| count_tree_bytes(self.store().get_tree(id))).iter().sum()
    }
}

impl Overlay {
    /// Returns whether a record that grows the data by `growth_bytes` may follow the pending records.
    #[inline]
    pub(crate) fn has_capacity_for_growth(&self, growth_bytes: i64) -> bool {
        growth_bytes <= 0
            || self.base().data_bytes().saturating_add_signed(self.pending_growth_bytes + growth_bytes)
                <= self.size_limit.max_data_bytes
    }

    /// Fails if retaining the catalog of `plan`, of `size_bytes`, would grow the data past the limit. A deploy that
    /// drops a table or an index may be what frees space, and passes.
    pub(crate) fn check_catalog_growth(&self, plan: &DeployPlan, size_bytes: usize) -> Result<(), CallError> {
        let retained_bytes = count_tree_bytes(self.base().store().get_tree(CATALOGS_TREE));
        let growth_bytes =
            size_bytes as u64 - UNCOUNTED_CATALOG_BYTES.saturating_sub(retained_bytes).min(size_bytes as u64);
        let is_allowed = self.has_capacity_for_growth(growth_bytes as i64)
            || !(plan.dropped_tables.is_empty() && plan.dropped_indexes.is_empty())
            || plan.catalog == **self.base().catalog();
        if is_allowed { Ok(()) } else { Err(self.size_limit.create_error()) }
    }

    /// Returns whether a record of `growth_bytes`, of which revocations cause `revocation_bytes`, may be added.
    #[inline]
    pub(crate) fn has_capacity_for_record(&self, growth_bytes: i64, revocation_bytes: i64) -> bool {
        self.has_capacity_for_growth(growth_bytes)
            || (self.has_capacity_for_growth(growth_bytes - revocation_bytes)
                && self.has_reserve_for_revocations(growth_bytes))
    }

    /// Returns whether a record of `growth_bytes` fits the revocations' reserve. Data that is past the limit for another
    /// reason, such as a lowered limit, does not use it up.
    fn has_reserve_for_revocations(&self, growth_bytes: i64) -> bool {
        let (base, max_data_bytes) = (self.base(), self.size_limit.max_data_bytes);
        let stored_bytes = base.count_revocation_bytes();
        let used_bytes = stored_bytes.min(base.data_bytes().saturating_sub(max_data_bytes));
        used_bytes.saturating_add_signed(self.pending_growth_bytes.max(0) + growth_bytes)
            <= self.size_limit.compute_reserve_bytes()
    }

    /// Adds a record that sets the size limit to `limit`, unless it is that already.
    ///
    /// # Panics
    /// If a deploy is pending.
    pub fn commit_size_limit(&mut self, time_ms: u64, limit: SizeLimit) {
        if std::mem::replace(&mut self.size_limit, limit) != limit {
            self.effects.push(&Effect::SetSizeLimit(limit));
            self.append_record(time_ms, &Origin::Time, &Ok(Payload::NULL));
        }
    }
}
