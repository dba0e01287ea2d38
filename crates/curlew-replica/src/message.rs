//! The interface that every state machine shares, and the outputs that a host routes between them.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::link::{LinkResponse, RequestId};
use curlew_storage::WalMaintenance;
use curlew_types::{CallError, CallResult, Catalog, Cursor, NodeName};
use serde::Serialize;

use crate::{
    ApplierInput, CallStart, CheckpointerInput, DriverInput, ExecutorInput, InspectorInput, LogWriterInput,
    Measurement, Observer, PeerMessage, QueryJob, RouterInput, SpeculationJob,
};

/// The host's two clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The time since the process started.
    pub monotonic: Duration,
    /// The machine's Unix time, which may be wrong. Only the router reads it.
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
}

/// Something for the host to deliver or do.
pub enum Output {
    /// An input for the router.
    Router(RouterInput),
    /// An input for the executor.
    Executor(ExecutorInput),
    /// An input for any one speculation worker. It may be lost.
    SpeculationWorker(SpeculationJob),
    /// An input for the driver.
    Driver(DriverInput),
    /// An input for the log writer.
    LogWriter(LogWriterInput),
    /// An input for the log maintainer.
    LogMaintainer(WalMaintenance),
    /// An input for the applier.
    Applier(ApplierInput),
    /// An input for any one query worker.
    QueryWorker(QueryJob),
    /// An input for the checkpointer.
    Checkpointer(CheckpointerInput),
    /// An input for the inspector.
    Inspector(InspectorInput),
    /// A message for another node. It may be lost.
    Peer(NodeName, PeerMessage),
    /// A response for a link, unless that has closed.
    Link(LinkId, LinkResponse),
    /// The complete set of peers to keep connections to, with their addresses.
    SetPeers(BTreeMap<NodeName, String>),
    /// After [`DriverInput::BeginShutdown`]: the node no longer leads, so it can exit without a stall.
    ReadyToExit,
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

    /// Starts to time a call of `name`. Only a name in `catalog` reaches the observer.
    pub(crate) fn start_call(&mut self, now: Duration, catalog: &Catalog, name: &str) -> Option<CallStart> {
        let observer = self.observer.as_mut()?;
        let procedure_id =
            catalog.get_procedure(name).map(|procedure| observer.identify_procedure(procedure));
        Some(CallStart { procedure_id, accepted_at: now })
    }

    /// Removes the outputs, in their order.
    pub fn drain(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }

    pub(crate) fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    /// Sends `message` to a member, which may be this node.
    pub(crate) fn send(&mut self, to: &NodeName, message: PeerMessage) {
        let is_local = *to == self.name;
        self.push(if is_local { message.route(to.clone()) } else { Output::Peer(to.clone(), message) });
    }

    pub(crate) fn respond(&mut self, link: LinkId, response: LinkResponse) {
        self.push(Output::Link(link, response));
    }

    pub(crate) fn reply(&mut self, address: ReplyAddress, result: CallResult, cursor: Option<Cursor>) {
        if let Some(call) = address.call {
            self.record(Measurement::CallAnswered(call, result.as_ref().err()));
        }
        self.respond(address.link, LinkResponse::Reply { id: address.id, result, cursor });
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
