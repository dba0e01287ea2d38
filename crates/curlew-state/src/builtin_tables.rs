//! The ordered maps in which actions, presence and rate limits keep their replicated state.
//!
//! The leader computes each entry, and a record carries it as bytes. So applying one needs none of their rules.

use curlew_btree::{Direction, KeyRange};
use serde::{Deserialize, Serialize};

use crate::store::{ReadStore, TreeId, WriteStore};

/// One of those maps. A record stores the index of its variant, and its value is the id of its tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BuiltinTable {
    /// An action's id and the record that queued an occurrence, to its task's key.
    ActionQueue = 56,
    /// The id of a claimed attempt to its action and its task's key.
    ActionClaims = 57,
    /// A presence's name, a zero byte, and a subject, to its state unless it is offline.
    OnlineSubjects = 58,
    /// A mutation's name, a zero byte and a subject, to the end of its window and its calls in it.
    RateWindows = 59,
    /// The end of a window, followed by its key.
    RateWindowsByEnd = 60,
    /// The values that all actions share, by the keys of `crate::actions`, and the mark of a stalled time. It needs cluster version 2.
    ActionValues = 61,
}

impl BuiltinTable {
    pub(crate) fn get_tree(self) -> TreeId {
        self as TreeId
    }

    /// Returns whether `tree` is that of a built-in table.
    pub(crate) fn has_tree(tree: TreeId) -> bool {
        (Self::ActionQueue.get_tree()..=Self::ActionValues.get_tree()).contains(&tree)
    }

    /// Puts `value` at `key`, or deletes the entry.
    pub(crate) fn write_entry(self, store: &mut impl WriteStore, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(value) => store.put(self.get_tree(), key, value),
            None => store.delete(self.get_tree(), key),
        }
    }

    /// Returns what `decode` makes of up to `max_count` entries from the key `start` on, until it returns `None`.
    pub(crate) fn list_entries<T>(
        self,
        store: &impl ReadStore,
        start: &[u8],
        max_count: usize,
        mut decode: impl FnMut(&[u8], &[u8]) -> Option<T>,
    ) -> Vec<T> {
        let mut cursor = store.range(self.get_tree(), KeyRange::starting_at(start), Direction::Ascending);
        let mut items = Vec::new();
        while items.len() < max_count
            && let Some(item) = cursor.get_entry().and_then(|(key, value)| decode(key, value))
        {
            items.push(item);
            cursor.advance();
        }
        items
    }
}

/// Returns the key of `subject` under the export `name`, which has no control character.
pub(crate) fn build_subject_key(name: &str, subject: &str) -> Vec<u8> {
    [name, "\0", subject].concat().into_bytes()
}
