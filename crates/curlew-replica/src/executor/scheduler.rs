//! Chooses the next call or task for the window, gives the entries their turns, and charges their time.
//!
//! Calls and tasks get equal time while both are ready. Taking turns one by one would let a slow recurring task limit
//! calls to its own rate.

use std::time::Duration;

use curlew_queue::FlowIds;
use curlew_state::Overlay;
use curlew_types::limits::MAX_CALL_DURATION_MS;
use curlew_types::{Branch, Seq, TaskId};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::deploy::is_new_deploy;
use super::pipeline::{Pipeline, Step};
use super::profiles::{ProfileId, Profiles};
use super::runner::{Inputs, Runner};
use super::sequencer::{Sequencer, Turn};
use super::slow_runs::{MAX_RUN_TIME, SlowRuns, Start};
use super::table::{CallTable, EntryId, Resource, Work};
use super::task_selector::{SelectedTask, TaskSelector};
use super::window::{Item, SpeculationConfig, Window};
use crate::{Measurement, Outbox};

/// The thread counts as shared for this long after it has changed between procedures.
const SHARING_PERIOD: Duration = Duration::from_secs(1);
/// With this many tasks of one declaration deferred, the others stay in the state.
const MAX_DEFERRED_TASK_COUNT: usize = 32;
/// The most time that calls can be owed: one task's run.
const MAX_TASK_LEAD_NS: i64 = MAX_CALL_DURATION_MS as i64 * 1_000_000;
/// The most time that tasks can be owed. It is short, because callers wait while it is repaid.
const MAX_CALL_LEAD_NS: i64 = 10_000_000;
/// How long calls run after a turn of tasks in which none was due.
const TASK_POLL_INTERVAL_NS: i64 = 20_000;

/// A run on this thread that is yet to be charged.
struct Run {
    profile: Option<ProfileId>,
    /// `None` for a task.
    flow_ids: Option<FlowIds>,
    /// What it was charged in advance.
    charged_time: Duration,
    is_serial: bool,
    started_at: Duration,
}

pub(super) struct Scheduler {
    pub sequencer: Sequencer,
    pub clock_lag_ms: u64,
    window: Window,
    random: ChaCha8Rng,
    last_run: Option<Run>,
    /// That of the window's last item.
    last_profile: Option<ProfileId>,
    /// How much longer tasks have run than calls.
    task_lead_ns: i64,
}

impl Scheduler {
    pub fn new(runner: Runner, seed: [u8; 32]) -> Self {
        Self {
            sequencer: Sequencer::new(runner),
            clock_lag_ms: 0,
            window: Window::default(),
            random: ChaCha8Rng::from_seed(seed),
            last_run: None,
            last_profile: None,
            task_lead_ns: 0,
        }
    }

    pub fn enable_speculation(&mut self, config: SpeculationConfig) {
        self.window = Window::new(config);
        self.sequencer.slow_runs = SlowRuns::new(config.slow_worker_count);
        self.sequencer.profiles = Profiles::new(config.max_slow_trial_count);
    }

    /// Returns whether no entry waits for its first turn.
    pub fn is_idle(&self) -> bool {
        self.window.len() + self.sequencer.table.count_queued(Resource::Executor) == 0
    }

    pub fn has_scheduled_entry(&self) -> bool {
        self.window.len() > 0
    }

    pub fn draw_branch(&mut self) -> Branch {
        Branch::from_random(self.random.next_u64())
    }

    /// Returns the oldest version whose workers' results are to be validated once `applied_seq` is applied.
    pub fn get_oldest_base_seq(&self, applied_seq: Seq) -> Option<Seq> {
        self.window
            .get_oldest_base_seq()
            .into_iter()
            .chain(self.sequencer.slow_runs.get_oldest_base_seq(applied_seq))
            .min()
    }

    /// Forgets all work, because the overlay is dropped, and returns every call to its gateway.
    pub fn redirect_all(&mut self, outbox: &mut Outbox) {
        // A speculation is valid only on the overlay that it was offered from, and so is a refusal.
        drop(self.window.take_entries());
        self.sequencer.slow_runs.cancel_all();
        self.sequencer.tasks = TaskSelector::default();
        self.sequencer.table.redirect_all(outbox);
    }

    /// Charges the last run on this thread, which has ended by `now`.
    pub fn charge_last_run(&mut self, now: Duration, outbox: &mut Outbox) {
        let Some(Run { profile, flow_ids, charged_time, is_serial, started_at }) = self.last_run.take()
        else {
            return;
        };
        // Time must pass even on a simulated clock.
        let run_time = if now > started_at { now - started_at } else { Duration::from_micros(1) };
        let capped_time = run_time.min(MAX_RUN_TIME);
        if is_serial && started_at < self.sequencer.shared_until {
            self.sequencer.slow_runs.record_serial_run(now, capped_time);
        }
        let name = profile.map(|profile| self.sequencer.profiles.get_mut(profile)).map(|profile| {
            profile.record_run(capped_time);
            &profile.name
        });
        outbox.record(Measurement::Executed { procedure: flow_ids.and(name), run_time });
        self.charge_time(flow_ids, capped_time.saturating_sub(charged_time));
    }

    /// Charges a call's procedure and caller, or without `flow_ids` the tasks.
    fn charge_time(&mut self, flow_ids: Option<FlowIds>, run_time: Duration) {
        let run_time_ns = run_time.as_nanos() as i64;
        let lead_ns = self.task_lead_ns + if flow_ids.is_some() { -run_time_ns } else { run_time_ns };
        self.task_lead_ns = lead_ns.clamp(-MAX_CALL_LEAD_NS, MAX_TASK_LEAD_NS);
        if let Some(flow_ids) = flow_ids {
            self.sequencer.table.charge_flows(Resource::Executor, flow_ids, run_time);
        }
    }

    /// Sends a job to the workers or moves work into the window. Returns whether it has ended with a job or a turn.
    pub fn prepare_work(&mut self, step: &mut Step<'_>) -> bool {
        // The queue shares time fairly, which the window does only while its predictions hold.
        if self.window.is_stale(step.now) {
            self.window
                .take_entries()
                .rev()
                .for_each(|id| self.sequencer.return_entry(&step.pipeline.overlay, id));
        }
        let Sequencer { slow_runs, table, profiles, .. } = &mut self.sequencer;
        match slow_runs.start_run(step, table, profiles) {
            Some(Start::Sent) => true,
            Some(Start::Obsolete(id)) => {
                self.take_deferred_turn(step, id, Turn::First(None), step.time_ms);
                true
            }
            None => self.fill_window(step),
        }
    }

    fn fill_window(&mut self, step: &mut Step<'_>) -> bool {
        self.sequencer.tasks.read_task_writes(&mut step.pipeline.overlay);
        let may_scan = !self.window.is_full() && self.may_add_task(step.pipeline);
        let scan_time =
            may_scan.then(|| self.sequencer.tasks.scan_tasks(&step.pipeline.overlay, step.now, step.time_ms));
        let mut has_job = false;
        while !has_job
            && !self.window.is_full()
            && let Some(id) = self.select_task(step).or_else(|| self.select_call(step))
        {
            has_job = self.add_item(step, id);
        }
        self.charge_time(None, scan_time.unwrap_or_default());
        has_job
    }

    fn may_add_task(&self, pipeline: &Pipeline) -> bool {
        match self.sequencer.table.count_queued(Resource::Executor) {
            _ if self.sequencer.slow_runs.are_tasks_suspended() => false,
            0 => pipeline.has_capacity_for_task(self.window.len()),
            _ => self.task_lead_ns <= 0,
        }
    }

    fn select_task(&mut self, step: &Step<'_>) -> Option<EntryId> {
        if !self.may_add_task(step.pipeline) {
            return None;
        }
        let (Sequencer { tasks, table, profiles, .. }, overlay) =
            (&mut self.sequencer, &step.pipeline.overlay);
        let task = tasks.select_task(overlay, step.time_ms, create_task_filter(overlay, profiles, table))?;
        // No call is ready if it is not the tasks' turn, so the calls forfeit what they are owed.
        self.task_lead_ns = self.task_lead_ns.min(0);
        Some(self.insert_task(overlay, task))
    }

    fn insert_task(&mut self, overlay: &Overlay, task: SelectedTask) -> EntryId {
        let Sequencer { table, profiles, .. } = &mut self.sequencer;
        let profile = profiles.find_task_id(overlay.base().catalog(), task.handler);
        let id = table.insert_task(task, profiles.get_profile(profile).flow_ids);
        table[id].profile = Some(profile);
        id
    }

    fn select_call(&mut self, step: &mut Step<'_>) -> Option<EntryId> {
        let overlay = &mut step.pipeline.overlay;
        let id = loop {
            let id = self.sequencer.table.pop_entry(step.now, Resource::Executor)?;
            // Fair order mixes up a session's calls. They must enter in order, or none could use its speculation.
            if !self.sequencer.table.may_precede_previous(id)
                || !self.sequencer.must_wait_for_previous(overlay, id, step.time_ms)
            {
                break id;
            }
            self.sequencer.table.park_call(step.now, id, step.outbox);
        };
        if self.task_lead_ns <= 0 {
            self.task_lead_ns = TASK_POLL_INTERVAL_NS;
        }
        let Sequencer { table, profiles, .. } = &mut self.sequencer;
        table.release_successors(id, false);
        let received = table[id].get_call().expect("only calls are queued for the executor");
        let profile = profiles.find_id(overlay.base().catalog(), received);
        step.pipeline
            .backlog_pace
            .record_queue_delay(step.now, step.now.saturating_sub(received.received_at));
        table[id].profile = profile;
        Some(id)
    }

    /// Sets the inputs of the entry's first turn, which is at `time_ms`.
    fn draw_inputs(&mut self, id: EntryId, time_ms: u64) {
        let Sequencer { table, profiles, .. } = &mut self.sequencer;
        let entry = &mut table[id];
        let may_catch_up = entry
            .profile
            .is_some_and(|profile| profiles.get_profile(profile).may_catch_up(&entry.work, time_ms));
        entry.inputs =
            Inputs { time_ms, clock_lag_ms: self.clock_lag_ms, random_seed: [0; 32], may_catch_up };
        self.random.fill(&mut entry.inputs.random_seed);
    }

    /// Adds a scheduled entry to the window, and returns whether that has sent a job to the workers.
    fn add_item(&mut self, step: &mut Step<'_>, id: EntryId) -> bool {
        // A record's time is never before its predecessor's, and a speculation must know its record's time.
        let last_time_ms =
            self.window.get_last_id().map_or(0, |last| self.sequencer.table[last].inputs.time_ms);
        self.draw_inputs(id, step.time_ms.max(last_time_ms).max(step.pipeline.overlay.time_ms()));
        let Sequencer { table, profiles, blamed_work, .. } = &mut self.sequencer;
        let entry = &mut table[id];
        entry.profile = entry.profile.filter(|_| !blamed_work.contains(|| entry.work_id));
        let (profile, flow_ids) = (
            entry.profile.map(|profile| profiles.get_mut(profile)),
            entry.get_call().map(|_| entry.flow_ids),
        );
        // An item that runs at once is charged afterwards. Any other is chosen before those ahead of it
        // have run, so each is charged in advance.
        let charged_time = profile
            .as_ref()
            .and_then(|profile| profile.run_time)
            .filter(|_| self.window.len() > 0)
            .unwrap_or_default();
        let has_job = self.window.push_back(step, Item::new(id, charged_time, step.now), entry, profile);
        self.charge_time(flow_ids, charged_time);
        has_job
    }

    /// Returns whether the window's next item may start a deploy. It needs a drained overlay, so no record may precede it.
    pub fn is_deploy_next(&self, overlay: &Overlay) -> bool {
        let entry = self.window.get_first_id().map(|id| &self.sequencer.table[id]);
        let call_without_profile =
            entry.filter(|entry| entry.profile.is_none()).and_then(|entry| entry.get_call());
        call_without_profile.is_some_and(|received| is_new_deploy(overlay, &received.mutation))
    }

    /// Returns the time of the next record.
    pub fn get_next_record_time_ms(&self, step: &Step<'_>) -> u64 {
        let entry = self.window.get_first_id().map(|id| &self.sequencer.table[id]);
        self.sequencer.slow_runs.limit_time_ms(entry.map_or(step.time_ms, |entry| entry.inputs.time_ms))
    }

    /// Gives the next entry its turn, and returns whether there was one. `time_ms` is that of the next record.
    pub fn take_next_turn(&mut self, step: &mut Step<'_>, time_ms: u64) -> bool {
        let (Sequencer { slow_runs, table, .. }, now) = (&mut self.sequencer, step.now);
        if let Some(run) = slow_runs.pop_finished(step, time_ms.max(step.pipeline.overlay.time_ms()), table) {
            self.take_deferred_turn(step, run.entry, Turn::Finished(&run), time_ms.max(run.min_time_ms));
        } else if slow_runs.get_reservation().is_none()
            && let Some(id) = table.pop_entry(now, Resource::ReservedKeys)
        {
            self.take_deferred_turn(step, id, Turn::First(None), time_ms);
        } else if let Some(id) = slow_runs.pop_exclusive(now, table, true) {
            self.take_deferred_turn(step, id, Turn::Serial, time_ms);
        } else if step.pipeline.large_records.has_capacity(now)
            && let Some(id) = table.pop_entry(now, Resource::Bandwidth)
        {
            self.take_deferred_turn(step, id, Turn::Large, time_ms);
        } else {
            return self.take_first_turn(step);
        }
        true
    }

    /// Gives an entry that has left the window another turn, ahead of the window.
    fn take_deferred_turn(&mut self, step: &mut Step<'_>, id: EntryId, turn: Turn<'_>, mut time_ms: u64) {
        let entry = &mut self.sequencer.table[id];
        // The estimate of cluster time may have moved back since the task was due.
        if let Work::Task(task) = &entry.work {
            time_ms = time_ms.max(task.position.get_run_at_ms());
        }
        let profile =
            self.sequencer.profiles.get_profile(entry.profile.expect("only work with a profile is deferred"));
        entry.inputs =
            Inputs { time_ms, may_catch_up: profile.may_catch_up(&entry.work, time_ms), ..entry.inputs };
        self.last_run = take_turn(&mut self.sequencer, step, id, turn, Duration::ZERO);
    }

    /// Gives the window's next item its turn, or first marks a stalled time. Returns whether there was an item.
    pub fn take_first_turn(&mut self, step: &mut Step<'_>) -> bool {
        if self.has_scheduled_entry() && step.pipeline.overlay.commit_stall_mark(step.time_ms) {
            return true;
        }
        if self.window.get_first_id().is_some_and(|id| self.sequencer.table[id].get_call().is_none()) {
            self.sequencer.tasks.read_task_writes(&mut step.pipeline.overlay);
            // The earliest task of the index may itself follow one that has an earlier given time.
            while self.put_earliest_task_first(&step.pipeline.overlay) {}
        }
        let Some((item, result)) = self.window.pop_item(&self.sequencer.table) else { return false };
        let entry = &self.sequencer.table[item.id];
        if let Some(received) = entry.get_call() {
            step.outbox.record(Measurement::MutationDequeued(step.now.saturating_sub(received.received_at)));
        }
        if std::mem::replace(&mut self.last_profile, entry.profile) != entry.profile {
            self.sequencer.shared_until = step.now + SHARING_PERIOD;
        }
        self.last_run = take_turn(&mut self.sequencer, step, item.id, Turn::First(result), item.charged_time);
        self.window.finish_item();
        true
    }

    /// If the window's next item is a task, puts ahead of it one that must precede it. Returns whether it did.
    fn put_earliest_task_first(&mut self, overlay: &Overlay) -> bool {
        let Sequencer { tasks, table, profiles, slow_runs, .. } = &mut self.sequencer;
        if let Some(entry) = self.window.get_first_id().map(|id| &table[id])
            && let Work::Task(next) = &entry.work
            && !slow_runs.are_tasks_suspended()
            && let Some(task) =
                tasks.select_earlier_task(overlay, next, create_task_filter(overlay, profiles, table))
        {
            let (time_ms, id) = (entry.inputs.time_ms, self.insert_task(overlay, task));
            self.draw_inputs(id, time_ms);
            self.window.push_front(id);
            return true;
        }
        false
    }

    /// Returns the cluster time from which the tasks have work for this thread.
    pub fn get_next_task_time_ms(&self, overlay: &Overlay) -> Option<u64> {
        let Sequencer { tasks, table, profiles, slow_runs, .. } = &self.sequencer;
        tasks
            .get_next_time_ms(create_task_filter(overlay, profiles, table))
            .filter(|_| !slow_runs.are_tasks_suspended())
    }
}

/// Takes the turn of `id`, and returns its run on this thread if it had one.
fn take_turn(
    sequencer: &mut Sequencer,
    step: &mut Step<'_>,
    id: EntryId,
    turn: Turn<'_>,
    charged_time: Duration,
) -> Option<Run> {
    let entry = &sequencer.table[id];
    let run = Run {
        profile: entry.profile,
        flow_ids: entry.get_call().map(|_| entry.flow_ids),
        charged_time,
        is_serial: matches!(turn, Turn::Serial),
        started_at: step.now,
    };
    sequencer.take_turn(step, id, turn).then_some(run)
}

/// Returns whether tasks of a declaration may be selected: it is not paused, and few of them are deferred.
fn create_task_filter(
    overlay: &Overlay,
    profiles: &Profiles,
    table: &CallTable,
) -> impl Fn(TaskId) -> bool + Copy {
    move |handler| {
        let profile = profiles.get_task_profile(handler);
        !overlay.is_task_paused(handler)
            && profile.is_none_or(|profile| table.count_deferred(profile.flow_ids) < MAX_DEFERRED_TASK_COUNT)
    }
}
