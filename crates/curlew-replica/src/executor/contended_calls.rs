//! The slow calls that commit only if other work waits. They take their turns in one order, within a share of the time.
//!
//! Such a call *reserves* what it has read, and runs on a worker once more. Calls that write to the reservation wait for
//! its result. So does a task that writes to it, and with it every later task, which keeps their order. A call without a
//! reservation runs on the executor's thread.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use curlew_state::{Overlay, ReadSet};

use super::slow_calls::SlowCall;

/// After a serial run, which delays all other work, that work has this many times as long.
const SERIAL_PAUSE_FACTOR: u32 = 3;

struct ActiveReservation {
    reads: Rc<ReadSet>,
    started_at: Duration,
    /// Its call, until the base has every record before the reservation.
    call: Option<SlowCall>,
    has_delayed_call: bool,
    has_delayed_task: bool,
}

#[derive(Default)]
pub(super) struct ContendedCalls {
    queue: VecDeque<SlowCall>,
    active: Option<ActiveReservation>,
    next_turn_at: Duration,
}

impl ContendedCalls {
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn push_call(&mut self, call: SlowCall) {
        self.queue.push_back(call);
    }

    /// Returns what no other work may write to now.
    pub fn get_reservation(&self) -> Option<&Rc<ReadSet>> {
        self.active.as_ref().map(|active| &active.reads)
    }

    /// Notes that a call, or with `is_task` a task, waits for the end of the reservation.
    pub fn record_delay(&mut self, is_task: bool) {
        let active = self.active.as_mut().expect("only a reservation delays work");
        *if is_task { &mut active.has_delayed_task } else { &mut active.has_delayed_call } = true;
    }

    /// Returns whether no task may take its first turn.
    pub fn are_tasks_suspended(&self) -> bool {
        self.active.as_ref().is_some_and(|active| active.has_delayed_task)
    }

    /// Removes the first call if its turn has come, and it has a reservation exactly if `has_reservation`.
    pub fn pop_call(&mut self, now: Duration, has_reservation: bool) -> Option<SlowCall> {
        let is_due = self.active.is_none() && now >= self.next_turn_at;
        self.queue.pop_front_if(|call| is_due && call.reruns.reservation.is_some() == has_reservation)
    }

    /// Starts the reservation of the first call, if its turn has come.
    pub fn start_reservation(&mut self, now: Duration, overlay: &Overlay) {
        if let Some(call) = self.pop_call(now, true) {
            self.active = Some(ActiveReservation {
                reads: call.reruns.reservation.clone().expect("the call has a reservation"),
                started_at: now,
                call: Some(SlowCall { min_base_seq: overlay.last_seq(), ..call }),
                has_delayed_call: false,
                has_delayed_task: false,
            });
        }
    }

    /// Returns the slot of the call that has the reservation, until it goes to a worker.
    pub fn get_reserving_call(&mut self) -> Option<&mut Option<SlowCall>> {
        self.active.as_mut().map(|active| &mut active.call).filter(|call| call.is_some())
    }

    /// Ends the reservation if it is that of `call`. Any work that it has delayed then has as long.
    pub fn end_reservation(&mut self, now: Duration, call: &SlowCall) {
        if let Some(active) = self.active.take_if(|_| call.reruns.reservation.is_some())
            && (active.has_delayed_call || active.has_delayed_task)
        {
            self.next_turn_at = now + now.saturating_sub(active.started_at);
        }
    }

    /// Notes that a serial run has just delayed other work by `delay`.
    pub fn pause_turns(&mut self, now: Duration, delay: Duration) {
        self.next_turn_at = now + delay * SERIAL_PAUSE_FACTOR;
    }

    pub fn get_next_turn_time(&self) -> Option<Duration> {
        (!self.queue.is_empty()).then_some(self.next_turn_at)
    }

    /// Removes the waiting calls that match `predicate`.
    pub fn take_calls(&mut self, predicate: impl Fn(&SlowCall) -> bool) -> Vec<SlowCall> {
        let (mut removed, kept): (Vec<_>, Vec<_>) = self.queue.drain(..).partition(&predicate);
        self.queue.extend(kept);
        let active = self.active.take_if(|active| active.call.as_ref().is_some_and(&predicate));
        removed.extend(active.and_then(|active| active.call));
        removed
    }

    /// Removes all calls, and ends any reservation.
    pub fn take_all(&mut self) -> Vec<SlowCall> {
        let calls = self.take_calls(|_| true);
        self.active = None;
        calls
    }
}
