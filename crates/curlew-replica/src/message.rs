//! The interface that every state machine shares, and the outputs that a host routes between them.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::link::{LinkResponse, RequestId, StageTimes};
use curlew_queue::Share;
use curlew_types::limits::MIN_OVERLOAD_BACKLOG;
use curlew_types::{CallError, CallResult, Catalog, Cursor, NodeName};
use serde::Serialize;

use crate::integrations::{
    EgressCommand, HandoverMessage, INTEGRATIONS_LINK, IntegrationsInput, ShutdownStep,
};
use crate::{
    ApplierInput, CallStart, CheckpointerInput, CommittedLogInput, DriverInput, ExecutorInput,
    InspectorInput, LogMaintainerInput, LogWriterInput, Measurement, Observer, PeerMessage, RouterInput,
    SpeculationJob, SubscriptionsInput,
};

/// The reply to a faster call carries no [`StageTimes`], unless the call failed.
const MIN_REPORTED_CALL_TIME: Duration = Duration::from_millis(10);

/// The host's two clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The time since the process started.
    pub monotonic: Duration,
    /// The machine's Unix time, which may be wrong. Only the router reads it, and the log writer to end a segment.
    pub wall_ms: u64,
}

/// A part of the replica. The host passes it the waiting inputs and then calls [`Self::run_step`].
pub trait StateMachine {
    /// What it receives.
    type Input;

    /// Takes one input.
    fn handle_input(&mut self, now: Now, input: Self::Input, outbox: &mut Outbox);

    /// Does a bounded amount of the work that the inputs or the time call for. Returns the monotonic
    /// time at which to call it again even without an input, which may be `now`.
    fn run_step(&mut self, _now: Now, _outbox: &mut Outbox) -> Option<Duration> {
        None
    }

    /// Returns the monotonic time before which the host need not wake the machine for an input. It has just become idle.
    fn get_next_input_time(&self, _now: Duration) -> Duration {
        Duration::ZERO
    }
}

/// Names a gateway's link within this process. The host never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Where the response to a request goes.
#[derive(Clone, Copy, Debug)]
pub struct ReplyAddress {
    pub(crate) link: LinkId,
    pub(crate) id: RequestId,
    /// Set for a call, if the host observes the node.
    pub(crate) call: Option<CallStart>,
    /// See [`LinkResponse::Reply`].
    queue_delay_us: u32,
    /// The call's wait in its queue, however short that was.
    wait_us: u32,
    /// The time from a mutation's arrival to the proposal of its record.
    proposed_us: Option<u32>,
}

fn convert_to_us(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

impl ReplyAddress {
    /// Returns the address of request `id` of `link`.
    pub fn new(link: LinkId, id: RequestId) -> Self {
        Self { link, id, call: None, queue_delay_us: 0, wait_us: 0, proposed_us: None }
    }

    /// Notes that the call, which is of `share`, has left its queue after `wait`, and `backlog_count` calls of that
    /// share are still there.
    pub(crate) fn record_wait(&mut self, wait: Duration, share: &Share, backlog_count: usize) {
        self.wait_us = convert_to_us(wait);
        // A gateway would keep credits for every name that a caller invents.
        if !wait.is_zero() && *share != Share::UnknownProcedures && backlog_count > MIN_OVERLOAD_BACKLOG {
            self.queue_delay_us = self.wait_us;
        }
    }

    /// Notes that the mutation's record is proposed at `now`.
    pub(crate) fn record_proposal(&mut self, now: Duration) {
        self.proposed_us = self.call.map(|call| convert_to_us(now.saturating_sub(call.accepted_at)));
    }

    fn compute_stage_times(&self, total_time: Duration) -> StageTimes {
        let total_us = convert_to_us(total_time);
        let executed_us = self.proposed_us.unwrap_or(total_us);
        StageTimes {
            queue_us: self.wait_us,
            run_us: executed_us.saturating_sub(self.wait_us),
            commit_us: total_us.saturating_sub(executed_us),
        }
    }
}

/// Something for the host to deliver or do.
pub enum Output {
    /// An input for the router.
    Router(RouterInput),
    /// An input for the executor.
    Executor(ExecutorInput),
    /// An input for any one speculation worker.
    SpeculationWorker(SpeculationJob),
    /// An input for the driver.
    Driver(DriverInput),
    /// An input for the log writer.
    LogWriter(LogWriterInput),
    /// An input for the log maintainer.
    LogMaintainer(LogMaintainerInput),
    /// An input for the committed log.
    CommittedLog(CommittedLogInput),
    /// An input for the applier.
    Applier(ApplierInput),
    /// An input for any one query worker, preferably an idle one.
    QueryWorker,
    /// An input for the subscription machine.
    Subscriptions(SubscriptionsInput),
    /// An input for an idle watch worker, or else for the next one to become idle.
    WatchWorker,
    /// An input for the checkpointer.
    Checkpointer(CheckpointerInput),
    /// An input for the inspector.
    Inspector(InspectorInput),
    /// An input for the integrations machine.
    Integrations(IntegrationsInput),
    /// A command for the host's HTTP client.
    Egress(EgressCommand),
    /// A message for another node. It may be lost.
    Peer(NodeName, PeerMessage),
    /// A response for a link, unless that has closed.
    Link(LinkId, LinkResponse),
    /// Connects a link to the node with this peer address instead of this one. See [`LinkRequest::RelayToLeader`].
    ///
    /// [`LinkRequest::RelayToLeader`]: curlew_protocol::link::LinkRequest::RelayToLeader
    RelayLink(LinkId, String),
    /// The complete set of peers to keep connections to, with their addresses.
    SetPeers(BTreeMap<NodeName, String>),
    /// After [`DriverInput::BeginShutdown`]: the node no longer leads, so it can exit without a stall.
    ReadyToExit,
    /// After [`IntegrationsInput::BeginShutdown`]: the attempts of actions allow this step.
    ShutdownStepAllowed(ShutdownStep),
    /// The node must stop at once, for this reason.
    Fatal(String),
}

/// Collects one machine's outputs.
pub struct Outbox {
    name: NodeName,
    outputs: Vec<Output>,
    observer: Option<Box<dyn Observer>>,
}

impl Outbox {
    /// Creates an outbox for a machine of the node called `name`.
    pub fn new(name: NodeName) -> Self {
        Self { name, outputs: Vec::new(), observer: None }
    }

    /// Creates an outbox that passes the machine's measurements to `observer`.
    pub fn with_observer(name: NodeName, observer: Box<dyn Observer>) -> Self {
        Self { observer: Some(observer), ..Self::new(name) }
    }

    pub(crate) fn record(&mut self, measurement: Measurement<'_>) {
        if let Some(observer) = &mut self.observer {
            observer.record(measurement);
        }
    }

    /// Returns the observer's present time, which may be later than that of the step. It is only for measurements.
    pub(crate) fn read_clock(&self) -> Option<Duration> {
        self.observer.as_ref().map(|observer| observer.read_clock())
    }

    /// Returns the address of a call of `name`, and starts to time it. Only a name in `catalog` reaches the observer.
    pub(crate) fn start_call(
        &mut self,
        now: Duration,
        address: ReplyAddress,
        catalog: &Catalog,
        name: &str,
    ) -> ReplyAddress {
        let start_timing = |observer: &mut Box<dyn Observer>| CallStart {
            procedure_id: catalog.get_procedure(name).map(|procedure| observer.identify_procedure(procedure)),
            accepted_at: now,
        };
        ReplyAddress { call: self.observer.as_mut().map(start_timing), ..address }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.outputs.is_empty()
    }

    /// Removes the outputs, in their order.
    pub fn drain(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }

    /// Adds an output.
    pub fn push(&mut self, output: Output) {
        self.outputs.push(match output {
            Output::Link(INTEGRATIONS_LINK, response) => {
                Output::Integrations(IntegrationsInput::Response(response))
            }
            output => output,
        });
    }

    /// Sends `message` to a member, which may be this node.
    pub(crate) fn send(&mut self, to: &NodeName, message: PeerMessage) {
        let is_local = *to == self.name;
        self.push(if is_local { message.route(to.clone()) } else { Output::Peer(to.clone(), message) });
    }

    pub(crate) fn send_handover(&mut self, to: &NodeName, message: HandoverMessage) {
        self.send(to, PeerMessage::Handover(message));
    }

    pub(crate) fn respond(&mut self, link: LinkId, response: LinkResponse) {
        self.push(Output::Link(link, response));
    }

    /// Returns the answer to a call, which counts as answered now.
    pub(crate) fn create_reply(
        &mut self,
        address: ReplyAddress,
        result: CallResult,
        cursor: Option<Cursor>,
    ) -> LinkResponse {
        let stage_times = address.call.zip(self.read_clock()).and_then(|(call, now)| {
            let total_time = now.saturating_sub(call.accepted_at);
            self.record(Measurement::CallAnswered(call, total_time, result.as_ref().err()));
            (total_time >= MIN_REPORTED_CALL_TIME || result.is_err())
                .then(|| address.compute_stage_times(total_time))
        });
        LinkResponse::Reply {
            id: address.id,
            result,
            cursor,
            queue_delay_us: address.queue_delay_us,
            stage_times,
        }
    }

    pub(crate) fn reply(&mut self, address: ReplyAddress, result: CallResult, cursor: Option<Cursor>) {
        let reply = self.create_reply(address, result, cursor);
        self.respond(address.link, reply);
    }

    /// Has the gateway send a call to the leader. `may_have_run` speaks of the attempt that this node received.
    pub(crate) fn redirect(&mut self, address: ReplyAddress, may_have_run: bool) {
        self.respond(address.link, LinkResponse::Redirect { id: address.id, may_have_run });
    }

    /// Answers a call with an error that is not its stored outcome.
    pub(crate) fn refuse(&mut self, address: ReplyAddress, error: CallError) {
        self.reply(address, Err(error), None);
    }

    pub(crate) fn refuse_authorization(&mut self, address: ReplyAddress, error: CallError) {
        self.respond(address.link, LinkResponse::Authorized { id: address.id, result: Err(error) });
    }

    pub(crate) fn answer_admin(&mut self, address: ReplyAddress, body: &impl Serialize) {
        let body = serde_json::to_string(body).expect("admin responses are representable in JSON");
        self.respond(address.link, LinkResponse::Admin { id: address.id, result: Ok(body) });
    }

    pub(crate) fn finish_admin(&mut self, address: ReplyAddress, result: Result<impl Serialize, CallError>) {
        match result {
            Ok(body) => self.answer_admin(address, &body),
            Err(error) => self.refuse_admin(address, error),
        }
    }

    /// Finishes a request whose response is `{}`.
    pub(crate) fn acknowledge_admin(&mut self, address: ReplyAddress, result: Result<(), CallError>) {
        self.finish_admin(address, result.map(|()| serde_json::Map::new()));
    }

    pub(crate) fn refuse_admin(&mut self, address: ReplyAddress, error: CallError) {
        self.respond(address.link, LinkResponse::Admin { id: address.id, result: Err(error) });
    }
}
