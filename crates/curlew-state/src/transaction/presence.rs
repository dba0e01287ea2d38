//! The committed set of subjects that are online, which makes `onOnline` and `onOffline` alternate.

use bytes::Bytes;
use curlew_types::internal_calls::{PresenceArguments, SubjectKey, SubjectState};
use curlew_types::{CallError, Catalog, Name};

use super::Transaction;
use crate::Version;
use crate::builtin_tables::{BuiltinTable, build_subject_key};
use crate::deploy::find_successors;
use crate::store::ReadStore;

const TABLE: BuiltinTable = BuiltinTable::OnlineSubjects;
/// The value of a [`SubjectState::Undetermined`] entry. That of an online one is empty.
const UNDETERMINED_VALUE: &[u8] = &[1];
/// The entries that one record of [`Transaction::transfer_subjects`] covers.
const MAX_TRANSFERS_PER_RECORD: usize = 1024;

fn decode_state(value: &[u8]) -> SubjectState {
    if value.is_empty() { SubjectState::Online } else { SubjectState::Undetermined }
}

fn read_state(store: &impl ReadStore, name: &str, subject: &str) -> SubjectState {
    store.get(TABLE.get_tree(), &build_subject_key(name, subject)).map_or(SubjectState::Offline, decode_state)
}

fn split_key(key: &[u8]) -> Option<(&str, &str)> {
    str::from_utf8(key).ok()?.split_once('\0')
}

/// Returns the first presence's name from the key `start` on that has subjects, and that `catalog` does not declare.
fn find_dropped_name(store: &impl ReadStore, catalog: &Catalog, start: &[u8]) -> Option<Name> {
    let mut start = start.to_vec();
    loop {
        let name =
            TABLE.list_entries(store, &start, 1, |key, _| Some(Name::from(split_key(key)?.0))).pop()?;
        if catalog.get_presence(&name).is_none() {
            return Some(name);
        }
        start = build_end_key(&name);
    }
}

/// Returns the least key that follows those of every subject under `name`.
fn build_end_key(name: &str) -> Vec<u8> {
    [name.as_bytes(), &[1]].concat()
}

impl Transaction<'_> {
    /// Stores a subject's state, and returns whether that changed it.
    pub fn set_presence(&mut self, change: &PresenceArguments) -> Result<bool, CallError> {
        let PresenceArguments { name, subject, is_online } = change;
        let state = if *is_online { SubjectState::Online } else { SubjectState::Offline };
        let is_change = read_state(&self.source, name, subject) != state;
        if is_change {
            self.write_builtin_entry(TABLE, &build_subject_key(name, subject), is_online.then_some(&[]))?;
        }
        Ok(is_change)
    }

    /// Makes `subject` [`SubjectState::Undetermined`] for the presence `name`.
    pub fn mark_undetermined(&mut self, name: &str, subject: &str) -> Result<(), CallError> {
        self.write_builtin_entry(TABLE, &build_subject_key(name, subject), Some(UNDETERMINED_VALUE))
    }

    /// Makes some subjects of a dropped presence, from the key `start` on, [`SubjectState::Undetermined`]. They pass to its
    /// successors, or else stay under its name for a deploy that declares it again. Returns the next call's `start`.
    pub fn transfer_subjects(&mut self, start: &[u8]) -> Result<Option<Bytes>, CallError> {
        let Some(name) = find_dropped_name(&self.source, self.catalog(), start) else { return Ok(None) };
        let successors = find_successors(&self.source, &name);
        let prefix = build_subject_key(&name, "");
        let entries =
            TABLE.list_entries(&self.source, start.max(&prefix), MAX_TRANSFERS_PER_RECORD, |key, value| {
                let subject = str::from_utf8(key.strip_prefix(&*prefix)?).ok()?;
                Some((subject.to_owned(), decode_state(value)))
            });
        for (subject, state) in &entries {
            for successor in &successors {
                if read_state(&self.source, successor, subject) == SubjectState::Offline {
                    self.mark_undetermined(successor, subject)?;
                }
            }
            if !successors.is_empty() || *state == SubjectState::Online {
                let value = successors.is_empty().then_some(UNDETERMINED_VALUE);
                self.write_builtin_entry(TABLE, &build_subject_key(&name, subject), value)?;
            }
        }
        let next_start = match entries.get(MAX_TRANSFERS_PER_RECORD - 1) {
            Some((last_subject, _)) => build_subject_key(&name, &format!("{last_subject}\0")),
            None => build_end_key(&name),
        };
        Ok(Some(next_start.into()))
    }
}

impl Version {
    /// Returns the state of `subject` for the presence `name`.
    pub fn get_subject_state(&self, name: &str, subject: &str) -> SubjectState {
        read_state(self.store(), name, subject)
    }

    /// Returns whether any subject is stored, if only for a presence that a deploy has dropped.
    pub fn has_stored_subjects(&self) -> bool {
        !self.store().get_tree(TABLE.get_tree()).is_empty()
    }

    /// Returns the number of online subjects of all declared presences.
    pub fn count_online_subjects(&self) -> usize {
        let (mut count, mut start) = (self.store().get_tree(TABLE.get_tree()).len(), Vec::new());
        while let Some(name) = find_dropped_name(self.store(), self.catalog(), &start) {
            let prefix = build_subject_key(&name, "");
            let match_prefix = |key: &[u8], _: &[u8]| key.starts_with(&prefix).then_some(());
            count -= TABLE.list_entries(self.store(), &prefix, usize::MAX, match_prefix).len();
            start = build_end_key(&name);
        }
        count
    }

    /// Returns up to `max_count` stored subjects from `start` on. A deploy may have dropped their presence.
    pub fn list_stored_subjects(
        &self,
        start: &SubjectKey,
        max_count: usize,
    ) -> Vec<(SubjectKey, SubjectState)> {
        let mut last_name = start.0.clone();
        TABLE.list_entries(self.store(), &build_subject_key(&start.0, &start.1), max_count, |key, value| {
            let (name, subject) = split_key(key)?;
            if *last_name != *name {
                last_name = name.into();
            }
            Some(((last_name.clone(), subject.into()), decode_state(value)))
        })
    }
}
