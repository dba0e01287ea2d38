//! Which history a node follows when its peers report several.
//!
//! A history replaces another only if an operator recovered it from that one. Separate recoveries make *rival*
//! histories. Each may hold the only copy of acknowledged writes, and no count or epoch tells which matter. So
//! neither deletes anything, and a side without a majority of the nodes stops serving.
//!
//! A history whose nodes return after a recovery, and take writes without hearing of it, is a rival too. Its leader
//! repeats the configuration before the first of those writes, so the recovery is from before that configuration.
//! A majority that was only cut off stores a *protected write* when it hears of a recovery that lacks one. No node
//! gives up its data for a history without that write, and the recovered side sees it in the reports.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::NodeName;

use crate::consensus::Consensus;
use crate::membership::{Fork, History, LogPosition, Membership};
use crate::message::Report;
use crate::peers::View;

fn get_write_rank(write: &Fork) -> impl Ord + use<> {
    (write.history.recovery_count, write.last)
}

impl Membership {
    /// Returns whether an operator recovered this history from that of `other`, and not from before `other`.
    fn supersedes(&self, other: &Self) -> bool {
        self.history != other.history && self.extends(other.history, other.position)
    }

    /// Returns whether this history continues `protected_write`, if there is one.
    pub(crate) fn keeps_write(&self, protected_write: Option<Fork>) -> bool {
        protected_write.is_none_or(|write| self.extends(write.history, write.last))
    }
}

impl Consensus {
    /// Returns the configuration of this node's own data. A founding entry is committed once it exists. The
    /// record of a resumption commits together with the first write, which is answered before that commit is stored.
    fn get_data_membership(&self) -> &Membership {
        let logged = self.get_log_end_membership();
        let is_resumption = logged.members == self.membership.members && !self.membership.is_joint();
        if logged.history == self.membership.history && !is_resumption { &self.membership } else { logged }
    }

    /// Returns whether `other` continues this node's data, or an operator has replaced that data with it.
    fn may_join(&self, other: &Membership) -> bool {
        let own = self.get_data_membership();
        if own.is_empty() || own.history == other.history {
            return true;
        }
        // A founder with an entry of the resumption's term was recovered after it, and not during the outage.
        let follows_resumption = own.history == self.membership.history
            && (other.forks.iter())
                .any(|fork| fork.history == own.history && fork.last.term >= own.position.term);
        other.supersedes(if follows_resumption { &self.membership } else { own })
            && self.is_protection_satisfied(other)
    }

    /// Returns whether `other` keeps this node's protected write. A recovery that this node answered need not keep
    /// one that the node has only heard of.
    fn is_protection_satisfied(&self, other: &Membership) -> bool {
        let protected_write = self.rejoin.protected_write;
        other.keeps_write(protected_write)
            || (self.is_awaited_by(other)
                && protected_write.is_some_and(|write| self.get_log().get_last() < write.last))
    }

    fn is_awaited_by(&self, other: &Membership) -> bool {
        other.members.get(&self.config.name).is_some_and(|member| member.is_awaited)
    }

    pub(crate) fn find_last_write(&self) -> LogPosition {
        self.get_log().find_last_entry(0, |entry| !entry.is_membership)
    }

    /// Protects this node's last write if `other`, the configuration in `report`, was recovered without it while
    /// this history was in use. The operator accepted the loss of stopped nodes, which these were not.
    ///
    /// Returns false if `report` cannot decide that. The node must then not adopt `other` before a later report.
    pub(crate) fn protect_writes_from(&mut self, other: &Membership, report: &Report) -> bool {
        // A write may have committed since the last tick.
        self.track_activity();
        let own = &self.membership;
        // A recovery awaits the nodes that answered it, and starts at once if all do, while their proofs still last.
        if other.supersedes(own) && !self.is_awaited_by(other) && self.may_have_outlived(other, report) {
            let write = Fork { history: own.history, last: self.find_last_write() };
            if !other.keeps_write(Some(write)) {
                if self.defer_protection(write, report) {
                    return false;
                }
                self.protect_write(write);
            }
        }
        true
    }

    /// Stores `write` unless a later one is protected, and turns back from a recovery that lacks it.
    pub(crate) fn protect_write(&mut self, write: Fork) {
        if self.catch_up.is_installing
            || self.rejoin.protected_write.as_ref().map(get_write_rank) >= Some(get_write_rank(&write))
        {
            return;
        }
        self.rejoin.protected_write = Some(write);
        self.writes.is_state_changed = true;
        if self.newest_membership.supersedes(&self.membership) && !self.may_join(&self.newest_membership) {
            self.set_newest_membership(&Arc::clone(&self.membership));
        }
    }

    /// Returns the write that is protected after a restart.
    pub(crate) fn get_stored_protection(&self) -> Option<Fork> {
        let deferred_write = self.activity.deferred_protection.map(|deferred| deferred.write);
        deferred_write.into_iter().chain(self.rejoin.protected_write).max_by_key(get_write_rank)
    }

    /// Returns whether this leader must repeat the configuration, so that nodes without data see the rivalry too.
    pub(crate) fn is_protection_unrecorded(&self) -> bool {
        self.rejoin.protected_write.is_some_and(|Fork { history, last }| {
            history == self.membership.history
                && self.membership.position < last
                && last.term <= self.raft.term
        })
    }

    /// Returns whether `other`, of another history of the same cluster, replaces `newest_membership`.
    pub(crate) fn is_successor(&self, other: &Membership) -> bool {
        let (own, newest) = (self.get_data_membership(), &*self.newest_membership);
        if other.history == own.history {
            // After a restart, the stored commit index may be before the founding entry.
            return newest.history == self.membership.history;
        }
        self.may_join(other) && (newest.history == own.history || other.supersedes(newest))
    }

    /// Makes this leader's log hold a configuration from after the history last resumed, so that no recovery from
    /// during the outage supersedes the data that follows. Returns false while an earlier change must finish first.
    pub(crate) fn record_resumption(&mut self) -> bool {
        let logged = self.get_log_end_membership();
        let resumption = self.rejoin.resumption_position;
        // A further record is of no use if it cannot be after `resumption` either.
        let next_position = LogPosition { term: self.raft.term, index: self.get_log().get_last_index() + 1 };
        if logged.position > resumption
            || (logged.position.term == self.raft.term && next_position <= resumption)
        {
            return true;
        }
        let is_settled = logged.position == self.membership.position && !logged.is_joint();
        if is_settled {
            self.propose_membership(Membership::clone(logged));
        }
        is_settled
    }

    /// Returns the configuration of the peer of `view`, if the peer's data is of a rival history.
    pub(crate) fn find_rival<'a>(&self, view: &'a View) -> Option<&'a Membership> {
        let newest = &self.newest_membership;
        view.report.membership.as_deref().filter(|other| {
            other.history == view.report.log_end.0
                && other.history != newest.history
                && other.history.cluster_id == newest.history.cluster_id
                && !(newest.supersedes(other) && newest.keeps_write(view.report.protected_write))
        })
    }

    /// Returns the peers that can serve a rival history, with that history, among `views`.
    fn list_rivals<'a>(
        &self,
        views: impl Iterator<Item = (&'a NodeName, &'a View)>,
    ) -> Vec<(&'a NodeName, History)> {
        views
            .filter(|(_, view)| view.report.condition.has_valid_id())
            .filter_map(|(name, view)| Some((name, self.find_rival(view)?)))
            .filter(|(_, rival)| !rival.is_forming())
            .map(|(name, rival)| (name, rival.history))
            .collect()
    }

    /// Returns whether `node_count` nodes are a majority of the members together with `rivals`.
    fn is_majority(&self, node_count: usize, rivals: &[(&NodeName, History)]) -> bool {
        let members = &self.newest_membership.members;
        2 * node_count
            > members.len() + rivals.iter().filter(|(name, _)| !members.contains_key(*name)).count()
    }

    /// Returns the rival history that a majority of the nodes last reported, however long ago.
    fn find_majority_rival(&self) -> Option<History> {
        let rivals = self.list_rivals(self.peers.get_views_since(Duration::ZERO));
        rivals.iter().map(|(_, history)| *history).find(|history| {
            self.is_majority(rivals.iter().filter(|(_, other)| other == history).count(), &rivals)
        })
    }

    /// Follows the leader of another history if that loses nothing, and stops serving on a minority side.
    pub(crate) fn maintain_rivalry(&mut self) {
        let leaders = self.get_recent_views().filter(|(_, view)| view.report.is_leader);
        let successor = (leaders.filter(|(_, view)| self.find_rival(view).is_some()))
            .filter_map(|(_, view)| view.report.membership.as_ref())
            .find(|rival| self.should_yield_to(rival));
        if let Some(successor) = successor.map(Arc::clone) {
            self.set_newest_membership(&successor);
        }

        let (rivals, newest) = (self.list_rivals(self.get_recent_views()), &self.newest_membership);
        let own_names: BTreeSet<_> = (newest.get_ids().map(|(_, name)| name))
            .filter(|name| !rivals.iter().any(|(rival_name, _)| rival_name == name))
            .collect();
        let is_minority = !rivals.is_empty() && !self.is_majority(own_names.len(), &rivals);
        // A forming history serves nothing, and must go on admitting its members.
        let is_outnumbered = !newest.is_forming() && (is_minority || self.find_majority_rival().is_some());
        if is_outnumbered && !self.is_outnumbered {
            tracing::warn!("this node stops serving: {}", self.explain_rivalry(true).unwrap_or_default());
            self.majority_proof_at = None;
            self.become_follower(self.raft.term, raft::INVALID_ID);
        }
        self.is_outnumbered = is_outnumbered;
    }

    /// Returns whether to give up `newest_membership` for `rival`, whose leader answers.
    fn should_yield_to(&self, rival: &Membership) -> bool {
        let (own, newest) = (self.get_data_membership(), &self.newest_membership);
        if own.history != newest.history {
            // This node has only heard of `newest`, whose founder may be lost.
            let has_holder = self.get_recent_views().any(|(_, view)| {
                view.report.condition.has_valid_id() && view.report.membership_key.0 == newest.history
            });
            return self.find_reported_leader().is_none()
                && (!has_holder
                    || self.is_awaited_by(rival)
                    || self.find_majority_rival() == Some(rival.history))
                && (self.may_join(rival) || self.holds_only_inherited_data(rival));
        }
        // At most one of two sides passes this test, so they never yield to each other.
        let get_rank = |membership: &Membership| {
            (membership.forks.last().map(|fork| fork.last), membership.history.epoch)
        };
        let is_preferred = match (newest.is_forming(), rival.is_forming()) {
            (true, true) => get_rank(rival) > get_rank(newest),
            (true, false) => true,
            (false, true) => false,
            (false, false) => self.find_majority_rival() == Some(rival.history),
        };
        is_preferred && self.holds_only_inherited_data(rival)
    }

    /// Returns whether this node holds no write of its own history, only those of an ancestor that `rival`
    /// continues or supersedes.
    fn holds_only_inherited_data(&self, rival: &Membership) -> bool {
        let (own, log) = (self.get_log_end_membership(), self.get_log());
        let Some(last_fork) = own.forks.last().filter(|_| self.is_protection_satisfied(rival)) else {
            return false;
        };
        let max_data_index = if own.is_forming() { last_fork.last.index } else { u64::MAX };
        let data_index = self.find_last_write().index.min(max_data_index);
        own.forks.iter().filter(|fork| fork.last.index >= data_index).any(|fork| {
            let compacted_position =
                if log.get_base().index < fork.last.index { log.get_base() } else { fork.last };
            let position = (log.get_memberships().iter().rev())
                .find(|membership| membership.history == fork.history)
                .map_or(compacted_position, |membership| membership.position);
            rival.extends(fork.history, position)
        })
    }

    /// Returns the advice for a node whose peers hold a rival history. `includes_silent` counts old reports too.
    pub(crate) fn explain_rivalry(&self, includes_silent: bool) -> Option<String> {
        let is_recent = |name: &NodeName| self.get_recent_views().any(|(other, _)| other == name);
        let names: Vec<_> = (self.peers.get_views_since(Duration::ZERO))
            .filter(|(name, view)| self.find_rival(view).is_some() && (includes_silent || is_recent(name)))
            .map(|(name, _)| &**name)
            .collect();
        (!names.is_empty()).then(|| {
            format!(
                "a forced recovery has split the cluster, and a rival history is on {}; both sides keep their \
                 data, so choose one, stop all nodes of the other, and then start them on empty data directories",
                names.join(", ")
            )
        })
    }
}
