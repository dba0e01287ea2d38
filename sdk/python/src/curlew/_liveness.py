"""Decides when an open connection needs a ping, and when it counts as dead."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from ._timing import Timer, get_monotonic_s

# How long a node may send nothing while it owes an answer or has a watch, before it is pinged.
PROBE_DELAY_S = 2.0
# How long that ping may stay unanswered, unless earlier ones timed out too.
PROBE_TIMEOUT_S = 1.0
# On a fast link the two shrink as far as this, so that a client leaves a frozen node within 500 ms.
MIN_PROBE_DELAY_S = 0.15
MIN_PROBE_TIMEOUT_S = 0.3
# A longer pause in a large message counts towards the timeouts of requests.
MAX_TRANSFER_PAUSE_S = 2.0
SILENCE_REASON = "the node sent nothing for two heartbeat intervals"
PROBE_REASON = "the node did not answer a ping"


@dataclass(frozen=True)
class LivenessOptions:
    # The interval that `welcome` names.
    heartbeat_s: float
    # The client's option `heartbeat_s`.
    idle_probe_delay_s: float
    # It measures both the link and the node's load, and scales the probe.
    handshake_s: float
    # Without another URL to leave for, only a client with a short heartbeat scales its probe.
    has_other_url: bool


class Liveness:
    """The timers of one connection. It calls `on_suspect` when a ping is overdue, and the client should move."""

    def __init__(
        self,
        options: LivenessOptions,
        is_answer_owed: Callable[[], bool],
        has_watches: Callable[[], bool],
        get_failed_probe_count: Callable[[], int],
        send_ping: Callable[[], None],
        on_suspect: Callable[[], None],
        on_dead: Callable[[str], None],
    ) -> None:
        self._heartbeat_s = options.heartbeat_s
        self._idle_probe_delay_s = options.idle_probe_delay_s
        self._is_answer_owed = is_answer_owed
        # Only a ping tells a frozen node from results that do not change.
        self._has_watches = has_watches
        # Each failed probe doubles the ping's timeout: on a slow link the ping queues behind a request or an event,
        # which a fixed timeout would never let through.
        self._get_failed_probe_count = get_failed_probe_count
        self._on_ping_due = send_ping
        self._on_suspect = on_suspect
        self._on_dead = on_dead
        # The time that a ping or a handshake may take while no request is ahead of it.
        self._round_trip_timeout_s = min(max(4 * options.handshake_s, MIN_PROBE_TIMEOUT_S), PROBE_TIMEOUT_S)
        self._scaled_delay_s = min(max(2 * options.handshake_s, MIN_PROBE_DELAY_S), PROBE_DELAY_S)
        self._can_scale = options.has_other_url or options.idle_probe_delay_s < math.inf
        self._last_sent_s = self._last_received_s = get_monotonic_s()
        self._last_received_wall_s = time.time()
        # When the probe enters its next stage.
        self._probe_at_s = math.inf
        self._probe_stage: Literal["unsent", "sent", "overdue"] = "unsent"
        # Whether the last message showed that a large one is in transit.
        self._is_transferring = False
        self._timer = Timer()
        self._timer_at_s = math.inf
        self._arm_timer()

    def record_request(self) -> None:
        self._last_sent_s = get_monotonic_s()
        if self._probe_at_s == math.inf:
            self._probe_at_s = self._last_sent_s + self._probe_delay_s
        self._arm_timer()

    def record_transfer(self) -> float:
        """Records a `parts` or `progress` frame, and returns the time that the large message took since the last."""
        elapsed_s = get_monotonic_s() - self._last_received_s if self._is_transferring else 0.0
        self.record_received()
        self._is_transferring = True
        # A ping would only queue behind the large message, so the short delay of a fast link does not apply.
        self._probe_at_s += PROBE_DELAY_S
        return min(elapsed_s, MAX_TRANSFER_PAUSE_S)

    def record_received(self) -> None:
        self._is_transferring = False
        self._last_received_s = get_monotonic_s()
        self._last_received_wall_s = time.time()
        self._probe_stage = "unsent"
        self._probe_at_s = self._last_received_s + self._probe_delay_s if self._is_answer_owed() else math.inf
        self._arm_timer()

    def check_for_suspension(self) -> None:
        """Drops the connection if the machine slept.

        Its monotonic clock may have stopped meanwhile, so a mutation sent now would carry a `firstSentMs`
        so old that every node refuses it as expired.
        """
        if time.time() - self._last_received_wall_s > 2 * self._heartbeat_s:
            self._on_dead(SILENCE_REASON)

    def stop_timer(self) -> None:
        self._timer.cancel()

    @property
    def _is_scaled(self) -> bool:
        return self._can_scale and self._get_failed_probe_count() == 0

    @property
    def _probe_delay_s(self) -> float:
        return self._scaled_delay_s if self._is_scaled else PROBE_DELAY_S

    @property
    def _probe_timeout_s(self) -> float:
        if self._is_scaled:
            return self._round_trip_timeout_s
        return PROBE_TIMEOUT_S * 2.0 ** min(self._get_failed_probe_count(), 5)

    def _get_probe_time_s(self) -> float:
        if self._probe_at_s < math.inf:
            return self._probe_at_s
        is_watch_probe = self._idle_probe_delay_s == math.inf and self._has_watches()
        delay_s = PROBE_DELAY_S if is_watch_probe else self._idle_probe_delay_s
        return self._last_received_s + delay_s + (PROBE_DELAY_S if self._is_transferring else 0)

    def _arm_timer(self) -> None:
        """Moves the timer only to an earlier time: most frames postpone it, and an early check is harmless."""
        ping_at_s = self._last_sent_s + self._heartbeat_s
        at_s = min(ping_at_s, self._last_received_s + 2 * self._heartbeat_s, self._get_probe_time_s())
        if not self._timer.is_running or at_s < self._timer_at_s:
            self._timer_at_s = at_s
            self._timer.start(at_s - get_monotonic_s(), self._check_timers)

    def _check_timers(self) -> None:
        now_s, is_answer_owed = get_monotonic_s(), self._is_answer_owed()
        if not is_answer_owed and self._probe_stage == "unsent":
            self._probe_at_s = math.inf
        due_stage = self._probe_stage if now_s >= self._get_probe_time_s() else None
        if now_s >= self._last_received_s + 2 * self._heartbeat_s:
            self._on_dead(SILENCE_REASON)
        elif due_stage == "overdue":
            self._on_dead(PROBE_REASON)
        else:
            if due_stage is not None:
                may_queue = due_stage == "unsent" and (is_answer_owed or self._get_failed_probe_count() > 0)
                self._probe_stage = "sent" if due_stage == "unsent" else "overdue"
                self._probe_at_s = now_s + (self._probe_timeout_s if may_queue else self._round_trip_timeout_s)
            if due_stage == "unsent" or now_s >= self._last_sent_s + self._heartbeat_s:
                self._last_sent_s = now_s
                self._on_ping_due()
            self._arm_timer()
            if due_stage == "sent":
                self._on_suspect()
