//! The operator's requests. The node that receives one drives it until it succeeds, fails or times out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_types::NodeName;
use rand::Rng;

use crate::api::Output;
use crate::bootstrap::check_initialization;
use crate::context::Context;
use crate::error::AdminError;
use crate::membership::{MemberRole, NO_ID};
use crate::message::{
    AdminReport, AdminResult, Body, BootId, ChangeRequest, Command, GroupMessage, MemberChange,
};
use crate::node::Node;
use crate::peers::Reports;
use crate::recovery::{ProbeRound, Recovery};
use crate::status::explain_not_ready;

const MAX_OPERATION_COUNT: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_millis(40);
/// How long `recover` and `member readmit` wait for the members that have not answered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long they wait after a start or a long pause. A connection, a handshake and a probe take three round trips.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Operations {
    /// Keyed by a random request id, because the caller may reuse its own.
    pending: BTreeMap<u64, Operation>,
    /// The `run_time` of the last long pause, or zero. The links to peers may have had to connect since.
    resumed_at: Duration,
}

struct Operation {
    caller_id: u64,
    started_at: Duration,
    retry_at: Duration,
    /// It is in `run_time`, so a pause of this node makes no member count as silent.
    answer_deadline: Duration,
    /// `init` has asked a node to act, or has seen a cluster that is forming.
    is_started: bool,
    /// The boot that `member readmit` first asked, and whether that node has reported a seal.
    addressee: Option<(BootId, bool)>,
    /// The leaders to which a change was sent.
    leader_names: BTreeSet<NodeName>,
    request: Request,
}

pub(crate) enum Request {
    Initialize,
    Recover(Box<Recovery>),
    Readmit(NodeName),
    Change(MemberChange),
    Transfer(NodeName),
}

impl Request {
    fn take_report(&mut self) -> Option<AdminReport> {
        let Self::Recover(recovery) = self else { return None };
        Some(AdminReport::Recover(recovery.take_report()))
    }
}

impl Operations {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn record_pause(&mut self, run_time: Duration) {
        self.resumed_at = run_time;
    }

    pub fn find_recovery_id(&self) -> Option<u64> {
        Some(*self.pending.iter().find(|(_, operation)| matches!(operation.request, Request::Recover(_)))?.0)
    }

    pub fn start_operation(&mut self, context: &mut Context, caller_id: u64, request: Request) {
        let error = if matches!(request, Request::Recover(_)) && self.find_recovery_id().is_some() {
            AdminError::RecoveryRunning(context.config.name.clone())
        } else if self.pending.len() >= MAX_OPERATION_COUNT {
            AdminError::Overloaded
        } else {
            let (started_at, retry_at, is_started) = (context.now, context.now, false);
            let answer_deadline = context.run_time + ANSWER_TIMEOUT;
            let operation = Operation {
                caller_id,
                started_at,
                retry_at,
                answer_deadline,
                is_started,
                addressee: None,
                leader_names: BTreeSet::new(),
                request,
            };
            self.pending.insert(context.rng.random(), operation);
            return context.probe_now();
        };
        context.outputs.push_back(Output::AdminResult { id: caller_id, result: Err(error) });
    }

    pub fn finish_operation(&mut self, context: &mut Context, request_id: u64, result: AdminResult) {
        if let Some(operation) = self.pending.remove(&request_id) {
            // A node that has restarted or rejoined may refuse a repetition of the request that it has carried out.
            let mut boot_ids = context
                .peers
                .get_reports_since(Duration::ZERO)
                .map(|(_, report)| report.boot_id)
                .chain([context.sender.boot_id]);
            let result = result.map_err(move |error| match (operation.request, operation.addressee) {
                (Request::Readmit(name), Some((boot_id, was_sealed)))
                    if (was_sealed && matches!(error, AdminError::NotSealed(_)))
                        || boot_ids.all(|id| id != boot_id) =>
                {
                    AdminError::RecoveryInterrupted(name)
                }
                // Another leader may still get a repetition, and reach the majority. Other refusals hold for as long
                // as the configuration that the repetition names.
                _ if operation.leader_names.len() > 1
                    && matches!(error, AdminError::WouldLoseMajority(_)) =>
                {
                    AdminError::TimedOut(format!("the leader changed, and {error}"))
                }
                _ => error,
            });
            context.outputs.push_back(Output::AdminResult { id: operation.caller_id, result });
        }
    }

    pub fn maintain_operations(&mut self, node: &mut Node) {
        let now = node.context.now;
        self.pending.retain(|request_id, operation| {
            if now < operation.retry_at {
                return true;
            }
            operation.retry_at = now + RETRY_INTERVAL;
            operation.answer_deadline = operation.answer_deadline.max(self.resumed_at + RECONNECTION_TIMEOUT);
            let result = match operation.advance(node, *request_id) {
                Ok(false) => return true,
                result => result.map(|_| operation.request.take_report()),
            };
            node.context.outputs.push_back(Output::AdminResult { id: operation.caller_id, result });
            false
        });
    }
}

fn send_command(context: &mut Context, reports: &Reports, name: &NodeName, command: Command) {
    let report = &reports[name];
    context.send(name, Body::Command { to_boot_id: report.boot_id, observed_at: report.sent_at, command });
}

impl Operation {
    /// Returns whether the operation has succeeded. A response ends those that another node carries out.
    fn advance(&mut self, node: &mut Node, request_id: u64) -> Result<bool, AdminError> {
        let (reports, newest) = (node.collect_reports(self.started_at), node.context.peers.get_newest());
        if node.context.now >= self.started_at + node.context.config.timeouts.admin {
            return Err(AdminError::TimedOut(match node.list_silent_names(&reports).join(", ").as_str() {
                "" => explain_not_ready(node).unwrap_or_else(|| match &self.request {
                    Request::Transfer(name) => format!("{name} is behind, stalled or stopping"),
                    _ => "the leader did not commit the change".to_owned(),
                }),
                names => format!("no answer from {names}"),
            }));
        }
        let is_overdue = node.context.run_time >= self.answer_deadline;
        match &mut self.request {
            Request::Initialize if self.is_started && node.is_settled_voter() && node.has_majority() => {
                return Ok(true);
            }
            Request::Initialize => match check_initialization(&node.context, &reports) {
                Ok(silent_names) if silent_names.is_empty() => {
                    // Only the first name creates the cluster, so concurrent requests create one.
                    let name = node.context.config.peers.keys().next().expect("it lists this node").clone();
                    send_command(&mut node.context, &reports, &name, Command::Initialize);
                    self.is_started = true;
                }
                Ok(_) | Err(AdminError::Discovering) => {}
                Err(AdminError::AlreadyInitialized(_)) if self.is_started => {}
                Err(AdminError::AlreadyInitialized(_)) if newest.is_forming() && newest.forks.is_empty() => {
                    self.is_started = true;
                }
                Err(error) => return Err(error),
            },
            // Like a peer's report, this node's own shows a new epoch only once that is durable.
            Request::Recover(_) if !node.writes.is_identity_durable() => {}
            Request::Recover(recovery) => {
                let round = ProbeRound::new(&reports, &node.context.peers);
                let Some(commands) = recovery.advance(request_id, &round, is_overdue)? else {
                    return Ok(true);
                };
                for (name, command) in commands {
                    send_command(&mut node.context, &reports, &name, command);
                }
            }
            Request::Readmit(name) if reports.contains_key(name) => {
                send_command(&mut node.context, &reports, name, Command::Readmit { request_id });
                self.addressee.get_or_insert((reports[name].boot_id, false)).1 |=
                    reports[name].seal.is_some();
            }
            Request::Readmit(name) => match newest.members.contains_key(name) {
                _ if self.addressee.is_some() || !is_overdue => {}
                true => return Err(AdminError::MemberSilent(name.clone())),
                false => return Err(AdminError::UnknownMember(name.clone())),
            },
            Request::Transfer(name) => {
                let member =
                    newest.members.get(name).ok_or_else(|| AdminError::UnknownMember(name.clone()))?;
                let (leader_id, term) = (node.group.get_leader_id(), node.group.get_term());
                match member.voter_id {
                    _ if member.role == MemberRole::Replica => {
                        return Err(AdminError::ReplicaCannotLead(name.clone()));
                    }
                    _ if !reports.contains_key(name) && is_overdue && !self.is_started => {
                        return Err(AdminError::MemberSilent(name.clone()));
                    }
                    _ if leader_id == NO_ID && is_overdue && !self.is_started => {
                        return Err(AdminError::NoLeader(
                            explain_not_ready(node).unwrap_or_else(|| "an election is running".to_owned()),
                        ));
                    }
                    // A voter that already leads gets the request too, and then keeps the leadership like a successor.
                    Some(successor_id) if successor_id == leader_id || reports.contains_key(name) => {
                        self.is_started |= successor_id != leader_id && leader_id != NO_ID;
                        let (request, sender) =
                            (GroupMessage::HandoverRequest { successor_id }, node.context.sender);
                        match &mut node.leadership {
                            Some(leader) => {
                                leader.handle_message(&mut node.context, &mut node.group, sender, request)
                            }
                            None => node.context.send_to_id(leader_id, term, request),
                        }
                        let is_leading = reports.get(name).is_some_and(|report| report.is_leader);
                        return Ok(successor_id == leader_id && is_leading && node.has_majority());
                    }
                    _ => {}
                }
            }
            Request::Change(change) => {
                let request =
                    ChangeRequest { request_id, version: newest.get_version(), change: change.clone() };
                if let Some(leader) = node.get_leader_name().or(node.context.peers.find_reported_leader()) {
                    node.context.send(&leader, Body::Change(request));
                    self.leader_names.insert(leader);
                }
            }
        }
        Ok(false)
    }
}
