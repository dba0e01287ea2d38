//! Admits calls on an overlay, and stores the part of their outcomes that admission reads.
//!
//! Any thread may search a committed version for a call's *root*, the entry of its session or of its outcome. The
//! overlay uses what that thread found only if no later record has written the root.

use curlew_types::{CallId, Epoch, Seq};

use super::{
    Admission, Session, admit_call, admit_new_call, build_root_key, build_spilled_key, compute_expiry_ms,
    split_value, used_keys,
};
use crate::encoding::{Key, encode_value};
use crate::store::{OUTCOMES_TREE, ReadStore, WriteStore, hash_key};
use crate::{CallOrigin, Overlay, Version};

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

/// What an overlay knows of the roots, apart from its writes.
pub(crate) struct RootIndex {
    /// The overlay has made every later record.
    start_seq: Seq,
    /// The last record that wrote any root whose key's hash selects the slot. It is empty before the first.
    last_write_seqs: Vec<Seq>,
    /// The root of the call that was admitted last, unless a root has been written since.
    admitted: Option<(Key, Option<Root>)>,
}

impl RootIndex {
    pub(crate) fn new(start_seq: Seq) -> Self {
        Self { start_seq, last_write_seqs: Vec::new(), admitted: None }
    }
}

fn find_slot_index(root_key: &[u8]) -> usize {
    hash_key(OUTCOMES_TREE, root_key) as usize % ROOT_SLOT_COUNT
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
    /// Like [`Overlay::admit_call`]. `prepared` is for the same call, from any committed version.
    pub fn admit_prepared_call(
        &mut self,
        call: &CallOrigin,
        prepared: Option<&PreparedAdmission>,
        time_ms: u64,
    ) -> Admission {
        let (base, time_ms) = (self.store.base(), time_ms.max(self.time_ms()));
        let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
        let last_write_seq =
            self.roots.last_write_seqs.get(find_slot_index(&root_key)).copied().unwrap_or(Seq(0));
        let is_current = |prepared: &&PreparedAdmission| {
            prepared.epoch == base.epoch()
                && (self.roots.start_seq..=base.seq()).contains(&prepared.version_seq)
                && last_write_seq <= prepared.version_seq
        };
        let root = match prepared.filter(is_current) {
            Some(prepared) => prepared.root,
            None => read_root(&self.store, &root_key, &call.call_id),
        };
        let session = root.filter(|(expires_ms, _)| *expires_ms > time_ms).map(|(_, session)| session);
        let is_new = |session: Session| matches!(call.call_id, CallId::Session { number, .. } if number > session.highest_executed);
        let admission = if root.is_some() && matches!(call.call_id, CallId::Key(_)) && session.is_none() {
            Admission::Expired
        } else if session.is_none_or(is_new) {
            admit_new_call(base.config(), call, &root_key, session, time_ms)
        } else {
            admit_call(&self.store, base.config(), call, time_ms)
        };
        self.roots.admitted = Some((root_key, root));
        admission
    }

    /// Notes that the open record, which is `seq`, answers `call`.
    pub(crate) fn store_pending_outcome(&mut self, call: &CallOrigin, seq: Seq) {
        let (root_key, time_ms) = (build_root_key(call.subject.as_deref(), &call.call_id), self.time_ms());
        let expires_ms = compute_expiry_ms(self.base().config(), &call.call_id, time_ms);
        let admitted = self.roots.admitted.take().filter(|(admitted_key, _)| *admitted_key == root_key);
        let mut session = Session::default();
        if let CallId::Session { number, .. } = call.call_id {
            let old_root =
                admitted.map_or_else(|| read_root(&self.store, &root_key, &call.call_id), |(_, root)| root);
            session = Session::advance(old_root, number, call.order, time_ms);
            if let Some((old_expires_ms, old)) = old_root.filter(|_| session.has_spilled()) {
                let key = build_spilled_key(&root_key, old.highest_executed);
                self.store.put(OUTCOMES_TREE, &key, &encode_value(&old_expires_ms));
            }
        }
        // Four varints of at most ten bytes each.
        let mut buffer = [0; 40];
        let value = postcard::to_slice(&(expires_ms, session), &mut buffer).expect("a root fits its buffer");
        self.store.put(OUTCOMES_TREE, &root_key, value);
        self.roots.last_write_seqs.resize(ROOT_SLOT_COUNT, Seq(0));
        self.roots.last_write_seqs[find_slot_index(&root_key)] = seq;
    }
}
