//! Passes clients' calls to the call table, and its requests and answers to the links and the clients.

use std::time::Duration;

use curlew_protocol::link::{Call, CallMode, LinkRequest, RequestId};
use curlew_types::limits::MAX_UNREAD_REPLY_BYTES;
use curlew_types::{CallError, CallResult, ClusterVersion, Cursor, Epoch, ErrorOutcome, SystemCode};
use rand::Rng;

use super::calls::{Answer, CallSource, HttpCallOptions};
use super::connection::Phase;
use super::output::{ConnectionId, DisconnectReason, Output};
use super::output_pool::MAX_SMALL_MESSAGE_BYTES;
use super::shard::ShardState;
use super::{closing, outbox};
use crate::rate_limits::add_retry_hint;
use crate::response::measure_result;

/// A call that follows an answer on its connection this closely was probably waiting for it.
const SEQUENTIAL_GAP: Duration = Duration::from_millis(2);

pub(super) fn start_call(
    shard: &mut ShardState,
    now: Duration,
    call: Call,
    options: HttpCallOptions,
) -> RequestId {
    shard.now = now;
    submit_call(shard, call, None, Some(options), Ok(()))
}

/// Takes a call, which is refused without having been sent unless `admission` allows it.
pub(super) fn submit_call(
    shard: &mut ShardState,
    call: Call,
    frame: Option<(ConnectionId, u64)>,
    http_options: Option<HttpCallOptions>,
    admission: Result<(), CallError>,
) -> RequestId {
    let id = shard.requests.allocate_id();
    if !matches!(call.mode, CallMode::Query { .. }) {
        shard.upstream.extend_standby(shard.now);
    }
    let pending_bytes = shard.get_pending_bytes();
    let refusal = admission
        .and_then(|()| shard.check_request_capacity())
        .and_then(|()| shard.call_shares.charge_call(id, &call, pending_bytes, shard.queue_limit_bytes))
        .err();
    let is_sequential = frame
        .is_none_or(|(connection, _)| shard.now < shard.connections[connection].answered_at + SEQUENTIAL_GAP);
    let source = CallSource {
        frame,
        is_sequential,
        http_options,
        input: shard.config.crash_guard.get_running_input(),
    };
    shard.calls.submit_call(shard.now, id, call, source, refusal);
    deliver_answers(shard);
    id
}

/// Tells the call table where calls go.
pub(super) fn update_routes(shard: &mut ShardState) {
    for link in shard.outputs.closed_links.drain(..) {
        shard.calls.handle_link_closed(shard.now, link);
    }
    shard.calls.set_routes(shard.now, shard.upstream.get_routes(shard.now, shard.service.is_forwarding()));
}

/// Returns the next batch of calls for one link.
pub(super) fn take_call_batch(shard: &mut ShardState) -> Option<Output> {
    let (link, mut requests) = shard.calls.take_batch(shard.now)?;
    let status = shard.upstream.get_active_status();
    let has_networks = status.is_some_and(|status| status.cluster_version >= ClusterVersion::SECOND);
    for request in &mut requests {
        let LinkRequest::Call { call, .. } = request else { continue };
        if !has_networks {
            call.auth.set_network(None);
        }
        if let CallMode::Any { epoch, sent_ms, .. } = &mut call.mode {
            // A change of the epoch fails every pending call, so all attempts of a call carry the same one.
            *epoch = shard.stream.get_frontier().map_or(Epoch::default(), |frontier| frontier.epoch);
            *sent_ms = shard.upstream.get_reported_time_ms();
        }
    }
    Some(Output::Send { link, requests })
}

pub(super) fn deliver_answers(shard: &mut ShardState) {
    while let Some(Answer { id, frame, mut result, cursor, is_query, retry_after_ms }) =
        shard.calls.pop_answer()
    {
        shard.call_shares.release_call(id);
        if let Some(mean_ms) = retry_after_ms {
            let draw_delay_ms = || shard.rng.random_range(mean_ms / 2..=mean_ms * 3 / 2);
            result = result.map_err(|error| add_retry_hint(error, draw_delay_ms));
        }
        // A node also reports the state at which it refused a query, but to a client a cursor means that the call ran.
        let is_refusal = result.as_ref().is_err_and(|error| error.outcome == ErrorOutcome::NotExecuted);
        let cursor = cursor.filter(|_| !is_refusal);
        let Some((connection_id, frame_id)) = frame else {
            shard.outputs.push(Output::CallReply { request: id, result, cursor });
            continue;
        };
        if let Some(connection) = shard.connections.get_mut(connection_id) {
            connection.call_count -= 1;
            (connection.answered_at, connection.has_unsent_reply) = (shard.now, true);
            send_reply_within_limits(shard, (connection_id, frame_id), result, cursor, is_query);
            if let Some(cursor) = cursor.filter(|_| !is_query) {
                shard.watches.record_reply(shard.now, connection_id, cursor.position.seq);
            }
            closing::close_if_drained(shard, connection_id);
        }
    }
}

/// Queues a reply unless its outbox or the output pool is full. A query is then refused. A mutation has run, so its
/// connection is closed instead, and its client asks again for the stored outcome.
fn send_reply_within_limits(
    shard: &mut ShardState,
    (id, frame_id): (ConnectionId, u64),
    result: CallResult,
    cursor: Option<Cursor>,
    is_query: bool,
) {
    let size_bytes = measure_result(&result);
    if size_bytes > MAX_SMALL_MESSAGE_BYTES && shard.connections[id].phase != Phase::Closing {
        if shard.connections[id].outbox.len() > MAX_UNREAD_REPLY_BYTES {
            return closing::disconnect(shard, id, DisconnectReason::SlowConsumer);
        }
        let has_capacity = shard.request_output_capacity(id, size_bytes);
        if !has_capacity && is_query {
            let message = format!(
                "the gateway's memory for unread output has no capacity for the result of {size_bytes} bytes; retry"
            );
            return outbox::send_reply(
                shard,
                id,
                frame_id,
                Err(CallError::system(SystemCode::Overloaded, message)),
                None,
            );
        }
        // A mutation's result may also use the part of the pool that a query must leave free.
        if shard.output_pool.get_size_bytes() + size_bytes > shard.output_pool.get_limit_bytes() {
            return closing::disconnect(shard, id, DisconnectReason::Overloaded);
        }
    }
    outbox::send_reply(shard, id, frame_id, result, cursor);
}
