//! The state of one client's connection.

use std::net::IpAddr;
use std::time::Duration;

use curlew_protocol::frame::{ErrorBody, Features};
use curlew_types::{CallError, Epoch, Position};

use super::history_queue::HistoryState;
use super::login_state::{DeferredMessages, PendingToken, Suspension};
use super::operation_queue::{OperationKind, OperationQueue, RunningOperation};
use super::outbox_buffer::OutboxBuffer;
use super::rooms::Listener;
use super::schedule::FlushState;
use crate::input_pool::Reservation;
use crate::rate_limits::CallerHash;
use crate::token::Identity;
use crate::websocket::MessageReader;
use crate::wire::Format;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    AwaitingHello,
    /// It is authenticated, and awaits the check for a revocation, or the shard's epoch.
    AwaitingStream,
    Open,
    /// Its last frame is in its outbox.
    Closing,
}

/// The events that a revoked connection is still owed. They await an access check, or are still on the link.
pub(super) struct LastEvents {
    /// The frontier at which the stream reported the revocation, once it has. The listener never passes it.
    pub through: Option<Position>,
    /// When the connection closes without them.
    pub deadline: Duration,
}

pub(super) struct Connection {
    pub format: Format,
    pub features: Features,
    pub phase: Phase,
    /// The `epoch` of its `hello`, or that of a watch's `Last-Event-ID`.
    pub previous_epoch: Option<Epoch>,
    pub identity: Identity,
    /// A WebSocket's remote address, by which the rate of an anonymous caller is limited.
    pub address: IpAddr,
    /// The hash of `identity` and `address`, from its admission on.
    pub caller_hash: CallerHash,
    pub listener: Listener,
    /// The share of the room pool for the rooms of `listener` and of the running operation.
    pub room_reservation: Reservation,
    /// Whether the client has chosen [`Features::record_ends`], and awaits the end of a record.
    pub has_open_record: bool,
    pub reader: MessageReader,
    /// The share of the input pool that `reader` holds.
    pub input_reservation: Reservation,
    /// Its own frames, and the events that must precede its later frames.
    pub outbox: OutboxBuffer,
    /// Whether it is an event stream whose HTTP status is not yet decided.
    pub needs_response_head: bool,
    /// Whether it is an event stream whose body is chunked.
    pub is_chunked: bool,
    pub flush_state: FlushState,
    pub history_state: HistoryState,
    pub operations: Option<Box<OperationQueue>>,
    pub pending_token: Option<Box<PendingToken>>,
    pub suspension: Option<Box<Suspension>>,
    pub deferred_messages: Option<Box<DeferredMessages>>,
    /// Whether the branch has changed since its last heartbeat. A client builds an event's cursor from that branch.
    pub needs_branch: bool,
    pub call_count: u32,
    /// When a call of it was last answered.
    pub answered_at: Duration,
    /// Whether a call of it has been answered since its outbox was last empty.
    pub has_unsent_reply: bool,
    /// Whether its token is revoked, and it stays open only until it has its `last_events` and its calls' answers.
    pub is_revoked: bool,
    pub last_events: Option<Box<LastEvents>>,
    /// When it was opened until `hello` arrives, and then when it last sent anything.
    pub heard_at: Duration,
    /// Since when its socket has accepted no bytes.
    pub stalled_since: Option<Duration>,
    /// The earliest time of its next `progress` frame.
    pub progress_at: Duration,
    pub heartbeat_at: Duration,
    /// When a draining shard stops taking its requests.
    pub drain_at: Option<Duration>,
    /// The time of its entry in the shard's timers. No deadline of the connection is earlier.
    pub timer_at: Duration,
}

impl Connection {
    pub fn describe_error(&self, error: CallError) -> ErrorBody {
        ErrorBody::new(error, self.identity.auth.is_admin())
    }

    /// Returns whether it has been welcomed or has got its stream, and is not closing.
    pub fn is_accepted(&self) -> bool {
        self.phase == Phase::Open && !self.needs_response_head
    }

    pub fn is_draining(&self, now: Duration) -> bool {
        self.drain_at.is_some_and(|drain_at| now >= drain_at)
    }

    pub fn can_move(&self) -> bool {
        self.features.moves && self.phase == Phase::Open
    }

    pub fn is_deferring_messages(&self) -> bool {
        !matches!(self.pending_token.as_deref(), None | Some(PendingToken::DistantIssueTime(..)))
            || self.phase == Phase::AwaitingStream
            || self.suspension.is_some()
    }

    /// Returns whether messages wait only for the checks of a new token, which end within a timeout.
    pub fn has_messages_behind_refresh(&self) -> bool {
        self.phase == Phase::Open
            && self.deferred_messages.is_some()
            && (self.suspension.is_none() || self.pending_token.is_some())
    }

    /// Returns the identity that replaces `identity` if a node finds no revocation of it.
    /// The position is the frontier when that check began.
    pub fn get_refresh(&self) -> Option<(&Identity, Position)> {
        match self.pending_token.as_deref()? {
            PendingToken::Revocation(identity, since) => Some((identity, *since)),
            _ => None,
        }
    }

    /// Applies `check` to its identity, and to the next one.
    pub fn check_identities(
        &self,
        check: impl Fn(&Identity) -> Result<(), CallError>,
    ) -> Result<(), CallError> {
        let next_identity = self.get_refresh().map(|(identity, _)| identity);
        [&self.identity].into_iter().chain(next_identity).try_for_each(check)
    }

    /// Returns when the issue time of the pending token is reached, if the token awaits that.
    pub fn get_activation_time(&self) -> Option<Duration> {
        match self.pending_token.as_deref()? {
            PendingToken::IssueTime(_, activation_time)
            | PendingToken::DistantIssueTime(_, activation_time) => Some(*activation_time),
            _ => None,
        }
    }

    pub fn get_hold(&self) -> Option<Position> {
        if let Some(last_events) = &self.last_events {
            return last_events.through;
        }
        match self.operations.as_ref().and_then(|queue| queue.running.as_ref()) {
            Some(running) => Some(running.hold),
            // The recheck that follows the refresh continues this hold.
            None => (self.suspension.as_ref().map(|suspension| suspension.since))
                .or_else(|| self.get_refresh().map(|(_, since)| since))
                .map(|since| since.max(self.listener.position)),
        }
    }

    /// Returns whether it is in a room, and has no join or token refresh, which cannot finish after a revocation.
    pub fn can_await_last_events(&self) -> bool {
        self.listener.get_room_count() > 0 && self.operations.is_none() && self.get_hold().is_none()
    }

    /// Returns the frontier at its earliest token refresh whose recheck has not finished.
    pub fn get_recheck_start(&self) -> Option<Position> {
        let queue = self.operations.as_ref()?;
        // A waiting recheck precedes the other waiting operations.
        let kinds = [
            queue.running.as_ref().map(|running| &running.kind),
            queue.waiting.front().map(|next| &next.kind),
        ];
        kinds.into_iter().find_map(|kind| match kind? {
            OperationKind::Recheck { since, .. } => Some(*since),
            _ => None,
        })
    }

    /// Returns a version with every record from before its token refreshes whose rechecks have not finished.
    pub fn get_replaced_token_end(&self) -> Option<Position> {
        let queue = self.operations.as_ref()?;
        let waiting_kinds = queue.waiting.iter().map(|next| &next.kind).take_while(|kind| kind.is_recheck());
        let get_end = |kind: &OperationKind| match kind {
            OperationKind::Recheck { replaced_token_end, .. } => Some(*replaced_token_end),
            _ => None,
        };
        queue.running.iter().map(|running| &running.kind).chain(waiting_kinds).filter_map(get_end).max()
    }

    pub fn get_operation_count(&self) -> usize {
        self.operations.as_ref().map_or(0, |queue| queue.waiting.len() + usize::from(queue.running.is_some()))
    }

    /// Releases the room pool's bytes for rooms that it is not in, unless an operation may still enter them.
    pub fn shrink_room_reservation(&mut self) {
        if self.operations.is_none() {
            self.room_reservation.shrink_to(self.listener.get_size_bytes());
        }
    }

    pub fn get_running_operation(&mut self) -> Option<&mut RunningOperation> {
        self.operations.as_mut()?.running.as_mut()
    }

    pub fn take_running_operation(&mut self) -> Option<RunningOperation> {
        self.operations.as_mut()?.running.take()
    }
}
