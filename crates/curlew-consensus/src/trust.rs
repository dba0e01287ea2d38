//! A data directory's Raft id, and how far the node may rely on it.
//!
//! A restarted node may run on an old copy of its disk without any trace of that. It then has
//! forgotten acknowledgements and votes, which may still be in flight. So it stays silent until a
//! leader has committed a *fence*: an entry appended after this boot, and acknowledged by a majority
//! without this node.
//!
//! - The leader's log up to the fence holds every entry that the earlier self helped to commit, or
//!   still can. The node votes only once it holds the fence.
//! - A campaign that the earlier self voted in began before the fence existed. If its term is above
//!   the leader's, it needs a vote from a node that acknowledged the fence. That node had not voted
//!   in it before, and refuses afterwards because its log is newer. So the forgotten vote is void.
//! - Holding the fence, the node votes only in terms above the leader's, so it cannot add a second
//!   vote to a term that has a leader.

use std::collections::BTreeSet;
use std::time::Duration;

use curlew_types::NodeName;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::group::RaftGroup;
use crate::membership::{History, LogPosition, MemberRole, MembershipVersion, NO_ID, RaftId};
use crate::message::{Condition, Report};
use crate::peers::{DISCOVERY_DURATION, Reports};

const TAIL_REQUEST_INTERVAL: Duration = Duration::from_secs(2);

/// The id of a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: RaftId,
    pub history: History,
    /// A configuration that contains `id`. The id is retired once a later one lacks it.
    pub admitted_version: MembershipVersion,
    /// The epochs that `history` has retired. The log may not hold an entry of `history` yet.
    #[serde(skip)]
    pub retired_epochs: BTreeSet<u64>,
}

/// What is wrong with a data directory. A new id clears it.
#[derive(Clone, Default)]
pub(crate) struct Damage {
    /// Why the stored id cannot be used, for operators.
    pub reason: String,
    /// The device failed to read files that the stored id needs. They are unchanged, and a restart may load them.
    pub has_read_error: bool,
    /// The directory holds only the first checkpoint of a restore, so another restore may replace it.
    pub is_restore_interrupted: bool,
    /// The log has contradicted a leader's.
    pub is_forked: bool,
    /// A checkpoint that could not be loaded is still on disk, and must be discarded before a new log is created.
    pub has_damaged_checkpoint: bool,
    /// Files that the start could not resume. They must be kept before anything replaces them.
    pub abandoned_files: Option<AbandonedFiles>,
}

/// What a start could read of a log that it could not resume.
#[derive(Clone, Copy, Default)]
pub(crate) struct AbandonedFiles {
    /// The history of its last readable state.
    pub history: Option<History>,
    /// Its last readable entry with data, which the log in memory may lack.
    pub last_nonempty: LogPosition,
    /// The device failed to read its end, which may hold any history, a seal or a fork's mark.
    pub is_end_unreadable: bool,
}

#[derive(Default)]
pub(crate) struct Trust {
    condition: Condition,
    identity: Option<Identity>,
    damage: Damage,
    /// The end of the log that this boot found.
    boot_last_index: u64,
    fence_index: u64,
    /// Present while no leader has confirmed this node: the `run_time` of its next request for the newest log's tail.
    tail_request_at: Option<Duration>,
    /// The `run_time` since which this node has reached a majority, and no leader has made progress.
    waiting_since: Duration,
    /// The last term that this boot led under this id, and the entry before all that it has appended in a row as a leader.
    own_suffix: Option<(u64, LogPosition)>,
}

/// Returns the names in `--peers` that the membership has never had, and that do not answer, if the answering
/// nodes are no majority because of them. The disk may then be from before the cluster grew.
pub(crate) fn list_blocking_peers<'a>(context: &'a Context, reports: &Reports) -> Vec<&'a NodeName> {
    let newest = context.peers.get_newest();
    let unknown_names = context.config.peers.keys().filter(|name| !newest.has_had_name(name));
    let names = newest.get_voters().map(|(_, name)| name).chain(unknown_names.clone());
    let has_majority = 2 * names.clone().filter(|name| reports.contains_key(*name)).count() > names.count();
    unknown_names.filter(|name| !has_majority && !reports.contains_key(*name)).collect()
}

impl Trust {
    pub fn new(condition: Condition, identity: Option<Identity>, boot_last_index: u64) -> Self {
        Self { condition, identity, boot_last_index, ..Self::default() }
    }

    pub fn get_condition(&self) -> Condition {
        self.condition
    }

    pub fn get_identity(&self) -> Option<&Identity> {
        self.identity.as_ref()
    }

    pub fn get_damage(&self) -> &Damage {
        &self.damage
    }

    pub fn get_boot_last_index(&self) -> u64 {
        self.boot_last_index
    }

    pub fn record_damage(&mut self, condition: Condition, damage: Damage) {
        (self.condition, self.damage) = (condition, damage);
    }

    /// Notes a heartbeat. A leader that commits without this node will commit the fence too.
    pub fn observe_heartbeat(&mut self, run_time: Duration, has_committed: bool, fence_index: Option<u64>) {
        if self.condition == Condition::CatchingUp || has_committed {
            self.waiting_since = run_time;
        }
        if let (Condition::Quarantined, Some(fence_index)) = (self.condition, fence_index) {
            (self.condition, self.fence_index) = (Condition::CatchingUp, fence_index);
        }
    }

    /// Returns whether this node has left quarantine without a fence, and has followed no leader since.
    pub fn is_unconfirmed(&self) -> bool {
        self.tail_request_at.is_some()
    }

    /// Notes that this node has just become the leader, and appended its term's first entry.
    pub fn record_leadership(&mut self, group: &RaftGroup) {
        let previous = group.get_log().get_position(group.get_log().get_last_index().saturating_sub(1));
        self.own_suffix = previous.map(|previous| match self.own_suffix {
            Some((term, start)) if term == previous.term => (group.get_term(), start),
            _ => (group.get_term(), previous),
        });
    }

    /// Returns the entry after which this boot appended the rest of its log as a leader, without committing it. Those terms
    /// have ended, so only another node's term can have committed these entries.
    pub fn find_uncommitted_suffix(&self, group: &RaftGroup) -> Option<LogPosition> {
        let (log, (term, start)) = (group.get_log(), self.own_suffix.filter(|_| !group.is_leader())?);
        let commit = log.get_position(group.get_commit_index())?;
        (log.get_last().term == term).then_some(start.max(commit))
    }

    /// Returns whether a request for the newest log's tail is due.
    pub fn poll_tail_request(&mut self, run_time: Duration) -> bool {
        let is_due = self.tail_request_at.is_some_and(|at| run_time >= at);
        if is_due {
            self.postpone_tail_request(run_time);
        }
        is_due
    }

    pub fn postpone_tail_request(&mut self, run_time: Duration) {
        self.tail_request_at = self.tail_request_at.map(|_| run_time + TAIL_REQUEST_INTERVAL);
    }

    pub fn observe_leader(&mut self, group: &RaftGroup) {
        if group.get_leader_id() != NO_ID && group.has_committed_in_term() {
            self.tail_request_at = None;
        }
    }

    /// Ends the quarantine if it may end, and returns why. `reports` include this node's own.
    pub fn poll_quarantine(
        &mut self,
        context: &Context,
        group: &RaftGroup,
        reports: &Reports,
    ) -> Option<&str> {
        let (newest, timeout) = (context.peers.get_newest(), context.config.timeouts.quarantine);
        let find_report = |id: RaftId, name: &NodeName| reports.get(name).filter(|report| report.id == id);
        let is_answering = |name| reports.contains_key(name);
        let voter_names =
            newest.get_members().filter(|member| member.role == MemberRole::Voter).map(|member| member.name);
        let lost_names = newest.get_members().filter(|member| member.is_lost).map(|member| member.name);
        let is_catching_up = self.condition == Condition::CatchingUp;
        if is_catching_up && group.get_durable_index() >= self.fence_index {
            self.condition = Condition::Trusted;
            return Some("a leader has caught it up");
        }
        let reason = if reports[&context.config.name].seal.is_some()
            || !newest.has_quorum(|id, name| find_report(id, name).is_some_and(Report::is_participating))
            || !list_blocking_peers(context, reports).is_empty()
        {
            // Taking part would not help, and the peers that could expose an old disk have not answered.
            self.waiting_since = context.run_time;
            return None;
        } else if context.run_time >= self.waiting_since + timeout {
            "no leader confirmed it in time"
        // A bootstrap node that was rolled back is the only id in its old configuration, so names count too.
        } else if voter_names.chain(newest.outgoing_voters.values()).all(is_answering)
            // The other names in `--peers` may answer for the cluster that this node is meant for, and lost members may serve.
            && (context.run_time >= DISCOVERY_DURATION || context.config.peers.keys().chain(lost_names).all(is_answering))
            && !(is_catching_up && reports.values().any(|report| report.is_leader))
            && !newest.has_quorum(|id, name| {
                id != context.sender.id && find_report(id, name).is_some_and(Report::is_acknowledging)
            })
        {
            "every member has answered, and there is no majority without it"
        } else {
            return None;
        };
        // The voter with the newest log may have a whole quarantine before it.
        (self.condition, self.tail_request_at) = (Condition::Trusted, Some(context.run_time + timeout));
        Some(reason)
    }
}
