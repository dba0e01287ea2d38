//! The subjects that each gateway's link has reported as connected.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::presence::{ListId, PresenceReport};

use crate::LinkId;

/// A list's backlog no longer counts once the list has had no report for this long.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(30);
/// It bounds the delay that a gateway, which may be untrusted, adds to every grace period.
const MAX_BACKLOG: Duration = Duration::from_secs(600);

/// A declaration's index and a subject.
pub(super) type ListKey = (u8, Arc<str>);
/// Each with the latest expiry time in milliseconds of the tokens that a node has verified for it, or `u64::MAX` if the
/// gateway is trusted.
pub(super) type ListEntries = BTreeMap<ListKey, u64>;

struct SubjectList {
    id: ListId,
    entries: ListEntries,
    reported_at: Duration,
    backlog: Duration,
}

#[derive(Default)]
pub(super) struct SubjectLists(BTreeMap<LinkId, SubjectList>);

impl SubjectLists {
    /// Makes the list of `report` that of `link`, and returns the entries of the lists that it replaces. Returns `None`
    /// if a later list of its shard has replaced it.
    pub fn open_list(
        &mut self,
        now: Duration,
        link: LinkId,
        report: &PresenceReport,
    ) -> Option<Vec<ListEntries>> {
        let (id, mut replaced) = (report.list, Vec::new());
        if self.0.get(&link).is_none_or(|list| list.id != id) {
            let previous = self.0.iter().find(|(_, list)| list.id.shard_id == id.shard_id);
            if previous.is_some_and(|(_, list)| list.id.number >= id.number) {
                return None;
            }
            let links = previous.map(|(previous_link, _)| *previous_link).into_iter().chain([link]);
            replaced.extend(links.map(|link| self.close_list(link)));
        }
        let backlog = Duration::from_millis(report.backlog_ms).min(MAX_BACKLOG);
        let entries = self.close_list(link);
        self.0.insert(link, SubjectList { id, entries, reported_at: now, backlog });
        Some(replaced)
    }

    /// Removes the list of `link`, and returns its entries.
    pub fn close_list(&mut self, link: LinkId) -> ListEntries {
        self.0.remove(&link).map(|list| list.entries).unwrap_or_default()
    }

    pub fn get_entries(&mut self, link: LinkId) -> &mut ListEntries {
        &mut self.0.get_mut(&link).expect("the list is open").entries
    }

    /// Removes the entries whose tokens had expired [`MAX_BACKLOG`] before `time_ms`, so that a report of a later token
    /// would have arrived.
    pub fn take_expired_entries(&mut self, time_ms: u64) -> Vec<ListKey> {
        let max_expiry_ms = time_ms.saturating_sub(MAX_BACKLOG.as_millis() as u64);
        let lists = self.0.values_mut();
        let expired_entries =
            lists.flat_map(|list| list.entries.extract_if(.., |_, expiry_ms| *expiry_ms < max_expiry_ms));
        expired_entries.map(|(key, _)| key).collect()
    }

    /// Returns for how long a connection may have been open without being in a list yet.
    pub fn compute_backlog(&self, now: Duration) -> Duration {
        let active_lists = self.0.values().filter(|list| now < list.reported_at + BACKLOG_TIMEOUT);
        active_lists.map(|list| list.backlog).max().unwrap_or_default()
    }
}
