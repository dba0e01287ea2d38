//! Removes a listener from a room when its access is withdrawn. It connects [`Grants`](super::grants::Grants),
//! which decides, to the stream link and to the connections.

use std::collections::BTreeMap;

use curlew_protocol::access::{AccessCheck, AccessResponse};
use curlew_protocol::frame::ServerFrame;
use curlew_protocol::link::LinkRequest;
use curlew_types::{
    Access, AccessDecision, Cursor, Event, GapReason, Position, RoomAddress, Seq, get_room_name,
};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::Connection;
use super::grants::{Consequence, Member, Refusal};
use super::output::DisconnectReason;
use super::rooms::MembershipKey;
use super::schedule::Priority;
use super::{ConnectionId, Core};
use crate::wire::Format;

impl Core {
    /// Queues the checks that are due on the stream link.
    pub(super) fn send_access_requests(&mut self) {
        let Some(frontier) = self.frontier.filter(|_| self.is_streaming) else { return };
        let create_check = |membership, grant, through| {
            let (id, room) = self.rooms.get_membership(membership);
            let auth = self.connections[id].identity.auth.clone();
            AccessCheck { grant, auth, room: self.rooms.get_address(room), through, search: None }
        };
        while let Some(request) = self.grants.take_request(self.now, frontier, create_check) {
            self.upstream.send(LinkRequest::Access(request));
        }
    }

    pub(super) fn handle_access_response(&mut self, response: AccessResponse) {
        let Some(frontier) = self.frontier else { return };
        match response {
            AccessResponse::Checked { id, verdicts } => {
                let get_member = |key| {
                    let connection = self.rooms.get_membership(key).0;
                    let refresh_position = self.connections[connection].get_replaced_token_end();
                    let is_suspended = self.connections[connection].suspension.is_some();
                    Member {
                        connection,
                        has_unread: self.rooms.is_unread(key),
                        is_suspended,
                        refresh_position,
                    }
                };
                for (id, consequence) in self.grants.handle_verdicts(self.now, id, verdicts, get_member) {
                    match consequence {
                        Consequence::Advance => {
                            self.advance_operations(id);
                            self.continue_stream(id, Priority::Urgent);
                        }
                        Consequence::Disconnect => self.disconnect(id, DisconnectReason::Overloaded),
                    }
                }
            }
            AccessResponse::Expired(grants) => {
                for (grant, through) in grants {
                    if let Some(membership) = self.grants.find_watched(grant) {
                        self.expire_grant(membership, Position::end_of(through));
                    }
                }
            }
            AccessResponse::Reset { through, cursor, rules } if cursor.epoch == frontier.epoch => {
                self.apply_rules(&rules, cursor, Position::end_of(through).max(frontier.position));
            }
            // The node resets again when it reaches this epoch, or else the connections end.
            AccessResponse::Reset { .. } => {}
        }
    }

    /// Holds the memberships that `rules` do not allow outright. A rule without a function thus costs no check.
    fn apply_rules(&mut self, rules: &[(String, Access)], version: Cursor, through: Position) {
        let rules: BTreeMap<&str, &Access> = rules.iter().map(|(name, rule)| (name.as_str(), rule)).collect();
        self.grants.take_watched();
        self.grants.record_reset(version.position);
        for (membership, id, address) in self.rooms.iterate_memberships() {
            let auth = &self.connections[id].identity.auth;
            let decision = rules.get(get_room_name(address)).map(|rule| rule.check(auth, address));
            if !matches!(decision, Some(Ok(AccessDecision::Allow))) {
                self.grants.expire_membership(
                    membership,
                    auth.get_caller(),
                    through,
                    self.rooms.is_unread(membership),
                );
            }
        }
    }

    /// Holds the watched memberships at the frontier, because the new link's node does not watch them.
    pub(super) fn recall_grants(&mut self) {
        self.grants.recall_checks();
        let Some(frontier) = self.frontier else { return };
        for membership in self.grants.take_watched() {
            self.expire_grant(membership, frontier.position);
        }
    }

    fn expire_grant(&mut self, membership: MembershipKey, through: Position) {
        let caller = self.connections[self.rooms.get_membership(membership).0].identity.auth.get_caller();
        self.grants.expire_membership(membership, caller, through, self.rooms.is_unread(membership));
    }

    /// Removes the `events` of a history page that a hold covers, but does not stop the stream for. The live
    /// stream had a gap notice in their place, so their membership is not unread.
    pub(super) fn drop_withheld_events(&self, id: ConnectionId, events: &mut Vec<Event>) {
        if !self.grants.has_holds() {
            return;
        }
        let listener = &self.connections[id].listener;
        events.retain(|event| {
            let membership = self.rooms.find(&event.room).and_then(|room| listener.find_membership(room));
            let parked = membership.filter(|&membership| !self.rooms.is_unread(membership));
            self.grants.get_hold(parked.as_slice()).is_none_or(|through| event.position <= through)
        });
    }

    /// Tells connection `id` that it may lack permitted events through record `seq` of the `rooms` that now refuse it.
    /// Whether there are such events must not matter, since they may also follow the withdrawal.
    pub(super) fn send_withdrawal_gap(&mut self, id: ConnectionId, rooms: Vec<RoomAddress>, seq: Seq) {
        if !rooms.is_empty() {
            self.send_frame(id, &ServerFrame::Gap { rooms, reason: GapReason::HistoryExpired, seq });
        }
    }

    /// Ends each refused membership of connection `id` whose events through its hold have been written.
    pub(super) fn end_refused_memberships(&mut self, id: ConnectionId) {
        let Some(frontier) = self.frontier else { return };
        let (mut refusals, mut keys, mut gap_rooms, mut gap_seq) =
            (Vec::new(), Vec::new(), Vec::new(), Seq(0));
        for (membership, through, Refusal { error, seq }) in self.grants.list_refusals(id) {
            // A client holds the events of an open record until its end, and discards those of a room that it has left.
            let Connection { listener, has_open_record, .. } = &self.connections[id];
            if listener.position >= through
                || (frontier.position >= through && !self.rooms.is_unread(membership) && !has_open_record)
            {
                let (_, key) = self.rooms.get_membership(membership);
                refusals.push((self.rooms.get_address(key), error.clone()));
                keys.push(key);
                if through < Position::end_of(*seq) {
                    gap_rooms.push(self.rooms.get_address(key));
                    gap_seq = gap_seq.max(*seq);
                }
            } else if frontier.position < through {
                self.waiting_joins.insert((through, id));
            }
        }
        let Some((_, last_error)) = refusals.last().cloned() else { return };
        if self.connections[id].has_open_record {
            self.send_heartbeat(id);
        }
        self.leave_rooms(id, &keys);
        self.send_withdrawal_gap(id, gap_rooms, gap_seq);
        self.send_left_frames(id, refusals);
        let connection = &self.connections[id];
        // An event stream cannot join another room.
        if connection.format == Format::EventStream && connection.listener.get_room_count() == 0 {
            self.close_with_error(id, last_error, CloseCode::Policy);
        }
        self.continue_stream(id, Priority::Urgent);
    }
}
