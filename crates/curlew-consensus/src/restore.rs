//! How a cluster starts from a backup.
//!
//! It is `init`, except that the founding entry is never in a log: a checkpoint with the backup's state
//! covers it. The other nodes are therefore behind the founder's log, and fetch that checkpoint.

use std::sync::Arc;
use std::time::Duration;

use curlew_types::{LogIndex, Term};

use crate::api::AdminError;
use crate::consensus::Consensus;
use crate::membership::{AppliedState, LogPosition};
use crate::message::Condition;

/// How long a restore waits for a rival to give up.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(3);

impl Consensus {
    /// Returns the metadata for the checkpoint of a backup that ended in `backup_term`, if every node in
    /// `--peers` answers and is empty. After `Ok` this node joins no cluster until
    /// [`Self::finish_restore`] or [`Self::cancel_checkpoint_install`]. After [`AdminError::Discovering`], call it again.
    pub fn begin_restore(&mut self, now: Duration, backup_term: Term) -> Result<AppliedState, AdminError> {
        self.advance_time(now);
        if self.founding.restore_started_at.is_none() {
            self.probe_now();
        }
        let started_at = *self.founding.restore_started_at.get_or_insert(self.now);
        let result = self.check_restore(started_at, backup_term);
        if result.as_ref().is_err_and(|error| *error != AdminError::Discovering) {
            self.founding.restore_started_at = None;
        }
        result
    }

    fn check_restore(&mut self, started_at: Duration, backup_term: Term) -> Result<AppliedState, AdminError> {
        let mut views = self.collect_views(Duration::ZERO);
        if let Some(view) = views.get_mut(&self.config.name).filter(|_| self.rejoin.is_restore_interrupted) {
            view.report.condition = Condition::Empty;
            view.report.configured_names = self.config.peers.keys().cloned().collect();
        }
        let mut silent_names = self.check_initialization(&views)?;
        // A restore may leave out machines that are gone, which a restart of this node would forget too.
        silent_names.retain(|name| self.config.peers.contains_key(name) || !self.is_cluster_gone());
        if !silent_names.is_empty() {
            return Err(AdminError::NotAnswering(silent_names.join(", ")));
        }
        // Of two rivals, the later name gives up.
        match self.find_rival_creator(&views) {
            Some(name) if *name > self.config.name && self.now < started_at + RIVAL_TIMEOUT => {
                return Err(AdminError::Discovering);
            }
            Some(name) => return Err(AdminError::AlreadyInitialized(name.clone())),
            // An earlier answer may precede a rival's start. It is replaced or expires soon.
            None if self.collect_views(started_at).len() < views.len() => {
                return Err(AdminError::Discovering);
            }
            None => {}
        }
        // A batch's id holds its term, and must differ from that of the backup's last batch.
        let position = LogPosition { term: backup_term.0 + 1, index: 1 };
        let mut membership = self.draw_first_membership();
        self.assign_founder(&mut membership, position, &views.into_keys().collect());
        self.catch_up.is_installing = true;
        Ok(AppliedState {
            index: LogIndex(position.index),
            term: Term(position.term),
            membership: Arc::new(membership),
        })
    }

    /// Founds the cluster on the checkpoint of `state`, which is now the applied state and durable.
    pub fn finish_restore(&mut self, now: Duration, state: &AppliedState) {
        self.advance_time(now);
        assert!(self.catch_up.is_installing, "finish_restore must follow begin_restore");
        self.founding.restore_started_at = None;
        self.newest_membership = Arc::default();
        self.restart_log_after(state);
        let (id, hard_state) = (self.rejoin.next_id, self.raft.hard_state());
        self.rebuild_raft_on_log(id, hard_state, Arc::clone(&state.membership));
        self.adopt_next_id(&state.membership);
    }
}
