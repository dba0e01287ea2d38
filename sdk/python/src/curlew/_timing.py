"""The event loop's clock, a timer, and the backoff. Times are in seconds."""

import asyncio
import random
from collections.abc import Callable

FIRST_BACKOFF_CEILING_S = 0.05
MAX_BACKOFF_CEILING_S = 3.0

# An application may seed the global generator alike in all of its processes, which would undo the jitter.
jitter = random.SystemRandom()


def get_monotonic_s() -> float:
    return asyncio.get_running_loop().time()


def draw_backoff_s(failure_count: int) -> float:
    """Draws the delay after `failure_count` earlier failures, so that clients do not retry together."""
    ceiling_s = min(FIRST_BACKOFF_CEILING_S * 2.0 ** min(failure_count, 16), MAX_BACKOFF_CEILING_S)
    return jitter.uniform(ceiling_s / 10, ceiling_s)


class Timer:
    """A timer with at most one pending callback."""

    def __init__(self) -> None:
        self._handle: asyncio.TimerHandle | None = None

    @property
    def is_running(self) -> bool:
        return self._handle is not None

    def start(self, delay_s: float, callback: Callable[[], None]) -> None:
        def run_callback() -> None:
            self._handle = None
            callback()

        self.cancel()
        self._handle = asyncio.get_running_loop().call_later(delay_s, run_callback)

    def cancel(self) -> None:
        if self._handle is not None:
            self._handle.cancel()
            self._handle = None
