//! The changes that a shard has yet to report. Subjects take turns, so one subject's changes delay no other's.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::presence::{MAX_CHANGES_PER_REPORT, PresenceChange};
use curlew_types::Auth;

/// A declaration's index and a subject.
pub(super) type ListKey = (u8, Arc<str>);

#[derive(Default)]
struct SubjectChanges {
    /// The identities of the `Connected` changes.
    auths: VecDeque<Arc<Auth>>,
    /// The change that follows them if the subject has no connection left.
    disconnection: Option<PresenceChange>,
}

/// It holds about one change for each distinct token of a subject, however often that connects or refreshes its token.
/// The map and the set are never iterated, so their order cannot affect behaviour.
#[derive(Default)]
pub(super) struct ChangeQueue {
    /// The keys of `changes`, each with the time since which it has waited for its turn.
    keys: VecDeque<(ListKey, Duration)>,
    changes: HashMap<ListKey, SubjectChanges>,
    /// The declaration's index and the claims of each identity that was queued behind another of its subject.
    additional_claims: HashSet<(u8, Bytes)>,
}

impl ChangeQueue {
    pub fn get_subject_count(&self) -> usize {
        self.keys.len()
    }

    /// Returns since when the next change has waited, if there is one.
    pub fn get_oldest_time(&self) -> Option<Duration> {
        self.keys.front().map(|(_, queued_at)| *queued_at)
    }

    /// Queues a `Connected` with `auth`, which cancels an unreported disconnection.
    pub fn push_connection(&mut self, now: Duration, key: ListKey, auth: Arc<Auth>) {
        let changes = self.changes.entry(key.clone()).or_insert_with_key(|key| {
            self.keys.push_back((key.clone(), now));
            SubjectChanges { auths: VecDeque::with_capacity(1), disconnection: None }
        });
        changes.disconnection = None;
        let is_new = changes.auths.front().is_none_or(|first| {
            first.claims != auth.claims && self.additional_claims.insert((key.0, auth.claims.0.clone()))
        });
        changes.auths.extend(is_new.then_some(auth));
    }

    /// Queues `change`, which ends the last connection of `key`.
    pub fn push_disconnection(&mut self, now: Duration, key: ListKey, change: PresenceChange) {
        let changes = self.changes.entry(key).or_insert_with_key(|key| {
            self.keys.push_back((key.clone(), now));
            SubjectChanges::default()
        });
        changes.disconnection = Some(change);
    }

    /// Removes one change of the subject whose turn it is.
    pub fn pop_change(&mut self, now: Duration) -> Option<(u8, PresenceChange)> {
        let (key, _) = self.keys.pop_front()?;
        let (index, changes) = (key.0, self.changes.get_mut(&key).expect("a queued key has changes"));
        let change = match changes.auths.pop_front() {
            Some(auth) => {
                self.additional_claims.remove(&(index, auth.claims.0.clone()));
                PresenceChange::Connected(auth)
            }
            None => changes.disconnection.take().expect("a queued key has a change"),
        };
        if changes.auths.is_empty() && changes.disconnection.is_none() {
            self.changes.remove(&key);
        } else {
            self.keys.push_back((key, now));
        }
        if self.keys.is_empty() && self.changes.capacity() > MAX_CHANGES_PER_REPORT {
            *self = Self::default();
        }
        Some((index, change))
    }
}
