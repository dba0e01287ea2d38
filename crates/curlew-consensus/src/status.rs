//! A node's view of the cluster, for its caller and for operators.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::Role;
use curlew_types::limits::MAJORITY_TIMEOUT_MS;
use curlew_types::{Epoch, LogIndex, NodeName, Term};
use raft::StateRole;

use crate::api::Status;
use crate::consensus::Consensus;
use crate::epochs::KeptFiles;
use crate::message::Condition;
use crate::recovery::Survey;
use crate::seal::Seal;

impl Consensus {
    /// Returns the state as of the latest input. It does not allocate while the node is ready.
    pub fn get_status(&self) -> Status {
        let may_serve = self.explain_unconfirmed_cluster().is_none();
        let is_ambiguous = self.explain_cluster_ambiguity().is_some();
        let membership = if is_ambiguous { Arc::default() } else { Arc::clone(&self.newest_membership) };
        Status {
            cluster_id: if may_serve {
                membership.find_cluster_id(&self.config.name)
            } else {
                Some(self.boot_id)
            },
            role: self.get_role(),
            leader: self.get_leader_name(),
            term: Term(self.raft.term),
            membership,
            commit_index: LogIndex(self.get_commit_index()),
            leader_commit_index: LogIndex(self.leader_commit_index.max(self.get_commit_index())),
            durable_index: LogIndex(self.get_durable_index()),
            has_majority: may_serve && self.has_majority(),
            is_settled_voter: self.is_settled_voter(),
            is_removed: self.is_removed(),
            not_ready_reason: self.explain_not_ready(),
            writable: self.get_writable().filter(|_| may_serve),
        }
    }

    fn get_role(&self) -> Role {
        match (self.condition, self.raft.state) {
            _ if self.is_removed() => Role::Uninitialized,
            _ if self.find_blocking_seal().is_some() => Role::Sealed,
            _ if self.seal.is_sealed() => Role::Recovering,
            (Condition::Empty, _) if !self.is_listed() || self.is_cluster_gone() => Role::Uninitialized,
            (Condition::Trusted, StateRole::Leader) => Role::Leader,
            (Condition::Trusted, StateRole::Follower) if self.raft.promotable() => Role::Follower,
            (Condition::Trusted, StateRole::Follower) => Role::Learner,
            (Condition::Trusted, _) => Role::Candidate,
            _ => Role::Recovering,
        }
    }

    pub(crate) fn get_leader_name(&self) -> Option<NodeName> {
        match self.raft.leader_id {
            raft::INVALID_ID => None,
            id if id == self.raft.id => Some(self.config.name.clone()),
            id => self.peers.find_boot(id).map(|(name, _)| name),
        }
    }

    pub(crate) fn get_durable_index(&self) -> u64 {
        self.get_commit_index().min(self.raft.raft_log.persisted)
    }

    pub(crate) fn has_majority(&self) -> bool {
        let is_own_majority =
            self.leadership.is_some() && self.is_sole_voter() && !self.membership.is_forming();
        is_own_majority
            || self
                .majority_proof_at
                .is_some_and(|at| self.now < at + Duration::from_millis(MAJORITY_TIMEOUT_MS))
    }

    pub(crate) fn is_settled_voter(&self) -> bool {
        let membership = &self.membership;
        // A voter that stays in the configuration is not unsettled by another member's replacement.
        let is_promoting = membership.is_joint() && !membership.outgoing_voters.contains_key(&self.raft.id);
        self.condition == Condition::Trusted
            && !self.seal.is_sealed()
            && membership.is_voter(self.raft.id)
            && !is_promoting
            && self.writes.is_completed(self.writes.promotion_write)
            && !membership.is_forming()
    }

    fn is_listed(&self) -> bool {
        self.newest_membership.members.contains_key(&self.config.name)
    }

    fn is_removed(&self) -> bool {
        !self.condition.has_valid_id() && self.newest_membership.removed_names.contains(&self.config.name)
    }

    pub(crate) fn explain_not_ready(&self) -> Option<String> {
        let newest = &self.newest_membership;
        let reason = match self.condition {
            _ if self.is_removed() => "this node was removed from the cluster".to_owned(),
            _ if let Some(reason) = self.explain_unconfirmed_cluster() => reason,
            _ if let Some(seal) = self.find_blocking_seal() => self.explain_seal(seal),
            _ if self.rejoin.is_forked && !self.seal.is_sealed() => format!(
                "its log contradicts the cluster's, because a disk was rolled back; it may hold acknowledged writes \
                 that the cluster lacks; `curlew member readmit {}` keeps its files, and lets it rejoin",
                self.config.name
            ),
            _ if !self.seal.is_sealed() && self.is_forming_beside_leader() => format!(
                "its forced recovery has not finished, and the previous epoch has a leader; to give the recovery up, \
                 run `curlew member readmit {}`",
                self.config.name
            ),
            _ if self.writes.is_disk_full => "the disk is full".to_owned(),
            _ if let Some(reason) = self.explain_cluster_ambiguity() => reason,
            Condition::Empty if newest.is_empty() => {
                match self.list_silent_names(&self.collect_views(Duration::ZERO)).join(", ").as_str() {
                    "" => "waiting for `curlew init`".to_owned(),
                    names => format!("waiting for `curlew init`, and for an answer from {names}"),
                }
            }
            Condition::Empty if !self.is_listed() => "waiting for `curlew member add`".to_owned(),
            Condition::Empty => format!("joining with an empty disk; {}", self.explain_missing_majority()),
            _ if matches!(self.kept_files, KeptFiles::Failed { .. } | KeptFiles::Requested { has_failed: true }) => {
                "it could not keep its data after a forced recovery, and tries again; without hard links its disk \
                 needs space for a copy of that data, so free some, or save the data directory elsewhere and empty it"
                    .to_owned()
            }
            _ if self.catch_up.replacement.is_some() => format!(
                "fetching a checkpoint in place of its data, after a forced recovery; {}",
                self.explain_missing_majority()
            ),
            _ if self.seal.is_sealed() => format!("joining a new epoch; {}", self.explain_missing_majority()),
            Condition::Damaged | Condition::Copied => {
                format!(
                    "rejoining because {}; {}",
                    self.rejoin.distrust_reason,
                    self.explain_missing_majority()
                )
            }
            _ if self.catch_up.needed_index.is_some() => "fetching a checkpoint from a peer".to_owned(),
            Condition::Quarantined => {
                format!("checking the disk after a restart; {}", self.explain_missing_majority())
            }
            Condition::CatchingUp => "catching up with the leader after a restart".to_owned(),
            Condition::Trusted if newest.is_forming() => {
                let awaited = newest.members.iter().filter(|(_, member)| member.is_awaited);
                let names: Vec<_> = awaited.map(|(name, _)| &**name).collect();
                let advice = if newest.forks.is_empty() { "" } else { "; if one of them is lost, repeat `curlew recover`" };
                format!("a new epoch is starting, and waits for {} to catch up{advice}", names.join(", "))
            }
            Condition::Trusted if !self.has_majority() => self.explain_missing_majority(),
            Condition::Trusted if !self.is_settled_voter() => {
                "catching up before it becomes a voter".to_owned()
            }
            Condition::Trusted => return None,
        };
        Some(reason)
    }

    /// Returns the seal, unless this node is already entering its successor.
    fn find_blocking_seal(&self) -> Option<&Seal> {
        self.seal.get_seal().filter(|_| {
            let newest = &self.newest_membership;
            !(self.seal.may_enter(newest) && self.is_listed())
                || self.find_serving_membership().is_some_and(|serving| serving.history != newest.history)
        })
    }

    fn explain_seal(&self, seal: &Seal) -> String {
        let (name, own) = (&self.config.name, self.get_own_history());
        let cause =
            match seal.formed_histories.iter().rfind(|history| own.is_some_and(|own| own != **history)) {
                Some(history) => {
                    format!("a forced recovery started epoch {} without it", Epoch(history.epoch))
                }
                None => "a forced recovery has begun".to_owned(),
            };
        let advice = match self.find_serving_membership() {
            Some(_) => format!("`curlew member readmit {name}` keeps its files, and lets it rejoin"),
            None => format!(
                "run `curlew member readmit {name}` once it reaches a leader; if no epoch has one, \
                 run `curlew recover --accept-data-loss`"
            ),
        };
        format!("sealed, because {cause}; {advice}")
    }

    fn explain_missing_majority(&self) -> String {
        let views = self.collect_views(Duration::ZERO);
        let blocking_names = Vec::from_iter(self.list_blocking_peers(&views).into_iter().map(|name| &**name));
        if !blocking_names.is_empty() {
            return format!(
                "no answer from {}, which --peers lists and this node's membership lacks, so its disk may be old; \
                 start them, or take them out of --peers if they were never members",
                blocking_names.join(", ")
            );
        }
        let silent_names = self.list_silent_names(&views);
        let foreign_names = self.list_foreign_names().join(", ");
        let survey = Survey::new(&views, &self.newest_membership, self.list_incompatible_names());
        match survey.choose_founder(None) {
            _ if survey.has_working_epoch() => match self.find_later_commit(self.get_log().get_last()) {
                Some(holder) => {
                    format!("waiting for a leader that has the entries which {holder} reports as committed")
                }
                None => "waiting for a leader".to_owned(),
            },
            _ if let Err(error) = survey.check_readability() => error.to_string(),
            _ if !foreign_names.is_empty() => format!(
                "no intact majority is reachable, and another cluster's data is on {foreign_names}; \
                 give each node its own data directory, or empty those of the cluster that is not needed"
            ),
            _ if !silent_names.is_empty() => format!(
                "no intact majority is reachable, with no answer from {}; \
                 if they are lost for good, run `curlew recover --accept-data-loss --lost {}`",
                silent_names.join(", "),
                silent_names.join(",")
            ),
            Ok(_) if survey.has_complete_logs(&self.newest_membership) => {
                "a majority runs on copied files, which may be old; if \
                 they are the latest files of every member, run `curlew recover --accept-data-loss`"
                    .to_owned()
            }
            Ok(_) => "a majority has lost data; run `curlew recover --accept-data-loss`".to_owned(),
            Err(error) => error.to_string(),
        }
    }
}
