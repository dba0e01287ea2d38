//! When a node keeps its files before it gives them up, and when it removes kept files.
//!
//! Files that may hold the only copy of a record stay until an operator deletes them. Those of a *repair*, in which a
//! damaged node rejoins its own history, go once the node holds the committed log that covers them.

use std::time::Duration;

use curlew_types::{Epoch, LogIndex};

use crate::api::Output;
use crate::membership::History;
use crate::node::Node;
use crate::seal::KeptFiles;

const KEEP_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Starts the label of a repair's files.
const REPAIR_LABEL: &str = "repair-";

/// Returns the prefix of this node's kept files, and asks for them if they are not yet kept.
pub(crate) fn keep_files(node: &mut Node) -> Option<String> {
    keep_files_with_label(node, "")
}

/// Returns whether the files that the start could not resume, if any, are kept. It asks for that otherwise. `admission`
/// is the history whose leader has admitted this node, and the index of that entry.
pub(crate) fn keep_abandoned_files(node: &mut Node, admission: Option<(History, u64)>) -> bool {
    let damage = node.trust.get_damage();
    let Some(files) = damage.abandoned_files else { return true };
    let is_repair = admission.is_some_and(|(history, join_index)| {
        node.get_own_history() == Some(history)
            && files.history.is_none_or(|stored| stored == history)
            && files.last_nonempty.index < join_index
            && !files.is_end_unreadable
            && !damage.is_forked
    });
    keep_files_with_label(node, if is_repair { REPAIR_LABEL } else { "" }).is_some()
}

fn keep_files_with_label(node: &mut Node, label_start: &str) -> Option<String> {
    let has_failed = match node.seal.get_kept_files() {
        KeptFiles::Kept(prefix) => return Some(prefix.clone()),
        KeptFiles::Absent => {
            // If the disk has damaged the log since the start, a checkpoint from memory replaces the committed entries.
            // The later ones may have been acknowledged too.
            let commit_index = node.group.get_commit_index();
            if commit_index < node.group.get_log().get_last_index() {
                node.writes.mark_unwritten(commit_index + 1);
            }
            node.seal.set_kept_files(KeptFiles::Rewriting);
            false
        }
        KeptFiles::Rewriting => false,
        KeptFiles::Failed(at) if node.context.now >= *at + KEEP_RETRY_INTERVAL => true,
        KeptFiles::Failed(_) | KeptFiles::Requested { .. } => return None,
    };
    if node.is_seal_durable() {
        let files = node.trust.get_damage().abandoned_files.unwrap_or_default();
        let epoch = Epoch(node.get_own_history().unwrap_or_default().epoch);
        let last_index = node.group.get_log().get_last_index().max(files.last_nonempty.index);
        let label = format!("{label_start}{epoch}-{last_index}");
        let applied_index = LogIndex(node.applier.get_indexes().applied);
        node.seal.set_kept_files(KeptFiles::Requested { has_failed });
        node.context.outputs.push_back(Output::KeepFiles { label, applied_index });
    }
    None
}

/// Has the files of this epoch's repairs removed, and returns true, if this node durably holds a committed configuration
/// with its id. That entry follows every entry that had committed before the repair.
pub(crate) fn remove_repaired_files(node: &mut Node) -> bool {
    let membership = node.group.get_membership();
    let is_covered = node.may_vote()
        && membership.contains_id(node.context.sender.id)
        && node.group.get_durable_index() >= membership.position.index;
    if is_covered {
        let label_prefix = format!("{REPAIR_LABEL}{}-", membership.get_epoch());
        node.context.outputs.push_back(Output::RemoveKeptFiles { label_prefix });
    }
    is_covered
}
