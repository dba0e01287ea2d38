//! Schedules each thread of a process separately, with random delays.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_replica::Delivery;
use rand::Rng;

use super::Process;
use crate::random::Draw;
use crate::world::{HostId, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ThreadKind {
    Gateway,
    LinkReader,
    Router,
    Executor,
    SpeculationWorker,
    Driver,
    LogWriter,
    LogMaintainer,
    Applier,
    FirstQueryWorker,
    SecondQueryWorker,
    Checkpointer,
    Inspector,
    Subscriptions,
    FirstWatchWorker,
    SecondWatchWorker,
    Integrations,
    CommittedLog,
}

impl ThreadKind {
    pub const ALL: [Self; 18] = [
        Self::Gateway,
        Self::LinkReader,
        Self::Router,
        Self::Executor,
        Self::SpeculationWorker,
        Self::Driver,
        Self::LogWriter,
        Self::LogMaintainer,
        Self::Applier,
        Self::FirstQueryWorker,
        Self::SecondQueryWorker,
        Self::Checkpointer,
        Self::Inspector,
        Self::Subscriptions,
        Self::FirstWatchWorker,
        Self::SecondWatchWorker,
        Self::Integrations,
        Self::CommittedLog,
    ];
    /// The threads that wait for the disk.
    pub const DISK: [Self; 3] = [Self::LogWriter, Self::LogMaintainer, Self::Checkpointer];
}

#[derive(Default)]
pub(super) struct Thread {
    /// Whether a step is scheduled because of an input.
    is_runnable: bool,
    timer_at: Option<Duration>,
    stalled_until: Duration,
    slow_until: Duration,
    /// What it has yet to deliver. It takes no input before it has.
    pub deliveries: VecDeque<Delivery>,
}

impl Process {
    /// Returns when, by its monotonic clock, the last stall or slowdown of the threads ends.
    pub fn get_fault_end(&self, kinds: &[ThreadKind]) -> Duration {
        let threads = kinds.iter().map(|&kind| &self.threads[kind as usize]);
        let end = threads.map(|thread| thread.stalled_until.max(thread.slow_until)).max();
        end.unwrap_or_default().saturating_sub(self.started_at)
    }
}

impl World {
    pub(super) fn get_thread(&mut self, host: HostId, kind: ThreadKind) -> Option<&mut Thread> {
        Some(&mut self.servers[host].process.as_mut()?.threads[kind as usize])
    }

    /// Lets the threads take no step for `duration`.
    pub fn stall_threads(&mut self, host: HostId, kinds: &[ThreadKind], duration: Duration) {
        self.disturb_threads(host, kinds, duration, |thread| &mut thread.stalled_until);
    }

    /// Makes each step of the threads take tens of milliseconds, for `duration`.
    pub fn slow_threads(&mut self, host: HostId, kinds: &[ThreadKind], duration: Duration) {
        self.disturb_threads(host, kinds, duration, |thread| &mut thread.slow_until);
    }

    fn disturb_threads(
        &mut self,
        host: HostId,
        kinds: &[ThreadKind],
        duration: Duration,
        select_deadline: fn(&mut Thread) -> &mut Duration,
    ) {
        let until = self.now + duration;
        let Some(process) = &mut self.servers[host].process else { return };
        if process.disturbed_until < self.now {
            process.disturbed_since = self.now;
        }
        process.disturbed_until = process.disturbed_until.max(until);
        for &kind in kinds {
            let deadline = select_deadline(&mut process.threads[kind as usize]);
            *deadline = until.max(*deadline);
        }
        self.undo_after(duration, |_| {});
    }

    /// Returns whether the log writer of `host` is stalled.
    pub(super) fn is_disk_stalled(&mut self, host: HostId) -> bool {
        let now = self.now;
        self.get_thread(host, ThreadKind::LogWriter).is_some_and(|thread| now < thread.stalled_until)
    }

    /// Schedules a step of the thread, because it has work.
    pub(super) fn wake_thread(&mut self, host: HostId, kind: ThreadKind) {
        // A disk thread's delay precedes its step, so that a crash finds its writes not yet made.
        let max_delay_us = match kind {
            _ if self.random.random_bool(self.config.preemption_probability) => 10_000,
            ThreadKind::LogWriter | ThreadKind::LogMaintainer => self.config.max_sync_delay_us,
            _ => 100,
        };
        let delay = self.random.draw_micros(5, max_delay_us);
        self.wake_thread_after(host, kind, delay);
    }

    pub(super) fn wake_thread_after(&mut self, host: HostId, kind: ThreadKind, mut delay: Duration) {
        let Some(process) = &mut self.servers[host].process else { return };
        let (process_id, thread) = (process.id, &mut process.threads[kind as usize]);
        if std::mem::replace(&mut thread.is_runnable, true) {
            return;
        }
        if self.now < thread.slow_until {
            delay += self.random.draw_millis(10, 120);
        }
        self.schedule_after(delay, move |world| {
            if let Some(process) = world.find_process(host, process_id) {
                process.threads[kind as usize].is_runnable = false;
                world.run_thread(host, kind);
            }
        });
    }

    /// Schedules a step for the monotonic time `wake_at`, unless one is scheduled no later.
    pub(super) fn set_timer(&mut self, host: HostId, kind: ThreadKind, wake_at: Duration) {
        let Some(process) = &mut self.servers[host].process else { return };
        let (process_id, time) = (process.id, process.started_at.saturating_add(wake_at));
        let thread = &mut process.threads[kind as usize];
        if time <= self.now {
            return self.wake_thread(host, kind);
        }
        if thread.timer_at.is_some_and(|timer_at| timer_at <= time) {
            return;
        }
        thread.timer_at = Some(time);
        self.schedule_after(time - self.now, move |world| {
            let Some(process) = world.find_process(host, process_id) else { return };
            let thread = &mut process.threads[kind as usize];
            if thread.timer_at.take_if(|timer_at| *timer_at == time).is_some() && !thread.is_runnable {
                world.run_thread(host, kind);
            }
        });
    }

    fn run_thread(&mut self, host: HostId, kind: ThreadKind) {
        let now = self.now;
        let thread = self.get_thread(host, kind).expect("the process is running");
        if now < thread.stalled_until {
            let delay = thread.stalled_until - now + self.random.draw_micros(5, 2000);
            self.wake_thread_after(host, kind, delay);
        } else if kind == ThreadKind::Gateway {
            self.step_gateway(host);
        } else if !thread.deliveries.is_empty() {
            self.run_deliveries(host, kind);
            self.wake_thread(host, kind);
        } else {
            self.step_machine(host, kind);
        }
    }

    /// Runs the thread's deliveries in their order. It may be preempted before any of them.
    pub(super) fn run_deliveries(&mut self, host: HostId, kind: ThreadKind) {
        while let Some(delivery) =
            self.get_thread(host, kind).and_then(|thread| thread.deliveries.pop_front())
        {
            if self.random.random_bool(self.config.preemption_probability / 4.0) {
                self.get_thread(host, kind).expect("the process is running").deliveries.push_front(delivery);
                let delay = self.random.draw_micros(5, 5000);
                return self.wake_thread_after(host, kind, delay);
            }
            self.run_delivery(host, delivery);
        }
    }
}
