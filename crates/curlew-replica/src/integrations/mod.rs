//! The leader's work for actions, presence and rate limits.
//!
//! The machine is a client of its own node. It reads only committed versions, and changes them only by calls, which take
//! the path of a gateway's calls. So it sends no request for a record that has not committed. Only its
//! attempts outlast its leadership, and it gets no ticks while the application declares no integration.

mod action_queue;
#[cfg(test)]
mod action_tests;
mod actions;
mod calls;
mod feed;
mod handover;
mod presence;
#[cfg(test)]
mod presence_tests;
mod subject_lists;

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_protocol::presence::{PresenceReport, PresenceRequest};
use curlew_state::Version;
use curlew_types::http::{AttemptOutcome, OutboundRequest};
use curlew_types::internal_calls::{ClaimId, EXPIRE_RATE_WINDOWS_PROCEDURE};
use curlew_types::{Epoch, Name, NodeName, Term};

use self::actions::{ActionCall, ActionDispatcher};
use self::calls::{CallQueue, Reply};
pub(crate) use self::feed::IntegrationFeed;
pub use self::handover::HandoverMessage;
use self::handover::{HeldAttempts, LEASE_DURATION, RENEWAL_INTERVAL};
pub use self::presence::{PresenceCall, PresenceTracker};
use crate::{LinkId, LinkReceiver, Now, Outbox, Output, ReplicaConfig, StateMachine};

/// The link of the machine's own calls. No host assigns it.
pub(crate) const INTEGRATIONS_LINK: LinkId = LinkId(u64::MAX - 1);

/// How long after removing every ended window of a rate limit the machine looks for more.
const WINDOW_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// An input of [`Integrations`].
pub enum IntegrationsInput {
    /// The node leads and may have work, or else it has none. The router repeats it at each tick, and whenever
    /// an occurrence of an action is queued.
    SetLeadership(Option<Leadership>),
    /// The router's view of who can take over this node's attempts has changed.
    SetSuccession(Succession),
    /// A message of this member.
    Handover(NodeName, HandoverMessage),
    /// The process is about to exit. The machine answers with each [`ShutdownStep`].
    BeginShutdown,
    /// A response on [`INTEGRATIONS_LINK`].
    Response(LinkResponse),
    /// The host has finished an [`OutboundAttempt`].
    AttemptEnded(ClaimId, AttemptOutcome),
    /// A gateway has reported its subjects.
    PresenceReported(LinkId, PresenceReport),
    /// A gateway has disconnected.
    LinkClosed(LinkId),
}

/// One period in which the node leads.
#[derive(Clone, PartialEq)]
pub struct Leadership {
    term: (Epoch, Term),
    presence: Option<Arc<PresenceRequest>>,
    /// Whether the node has applied the records of the earlier terms.
    pub(crate) is_caught_up: bool,
}

/// Who can commit the outcomes of a node's attempts after its leadership.
#[derive(Clone, Default, PartialEq)]
pub struct Succession {
    /// The leader, unless the cluster version allows no message to it.
    leader: Option<NodeName>,
    /// Whether another voter could.
    is_possible: bool,
}

/// What a stopping process may do without losing the outcome of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShutdownStep {
    /// Stop leading and serving.
    HandOver,
    /// Exit.
    Exit,
}

/// What the host's HTTP client is to do.
pub enum EgressCommand {
    /// Sends a request.
    Send(Box<OutboundAttempt>),
    /// After this monotonic time, an attempt without a connection ends with [`AttemptOutcome::Abandoned`].
    SetDeadline(Duration),
    /// Ends every attempt at once, and discards the bytes that no origin has received.
    CancelAttempts,
}

/// A request for the host to send. The host answers it with [`IntegrationsInput::AttemptEnded`] within `timeout`.
pub struct OutboundAttempt {
    /// The attempt, whose claim has committed.
    pub claim: ClaimId,
    /// The action's export name.
    pub action: Name,
    /// The request.
    pub request: OutboundRequest,
    /// The time for the whole attempt.
    pub timeout: Duration,
}

/// Why the machine has made a call.
enum Purpose {
    Action(ActionCall),
    Presence(PresenceCall),
    ExpireRateWindows,
}

/// The state machine that claims and finishes the attempts of actions, and commits changes of presence.
pub struct Integrations {
    receiver: LinkReceiver,
    leadership: Option<Leadership>,
    calls: CallQueue,
    replies: Vec<(Purpose, Reply)>,
    actions: ActionDispatcher,
    held: HeldAttempts,
    succession: Succession,
    /// The node may write requests until then.
    lease_end: Option<Duration>,
    is_stopping: bool,
    next_shutdown_step: Option<ShutdownStep>,
    presence: Option<PresenceTracker>,
    /// When to look for ended windows. It is `None` while a call removes some.
    expire_windows_at: Option<Duration>,
}

impl Integrations {
    /// Creates the machine of the node whose links `receiver` serves.
    pub fn new(config: &ReplicaConfig, receiver: LinkReceiver) -> Self {
        Self {
            receiver,
            leadership: None,
            calls: CallQueue::new(config.derive_seed("integrations")),
            replies: Vec::new(),
            actions: ActionDispatcher::default(),
            held: HeldAttempts::default(),
            succession: Succession::default(),
            lease_end: None,
            is_stopping: false,
            next_shutdown_step: None,
            presence: None,
            expire_windows_at: None,
        }
    }

    fn has_lease(&self, now: Duration) -> bool {
        self.lease_end.is_some_and(|end| now <= end)
    }

    fn renew_lease(&mut self, started_at: Duration, outbox: &mut Outbox) {
        let end = started_at + LEASE_DURATION;
        if self.lease_end.is_none_or(|previous| previous + RENEWAL_INTERVAL / 2 <= end) {
            self.lease_end = Some(end);
            outbox.push(Output::Egress(EgressCommand::SetDeadline(end)));
        }
    }

    /// Cancels the held attempts if the lease has expired, because a leader may then have ended them.
    fn expire_lease(&mut self, now: Duration, outbox: &mut Outbox) {
        if !self.held.is_empty() && self.lease_end.take_if(|end| now > *end).is_some() {
            outbox.push(Output::Egress(EgressCommand::CancelAttempts));
        }
    }

    fn handle_handover(
        &mut self,
        now: Duration,
        from: NodeName,
        message: HandoverMessage,
        outbox: &mut Outbox,
    ) {
        let is_leading = self.leadership.is_some() && self.receiver.get_serving_version(now).is_some();
        match message {
            HandoverMessage::Hold { sent_at, claims } if is_leading => {
                claims.iter().for_each(|(origin, claims)| self.actions.extend_holds(now, origin, claims));
                outbox.send_handover(&from, HandoverMessage::Lease { started_at: sent_at });
            }
            HandoverMessage::Finish(arguments) if self.leadership.is_some() => {
                self.actions.finish_held_attempt(now, from, arguments)
            }
            // A time in the future is that of an earlier process.
            HandoverMessage::Lease { started_at } if started_at <= now && self.has_lease(now) => {
                self.renew_lease(started_at, outbox)
            }
            HandoverMessage::Finished(claim) => self.held.remove_attempt(claim),
            _ => {}
        }
    }

    fn advance_shutdown(&mut self, now: Duration, outbox: &mut Outbox) {
        while let Some(step) = self.next_shutdown_step {
            // Without a lease, no leader is within reach.
            let is_drained =
                !self.has_lease(now) || (self.held.is_empty() && !self.actions.has_own_attempts());
            self.next_shutdown_step = match step {
                ShutdownStep::HandOver if is_drained || self.succession.is_possible => {
                    Some(ShutdownStep::Exit)
                }
                ShutdownStep::Exit if is_drained => None,
                _ => return,
            };
            outbox.push(Output::ShutdownStepAllowed(step));
        }
    }

    fn set_leadership(&mut self, now: Duration, leadership: Option<Leadership>) {
        let split = |leadership: Option<Leadership>| leadership.map(|it| (it.term, it.presence)).unzip();
        let (term, presence) = split(leadership.clone());
        let (previous_term, previous_presence) = split(std::mem::replace(&mut self.leadership, leadership));
        if term != previous_term {
            self.calls.forget_calls();
            self.replies.clear();
            self.held.add_attempts(std::mem::take(&mut self.actions).into_held_attempts());
            self.held.restart_forwarding();
            self.expire_windows_at = Some(now);
        }
        // The tracker lasts as long as the term, so that it gets the reply to each of its calls.
        self.presence.take_if(|_| term != previous_term);
        if presence != previous_presence {
            match (&mut self.presence, presence.flatten()) {
                (Some(tracker), request) => tracker.replace_request(now, request.unwrap_or_default()),
                (None, request) => self.presence = request.map(|request| PresenceTracker::new(now, request)),
            }
        }
    }
}

impl StateMachine for Integrations {
    type Input = IntegrationsInput;

    fn handle_input(
        &mut self,
        Now { monotonic: now, .. }: Now,
        input: IntegrationsInput,
        outbox: &mut Outbox,
    ) {
        match (input, &mut self.presence) {
            (IntegrationsInput::SetLeadership(leadership), _) => self.set_leadership(now, leadership),
            (IntegrationsInput::SetSuccession(succession), _) => {
                self.succession = succession;
                self.held.restart_forwarding();
            }
            (IntegrationsInput::Handover(from, message), _) => {
                self.handle_handover(now, from, message, outbox)
            }
            (IntegrationsInput::BeginShutdown, _) => {
                (self.is_stopping, self.next_shutdown_step) = (true, Some(ShutdownStep::HandOver));
            }
            (IntegrationsInput::Response(response), _) => {
                self.replies.extend(self.calls.take_reply(response))
            }
            (IntegrationsInput::AttemptEnded(claim, outcome), _) => {
                if let Some(outcome) = self.held.end_attempt(claim, outcome) {
                    self.actions.end_attempt(now, claim, outcome);
                }
            }
            (IntegrationsInput::PresenceReported(link, report), Some(tracker)) => {
                let version = self.receiver.get_serving_version(now);
                tracker.handle_report(now, version.as_ref(), link, report);
            }
            (IntegrationsInput::LinkClosed(link), Some(tracker)) => tracker.close_link(now, link),
            (IntegrationsInput::PresenceReported(..) | IntegrationsInput::LinkClosed(_), None) => {}
        }
    }

    /// A leader needs no timer, because the router's ticks are inputs.
    fn run_step(&mut self, Now { monotonic: now, .. }: Now, outbox: &mut Outbox) -> Option<Duration> {
        self.expire_lease(now, outbox);
        if let Some(version) = self.leadership.as_ref().and_then(|_| self.receiver.get_serving_version(now)) {
            self.renew_lease(now, outbox);
            self.run_leader_step(now, &version, outbox);
        }
        let messages = self.held.take_messages(now);
        if let Some(leader) = &self.succession.leader {
            messages.into_iter().for_each(|message| outbox.send_handover(leader, message));
        }
        self.advance_shutdown(now, outbox);
        (!self.held.is_empty() || self.next_shutdown_step.is_some()).then_some(now + RENEWAL_INTERVAL / 4)
    }
}

impl Integrations {
    fn run_leader_step(&mut self, now: Duration, version: &Version, outbox: &mut Outbox) {
        let (calls, time_ms) = (&mut self.calls, self.receiver.get_time_ms(now));
        self.replies.extend(std::iter::from_fn(|| calls.take_overdue_call(now)));
        let mut presence_calls = Vec::new();
        for (purpose, reply) in self.replies.drain(..) {
            match purpose {
                Purpose::Action(call) => self.actions.handle_reply(now, version, call, reply, outbox),
                Purpose::Presence(call) => {
                    let tracker = self.presence.as_mut().expect("the tracker outlives its calls");
                    presence_calls.extend(tracker.handle_reply(now, call, &reply.map(|(result, _)| result)));
                }
                Purpose::ExpireRateWindows => {
                    let overdue_ms = time_ms.saturating_sub(WINDOW_EXPIRY_INTERVAL.as_millis() as u64);
                    let has_backlog = reply.is_ok() && version.has_ended_rate_window(overdue_ms);
                    self.expire_windows_at =
                        Some(if has_backlog { now } else { now + WINDOW_EXPIRY_INTERVAL });
                }
            }
        }
        if self.is_stopping {
            self.actions.stop_claiming();
        }
        self.actions.set_behind(self.leadership.as_ref().is_none_or(|leadership| !leadership.is_caught_up));
        self.actions.advance_attempts(now, version, calls);
        if let Some(tracker) = &mut self.presence {
            tracker.expire_listings(now, time_ms);
            presence_calls.extend(tracker.take_calls(now, version));
        }
        for call in presence_calls {
            calls.push_mutation(&call.format_procedure(), &call.clone(), Purpose::Presence(call));
        }
        if self.expire_windows_at.take_if(|at| *at <= now && version.has_ended_rate_window(time_ms)).is_some()
        {
            calls.push_mutation(EXPIRE_RATE_WINDOWS_PROCEDURE, &(), Purpose::ExpireRateWindows);
        }
        calls.send_calls(now, version.epoch(), &self.receiver, outbox);
    }
}
