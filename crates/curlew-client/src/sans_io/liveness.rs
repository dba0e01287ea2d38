//! Decides when an open connection needs a ping, and when it counts as dead.

use std::time::Duration;

/// How long a node may send nothing while it owes an answer, before it is pinged.
const PROBE_DELAY: Duration = Duration::from_secs(2);
/// How long that ping may stay unanswered, unless earlier ones timed out too.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// On a fast link the two shrink as far as this, so that a client leaves a frozen node within 500 ms.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(150);
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// A longer pause in a large message counts towards the timeouts of requests.
const MAX_TRANSFER_PAUSE: Duration = Duration::from_secs(2);
/// The shortest heartbeat interval that is honoured, so that a node cannot cause a busy loop.
const MIN_HEARTBEAT_MS: u64 = 10;
/// The longest one, so that deadlines cannot overflow.
const MAX_HEARTBEAT_MS: u64 = 3_600_000;

/// What a connection needs at a timeout.
pub(super) enum Verdict {
    Healthy,
    SendPing,
    /// Nothing has arrived for two heartbeat intervals.
    Silent,
    /// Neither a request nor the ping after it was answered.
    Unresponsive,
}

enum Probe {
    /// The node owes no answer.
    Idle,
    DueAt(Duration),
    ExpiresAt(Duration),
}

/// The timers of one open connection.
pub(super) struct Liveness {
    heartbeat_interval: Duration,
    probe_delay: Duration,
    probe_timeout: Duration,
    last_sent: Duration,
    last_received: Duration,
    probe: Probe,
    /// Whether the last message showed that a large one is in transit.
    is_transferring: bool,
}

impl Liveness {
    /// Each of `failed_probe_count` doubles the ping's timeout: on a slow link the ping queues
    /// behind a large request, which a fixed timeout would never let through.
    ///
    /// `handshake_time` measures both the link and the node's load, and scales the probe. It is `None` if
    /// there is no other endpoint to leave for.
    pub(super) fn new(
        now: Duration,
        heartbeat_ms: u64,
        failed_probe_count: u32,
        handshake_time: Option<Duration>,
    ) -> Self {
        let (probe_delay, probe_timeout) = match handshake_time.filter(|_| failed_probe_count == 0) {
            Some(time) => (
                (time * 2).clamp(MIN_PROBE_DELAY, PROBE_DELAY),
                (time * 4).clamp(MIN_PROBE_TIMEOUT, PROBE_TIMEOUT),
            ),
            None => (PROBE_DELAY, PROBE_TIMEOUT * (1 << failed_probe_count.min(5))),
        };
        Self {
            heartbeat_interval: Duration::from_millis(heartbeat_ms.clamp(MIN_HEARTBEAT_MS, MAX_HEARTBEAT_MS)),
            probe_delay,
            probe_timeout,
            last_sent: now,
            last_received: now,
            probe: Probe::Idle,
            is_transferring: false,
        }
    }

    pub(super) fn record_request(&mut self, now: Duration) {
        self.last_sent = now;
        if let Probe::Idle = self.probe {
            self.probe = Probe::DueAt(now + self.probe_delay);
        }
    }

    /// Records a `parts` or `progress` frame, and returns the time that the large message took since the last.
    pub(super) fn record_transfer(&mut self, now: Duration) -> Duration {
        let elapsed =
            if self.is_transferring { now.saturating_sub(self.last_received) } else { Duration::ZERO };
        (self.last_received, self.is_transferring) = (now, true);
        if !matches!(self.probe, Probe::Idle) {
            // A ping would only queue behind the large message, so the short delay of a fast link does not apply.
            self.probe = Probe::DueAt(now + self.probe_delay + PROBE_DELAY);
        }
        elapsed.min(MAX_TRANSFER_PAUSE)
    }

    pub(super) fn record_received(&mut self, now: Duration, is_answer_owed: bool) {
        self.is_transferring = false;
        self.last_received = now;
        self.probe = if is_answer_owed { Probe::DueAt(now + self.probe_delay) } else { Probe::Idle };
    }

    pub(super) fn next_timeout(&self) -> Duration {
        let heartbeat_timeout = self.ping_at().min(self.silent_at());
        match self.probe {
            Probe::Idle => heartbeat_timeout,
            Probe::DueAt(time) | Probe::ExpiresAt(time) => heartbeat_timeout.min(time),
        }
    }

    pub(super) fn check_timers(&mut self, now: Duration) -> Verdict {
        match self.probe {
            _ if now >= self.silent_at() => return Verdict::Silent,
            Probe::ExpiresAt(time) if now >= time => return Verdict::Unresponsive,
            Probe::DueAt(time) if now >= time => self.probe = Probe::ExpiresAt(now + self.probe_timeout),
            _ if now >= self.ping_at() => {}
            _ => return Verdict::Healthy,
        }
        self.last_sent = now;
        Verdict::SendPing
    }

    fn ping_at(&self) -> Duration {
        self.last_sent + self.heartbeat_interval
    }

    fn silent_at(&self) -> Duration {
        self.last_received + self.heartbeat_interval * 2
    }
}
