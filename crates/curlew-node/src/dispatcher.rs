//! Delivers the state machines' outputs: to other threads, to peers and to gateways.
//!
//! The mailboxes are unbounded, because a machine must never wait for another. Each is bounded at its
//! source instead: by the gateways' limits on requests, by their credits, by the pace of the links' readers, by the
//! executor's limit on pending records, and by consensus's on entries in flight.

use std::collections::HashMap;
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use curlew_gateway::Metrics;
use curlew_replica::{
    Applier, CheckpointerInput, CommittedLogInput, Delivery, Driver, ExecutorInput, InspectorInput,
    IntegrationsInput, LinkId, LinkReceiver, LogMaintainerInput, LogWriter, Now, Outbox, Output, Router,
    ShutdownStep, SpeculationJob, SubscriptionsInput, dispatch_outputs,
};
use curlew_script::Compiler;
use curlew_types::NodeName;
use parking_lot::RwLock;

use crate::blamed_inputs::BlamedInputs;
use crate::egress::Egress;
use crate::heap_reserve::HeapReserve;
use crate::link_ends::LinkEnds;
use crate::link_poller::LinkPoller;
use crate::mailbox::Mailbox;
use crate::metrics::NodeMetrics;
use crate::shared_machine::SharedMachine;
use crate::top_level_budgets::TopLevelBudgets;
use crate::transport::{Lane, OutgoingMessage, PeerTransport};

/// What the main thread waits for.
#[derive(PartialEq)]
pub(crate) enum ProcessEvent {
    /// SIGTERM or SIGINT.
    Terminate,
    /// Another node has taken over from this one.
    ReadyToExit,
    /// The attempts of actions allow this step.
    StepAllowed(ShutdownStep),
    /// The node cannot go on.
    Fatal(String),
}

/// The steps that a sender runs itself before it returns to its own work.
const MAX_INLINE_STEPS: usize = 4;

/// The shared machines that were sent an input. Pass it to `run_steps`, `run_blocking_steps` or `wake_threads`.
#[derive(Clone, Copy, Default)]
#[must_use]
pub(crate) struct PendingSteps {
    router: bool,
    driver: bool,
    log_writer: bool,
    applier: bool,
}

impl PendingSteps {
    pub fn merge(self, other: Self) -> Self {
        Self {
            router: self.router || other.router,
            driver: self.driver || other.driver,
            log_writer: self.log_writer || other.log_writer,
            applier: self.applier || other.applier,
        }
    }
}

#[derive(Default)]
pub(crate) struct Mailboxes {
    pub executor: Mailbox<ExecutorInput>,
    pub speculation_workers: Mailbox<SpeculationJob>,
    pub subscriptions: Mailbox<SubscriptionsInput>,
    pub watch_workers: Mailbox<()>,
    pub log_maintainer: Mailbox<LogMaintainerInput>,
    pub committed_log: Mailbox<CommittedLogInput>,
    pub checkpointer: Mailbox<CheckpointerInput>,
    pub inspector: Mailbox<InspectorInput>,
    pub integrations: Arc<Mailbox<IntegrationsInput>>,
    pub process: Mailbox<ProcessEvent>,
}

pub(crate) struct Dispatcher {
    name: NodeName,
    started_at: Instant,
    metrics: Arc<NodeMetrics>,
    pub router: SharedMachine<Router>,
    pub driver: SharedMachine<Driver>,
    pub log_writer: SharedMachine<LogWriter>,
    pub applier: SharedMachine<Applier>,
    pub mailboxes: Mailboxes,
    pub receiver: LinkReceiver,
    pub poller: LinkPoller,
    pub heap_reserve: HeapReserve,
    pub compiler: Arc<Compiler>,
    pub top_level_budgets: TopLevelBudgets,
    pub blamed_inputs: &'static BlamedInputs,
    /// Set once the disk has been read. Until then the node exchanges nothing with its peers.
    pub transport: OnceLock<PeerTransport>,
    /// Set before the integrations machine starts.
    pub egress: OnceLock<Egress>,
    links: RwLock<HashMap<LinkId, Arc<LinkEnds>>>,
    link_count: AtomicU64,
}

impl Dispatcher {
    pub fn new(
        name: NodeName,
        metrics: &Metrics,
        receiver: LinkReceiver,
        poller: LinkPoller,
        compiler: Arc<Compiler>,
        top_level_budgets: TopLevelBudgets,
    ) -> Self {
        let started_at = Instant::now();
        Self {
            name,
            started_at,
            metrics: Arc::new(NodeMetrics::register(metrics, started_at)),
            router: SharedMachine::default(),
            driver: SharedMachine::default(),
            log_writer: SharedMachine::default(),
            applier: SharedMachine::default(),
            mailboxes: Mailboxes::default(),
            receiver,
            poller,
            compiler,
            top_level_budgets,
            blamed_inputs: Box::leak(Box::new(BlamedInputs::new(started_at))),
            heap_reserve: HeapReserve::default(),
            transport: OnceLock::new(),
            egress: OnceLock::new(),
            links: RwLock::default(),
            link_count: AtomicU64::new(0),
        }
    }

    pub fn read_clocks(&self) -> Now {
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64);
        Now { monotonic: self.started_at.elapsed(), wall_ms }
    }

    /// Converts a monotonic time, unless it is too far away to be represented.
    pub fn to_instant(&self, monotonic: Duration) -> Option<Instant> {
        self.started_at.checked_add(monotonic)
    }

    pub fn create_outbox(&self) -> Outbox {
        Outbox::with_observer(self.name.clone(), self.metrics.create_observer())
    }

    pub fn register_link(&self, ends: Arc<LinkEnds>) -> LinkId {
        let id = LinkId(self.link_count.fetch_add(1, Ordering::Relaxed));
        self.links.write().insert(id, ends);
        id
    }

    pub fn unregister_link(&self, id: LinkId) {
        self.links.write().remove(&id);
    }

    /// Runs the router's and the driver's `pending` steps on this thread, and those that follow from them.
    pub fn run_steps(&self, mut pending: PendingSteps) {
        for _ in 0..MAX_INLINE_STEPS {
            let (log_writer, applier) = (take(&mut pending.log_writer), take(&mut pending.applier));
            self.wake_threads(PendingSteps { log_writer, applier, ..PendingSteps::default() });
            let caused = if take(&mut pending.router) {
                self.router.try_step(self)
            } else if take(&mut pending.driver) {
                self.try_driver_step()
            } else {
                return;
            };
            pending = pending.merge(caused);
        }
        self.wake_threads(pending);
    }

    /// Like [`Self::run_steps`], for a thread that nothing waits for. It also syncs the log and applies entries.
    pub fn run_blocking_steps(&self, mut pending: PendingSteps) {
        loop {
            let caused = if !pending.log_writer && take(&mut pending.router) {
                self.router.try_step(self)
            } else if take(&mut pending.driver) {
                self.try_driver_step()
            } else if take(&mut pending.log_writer) {
                // No other step may wait for the disk.
                self.wake_threads(take(&mut pending));
                let (caused, has_inputs) = self.log_writer.try_step_keeping_inputs(self);
                // The acknowledgement goes first, and the entries that arrived during the sync follow it.
                PendingSteps { log_writer: caused.log_writer || has_inputs, ..caused }
            } else if take(&mut pending.applier) {
                self.applier.try_step(self)
            } else {
                return;
            };
            pending = pending.merge(caused);
        }
    }

    /// Inputs that arrive during the step stay with this thread, since acknowledgements come close together.
    fn try_driver_step(&self) -> PendingSteps {
        let (caused, has_inputs) = self.driver.try_step_keeping_inputs(self);
        PendingSteps { driver: caused.driver || has_inputs, ..caused }
    }

    /// Leaves the `pending` steps to the machines' own threads, because this one has work of its own.
    pub fn wake_threads(&self, pending: PendingSteps) {
        if pending.router {
            self.router.wake_thread();
        }
        if pending.driver {
            self.driver.wake_thread();
        }
        if pending.log_writer {
            self.log_writer.wake_thread();
        }
        if pending.applier {
            self.applier.wake_thread();
        }
    }

    /// Delivers an input that comes from outside the replica.
    pub fn deliver_input(&self, input: Output) -> PendingSteps {
        self.deliver_all([input])
    }

    /// Delivers a machine's outputs.
    pub fn deliver_outputs(&self, outbox: &mut Outbox) -> PendingSteps {
        self.deliver_all(outbox.drain())
    }

    fn deliver_all(&self, outputs: impl IntoIterator<Item = Output>) -> PendingSteps {
        let mut pending = PendingSteps::default();
        dispatch_outputs(outputs, |delivery| match delivery {
            Delivery::Output(output) => _ = self.deliver_output(output, &mut pending),
            Delivery::DeferredRouterInput(input) => self.router.mailbox.send(input),
            Delivery::QueryBlame(id) => {
                self.blamed_inputs.add_blame(id);
                self.receiver.get_query_queue().add_blame(self.read_clocks().monotonic, id)
            }
            Delivery::LinkResponses(link, responses) => {
                if let Some(ends) = self.links.read().get(&link) {
                    ends.sink.deliver(responses);
                }
            }
        });
        pending
    }

    /// Returns `None` if the link has closed, or the transport or the egress has not started.
    fn deliver_output(&self, output: Output, pending: &mut PendingSteps) -> Option<()> {
        let mailboxes = &self.mailboxes;
        match output {
            Output::Link(..) => unreachable!("link responses are delivered in batches"),
            Output::Router(input) => {
                self.router.mailbox.send(input);
                pending.router = true;
            }
            Output::Executor(input) => {
                match &input {
                    // Only a busy node's links send in batches.
                    ExecutorInput::SetBatchInterval(_) => self.heap_reserve.request_memory(),
                    ExecutorInput::SetPermit(Some(_)) => self.heap_reserve.release_memory(),
                    _ => {}
                }
                mailboxes.executor.send(input);
            }
            Output::SpeculationWorker(job) => mailboxes.speculation_workers.send(job),
            Output::Driver(input) => {
                self.driver.mailbox.send(input);
                pending.driver = true;
            }
            Output::LogWriter(input) => {
                self.log_writer.mailbox.send(input);
                pending.log_writer = true;
            }
            Output::LogMaintainer(input) => mailboxes.log_maintainer.send(input),
            Output::CommittedLog(input) => mailboxes.committed_log.send(input),
            Output::Applier(input) => {
                self.applier.mailbox.send(input);
                pending.applier = true;
            }
            Output::QueryWorker => self.poller.wake_thread(),
            Output::Subscriptions(input) => mailboxes.subscriptions.send(input),
            Output::WatchWorker => mailboxes.watch_workers.send(()),
            Output::RelayLink(link, address) => {
                let ends = Arc::clone(self.links.read().get(&link)?);
                ends.start_relay(self.transport.get()?.get_config().clone(), address);
            }
            Output::Checkpointer(input) => mailboxes.checkpointer.send(input),
            Output::Integrations(input) => mailboxes.integrations.send(input),
            Output::Egress(command) => self.egress.get()?.run_command(command, self.started_at),
            Output::Inspector(input) => mailboxes.inspector.send(input),
            Output::Peer(peer, message) => {
                let lane = match &message {
                    message if message.is_bulk() => Lane::Bulk,
                    message if message.is_replication() => Lane::Replication,
                    _ => Lane::Control,
                };
                let (head, shared_parts) = message.encode_parts();
                // Peer messages may be lost, and the transport logs why a peer is unreachable.
                let _ = self.transport.get()?.send(&peer, lane, OutgoingMessage { head, shared_parts });
            }
            Output::SetPeers(peers) => {
                if let Err(error) = self.transport.get()?.set_peers(peers) {
                    mailboxes
                        .process
                        .send(ProcessEvent::Fatal(format!("cannot connect to the peers: {error}")));
                }
            }
            Output::ReadyToExit => mailboxes.process.send(ProcessEvent::ReadyToExit),
            Output::ShutdownStepAllowed(step) => mailboxes.process.send(ProcessEvent::StepAllowed(step)),
            Output::Fatal(reason) => {
                mailboxes.process.send(ProcessEvent::Fatal(reason));
                // The machine must take no further step, such as a second sync after a failed one.
                loop {
                    std::thread::park();
                }
            }
        }
        Some(())
    }
}
