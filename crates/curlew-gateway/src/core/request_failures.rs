//! Holds or fails the requests that a node has not answered, and tells their requesters.

use curlew_protocol::link::RequestId;
use curlew_types::{CallError, SystemCode};

use super::output::{DisconnectReason, LinkId};
use super::requests::Requester;
use super::shard::ShardState;
use super::{closing, history, logins, operations, replies};

/// Holds the requests that the previous active link did not answer.
pub(super) fn recall_requests(shard: &mut ShardState) {
    shard.requests.hold_all_requests();
    // A link takes no `ReadHistory` before its stream starts, so readers ask again.
    let is_page = |requester, _| matches!(requester, Requester::HistoryReader(_));
    fail_matching_requests(shard, DisconnectReason::Unreachable, is_page);
}

pub(super) fn fail_held_requests(shard: &mut ShardState, reason: DisconnectReason) {
    shard.calls.fail_held_calls(reason);
    fail_matching_requests(shard, reason, |_, is_in_flight| !is_in_flight);
}

pub(super) fn fail_all_requests(shard: &mut ShardState, reason: DisconnectReason) {
    shard.calls.fail_all_calls(reason);
    fail_matching_requests(shard, reason, |_, _| true);
}

fn fail_matching_requests(
    shard: &mut ShardState,
    reason: DisconnectReason,
    matches: impl Fn(Requester, bool) -> bool,
) {
    for id in shard.requests.list_ids(matches) {
        fail_request(shard, id, reason);
    }
}

pub(super) fn expire_requests(shard: &mut ShardState) {
    while let Some(id) = shard.requests.find_expired(shard.now, shard.history.get_progress_time()) {
        fail_request(shard, id, DisconnectReason::Unreachable);
    }
}

/// Handles a node's statement that `link` had no capacity for the answer to request `id`.
pub(super) fn handle_discarded_answer(shard: &mut ShardState, link: LinkId, id: RequestId) {
    let error = CallError::system(
        SystemCode::Overloaded,
        "the link to the node has no capacity for the result; retry",
    );
    if shard.calls.contains(id) {
        shard.calls.handle_discarded_reply(shard.now, link, id, error);
        replies::deliver_answers(shard);
    } else if shard.stream.get_link() == Some(link) {
        fail_request_with_error(shard, id, DisconnectReason::Overloaded, error);
    }
}

fn fail_request(shard: &mut ShardState, id: RequestId, reason: DisconnectReason) {
    fail_request_with_error(shard, id, reason, reason.to_error());
}

fn fail_request_with_error(
    shard: &mut ShardState,
    id: RequestId,
    reason: DisconnectReason,
    error: CallError,
) {
    let Some(requester) = shard.complete_request(id) else { return };
    match requester {
        Requester::Hello(connection) if shard.connections.contains_key(connection) => {
            closing::disconnect(shard, connection, reason)
        }
        Requester::Hello(_) => {}
        Requester::Refresh(connection) => logins::handle_refresh_check(shard, connection, Err(error)),
        Requester::Operation(connection) => {
            operations::handle_authorization(shard, connection, id, Err(error))
        }
        Requester::HistoryReader(connection) => history::retry_history_page(shard, connection, id),
    }
}

/// Holds request `id` for the next node if `error` only says that the active one stopped serving.
pub(super) fn hold_for_next_node(shard: &mut ShardState, id: RequestId, error: &CallError) -> bool {
    if shard.service.is_forwarding() || shard.service.get_call_refusal().is_some() {
        return false;
    }
    error.system_code() == Some(SystemCode::Unavailable) && shard.requests.hold_request(id)
}
