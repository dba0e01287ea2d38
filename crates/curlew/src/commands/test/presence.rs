//! The connections that a test has opened, and the changes of presence that follow from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_types::internal_calls::PresenceArguments;
use curlew_types::{Auth, Catalog, Name};

#[derive(Default)]
struct OnlineSubject {
    connection_count: usize,
    /// The end of its last grace period.
    offline_ms: u64,
}

/// The online subjects, by their presence's name and their own.
#[derive(Default)]
pub struct TestPresence(BTreeMap<(Name, Arc<str>), OnlineSubject>);

impl TestPresence {
    /// Opens or closes a connection of `auth` at `time_ms`. Returns the changes that are due at once.
    pub fn set_connection(
        &mut self,
        catalog: &Catalog,
        auth: &Auth,
        is_open: bool,
        time_ms: u64,
    ) -> Vec<PresenceArguments> {
        let mut changes = Vec::new();
        let presences = catalog.list_presences().filter(|(_, presence)| presence.includes_roles(&auth.roles));
        for ((name, presence), subject) in presences.zip(auth.subject.iter().cycle()) {
            let online = self.0.entry((name.clone(), subject.clone())).or_insert_with(|| {
                changes.push(PresenceArguments {
                    name: name.clone(),
                    subject: subject.clone(),
                    is_online: true,
                });
                OnlineSubject::default()
            });
            online.connection_count =
                online.connection_count.saturating_add_signed(if is_open { 1 } else { -1 });
            online.offline_ms = online.offline_ms.max(time_ms + presence.get_grace_ms());
        }
        changes
    }

    /// Returns the subject whose grace period ends first, and when, unless that is after `end_ms`.
    pub fn take_offline_change(&mut self, end_ms: u64) -> Option<(u64, PresenceArguments)> {
        let expired =
            self.0.iter().filter(|(_, online)| online.connection_count == 0 && online.offline_ms <= end_ms);
        let (offline_ms, key) = expired.map(|(key, online)| (online.offline_ms, key)).min()?;
        let ((name, subject), _) = self.0.remove_entry(&key.clone())?;
        Some((offline_ms, PresenceArguments { name, subject, is_online: false }))
    }
}
