//! The steps of `curlew recover`, on the node that received it.
//!
//! 1. A round of probes changes nothing. Every member must answer or be named as lost.
//! 2. Each member that answered seals itself durably, and only then reports its log.
//! 3. The member with the newest log starts an epoch, which retires every epoch that those members know.
//!
//! A command that stops between two steps leaves sealed nodes, and the next command takes them over.

use std::collections::{BTreeMap, BTreeSet};

use curlew_protocol::admin::RecoverReport;
use curlew_types::{Cursor, Epoch, NodeName, Seq};

use crate::error::AdminError;
use crate::membership::{History, LogPosition, Membership};
use crate::message::{Command, Condition, RecoveryPlan, Report};
use crate::peers::{Peers, Reports, join_names};

/// One run of the command.
pub(crate) struct Recovery {
    lost_names: BTreeSet<NodeName>,
    source_name: Option<NodeName>,
    skips_damaged: bool,
    trusts_copies: bool,
    phase: Phase,
    report: RecoverReport,
}

enum Phase {
    Probing,
    /// Holds the history of each kept member's log, and its successor, as the probe round found them.
    Sealing {
        cluster_id: u64,
        surveyed: BTreeMap<NodeName, (History, Option<u64>)>,
    },
    Starting {
        chosen: NodeName,
        plan: RecoveryPlan,
    },
}

/// The commands to send, or `None` once the epoch has started.
type Commands = Option<Vec<(NodeName, Command)>>;

/// The reports of the nodes that answer, with the newest configuration of each epoch among them.
#[derive(Clone)]
pub(crate) struct ProbeRound<'a> {
    reports: &'a Reports,
    cluster_id: u64,
    memberships: BTreeMap<History, &'a Membership>,
    /// The members of those configurations, and of the epochs that have sealed one of this node's members.
    members: BTreeSet<&'a NodeName>,
    peers: &'a Peers,
}

/// Returns whether the log of `report` is of the same epoch as that of `other`, or was recovered from one as new.
fn is_continuation(report: &Report, other: &Report) -> bool {
    report.log_end.0 == other.log_end.0
        || (report.forks.iter())
            .any(|fork| fork.history == other.log_end.0 && other.last_significant <= fork.last)
}

impl<'a> ProbeRound<'a> {
    pub fn new(reports: &'a Reports, peers: &'a Peers) -> Self {
        let newest = &**peers.get_newest();
        let mut memberships = BTreeMap::from([(newest.history, newest)]);
        let seals = newest.members.keys().filter_map(|name| reports.get(name)?.seal.as_ref());
        let mut members =
            BTreeSet::from_iter(seals.flat_map(|seal| &seal.member_names).chain(newest.members.keys()));
        let member_reports = members.iter().filter_map(|name| reports.get(*name));
        for report in member_reports.filter(|report| report.condition != Condition::Empty) {
            if let Some(reported) = report.membership.as_deref().filter(|reported| !reported.is_empty()) {
                let known = memberships.entry(reported.history).or_insert(reported);
                *known = std::cmp::max_by_key(*known, reported, |membership| membership.position.index);
            }
        }
        members.extend(memberships.values().flat_map(|membership| membership.members.keys()));
        Self { reports, cluster_id: newest.history.cluster_id, memberships, members, peers }
    }

    /// Returns the reports of the members that answer.
    fn list_reports(&self) -> Vec<(&'a NodeName, &'a Report)> {
        self.members.iter().filter_map(|&name| self.reports.get_key_value(name)).collect()
    }

    fn has_quorum(&self, membership: &Membership, is_counted: impl Fn(&Report) -> bool) -> bool {
        membership.has_quorum(|id, name| {
            self.reports.get(name).is_some_and(|report| report.id == id && is_counted(report))
        })
    }

    /// Returns whether an epoch can elect a leader, and every member that it awaits is joining it.
    pub fn has_working_epoch(&self) -> bool {
        self.memberships.values().any(|membership| {
            let is_joining = |report: &Report| match &report.seal {
                Some(seal) => seal.successor == Some(membership.history.epoch),
                None => report.membership_key.0 == membership.history,
            };
            let mut awaited = membership.members.iter().filter(|(_, member)| member.is_awaited);
            self.has_quorum(membership, Report::is_participating)
                && awaited.all(|(name, _)| self.reports.get(name).is_some_and(is_joining))
        })
    }

    /// Returns whether every member answers, and the logs that are complete are a quorum. The newest
    /// of them then holds every committed entry, unless `trusts_copies` counts copies that are old.
    pub fn has_complete_logs(&self, history: History, trusts_copies: bool) -> bool {
        let Some(membership) = self.memberships.get(&history) else { return false };
        membership.get_ids().all(|(_, name)| self.reports.contains_key(name))
            && self.has_quorum(membership, |report| {
                report.condition.has_valid_id() || (trusts_copies && report.condition == Condition::Copied)
            })
    }

    /// Fails if a running member cannot report its log, which may be the newest.
    pub fn check_readability(&self) -> Result<(), AdminError> {
        let members = &self.members;
        let incompatible =
            join_names(members.iter().copied().filter(|name| self.peers.is_incompatible(name)));
        let unreadable =
            self.reports.iter().filter(|(_, report)| report.has_read_error).map(|(name, _)| name);
        match join_names(unreadable.filter(|name| members.is_empty() || members.contains(name))) {
            _ if !incompatible.is_empty() => Err(AdminError::OtherRelease(incompatible)),
            names if names.is_empty() => Ok(()),
            names => Err(AdminError::ReadError(names)),
        }
    }

    /// Returns the names that may have become members in entries which no answering member knows to be committed.
    fn list_unconfirmed_names(&self) -> BTreeSet<&'a NodeName> {
        let names = self.list_reports().into_iter().flat_map(|(_, report)| &report.unconfirmed_names);
        names.filter(|name| !self.memberships.values().any(|known| known.has_had_name(name))).collect()
    }

    /// Returns the members with a damaged log that has entries which the log of `chosen` lacks.
    fn list_newer_damaged_logs(&self, chosen: &Report) -> Vec<&'a NodeName> {
        let is_newer = |(history, last): (Option<History>, LogPosition)| {
            // A later leader's empty entry proves nothing, as in `choose_bootstrap_node`.
            let (chosen_history, end) = chosen.log_end;
            let end = if end.term == last.term { end } else { chosen.last_significant };
            let mut ends =
                chosen.forks.iter().map(|fork| (fork.history, fork.last)).chain([(chosen_history, end)]);
            last.index > 0
                && !ends.any(|(own, end)| history.is_none_or(|history| history == own) && last <= end)
        };
        let reports = self.list_reports().into_iter();
        reports
            .filter(|(_, report)| report.damaged_log_end.is_some_and(is_newer))
            .map(|(name, _)| name)
            .collect()
    }

    /// Returns the members that hold a log.
    fn list_logs(&self) -> Vec<(&'a NodeName, &'a Report)> {
        let mut reports = self.list_reports();
        reports.retain(|(_, report)| {
            report.log_end.1.index > 0 && report.log_end.0.cluster_id == self.cluster_id
        });
        reports
    }

    /// Returns the member with the newest log, of the epoch of `source_name` if that is given.
    ///
    /// Raft's order of logs is safe only among a quorum: a leader's first, empty entry outranks writes of an earlier
    /// term that the lost nodes may have committed since. But a leader appends data only once that entry has
    /// committed. So the log with the newest data holds every acknowledged write that any of the logs holds.
    pub fn choose_bootstrap_node(&self, source_name: Option<&NodeName>) -> Result<&'a NodeName, AdminError> {
        let logs = self.list_logs();
        let find_log = |name: &NodeName| {
            let log = logs.iter().find(|(other, _)| *other == name);
            log.map(|(_, report)| *report).ok_or_else(|| AdminError::NoSourceLog(name.clone()))
        };
        let source = source_name.map(find_log).transpose()?;
        let is_source_forked = source.is_some_and(|source| source.is_forked);
        let is_needed = |report: &Report| {
            report.is_forked == is_source_forked
                && source.is_none_or(|source| source.log_end.0 == report.log_end.0)
        };
        let is_candidate = |report: &Report| {
            // An epoch that an interrupted command left holds no writes of its own.
            let is_forming = self.memberships.get(&report.log_end.0).is_some_and(|known| known.is_forming());
            source.is_none_or(|source| source.log_end.0 == report.log_end.0 || is_forming)
                && logs.iter().all(|(_, other)| !is_needed(other) || is_continuation(report, other))
        };
        let chosen = logs.iter().filter(|(_, report)| is_candidate(report)).max_by_key(|(_, report)| {
            let (history, last) = report.log_end;
            let last_needed =
                if self.has_complete_logs(history, true) { last } else { report.last_significant };
            (history.recovery_count, report.is_forked == is_source_forked, last_needed, last)
        });
        let describe_log = |(name, report): &(&NodeName, &Report)| {
            let (history, last) = report.log_end;
            format!("{name} has epoch {} through entry {}", Epoch(history.epoch), last.index)
        };
        match chosen {
            Some((name, _)) => Ok(name),
            None if logs.is_empty() => Err(AdminError::NothingToRecover),
            None => Err(AdminError::EpochsDiverged(Vec::from_iter(logs.iter().map(describe_log)).join(", "))),
        }
    }
}

impl Recovery {
    pub fn new(
        lost_names: Vec<NodeName>,
        source_name: Option<NodeName>,
        skips_damaged: bool,
        trusts_copies: bool,
    ) -> Self {
        Self {
            lost_names: lost_names.into_iter().collect(),
            source_name,
            skips_damaged,
            trusts_copies,
            phase: Phase::Probing,
            report: RecoverReport::default(),
        }
    }

    /// Returns what the command has done, once it has succeeded.
    pub fn take_report(&mut self) -> RecoverReport {
        std::mem::take(&mut self.report)
    }

    /// Takes the next step. `round` holds only answers since the command began. `is_overdue` tells whether the
    /// members have had enough time to answer. The random `id` orders concurrent commands, and determines the new epoch.
    pub fn advance(&mut self, id: u64, round: &ProbeRound, is_overdue: bool) -> Result<Commands, AdminError> {
        if matches!(self.phase, Phase::Probing) && self.check_members(id, round, is_overdue)? {
            let surveyed = (round.list_reports().into_iter())
                .map(|(name, report)| (name.clone(), (report.log_end.0, report.get_successor())));
            self.phase = Phase::Sealing { cluster_id: round.cluster_id, surveyed: surveyed.collect() };
        }
        if let Phase::Sealing { cluster_id, surveyed } = &self.phase {
            let epoch = Epoch::from_random(*cluster_id, id).0;
            let (mut commands, mut is_complete) = (Vec::new(), true);
            for (name, (history, successor)) in surveyed {
                match round.reports.get(name) {
                    None => is_complete = false,
                    Some(report) if report.log_end.0 != *history => {
                        return Err(AdminError::RecoveryInterrupted(name.clone()));
                    }
                    Some(report) if report.get_successor() == Some(epoch) => is_complete &= report.is_durable,
                    Some(report) if report.get_successor() == *successor => {
                        commands.push((name.clone(), Command::Seal { epoch }));
                    }
                    Some(_) => return Err(AdminError::RecoveryInterrupted(name.clone())),
                }
            }
            if !is_complete || !commands.is_empty() {
                return Ok(Some(commands));
            }
            let is_new = |name: &NodeName| !surveyed.contains_key(name) && !self.lost_names.contains(name);
            if let Some(&name) = round.members.iter().find(|name| is_new(name)) {
                return Err(AdminError::RecoveryInterrupted(name.clone()));
            }
            // A lost member that answers by now is not sealed, so its log is not final.
            let mut reports = round.reports.clone();
            reports.retain(|name, _| surveyed.contains_key(name));
            let sealed = ProbeRound { reports: &reports, ..round.clone() };
            // A refusal would claim that nothing has changed.
            let interruption = || AdminError::RecoveryInterrupted(join_names(surveyed.keys()).into());
            self.report.promoted =
                round.peers.get_newest().list_standby_replicas(|name| surveyed.contains_key(name));
            self.phase = self.plan_epoch(&sealed, epoch).map_err(|_| interruption())?;
        }
        let Phase::Starting { chosen, plan } = &self.phase else {
            return Ok(Some(Vec::new()));
        };
        match round.reports.get(chosen) {
            None => Ok(Some(Vec::new())),
            Some(report) if report.log_end.0 == plan.history && report.is_participating() => {
                self.report.last_seq = report.forks.last().and_then(|fork| fork.last_seq).map(Seq);
                self.report.may_lack_records = plan.may_lose_records;
                let first_seq = report.first_unconfirmed_seq.filter(|_| plan.may_lose_records);
                self.report.confirmed_end = first_seq.map(|seq| Cursor {
                    branch: None,
                    ..Cursor::end_of(Epoch(plan.history.epoch), Seq(seq.saturating_sub(1)))
                });
                Ok(None)
            }
            Some(report)
                if report.get_successor() == Some(plan.history.epoch) && report.log_end == plan.log_end =>
            {
                Ok(Some(vec![(chosen.clone(), Command::StartEpoch(plan.clone()))]))
            }
            Some(_) => Err(AdminError::RecoveryInterrupted(chosen.clone())),
        }
    }

    /// Returns whether the probe round has passed, or why the command is refused.
    fn check_members(&self, id: u64, round: &ProbeRound, is_overdue: bool) -> Result<bool, AdminError> {
        if round.has_working_epoch() {
            return Err(AdminError::RecoveryNotNeeded);
        }
        // A command is announced before its probes, so of two concurrent ones at least one sees the other.
        let others = round.reports.iter().filter_map(|(name, report)| Some((report.recovery_id?, name)));
        match others.filter(|(other_id, _)| *other_id != id).max() {
            Some((other_id, name)) if other_id > id => return Err(AdminError::RecoveryRunning(name.clone())),
            Some(_) => return Ok(false),
            None => {}
        }
        if let Some(name) = self.lost_names.iter().find(|name| round.reports.contains_key(*name)) {
            return Err(AdminError::LostMemberAnswers(name.clone()));
        }
        let members = &round.members;
        let unconfirmed_names = round.list_unconfirmed_names();
        // A node of another cluster holds nothing of this one.
        let is_foreign = |name: &NodeName| {
            !members.contains(name)
                && round
                    .peers
                    .get_recent_reports()
                    .any(|(other, report)| other == name && round.peers.is_foreign(report))
        };
        let is_silent = |name: &&NodeName| !round.reports.contains_key(*name) && !is_foreign(name);
        let silent_names =
            Vec::from_iter(members.union(&unconfirmed_names).copied().filter(is_silent).cloned());
        if !is_overdue && (members.is_empty() || !silent_names.is_empty()) {
            return Ok(false);
        }
        round.check_readability()?;
        let is_known =
            |name| members.is_empty() || members.contains(name) || unconfirmed_names.contains(name);
        if let Some(name) = self.lost_names.iter().find(|name| !is_known(*name)) {
            return Err(AdminError::UnknownMember(name.clone()));
        }
        if silent_names.iter().any(|name| !self.lost_names.contains(name)) {
            let source_flag =
                self.source_name.as_ref().map(|name| format!(" --from {name}")).unwrap_or_default();
            let damage_flag = if self.skips_damaged { " --skip-damaged" } else { "" };
            let flags = format!("--lost {}{source_flag}{damage_flag}", silent_names.join(","));
            return Err(AdminError::MembersSilent { names: silent_names.join(", "), flags });
        }
        let chosen = round.choose_bootstrap_node(self.source_name.as_ref())?;
        let damaged_names = round.list_newer_damaged_logs(&round.reports[chosen]);
        if !self.skips_damaged && !damaged_names.is_empty() {
            let (names, source_name) = (join_names(damaged_names), chosen.clone());
            return Err(AdminError::DamagedLogIsNewer { names, source_name });
        }
        Ok(true)
    }

    /// Chooses the bootstrap node among the members of `sealed`, whose logs are final.
    fn plan_epoch(&self, sealed: &ProbeRound, epoch: u64) -> Result<Phase, AdminError> {
        sealed.check_readability()?;
        let chosen = sealed.choose_bootstrap_node(self.source_name.as_ref())?;
        let (kept, reports) = (&sealed.reports[chosen], sealed.reports.values());
        let seals = reports.clone().filter_map(|report| report.seal.as_ref());
        let formed_histories =
            BTreeSet::from_iter(seals.clone().flat_map(|seal| seal.formed_histories.iter().copied()));
        let histories = (formed_histories.iter().copied())
            .chain(reports.clone().flat_map(|report| [report.log_end.0, report.membership_key.0]));
        let is_inherited = |history: &History| {
            *history == kept.log_end.0 || kept.forks.iter().any(|fork| fork.history == *history)
        };
        let abandons_epoch = !seals.clone().flat_map(|seal| &seal.formed_histories).all(is_inherited);
        let recovery_count = histories.map(|history| history.recovery_count).max().unwrap_or(0) + 1;
        let is_kept = |other: &Report| is_continuation(kept, other) && other.is_forked == kept.is_forked;
        let plan = RecoveryPlan {
            history: History { cluster_id: sealed.cluster_id, recovery_count, epoch },
            log_end: kept.log_end,
            term: reports.map(|report| report.term).max().unwrap_or(0) + 1,
            retired_epochs: seals
                .flat_map(|seal| &seal.known_epochs)
                .copied()
                .filter(|known| *known != epoch)
                .collect(),
            formed_histories,
            awaited_names: sealed.reports.keys().cloned().collect(),
            may_lose_records: !self.lost_names.is_empty()
                || abandons_epoch
                || !sealed.list_newer_damaged_logs(kept).is_empty()
                || !sealed.has_complete_logs(kept.log_end.0, self.trusts_copies)
                || !sealed.list_logs().iter().all(|(_, other)| is_kept(other)),
        };
        Ok(Phase::Starting { chosen: chosen.clone(), plan })
    }
}
