"""A watched query, as the application sees it."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Generic, Self, cast

from ._core import decode_value
from ._errors import CurlewError
from ._typed import Result_co


@dataclass(frozen=True)
class WatchSnapshot(Generic[Result_co]):
    """A watched query's result at one position of the log.

    Attributes:
        error: What the query throws at `seq`, or `None`. A query that throws stays watched. So does one whose access
            function times out, with the code `overloaded`.
        seq: The record at whose end the result holds.
        is_live: Whether the result is being kept current, and reflects every mutation that this client has a reply
            to. It is `False` while the client reconnects, the query is behind, or results arrive late.
    """

    _encoded_result: bytes
    error: CurlewError | None
    seq: int
    is_live: bool

    @cached_property
    def result(self) -> Result_co:
        """What the query returns at `seq`. Reading it raises `error`, if there is one."""
        if self.error is not None:
            raise self.error.with_traceback(None)
        return cast(Result_co, decode_value(self._encoded_result))


@dataclass
class Watcher:
    """The client's end of a watch: its newest snapshot, and why it ended."""

    snapshot: WatchSnapshot[Any] | None = None
    end_error: CurlewError | None = None
    has_changed: asyncio.Event = field(default_factory=asyncio.Event)

    def set_snapshot(self, snapshot: WatchSnapshot[Any] | None) -> None:
        self.snapshot = snapshot
        self.has_changed.set()

    def end_watch(self, error: CurlewError) -> None:
        self.end_error = error
        self.set_snapshot(None)


class Watch(Generic[Result_co]):
    """The results of a live query. It lasts across reconnects, and keeps only the newest snapshot.

    Iteration raises `CurlewError` if the watch is refused or the client is closed, and ends after `close`. A `with`
    block closes it at its end.
    """

    def __init__(self, watcher: Watcher, remove_watch: Callable[[], None]) -> None:
        self._watcher = watcher
        self._remove_watch = remove_watch
        self._is_closed = False

    @property
    def snapshot(self) -> WatchSnapshot[Result_co] | None:
        """The newest snapshot, or `None` before the first and after the watch has ended."""
        return self._watcher.snapshot

    def close(self) -> None:
        self._is_closed = True
        self._remove_watch()
        self._watcher.set_snapshot(None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> WatchSnapshot[Result_co]:
        """Cancelling it loses no snapshot."""
        watcher = self._watcher
        await watcher.has_changed.wait()
        if watcher.end_error is not None and not self._is_closed:
            raise watcher.end_error.with_traceback(None)
        if watcher.snapshot is None:
            raise StopAsyncIteration
        watcher.has_changed.clear()
        return watcher.snapshot
