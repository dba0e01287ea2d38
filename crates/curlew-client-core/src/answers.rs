//! What [`ClientCore`] does with each frame from a node.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::frame::ServerFrame;
use curlew_types::{
    Branch, CallError, CallResult, Cursor, Epoch, ErrorOutcome, GapReason, Payload, RoomAddress, Seq,
    SessionId, SystemCode,
};
use rand::Rng;

use super::liveness::Liveness;
use super::requests::Body;
use super::standby::MoveCause;
use super::{
    ClientCore, Connection, Joined, Notification, Phase, Reply, RequestId, Resume, STABLE_CONNECTION_AGE,
    SubscriptionItem,
};
use crate::failure::{
    choose_backoff, convert_error_body, draw_backoff, is_access_timeout, is_transient, read_retry_hint,
};

/// How often one node may refuse one request as `unavailable` before the client tries another.
const MAX_REFUSALS_PER_NODE: u32 = 3;

impl ClientCore {
    /// Reports a frame from the open WebSocket.
    pub fn handle_frame(&mut self, now: Duration, frame: ServerFrame) {
        let is_heartbeat = matches!(frame, ServerFrame::Heartbeat { .. });
        self.clear_failed_probes(now, &frame);
        if let Phase::Open(connection) = &mut self.phase
            && let ServerFrame::Reply { id, .. }
            | ServerFrame::Joined { id, .. }
            | ServerFrame::Unwatched { id, .. } = &frame
        {
            connection.liveness.record_answer(self.requests.get_frame_bytes(*id));
        }
        if !is_heartbeat {
            self.watches.record_traffic();
        }
        match (&mut self.phase, frame) {
            (Phase::Waiting { .. } | Phase::Closed(_), _) => return,
            (_, ServerFrame::Unavailable { reason }) => {
                self.handle_disconnected(now, format!("the node is unavailable: {reason}"));
            }
            (_, ServerFrame::Closed { error }) => {
                self.handle_connection_error(now, convert_error_body(error))
            }
            (Phase::Connecting { .. }, welcome @ ServerFrame::Welcome { .. }) => {
                self.handle_welcome(now, welcome, now);
            }
            (Phase::Connecting { .. }, _) | (_, ServerFrame::Welcome { .. }) => {
                self.handle_disconnected(now, "the node did not send welcome as its first frame only");
            }
            (_, ServerFrame::Progress { needs_token: true }) => {
                self.token.schedule_refresh(now, Some(Duration::ZERO), &mut self.rng);
            }
            (Phase::Open(connection), frame @ (ServerFrame::Parts { .. } | ServerFrame::Progress { .. })) => {
                let is_upload = matches!(frame, ServerFrame::Progress { .. });
                self.requests.record_transfer(connection.liveness.record_transfer(now, is_upload));
                return self.cancel_needless_move();
            }
            (_, ServerFrame::Move { urgent, max_connections, .. }) => {
                let advice = MoveCause::Advice { max_connections };
                self.start_move(now, if urgent { MoveCause::UrgentAdvice } else { advice });
            }
            (_, ServerFrame::Authenticated { token_expires_ms }) => {
                self.schedule_token_refresh(now, token_expires_ms);
            }
            (_, ServerFrame::Reply { id, result, error, cursor, .. }) => {
                let result =
                    error.map_or(Ok(result.unwrap_or(Payload::NULL)), |error| Err(convert_error_body(error)));
                self.handle_reply(now, id, result, cursor);
            }
            (_, ServerFrame::Joined { id, result, cursor, .. }) => {
                self.finish_record();
                self.handle_joined(id, Joined { result, cursor });
            }
            (_, ServerFrame::Events { room, items, partial }) => self.handle_events(&room, items, partial),
            (_, ServerFrame::Results { cursor, late, updates, .. }) => {
                self.observe_cursor(cursor);
                if let Err(reason) =
                    self.watches.handle_results(cursor, late, updates, &mut self.notifications)
                {
                    self.handle_disconnected(now, reason);
                }
            }
            (_, ServerFrame::Behind { ids }) => self.watches.handle_behind(&ids, &mut self.notifications),
            (_, ServerFrame::Unwatched { id, error }) => {
                self.handle_unwatched(now, id, convert_error_body(error))
            }
            (_, ServerFrame::Gap { rooms, reason, seq }) => self.handle_gap(rooms, reason, seq),
            (_, ServerFrame::Left { room, error }) => self.evict_room(&room, &convert_error_body(error)),
            (
                Phase::Open(connection),
                ServerFrame::Heartbeat { cursor, branch, time_ms, behind, ping_id, .. },
            ) => {
                if let Some(id) = ping_id {
                    self.watches.handle_probe_answer(now, id, behind, &mut self.notifications);
                }
                connection.clock = (time_ms, now);
                connection.liveness.record_heartbeat(now);
                let cursor = cursor.filter(|_| connection.resume == Resume::Done);
                if branch.is_some() {
                    self.enter_branch(branch);
                }
                if let Some(cursor) = cursor {
                    self.finish_record();
                    self.advance_stream(cursor);
                }
            }
        }
        self.cancel_needless_move();
        let is_answer_owed = self.is_answer_owed();
        if let Phase::Open(connection) = &mut self.phase {
            connection.liveness.record_received(now, is_answer_owed, !self.watches.is_empty());
            if !is_heartbeat {
                connection.active_at = now;
            }
        }
        self.flush_requests(now);
    }

    /// Shortens the probe again if `frame` shows that the message which delayed the last ping has passed. A
    /// connection's first answers do not, because they can precede the events of its resume.
    fn clear_failed_probes(&mut self, now: Duration, frame: &ServerFrame) {
        let is_answer = match frame {
            ServerFrame::Heartbeat { behind, .. } => !behind && self.requests.pending_count() == 0,
            _ => matches!(frame, ServerFrame::Reply { .. } | ServerFrame::Joined { .. }),
        };
        if let Phase::Open(connection) = &mut self.phase
            && is_answer
            && now >= connection.opened_at + STABLE_CONNECTION_AGE
        {
            self.failed_probe_count = 0;
            connection.liveness.clear_failed_probes();
        }
    }

    /// Opens the connection whose `welcome` arrived at `received_at`.
    pub(crate) fn handle_welcome(&mut self, now: Duration, welcome: ServerFrame, received_at: Duration) {
        let (
            &Phase::Connecting { started_at, .. },
            ServerFrame::Welcome { name, epoch, branch, subject, time_ms, heartbeat_ms, token_expires_ms },
        ) = (&self.phase, welcome)
        else {
            unreachable!("only a connecting client handles a welcome");
        };
        if !self.check_subject(now, |client_subject| client_subject.accept_welcome(subject)) {
            return;
        }
        let (handshake_time, has_other_endpoint) =
            (received_at.saturating_sub(started_at), self.endpoint_count > 1);
        self.phase = Phase::Open(Connection {
            node: name,
            opened_at: now,
            active_at: now,
            liveness: Liveness::new(
                now,
                heartbeat_ms,
                self.failed_probe_count,
                handshake_time,
                has_other_endpoint,
                &self.config,
            ),
            clock: (time_ms, received_at),
            resume: Resume::Done,
            unanswered_joins: BTreeMap::new(),
        });
        self.abandon_mutations_of_other_issuers();
        self.enter_epoch(epoch);
        self.enter_branch(branch);
        self.schedule_token_refresh(now, token_expires_ms);
        self.start_resume(now, 0);
    }

    /// Another branch may follow a rollback, and the resume verifies only the records through the stream's cursor.
    fn enter_branch(&mut self, branch: Option<Branch>) {
        if branch.is_none() || branch != self.branch {
            self.rooms.limit_earlier_gaps(self.stream_cursor.map_or(Seq(0), |cursor| cursor.position.seq));
        }
        self.branch = branch;
    }

    /// Starts a new session if the epoch changed: the old one's outcomes may have been lost.
    fn enter_epoch(&mut self, epoch: Epoch) {
        if self.epoch == epoch {
            return;
        }
        let error = CallError::system(
            SystemCode::CallExpired,
            "the cluster was restored or recovered after the call was sent, so it may have committed",
        );
        for id in self.requests.list_sent_mutations() {
            self.abandon_request(id, error.clone());
        }
        self.epoch = epoch;
        self.rooms.limit_earlier_gaps(Seq(0));
        self.save_identity();
        self.session = SessionId(self.rng.random());
        (self.newest_cursor, self.gap_seq) = (None, Seq(0));
    }

    fn schedule_token_refresh(&mut self, now: Duration, expires_ms: Option<u64>) {
        let Phase::Open(connection) = &self.phase else { return };
        let time_ms = connection.estimate_cluster_time_ms(now);
        let lifetime = expires_ms.map(|expires_ms| Duration::from_millis(expires_ms.saturating_sub(time_ms)));
        self.token.schedule_refresh(now, lifetime, &mut self.rng);
    }

    fn can_refresh_token(&self, error: &CallError) -> bool {
        self.token.has_provider() && error.system_code() == Some(SystemCode::TokenExpired)
    }

    fn handle_connection_error(&mut self, now: Duration, error: CallError) {
        let is_invalid = error.system_code() == Some(SystemCode::InvalidToken);
        let is_expired = self.can_refresh_token(&error) || (is_invalid && self.token.record_invalid());
        // A gateway of 0.4.0 reports a late `hello` as `unauthenticated`.
        let is_late_hello = matches!(self.phase, Phase::Connecting { .. })
            && error.system_code() == Some(SystemCode::Unauthenticated);
        if is_expired {
            // The standby has the same token.
            self.close_standby();
        } else if !is_late_hello && !is_transient(&error) {
            return self.close_with(error);
        }
        self.handle_disconnected(now, error.to_string());
        self.cancel_idle_delay();
        if is_expired && let Phase::Waiting { connect_at, .. } = self.phase {
            self.token.discard_expired(connect_at);
        }
    }

    fn handle_reply(&mut self, now: Duration, id: RequestId, result: CallResult, cursor: Option<Cursor>) {
        let resume_failure_count = self.record_answer(id, false);
        if let Some(cursor) = cursor {
            self.observe_cursor(cursor);
        }
        let body = self.requests.get_mut(id).map(|request| &request.body);
        let is_mutation = matches!(body, Some(Body::Mutation { .. }));
        let is_call = is_mutation || matches!(body, Some(Body::Query { .. }));
        self.needs_read_barrier &= is_mutation || !is_call || cursor.is_none();
        match (result, resume_failure_count) {
            (Err(error), Some(failure_count)) => self.handle_refused_resume(now, error, failure_count),
            (Err(error), None) if cursor.is_none() || !is_call => self.handle_unstored_error(now, id, error),
            (result, _) if is_call => {
                self.requests.finish_call(now, id, &result, cursor);
                let reply = Reply { result, cursor };
                if is_mutation {
                    self.watches.handle_mutation_reply(now, id, reply, &mut self.notifications);
                } else {
                    self.notifications.push_back(Notification::Reply { id, reply });
                }
            }
            _ => {}
        }
    }

    fn handle_unstored_error(&mut self, now: Duration, id: RequestId, error: CallError) {
        let can_refresh_token = self.can_refresh_token(&error);
        let Some(request) = self.requests.get_mut(id) else { return };
        if error.outcome != ErrorOutcome::Unknown {
            request.unrefused_attempt_count = request.unrefused_attempt_count.saturating_sub(1);
        }
        request.unanswered_attempt_count = request.unanswered_attempt_count.saturating_sub(1);
        if request.unanswered_attempt_count > 0 {
            // The answer to its other attempt on this connection decides.
            return;
        }
        // After an attempt that may have run, only a retry can find the outcome.
        let is_shed = !self.config.retries_overloaded
            && error.system_code() == Some(SystemCode::Overloaded)
            && !request.may_have_run();
        if is_shed || (!can_refresh_token && !is_transient(&error)) {
            return self.abandon_request(id, error);
        }
        request.last_error = Some(Box::new(error.clone()));
        let (failure_count, can_retry) = (request.failure_count, request.can_retry);
        if can_refresh_token || self.should_switch_node(&error, failure_count) {
            if !can_retry {
                self.abandon_request(id, error.clone());
            }
            return self.handle_connection_error(now, error);
        }
        let backoff = choose_backoff(&mut self.rng, &error, failure_count);
        if !self.requests.schedule_retry(now, id, backoff) {
            self.abandon_request(id, error);
        }
    }

    fn should_switch_node(&self, error: &CallError, earlier_failure_count: u32) -> bool {
        self.endpoint_count > 1
            && earlier_failure_count + 1 >= MAX_REFUSALS_PER_NODE
            && matches!(error.system_code(), Some(SystemCode::Unavailable | SystemCode::UnknownEpoch))
    }

    fn handle_refused_resume(&mut self, now: Duration, error: CallError, failure_count: u32) {
        if self.can_refresh_token(&error) || self.should_switch_node(&error, failure_count) {
            self.handle_connection_error(now, error);
        } else if !is_transient(&error) {
            for room in self.rooms.list_addresses() {
                self.evict_room(&room, &error);
            }
            self.finish_resume();
        } else if let Phase::Open(connection) = &mut self.phase {
            let hint = read_retry_hint(&error).map(|(delay, _)| delay);
            let retry_at = now + hint.unwrap_or_else(|| draw_backoff(&mut self.rng, failure_count));
            connection.resume = Resume::Waiting { retry_at, failure_count: failure_count + 1 };
        }
    }

    fn handle_unwatched(&mut self, now: Duration, id: RequestId, error: CallError) {
        let Some(failure_count) = self.watches.get_failure_count(id) else { return };
        if self.can_refresh_token(&error) || self.should_switch_node(&error, failure_count) {
            self.handle_connection_error(now, error);
        } else if is_transient(&error) {
            let hint = read_retry_hint(&error).map_or(Duration::ZERO, |(delay, _)| delay);
            let delay = hint.max(draw_backoff(&mut self.rng, failure_count));
            self.watches.schedule_retry(id, now + delay, &mut self.notifications);
            // An access function may time out at every retry, so the application learns of it.
            if is_access_timeout(&error) {
                self.watches.report_refusal(id, error, self.epoch, &mut self.notifications);
            }
        } else {
            self.watches.end_watch(id, error, &mut self.notifications);
        }
    }

    fn handle_joined(&mut self, id: RequestId, joined: Joined) {
        let cursor = joined.cursor;
        if let Phase::Open(connection) = &self.phase
            && let Some(rooms) = connection.unanswered_joins.get(&id)
            && self.requests.remove_request(id).is_some()
        {
            self.rooms.add_subscription(id, rooms.clone());
            self.notifications.push_back(Notification::Joined { id, result: Ok(joined) });
        }
        match self.record_answer(id, true) {
            // The cursor that was sent stays, so that a gap notice lost behind this frame is repeated.
            Some(_) => self.finish_resume(),
            None => self.advance_stream(cursor),
        }
    }

    /// Frees what the answered frame held. Returns its earlier failures if it was the resume.
    fn record_answer(&mut self, id: RequestId, is_joined: bool) -> Option<u32> {
        let Phase::Open(connection) = &mut self.phase else { return None };
        let resume = connection.resume;
        if let Some(rooms) = connection.unanswered_joins.remove(&id) {
            let rooms_to_leave = self.rooms.unpin_rooms(&rooms, is_joined);
            self.send_leave(rooms_to_leave);
        }
        match resume {
            Resume::Sent { id: resume_id, failure_count } if resume_id == id => Some(failure_count),
            _ => {
                self.requests.record_answer();
                None
            }
        }
    }

    fn handle_gap(&mut self, rooms: Vec<RoomAddress>, reason: GapReason, seq: Seq) {
        if reason == GapReason::UnknownCursor {
            // Every read after that cursor would be refused, the reload included.
            (self.newest_cursor, self.gap_seq) = (None, Seq(0));
        }
        self.gap_seq = self.gap_seq.max(seq);
        self.rooms.record_gap(&rooms, reason, seq);
        let mut rooms_by_subscription = BTreeMap::<RequestId, Vec<RoomAddress>>::new();
        for room in rooms {
            for id in self.rooms.get_subscribers(&room) {
                rooms_by_subscription.entry(id).or_default().push(room.clone());
            }
        }
        for (id, rooms) in rooms_by_subscription {
            self.notifications
                .push_back(Notification::Item { id, item: SubscriptionItem::Gap { rooms, reason, seq } });
        }
    }

    pub(crate) fn advance_stream(&mut self, cursor: Cursor) {
        self.stream_cursor = Some(cursor);
        self.observe_cursor(cursor);
    }

    fn observe_cursor(&mut self, cursor: Cursor) {
        if cursor.epoch == self.epoch
            && self.newest_cursor.is_none_or(|newest| cursor.position > newest.position)
        {
            self.newest_cursor = Some(cursor);
        }
    }
}
