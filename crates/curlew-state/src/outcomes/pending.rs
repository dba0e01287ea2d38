//! Admits calls on an overlay, and keeps the part of their outcomes that admission reads.
//!
//! Any thread may search a committed version for a call's *root*, the entry of its session or of its outcome. The
//! overlay uses what that thread found only if no later record has written the root.

use std::collections::VecDeque;

use curlew_btree::prefetch_spare_capacity;
use curlew_types::{CallId, Epoch, Seq};

use super::{
    Admission, Session, admit_new_call, append_root_key, build_root_key, compute_expiry_ms, find_outcome,
    is_session_key, split_value, used_keys,
};
use crate::store::{OUTCOMES_TREE, ReadStore, hash_key};
use crate::{CallOriginOf, Overlay, Text, Version};

/// With a thousand records between a search and its use, about 6% of the searches are repeated needlessly.
const ROOT_SLOT_COUNT: usize = 1 << 14;

/// The expiry time of a root, and its session, which is the default for a call without one. A fingerprint counts as
/// a root that has expired.
type Root = (u64, Session);

/// What one version holds of a call's root.
#[derive(Clone, Copy, Debug)]
pub struct PreparedAdmission {
    epoch: Epoch,
    version_seq: Seq,
    root: Option<Root>,
}

/// The root after a pending call.
struct PendingRoot {
    hash: u64,
    /// The record before this one that wrote a root of the same slot.
    previous_seq: Seq,
    root: Root,
    /// Where the root's key ends, in all key bytes that were ever added. It starts at the previous key's end.
    key_end: usize,
}

/// The roots that an overlay's pending records have written.
pub(crate) struct RootIndex {
    /// The overlay has made every later record.
    start_seq: Seq,
    /// The last record that wrote any root whose key's hash selects the slot. It is empty before the first.
    last_write_seqs: Vec<Seq>,
    /// One for each record after `applied_seq`, through the last call's. That of any other record has an empty key.
    pending: VecDeque<PendingRoot>,
    applied_seq: Seq,
    keys: Vec<u8>,
    /// The key bytes that were removed from the start of `keys`, and those of all applied records.
    removed_key_bytes: usize,
    applied_key_bytes: usize,
    /// The key of the call that was admitted last.
    admitted_key: Vec<u8>,
    /// Its hash and root, unless a root has been written since.
    admitted: Option<(u64, Option<Root>)>,
}

impl RootIndex {
    pub(crate) fn new(start_seq: Seq) -> Self {
        Self {
            start_seq,
            last_write_seqs: Vec::new(),
            pending: VecDeque::new(),
            applied_seq: start_seq,
            keys: Vec::new(),
            removed_key_bytes: 0,
            applied_key_bytes: 0,
            admitted_key: Vec::new(),
            admitted: None,
        }
    }

    #[inline]
    fn get_last_write_seq(&self, hash: u64) -> Seq {
        self.last_write_seqs.get(hash as usize % ROOT_SLOT_COUNT).copied().unwrap_or(Seq(0))
    }

    /// Returns what pending records have written at `root_key`, whose hash is `hash`, latest first.
    #[inline]
    fn list_roots(&self, hash: u64, root_key: &[u8]) -> impl Iterator<Item = Root> {
        let find_index = |seq: Seq| Some(seq.0.checked_sub(self.applied_seq.0 + 1)? as usize);
        let find_previous = move |index: &usize| find_index(self.pending[*index].previous_seq);
        std::iter::successors(find_index(self.get_last_write_seq(hash)), find_previous).filter_map(
            move |index| {
                let pending = Some(&self.pending[index]).filter(|pending| pending.hash == hash)?;
                let key_start =
                    index.checked_sub(1).map_or(self.applied_key_bytes, |index| self.pending[index].key_end);
                (self.keys[key_start - self.removed_key_bytes..pending.key_end - self.removed_key_bytes]
                    == *root_key)
                    .then_some(pending.root)
            },
        )
    }

    /// Returns the root at `root_key` after the pending records, which follow `base`.
    #[inline]
    fn find_root(&self, base: &Version, hash: u64, root_key: &[u8], call_id: &CallId) -> Option<Root> {
        self.list_roots(hash, root_key).next().or_else(|| read_root(base.store(), root_key, call_id))
    }

    /// Forgets the roots of the records through `seq`, which the overlay's base has applied.
    pub(crate) fn remove_through(&mut self, seq: Seq) {
        let applied_count = self.pending.len().min((seq.0 - self.applied_seq.0) as usize);
        if let Some(last) = self.pending.drain(..applied_count).next_back() {
            self.applied_key_bytes = last.key_end;
        }
        self.applied_seq = seq;
        let unused_bytes = self.applied_key_bytes - self.removed_key_bytes;
        if unused_bytes >= self.keys.len() / 2 {
            self.keys.drain(..unused_bytes);
            self.removed_key_bytes = self.applied_key_bytes;
        }
    }
}

fn read_root(store: &impl ReadStore, root_key: &[u8], call_id: &CallId) -> Option<Root> {
    let Some(value) = store.get(OUTCOMES_TREE, root_key) else {
        return used_keys::has_fingerprint(store, root_key).then(Root::default);
    };
    Some(match call_id {
        CallId::Session { .. } => split_value(value).0,
        CallId::Key(_) | CallId::Generated(_) => (split_value(value).0, Session::default()),
    })
}

impl Version {
    /// Makes the search of [`Overlay::admit_prepared_call`] in advance.
    pub fn prepare_admission(&self, subject: Option<&str>, call_id: &CallId) -> PreparedAdmission {
        let root = read_root(self.store(), &build_root_key(subject, call_id), call_id);
        PreparedAdmission { epoch: self.epoch(), version_seq: self.seq(), root }
    }
}

impl Overlay {
    /// Decides whether `call` may run at `time_ms`, or at the last record's time if that is later.
    pub fn admit_call(&self, call: &CallOriginOf<impl Text>, time_ms: u64) -> Admission {
        let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
        let root =
            self.roots.find_root(self.base(), hash_key(OUTCOMES_TREE, &root_key), &root_key, &call.call_id);
        self.admit_with_root(call, &root_key, root, time_ms)
    }

    /// Like [`Overlay::admit_call`]. `prepared` is for the same call, from any committed version.
    pub fn admit_prepared_call(
        &mut self,
        call: &CallOriginOf<impl Text>,
        prepared: Option<&PreparedAdmission>,
        time_ms: u64,
    ) -> Admission {
        let (base, roots) = (self.store.base(), &mut self.roots);
        roots.admitted_key.clear();
        append_root_key(&mut roots.admitted_key, call.subject.as_deref(), &call.call_id);
        let hash = hash_key(OUTCOMES_TREE, &roots.admitted_key);
        let last_write_seq = roots.get_last_write_seq(hash);
        let is_current = |prepared: &&PreparedAdmission| {
            prepared.epoch == base.epoch()
                && (roots.start_seq..=base.seq()).contains(&prepared.version_seq)
                && last_write_seq <= prepared.version_seq
        };
        let root = match prepared.filter(is_current) {
            Some(prepared) => prepared.root,
            None => roots.find_root(base, hash, &roots.admitted_key, &call.call_id),
        };
        roots.admitted = Some((hash, root));
        self.admit_with_root(call, &self.roots.admitted_key, root, time_ms)
    }

    #[inline]
    fn admit_with_root(
        &self,
        call: &CallOriginOf<impl Text>,
        root_key: &[u8],
        root: Option<Root>,
        time_ms: u64,
    ) -> Admission {
        let time_ms = time_ms.max(self.time_ms());
        let session = root.filter(|(expires_ms, _)| *expires_ms > time_ms).map(|(_, session)| session);
        let is_new = |session: Session| !self.has_outcome(&call.call_id, root_key, session, time_ms);
        if root.is_some() && matches!(call.call_id, CallId::Key(_)) && session.is_none() {
            Admission::Expired
        } else if session.is_none_or(is_new) {
            admit_new_call(self.base().config(), call, root_key, session, time_ms)
        } else {
            Admission::AlreadyExecuted
        }
    }

    /// Returns whether `call_id` has an outcome at `time_ms`, given that its root is unexpired and holds `session`.
    #[inline]
    fn has_outcome(&self, call_id: &CallId, root_key: &[u8], session: Session, time_ms: u64) -> bool {
        let CallId::Session { number, .. } = *call_id else { return true };
        if !(session.low_mark..session.highest_executed).contains(&number) {
            return number == session.highest_executed;
        }
        // The outcome has spilled if the call ran, since the low mark never falls while a session lasts.
        let mut pending_roots = self.roots.list_roots(hash_key(OUTCOMES_TREE, root_key), root_key);
        match pending_roots.find(|(_, session)| session.highest_executed <= number) {
            Some((expires_ms, session)) => session.highest_executed == number && expires_ms > time_ms,
            None => find_outcome(self.base().store(), root_key, call_id, time_ms).1.is_some(),
        }
    }

    /// Notes that the open record, which is `seq`, answers `call`.
    pub(crate) fn store_pending_outcome(&mut self, call: &CallOriginOf<impl Text>, seq: Seq) {
        let (time_ms, base, roots) = (self.time_ms(), self.store.base(), &mut self.roots);
        let key_start = roots.keys.len();
        let create_filler = || PendingRoot {
            hash: 0,
            previous_seq: Seq(0),
            root: Root::default(),
            key_end: roots.removed_key_bytes + key_start,
        };
        roots.pending.resize_with((seq.0 - roots.applied_seq.0 - 1) as usize, create_filler);
        let is_admitted_session = is_session_key(&roots.admitted_key, call.subject.as_deref(), &call.call_id);
        if is_admitted_session {
            roots.keys.extend_from_slice(&roots.admitted_key);
        } else {
            append_root_key(&mut roots.keys, call.subject.as_deref(), &call.call_id);
        }
        prefetch_spare_capacity(&roots.keys, roots.keys.len() - key_start);
        let root_key = &roots.keys[key_start..];
        let admitted =
            roots.admitted.take().filter(|_| is_admitted_session || roots.admitted_key == root_key);
        let hash = admitted.map_or_else(|| hash_key(OUTCOMES_TREE, root_key), |(hash, _)| hash);
        let mut session = Session::default();
        if let CallId::Session { number, .. } = call.call_id {
            let old_root = admitted
                .map_or_else(|| roots.find_root(base, hash, root_key, &call.call_id), |(_, root)| root);
            session = Session::advance(old_root, number, call.order, time_ms);
        }
        roots.last_write_seqs.resize(ROOT_SLOT_COUNT, Seq(0));
        roots.pending.push_back(PendingRoot {
            hash,
            previous_seq: std::mem::replace(&mut roots.last_write_seqs[hash as usize % ROOT_SLOT_COUNT], seq),
            root: (compute_expiry_ms(base.config(), &call.call_id, time_ms), session),
            key_end: roots.removed_key_bytes + roots.keys.len(),
        });
    }
}
