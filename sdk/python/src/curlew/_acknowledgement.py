"""Decides when to tell the cluster that a large result has arrived, so that it frees the stored copy."""

from collections.abc import Callable

from ._timing import Timer

# The built-in mutation that only carries `lowest`.
ACKNOWLEDGE_PROCEDURE = "$acknowledge"
# The cluster has a separate, smaller budget for results with more bytes.
MAX_SMALL_RESULT_BYTES = 1024
# A larger result is acknowledged at once, because the client may be about to close.
MAX_DELAYED_RESULT_BYTES = 32 * 1024
# The time in which another mutation may make the acknowledgement unnecessary.
DELAY_S = 0.1


class Acknowledgement:
    """It is sent once and never retried. If it is lost, the result expires."""

    def __init__(self, on_due: Callable[[], None]) -> None:
        self._on_due = on_due
        self._is_owed = False
        self._timer = Timer()

    @property
    def is_due(self) -> bool:
        return self._is_owed and not self._timer.is_running

    def record_result(self, byte_count: int) -> None:
        if byte_count > MAX_DELAYED_RESULT_BYTES:
            self._is_owed = True
            self._timer.cancel()
            self._on_due()
        elif byte_count > MAX_SMALL_RESULT_BYTES:
            self._is_owed = True
            self._timer.start(DELAY_S, self._on_due)

    def clear(self) -> None:
        self._is_owed = False
        self._timer.cancel()
