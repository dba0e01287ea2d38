//! The leader's work for actions, presence and rate limits.
//!
//! The machine is a client of its own node. It reads only committed versions, and changes them only by calls, which take
//! the path of a gateway's calls. So it sends no request for a record that has not committed. It keeps nothing that must
//! outlast its leadership, and gets no input while the application declares no integration.

mod action_queue;
mod actions;
mod calls;
mod feed;
#[cfg(test)]
mod known_issues;
mod presence;

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_protocol::presence::{PresenceReport, PresenceRequest};
use curlew_types::http::{AttemptOutcome, OutboundRequest};
use curlew_types::internal_calls::{ClaimId, EXPIRE_RATE_WINDOWS_PROCEDURE};
use curlew_types::{Epoch, Name, Term};

use self::actions::{ActionCall, ActionDispatcher};
use self::calls::{CallQueue, Reply};
pub(crate) use self::feed::IntegrationFeed;
pub use self::presence::is_presence_retried;
use self::presence::{PresenceCall, PresenceTracker};
use crate::{LinkId, LinkReceiver, Now, Outbox, ReplicaConfig, StateMachine};

/// The link of the machine's own calls. No host assigns it.
pub(crate) const INTEGRATIONS_LINK: LinkId = LinkId(u64::MAX - 1);

/// How long after removing every ended window of a rate limit the machine looks for more.
const WINDOW_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// An input of [`Integrations`].
pub enum IntegrationsInput {
    /// The node leads and may have work, or else it has none. The router repeats it at each tick, and whenever
    /// an occurrence of an action is queued.
    SetLeadership(Option<Leadership>),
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
    /// With the generation of the tracker that made it.
    Presence(u64, PresenceCall),
    ExpireRateWindows,
}

/// The state machine that claims and finishes the attempts of actions, and commits changes of presence.
pub struct Integrations {
    receiver: LinkReceiver,
    leadership: Option<Leadership>,
    calls: CallQueue,
    replies: Vec<(Purpose, Reply)>,
    actions: ActionDispatcher,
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
            presence: None,
            expire_windows_at: None,
        }
    }

    fn set_leadership(&mut self, now: Duration, leadership: Option<Leadership>) {
        let split = |leadership: Option<Leadership>| leadership.map(|it| (it.term, it.presence)).unzip();
        let (term, presence) = split(leadership.clone());
        let (previous_term, previous_presence) = split(std::mem::replace(&mut self.leadership, leadership));
        if term != previous_term {
            self.calls.forget_calls();
            self.replies.clear();
            (self.actions, self.expire_windows_at) = (ActionDispatcher::default(), Some(now));
        }
        if presence != previous_presence {
            self.presence = presence.flatten().map(|request| PresenceTracker::new(now, request));
        }
    }
}

impl StateMachine for Integrations {
    type Input = IntegrationsInput;

    fn handle_input(&mut self, Now { monotonic: now, .. }: Now, input: IntegrationsInput, _: &mut Outbox) {
        match (input, &mut self.presence) {
            (IntegrationsInput::SetLeadership(leadership), _) => self.set_leadership(now, leadership),
            (IntegrationsInput::Response(response), _) => {
                self.replies.extend(self.calls.take_reply(response))
            }
            (IntegrationsInput::AttemptEnded(claim, outcome), _) => {
                self.actions.end_attempt(now, claim, outcome)
            }
            (IntegrationsInput::PresenceReported(link, report), Some(tracker)) => {
                let version = self.receiver.get_serving_version(now);
                tracker.handle_report(now, version.as_ref(), link, report);
            }
            (IntegrationsInput::LinkClosed(link), Some(tracker)) => tracker.close_link(now, link),
            (IntegrationsInput::PresenceReported(..) | IntegrationsInput::LinkClosed(_), None) => {}
        }
    }

    /// It sets no timer, because the router's ticks are inputs.
    fn run_step(&mut self, Now { monotonic: now, .. }: Now, outbox: &mut Outbox) -> Option<Duration> {
        self.leadership.as_ref()?;
        let (version, time_ms) = (&self.receiver.get_serving_version(now)?, self.receiver.get_time_ms(now));
        let calls = &mut self.calls;
        self.replies.extend(std::iter::from_fn(|| calls.take_overdue_call(now)));
        for (purpose, reply) in self.replies.drain(..) {
            match purpose {
                Purpose::Action(call) => self.actions.handle_reply(now, version, call, reply, outbox),
                Purpose::Presence(generation, call) => {
                    let tracker =
                        self.presence.as_mut().filter(|tracker| tracker.get_generation() == generation);
                    if let Some(tracker) = tracker {
                        tracker.handle_reply(now, call, reply, calls);
                    }
                }
                Purpose::ExpireRateWindows => {
                    let overdue_ms = time_ms.saturating_sub(WINDOW_EXPIRY_INTERVAL.as_millis() as u64);
                    let has_backlog = reply.is_ok() && version.has_ended_rate_window(overdue_ms);
                    self.expire_windows_at =
                        Some(if has_backlog { now } else { now + WINDOW_EXPIRY_INTERVAL });
                }
            }
        }
        self.actions.advance_attempts(now, version, calls);
        if let Some(tracker) = &mut self.presence {
            tracker.commit_changes(now, version, calls);
        }
        if self.expire_windows_at.take_if(|at| *at <= now && version.has_ended_rate_window(time_ms)).is_some()
        {
            calls.push_mutation(EXPIRE_RATE_WINDOWS_PROCEDURE, &(), Purpose::ExpireRateWindows);
        }
        calls.send_calls(now, version.epoch(), &self.receiver, outbox);
        None
    }
}
