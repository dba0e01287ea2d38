//! Whether a node may take part in its epoch, and which other epoch it may enter.
//!
//! A *sealed* node does not vote, acknowledge or serve, so its log no longer changes. `curlew recover` seals the nodes
//! whose logs it compares. A node also seals itself when it hears of a formed epoch of its cluster that its own epoch has
//! not retired. Only an operator's command names the *successor*, the one epoch that a sealed node may enter.

use std::collections::BTreeSet;
use std::time::Duration;

use curlew_types::NodeName;
use serde::{Deserialize, Serialize};

use crate::membership::{History, Membership};

/// The age of a node's report up to which the node accepts a command that is based on it.
const MAX_COMMAND_AGE: Duration = Duration::from_secs(3);

/// What a sealed node stores and reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// The epoch of the latest `recover` or `member readmit` that reached the node.
    pub successor: Option<u64>,
    /// The epochs that are known to have formed, and may hold acknowledged writes.
    pub formed_histories: BTreeSet<History>,
    /// The epochs that a recovery of this node retires, including those of earlier commands.
    pub known_epochs: BTreeSet<u64>,
    /// The members of the epochs that sealed the node. A recovery needs them even if its own epoch has removed them.
    pub member_names: BTreeSet<NodeName>,
}

impl Seal {
    pub fn record_formed(&mut self, history: History) {
        self.formed_histories.insert(history);
        self.known_epochs.insert(history.epoch);
    }

    /// Records the epochs that `membership` shows to have formed.
    pub fn record_if_formed(&mut self, membership: &Membership) {
        membership.formed_histories.iter().for_each(|history| self.record_formed(*history));
        if membership.is_formed() {
            self.formed_histories.insert(membership.history);
            self.known_epochs.extend(membership.list_epochs());
        }
    }

    /// Returns whether every epoch that is known to have formed is that of `membership`, or is retired by it.
    pub fn is_covered_by(&self, membership: &Membership) -> bool {
        self.formed_histories.iter().all(|history| membership.contains_epoch(history.epoch))
    }
}

/// The progress of `Output::KeepFiles`.
#[derive(Default)]
pub(crate) enum KeptFiles {
    #[default]
    Absent,
    /// The request waits until the log's uncommitted entries are written again.
    Rewriting,
    Requested {
        has_failed: bool,
    },
    Failed(Duration),
    Kept(String),
}

/// A node's seal, with the time of its last change.
#[derive(Default)]
pub(crate) struct SealState {
    seal: Option<Seal>,
    changed_at: Duration,
    kept_files: KeptFiles,
    /// The node was serving when it was sealed, and has not seen the epoch that retires its own take part since.
    is_contested: bool,
}

impl SealState {
    pub fn get_seal(&self) -> Option<&Seal> {
        self.seal.as_ref()
    }

    pub fn is_sealed(&self) -> bool {
        self.seal.is_some()
    }

    pub fn is_contested(&self) -> bool {
        self.is_contested
    }

    pub fn set_contested(&mut self, is_contested: bool) {
        self.is_contested = is_contested;
    }

    pub fn get_successor(&self) -> Option<u64> {
        self.seal.as_ref()?.successor
    }

    /// Returns whether the node is sealed, and an operator has allowed it into the epoch of `membership`.
    pub fn may_enter(&self, membership: &Membership) -> bool {
        (self.seal.as_ref()).is_some_and(|seal| {
            seal.successor == Some(membership.history.epoch) && seal.is_covered_by(membership)
        })
    }

    /// Returns whether a command that is based on this node's report of `observed_at` still applies. A delayed or
    /// repeated one would otherwise seal a node that has moved on.
    pub fn is_current(&self, now: Duration, observed_at: Duration) -> bool {
        self.changed_at < observed_at && now < observed_at.saturating_add(MAX_COMMAND_AGE)
    }

    pub fn get_kept_files(&self) -> &KeptFiles {
        &self.kept_files
    }

    pub fn set_kept_files(&mut self, kept_files: KeptFiles) {
        self.kept_files = kept_files;
    }

    /// Replaces the seal, and returns whether it changed.
    pub fn replace_seal(&mut self, now: Duration, seal: Option<Seal>) -> bool {
        if seal.is_none() {
            (self.kept_files, self.is_contested) = (KeptFiles::Absent, false);
        }
        let is_changed = seal != self.seal;
        if is_changed {
            (self.seal, self.changed_at) = (seal, now);
        }
        is_changed
    }
}
