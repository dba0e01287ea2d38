//! The operator's requests. The node that receives one drives it until it succeeds, fails or times out.

use std::collections::BTreeSet;
use std::time::Duration;

use curlew_types::NodeName;

use crate::api::{AdminError, Output};
use crate::consensus::Consensus;
use crate::founding::Views;
use crate::membership::History;
use crate::message::{Body, FoundingReason, MemberChange, Message};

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
    /// `request` is what this operation has last asked of a founder.
    /// `survey_deadline` is in `run_time`, so a pause of this node makes no member count as lost.
    Recover {
        request: Option<RecoveryRequest>,
        survey_deadline: Duration,
        /// The nodes that have answered since the operation began, even if their views have expired.
        answered_names: BTreeSet<NodeName>,
    },
    Change(MemberChange),
}

#[derive(Clone)]
struct RecoveryRequest {
    superseded: History,
    founder: NodeName,
    /// The members whose logs it gives up.
    silent_names: Vec<NodeName>,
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

    /// Starts a new epoch from the newest log among the members that answer. **Committed entries that
    /// only the others hold are lost.** It succeeds when the new epoch has been founded.
    pub fn recover(&mut self, now: Duration, id: u64) {
        self.advance_time(now);
        let survey_deadline = self.run_time + RECOVERY_SURVEY_TIMEOUT;
        let step = Step::Recover { request: None, survey_deadline, answered_names: BTreeSet::new() };
        self.start_operation(now, id, step);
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

    pub(crate) fn finish_operation(&mut self, request_id: u64, result: Result<(), AdminError>) {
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
                Step::Recover { request, survey_deadline, answered_names } => {
                    answered_names.extend(views.keys().cloned());
                    self.advance_recovery(&views, *survey_deadline, answered_names, request)
                }
                Step::Change(change) => self.advance_change(request_id, change),
            };
            if let Some(result) = progress {
                self.finish_operation(request_id, result);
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

    fn ask_to_found(&mut self, views: &Views, founder: &NodeName, reason: FoundingReason) {
        if *founder == self.config.name {
            self.request_founding(reason);
        } else {
            self.send(founder, Body::Found { to_boot_id: views[founder].sender.boot_id, reason });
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
                self.ask_to_found(views, &founder, FoundingReason::Initialize);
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
        answered_names: &BTreeSet<NodeName>,
        request: &mut Option<RecoveryRequest>,
    ) -> Progress {
        let history = self.newest_membership.history;
        let founder = self.choose_recovery_founder(views);
        if request.as_ref().is_some_and(|request| request.superseded != history) {
            // A founder that crashed before it adopted its files reports the new history, but cannot lead it.
            return (founder == Err(AdminError::RecoveryNotNeeded)).then_some(Ok(()));
        }
        if request.as_ref().is_some_and(|request| self.has_founded_without_this_node(&request.founder)) {
            return Some(Ok(()));
        }
        let silent_names = self.list_silent_names(views);
        let is_survey_complete = match request {
            // A member that has answered may hold the newest log, and may have founded the new history already.
            _ if silent_names.iter().any(|name| answered_names.contains(name)) => false,
            Some(request) => silent_names.iter().all(|name| request.silent_names.contains(name)),
            None => {
                silent_names.is_empty()
                    || self.run_time >= survey_deadline.max(self.resumed_at + RECONNECTION_TIMEOUT)
            }
        };
        match founder {
            Err(AdminError::RecoveryNotNeeded) => Some(Err(AdminError::RecoveryNotNeeded)),
            _ if !is_survey_complete => None,
            Err(error) => Some(Err(error)),
            Ok(founder) => {
                let silent_count = silent_names.len();
                *request =
                    Some(RecoveryRequest { superseded: history, founder: founder.clone(), silent_names });
                self.ask_to_found(
                    views,
                    &founder,
                    FoundingReason::Recover { superseded: history, silent_count },
                );
                None
            }
        }
    }

    /// Returns whether this node is no member, and `founder` leads a history that it cannot adopt. A founder's log
    /// may end before this node's removal. The new history is then a rival here, and its nodes count as silent.
    fn has_founded_without_this_node(&self, founder: &NodeName) -> bool {
        !self.newest_membership.members.contains_key(&self.config.name)
            && (self.get_recent_views()).any(|(name, view)| {
                name == founder && view.report.is_leader && self.find_rival(view).is_some()
            })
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
