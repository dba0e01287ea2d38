//! The router's end of the [`Integrations`](super::Integrations) machine.

use std::sync::Arc;

use curlew_protocol::link::MemberStatus;
use curlew_protocol::presence::{PresenceReport, PresenceRequest};
use curlew_state::{AppliedTask, Version};
use curlew_types::{ClusterVersion, Epoch, NodeName, Term};
use rand::Rng;

use super::{IntegrationsInput, Leadership, Succession};
use crate::{LinkId, Outbox, Output};

#[derive(Default)]
pub(crate) struct IntegrationFeed {
    /// What the machine was last told.
    leadership: Option<Leadership>,
    succession: Succession,
    /// Whether a record since the last step may have queued an occurrence of an action.
    has_queued_occurrence: bool,
}

impl IntegrationFeed {
    /// Tells the machine whether the node leads, in which `term`, and whether it `is_caught_up` with its log.
    pub fn handle_tick(
        &mut self,
        term: Option<(Epoch, Term)>,
        is_caught_up: bool,
        version: &Version,
        random: &mut impl Rng,
        outbox: &mut Outbox,
    ) {
        let previous = self.leadership.take();
        self.leadership = term.filter(|_| version.has_integration_state()).map(|term| {
            let request = PresenceRequest::new(0, version.catalog());
            let unchanged = (previous.as_ref().filter(|previous| previous.term == term))
                .and_then(|previous| previous.presence.clone())
                .filter(|previous| previous.presences == request.presences);
            let presence = unchanged.or_else(|| {
                // A deploy may have dropped the presence of subjects that are online.
                (!request.presences.is_empty() || version.has_stored_subjects())
                    .then(|| Arc::new(PresenceRequest { generation: random.random(), ..request }))
            });
            let was_caught_up =
                previous.as_ref().is_some_and(|previous| previous.term == term && previous.is_caught_up);
            Leadership { term, presence, is_caught_up: is_caught_up || was_caught_up }
        });
        if previous.is_some() || self.leadership.is_some() {
            outbox.push(Output::Integrations(IntegrationsInput::SetLeadership(self.leadership.clone())));
        }
    }

    /// Tells the machine of the node `name` if `leader`, or whether one of `members` can succeed it, has changed.
    pub fn report_succession(
        &mut self,
        name: &NodeName,
        leader: Option<&NodeName>,
        members: &[MemberStatus],
        version: &Version,
        outbox: &mut Outbox,
    ) {
        let may_forward = version.get_cluster_version() >= ClusterVersion::SECOND;
        // A removed node follows no leader, but stays connected to the one that removed it.
        let leader = leader.or(self.succession.leader.as_ref());
        let succession = Succession {
            leader: leader.filter(|leader| may_forward || *leader == name).cloned(),
            is_possible: may_forward && members.iter().any(|member| member.voter && member.name != *name),
        };
        if succession != self.succession {
            self.succession = succession.clone();
            outbox.push(Output::Integrations(IntegrationsInput::SetSuccession(succession)));
        }
    }

    pub fn get_presence_request(&self) -> Option<Arc<PresenceRequest>> {
        self.leadership.as_ref()?.presence.clone()
    }

    /// Notes that the leader has applied an attempt at `task`.
    #[inline]
    pub fn record_task(&mut self, version: &Version, task: &AppliedTask) {
        self.has_queued_occurrence |= version.catalog().get_integration(&task.name).is_some();
    }

    /// Wakes the machine if an occurrence has been queued.
    pub fn finish_step(&mut self, outbox: &mut Outbox) {
        if std::mem::take(&mut self.has_queued_occurrence) {
            self.send_input(IntegrationsInput::SetLeadership(self.leadership.clone()), outbox);
        }
    }

    pub fn forward_report(&self, link: LinkId, report: PresenceReport, outbox: &mut Outbox) {
        self.send_input(IntegrationsInput::PresenceReported(link, report), outbox);
    }

    pub fn close_link(&self, link: LinkId, outbox: &mut Outbox) {
        self.send_input(IntegrationsInput::LinkClosed(link), outbox);
    }

    fn send_input(&self, input: IntegrationsInput, outbox: &mut Outbox) {
        if self.leadership.is_some() {
            outbox.push(Output::Integrations(input));
        }
    }
}
