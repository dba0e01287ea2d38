//! Tells the leader which subjects have a connection to this shard. It holds nothing unless the leader asks for that.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkRequest;
use curlew_protocol::presence::{
    ListId, MAX_CHANGES_PER_REPORT, PresenceChange, PresenceReport, PresenceRequest,
};
use curlew_types::Auth;
use slotmap::SecondaryMap;

use super::{ConnectionId, LinkId, Output};

/// A leader repeats its request ten times a second, so a shard reports up to 40,000 subjects a second.
const MAX_REPORTS_PER_REQUEST: usize = 8;
/// The least time between two reports that are not full.
const REPORT_INTERVAL: Duration = Duration::from_millis(20);
/// Without a request for this long, the application no longer declares a presence, or no leader is in reach.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay before the shard reports a subject again whose token the leader has not accepted.
const RETRY_DELAY: Duration = Duration::from_secs(3);

pub(super) struct PresenceReporter {
    last_id: ListId,
    /// Whether nodes verify the gateway's tokens, and so need the claims.
    sends_claims: bool,
    list: Option<Box<SubjectList>>,
}

/// The list that one link has got, or is getting.
struct SubjectList {
    link: LinkId,
    request: Arc<PresenceRequest>,
    requested_at: Duration,
    reported_at: Option<Duration>,
    allowed_report_count: usize,
    /// The identity under which each listed connection counts.
    connections: SecondaryMap<ConnectionId, Arc<Auth>>,
    /// By a declaration's index and a subject. Never iterated, so its order cannot affect behaviour.
    connection_counts: HashMap<(u8, Arc<str>), u32>,
    unsent: VecDeque<(u8, PresenceChange)>,
    /// When to report these subjects again. The set is never iterated.
    retry: Option<(Duration, HashSet<Arc<str>>)>,
}

/// Returns the keys of [`SubjectList::connection_counts`] under which `auth` counts.
fn list_keys<'a>(request: &'a PresenceRequest, auth: &'a Auth) -> impl Iterator<Item = (u8, Arc<str>)> + 'a {
    let presences =
        (0..).zip(&request.presences).filter(|(_, (_, presence))| presence.includes_roles(&auth.roles));
    presences.filter_map(|(index, _)| Some((index, auth.subject.clone()?)))
}

/// A node that verifies the token takes the roles from it, and a trusting one needs no claims. With both, a full report
/// could exceed the number of values that a node accepts from a gateway credential.
fn create_connected_change(auth: &Auth, sends_claims: bool) -> PresenceChange {
    let subject = auth.subject.clone();
    PresenceChange::Connected(Arc::new(match sends_claims {
        true => Auth { subject, claims: auth.claims.clone(), ..Auth::ANONYMOUS },
        false => Auth { subject, roles: auth.roles.clone(), ..Auth::ANONYMOUS },
    }))
}

impl PresenceReporter {
    /// Creates the reporter of the shard with the random `shard_id`.
    pub fn new(shard_id: u64, sends_claims: bool) -> Self {
        Self { last_id: ListId { shard_id, number: 0 }, sends_claims, list: None }
    }

    /// Handles the `request` of the leader's `link`. If either is new, it starts a list of the open `connections`.
    pub fn handle_request<'a>(
        &mut self,
        now: Duration,
        link: LinkId,
        request: Arc<PresenceRequest>,
        connections: impl Iterator<Item = (ConnectionId, &'a Arc<Auth>)>,
    ) {
        if let Some(list) = &mut self.list
            && (list.link, list.request.generation) == (link, request.generation)
        {
            (list.requested_at, list.allowed_report_count) = (now, MAX_REPORTS_PER_REQUEST);
            return list.queue_due_retries(now, self.sends_claims);
        }
        self.last_id.number += 1;
        self.list = Some(Box::new(SubjectList {
            link,
            request,
            requested_at: now,
            reported_at: None,
            allowed_report_count: MAX_REPORTS_PER_REQUEST,
            connections: SecondaryMap::new(),
            connection_counts: HashMap::new(),
            unsent: VecDeque::new(),
            retry: None,
        }));
        connections.for_each(|(id, auth)| self.set_identity(id, auth));
    }

    /// Notes that connection `id` has opened with `auth`, or has changed to it.
    pub fn set_identity(&mut self, id: ConnectionId, auth: &Arc<Auth>) {
        let Some(list) = &mut self.list else { return };
        for key in list_keys(&list.request, auth) {
            // It is reported even if the subject is listed, because a node may have refused the earlier token.
            list.unsent.push_back((key.0, create_connected_change(auth, self.sends_claims)));
            *list.connection_counts.entry(key).or_default() += 1;
        }
        if let Some(previous) = list.connections.insert(id, Arc::clone(auth)) {
            list.release_identity(&previous, PresenceChange::Disconnected);
        }
    }

    /// Notes that the node at `link` has not accepted the tokens of `subjects`.
    pub fn schedule_retry(&mut self, now: Duration, link: LinkId, subjects: Vec<Arc<str>>) {
        if let Some(list) = self.list.as_mut().filter(|list| list.link == link) {
            list.retry.get_or_insert_with(|| (now + RETRY_DELAY, HashSet::new())).1.extend(subjects);
        }
    }

    /// Notes that connection `id` has ended. `create_change` reports that if it was its subject's last.
    pub fn remove_connection(&mut self, id: ConnectionId, create_change: fn(Arc<str>) -> PresenceChange) {
        if let Some(list) = &mut self.list
            && let Some(auth) = list.connections.remove(id)
        {
            list.release_identity(&auth, create_change);
        }
    }

    /// Returns the next report, while its link is `leader_link`. What it holds back follows the leader's next request.
    pub fn take_report(&mut self, now: Duration, leader_link: Option<LinkId>) -> Option<Output> {
        self.list.take_if(|list| list.requested_at + REQUEST_TIMEOUT <= now);
        let list = self
            .list
            .as_mut()
            .filter(|list| list.allowed_report_count > 0 && Some(list.link) == leader_link)?;
        // Even an empty list must replace the shard's previous one.
        let is_due = list
            .reported_at
            .is_none_or(|reported_at| reported_at + REPORT_INTERVAL <= now && !list.unsent.is_empty());
        (is_due || list.unsent.len() >= MAX_CHANGES_PER_REPORT).then(|| {
            (list.reported_at, list.allowed_report_count) = (Some(now), list.allowed_report_count - 1);
            let changes = list.unsent.drain(..list.unsent.len().min(MAX_CHANGES_PER_REPORT)).collect();
            let report = PresenceReport { generation: list.request.generation, list: self.last_id, changes };
            Output::Send { link: list.link, requests: vec![LinkRequest::Presence(report)] }
        })
    }
}

impl SubjectList {
    fn queue_due_retries(&mut self, now: Duration, sends_claims: bool) {
        let Some((_, subjects)) = self.retry.take_if(|(retry_at, _)| *retry_at <= now) else { return };
        for auth in self.connections.values() {
            let keys = list_keys(&self.request, auth).filter(|(_, subject)| subjects.contains(subject));
            self.unsent.extend(keys.map(|(index, _)| (index, create_connected_change(auth, sends_claims))));
        }
    }

    fn release_identity(&mut self, auth: &Auth, create_change: fn(Arc<str>) -> PresenceChange) {
        for key in list_keys(&self.request, auth) {
            let count = self.connection_counts.get_mut(&key).expect("a listed connection is counted");
            *count -= 1;
            if *count == 0 {
                self.connection_counts.remove(&key);
                self.unsent.push_back((key.0, create_change(key.1)));
            }
        }
    }
}
