//! Hosts a node's state machines: one inbox each, and the routing of their outputs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use curlew_protocol::link::{Call, CallMode, LinkRequest};
use curlew_replica::{
    Applier, Checkpointer, ClockOffset, CommittedLog, Delivery, Driver, DriverInput, EgressCommand, Executor,
    ExecutorInput, Inspector, Integrations, LinkId, LinkReceiver, LogMaintainer, LogWriter,
    MIN_WATCH_WORKER_COUNT, Now, Outbox, Output, PeerMessage, QueryQueue, QueryWorker, ReplicaConfig, Router,
    RouterInput, SpeculationWorker, StateMachine, Subscriptions, WatchQueue, WatchWorker, WorkId,
    boot_from_disk, dispatch_outputs,
};
use curlew_state::SizeLimit;
use curlew_types::parallel::run_serially;
use curlew_types::{Arguments, Dialect, Payload};
use rand::Rng;

use super::gateway::LinkAddress;
use super::{Exit, Observations, ThreadKind, parse_host};
use crate::application::{QUERY_NAME, USER_ROLE, get_interpreter, take_attempt_reports, take_last_work};
use crate::check::TaskStarts;
use crate::clients::create_auth;
use crate::coverage::{Fault, Path};
use crate::world::{HostId, World, trace};

/// A state machine and its queue. Inputs wait while there is no machine yet.
pub(crate) struct Slot<Machine: StateMachine> {
    pub machine: Option<Machine>,
    inbox: VecDeque<Machine::Input>,
}

impl<Machine: StateMachine> Slot<Machine> {
    fn new(machine: Option<Machine>) -> Self {
        Self { machine, inbox: VecDeque::new() }
    }

    /// Passes up to `input_limit` inputs, runs one step, and returns when the next is due.
    fn run_step(&mut self, now: Now, input_limit: usize, outbox: &mut Outbox) -> Option<Duration> {
        let machine = self.machine.as_mut()?;
        for input in self.inbox.drain(..input_limit.min(self.inbox.len())) {
            machine.handle_input(now, input, outbox);
        }
        let wake_at = machine.run_step(now, outbox);
        if self.inbox.is_empty() { wake_at } else { Some(now.monotonic) }
    }
}

/// The thread that reads a node's links. It passes their opening and closing on, in order with their requests.
struct LinkReader(LinkReceiver);

impl StateMachine for LinkReader {
    type Input = RouterInput;

    fn handle_input(&mut self, now: Now, input: RouterInput, outbox: &mut Outbox) {
        let RouterInput::LinkRequests(link, requests) = input else {
            return outbox.push(Output::Router(input));
        };
        self.0.receive_requests(now.monotonic, link, requests, outbox);
        self.0.get_query_queue().wake_worker(outbox);
    }
}

pub(crate) struct Replica {
    pub executor: Slot<Executor>,
    pub speculation_worker: Slot<SpeculationWorker>,
    pub query_workers: [Slot<QueryWorker>; 2],
    pub driver: Slot<Driver>,
    pub applier: Slot<Applier>,
    link_reader: Slot<LinkReader>,
    router: Slot<Router>,
    log_writer: Slot<LogWriter>,
    log_maintainer: Slot<LogMaintainer>,
    committed_log: Slot<CommittedLog>,
    checkpointer: Slot<Checkpointer>,
    inspector: Slot<Inspector>,
    subscriptions: Slot<Subscriptions>,
    integrations: Slot<Integrations>,
    watch_workers: [Slot<WatchWorker>; 2],
    config: ReplicaConfig,
    queries: QueryQueue,
    outbox: Outbox,
    /// The last clock that the executor has taken, and what it showed at the executor's last step.
    executor_clock: Option<ClockOffset>,
    executor_time_ms: u64,
    executor_step_at: Duration,
    /// That time and the monotonic one, for each job that waits for the speculation worker.
    job_times: VecDeque<(u64, Duration)>,
    /// When the job of each slow result in the executor's inbox was sent, by the monotonic clock.
    slow_job_starts: VecDeque<Duration>,
    /// The same for the job that the worker ran last.
    last_job_start: Duration,
    /// The nodes that the transport has connections to.
    peers: BTreeSet<HostId>,
    pub(super) links: BTreeMap<LinkId, LinkAddress>,
    /// The node to which each relayed link leads. The link has the same id there.
    pub(super) relays: BTreeMap<LinkId, HostId>,
    pub observations: Observations,
}

impl Replica {
    /// Returns whether it has read its disk, after which its peer port is open.
    pub fn is_booted(&self) -> bool {
        self.driver.machine.is_some()
    }

    /// Reads the clock that the executor will have in a step that takes `input_limit` inputs, and the results of that
    /// step. The last fault of the executor or the worker ends at `disturbed_until`.
    fn follow_executor(
        &mut self,
        now: Duration,
        input_limit: usize,
        disturbed_until: Duration,
        task_starts: &mut TaskStarts,
    ) {
        let inputs = self.executor.inbox.iter().take(input_limit);
        for input in inputs.clone() {
            if let ExecutorInput::SetClock(clock) = input {
                self.executor_clock = Some(*clock);
            }
        }
        self.executor_step_at = now;
        self.executor_time_ms = self.executor_clock.map_or(0, |clock| clock.to_time_ms(now));
        for input in inputs {
            let ExecutorInput::SlowCallFinished(result) = input else { continue };
            let sent_at = self.slow_job_starts.pop_front().expect("each result has a job");
            let Some((task, time_ms)) = result.get_timed_task() else { continue };
            task_starts.add_timed_result(&task.occurrence, time_ms.max(self.executor_time_ms));
            if sent_at < disturbed_until {
                let wait = Duration::from_millis(time_ms.saturating_sub(self.executor_time_ms));
                self.observations.waiting_tasks.add_result(&task.occurrence, now, now - sent_at, wait);
            }
        }
    }

    /// Returns whether the link's thread would itself answer a query with a cursor, from a gateway that has not heard
    /// the node's status. The router refuses those that it gets while the node is unavailable.
    pub fn is_answering_queries(&self, now: Duration) -> bool {
        let (Some(reader), Some(applier)) = (&self.link_reader.machine, &self.applier.machine) else {
            return false;
        };
        let call = Call {
            auth: create_auth("monitor", USER_ROLE),
            name: QUERY_NAME.into(),
            arguments: Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json },
            mode: CallMode::Query { after: Some(applier.get_published().0.cursor()) },
            refusal: None,
        };
        let mut outbox = Outbox::new(self.config.name.clone());
        reader.0.receive_requests(
            now,
            LinkId(u64::MAX),
            vec![LinkRequest::Call { id: 0, call }],
            &mut outbox,
        );
        !outbox.drain().any(|output| matches!(output, Output::Router(RouterInput::LinkRequests(..))))
    }
}

impl World {
    pub(super) fn create_replica(&mut self, host: HostId) -> Replica {
        let peer_hosts = if self.servers[host].is_sole_peer {
            host..host + 1
        } else {
            0..self.config.member_count.max(host + 1)
        };
        let peers =
            self.servers[peer_hosts].iter().map(|server| (server.name.clone(), server.name.to_string()));
        let config = ReplicaConfig {
            release: self.servers[host].release.clone(),
            timeouts: self.config.timeouts,
            log_retention_bytes: self.config.log_retention_bytes,
            log_memory_bytes: self.config.log_retention_bytes,
            checkpoint_bytes_per_s: self.config.checkpoint_bytes_per_s,
            wal: self.config.wal,
            checkpoint: self.config.checkpoint,
            state: self.config.state,
            size_limit: SizeLimit { max_data_bytes: self.config.max_data_bytes, ..SizeLimit::NONE },
            // A small window also selects a budget of three rooms, past which streams are unfiltered.
            max_subscription_bytes: self.config.link_window_bytes as usize / 8,
            ..ReplicaConfig::new(self.servers[host].name.clone(), peers.collect(), self.random.random())
        };
        let mut executor = Executor::new(get_interpreter(), self.random.random());
        self.config.speculation.inspect(|&config| executor.enable_speculation(config));
        if self.config.single_input_probability < 1.0 {
            executor.set_step_time(Executor::STEP_TIME);
        }
        executor.limit_queue(self.config.max_queued_mutations);
        let router = Router::new(&config);
        let queries = router.get_receiver().get_query_queue().clone();
        let watch_queue = WatchQueue::new(MIN_WATCH_WORKER_COUNT);
        Replica {
            link_reader: Slot::new(Some(LinkReader(router.get_receiver()))),
            executor: Slot::new(Some(executor)),
            // The simulated hosts share one interpreter, so this worker's log lines are written.
            speculation_worker: Slot::new(Some(SpeculationWorker::new(get_interpreter(), Rc::default()))),
            query_workers: std::array::from_fn(|_| {
                Slot::new(Some(QueryWorker::new(queries.clone(), get_interpreter(), self.random.random())))
            }),
            watch_workers: std::array::from_fn(|_| {
                let (queue, receiver) = (watch_queue.clone(), router.get_receiver());
                Slot::new(Some(WatchWorker::new(queue, receiver, get_interpreter(), self.random.random())))
            }),
            subscriptions: Slot::new(Some(Subscriptions::new(&config, router.get_receiver(), watch_queue))),
            integrations: Slot::new(Some(Integrations::new(&config, router.get_receiver()))),
            driver: Slot::new(None),
            applier: Slot::new(None),
            router: Slot::new(Some(router)),
            log_writer: Slot::new(None),
            log_maintainer: Slot::new(Some(LogMaintainer::default())),
            committed_log: Slot::new(Some(CommittedLog::new(&config))),
            checkpointer: Slot::new(None),
            inspector: Slot::new(Some(Inspector::new(run_serially, get_interpreter()))),
            queries,
            outbox: Outbox::new(config.name.clone()),
            executor_clock: None,
            executor_time_ms: 0,
            executor_step_at: Duration::ZERO,
            job_times: VecDeque::new(),
            slow_job_starts: VecDeque::new(),
            last_job_start: Duration::ZERO,
            peers: BTreeSet::new(),
            links: BTreeMap::new(),
            relays: BTreeMap::new(),
            observations: Observations::default(),
            config,
        }
    }

    /// Reads the disk, and starts the machines that depend on it.
    pub(super) fn boot_replica(&mut self, host: HostId) {
        self.fire_crash_trigger(host, Fault::CrashInBoot);
        let now = self.read_clocks(host).monotonic;
        let disk = self.servers[host].disk.to_shared();
        let replica = self.servers[host].get_replica_mut().expect("a node's process has a replica");
        let machines = match boot_from_disk(&replica.config, disk, run_serially, || now, &mut replica.outbox)
        {
            Ok(machines) => machines,
            Err(error) => return self.handle_fatal_error(host, &format!("cannot boot: {error}")),
        };
        let applied = machines.applier.get_published().1.clone();
        replica.driver.machine = Some(machines.driver);
        replica.log_writer.machine = Some(machines.log_writer);
        replica.applier.machine = Some(machines.applier);
        replica.checkpointer.machine = Some(machines.checkpointer);
        let outputs: Vec<_> = replica.outbox.drain().collect();
        self.observe_boot(host, &applied);
        dispatch_outputs(outputs, |delivery| self.run_delivery(host, delivery));
        for kind in [ThreadKind::Driver, ThreadKind::LogWriter, ThreadKind::Applier, ThreadKind::Checkpointer]
        {
            self.wake_thread(host, kind);
        }
    }

    pub(super) fn step_machine(&mut self, host: HostId, kind: ThreadKind) {
        let now = self.read_clocks(host);
        let input_limit = if self.random.random_bool(self.config.single_input_probability) { 1 } else { 256 };
        let process = self.servers[host].process.as_mut().expect("the process is running");
        let disturbed_until = process.get_fault_end(&[ThreadKind::Executor, ThreadKind::SpeculationWorker]);
        let replica = process.replica.as_mut().expect("only a node has machines");
        let mut job_time_ms = None;
        match kind {
            ThreadKind::Executor => replica.follow_executor(
                now.monotonic,
                input_limit,
                disturbed_until,
                &mut self.checker.calls.task_starts,
            ),
            ThreadKind::SpeculationWorker => {
                if let Some((time_ms, sent_at)) = replica.job_times.pop_front() {
                    (job_time_ms, replica.last_job_start) = (Some(time_ms), sent_at);
                }
            }
            _ => {}
        }
        let outbox = &mut replica.outbox;
        let wake_at = match kind {
            ThreadKind::LinkReader => replica.link_reader.run_step(now, input_limit, outbox),
            ThreadKind::Router => replica.router.run_step(now, input_limit, outbox),
            ThreadKind::Driver => replica.driver.run_step(now, input_limit, outbox),
            ThreadKind::LogWriter => replica.log_writer.run_step(now, input_limit, outbox),
            ThreadKind::LogMaintainer => replica.log_maintainer.run_step(now, input_limit, outbox),
            ThreadKind::CommittedLog => replica.committed_log.run_step(now, input_limit, outbox),
            ThreadKind::Applier => replica.applier.run_step(now, input_limit, outbox),
            ThreadKind::Checkpointer => replica.checkpointer.run_step(now, input_limit, outbox),
            ThreadKind::Inspector => replica.inspector.run_step(now, input_limit, outbox),
            ThreadKind::Executor => {
                let get_counts = |slot: &Slot<Executor>| {
                    slot.machine.as_ref().map(Executor::get_speculation_counts).unwrap_or_default()
                };
                let old_counts = get_counts(&replica.executor);
                let wake_at = replica.executor.run_step(now, input_limit, outbox);
                let (counts, coverage) = (get_counts(&replica.executor), &mut self.checker.coverage);
                coverage.record_if(counts.valid_count > old_counts.valid_count, Path::SpeculationCommitted);
                coverage
                    .record_if(counts.repeated_count > old_counts.repeated_count, Path::SpeculationRepeated);
                wake_at
            }
            ThreadKind::SpeculationWorker => replica.speculation_worker.run_step(now, 1, outbox),
            ThreadKind::FirstQueryWorker | ThreadKind::SecondQueryWorker => {
                let worker = &mut replica.query_workers[usize::from(kind == ThreadKind::SecondQueryWorker)];
                worker.run_step(now, 1, outbox)
            }
            ThreadKind::Subscriptions => replica.subscriptions.run_step(now, input_limit, outbox),
            ThreadKind::Integrations => replica.integrations.run_step(now, input_limit, outbox),
            ThreadKind::FirstWatchWorker => replica.watch_workers[0].run_step(now, input_limit, outbox),
            ThreadKind::SecondWatchWorker => replica.watch_workers[1].run_step(now, input_limit, outbox),
            ThreadKind::Gateway => unreachable!("the gateway is not one of the replica's machines"),
        };
        for report in take_attempt_reports() {
            if let Some(start_ms) = job_time_ms {
                self.checker.calls.task_starts.add_run(report, start_ms);
            }
        }
        if let Some(work) = take_last_work()
            && self.take_crash_trigger(host, Fault::CrashInProcedure)
        {
            self.checker.crashed_work.push(work);
            return self.crash_in_work(host, work);
        }
        let process = self.servers[host].process.as_mut().expect("the process is running");
        let outbox = &mut process.replica.as_mut().expect("only a node has machines").outbox;
        let deliveries = &mut process.threads[kind as usize].deliveries;
        dispatch_outputs(outbox.drain(), |delivery| deliveries.push_back(delivery));

        if ThreadKind::DISK.contains(&kind) && self.servers[host].disk.has_failed() {
            return self.restart_soon(host, Exit::PowerLoss);
        }
        self.run_deliveries(host, kind);
        if let Some(wake_at) = wake_at {
            self.set_timer(host, kind, wake_at);
        }
    }

    /// Stops the node, whose last messages blame `work`.
    fn crash_in_work(&mut self, host: HostId, work: WorkId) {
        let peers = self.servers[host].get_replica().expect("the node is running").peers.clone();
        for peer in peers.into_iter().filter(|peer| *peer != host) {
            self.send_peer_message(host, peer, &PeerMessage::Blame(work));
        }
        self.restart_soon(host, Exit::Kill);
    }

    /// Queues what has arrived on a link for the thread that reads it.
    pub(super) fn deliver_link_input(&mut self, host: HostId, input: RouterInput) {
        if let Some(replica) = self.servers[host].get_replica_mut() {
            replica.link_reader.inbox.push_back(input);
            self.wake_thread(host, ThreadKind::LinkReader);
        }
    }

    /// Delivers an input that comes from outside the replica, if the node is running.
    pub(super) fn deliver_input(&mut self, host: HostId, input: Output) {
        dispatch_outputs([input], |delivery| self.run_delivery(host, delivery));
    }

    /// Does what `delivery` asks for, if the node is running.
    pub(super) fn run_delivery(&mut self, host: HostId, delivery: Delivery) {
        if self.servers[host].get_replica().is_none() {
            return;
        }
        let now = self.read_clocks(host).monotonic;
        let replica = self.servers[host].get_replica_mut().expect("the node is running");
        match delivery {
            Delivery::Output(output) => self.deliver_output(host, output),
            Delivery::DeferredRouterInput(input) => replica.router.inbox.push_back(input),
            Delivery::QueryBlame(id) => replica.queries.add_blame(now, id),
            Delivery::LinkResponses(link, responses) => {
                let address = replica.links.get(&link).copied();
                for response in responses {
                    self.observe_response(host, &response);
                    if let Some(address) = address {
                        self.send_link_response(host, link, address, response);
                    }
                }
            }
        }
    }

    fn deliver_output(&mut self, host: HostId, output: Output) {
        self.observe_output(host, &output);
        let replica = self.servers[host].get_replica_mut().expect("the node is running");
        macro_rules! enqueue {
            ($slot:expr, $input:expr, $kind:expr) => {{
                $slot.inbox.push_back($input);
                self.wake_thread(host, $kind)
            }};
        }
        match output {
            Output::Router(input) => enqueue!(replica.router, input, ThreadKind::Router),
            Output::Executor(input) => {
                if matches!(input, ExecutorInput::SlowCallFinished(_)) {
                    replica.slow_job_starts.push_back(replica.last_job_start);
                }
                enqueue!(replica.executor, input, ThreadKind::Executor)
            }
            Output::SpeculationWorker(job) => {
                replica.job_times.push_back((replica.executor_time_ms, replica.executor_step_at));
                enqueue!(replica.speculation_worker, job, ThreadKind::SpeculationWorker)
            }
            Output::Driver(input) => enqueue!(replica.driver, input, ThreadKind::Driver),
            Output::LogWriter(input) => enqueue!(replica.log_writer, input, ThreadKind::LogWriter),
            Output::CommittedLog(input) => enqueue!(replica.committed_log, input, ThreadKind::CommittedLog),
            Output::LogMaintainer(input) => {
                enqueue!(replica.log_maintainer, input, ThreadKind::LogMaintainer)
            }
            Output::Applier(input) => enqueue!(replica.applier, input, ThreadKind::Applier),
            Output::Checkpointer(input) => enqueue!(replica.checkpointer, input, ThreadKind::Checkpointer),
            Output::Inspector(input) => enqueue!(replica.inspector, input, ThreadKind::Inspector),
            Output::QueryWorker => {
                let index = self.random.random_range(0..2);
                let kind = [ThreadKind::FirstQueryWorker, ThreadKind::SecondQueryWorker][index];
                enqueue!(replica.query_workers[index], (), kind);
            }
            Output::Subscriptions(input) => enqueue!(replica.subscriptions, input, ThreadKind::Subscriptions),
            Output::Integrations(input) => enqueue!(replica.integrations, input, ThreadKind::Integrations),
            Output::Egress(EgressCommand::Send(attempt)) => self.send_to_origin(host, *attempt),
            // A simulated request arrives at once, so no later command concerns it.
            Output::Egress(_) => {}
            Output::WatchWorker => {
                let index = self.random.random_range(0..2);
                let kind = [ThreadKind::FirstWatchWorker, ThreadKind::SecondWatchWorker][index];
                enqueue!(replica.watch_workers[index], (), kind);
            }
            Output::Peer(peer, message) => {
                if let Some(&peer) = replica.peers.get(&parse_host(&peer)) {
                    self.send_peer_message(host, peer, &message);
                }
            }
            Output::Link(..) => unreachable!("link responses are delivered in batches"),
            Output::RelayLink(link, address) => self.relay_link(host, link, parse_host(&address)),
            Output::SetPeers(peers) => {
                replica.peers = peers.keys().map(|name| parse_host(name)).collect();
                // A simulated node advertises its name, which the transport verifies if the listed address fails.
                for (name, _) in peers.into_iter().filter(|(name, address)| **name != **address) {
                    let input = DriverInput::PeerAddressVerified(name.clone(), name.to_string());
                    self.deliver_from_peer(host, Output::Driver(input));
                }
            }
            Output::ReadyToExit => replica.observations.is_ready_to_exit = true,
            Output::ShutdownStepAllowed(_) => {}
            Output::Fatal(reason) => self.handle_fatal_error(host, &reason),
        }
    }

    fn send_peer_message(&mut self, from: HostId, to: HostId, message: &PeerMessage) {
        if self.is_tracing {
            tracing::debug!("{:?} n{from} -> n{to}: {:.400}", self.now, format!("{message:?}"));
        }
        let bytes = Rc::new(message.encode());
        self.hash_bytes(&bytes);
        let size_bytes = bytes.len();
        let deliver = move |world: &mut Self| {
            let message = PeerMessage::decode(&bytes).expect("a peer's message can be decoded");
            world.deliver_from_peer(to, message.route(world.servers[from].name.clone()));
        };
        if let Some((delay, is_lost)) = self.inspect_peer_message((from, to), message) {
            self.schedule_after(delay, deliver.clone());
            if is_lost {
                return;
            }
        }
        if message.is_replication()
            && let Some(delay) = self.reserve_replication_time(from, to, size_bytes)
        {
            self.schedule_after(delay, move |world| world.send_datagram(from, to, deliver));
        } else {
            self.send_datagram(from, to, deliver);
        }
    }

    pub(super) fn deliver_from_peer(&mut self, host: HostId, output: Output) {
        if self.servers[host].get_replica().is_some_and(Replica::is_booted) {
            self.deliver_input(host, output);
        }
    }

    fn handle_fatal_error(&mut self, host: HostId, reason: &str) {
        trace!(self, "n{host} fails: {reason}");
        let server = &self.servers[host];
        if server.disk.has_failed() {
            return self.restart_soon(host, Exit::PowerLoss);
        }
        assert!(server.expects_disk_error, "n{host} stopped without a disk error: {reason}");
        self.restart_soon(host, Exit::Kill);
    }
}
