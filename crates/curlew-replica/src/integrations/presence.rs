//! Derives who is online from the lists of the gateways' links, and commits only the changes.
//!
//! A subject is online while some link lists it, and for its grace period afterwards. The tracker compares that with
//! the committed state whenever either may have changed, and has at most one call in flight for each subject.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::presence::{ListId, PresenceChange, PresenceReport, PresenceRequest};
use curlew_state::Version;
use curlew_types::internal_calls::{
    EXPIRE_RATE_WINDOWS_PROCEDURE, PresenceArguments, SET_PRESENCE_PROCEDURE,
};
use curlew_types::limits::MIN_RECONNECTION_GRACE_MS;
use curlew_types::{CallError, CallbackKind, ErrorOutcome, Name, Presence, SystemCode};

use super::Purpose;
use super::calls::{CallQueue, Reply};
use crate::LinkId;

const RECONNECTION_GRACE: Duration = Duration::from_millis(MIN_RECONNECTION_GRACE_MS);
/// It keeps a reconnecting fleet's callbacks from filling the executor's queue.
const MAX_RUNNING_CALLS: usize = 256;
/// The first delay after a system error. It doubles up to [`MAX_RETRY_DELAY`].
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A callback that passes its time limit this often counts as one that throws.
const MAX_TIMED_OUT_RUNS: u32 = 3;

/// A presence's export name, and a subject.
type SubjectKey = (Name, Arc<str>);

pub(super) enum PresenceCall {
    /// Any mutation, whose reply shows that the node has applied the records of every earlier leader.
    Barrier,
    Change(PresenceArguments),
}

#[derive(Clone, Copy, PartialEq)]
enum Barrier {
    DueAt(Duration),
    Running,
    Passed,
}

struct SubjectList {
    id: ListId,
    /// Pairs of a declaration's index and a subject.
    entries: BTreeSet<(u8, Arc<str>)>,
}

#[derive(Default)]
struct Subject {
    link_count: u32,
    /// The end of its last grace period.
    offline_at: Duration,
    /// Its entry in [`PresenceTracker::checks`].
    check_at: Option<Duration>,
    /// Whether it has connected since it was last known to be online. Even the shortest connection runs `onOnline`.
    has_connected: bool,
    has_running_call: bool,
    /// The calls in a row that have failed. The last may still commit, so another must follow it.
    failure_count: u32,
}

pub(super) struct PresenceTracker {
    request: Arc<PresenceRequest>,
    barrier: Barrier,
    /// When the tracker started, until it has adopted the online subjects that no link lists.
    started_at: Option<Duration>,
    links: BTreeMap<LinkId, SubjectList>,
    /// Those that a link lists, and those that may not be committed as offline yet.
    subjects: BTreeMap<SubjectKey, Subject>,
    /// When to compare each subject with the committed state.
    checks: BTreeSet<(Duration, SubjectKey)>,
    running_call_count: usize,
}

/// Returns whether a presence's callback that has failed `failure_count` times, last with `error`, is to run again.
/// Otherwise the change commits without the callback's effects.
pub fn is_presence_retried(error: &CallError, failure_count: u32) -> bool {
    let has_timed_out = error.system_code() == Some(SystemCode::TimeLimitExceeded);
    error.outcome != ErrorOutcome::Rejected
        || error.is_temporary()
        || (has_timed_out && failure_count < MAX_TIMED_OUT_RUNS)
}

impl PresenceTracker {
    pub fn new(now: Duration, request: Arc<PresenceRequest>) -> Self {
        Self {
            request,
            barrier: Barrier::DueAt(now),
            started_at: Some(now),
            links: BTreeMap::new(),
            subjects: BTreeMap::new(),
            checks: BTreeSet::new(),
            running_call_count: 0,
        }
    }

    pub fn get_generation(&self) -> u64 {
        self.request.generation
    }

    fn find_presence(&self, name: &str) -> Option<&Presence> {
        self.request.presences.iter().find(|(other, _)| **other == *name).map(|(_, presence)| presence)
    }

    pub fn handle_report(
        &mut self,
        now: Duration,
        version: Option<&Version>,
        link: LinkId,
        report: PresenceReport,
    ) {
        let request = Arc::clone(&self.request);
        if report.generation != request.generation || !self.open_list(now, link, report.list) {
            return;
        }
        for (index, change) in report.changes {
            let Some((name, presence)) = request.presences.get(usize::from(index)) else { continue };
            let listed = &mut self.links.get_mut(&link).expect("the list is open").entries;
            let (subject, min_grace) = match change {
                PresenceChange::Disconnected(subject) => (subject, Duration::ZERO),
                PresenceChange::Evicted(subject) => (subject, RECONNECTION_GRACE),
                // If `version` lacks an earlier leader's last records, the shard's retry corrects that.
                PresenceChange::Unverified(subject) => {
                    if version.is_some_and(|version| version.is_online(name, &subject))
                        && listed.insert((index, Arc::clone(&subject)))
                    {
                        self.schedule_check((name.clone(), subject), now).link_count += 1;
                    }
                    continue;
                }
                PresenceChange::Connected(auth) => {
                    if let Some(subject) =
                        auth.subject.clone().filter(|_| presence.includes_roles(&auth.roles))
                        && listed.insert((index, Arc::clone(&subject)))
                    {
                        let subject = self.schedule_check((name.clone(), subject), now);
                        (subject.link_count, subject.has_connected) = (subject.link_count + 1, true);
                    }
                    continue;
                }
            };
            if let Some(entry) = listed.take(&(index, subject)) {
                self.remove_listing(now, entry, min_grace);
            }
        }
    }

    /// Makes `id` the list of `link` in place of the shard's previous one. Returns false if a later one has replaced it.
    fn open_list(&mut self, now: Duration, link: LinkId, id: ListId) -> bool {
        let previous = self.links.iter().find(|(_, list)| list.id.shard_id == id.shard_id);
        match previous.map(|(link, list)| (*link, list.id.number)) {
            Some(previous @ (_, number)) if number >= id.number => return previous == (link, id.number),
            Some((previous_link, _)) => self.close_link(now, previous_link),
            None => {}
        }
        self.close_link(now, link);
        self.links.insert(link, SubjectList { id, entries: BTreeSet::new() });
        true
    }

    /// The gateway may be alive, and its clients may be moving to another, so they get a longer grace period.
    pub fn close_link(&mut self, now: Duration, link: LinkId) {
        for entry in self.links.remove(&link).into_iter().flat_map(|list| list.entries) {
            self.remove_listing(now, entry, RECONNECTION_GRACE);
        }
    }

    fn remove_listing(&mut self, now: Duration, (index, subject): (u8, Arc<str>), min_grace: Duration) {
        let (name, presence) = &self.request.presences[usize::from(index)];
        let offline_at = now + min_grace.max(Duration::from_millis(presence.get_grace_ms()));
        let subject = self.schedule_check((name.clone(), subject), offline_at);
        subject.link_count -= 1;
        // A subject that another link still lists has no need to reconnect.
        if subject.link_count == 0 {
            subject.offline_at = offline_at;
        }
    }

    /// Makes the check of `key` due at `check_at`, unless it is due earlier.
    fn schedule_check(&mut self, key: SubjectKey, check_at: Duration) -> &mut Subject {
        let subject = self.subjects.entry(key.clone()).or_default();
        if subject.check_at.is_none_or(|previous_at| check_at < previous_at) {
            if let Some(previous_at) = subject.check_at.replace(check_at) {
                self.checks.remove(&(previous_at, key.clone()));
            }
            self.checks.insert((check_at, key));
        }
        subject
    }

    /// Makes the calls that bring the state of `version` in line with the links' lists.
    pub fn commit_changes(&mut self, now: Duration, version: &Version, calls: &mut CallQueue) {
        if matches!(self.barrier, Barrier::DueAt(due_at) if due_at <= now) {
            self.barrier = Barrier::Running;
            let purpose = Purpose::Presence(self.get_generation(), PresenceCall::Barrier);
            calls.push_mutation(EXPIRE_RATE_WINDOWS_PROCEDURE, &(), purpose);
        }
        if self.barrier != Barrier::Passed {
            return;
        }
        if let Some(started_at) =
            self.started_at.take_if(|started_at| *started_at + RECONNECTION_GRACE <= now)
        {
            self.adopt_unlisted_subjects(started_at, version);
        }
        while self.running_call_count < MAX_RUNNING_CALLS
            && self.checks.first().is_some_and(|(check_at, _)| *check_at <= now)
            && let Some((_, key)) = self.checks.pop_first()
        {
            self.check_subject(now, version, key, calls);
        }
    }

    /// Gives each online subject that no gateway has reported a grace period from `started_at` on.
    fn adopt_unlisted_subjects(&mut self, started_at: Duration, version: &Version) {
        for key in version.list_online_subjects() {
            if !self.subjects.contains_key(&key) {
                let grace_ms = self.find_presence(&key.0).map_or(0, Presence::get_grace_ms);
                let offline_at = started_at + Duration::from_millis(grace_ms);
                self.schedule_check(key, offline_at).offline_at = offline_at;
            }
        }
    }

    fn check_subject(&mut self, now: Duration, version: &Version, key: SubjectKey, calls: &mut CallQueue) {
        let subject = self.subjects.get_mut(&key).expect("a subject with a check is tracked");
        subject.check_at = None;
        if subject.has_running_call {
            return;
        }
        let committed_state = (subject.failure_count == 0).then(|| version.is_online(&key.0, &key.1));
        subject.has_connected &= committed_state == Some(false);
        let is_online = subject.link_count > 0 || now < subject.offline_at || subject.has_connected;
        if committed_state != Some(is_online) {
            subject.has_running_call = true;
            let ((name, subject), kind) =
                (key, if is_online { CallbackKind::Online } else { CallbackKind::Offline });
            let callback = self.find_presence(&name).map(|_| kind.format_name(&name));
            let procedure = callback.as_deref().unwrap_or(SET_PRESENCE_PROCEDURE);
            self.push_change(procedure, PresenceArguments { name, subject, is_online }, calls);
        } else if !is_online {
            self.subjects.remove(&key);
        } else if let Subject { link_count: 0, offline_at, .. } = *subject {
            self.schedule_check(key, offline_at);
        }
    }

    fn push_change(&mut self, procedure: &str, change: PresenceArguments, calls: &mut CallQueue) {
        self.running_call_count += 1;
        let purpose = Purpose::Presence(self.get_generation(), PresenceCall::Change(change.clone()));
        calls.push_mutation(procedure, &change, purpose);
    }

    pub fn handle_reply(&mut self, now: Duration, call: PresenceCall, reply: Reply, calls: &mut CallQueue) {
        let PresenceCall::Change(change) = call else {
            self.barrier = reply.map_or(Barrier::DueAt(now + MIN_RETRY_DELAY), |_| Barrier::Passed);
            return;
        };
        self.running_call_count -= 1;
        let key = (change.name.clone(), Arc::clone(&change.subject));
        let subject = self.subjects.get_mut(&key).expect("a subject with a call is tracked");
        let (failure_count, delay) = match reply {
            Ok(_) => (0, Duration::ZERO),
            Err(error) if is_presence_retried(&error, subject.failure_count + 1) => {
                let delay = MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(subject.failure_count));
                (subject.failure_count + 1, delay.min(MAX_RETRY_DELAY))
            }
            Err(_) => return self.push_change(SET_PRESENCE_PROCEDURE, change, calls),
        };
        (subject.has_running_call, subject.failure_count) = (false, failure_count);
        self.schedule_check(key, now + delay);
    }
}
