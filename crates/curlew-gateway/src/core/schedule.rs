//! The order and pace in which connections are written to.
//!
//! A socket write costs about the same for one event as for fifty. Hot rooms' listeners are therefore
//! written to at once while a budget of writes lasts, and otherwise after a delay that batches events.

use std::collections::VecDeque;
use std::time::Duration;

use super::ConnectionId;

/// How much unused budget of writes accumulates. A large room whose events are too far apart to be batched
/// is thus written to at once, for as long as its average rate is within the budget.
const WRITE_BURST_DURATION: Duration = Duration::from_secs(4);
/// Somewhat more than a write takes. Connections with one deadline start this far apart ahead of it, which
/// also spreads their later sweeps.
const WRITE_DURATION: Duration = Duration::from_micros(20);
/// How early a paced write may be made by a shard that is awake anyway.
const PACING_SLACK: Duration = Duration::from_millis(2);
/// The granularity of waiting for budget, which keeps the caller from waking for each unit.
const REFILL_INTERVAL: Duration = Duration::from_millis(4);

/// Limits a rate, by keeping the time through which the budget is spent.
pub(super) struct RateLimiter {
    units_per_s: u64,
    /// How much unused budget accumulates.
    burst_duration: Duration,
    spent_through: Duration,
}

impl RateLimiter {
    pub fn new(units_per_s: u64, burst_duration: Duration) -> Self {
        Self { units_per_s: units_per_s.max(1), burst_duration, spent_through: Duration::ZERO }
    }

    pub fn has_budget(&self, now: Duration) -> bool {
        self.spent_through <= now
    }

    /// Returns a time at which the limiter has budget.
    pub fn get_refill_time(&self) -> Duration {
        self.spent_through + REFILL_INTERVAL
    }

    /// Forgives the debt that it would take longer than `duration` to repay.
    fn limit_debt(&mut self, now: Duration, duration: Duration) {
        self.spent_through = self.spent_through.min(now + duration);
    }

    pub fn spend(&mut self, now: Duration, units: u64) {
        let cost = Duration::from_nanos(units.saturating_mul(1_000_000_000) / self.units_per_s);
        self.spent_through = self.spent_through.max(now.saturating_sub(self.burst_duration)) + cost;
    }
}

/// Why a connection is to be written to, in increasing order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// It is owed a hot room's events.
    Paced,
    /// It is owed more than one write holds, so a delay would batch nothing.
    Backlog,
    /// It is owed a reply or a quiet room's event.
    Urgent,
}

/// Tells a connection's entries apart. A stale paced entry that passed for a later one would cause a write
/// and thereby its own successor, so each reply to a hot room's listener would add a sweep for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket(u32);

/// A connection's turn in the [`FlushQueue`].
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub id: ConnectionId,
    ticket: Ticket,
}

impl Entry {
    pub fn is_current(self, state: FlushState) -> bool {
        matches!(state, FlushState::Queued(_, ticket) if ticket == self.ticket)
    }
}

/// Where a connection stands in the [`FlushQueue`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FlushState {
    Idle,
    /// It has an entry with this priority and ticket. Its other entries are stale.
    Queued(Priority, Ticket),
    /// Its socket is full.
    Blocked,
}

struct Cohort {
    /// When all of its connections have been written to, regardless of the budget.
    deadline: Duration,
    connection_count: u32,
}

impl Cohort {
    fn get_start_time(&self) -> Duration {
        self.deadline.saturating_sub(WRITE_DURATION * self.connection_count)
    }
}

pub(super) struct FlushQueue {
    urgent: VecDeque<Entry>,
    backlog: VecDeque<Entry>,
    paced: VecDeque<Entry>,
    /// Divides `paced` into the groups that were queued together.
    cohorts: VecDeque<Cohort>,
    paced_writes: RateLimiter,
    max_delay: Duration,
    last_ticket: Ticket,
}

impl FlushQueue {
    pub fn new(paced_writes_per_s: u64, max_delay: Duration) -> Self {
        Self {
            urgent: VecDeque::new(),
            backlog: VecDeque::new(),
            paced: VecDeque::new(),
            cohorts: VecDeque::new(),
            paced_writes: RateLimiter::new(paced_writes_per_s, WRITE_BURST_DURATION),
            max_delay,
            last_ticket: Ticket(0),
        }
    }

    /// Queues connection `id`, unless it is blocked or already queued with at least `priority`.
    pub fn push(&mut self, now: Duration, id: ConnectionId, state: &mut FlushState, priority: Priority) {
        match *state {
            FlushState::Blocked => return,
            FlushState::Queued(queued, _) if queued >= priority => return,
            _ => self.last_ticket.0 = self.last_ticket.0.wrapping_add(1),
        }
        let entry = Entry { id, ticket: self.last_ticket };
        *state = FlushState::Queued(priority, entry.ticket);
        match priority {
            Priority::Urgent => self.urgent.push_back(entry),
            Priority::Backlog => self.backlog.push_back(entry),
            Priority::Paced => {
                self.paced.push_back(entry);
                let deadline = now + self.max_delay;
                match self.cohorts.back_mut().filter(|cohort| cohort.deadline == deadline) {
                    Some(cohort) => cohort.connection_count += 1,
                    None => self.cohorts.push_back(Cohort { deadline, connection_count: 1 }),
                }
            }
        }
    }

    pub fn pop_urgent(&mut self) -> Option<Entry> {
        self.urgent.pop_front()
    }

    pub fn pop_backlog(&mut self) -> Option<Entry> {
        self.backlog.pop_front()
    }

    /// Returns the next paced connection if the budget or its deadline allows.
    pub fn pop_paced(&mut self, now: Duration) -> Option<Entry> {
        let cohort = self.cohorts.front_mut()?;
        if !self.paced_writes.has_budget(now) && now + PACING_SLACK < cohort.get_start_time() {
            return None;
        }
        // Writes that a deadline forces count too, or the budget would come on top of them.
        self.paced_writes.spend(now, 1);
        self.paced_writes.limit_debt(now, self.max_delay);
        cohort.connection_count -= 1;
        self.cohorts.pop_front_if(|cohort| cohort.connection_count == 0);
        self.paced.pop_front()
    }

    /// Returns when a connection can next be popped.
    pub fn get_next_time(&self, now: Duration) -> Option<Duration> {
        if !self.urgent.is_empty() || !self.backlog.is_empty() {
            return Some(now);
        }
        let start_time = self.cohorts.front()?.get_start_time();
        Some(if self.paced_writes.has_budget(now) || start_time <= now + PACING_SLACK {
            now
        } else {
            start_time.min(self.paced_writes.get_refill_time())
        })
    }
}
