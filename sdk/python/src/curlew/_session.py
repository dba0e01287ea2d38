"""Connects the core to asyncio: its sockets, its timer, the token provider and the application's handles."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from ssl import SSLContext
from typing import Any

from ._core import Core, RefusalError, decode_value
from ._errors import CurlewError, ErrorFields
from ._socket import Endpoint, Socket
from ._state import Closed, Connected, Connecting, ConnectionState, Reconnecting
from ._subscription import Event, Gap, Item, Removal, Subscriber, Subscription
from ._watch import Watch, Watcher, WatchSnapshot

TokenProvider = Callable[[], Awaitable[str]]
"""Returns a fresh token. All of its tokens must have one subject. If it fails, it is called again."""

# The two clocks are read at different moments, so an unchanged timeout can seem earlier by this much.
TIMER_TOLERANCE_S = 0.001


@dataclass(frozen=True)
class CoreOptions:
    socket_urls: list[str]
    token: str | None
    has_token_provider: bool
    subject: str | None
    retries_overloaded: bool
    heartbeat_s: float
    max_pending_requests: int
    max_pending_bytes: int


@dataclass(frozen=True)
class SessionOptions:
    endpoints: list[Endpoint]
    ssl: SSLContext | None
    token_provider: TokenProvider | None
    max_buffered_items: int


def decode_error(fields: ErrorFields) -> CurlewError:
    code, message, outcome, source, data, seq = fields
    return CurlewError(code, message, outcome, source, None if data is None else decode_value(data), seq)


class Session:
    """It calls no application code directly, so no method is ever re-entered."""

    def __init__(self, core: Core, options: SessionOptions) -> None:
        self.state: ConnectionState = Connecting()
        self.state_listeners: list[Callable[[ConnectionState], object]] = []
        self._core = core
        self._options = options
        self._loop = asyncio.get_running_loop()
        self._outputs: list[tuple[str, tuple[Any, ...]]] = []
        self._is_flush_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._token_task: asyncio.Task[None] | None = None
        self._sockets: dict[int, Socket] = {}
        self._attempt_counts = [0] * len(options.endpoints)
        # Each pending request's future, and the rooms of a join.
        self._requests: dict[int, tuple[asyncio.Future[Any], list[str]]] = {}
        self._subscribers: dict[int, Subscriber] = {}
        self._watchers: dict[int, Watcher] = {}
        self._handlers: dict[str, Callable[..., None]] = {
            "connect": self._open_socket,
            "send": lambda socket_id, data: self._sockets[socket_id].send_bytes(data),
            "disconnect": lambda socket_id: self._sockets.pop(socket_id).close(),
            "fetch_token": self._start_token_fetch,
            "result": self._handle_result,
            "failure": self._handle_failure,
            "joined": self._handle_joined,
            "event": self._handle_event,
            "gap": lambda request_id, *fields: self._deliver_item(request_id, Gap(*fields)),
            "removal": self._handle_removal,
            "snapshot": self._handle_snapshot,
            "watch_end": self._handle_watch_end,
            "connected": lambda node, index: self._set_state(Connected(node, options.endpoints[index].url)),
            "reconnecting": lambda reason: self._set_state(Reconnecting(reason)),
            "closed": self._handle_closed,
        }
        self._schedule_flush()

    def submit_request(self, submit: Callable[[Core], int], rooms: list[str]) -> asyncio.Future[Any]:
        future = self._loop.create_future()
        try:
            self._requests[self._run_submission(submit)] = future, rooms
        except CurlewError as error:
            future.set_exception(error)
        return future

    def open_watch(self, submit: Callable[[Core], int]) -> Watch[Any]:
        watcher = Watcher()
        try:
            watch_id = self._run_submission(submit)
        except CurlewError as error:
            watcher.end_watch(error)
            return Watch(watcher, lambda: None)
        self._watchers[watch_id] = watcher
        return Watch(watcher, partial(self._stop_watch, watch_id))

    def close(self) -> None:
        self._core.close()
        self._flush_outputs()

    def _run_submission(self, submit: Callable[[Core], int]) -> int:
        self._schedule_flush()
        try:
            return submit(self._core)
        except RefusalError as refusal:
            raise decode_error(refusal.args) from None

    def _schedule_flush(self) -> None:
        """One socket write serves all the calls of a turn of the event loop."""
        if not self._is_flush_scheduled and not isinstance(self.state, Closed):
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_outputs)

    def _flush_outputs(self) -> None:
        self._is_flush_scheduled = False
        outputs, self._outputs = self._outputs, []
        delay_s = self._core.take_outputs(outputs)
        for name, arguments in outputs:
            self._handlers[name](*arguments)
        # Most frames postpone the timeout, and an early wake-up is harmless.
        if self._timer and (delay_s is None or self._loop.time() + delay_s + TIMER_TOLERANCE_S < self._timer.when()):
            self._timer.cancel()
            self._timer = None
        if self._timer is None and delay_s is not None:
            self._timer = self._loop.call_later(delay_s, self._handle_timeout)

    def _handle_timeout(self) -> None:
        self._timer = None
        self._core.handle_timeout()
        self._flush_outputs()

    def _open_socket(self, socket_id: int, endpoint_index: int) -> None:
        def handle_data(data: bytes) -> None:
            self._core.handle_input(socket_id, data, self._outputs)
            self._flush_outputs()

        def handle_failure(reason: str) -> None:
            self._core.handle_socket_failure(socket_id, reason, self._outputs)
            self._flush_outputs()

        endpoint = self._options.endpoints[endpoint_index]
        attempt_index = self._attempt_counts[endpoint_index]
        self._attempt_counts[endpoint_index] += 1
        self._sockets[socket_id] = Socket(endpoint, attempt_index, self._options.ssl, handle_data, handle_failure)

    def _start_token_fetch(self) -> None:
        if self._token_task is not None:
            self._token_task.cancel()
        if provider := self._options.token_provider:
            self._token_task = self._loop.create_task(self._fetch_token(provider))

    async def _fetch_token(self, provider: TokenProvider) -> None:
        # An eager task would otherwise run the provider inside `_flush_outputs`.
        await asyncio.sleep(0)
        try:
            self._core.handle_token(await provider())
        except (Exception, asyncio.CancelledError) as error:
            # Unless this task is being cancelled, a `CancelledError` is that of something that the provider awaits.
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError from error
            self._core.handle_token_failure(ascii(error))
        self._flush_outputs()

    def _handle_result(self, request_id: int, value: bytes) -> None:
        future, _ = self._requests.pop(request_id)
        if not future.done():
            future.set_result(decode_value(value))

    def _handle_failure(self, request_id: int, error: ErrorFields) -> None:
        future, _ = self._requests.pop(request_id)
        if not future.done():
            future.set_exception(decode_error(error))

    def _handle_joined(self, request_id: int, value: bytes | None, seq: int) -> None:
        future, rooms = self._requests.pop(request_id)
        if future.done():
            self._leave_rooms(request_id)
            return
        subscriber = self._subscribers[request_id] = Subscriber(rooms)
        result = None if value is None else decode_value(value)
        future.set_result(Subscription(subscriber, result, seq, partial(self._leave_rooms, request_id)))

    def _handle_event(self, request_id: int, room: str, name: str, data: bytes, *position: Any) -> None:
        self._deliver_item(request_id, Event(room, name, decode_value(data), *position))

    def _handle_removal(self, request_id: int, room: str, error: ErrorFields) -> None:
        self._deliver_item(request_id, Removal(room, decode_error(error)))

    def _deliver_item(self, request_id: int, item: Item) -> None:
        """Never waits for the application, whose next step may be to await a reply."""
        subscriber, limit = self._subscribers.get(request_id), self._options.max_buffered_items
        if subscriber is None:
            return
        if len(subscriber.items) < limit:
            subscriber.push_item(item)
        else:
            error = CurlewError("overloaded", f"the subscription has max_buffered_items ({limit}) unread items")
            for room in list(subscriber.rooms):
                subscriber.push_item(Removal(room, error))
        if not subscriber.rooms:
            self._leave_rooms(request_id)

    def _leave_rooms(self, request_id: int) -> None:
        self._subscribers.pop(request_id, None)
        self._core.leave_rooms(request_id)
        self._schedule_flush()

    def _handle_snapshot(
        self, watch_id: int, value: bytes | None, error: ErrorFields | None, seq: int, is_live: bool
    ) -> None:
        if watcher := self._watchers.get(watch_id):
            watcher.set_snapshot(WatchSnapshot(value or b"", decode_error(error) if error else None, seq, is_live))

    def _handle_watch_end(self, watch_id: int, error: ErrorFields) -> None:
        if watcher := self._watchers.pop(watch_id, None):
            watcher.end_watch(decode_error(error))

    def _stop_watch(self, watch_id: int) -> None:
        self._watchers.pop(watch_id, None)
        self._core.stop_watch(watch_id)
        self._schedule_flush()

    def _handle_closed(self, error: ErrorFields) -> None:
        if self._token_task is not None:
            self._token_task.cancel()
        self._set_state(Closed(decode_error(error)))

    def _set_state(self, state: ConnectionState) -> None:
        self.state = state
        for listener in self.state_listeners:
            self._loop.call_soon(listener, state)
