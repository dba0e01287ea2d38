//! One seed's run: set up, load and faults, and then the proof that a healed cluster makes progress.

use std::cell::Cell;
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::application::{self, Mutation, USER_ROLE};
use crate::check::StreamCheck;
use crate::clients::Backup;
use crate::config::Config;
use crate::coverage::{Coverage, Path};
use crate::host::Exit;
use crate::random::{Draw, Random};
use crate::world::{POLL_INTERVAL, PROGRESS_TIMEOUT, World, trace};

/// The stack size of a thread that runs seeds.
pub const THREAD_STACK_BYTES: usize = 8 << 20;
/// The share of the seeds in which clients watch live queries.
const WATCH_PROBABILITY: f64 = 0.75;
/// The shares of the seeds without a split or a restore that have a replica, and that have actions and presence.
const REPLICA_PROBABILITY: f64 = 0.25;
const INTEGRATIONS_PROBABILITY: f64 = 0.15;
/// How long load and faults go on from the start of a restore.
const RESTORE_LOAD_DURATION: Duration = Duration::from_secs(3);

/// What a run that kept every promise did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// A hash of every event's time and of every byte between nodes and to clients.
    pub trace_hash: u64,
    /// The number of events.
    pub event_count: u64,
    /// The simulated time.
    pub duration: Duration,
    /// The faults and recovery paths.
    pub coverage: Coverage,
}

/// A broken promise, or a panic in the production code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The seed that replays it.
    pub seed: u64,
    /// The simulated time at which it was found.
    pub time: Duration,
    /// What is wrong, and the source line that found it.
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, time, message } = self;
        writeln!(formatter, "seed {seed} failed at {time:?}: {message}")?;
        write!(formatter, "  replay: cargo run --release -p curlew-sim -- replay {seed}")
    }
}

thread_local! {
    /// `Some` while this thread runs a seed, and then holds the message of its panic.
    static PANIC_MESSAGE: Cell<Option<String>> = const { Cell::new(None) };
}

/// Makes a panic inside a run record its message instead of printing it.
fn install_panic_hook() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let print_panic = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if PANIC_MESSAGE.take().is_none() {
                return print_panic(info);
            }
            let location = info.location().map_or(String::new(), ToString::to_string);
            PANIC_MESSAGE.set(Some(format!("{} ({location})", info.payload_as_str().unwrap_or("a panic"))));
        }));
    });
}

/// Runs `seed` on this thread, which needs a stack of [`THREAD_STACK_BYTES`]. With `is_tracing` it
/// prints what happens.
pub fn run_seed(seed: u64, is_tracing: bool) -> Result<Report, Failure> {
    install_panic_hook();
    application::choose_engine(seed);
    let mut world = World::new(Config::draw(&mut Random::seed_from_u64(seed)), seed, is_tracing);
    PANIC_MESSAGE.set(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(|| world.run_random_schedule()));
    let message = PANIC_MESSAGE.take().unwrap_or_default();
    if result.is_err() {
        application::discard_interpreter();
        return Err(Failure { seed, time: world.now, message });
    }
    let World { trace_hash, event_count, now: duration, checker, .. } = world;
    Ok(Report { trace_hash, event_count, duration, coverage: checker.coverage })
}

impl World {
    fn run_random_schedule(&mut self) {
        let keeps_cluster = !self.config.has_split && !self.config.has_restore;
        let has_replica = keeps_cluster && self.random.random_bool(REPLICA_PROBABILITY);
        let has_integrations = keeps_cluster && self.random.random_bool(INTEGRATIONS_PROBABILITY);
        application::set_integrations_included(has_integrations);
        if has_integrations {
            self.config.disable_order_losses();
        }
        trace!(self, "{:#?}, has_replica: {has_replica}, has_integrations: {has_integrations}", self.config);
        if self.config.has_faults_during_init {
            self.inject_faults_until(Duration::from_millis(400));
        }
        self.set_up_cluster();
        if has_replica {
            self.add_replica();
        }
        self.start_load();
        if self.random.random_bool(WATCH_PROBABILITY) {
            self.start_watch_load();
        }
        self.disturb_load_for(self.config.load_duration);
        let backup = self.config.has_restore.then(|| {
            let delay = self.config.load_duration.mul_f64(self.random.random());
            self.run_for(delay);
            self.take_backup()
        });
        self.wait_for_end_of_load();
        self.check_progress();
        if has_integrations {
            self.check_orders();
        }
        if self.faults.members.len() >= 3 && !self.faults.has_damage() && self.random.random_bool(0.2) {
            self.check_progress_of_majority();
            self.check_progress();
        }
        if self.config.has_split && self.faults.members.len() >= 2 && !self.faults.has_damage() {
            self.recover_from_split();
            self.check_progress();
        }
        if let Some(backup) = backup {
            self.restore_under_load(&backup);
            self.check_progress();
        }
    }

    /// Injects faults for `duration`, and then stops the load even if an operator's command is still running.
    pub fn disturb_load_for(&mut self, duration: Duration) {
        self.inject_faults_until(self.now + duration);
        self.schedule_after(duration, |world| world.clients.is_load_running = false);
    }

    fn wait_for_end_of_load(&mut self) {
        self.wait_until("the load has ended", |world| !world.clients.is_load_running);
    }

    /// Replaces the cluster by one from `backup`, while its clients keep their sessions, keys and cursors.
    fn restore_under_load(&mut self, backup: &Backup) {
        self.resume_load();
        self.run_for(Duration::from_millis(300));
        self.destroy_cluster();
        self.disturb_load_for(RESTORE_LOAD_DURATION);
        self.restore_backup(backup);
        self.wait_for_end_of_load();
    }

    /// Stops a minority, and sometimes restarts some of the others. Those must serve by themselves.
    fn check_progress_of_majority(&mut self) {
        let mut members = self.faults.members.clone();
        members.shuffle(&mut self.random);
        let (minority, majority) = members.split_at((members.len() - 1) / 2);
        for &host in minority {
            self.stop_process(host, Exit::PowerLoss);
        }
        for &host in majority {
            if self.random.random_bool(0.2) {
                self.restart_process(host, Exit::PowerLoss, Duration::from_millis(10));
            }
        }
        let client = self.add_http_client(USER_ROLE);
        self.wait_for_outcome(client, majority[0], Mutation::Post { zones: vec![0], padding_bytes: 0 });
        self.checker.coverage.record(Path::MajorityServedAlone);
        minority.iter().for_each(|&host| self.start_process(host));
    }

    /// The timeout excludes the time for which the rate limit alone delays the longest backlog of a session.
    fn wait_for_pending_requests(&mut self) {
        let backlog_count = self.clients.sessions.iter().map(|session| session.core.pending_count()).max();
        let limited_s = backlog_count.unwrap_or(0) as u64 / u64::from(self.config.max_requests_per_s);
        let timeout = PROGRESS_TIMEOUT + Duration::from_secs(limited_s);
        trace!(self, "the longest backlog of a session has {backlog_count:?} requests");
        self.poll_with_timeout(POLL_INTERVAL, timeout, "every pending request has ended", |world| {
            world.clients.is_idle()
        });
    }

    /// Waits for the faults to end, and checks that all work finishes and that nothing was lost.
    pub fn check_progress(&mut self) {
        self.wait_until("every fault has ended", |world| world.faults.active_count == 0);
        let healed_at_ms = self.get_time_ms();
        self.wait_for_pending_requests();
        self.wait_until("every member is ready", |world| {
            world.faults.list_serving_nodes().into_iter().all(|host| world.servers[host].is_ready())
        });
        self.wait_until("every standalone gateway is ready", |world| {
            world.get_standalone_gateways().all(|host| world.is_gateway_ready(host))
        });

        // A forced recovery may have lost every deploy.
        if self.checker.is_loss_accepted {
            self.wait_for_outcome(0, self.faults.members[0], Mutation::Deploy { version: 2 });
        }
        let (client, gateway) =
            (self.add_http_client(USER_ROLE), self.random.draw_item(&self.faults.members));
        self.wait_for_outcome(client, gateway, Mutation::Post { zones: vec![0, 1, 2], padding_bytes: 0 });
        let target = self.clients.http[client].floor.0.expect("the mutation was acknowledged");
        self.checker.check_nothing_is_lost(target.epoch);
        self.check_held_records();

        self.wait_until("the deploy in progress has ended", |world| !world.checker.has_staged_deploy());
        self.checker.check_archive_replay(target.epoch);
        self.wait_until("every task that was due has run", |world| {
            world.checker.get_next_task_time_ms(target.epoch).is_none_or(|time_ms| time_ms > healed_at_ms)
        });
        self.wait_until("every listener has every event, or a gap notice", |world| {
            let is_complete = |stream: &StreamCheck| stream.is_complete(&world.checker, target);
            world.clients.sessions.iter().flat_map(|session| session.subscriptions.values()).all(is_complete)
                && world.clients.listeners.iter().enumerate().all(|(index, listener)| {
                    listener.stream.as_ref().is_some_and(is_complete) || world.is_refused_guest(index, target)
                })
        });
        self.wait_until("every watch is current", |world| world.are_watches_current(target));
        self.wait_until("every refused guest is told", |world| world.are_guests_told(target));
        for host in self.faults.list_serving_nodes() {
            self.wait_until("every member has applied the last mutation", |world| {
                let applier =
                    world.servers[host].get_replica().and_then(|replica| replica.applier.machine.as_ref());
                let cursor = applier.map(|applier| applier.get_published().0.cursor());
                cursor
                    .is_some_and(|cursor| cursor.epoch == target.epoch && cursor.position >= target.position)
            });
            self.check_state(host);
            self.check_kept_states(host);
        }
        let peak_sizes = self.checker.measure_peak_sizes();
        self.wait_until("every member's log and checkpoints are within their bounds", |world| {
            world.faults.list_serving_nodes().into_iter().all(|host| world.is_disk_bounded(host, peak_sizes))
        });
    }
}
