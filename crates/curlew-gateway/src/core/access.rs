//! Removes a listener from a room when its access is withdrawn. It connects [`Grants`](super::grants::Grants),
//! which decides, to the stream link and to the connections.

use std::collections::BTreeMap;

use curlew_protocol::access::{AccessCheck, AccessResponse};
use curlew_protocol::link::LinkRequest;
use curlew_types::{Access, AccessDecision, Cursor, Event, Position, get_room_name};

use super::grants::{ConnectionAction, Member};
use super::output::{ConnectionId, DisconnectReason};
use super::rooms::MembershipKey;
use super::schedule::Priority;
use super::shard::ShardState;
use super::{closing, listeners, operations};

/// Queues the checks that are due on the stream link.
pub(super) fn send_access_requests(shard: &mut ShardState) {
    let Some(frontier) = shard.stream.get_frontier().filter(|_| shard.stream.is_started()) else { return };
    let create_check = |membership, grant, through| {
        let (id, room) = shard.rooms.get_membership(membership);
        let auth = shard.connections[id].identity.auth.clone();
        let missing_after = shard.rooms.get_pause(room).map(|pause| pause.position);
        let is_for_history = missing_after.is_some() && shard.connections[id].listener.is_history_reader;
        AccessCheck {
            grant,
            auth,
            room: shard.rooms.get_address(room),
            through,
            search: None,
            missing_after,
            is_for_history,
        }
    };
    while let Some(request) = shard.grants.take_request(shard.now, frontier, create_check) {
        shard.upstream.send(LinkRequest::Access(request));
    }
}

pub(super) fn handle_access_response(shard: &mut ShardState, response: AccessResponse) {
    let Some(frontier) = shard.stream.get_frontier() else { return };
    match response {
        AccessResponse::Checked { id, verdicts } => {
            let get_member = |key| {
                let (connection, room) = shard.rooms.get_membership(key);
                let refresh_position = shard.connections[connection].get_replaced_token_end();
                let is_suspended = shard.connections[connection].suspension.is_some();
                let (has_unread, position) =
                    (shard.rooms.is_unread(key), shard.connections[connection].listener.position);
                let permit_check_start = shard.rooms.get_pause(room).map(|_| frontier.position.max(position));
                Member { connection, has_unread, is_suspended, refresh_position, permit_check_start }
            };
            for (id, action) in shard.grants.handle_verdicts(shard.now, id, verdicts, get_member) {
                match action {
                    ConnectionAction::Advance => {
                        operations::advance_operations(shard, id);
                        listeners::continue_stream(shard, id, Priority::Urgent);
                    }
                    ConnectionAction::Disconnect => {
                        closing::disconnect(shard, id, DisconnectReason::Overloaded)
                    }
                }
            }
        }
        AccessResponse::Expired(grants) => {
            for (grant, through) in grants {
                if let Some(membership) = shard.grants.find_watched(grant) {
                    expire_grant(shard, membership, Position::end_of(through));
                }
            }
        }
        AccessResponse::Reset { through, cursor, rules } if cursor.epoch == frontier.epoch => {
            apply_rules(shard, &rules, cursor, Position::end_of(through).max(frontier.position));
        }
        // The node resets again when it reaches this epoch, or else the connections end.
        AccessResponse::Reset { .. } => {}
    }
}

/// Holds the memberships that `rules` do not allow outright. A rule without a function thus costs no check.
fn apply_rules(shard: &mut ShardState, rules: &[(String, Access)], version: Cursor, through: Position) {
    let rules: BTreeMap<&str, &Access> = rules.iter().map(|(name, rule)| (name.as_str(), rule)).collect();
    shard.grants.take_watched();
    shard.grants.record_reset(version.position);
    for (membership, id, address) in shard.rooms.iterate_memberships() {
        let auth = &shard.connections[id].identity.auth;
        let decision = rules.get(get_room_name(address)).map(|rule| rule.check(auth, address));
        if !matches!(decision, Some(Ok(AccessDecision::Allow))) {
            shard.grants.expire_membership(
                membership,
                auth.get_caller(),
                through,
                shard.rooms.is_unread(membership),
            );
        }
    }
}

/// Holds the watched memberships at the frontier, because the new link's node does not watch them.
pub(super) fn recall_grants(shard: &mut ShardState) {
    shard.grants.recall_checks();
    let Some(frontier) = shard.stream.get_frontier() else { return };
    for membership in shard.grants.take_watched() {
        expire_grant(shard, membership, frontier.position);
    }
}

fn expire_grant(shard: &mut ShardState, membership: MembershipKey, through: Position) {
    let caller = shard.connections[shard.rooms.get_membership(membership).0].identity.auth.get_caller();
    shard.grants.expire_membership(membership, caller, through, shard.rooms.is_unread(membership));
}

/// Removes the `events` of a history page that a hold covers, but does not stop the stream for. The live
/// stream had a gap notice in their place, so their membership is not unread.
pub(super) fn drop_withheld_events(shard: &ShardState, id: ConnectionId, events: &mut Vec<Event>) {
    if !shard.grants.has_holds() {
        return;
    }
    let listener = &shard.connections[id].listener;
    events.retain(|event| {
        let membership = shard.rooms.find(&event.room).and_then(|room| listener.find_membership(room));
        let parked = membership.filter(|&membership| !shard.rooms.is_unread(membership));
        shard.grants.get_hold(parked.as_slice()).is_none_or(|through| event.position <= through)
    });
}
