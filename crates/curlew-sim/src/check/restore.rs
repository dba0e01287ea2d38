//! Checks that a backup is a committed state, and starts the history of a cluster that is restored from it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use curlew_btree::KeyRange;
use curlew_consensus::{CommittedEntry, EntryPayload};
use curlew_protocol::admin::BackupSummary;
use curlew_state::{BackupContents, State, StateLoader, TreeId, Version};
use curlew_types::parallel::run_serially;
use curlew_types::{Cursor, Epoch, LogIndex};

use super::{Checker, EntryId, ReadFloor};
use crate::coverage::Path;

/// The metadata, and the outcomes with their indexes, of which a replay evicts fewer because a backup omits some.
const UNCOMPARED_TREES: [TreeId; 6] = [0, 6, 14, 15, 17, 18];

/// A key and its value.
type TreeEntry = (Vec<u8>, Vec<u8>);

/// Where a backup's state lies in the committed order.
#[derive(Clone, Copy)]
pub(crate) struct BackupPosition {
    history_index: usize,
    entry_count: usize,
}

/// Returns the state that a restore loads from a backup of `version`.
pub(super) fn load_backup(version: &Version) -> State {
    let loader = StateLoader::new();
    for (tree, entries) in list_backup_entries(version) {
        loader.add_run(tree, entries).expect("a tree's keys ascend");
    }
    loader.finish().expect("a backup loads")
}

fn list_backup_entries(version: &Version) -> BTreeMap<TreeId, Vec<TreeEntry>> {
    let (mut trees, backup) = (BTreeMap::new(), BackupContents::new(version, run_serially));
    for tree in backup.list_tree_ids() {
        let mut entries = Vec::new();
        backup.scan_range(tree, KeyRange::ALL, |key, value| {
            entries.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        });
        trees.insert(tree, entries);
    }
    trees
}

impl Checker {
    /// Checks that the backup of `summary` is a committed state that includes `floor`.
    pub fn check_backup(&self, summary: &BackupSummary, floor: ReadFloor) -> BackupPosition {
        let found = self.find_state(summary.seq, &summary.state_hash);
        let (history_index, entry_count) =
            found.unwrap_or_else(|| panic!("P2: {summary:?} is no committed state"));
        self.check_read(floor, None, Some(self.histories[history_index].entries[entry_count - 1].1.cursor()));
        BackupPosition { history_index, entry_count }
    }

    /// Checks that an archive of `epoch` gives its last state: a backup of an earlier state, and a replay of the later log.
    pub fn check_archive_replay(&self, epoch: Epoch) {
        let entries = &self.get_history(epoch).entries;
        let own_entries = &entries[entries.partition_point(|(_, version)| version.epoch() != epoch)..];
        let ((_, base), later_entries) =
            own_entries[own_entries.len() / 4..].split_first().expect("an epoch has an entry");
        let mut state = load_backup(base);
        state.set_epoch(epoch, self.state_config);
        for (entry, _) in later_entries {
            if let EntryPayload::Data(bytes) = &entry.payload {
                state.apply_batch(bytes).expect("a committed batch can be decoded");
            }
        }
        let (_, live) = entries.last().expect("an epoch has an entry");
        let [replayed, expected] = [&state.publish(), live].map(list_backup_entries);
        for tree in replayed.keys().chain(expected.keys()).filter(|tree| !UNCOMPARED_TREES.contains(tree)) {
            let [replayed, expected] =
                [&replayed, &expected].map(|trees| trees.get(tree).filter(|entries| !entries.is_empty()));
            assert!(
                replayed == expected,
                "tree {tree} differs after a replay from {} to {}",
                base.cursor(),
                live.cursor()
            );
        }
    }

    /// Allows a cluster to start from the backup at `position`. No node of the old cluster may run again.
    pub fn begin_restore(&mut self, position: BackupPosition) {
        (self.restored_backup, self.may_change_epoch) = (Some(position), true);
    }

    pub fn is_restored(&self) -> bool {
        self.restored_backup.is_some()
    }

    /// Returns whether `epoch` is known, and no restore has replaced its cluster.
    pub fn is_of_current_cluster(&self, epoch: Epoch) -> bool {
        self.epochs.get(&epoch).is_some_and(|record| record.cluster_order == self.restored_history_index)
    }

    /// Starts a history if `id`, at which a node has loaded its state, is the founding entry of a new restore.
    pub fn record_loaded_entry(&mut self, id: EntryId) {
        let is_founding = id.index == LogIndex(1) && !self.epochs.contains_key(&id.epoch);
        let Some(backup) = self.restored_backup.filter(|_| is_founding) else { return };
        let index = self.branch_history(backup.history_index, backup.entry_count);
        let history = &mut self.histories[index];
        history.restored_entry_count = backup.entry_count;
        let payload = EntryPayload::Epoch(id.epoch);
        let entry = CommittedEntry { index: id.index, term: id.term, payload, membership: None };
        history.append_entry(&entry, self.state_config, &self.calls, &mut self.coverage);
        let cursor = Cursor::end_of(id.epoch, history.get_last_seq());
        self.set_newest_cursor(cursor);
        self.restored_history_index = index;
        self.add_epoch(id.epoch, index, None);
        self.entries.insert(id, (index, EntryId::default()));
        self.coverage.record(Path::BackupRestored);
    }
}
