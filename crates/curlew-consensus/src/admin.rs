//! The operator's requests. The node that receives one drives it until it succeeds, fails or times out.

use std::time::Duration;

use curlew_protocol::admin::ReadmitReport;
use curlew_types::NodeName;

use crate::api::{AdminError, Output};
use crate::consensus::Consensus;
use crate::message::{Body, Command, MemberChange, Message};
use crate::peers::Views;
use crate::recovery::{Recovery, RecoveryStep, Survey};

const MAX_OPERATION_COUNT: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_millis(40);
/// How long `recover` waits for the members that have not answered.
const RECOVERY_SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it waits after a start or a long pause. A connection, a handshake and a probe take three round trips.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct Operation {
    /// The caller's id. Operations are keyed by a random one, because the caller may reuse its own.
    caller_id: u64,
    started_at: Duration,
    retry_at: Duration,
    step: Step,
}

#[derive(Clone)]
enum Step {
    /// `is_started` once this operation has asked for a cluster, or has seen one that is forming.
    Initialize {
        is_started: bool,
    },
    /// `survey_deadline` is in `run_time`, so a pause of this node makes no member count as lost.
    Recover {
        recovery: Recovery,
        survey_deadline: Duration,
    },
    /// `is_sent` once the member has answered, and so may act on the command.
    Readmit {
        name: NodeName,
        is_sent: bool,
    },
    Change(MemberChange),
}

type Progress = Option<Result<(), AdminError>>;

impl Message {
    /// Returns when, by its own clock, the receiver sent the probe that this message answers. An operation counts only
    /// the answers to probes since its start.
    pub fn get_probe_time(&self) -> Option<Duration> {
        let Body::Report(report) = &self.body else { return None };
        Some(Duration::from_micros(report.probe_sent_at_us))
    }
}

impl Consensus {
    /// Creates the cluster from the nodes in `--peers`, which must all answer and be empty.
    /// It succeeds when this node votes and has a leader.
    pub fn initialize(&mut self, now: Duration, id: u64) {
        self.start_operation(now, id, Step::Initialize { is_started: false });
    }

    /// Adds a name to the membership. The node of that name then joins and becomes a voter by itself.
    pub fn add_member(&mut self, now: Duration, id: u64, name: NodeName, address: String) {
        self.start_operation(now, id, Step::Change(MemberChange::Add { name, address }));
    }

    /// Removes a member. A leader hands over before it is removed.
    pub fn remove_member(&mut self, now: Duration, id: u64, name: NodeName) {
        self.start_operation(now, id, Step::Change(MemberChange::Remove { name }));
    }

    /// Lets the sealed member `name` join the epoch that has a leader, once it has kept its files.
    pub fn readmit_member(&mut self, now: Duration, id: u64, name: NodeName) {
        self.start_operation(now, id, Step::Readmit { name, is_sent: false });
    }

    /// Starts a new epoch from the newest log among the members that are not `lost`, or among those in the epoch of
    /// `from`. **Committed entries that only the others hold are lost.** It succeeds when the first entry is durable.
    pub fn recover(&mut self, now: Duration, id: u64, lost: Vec<NodeName>, from: Option<NodeName>) {
        self.advance_time(now);
        if self.find_recovery_id().is_some() {
            let result = Err(AdminError::RecoveryRunning(self.config.name.clone()));
            return self.outputs.push_back(Output::AdminResult { id, result });
        }
        let recovery = Recovery::new(rand::Rng::random(&mut self.rng), lost, from);
        let survey_deadline = self.run_time + RECOVERY_SURVEY_TIMEOUT;
        self.start_operation(now, id, Step::Recover { recovery, survey_deadline });
    }

    pub(crate) fn find_recovery_id(&self) -> Option<u64> {
        self.operations.values().find_map(|operation| match &operation.step {
            Step::Recover { recovery, .. } => Some(recovery.get_id()),
            _ => None,
        })
    }

    fn start_operation(&mut self, now: Duration, caller_id: u64, step: Step) {
        self.advance_time(now);
        if self.operations.len() >= MAX_OPERATION_COUNT {
            return self
                .outputs
                .push_back(Output::AdminResult { id: caller_id, result: Err(AdminError::Overloaded) });
        }
        let operation = Operation { caller_id, started_at: self.now, retry_at: self.now, step };
        self.operations.insert(rand::Rng::random(&mut self.rng), operation);
        self.probe_now();
    }

    pub(crate) fn finish_operation(
        &mut self,
        request_id: u64,
        result: Result<Option<ReadmitReport>, AdminError>,
    ) {
        if let Some(operation) = self.operations.remove(&request_id) {
            self.outputs.push_back(Output::AdminResult { id: operation.caller_id, result });
        }
    }

    pub(crate) fn maintain_operations(&mut self) {
        for request_id in self.operations.keys().copied().collect::<Vec<_>>() {
            let Operation { started_at, retry_at, ref step, .. } = self.operations[&request_id];
            if self.now < retry_at {
                continue;
            }
            let (mut step, views) = (step.clone(), self.collect_views(started_at));
            let progress = match &mut step {
                _ if self.now >= started_at + self.config.timeouts.admin => {
                    Some(Err(self.explain_timeout(&views)))
                }
                _ if !self.is_identity_durable() => None,
                Step::Initialize { is_started } => self.advance_initialization(&views, is_started),
                Step::Recover { recovery, survey_deadline } => {
                    self.advance_recovery(&views, *survey_deadline, recovery)
                }
                Step::Readmit { name, is_sent } if views.contains_key(name) => {
                    *is_sent = true;
                    self.send_command(&views, name, Command::Readmit { request_id });
                    None
                }
                Step::Readmit { is_sent: true, .. } => None,
                Step::Readmit { name, .. } => self.explain_silent_member(started_at, name).map(Err),
                Step::Change(change) => self.advance_change(request_id, change),
            };
            if let Some(result) = progress {
                self.finish_operation(request_id, result.map(|()| None));
            } else if let Some(operation) = self.operations.get_mut(&request_id) {
                (operation.step, operation.retry_at) = (step, self.now + RETRY_INTERVAL);
            }
        }
    }

    fn explain_timeout(&self, views: &Views) -> AdminError {
        let silent_names = self.list_silent_names(views);
        AdminError::TimedOut(if silent_names.is_empty() {
            self.explain_not_ready().unwrap_or_else(|| "the leader did not commit the change".to_owned())
        } else {
            format!("no answer from {}", silent_names.join(", "))
        })
    }

    /// Returns the members that have no view, or the configured peers if no members are known.
    pub(crate) fn list_silent_names(&self, views: &Views) -> Vec<NodeName> {
        let members = &self.newest_membership.members;
        (members.keys().chain(self.config.peers.keys().filter(|_| members.is_empty())))
            .filter(|name| !views.contains_key(*name))
            .cloned()
            .collect()
    }

    fn send_command(&mut self, views: &Views, name: &NodeName, command: Command) {
        let (sender, observed_at) = (views[name].sender, views[name].report.sent_at);
        if *name == self.config.name {
            self.handle_command(name, sender, observed_at, command);
        } else {
            self.send(name, Body::Command { to_boot_id: sender.boot_id, observed_at, command });
        }
    }

    fn advance_initialization(&mut self, views: &Views, is_started: &mut bool) -> Progress {
        if *is_started && self.is_settled_voter() && self.has_majority() {
            return Some(Ok(()));
        }
        match self.check_initialization(views) {
            Ok(missing_names) if missing_names.is_empty() => {
                // Only the first name founds, so concurrent requests create one cluster.
                let founder = self.config.peers.keys().next()?.clone();
                self.send_command(views, &founder, Command::Initialize);
                *is_started = true;
                None
            }
            Ok(_) | Err(AdminError::Discovering) => None,
            Err(AdminError::AlreadyInitialized(_))
                if *is_started
                    || (self.newest_membership.is_forming() && self.newest_membership.forks.is_empty()) =>
            {
                *is_started = true;
                None
            }
            Err(error) => Some(Err(error)),
        }
    }

    fn advance_recovery(
        &mut self,
        views: &Views,
        survey_deadline: Duration,
        recovery: &mut Recovery,
    ) -> Progress {
        let is_survey_over = self.run_time >= survey_deadline.max(self.resumed_at + RECONNECTION_TIMEOUT);
        let survey = Survey::new(views, &self.newest_membership, self.list_incompatible_names());
        match recovery.advance(&survey, is_survey_over) {
            Ok(RecoveryStep::Send(commands)) => {
                commands.into_iter().for_each(|(name, command)| self.send_command(views, &name, command));
                None
            }
            Ok(RecoveryStep::Finish) => Some(Ok(())),
            Err(error) => Some(Err(error)),
        }
    }

    fn explain_silent_member(&self, started_at: Duration, name: &NodeName) -> Option<AdminError> {
        let is_overdue = self.now >= started_at + RECONNECTION_TIMEOUT;
        if self.newest_membership.members.contains_key(name) {
            return is_overdue.then(|| AdminError::MemberSilent(name.clone()));
        }
        (is_overdue || self.has_majority()).then(|| AdminError::UnknownMember(name.clone()))
    }

    fn advance_change(&mut self, request_id: u64, change: &MemberChange) -> Progress {
        let version = self.newest_membership.get_version();
        if self.leadership.is_some() {
            return self.change_members(request_id, version, change);
        }
        let leader = self.get_leader_name().or_else(|| self.find_reported_leader())?;
        self.send(&leader, Body::ChangeRequest { request_id, version, change: change.clone() });
        None
    }
}
