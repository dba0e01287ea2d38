//! A worker: one thread that runs its share of the clients through the phases of a run.
//!
//! Workers share nothing but the clock. Each owns every `count`th client and job, and exchanges only
//! serializable messages with the coordinator, so it can as well be a process of its own.

pub(crate) mod calls;
mod clients;
mod link;
mod messages;
mod ready_signal;
pub(crate) mod tables;
mod ticks;
pub(crate) mod traffic;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::Seq;
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use self::clients::Clients;
pub(crate) use self::messages::{Command, Counters, LoadPlan, Watermarks, WorkerResults};
use self::tables::Tables;
use self::ticks::{CpuMeter, MIN_TICKED_CALLS_PER_S, Ticker};
use self::traffic::{Action, LoadStep, ScheduledAction, Traffic};
use crate::BenchError;
use crate::clock::{Clock, SendTimer};
use crate::cluster::{ClusterAccess, POLL_INTERVAL, RECOVERY_TIMEOUT};
use crate::dataset::{Dataset, DatasetSpec};
use crate::history::{ClientId, Outcome};
use crate::link_load::WorkerGateway;
use crate::pool::{Assignment, PROGRESS_INTERVAL_US, Report, WorkerContext, WorkerKind};
use crate::workload::MAX_SOCKETS_PER_PROCESS;

/// The most arrivals or connections that are handled in one turn, so that neither starves the other.
const TURN_SIZE: usize = 64;
/// The connections that may be opening at once, which keeps the nodes' listen queues short.
pub(crate) const MAX_OPENING_COUNT: usize = 200;
/// How long no overdue timeout must have fired before the backlog of tasks counts as empty.
const TASK_QUIET_PERIOD_US: u64 = 2_000_000;
/// A search's step ends once this much of its load is unsent or unanswered, because it has failed.
const MAX_SEARCH_BACKLOG_S: f64 = 0.3;
/// A long step may still pass after such a backlog, so it has this share of its load as the limit.
const MAX_SEARCH_BACKLOG_SHARE: f64 = 0.02;
/// Keeps a few slow calls from ending a step whose rate is low.
const MIN_SEARCH_BACKLOG_COUNT: f64 = 20.0;
/// Leaves room for bursts when the history's size is estimated from the rates.
const HISTORY_RESERVE_FACTOR: f64 = 1.25;
/// An upper bound of the workload's mean.
const DELIVERIES_PER_WRITE: usize = 6;
/// The time between a worker's connections. Each pings at a fixed interval, so connections that opened
/// together would ping together for the whole run.
const CONNECTION_INTERVAL_US: u64 = 500;
/// One in this many clients loses its connection in a mass disconnection.
const DROPPED_CLIENT_STRIDE: usize = 5;

/// One worker's share of any range of ids: those that equal `index` modulo `count`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Partition {
    pub index: u32,
    pub count: u32,
}

impl Partition {
    pub fn contains(self, id: u32) -> bool {
        id % self.count == self.index
    }

    pub fn list_members(self, ids: Range<u32>) -> impl Iterator<Item = u32> {
        ids.filter(move |id| self.contains(*id))
    }

    /// Returns the number of members below the member `id`.
    pub fn get_offset(self, id: u32) -> usize {
        (id / self.count) as usize
    }
}

pub(crate) struct Worker {
    clock: Clock,
    partition: Partition,
    access: ClusterAccess,
    dataset: Arc<Dataset>,
    tables: Rc<Tables>,
    clients: Clients,
    ready_indexes: mpsc::UnboundedReceiver<usize>,
    traffic: Option<Traffic>,
    /// When each vanished phone comes back.
    returns: BinaryHeap<Reverse<(u64, ClientId)>>,
    mass_disconnect_us: Option<u64>,
    has_aborted: bool,
    next_progress_us: u64,
    timer: SendTimer,
    ticker: Ticker,
    cpu_meter: CpuMeter,
    send_report: Box<dyn Fn(Report<WorkerResults>)>,
    action_buffer: Vec<ScheduledAction>,
}

impl WorkerKind for Worker {
    type Setup = DatasetSpec;
    type Command = Command;
    type Results = WorkerResults;

    fn build_assignment(spec: DatasetSpec) -> Assignment {
        Assignment::Dispatch(spec)
    }

    fn run_worker(
        context: WorkerContext,
        spec: DatasetSpec,
        mut commands: mpsc::Receiver<Command>,
        send_report: impl Fn(Report<WorkerResults>) + Clone + 'static,
    ) -> Result<(), BenchError> {
        let run = async {
            let mut worker = Worker::new(&context, spec, Box::new(send_report.clone()))?;
            while let Some(command) = worker.run_until(commands.recv()).await? {
                let is_last = matches!(command, Command::Finish { .. });
                tokio::select! {
                    result = worker.run_command(command) => result?,
                    // No command is sent before the last one was answered, so the coordinator has ended.
                    _ = commands.recv() => break,
                }
                worker.report_progress();
                if is_last {
                    worker.clients.results.worker_cores.extend(worker.cpu_meter.compute_core_count());
                    let results = worker.clients.finish();
                    send_report(Report::Done(Watermarks::default()));
                    if commands.recv().await.is_some() {
                        send_report(Report::Results(Box::new(results)));
                    }
                    break;
                }
                send_report(Report::Done(worker.get_watermarks()));
            }
            Ok::<(), BenchError>(())
        };
        // One poll reports every readable socket, so that a turn's length bounds the delay in reading.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_io_events_per_tick(MAX_SOCKETS_PER_PROCESS as usize)
            .enable_all()
            .build();
        // The worker bounds its own turns. Tokio's budget would only cause spurious polls of its connections.
        runtime?.block_on(tokio::task::unconstrained(run))
    }
}

/// Makes room for `count` more items in memory that has been written to.
fn reserve_resident<T>(items: &mut Vec<T>, count: usize) {
    // A reservation that the system refuses only brings the stalls back.
    if items.try_reserve(count).is_ok() {
        items.spare_capacity_mut()[..count].fill_with(std::mem::MaybeUninit::zeroed);
    }
}

impl Worker {
    fn new(
        context: &WorkerContext,
        spec: DatasetSpec,
        send_report: Box<dyn Fn(Report<WorkerResults>)>,
    ) -> Result<Self, BenchError> {
        let WorkerContext { clock, partition, .. } = *context;
        let access = context.create_access()?;
        let (clients, ready_indexes) = Clients::new(clock, partition, access.clone());
        Ok(Self {
            clock,
            partition,
            tables: Rc::new(Tables::connect(&access, partition)),
            access,
            dataset: Arc::new(Dataset::new(spec)),
            clients,
            ready_indexes,
            traffic: None,
            returns: BinaryHeap::new(),
            mass_disconnect_us: None,
            has_aborted: false,
            next_progress_us: 0,
            timer: SendTimer::new(clock)?,
            ticker: Ticker::default(),
            cpu_meter: CpuMeter::default(),
            send_report,
            action_buffer: Vec::new(),
        })
    }

    fn get_watermarks(&self) -> Watermarks {
        let next_job_id = self.traffic.as_ref().map_or(0, Traffic::get_next_job_id);
        Watermarks {
            next_job_id,
            final_seq: self.clients.results.history.get_final_seq(),
            has_aborted: self.has_aborted,
        }
    }

    async fn run_command(&mut self, command: Command) -> Result<(), BenchError> {
        let (tables, dataset) = (self.tables.clone(), self.dataset.clone());
        match command {
            Command::SeedStaticRows => {
                self.clients.results.history.seeded_seq =
                    self.run_until(tables.seed_static_rows(&dataset)).await??;
            }
            Command::ReserveHistory(step) => self.reserve_history(&step),
            Command::Connect { retries_overloaded, peer_addresses } => {
                let name = format!("bench-{}", self.partition.index).into();
                let create_gateway =
                    |addresses| WorkerGateway::new(name, &self.access.secret, addresses).into();
                self.clients.gateway = peer_addresses.map(create_gateway).map(Rc::new);
                self.connect_clients(retries_overloaded).await?;
            }
            Command::SeedLiveJobs { live_origin_ms } => {
                let dataset = Arc::new(Dataset::new(DatasetSpec { live_origin_ms, ..dataset.spec.clone() }));
                let seq = self.run_until(tables.seed_jobs(&dataset, dataset.get_live_job_ids())).await??;
                let history = &mut self.clients.results.history;
                history.seeded_seq = history.seeded_seq.max(seq);
                self.traffic = Some(Traffic::new(dataset.clone(), self.partition));
                self.dataset = dataset;
            }
            Command::StartWatches { board_row_count } => self.start_watches(board_row_count).await?,
            Command::RunLoad(plan) => self.run_load(plan).await?,
            Command::Drain => self.drain_calls_and_timeouts().await?,
            Command::ReadFinalState { end_job_id } => {
                let tables = Rc::new(Tables::connect(&self.access, self.partition));
                tables.row_count.set(self.tables.row_count.get());
                self.tables = tables.clone();
                let pages = tables.read_final_pages(self.clock, dataset.spec.driver_count, end_job_id);
                self.clients.results.history.final_pages = self.run_until(pages).await??;
            }
            // A stream that stays behind shows up as missing events, and a watch as a stale read.
            Command::Finish { final_seq } => {
                self.wait_until(RECOVERY_TIMEOUT, |worker| worker.clients.probe_streams(final_seq) == 0)
                    .await?;
                self.wait_until(RECOVERY_TIMEOUT, |worker| worker.clients.probe_watches(final_seq) == 0)
                    .await?;
            }
            Command::SendResults => {
                unreachable!("SendResults follows Finish, which ends the loop of commands")
            }
        }
        Ok(())
    }

    async fn connect_clients(&mut self, retries_overloaded: bool) -> Result<(), BenchError> {
        let start_us = self.clock.read_us();
        for client in self.partition.list_members(0..self.dataset.count_clients()) {
            self.wait_for_turn(start_us, self.partition.get_offset(client)).await?;
            let result =
                self.clients.add_client(client, self.dataset.describe_client(client), retries_overloaded);
            result.map_err(|error| BenchError::Call { name: "join", error })?;
            self.wait_for_joins(MAX_OPENING_COUNT).await?;
        }
        self.wait_for_joins(0).await
    }

    async fn start_watches(&mut self, board_row_count: u32) -> Result<(), BenchError> {
        self.clients.results.history.board_row_count = Some(board_row_count);
        let start_us = self.clock.read_us();
        for index in 0..self.clients.count_clients() {
            self.wait_for_turn(start_us, index).await?;
            let result = self.clients.start_watches(index, board_row_count);
            result.map_err(|error| BenchError::Call { name: "watch", error })?;
        }
        let count_waiting = |worker: &Self| worker.clients.count_watchers_behind(Seq(0));
        let has_failed = |worker: &Self| !worker.clients.results.history.anomalies.is_empty();
        self.wait_until(RECOVERY_TIMEOUT, |worker| count_waiting(worker) == 0 || has_failed(worker)).await?;
        match (count_waiting(self), self.clients.results.history.anomalies.first()) {
            (0, _) => Ok(()),
            (count, anomaly) => {
                Err(BenchError::Worker(format!("the watches of {count} clients are not live: {anomaly:?}")))
            }
        }
    }

    /// Waits until client `index` may connect or start its watches, in a phase that began at `start_us`.
    async fn wait_for_turn(&mut self, start_us: u64, index: usize) -> Result<(), BenchError> {
        let due_us = start_us + index as u64 * CONNECTION_INTERVAL_US;
        if self.clock.read_us() < due_us {
            self.run_until(self.clock.sleep_until(due_us)).await?;
        }
        Ok(())
    }

    async fn wait_for_joins(&mut self, max_unjoined_count: usize) -> Result<(), BenchError> {
        let is_joined =
            |clients: &Clients| clients.count_clients() <= clients.joined_count + max_unjoined_count;
        let has_failed = |clients: &Clients| !clients.results.history.anomalies.is_empty();
        self.wait_until(RECOVERY_TIMEOUT, |worker| is_joined(&worker.clients) || has_failed(&worker.clients))
            .await?;
        if is_joined(&self.clients) {
            return Ok(());
        }
        let anomaly = self.clients.results.history.anomalies.first();
        Err(BenchError::Worker(format!("a client could not join its rooms: {anomaly:?}")))
    }

    async fn run_load(&mut self, plan: LoadPlan) -> Result<(), BenchError> {
        self.clients.measured_us = plan.measured_us;
        self.clients.records_goodput = plan.records_goodput;
        self.clients.tracks_attempts = plan.records_goodput && plan.step.retries_extra_calls;
        self.mass_disconnect_us = plan.mass_disconnect_us;
        self.traffic
            .as_mut()
            .expect("live jobs are seeded before the load")
            .start_load(plan.step, plan.later_steps);
        if plan.ends_with_faults {
            return Ok(());
        }
        let calls_per_s = plan.step.sum_call_rates() / f64::from(self.partition.count);
        let duration_s = (plan.step.end_us - plan.step.start_us) as f64 / 1e6;
        let max_backlog_s = MAX_SEARCH_BACKLOG_S.max(duration_s * MAX_SEARCH_BACKLOG_SHARE);
        let has_ended = |worker: &mut Self| {
            let Some(next_us) = worker.traffic.as_ref().and_then(Traffic::get_next_time_us) else {
                return true;
            };
            let unsent_s = worker.clock.read_us().saturating_sub(next_us) as f64 / 1e6;
            let unanswered_count =
                worker.clients.counters.pending_call_count as f64 - MIN_SEARCH_BACKLOG_COUNT;
            worker.has_aborted = plan.is_search && unsent_s + unanswered_count / calls_per_s > max_backlog_s;
            worker.has_aborted
        };
        self.has_aborted = false;
        self.wait_until(Duration::MAX, has_ended).await?;
        if plan.is_search {
            // A phone that vanished with a call would otherwise hold up the next step for up to 10 s.
            self.stop_load();
            self.wait_until(RECOVERY_TIMEOUT, |worker| worker.clients.counters.pending_call_count == 0)
                .await?;
        }
        Ok(())
    }

    /// Makes no more calls, and brings every vanished phone back.
    fn stop_load(&mut self) {
        self.traffic.iter_mut().for_each(Traffic::stop_load);
        self.returns.drain().for_each(|Reverse((_, client))| self.clients.return_client(client));
    }

    /// Growing a vector, or first touching a huge page, would stall the worker for milliseconds.
    fn reserve_history(&mut self, step: &LoadStep) {
        let duration_s = (step.end_us - step.start_us) as f64 / 1e6;
        let [write_count, read_count] = [step.sum_write_rates(), step.sum_read_rates()]
            .map(|rate_per_s| (rate_per_s * duration_s * HISTORY_RESERVE_FACTOR) as usize);
        let worker_count = self.partition.count as usize;
        let delivery_count = write_count * DELIVERIES_PER_WRITE / worker_count;
        let history = &mut self.clients.results.history;
        reserve_resident(&mut history.writes, write_count / worker_count);
        reserve_resident(&mut history.reads, read_count / worker_count);
        reserve_resident(&mut history.announcements, delivery_count.min(write_count));
        reserve_resident(&mut self.clients.deliveries, delivery_count);
    }

    async fn drain_calls_and_timeouts(&mut self) -> Result<(), BenchError> {
        self.stop_load();
        self.wait_until(RECOVERY_TIMEOUT, |worker| worker.clients.is_idle()).await?;
        // A timeout that is due now can fire only once a leader executes, which a mutation proves.
        let due_by_ms = self.clock.read_ms();
        let tables = self.tables.clone();
        self.run_until(tables.commit_empty_record()).await??;
        self.clients.results.history.due_by_ms = due_by_ms;
        self.clients.last_overdue_timeout_us = self.clock.read_us();
        self.wait_until(RECOVERY_TIMEOUT, |worker| {
            worker.clock.read_us() >= worker.clients.last_overdue_timeout_us + TASK_QUIET_PERIOD_US
        })
        .await
    }

    /// Runs the clients until `is_done` or `timeout`.
    async fn wait_until(
        &mut self,
        timeout: Duration,
        is_done: impl Fn(&mut Self) -> bool,
    ) -> Result<(), BenchError> {
        let start = std::time::Instant::now();
        while !is_done(self) && start.elapsed() < timeout {
            self.run_until(tokio::time::sleep(POLL_INTERVAL)).await?;
        }
        Ok(())
    }

    /// Runs the clients until `future` completes.
    async fn run_until<T>(&mut self, future: impl Future<Output = T>) -> Result<T, BenchError> {
        let mut future = std::pin::pin!(future);
        let mut indexes = Vec::with_capacity(TURN_SIZE);
        loop {
            let is_busy = |traffic: &Traffic| traffic.get_call_rate() >= MIN_TICKED_CALLS_PER_S;
            // The runtime does not poll a gateway's links.
            if self.clients.gateway.is_some() || self.traffic.as_ref().is_some_and(is_busy) {
                if let Some(output) = future.as_mut().now_or_never() {
                    return Ok(output);
                }
                let start_us = self.ticker.wait_for_tick(self.clock);
                self.perform_due_actions();
                if let Some(gateway) = &self.clients.gateway {
                    gateway.borrow_mut().run_turn();
                }
                // Makes the runtime poll the sockets and timers, without waiting.
                tokio::task::yield_now().await;
                indexes.extend(std::iter::from_fn(|| self.ready_indexes.try_recv().ok()));
                self.poll_connections(&mut indexes, start_us, TURN_SIZE);
                continue;
            }
            let next_us = self.perform_due_actions();
            if next_us <= self.clock.read_us() {
                // Behind schedule, the timer below is ready at once, so the runtime would never poll sockets.
                tokio::task::yield_now().await;
            }
            tokio::select! {
                biased;
                output = &mut future => return Ok(output),
                _ = self.ready_indexes.recv_many(&mut indexes, usize::MAX) => {}
                result = self.timer.sleep_until(next_us) => result?,
            }
            self.poll_connections(&mut indexes, self.clock.read_us(), 1);
        }
    }

    /// Polls and removes `indexes`, in a turn that began at `start_us`. A due call waits for at most
    /// `batch_size` of them.
    fn poll_connections(&mut self, indexes: &mut Vec<usize>, start_us: u64, batch_size: usize) {
        for batch in indexes.chunks(batch_size) {
            for (position, index) in batch.iter().enumerate() {
                batch.get(position + 1).inspect(|next_index| self.clients.prefetch_connection(**next_index));
                self.clients.poll_connection(*index);
            }
            if batch.len() == batch_size {
                self.send_due_calls(self.clock.read_us(), batch_size);
            }
        }
        if self.clients.measured_us.contains(&start_us) {
            self.clients.results.read_lags.record_many(self.clock.read_us() - start_us, indexes.len() as u64);
        }
        indexes.clear();
    }

    fn report_progress(&self) {
        let bulk_row_count = self.tables.row_count.get();
        (self.send_report)(Report::Progress(Counters { bulk_row_count, ..self.clients.counters }));
    }

    /// Does what is due, and returns when something is next due.
    fn perform_due_actions(&mut self) -> u64 {
        let now_us = self.clock.read_us();
        if now_us >= self.next_progress_us {
            self.next_progress_us = now_us + PROGRESS_INTERVAL_US;
            self.report_progress();
            if self.clients.measured_us.contains(&now_us) {
                self.cpu_meter.record_sample(now_us);
            }
        }
        if self.mass_disconnect_us.take_if(|time_us| *time_us <= now_us).is_some() {
            self.clients.drop_connections(DROPPED_CLIENT_STRIDE);
        }
        while let Some(&Reverse((_, client))) = self.returns.peek().filter(|entry| entry.0.0 <= now_us) {
            self.returns.pop();
            self.clients.return_client(client);
        }
        let next_call_us = self.send_due_calls(now_us, TURN_SIZE);
        let next_return_us = self.returns.peek().map(|entry| entry.0.0);
        [next_call_us, next_return_us, self.mass_disconnect_us]
            .into_iter()
            .flatten()
            .fold(self.next_progress_us, u64::min)
    }

    fn send_due_calls(&mut self, now_us: u64, max_arrival_count: usize) -> Option<u64> {
        let traffic = self.traffic.as_mut()?;
        for write in self.clients.take_new_answers() {
            if let Outcome::Committed { at_ms, .. } = write.outcome {
                traffic.handle_commit(write.change, write.zone, at_ms);
            }
        }
        // All are generated before any is performed, so that the cache misses of their connections overlap.
        for _ in 0..max_arrival_count {
            if traffic.get_next_time_us().is_none_or(|time_us| time_us > now_us) {
                break;
            }
            traffic.generate_actions(&|client| self.clients.locate_client(client), &mut self.action_buffer);
            let Some(last) = self.action_buffer.last() else { continue };
            self.clients.prefetch_connection(self.partition.get_offset(last.client));
            if let Action::Vanish { until_us } = last.action {
                // The next arrival must find this phone away.
                self.returns.push(Reverse((until_us, last.client)));
                break;
            }
        }
        for scheduled in self.action_buffer.drain(..) {
            self.clients.perform_action(&self.dataset, scheduled);
        }
        traffic.get_next_time_us()
    }
}
