//! Bounds the sum of the buffers that are too small for a pool to refuse, by disconnecting their holders.
//!
//! A release is not counted, so the count is an upper bound. When it passes the limit, the shard measures every
//! connection. That omits the buffers that are large at that time, which their own pool bounds if they shrink later.

use std::collections::HashMap;

use super::closing;
use super::connection::Connection;
use super::output::{ConnectionId, DisconnectReason};
use super::shard::ShardState;
use crate::input_pool::{InputPool, Reservation, UNPOOLED_INPUT_BYTES};
use crate::rate_limits::Caller;

/// A connection with no more input than this is never evicted. It covers the frames that follow a `hello`.
const EXEMPT_INPUT_BYTES: usize = 2 << 10;
/// The same for its rooms and watches, about 14 of them together.
const EXEMPT_ROOM_BYTES: usize = 6 << 10;
/// Small sets of rooms and watches may together hold as much as this many pools for rooms.
const ROOM_POOL_COUNT: usize = 4;

/// A connection's use of small buffers of one kind.
struct Holding {
    /// The size beyond the exempt bytes.
    size_bytes: usize,
    /// Among callers that hold about as much, the highest is evicted first.
    eviction_priority: u64,
}

pub(super) fn enforce_small_buffer_limits(shard: &mut ShardState) {
    enforce_limit(shard, |shard| &shard.input_pool, 1, measure_input);
    enforce_limit(shard, |shard| &shard.room_pool, ROOM_POOL_COUNT, measure_rooms_and_watches);
}

/// The oldest input is evicted first, so that a message that is arriving outlasts those that never end.
fn measure_input(_: &ShardState, _: ConnectionId, connection: &Connection) -> Holding {
    let queue = connection.operations.as_deref();
    let reservations = [
        Some(&connection.input_reservation),
        connection.deferred_messages.as_ref().map(|deferred| &deferred.reservation),
        queue.map(|queue| &queue.reservation),
        queue.and_then(|queue| queue.running.as_ref()).map(|running| &running.result_reservation),
    ];
    let held = reservations.into_iter().flatten().filter(|reservation| reservation.get_small_bytes() > 0);
    let size_bytes: usize = held.clone().map(Reservation::get_small_bytes).sum();
    Holding {
        size_bytes: size_bytes.saturating_sub(EXEMPT_INPUT_BYTES),
        eviction_priority: held
            .map(|reservation| u64::MAX - reservation.get_start_offset())
            .max()
            .unwrap_or(0),
    }
}

fn measure_rooms_and_watches(shard: &ShardState, id: ConnectionId, connection: &Connection) -> Holding {
    let watch_bytes = shard.watches.get_reservation(id).map_or(0, Reservation::get_small_bytes);
    let size_bytes =
        (connection.room_reservation.get_small_bytes() + watch_bytes).saturating_sub(EXEMPT_ROOM_BYTES);
    Holding { size_bytes, eviction_priority: size_bytes as u64 }
}

fn enforce_limit(
    shard: &mut ShardState,
    get_pool: impl Fn(&ShardState) -> &InputPool,
    pool_count: usize,
    measure_holding: impl Fn(&ShardState, ConnectionId, &Connection) -> Holding,
) {
    let limit_bytes = get_pool(shard).get_limit_bytes().saturating_mul(pool_count);
    if get_pool(shard).estimate_small_bytes() <= limit_bytes as u64 {
        return;
    }
    let find_holder = |(id, connection): (ConnectionId, &Connection)| {
        let holding =
            Some(measure_holding(shard, id, connection)).filter(|holding| holding.size_bytes > 0)?;
        Some((holding, Caller::identify(&connection.identity.auth, connection.address)?, id))
    };
    let mut holders: Vec<_> = shard.connections.iter().filter_map(find_holder).collect();
    holders.sort_by_key(|(holding, ..)| holding.eviction_priority);
    // Never iterated, so its order cannot affect behaviour.
    let mut bytes_by_caller = HashMap::<Caller, usize>::new();
    // A caller's further connections rank above every caller's first one.
    let rank_holder = |(holding, caller, id): (Holding, Caller, ConnectionId)| {
        let caller_bytes = bytes_by_caller.entry(caller).or_default();
        *caller_bytes += holding.size_bytes;
        (*caller_bytes / UNPOOLED_INPUT_BYTES, holding.size_bytes, id)
    };
    let mut holders: Vec<_> = holders.into_iter().map(rank_holder).collect();
    holders.sort_by_key(|&(rank, ..)| rank);
    let mut total_bytes: usize = holders.iter().map(|&(_, size_bytes, _)| size_bytes).sum();
    // The margin keeps these passes over all connections rare.
    while total_bytes > limit_bytes / 8 * 7
        && let Some((_, size_bytes, id)) = holders.pop()
    {
        total_bytes -= size_bytes;
        closing::disconnect(shard, id, DisconnectReason::Overloaded);
    }
    get_pool(shard).record_small_bytes(total_bytes);
}
