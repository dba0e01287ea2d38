//! Resets the connections that hold the output pool while it is full, and retries those that wait for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use super::closing;
use super::connection::Connection;
use super::output::{ConnectionId, DisconnectReason};
use super::schedule::Priority;
use super::shard::ShardState;
use crate::rate_limits::Caller;

/// How long a socket may accept no bytes while the pool is full.
const FULL_POOL_STALL_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn enforce_output_limit(shard: &mut ShardState) {
    shard.output_pool.report_size();
    let mut waiters = shard.output_pool.take_due_waiters(shard.now);
    waiters.retain(|&id, _| shard.connections.contains_key(id));
    let largest_bytes = waiters.values().copied().max().unwrap_or(0);
    // The margin keeps these passes over all connections rare.
    let max_size_bytes =
        shard.output_pool.find_exceeded_limit().map_or(usize::MAX, |limit_bytes| limit_bytes / 8 * 7);
    let is_full = |shard: &ShardState| {
        shard.output_pool.get_size_bytes() > max_size_bytes
            || !shard.output_pool.has_capacity(0, largest_bytes)
    };
    if is_full(shard) {
        evict_stalled_connections(shard, is_full);
    }
    if is_full(shard) {
        evict_largest_callers(shard, max_size_bytes, &waiters);
    }
    for id in waiters.into_keys() {
        if let Some(connection) = shard.connections.get_mut(id) {
            shard.flush_queue.push(shard.now, id, &mut connection.flush_state, Priority::Backlog);
        }
    }
}

/// Resets connections in the order in which they stalled, while the pool `is_full`.
fn evict_stalled_connections(shard: &mut ShardState, is_full: impl Fn(&ShardState) -> bool) {
    let holders = shard.connections.iter().filter(|(_, connection)| connection.outbox.holds_memory());
    let stalls = holders.filter_map(|(id, connection)| Some((connection.stalled_since?, id)));
    let mut stalls: Vec<_> =
        stalls.filter(|&(since, _)| shard.now >= since + FULL_POOL_STALL_TIMEOUT).collect();
    stalls.sort_unstable();
    for (_, id) in stalls {
        if is_full(shard) {
            shard.statistics.count_disconnection("stalled");
            closing::finish_connection(shard, id, false);
        }
    }
}

/// Resets connections whose sockets still accept bytes, the largest of the largest caller first. It does so while the
/// pool has over `max_size_bytes`, and while a caller that holds over half of the pool keeps a much smaller one waiting.
fn evict_largest_callers(
    shard: &mut ShardState,
    max_size_bytes: usize,
    waiters: &BTreeMap<ConnectionId, usize>,
) {
    // The admins count as one caller. The map is never iterated, so its order cannot affect behaviour.
    let identify_caller =
        |connection: &Connection| Caller::identify(&connection.identity.auth, connection.address);
    let (mut bytes_by_caller, mut holders) = (HashMap::<_, usize>::new(), Vec::new());
    for (id, connection) in
        shard.connections.iter().filter(|(_, connection)| connection.outbox.holds_memory())
    {
        let (caller, held_bytes) =
            (identify_caller(connection), connection.outbox.measure_share(&shard.output_pool));
        *bytes_by_caller.entry(caller.clone()).or_default() += held_bytes;
        holders.push((caller, held_bytes, id));
    }
    let measure_demand = |(&id, &size_bytes): (&ConnectionId, &usize)| {
        let held_bytes =
            bytes_by_caller.get(&identify_caller(shard.connections.get(id)?)).copied().unwrap_or(0);
        (!shard.output_pool.has_capacity(0, size_bytes)).then_some((held_bytes + size_bytes, size_bytes))
    };
    let smallest_demand = waiters.iter().filter_map(measure_demand).min();
    holders.sort_by_cached_key(|(caller, held_bytes, id)| {
        (Reverse((bytes_by_caller[caller], *held_bytes)), *id)
    });
    for (caller, held_bytes, id) in holders {
        let (pool, caller_bytes) = (&shard.output_pool, bytes_by_caller.entry(caller).or_default());
        let blocks_waiter = smallest_demand.is_some_and(|(demand_bytes, size_bytes)| {
            *caller_bytes > (pool.get_limit_bytes() / 2).max(2 * demand_bytes)
                && !pool.has_capacity(0, size_bytes)
        });
        if pool.get_size_bytes() <= max_size_bytes && !blocks_waiter {
            return;
        }
        *caller_bytes -= held_bytes;
        shard.statistics.count_disconnection(DisconnectReason::SlowConsumer.as_str());
        closing::finish_connection(shard, id, false);
    }
}
