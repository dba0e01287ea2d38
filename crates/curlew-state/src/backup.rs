//! The part of the state that a backup holds.
//!
//! A restore starts a new epoch, in which nobody can read the event history, a session or the outcome of a call without an
//! idempotency key. They may hold deleted values, so a backup leaves them out, together with the outcomes' index and counts,
//! which loading rebuilds. It stores the hash of what it left out, so that its hash is still that of the whole state.

use curlew_btree::{Direction, KeyRange};
use curlew_types::parallel::{RunParallel, map_in_parallel};

use crate::Version;
use crate::outcomes::KEYED_OUTCOME_RANGE;
use crate::store::{
    HISTORY_TREE, METADATA_TREE, OUTCOME_EXPIRY_TREE, OUTCOMES_TREE, SUBJECT_BYTES_TREE, TreeId,
    find_partition,
};
use crate::version::sum_entry_hashes;

/// The key in `METADATA_TREE` of the hash of the omitted entries. Only a backup has it.
pub(crate) const OMITTED_HASH_KEY: &[u8] = b"o";

/// Returns the keys of `tree` that a backup holds.
pub fn get_backup_range(tree: TreeId) -> KeyRange<'static> {
    match tree {
        OUTCOMES_TREE => KEYED_OUTCOME_RANGE,
        _ if [OUTCOME_EXPIRY_TREE, SUBJECT_BYTES_TREE].contains(&tree)
            || find_partition(tree) == find_partition(HISTORY_TREE) =>
        {
            KeyRange::between(&[], &[])
        }
        _ => KeyRange::ALL,
    }
}

/// A tree that a backup holds in place of the state's own.
pub struct BackupMetadata {
    /// The tree's id.
    pub tree: TreeId,
    /// Its keys and values, in ascending order.
    pub entries: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Version {
    /// Returns the metadata of a backup of this version. It hashes the entries outside [`get_backup_range`].
    pub fn compute_backup_metadata(&self, run_parallel: RunParallel) -> BackupMetadata {
        let omitted_ranges = Vec::from_iter(self.trees().flat_map(|(id, _)| {
            let KeyRange { start, end } = get_backup_range(id);
            [Some(KeyRange::between(&[], start)), end.map(KeyRange::starting_at)]
                .into_iter()
                .flatten()
                .map(move |range| (id, range))
        }));
        let hashes = map_in_parallel(run_parallel, &omitted_ranges, |&(id, range)| {
            sum_entry_hashes(id, self.store().get_tree(id), range)
        });
        let omitted_hash = hashes.into_iter().fold(0, u128::wrapping_add);
        let mut entries = vec![(OMITTED_HASH_KEY.to_vec(), omitted_hash.to_le_bytes().to_vec())];
        let cursor = self.store().get_tree(METADATA_TREE).range(KeyRange::ALL, Direction::Ascending);
        cursor.for_each(|key, value| entries.push((key.to_vec(), value.to_vec())));
        entries.sort_unstable();
        BackupMetadata { tree: METADATA_TREE, entries }
    }
}
