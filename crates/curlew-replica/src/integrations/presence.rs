//! Derives who is online from the lists of the gateways' links, and commits only the changes.
//!
//! A subject is online while some link lists it, and for its grace period afterwards. The tracker *checks* a subject, by
//! comparing that with the committed state, after every report and reply, and has at most one call in flight for it. A
//! periodic *sweep* finds each difference that no check is due for, whatever has caused it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::presence::{PresenceChange, PresenceReport, PresenceRequest};
use curlew_state::Version;
use curlew_types::internal_calls::{
    PresenceArguments, SET_PRESENCE_PROCEDURE, SetPresenceArguments, SubjectKey, SubjectState, decode_result,
};
use curlew_types::limits::MIN_RECONNECTION_GRACE_MS;
use curlew_types::{CallError, CallResult, CallbackKind, ErrorOutcome, Presence};
use serde::Serialize;

use super::subject_lists::{ListEntries, ListKey, SubjectLists};
use crate::LinkId;

const RECONNECTION_GRACE: Duration = Duration::from_millis(MIN_RECONNECTION_GRACE_MS);
/// How long after the first of them unverified reports can keep a subject online.
const MAX_UNVERIFIED_DURATION: Duration = Duration::from_secs(3600);
/// How long the subjects of a dropped presence stay stored for a deploy that declares it again.
const DROPPED_SUBJECT_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// It keeps a reconnecting fleet's callbacks from filling the executor's queue.
const MAX_RUNNING_CALLS: usize = 256;
/// The first delay after a failed call. It doubles with each failure.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_SYSTEM_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The longest delay after a callback's own failure is a second for each failing subject, and at least this.
const MAX_CALLBACK_RETRY_DELAY: Duration = Duration::from_secs(60);
/// See [`Subject::create_fallback_call`]. The delays between this many runs add up to 51 s.
const MIN_FAILURES_BEFORE_SKIP: u32 = 10;
/// A sweep covers 1.2 million stored subjects within [`RECONNECTION_GRACE`].
const MAX_SUBJECTS_PER_SWEEP_STEP: usize = 4096;
const SWEEP_STEP_INTERVAL: Duration = Duration::from_millis(100);
/// The time from the end of a sweep to the start of the next.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);

/// A mutation of the leader. It serializes as that mutation's arguments.
#[derive(Clone, Serialize)]
#[serde(untagged)]
pub enum PresenceCall {
    /// Commits a change together with its callback.
    Callback(PresenceArguments),
    /// Runs no code of the application.
    Builtin(SetPresenceArguments),
}

impl PresenceCall {
    /// Returns the name of the mutation.
    pub fn format_procedure(&self) -> String {
        match self {
            Self::Callback(PresenceArguments { name, is_online, .. }) => {
                if *is_online { CallbackKind::Online } else { CallbackKind::Offline }.format_name(name)
            }
            Self::Builtin(_) => SET_PRESENCE_PROCEDURE.into(),
        }
    }
}

#[derive(Default)]
struct Subject {
    link_count: u32,
    /// The latest end of the grace periods that it has got since it last connected.
    offline_at: Duration,
    /// The time of its first unverified report since a link last listed it.
    unverified_at: Option<Duration>,
    /// Its entry in [`PresenceTracker::checks`].
    check_at: Option<Duration>,
    /// Whether it has connected since it was last known to be online. Even the shortest connection runs `onOnline`.
    has_connected: bool,
    /// Whether it has gone online since the gateways were asked for their lists. Otherwise it may have a connection to
    /// one that has failed before it could answer.
    has_gone_online: bool,
    has_running_call: bool,
    /// The calls in a row that have failed for a reason of the system.
    system_failure_count: u32,
    /// Whether its last check found it [`SubjectState::Undetermined`].
    is_undetermined: bool,
    /// Whether a check has found it offline, and no callback has committed since. Otherwise it may be owed an `onOffline`.
    was_offline: bool,
}

impl Subject {
    /// Returns the call that keeps the callback of `change`, which keeps failing, from blocking the other one, if any.
    fn create_fallback_call(&self, now: Duration, change: PresenceArguments) -> Option<SetPresenceArguments> {
        let has_left = self.link_count == 0 && self.offline_at <= now;
        match change.is_online {
            true => has_left.then_some(SetPresenceArguments::MarkUndetermined(change)),
            // It may fail only for lack of the effects of `onOnline`.
            false if has_left && self.was_offline => Some(SetPresenceArguments::Change(change)),
            false => (!self.is_undetermined).then_some(SetPresenceArguments::MarkUndetermined(change)),
        }
    }
}

/// The runs in a row of one callback that have thrown or passed a limit.
#[derive(Default)]
struct CallbackFailures {
    is_online: bool,
    count: u32,
}

/// The calls that pass the subjects of dropped presences on. No subject is checked meanwhile. The first reply also
/// shows that the node has applied the records of every earlier leader.
#[derive(Default)]
struct Transfer {
    /// When the next call is due, and its `start`.
    next_call: Option<(Duration, Bytes)>,
    has_running_call: bool,
}

/// The next step of a sweep, which passes over the stored subjects and then over the tracked ones.
#[derive(Default)]
struct Sweep {
    due_at: Duration,
    has_passed_stored_subjects: bool,
    start: SubjectKey,
}

/// Decides the calls of one leader, which bring the committed subjects in line with the connected ones.
pub struct PresenceTracker {
    request: Arc<PresenceRequest>,
    /// When the gateways were asked for their full lists.
    requested_at: Duration,
    lists: SubjectLists,
    /// When to look for listings whose tokens have expired.
    expire_listings_at: Duration,
    transfer: Transfer,
    sweep: Sweep,
    /// Those that a link lists, and those that may not be committed as offline yet.
    subjects: BTreeMap<SubjectKey, Subject>,
    /// When to compare each subject with the committed state.
    checks: BTreeSet<(Duration, SubjectKey)>,
    /// The subjects whose callback is failing.
    failure_counts: BTreeMap<SubjectKey, CallbackFailures>,
    /// The hash of the code that had those failures.
    bundle_hash: Option<u128>,
    running_call_count: usize,
}

fn compute_retry_delay(failure_count: u32, max_delay: Duration) -> Duration {
    MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(failure_count - 1)).min(max_delay)
}

fn compute_reconnection_grace(presence: &Presence) -> Duration {
    RECONNECTION_GRACE.max(Duration::from_millis(presence.get_grace_ms()))
}

fn is_callback_failure(error: &CallError) -> bool {
    error.outcome == ErrorOutcome::Rejected && !error.is_temporary()
}

impl PresenceTracker {
    /// Creates the tracker of a leader that has sent `request` to the gateways.
    pub fn new(now: Duration, request: Arc<PresenceRequest>) -> Self {
        Self {
            request,
            requested_at: now,
            lists: SubjectLists::default(),
            expire_listings_at: now,
            transfer: Transfer { next_call: Some((now, Bytes::new())), has_running_call: false },
            sweep: Sweep::default(),
            subjects: BTreeMap::new(),
            checks: BTreeSet::new(),
            failure_counts: BTreeMap::new(),
            bundle_hash: None,
            running_call_count: 0,
        }
    }

    /// Starts again after a deploy has changed the presences. It keeps the calls that are in flight or owed.
    pub(super) fn replace_request(&mut self, now: Duration, request: Arc<PresenceRequest>) {
        let previous = std::mem::replace(self, Self::new(now, request));
        self.running_call_count = previous.running_call_count;
        self.transfer.has_running_call = previous.transfer.has_running_call;
        for (key, subject) in previous.subjects {
            if subject.has_running_call || subject.has_connected {
                let offline_at = self.compute_unlisted_deadline(&key.0);
                *self.schedule_check(key, now) = Subject {
                    link_count: 0,
                    offline_at,
                    check_at: Some(now),
                    has_gone_online: false,
                    was_offline: false,
                    ..subject
                };
            }
        }
    }

    fn find_presence(&self, name: &str) -> Option<&Presence> {
        self.request.presences.iter().find(|(other, _)| **other == *name).map(|(_, presence)| presence)
    }

    /// Returns when a stored subject of the presence `name` goes offline if no gateway reports it.
    fn compute_unlisted_deadline(&self, name: &str) -> Duration {
        self.requested_at
            + self.find_presence(name).map_or(DROPPED_SUBJECT_RETENTION, compute_reconnection_grace)
    }

    /// Takes the next `report` of `link`.
    pub fn handle_report(
        &mut self,
        now: Duration,
        version: Option<&Version>,
        link: LinkId,
        report: PresenceReport,
    ) {
        let request = Arc::clone(&self.request);
        if report.generation != request.generation {
            return;
        }
        let Some(replaced) = self.lists.open_list(now, link, &report) else { return };
        replaced.into_iter().for_each(|entries| self.remove_list(now, entries));
        for (index, change) in report.changes {
            let Some((name, presence)) = request.presences.get(usize::from(index)) else { continue };
            let listed = self.lists.get_entries(link);
            let (subject, min_grace) = match change {
                PresenceChange::Disconnected(subject) => (subject, Duration::ZERO),
                PresenceChange::Evicted(subject) => (subject, RECONNECTION_GRACE),
                // The shard repeats it, which also corrects a `version` that lacks an earlier leader's last records.
                PresenceChange::Unverified(subject) => {
                    if version.is_some_and(|it| it.get_subject_state(name, &subject) != SubjectState::Offline)
                    {
                        self.extend_grace(now, (name.clone(), subject), presence);
                    }
                    continue;
                }
                PresenceChange::Connected(auth) => {
                    let Some(subject) = auth.subject.clone().filter(|_| presence.includes_roles(&auth.roles))
                    else {
                        continue;
                    };
                    let (expiry_ms, previous_count) =
                        (auth.get_expiry_time_ms().unwrap_or(u64::MAX), listed.len());
                    let listed_expiry_ms = listed.entry((index, Arc::clone(&subject))).or_default();
                    *listed_expiry_ms = expiry_ms.max(*listed_expiry_ms);
                    if listed.len() > previous_count {
                        let subject = self.schedule_check((name.clone(), subject), now);
                        (subject.link_count, subject.has_connected) = (subject.link_count + 1, true);
                        subject.offline_at = now;
                    }
                    continue;
                }
            };
            if let Some((entry, _)) = listed.remove_entry(&(index, subject)) {
                self.remove_listing(now, entry, min_grace);
            }
        }
    }

    /// Gives a subject a new grace period for an unverified report, within [`MAX_UNVERIFIED_DURATION`].
    fn extend_grace(&mut self, now: Duration, key: SubjectKey, presence: &Presence) {
        let offline_at = now + compute_reconnection_grace(presence);
        let subject = self.schedule_check(key, offline_at);
        if now < *subject.unverified_at.get_or_insert(now) + MAX_UNVERIFIED_DURATION {
            subject.offline_at = subject.offline_at.max(offline_at);
        }
    }

    /// Ends the listings whose tokens have expired by the cluster time `time_ms`. A gateway closes such connections
    /// itself, but one with a gateway credential is not trusted to.
    pub(super) fn expire_listings(&mut self, now: Duration, time_ms: u64) {
        if self.expire_listings_at <= now {
            self.expire_listings_at = now + SWEEP_INTERVAL;
            for entry in self.lists.take_expired_entries(time_ms) {
                self.remove_listing(now, entry, RECONNECTION_GRACE);
            }
        }
    }

    /// Ends the list of `link`.
    pub fn close_link(&mut self, now: Duration, link: LinkId) {
        let entries = self.lists.close_list(link);
        self.remove_list(now, entries);
    }

    /// The gateway may be alive, and its clients may be moving to another, so they get a longer grace period.
    fn remove_list(&mut self, now: Duration, entries: ListEntries) {
        entries.into_keys().for_each(|entry| self.remove_listing(now, entry, RECONNECTION_GRACE));
    }

    fn remove_listing(&mut self, now: Duration, (index, subject): ListKey, min_grace: Duration) {
        let (name, presence) = &self.request.presences[usize::from(index)];
        let offline_at = now + min_grace.max(Duration::from_millis(presence.get_grace_ms()));
        let subject = self.schedule_check((name.clone(), subject), offline_at);
        (subject.link_count, subject.offline_at) =
            (subject.link_count - 1, subject.offline_at.max(offline_at));
        subject.unverified_at = None;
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

    /// Returns when the next check of a subject is due.
    pub fn get_next_check_time(&self) -> Option<Duration> {
        self.checks.first().map(|(check_at, _)| *check_at)
    }

    /// Returns the calls that bring the state of `version` in line with the links' lists. Each needs a reply.
    pub fn take_calls(&mut self, now: Duration, version: &Version) -> Vec<PresenceCall> {
        let Transfer { next_call, has_running_call } = &mut self.transfer;
        if *has_running_call || next_call.is_some() {
            let due_call = next_call.take_if(|(due_at, _)| !*has_running_call && *due_at <= now);
            *has_running_call |= due_call.is_some();
            let create_call = |(_, start)| PresenceCall::Builtin(SetPresenceArguments::Transfer { start });
            return Vec::from_iter(due_call.map(create_call));
        }
        let bundle_hash = version.bundle().map(|bundle| bundle.hash);
        if std::mem::replace(&mut self.bundle_hash, bundle_hash) != bundle_hash {
            std::mem::take(&mut self.failure_counts)
                .into_keys()
                .for_each(|key| _ = self.schedule_check(key, now));
        }
        if self.sweep.due_at <= now {
            self.advance_sweep(now, version);
        }
        let (mut calls, mut backlog) = (Vec::new(), None);
        while self.running_call_count < MAX_RUNNING_CALLS
            && self.get_next_check_time().is_some_and(|check_at| check_at <= now)
            && let Some((_, key)) = self.checks.pop_first()
        {
            let backlog = *backlog.get_or_insert_with(|| self.lists.compute_backlog(now));
            calls.extend(self.check_subject(now, backlog, version, key));
        }
        calls
    }

    fn advance_sweep(&mut self, now: Duration, version: &Version) {
        let Sweep { has_passed_stored_subjects, start, .. } = std::mem::take(&mut self.sweep);
        let (next_start, is_last_part) = match has_passed_stored_subjects {
            false => (self.sweep_stored_subjects(now, version, &start), false),
            true => (self.sweep_tracked_subjects(now, version, &start), true),
        };
        let due_at = now + SWEEP_STEP_INTERVAL;
        self.sweep = match next_start {
            Some(start) => Sweep { due_at, has_passed_stored_subjects, start },
            None if !is_last_part => Sweep { due_at, has_passed_stored_subjects: true, ..Sweep::default() },
            None => {
                self.log_failures();
                Sweep { due_at: now + SWEEP_INTERVAL, ..Sweep::default() }
            }
        };
    }

    /// Tracks the stored subjects from `start` on that no gateway has reported. Returns the next step's `start`.
    fn sweep_stored_subjects(
        &mut self,
        now: Duration,
        version: &Version,
        start: &SubjectKey,
    ) -> Option<SubjectKey> {
        let mut entries = version.list_stored_subjects(start, MAX_SUBJECTS_PER_SWEEP_STEP + 1).into_iter();
        for (key, state) in entries.by_ref().take(MAX_SUBJECTS_PER_SWEEP_STEP) {
            let (offline_at, is_declared) =
                (self.compute_unlisted_deadline(&key.0), self.find_presence(&key.0).is_some());
            if (is_declared || offline_at <= now) && !self.subjects.contains_key(&key) {
                self.schedule_check(key, offline_at).offline_at = offline_at;
            } else if !is_declared && state == SubjectState::Online && offline_at > now {
                self.transfer.next_call = Some((now, Bytes::new()));
            }
        }
        entries.next().map(|(key, _)| key)
    }

    /// Checks the tracked subjects from `start` on that only count as online. Returns the next step's `start`.
    fn sweep_tracked_subjects(
        &mut self,
        now: Duration,
        version: &Version,
        start: &SubjectKey,
    ) -> Option<SubjectKey> {
        let mut entries = self.subjects.range(start..);
        let differing_entries =
            entries.by_ref().take(MAX_SUBJECTS_PER_SWEEP_STEP).filter(|(key, subject)| {
                subject.check_at.is_none()
                    && version.get_subject_state(&key.0, &key.1) != SubjectState::Online
            });
        let keys = Vec::from_iter(differing_entries.map(|(key, _)| key.clone()));
        let next_start = entries.next().map(|(key, _)| key.clone());
        keys.into_iter().for_each(|key| _ = self.schedule_check(key, now));
        next_start
    }

    fn log_failures(&self) {
        if let Some(((source, _), _)) = self.failure_counts.first_key_value() {
            let (source, subject_count) = (&**source, self.failure_counts.len());
            tracing::warn!(
                target: "application", source, subject_count,
                "presence functions have failed and are retried; `curlew log` has their errors"
            );
        }
    }

    /// Returns the call that `key` needs, if any. A connection may be missing from the lists for `backlog`.
    fn check_subject(
        &mut self,
        now: Duration,
        backlog: Duration,
        version: &Version,
        key: SubjectKey,
    ) -> Option<PresenceCall> {
        let is_declared = self.find_presence(&key.0).is_some();
        let subject = self.subjects.get_mut(&key).expect("a subject with a check is tracked");
        subject.check_at = None;
        if subject.has_running_call {
            return None;
        }
        let state = version.get_subject_state(&key.0, &key.1);
        let min_offline_at =
            if subject.has_gone_online { Duration::ZERO } else { self.requested_at + RECONNECTION_GRACE };
        subject.is_undetermined = state == SubjectState::Undetermined;
        if !subject.is_undetermined {
            subject.was_offline = state == SubjectState::Offline;
        }
        subject.has_connected &= is_declared && state != SubjectState::Online;
        let (is_online, offline_at) = (
            subject.link_count > 0 || subject.has_connected,
            subject.offline_at.max(min_offline_at) + backlog,
        );
        let is_change = match state {
            SubjectState::Offline => is_online,
            SubjectState::Online => !is_online && offline_at <= now,
            SubjectState::Undetermined => is_online || offline_at <= now,
        };
        if is_change {
            subject.has_running_call = true;
            self.running_call_count += 1;
            let change = PresenceArguments { name: key.0, subject: key.1, is_online };
            return Some(match is_declared {
                true => PresenceCall::Callback(change),
                false => PresenceCall::Builtin(SetPresenceArguments::Change(change)),
            });
        }
        subject.system_failure_count = 0;
        self.failure_counts.remove(&key);
        if state == SubjectState::Offline || !is_declared {
            self.subjects.remove(&key);
        } else if !is_online {
            self.schedule_check(key, offline_at);
        }
        None
    }

    /// Takes the `reply` to `call`. Returns the call that replaces it, if any.
    pub fn handle_reply(
        &mut self,
        now: Duration,
        call: PresenceCall,
        reply: &CallResult,
    ) -> Option<PresenceCall> {
        let has_callback = matches!(call, PresenceCall::Callback(_));
        let (change, is_mark) = match call {
            PresenceCall::Callback(change) | PresenceCall::Builtin(SetPresenceArguments::Change(change)) => {
                (change, false)
            }
            PresenceCall::Builtin(SetPresenceArguments::MarkUndetermined(change)) => (change, true),
            PresenceCall::Builtin(SetPresenceArguments::Transfer { start }) => {
                self.finish_transfer_call(now, start, reply);
                return None;
            }
        };
        let key = (change.name.clone(), Arc::clone(&change.subject));
        let subject = self.subjects.get_mut(&key).expect("a subject with a call is tracked");
        let delay = match reply {
            Ok(_) if is_mark => {
                if change.is_online {
                    subject.has_connected = subject.link_count > 0;
                }
                Duration::ZERO
            }
            Ok(_) => {
                (subject.system_failure_count, subject.was_offline) = (0, false);
                subject.has_gone_online = change.is_online;
                self.failure_counts.remove(&key);
                Duration::ZERO
            }
            Err(error) if has_callback && is_callback_failure(error) => {
                let max_delay =
                    MAX_CALLBACK_RETRY_DELAY.max(Duration::from_secs(self.failure_counts.len() as u64));
                let failures = self.failure_counts.entry(key.clone()).or_default();
                let count = if failures.is_online == change.is_online { failures.count + 1 } else { 1 };
                *failures = CallbackFailures { is_online: change.is_online, count };
                if count >= MIN_FAILURES_BEFORE_SKIP
                    && let Some(arguments) = subject.create_fallback_call(now, change)
                {
                    return Some(PresenceCall::Builtin(arguments));
                }
                compute_retry_delay(count, max_delay)
            }
            Err(_) => {
                subject.system_failure_count += 1;
                compute_retry_delay(subject.system_failure_count, MAX_SYSTEM_RETRY_DELAY)
            }
        };
        subject.has_running_call = false;
        self.running_call_count -= 1;
        // The end of the grace period does not wait for the retry.
        let remaining_grace = subject.offline_at.checked_sub(now).filter(|remaining| !remaining.is_zero());
        self.schedule_check(key, now + delay.min(remaining_grace.unwrap_or(delay)));
        None
    }

    fn finish_transfer_call(&mut self, now: Duration, start: Bytes, reply: &CallResult) {
        let next_call = match reply {
            Ok(result) => decode_result::<Option<Bytes>>(result).ok().flatten().map(|start| (now, start)),
            // As with `storage_full`, which callbacks may end. The sweep starts the transfer again.
            Err(error) if error.outcome == ErrorOutcome::Rejected => None,
            Err(_) => Some((now + MIN_RETRY_DELAY, start)),
        };
        // A deploy may have restarted the transfer since the call.
        self.transfer =
            Transfer { next_call: self.transfer.next_call.take().or(next_call), has_running_call: false };
    }
}
