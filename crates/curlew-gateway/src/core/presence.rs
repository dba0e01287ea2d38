//! Tells the leader which subjects have a connection to this shard. It holds nothing unless the leader asks for that.

mod change_queue;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::flow_control::{Channel, Credits};
use curlew_protocol::link::LinkRequest;
use curlew_protocol::presence::{
    ListId, MAX_CHANGES_PER_REPORT, PresenceChange, PresenceReport, PresenceRequest,
};
use curlew_types::Auth;
use curlew_types::limits::MIN_RECONNECTION_GRACE_MS;
use slotmap::SecondaryMap;

use self::change_queue::{ChangeQueue, ListKey};
use super::{ConnectionId, LinkId, Output};

/// A leader repeats its request ten times a second, so a shard reports up to 40,000 subjects a second.
const MAX_CHANGES_PER_REQUEST: usize = 8 * MAX_CHANGES_PER_REPORT;
/// The tokens in one report to a node that verifies them. The link's calls wait meanwhile, for up to 4 ms a token.
const MAX_TOKENS_PER_REPORT: usize = 64;
/// They follow each report, and the next report waits until they return. No other credits have the size 0.
pub(super) const REPORT_CREDITS: Credits = Credits { channel: Channel::Requests, size_bytes: 0 };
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
    /// The link that has not returned the [`REPORT_CREDITS`] of the last report.
    awaited_link: Option<LinkId>,
    list: Option<Box<SubjectList>>,
}

/// The list that one link has got, or is getting.
struct SubjectList {
    link: LinkId,
    request: Arc<PresenceRequest>,
    requested_at: Duration,
    reported_at: Option<Duration>,
    allowed_change_count: usize,
    /// The identity under which each listed connection counts.
    connections: SecondaryMap<ConnectionId, Arc<Auth>>,
    /// Never iterated, so its order cannot affect behaviour.
    listings: HashMap<ListKey, Listing>,
    unsent: ChangeQueue,
    /// Whether the last report has left changes in `unsent`.
    has_backlog: bool,
    /// When to report these subjects again. The set is never iterated.
    retry: Option<(Duration, HashSet<Arc<str>>)>,
}

#[derive(Default)]
struct Listing {
    connection_count: u32,
    /// Until then, the client of a connection that has ended is expected to connect again.
    reconnection_deadline: Duration,
}

/// Returns the keys of [`SubjectList::listings`] under which `auth` counts.
fn list_keys<'a>(request: &'a PresenceRequest, auth: &'a Auth) -> impl Iterator<Item = ListKey> + 'a {
    let presences =
        (0..).zip(&request.presences).filter(|(_, (_, presence))| presence.includes_roles(&auth.roles));
    presences.filter_map(|(index, _)| Some((index, auth.subject.clone()?)))
}

/// A node that verifies the token takes the roles from it, and a trusting one needs no claims. With both, a full report
/// could exceed the number of values that a node accepts from a gateway credential.
fn create_reported_auth(auth: &Auth, sends_claims: bool) -> Arc<Auth> {
    let subject = auth.subject.clone();
    Arc::new(match sends_claims {
        true => Auth { subject, claims: auth.claims.clone(), ..Auth::ANONYMOUS },
        false => Auth { subject, roles: auth.roles.clone(), ..Auth::ANONYMOUS },
    })
}

impl PresenceReporter {
    /// Creates the reporter of the shard with the random `shard_id`.
    pub fn new(shard_id: u64, sends_claims: bool) -> Self {
        Self { last_id: ListId { shard_id, number: 0 }, sends_claims, awaited_link: None, list: None }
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
            (list.requested_at, list.allowed_change_count) = (now, MAX_CHANGES_PER_REQUEST);
            return list.queue_due_retries(now, self.sends_claims);
        }
        self.last_id.number += 1;
        self.list = Some(Box::new(SubjectList {
            link,
            request,
            requested_at: now,
            reported_at: None,
            allowed_change_count: MAX_CHANGES_PER_REQUEST,
            connections: SecondaryMap::new(),
            listings: HashMap::new(),
            unsent: ChangeQueue::default(),
            has_backlog: false,
            retry: None,
        }));
        connections.for_each(|(id, auth)| self.set_identity(id, auth));
    }

    /// Notes that connection `id` has opened with `auth`, or has changed to it.
    pub fn set_identity(&mut self, id: ConnectionId, auth: &Arc<Auth>) {
        let Some(list) = &mut self.list else { return };
        for key in list_keys(&list.request, auth) {
            // It is reported even if the subject is listed, because the earlier token may be refused, or expire first.
            list.unsent.push_connection(
                list.requested_at,
                key.clone(),
                create_reported_auth(auth, self.sends_claims),
            );
            list.listings.entry(key).or_default().connection_count += 1;
        }
        if let Some(previous) = list.connections.insert(id, Arc::clone(auth)) {
            list.release_identity(list.requested_at, &previous, false);
        }
    }

    /// Notes that the node at `link` has not accepted the tokens of `subjects`.
    pub fn schedule_retry(&mut self, now: Duration, link: LinkId, subjects: Vec<Arc<str>>) {
        if let Some(list) = self.list.as_mut().filter(|list| list.link == link) {
            list.retry.get_or_insert_with(|| (now + RETRY_DELAY, HashSet::new())).1.extend(subjects);
        }
    }

    /// Notes that connection `id` has ended. With `is_evicted`, its client is expected to connect again.
    pub fn remove_connection(&mut self, now: Duration, id: ConnectionId, is_evicted: bool) {
        if let Some(list) = &mut self.list
            && let Some(auth) = list.connections.remove(id)
        {
            list.release_identity(now, &auth, is_evicted);
        }
    }

    /// Notes that `link` has returned [`REPORT_CREDITS`].
    pub fn acknowledge_report(&mut self, link: LinkId) {
        self.awaited_link.take_if(|awaited_link| *awaited_link == link);
    }

    /// Returns the next report, while its link is `leader_link`. What it holds back follows the leader's next request.
    pub fn take_report(&mut self, now: Duration, leader_link: Option<LinkId>) -> Option<Output> {
        self.list.take_if(|list| list.requested_at + REQUEST_TIMEOUT <= now);
        let list = self.list.as_mut().filter(|list| {
            list.allowed_change_count > 0
                && Some(list.link) == leader_link
                && self.awaited_link != leader_link
        })?;
        // Even an empty list must replace the shard's previous one.
        let subject_count = list.unsent.get_subject_count();
        let is_due = list
            .reported_at
            .is_none_or(|reported_at| reported_at + REPORT_INTERVAL <= now && subject_count > 0);
        (is_due || list.has_backlog || subject_count >= MAX_CHANGES_PER_REPORT).then(|| {
            (list.reported_at, self.awaited_link) = (Some(now), leader_link);
            let changes = list.take_changes(now, self.sends_claims);
            let oldest_time = list.unsent.get_oldest_time();
            list.has_backlog = oldest_time.is_some();
            let backlog_ms =
                oldest_time.map_or(0, |queued_at| now.saturating_sub(queued_at).as_millis() as u64);
            let report = PresenceReport {
                generation: list.request.generation,
                list: self.last_id,
                changes,
                backlog_ms,
            };
            let requests = vec![LinkRequest::Presence(report), LinkRequest::SpentCredits(REPORT_CREDITS)];
            Output::Send { link: list.link, requests }
        })
    }
}

impl SubjectList {
    /// Removes the changes of the next report.
    fn take_changes(&mut self, now: Duration, sends_claims: bool) -> Vec<(u8, PresenceChange)> {
        let (mut changes, mut token_count) = (Vec::new(), 0);
        while changes.len() < MAX_CHANGES_PER_REPORT.min(self.allowed_change_count)
            && token_count < MAX_TOKENS_PER_REPORT
            && let Some(change) = self.unsent.pop_change(now)
        {
            token_count += usize::from(sends_claims && matches!(change.1, PresenceChange::Connected(_)));
            changes.push(change);
        }
        self.allowed_change_count -= changes.len();
        changes
    }

    fn queue_due_retries(&mut self, now: Duration, sends_claims: bool) {
        let Some((_, subjects)) = self.retry.take_if(|(retry_at, _)| *retry_at <= now) else { return };
        for auth in self.connections.values() {
            for key in list_keys(&self.request, auth).filter(|(_, subject)| subjects.contains(subject)) {
                self.unsent.push_connection(now, key, create_reported_auth(auth, sends_claims));
            }
        }
    }

    fn release_identity(&mut self, now: Duration, auth: &Auth, is_evicted: bool) {
        for key in list_keys(&self.request, auth) {
            let listing = self.listings.get_mut(&key).expect("a listed connection is counted");
            listing.connection_count -= 1;
            if is_evicted {
                listing.reconnection_deadline = now + Duration::from_millis(MIN_RECONNECTION_GRACE_MS);
            }
            if listing.connection_count == 0 {
                let expects_reconnection = now < listing.reconnection_deadline;
                let create_change =
                    if expects_reconnection { PresenceChange::Evicted } else { PresenceChange::Disconnected };
                self.listings.remove(&key);
                self.unsent.push_disconnection(now, key.clone(), create_change(key.1));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Payload;
    use slotmap::SlotMap;

    use super::*;

    const LINK: LinkId = LinkId(1);

    fn create_auth(subject: &str, token_number: usize) -> Arc<Auth> {
        let claims = Payload::from_value(&token_number).unwrap();
        Arc::new(Auth { subject: Some(subject.into()), claims, ..Auth::ANONYMOUS })
    }

    /// Returns a reporter to a node that verifies tokens, with `connection_count` connections and tokens of one subject.
    fn create_reporter(connection_count: usize) -> (PresenceReporter, Vec<ConnectionId>) {
        let (mut reporter, mut connections) = (PresenceReporter::new(1, true), SlotMap::with_key());
        let ids = Vec::from_iter((0..connection_count).map(|_| connections.insert(())));
        let presences = vec![("drivers".into(), serde_json::from_str("{}").unwrap())];
        let auths = Vec::from_iter((0..connection_count).map(|number| create_auth("ann", number)));
        let request = Arc::new(PresenceRequest { generation: 1, presences });
        reporter.handle_request(Duration::ZERO, LINK, request, ids.iter().copied().zip(&auths));
        (reporter, ids)
    }

    fn take_acknowledged_report(reporter: &mut PresenceReporter, now: Duration) -> PresenceReport {
        let Some(Output::Send { mut requests, .. }) = reporter.take_report(now, Some(LINK)) else {
            panic!("expected a report");
        };
        reporter.acknowledge_report(LINK);
        let LinkRequest::Presence(report) = requests.remove(0) else { panic!("expected a report") };
        report
    }

    #[test]
    fn repeated_refreshes_and_reconnections_add_no_changes() {
        for stays_connected in [false, true] {
            let (mut reporter, ids) = create_reporter(1);
            for number in 0..1_000 {
                reporter.set_identity(ids[0], &create_auth("ann", number % 3));
                if number % 2 == usize::from(!stays_connected) {
                    reporter.remove_connection(Duration::ZERO, ids[0], false);
                }
            }
            let connections = (0..3).map(|number| (0, PresenceChange::Connected(create_auth("ann", number))));
            let disconnection = (!stays_connected).then(|| (0, PresenceChange::Disconnected("ann".into())));
            let report = take_acknowledged_report(&mut reporter, Duration::ZERO);
            assert_eq!(report.changes, Vec::from_iter(connections.chain(disconnection)));
        }
    }

    #[test]
    fn the_tokens_of_one_subject_delay_no_other_subject() {
        let (mut reporter, ids) = create_reporter(1_000);
        take_acknowledged_report(&mut reporter, Duration::ZERO);
        reporter.set_identity(ids[0], &create_auth("bob", 0));
        let report = take_acknowledged_report(&mut reporter, Duration::from_secs(5));
        assert!(report.changes.contains(&(0, PresenceChange::Connected(create_auth("bob", 0)))));
        assert_eq!(report.backlog_ms, 0);
    }

    #[test]
    fn the_backlog_is_the_age_of_the_oldest_unreported_change() {
        let (mut reporter, ids) = create_reporter(100);
        for (number, id) in ids.into_iter().enumerate() {
            reporter.set_identity(id, &create_auth(&number.to_string(), number));
        }
        assert_eq!(take_acknowledged_report(&mut reporter, Duration::from_secs(5)).backlog_ms, 5_000);
    }

    #[test]
    fn a_node_that_verifies_tokens_gets_few_at_a_time() {
        let (mut reporter, _) = create_reporter(MAX_TOKENS_PER_REPORT + 1);
        for expected_count in [MAX_TOKENS_PER_REPORT, 1] {
            let Some(Output::Send { requests, .. }) = reporter.take_report(Duration::ZERO, Some(LINK)) else {
                panic!("expected a report");
            };
            assert!(matches!(&requests[0], LinkRequest::Presence(it) if it.changes.len() == expected_count));
            assert!(reporter.take_report(Duration::ZERO, Some(LINK)).is_none());
            reporter.acknowledge_report(LINK);
        }
    }

    #[test]
    fn an_eviction_counts_for_the_last_connection_until_its_grace_period_ends() {
        for (delay_s, expected) in
            [(29, PresenceChange::Evicted("ann".into())), (30, PresenceChange::Disconnected("ann".into()))]
        {
            let (mut reporter, ids) = create_reporter(2);
            reporter.remove_connection(Duration::ZERO, ids[0], true);
            reporter.remove_connection(Duration::from_secs(delay_s), ids[1], false);
            assert_eq!(
                take_acknowledged_report(&mut reporter, Duration::ZERO).changes.last(),
                Some(&(0, expected))
            );
        }
    }
}
