//! Decides when an open connection needs a ping, and when it counts as dead.

use std::time::Duration;

use super::CoreConfig;

/// How long a node may send nothing while it owes an answer or has a watch, before it is pinged.
const PROBE_DELAY: Duration = Duration::from_secs(2);
/// How long that ping may stay unanswered, unless earlier ones timed out too.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// On a fast link the two shrink as far as this, so that a client leaves a frozen node within 500 ms.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(150);
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// A ping may take this many times the longest recent round trip.
const ROUND_TRIP_FACTOR: u32 = 4;
/// A timer that is less late than this shows no stall of the client.
const MIN_OWN_DELAY: Duration = Duration::from_millis(50);
/// A longer round trip counts as this long.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);
/// How long a round trip lengthens the probe's delay. The pings that then resume measure it again.
const DELAY_RETENTION: Duration = Duration::from_secs(5);
/// How long it lengthens the probe's timeout. An idle client's next ping comes within that time.
const TIMEOUT_RETENTION: Duration = Duration::from_secs(15);
/// A longer pause in a large message counts towards the timeouts of requests.
const MAX_TRANSFER_PAUSE: Duration = Duration::from_secs(2);
/// A node sends no `progress` for a smaller request.
const MIN_UPLOAD_BYTES: usize = 4 << 10;
/// The shortest heartbeat interval that is honoured, so that a node cannot cause a busy loop.
const MIN_HEARTBEAT_MS: u64 = 10;
/// The longest one, so that deadlines cannot overflow.
const MAX_HEARTBEAT_MS: u64 = 3_600_000;

/// What a connection needs at a timeout.
pub(crate) enum Verdict {
    Healthy,
    SendPing,
    /// Nothing has arrived for two heartbeat intervals.
    Silent,
    /// A ping is overdue, so the client should try to move.
    Suspect,
    /// That ping is still unanswered, after the time that a move takes.
    Unresponsive,
}

enum Probe {
    /// The node owes no answer.
    Idle,
    DueAt(Duration),
    OverdueAt(Duration),
    ExpiresAt(Duration),
}

/// The longest recent round trip of a ping. The probe follows it, because a saturated node or client delays every
/// answer, and a new connection would add to that load. See `journal/reconnect-collapse.md`.
#[derive(Default)]
struct PeakRoundTrip {
    duration: Duration,
    measured_at: Duration,
}

impl PeakRoundTrip {
    /// Returns the peak, or zero if it is older than `retention`.
    fn get_duration(&self, now: Duration, retention: Duration) -> Duration {
        if now < self.measured_at + retention { self.duration } else { Duration::ZERO }
    }

    /// Returns whether `sample` exceeds the peak. An older peak is halved first, so that it outlasts one fast answer.
    fn record_sample(&mut self, now: Duration, sample: Duration) -> bool {
        let (sample, peak) = (sample.min(MAX_ROUND_TRIP), self.get_duration(now, TIMEOUT_RETENTION));
        if sample >= peak || now >= self.measured_at + DELAY_RETENTION {
            *self = Self { duration: sample.max(peak / 2), measured_at: now };
        }
        sample > peak
    }
}

/// The timers of one open connection.
pub(crate) struct Liveness {
    heartbeat_interval: Duration,
    /// The probe's delay while none has failed, if it follows the handshake's time.
    scaled_probe_delay: Option<Duration>,
    failed_probe_count: u32,
    /// See [`CoreConfig::heartbeat_interval`].
    idle_probe_delay: Option<Duration>,
    /// The time that a ping or a handshake may take while no request is ahead of it.
    round_trip_timeout: Duration,
    peak_round_trip: PeakRoundTrip,
    /// When the oldest unanswered ping was sent.
    ping_sent_at: Option<Duration>,
    last_sent: Duration,
    last_received: Duration,
    probe: Probe,
    /// When the last frame arrived that showed a large message in transit, until that message has passed.
    last_transfer_at: Option<Duration>,
    /// Until then an upload counts as running, although other frames arrive between its `progress` frames.
    upload_end: Duration,
    /// Only a ping tells a frozen node from results that do not change.
    has_watches: bool,
}

impl Liveness {
    /// Each of `failed_probe_count` doubles the ping's timeout: on a slow link the ping queues
    /// behind a request or an event, which a fixed timeout would never let through.
    ///
    /// `handshake_time` measures both the link and the node's load, and scales the probe, unless the
    /// client has no other endpoint to leave for and has not asked for a short heartbeat.
    pub(crate) fn new(
        now: Duration,
        heartbeat_ms: u64,
        failed_probe_count: u32,
        handshake_time: Duration,
        has_other_endpoint: bool,
        config: &CoreConfig,
    ) -> Self {
        let round_trip_timeout = (handshake_time * ROUND_TRIP_FACTOR).clamp(MIN_PROBE_TIMEOUT, PROBE_TIMEOUT);
        let is_scaled = has_other_endpoint || config.heartbeat_interval.is_some();
        let [min_interval, max_interval] = [MIN_HEARTBEAT_MS, MAX_HEARTBEAT_MS].map(Duration::from_millis);
        Self {
            heartbeat_interval: Duration::from_millis(heartbeat_ms).clamp(min_interval, max_interval),
            scaled_probe_delay: is_scaled.then(|| (handshake_time * 2).clamp(MIN_PROBE_DELAY, PROBE_DELAY)),
            failed_probe_count,
            idle_probe_delay: config
                .heartbeat_interval
                .map(|interval| interval.clamp(min_interval, max_interval)),
            round_trip_timeout,
            peak_round_trip: PeakRoundTrip::default(),
            ping_sent_at: None,
            last_sent: now,
            last_received: now,
            probe: Probe::Idle,
            last_transfer_at: None,
            upload_end: Duration::ZERO,
            has_watches: false,
        }
    }

    pub(crate) fn clear_failed_probes(&mut self) {
        self.failed_probe_count = 0;
    }

    pub(crate) fn record_request(&mut self, now: Duration) {
        self.last_sent = now;
        if let Probe::Idle = self.probe {
            self.probe = Probe::DueAt((now + self.get_probe_delay(now)).min(self.get_idle_probe_time()));
        }
    }

    /// Records a `parts` or `progress` frame, and returns the time that the large message took since the last.
    pub(crate) fn record_transfer(&mut self, now: Duration, is_upload: bool) -> Duration {
        let elapsed = now.saturating_sub(self.last_transfer_at.replace(now).unwrap_or(now));
        self.last_received = now;
        if is_upload {
            self.upload_end = now + MAX_TRANSFER_PAUSE;
        }
        if !matches!(self.probe, Probe::Idle) || self.get_idle_probe_delay().is_some() {
            self.restart_probe(now);
        }
        elapsed.min(MAX_TRANSFER_PAUSE)
    }

    /// Ends the upload that the answered request may have been. The wait for its retry is no transfer.
    pub(crate) fn record_answer(&mut self, request_bytes: Option<usize>) {
        if request_bytes.is_none_or(|byte_count| byte_count >= MIN_UPLOAD_BYTES) {
            self.upload_end = Duration::ZERO;
        }
    }

    pub(crate) fn record_received(&mut self, now: Duration, is_answer_owed: bool, has_watches: bool) {
        self.last_transfer_at.take_if(|_| now >= self.upload_end);
        (self.last_received, self.has_watches, self.probe) = (now, has_watches, Probe::Idle);
        if is_answer_owed {
            self.restart_probe(now);
        }
    }

    /// A ping would only queue behind a large message, so the short delay of a fast link does not apply.
    fn restart_probe(&mut self, now: Duration) {
        let start = self.last_transfer_at.map_or(now, |transfer_at| now.max(transfer_at + PROBE_DELAY));
        self.probe = Probe::DueAt(start + self.get_probe_delay(now));
    }

    pub(crate) fn record_ping(&mut self, now: Duration) {
        self.ping_sent_at.get_or_insert(now);
    }

    pub(crate) fn record_heartbeat(&mut self, now: Duration) {
        if let Some(sent_at) = self.ping_sent_at.take() {
            self.peak_round_trip.record_sample(now, now.saturating_sub(sent_at));
        }
    }

    pub(crate) fn next_timeout(&self) -> Duration {
        let heartbeat_timeout = self.ping_at().min(self.silent_at());
        heartbeat_timeout.min(match self.probe {
            Probe::Idle => self.get_idle_probe_time(),
            Probe::DueAt(time) | Probe::OverdueAt(time) | Probe::ExpiresAt(time) => time,
        })
    }

    pub(crate) fn check_timers(&mut self, now: Duration) -> Verdict {
        self.discount_own_delay(now);
        match self.probe {
            _ if now >= self.silent_at() => return Verdict::Silent,
            Probe::ExpiresAt(time) if now >= time => return Verdict::Unresponsive,
            Probe::OverdueAt(time) if now >= time => {
                self.probe = Probe::ExpiresAt(now + self.get_round_trip_timeout(now));
                return Verdict::Suspect;
            }
            Probe::DueAt(time) if now >= time => {
                self.probe = Probe::OverdueAt(now + self.get_probe_timeout(now))
            }
            Probe::Idle if now >= self.get_idle_probe_time() => {
                let timeout = if self.failed_probe_count > 0 {
                    self.get_probe_timeout(now)
                } else {
                    self.get_round_trip_timeout(now)
                };
                self.probe = Probe::OverdueAt(now + timeout);
            }
            _ if now >= self.ping_at() => {}
            _ => return Verdict::Healthy,
        }
        self.last_sent = now;
        self.record_ping(now);
        Verdict::SendPing
    }

    /// Counts the lateness of the probe's own timer as a round trip, and postpones a verdict. A client that was
    /// stalled may not have read an answer that has arrived.
    fn discount_own_delay(&mut self, now: Duration) {
        let (Probe::DueAt(time) | Probe::OverdueAt(time) | Probe::ExpiresAt(time)) = self.probe else {
            return;
        };
        let own_delay = now.saturating_sub(time).min(MAX_ROUND_TRIP);
        if own_delay >= MIN_OWN_DELAY
            && self.peak_round_trip.record_sample(now, own_delay)
            && let Probe::OverdueAt(time) | Probe::ExpiresAt(time) = &mut self.probe
        {
            *time = now + MIN_OWN_DELAY;
        }
    }

    fn get_probe_delay(&self, now: Duration) -> Duration {
        let delay = self.scaled_probe_delay.filter(|_| self.failed_probe_count == 0).unwrap_or(PROBE_DELAY);
        (self.peak_round_trip.get_duration(now, DELAY_RETENTION) * 2).clamp(delay, PROBE_DELAY)
    }

    fn get_round_trip_timeout(&self, now: Duration) -> Duration {
        self.round_trip_timeout
            .max(self.peak_round_trip.get_duration(now, TIMEOUT_RETENTION) * ROUND_TRIP_FACTOR)
    }

    fn get_probe_timeout(&self, now: Duration) -> Duration {
        let timeout = self.get_round_trip_timeout(now);
        if self.scaled_probe_delay.is_some() && self.failed_probe_count == 0 {
            timeout
        } else {
            timeout.max(PROBE_TIMEOUT * (1 << self.failed_probe_count.min(5)))
        }
    }

    fn get_idle_probe_delay(&self) -> Option<Duration> {
        self.idle_probe_delay.or(self.has_watches.then_some(PROBE_DELAY))
    }

    fn get_idle_probe_time(&self) -> Duration {
        self.get_idle_probe_delay().map_or(Duration::MAX, |delay| self.last_received + delay)
    }

    fn ping_at(&self) -> Duration {
        self.last_sent + self.heartbeat_interval
    }

    fn silent_at(&self) -> Duration {
        self.last_received + self.heartbeat_interval * 2
    }
}
