//! The steps of `curlew recover`, on the node that received it.
//!
//! 1. The *survey* changes nothing. Every member must answer or be named as lost.
//! 2. Each member that answered seals itself durably, and only then reports its log.
//! 3. The member with the newest log starts an epoch, which retires every epoch that those members know.
//!
//! A command that stops between two steps leaves sealed nodes, and the next command takes them over.

use std::collections::{BTreeMap, BTreeSet};

use curlew_types::{Epoch, NodeName};

use crate::api::AdminError;
use crate::membership::{History, Membership};
use crate::message::{Command, Condition, RecoveryPlan, Report};
use crate::peers::Views;

/// One run of the command.
#[derive(Clone)]
pub(crate) struct Recovery {
    /// Random. It orders concurrent commands, and determines the new epoch.
    id: u64,
    lost_names: BTreeSet<NodeName>,
    source_name: Option<NodeName>,
    phase: Phase,
}

#[derive(Clone)]
enum Phase {
    Surveying,
    /// Holds the history of each kept member's log, and its successor, as the survey found them.
    Sealing {
        cluster_id: u64,
        surveyed: BTreeMap<NodeName, (History, Option<u64>)>,
    },
    Starting {
        founder: NodeName,
        plan: RecoveryPlan,
    },
}

/// What the node that runs the command does next.
pub(crate) enum RecoveryStep {
    Send(Vec<(NodeName, Command)>),
    Finish,
}

/// The reports of the nodes that answer, with the newest configuration of each epoch among them.
pub(crate) struct Survey<'a> {
    views: &'a Views,
    cluster_id: u64,
    memberships: BTreeMap<History, &'a Membership>,
    /// The members that run another release.
    incompatible_names: Vec<NodeName>,
}

fn join_names<'a>(names: impl IntoIterator<Item = &'a NodeName>, separator: &str) -> String {
    Vec::from_iter(names.into_iter().map(|name| &**name)).join(separator)
}

/// Returns whether the log of `report` is of the same epoch as that of `other`, or was recovered from one as new.
fn is_continuation(report: &Report, other: &Report) -> bool {
    report.log_end.0 == other.log_end.0
        || (report.forks.iter())
            .any(|fork| fork.history == other.log_end.0 && other.last_significant <= fork.last)
}

impl<'a> Survey<'a> {
    pub fn new(views: &'a Views, newest: &'a Membership, incompatible_names: Vec<NodeName>) -> Self {
        let mut memberships = BTreeMap::from([(newest.history, newest)]);
        let reports = newest.members.keys().filter_map(|name| Some(&views.get(name)?.report));
        for report in reports.filter(|report| report.condition != Condition::Empty) {
            if let Some(reported) = report.membership.as_deref().filter(|reported| !reported.is_empty()) {
                let known = memberships.entry(reported.history).or_insert(reported);
                *known = std::cmp::max_by_key(*known, reported, |membership| membership.position.index);
            }
        }
        Self { views, cluster_id: newest.history.cluster_id, memberships, incompatible_names }
    }

    fn list_members(&self) -> BTreeSet<&'a NodeName> {
        self.memberships.values().flat_map(|membership| membership.members.keys()).collect()
    }

    /// Returns the reports of the members that answer.
    fn list_reports(&self) -> Vec<(&'a NodeName, &'a Report)> {
        self.list_members()
            .into_iter()
            .filter_map(|name| Some((name, &self.views.get(name)?.report)))
            .collect()
    }

    fn has_quorum(&self, membership: &Membership, is_counted: impl Fn(&Report) -> bool) -> bool {
        membership.has_quorum(|id, name| {
            self.views.get(name).is_some_and(|view| view.sender.id == id && is_counted(&view.report))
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
                && awaited.all(|(name, _)| self.views.get(name).is_some_and(|view| is_joining(&view.report)))
        })
    }

    /// Returns whether every member answers, and the logs that are complete are a quorum. The newest
    /// of them then holds every committed entry, unless the copies are old.
    pub fn has_complete_logs(&self, membership: &Membership) -> bool {
        membership.get_ids().all(|(_, name)| self.views.contains_key(name))
            && self.has_quorum(membership, |report| {
                report.condition.has_valid_id() || report.condition == Condition::Copied
            })
    }

    /// Fails if a running member cannot report its log, which may be the newest.
    pub fn check_readability(&self) -> Result<(), AdminError> {
        if !self.incompatible_names.is_empty() {
            return Err(AdminError::OtherRelease(self.incompatible_names.join(", ")));
        }
        let members = self.list_members();
        let unreadable = (self.views.iter()).filter(|(name, view)| {
            view.report.has_read_error && (members.is_empty() || members.contains(name))
        });
        match join_names(unreadable.map(|(name, _)| name), ", ") {
            names if names.is_empty() => Ok(()),
            names => Err(AdminError::ReadError(names)),
        }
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
    pub fn choose_founder(&self, source_name: Option<&NodeName>) -> Result<&'a NodeName, AdminError> {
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
        let founder = logs.iter().filter(|(_, report)| is_candidate(report)).max_by_key(|(_, report)| {
            let (history, last) = report.log_end;
            let last_needed = if self.is_history_complete(history) { last } else { report.last_significant };
            (history.recovery_count, report.is_forked == is_source_forked, last_needed, last)
        });
        let describe_log = |(name, report): &(&NodeName, &Report)| {
            let (history, last) = report.log_end;
            format!("{name} has epoch {} through entry {}", Epoch(history.epoch), last.index)
        };
        match founder {
            Some((name, _)) => Ok(name),
            None if logs.is_empty() => Err(AdminError::NothingToRecover),
            None => Err(AdminError::EpochsDiverged(Vec::from_iter(logs.iter().map(describe_log)).join(", "))),
        }
    }

    fn is_history_complete(&self, history: History) -> bool {
        self.memberships.get(&history).is_some_and(|membership| self.has_complete_logs(membership))
    }
}

impl Recovery {
    pub fn new(id: u64, lost_names: Vec<NodeName>, source_name: Option<NodeName>) -> Self {
        Self { id, lost_names: lost_names.into_iter().collect(), source_name, phase: Phase::Surveying }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Takes the next step. `survey` holds only answers since the command began. `is_survey_over` tells whether the
    /// members have had enough time to answer.
    pub fn advance(&mut self, survey: &Survey, is_survey_over: bool) -> Result<RecoveryStep, AdminError> {
        if matches!(self.phase, Phase::Surveying) && self.check_survey(survey, is_survey_over)? {
            let surveyed = (survey.list_reports().into_iter())
                .map(|(name, report)| (name.clone(), (report.log_end.0, report.get_successor())));
            self.phase = Phase::Sealing { cluster_id: survey.cluster_id, surveyed: surveyed.collect() };
        }
        if let Phase::Sealing { cluster_id, surveyed } = &self.phase {
            let epoch = Epoch::from_random(*cluster_id, self.id).0;
            let (mut commands, mut is_complete) = (Vec::new(), true);
            for (name, (history, successor)) in surveyed {
                match survey.views.get(name).map(|view| &view.report) {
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
                return Ok(RecoveryStep::Send(commands));
            }
            // A lost member that answers by now is not sealed, so its log is not final.
            let mut views = survey.views.clone();
            views.retain(|name, _| surveyed.contains_key(name));
            let memberships = survey.memberships.clone();
            let sealed = Survey {
                views: &views,
                cluster_id: *cluster_id,
                memberships,
                incompatible_names: Vec::new(),
            };
            self.phase = self.plan_epoch(&sealed, epoch)?;
        }
        let Phase::Starting { founder, plan } = &self.phase else {
            return Ok(RecoveryStep::Send(Vec::new()));
        };
        match survey.views.get(founder).map(|view| &view.report) {
            None => Ok(RecoveryStep::Send(Vec::new())),
            Some(report) if report.log_end.0 == plan.history && report.is_participating() => {
                Ok(RecoveryStep::Finish)
            }
            Some(report)
                if report.get_successor() == Some(plan.history.epoch) && report.log_end == plan.log_end =>
            {
                Ok(RecoveryStep::Send(vec![(founder.clone(), Command::StartEpoch(plan.clone()))]))
            }
            Some(_) => Err(AdminError::RecoveryInterrupted(founder.clone())),
        }
    }

    /// Returns whether the survey has passed, or why the command is refused.
    fn check_survey(&self, survey: &Survey, is_survey_over: bool) -> Result<bool, AdminError> {
        if survey.has_working_epoch() {
            return Err(AdminError::RecoveryNotNeeded);
        }
        // A command is announced before its survey, so of two concurrent ones at least one sees the other.
        let others = survey.views.iter().filter_map(|(name, view)| Some((view.report.recovery_id?, name)));
        match others.filter(|(id, _)| *id != self.id).max() {
            Some((id, name)) if id > self.id => return Err(AdminError::RecoveryRunning(name.clone())),
            Some(_) => return Ok(false),
            None => {}
        }
        if let Some(name) = self.lost_names.iter().find(|name| survey.views.contains_key(*name)) {
            return Err(AdminError::LostMemberAnswers(name.clone()));
        }
        let members = survey.list_members();
        let silent_names =
            Vec::from_iter(members.iter().copied().filter(|name| !survey.views.contains_key(*name)));
        if !is_survey_over && (members.is_empty() || !silent_names.is_empty()) {
            return Ok(false);
        }
        survey.check_readability()?;
        if let Some(name) = self.lost_names.iter().find(|name| !members.is_empty() && !members.contains(name))
        {
            return Err(AdminError::UnknownMember(name.clone()));
        }
        if silent_names.iter().any(|name| !self.lost_names.contains(*name)) {
            let source_flag =
                self.source_name.as_ref().map(|name| format!(" --from {name}")).unwrap_or_default();
            let flags = format!("--lost {}{source_flag}", join_names(silent_names.iter().copied(), ","));
            return Err(AdminError::MembersSilent { names: join_names(silent_names, ", "), flags });
        }
        survey.choose_founder(self.source_name.as_ref()).map(|_| true)
    }

    /// Chooses the founder among the members of `sealed`, whose logs are final.
    fn plan_epoch(&self, sealed: &Survey, epoch: u64) -> Result<Phase, AdminError> {
        sealed.check_readability()?;
        let founder = sealed.choose_founder(self.source_name.as_ref())?;
        let (kept, reports) = (&sealed.views[founder].report, sealed.views.values().map(|view| &view.report));
        let seals = reports.clone().filter_map(|report| report.seal.as_ref());
        let histories = (seals.clone().flat_map(|seal| seal.formed_histories.iter().copied()))
            .chain(reports.clone().flat_map(|report| [report.log_end.0, report.membership_key.0]));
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
            awaited_names: sealed.views.keys().cloned().collect(),
            may_lose_records: !self.lost_names.is_empty()
                || !sealed.is_history_complete(kept.log_end.0)
                || !sealed.list_logs().iter().all(|(_, other)| is_kept(other)),
        };
        Ok(Phase::Starting { founder: founder.clone(), plan })
    }
}
