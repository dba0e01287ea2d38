"""The pending queries, mutations and joins, and the order in which they are sent."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, Literal

from ._acknowledgement import ACKNOWLEDGE_PROCEDURE, Acknowledgement
from ._errors import CurlewError
from ._protocol import MAX_REQUEST_BYTES, MAX_REQUESTS_PER_CONNECTION, Fields, encode_value
from ._timing import Timer

# An upper bound on a frame's bytes apart from its names, rooms and arguments.
FRAME_OVERHEAD_BYTES = 256
# One of the connection's requests is reserved for the resume.
WINDOW_SIZE = MAX_REQUESTS_PER_CONNECTION - 1
# The mutations that are sent after a backoff. Each one that ends allows two more.
RETRY_CREDIT = 8

RequestKind = Literal["query", "mutate", "join"]


@dataclass(eq=False)
class Request:
    id: int
    # The name of its frame, and the fields that never change.
    kind: RequestKind
    fields: Fields
    byte_count: int
    # The application may have cancelled it. The request then continues without a receiver.
    future: asyncio.Future[Any]
    first_sent_ms: int | None = None
    # Whether it is to be sent as soon as the window allows.
    is_ready: bool = False
    # The attempts, on any connection, that were not refused as `not_executed`.
    unrefused_attempt_count: int = 0
    # The transient errors on the current connection.
    failure_count: int = 0
    last_error: CurlewError | None = None
    deadline_timer: Timer = field(default_factory=Timer)
    retry_timer: Timer = field(default_factory=Timer)

    @property
    def may_have_committed(self) -> bool:
        return self.kind == "mutate" and self.unrefused_attempt_count > 0


@dataclass(frozen=True)
class SendContext:
    """What a frame takes from the connection and the session at the moment of its send."""

    session: str
    epoch: str
    cluster_time_ms: int
    after: str | None
    # Joins wait while this is set, because a resume needs a connection that is in no room.
    is_resuming: bool


class Requests:
    """`on_ready` is called whenever a request becomes ready."""

    def __init__(self, max_pending_requests: int, max_pending_bytes: int, on_ready: Callable[[], None]) -> None:
        self._max_pending_requests = max_pending_requests
        self._max_pending_bytes = max_pending_bytes
        self._on_ready = on_ready
        self._last_id = 0
        # In order of id. Unlike a `dict`, it finds its first entry in constant time after many removals.
        self._pending: OrderedDict[int, Request] = OrderedDict()
        self._pending_bytes = 0
        self._ready_count = 0
        self._retrying: set[Request] = set()
        # Mutations run only in order, so the refused ones share one backoff, and none is sent during it.
        # Otherwise a node would get more attempts the more it refused.
        self._mutation_retry_timer = Timer()
        # The mutations that may be sent. It is finite once this connection has refused one.
        self._mutation_credit = math.inf
        # The frames that the current connection has yet to answer, those of ended requests included.
        self.unanswered_count = 0
        self.acknowledgement = Acknowledgement(on_ready)
        # The total time for which large messages were moving. It does not count towards any timeout.
        self.transfer_s = 0.0

    def allocate_id(self) -> int:
        self._last_id += 1
        return self._last_id

    def get_request(self, request_id: int) -> Request | None:
        return self._pending.get(request_id)

    def list_requests(self) -> list[Request]:
        return list(self._pending.values())

    def insert_request(self, kind: RequestKind, fields: Fields, timeout_s: float, future: asyncio.Future[Any]) -> None:
        byte_count = len(encode_value(fields))
        frame_bytes = byte_count + FRAME_OVERHEAD_BYTES
        if frame_bytes > MAX_REQUEST_BYTES:
            message = f"the request has {frame_bytes} bytes, and the limit is {MAX_REQUEST_BYTES}"
            raise CurlewError("request_too_large", message)
        max_count, max_bytes = self._max_pending_requests, self._max_pending_bytes
        if len(self._pending) >= max_count or self._pending_bytes + byte_count > max_bytes:
            limits = f"max_pending_requests is {max_count}, max_pending_bytes is {max_bytes}"
            raise CurlewError("overloaded", f"the client's queue is full ({limits})")
        request = Request(self.allocate_id(), kind, fields, byte_count, future)

        credited_s = self.transfer_s

        def expire_request() -> None:
            nonlocal credited_s
            if self.transfer_s > credited_s:
                request.deadline_timer.start(self.transfer_s - credited_s, expire_request)
                credited_s = self.transfer_s
                return
            message = f"no node answered within timeout_s ({timeout_s})"
            self.abandon_request(request, request.last_error or CurlewError("unavailable", message))
            self._on_ready()

        request.deadline_timer.start(timeout_s, expire_request)
        self._pending[request.id] = request
        self._pending_bytes += byte_count
        self._set_ready(request, True)

    def finish_request(self, request: Request, result: object = None, error: CurlewError | None = None) -> None:
        self._set_ready(request, False)
        request.deadline_timer.cancel()
        del self._pending[request.id]
        self._pending_bytes -= request.byte_count
        if request.kind == "mutate" and self._mutation_credit < math.inf:
            self._mutation_credit += 2
            # The next one was refused behind this one, so its own backoff starts now.
            if successor := next((other for other in self._pending.values() if other.kind == "mutate"), None):
                successor.failure_count = 0
        if request.future.done():
            return
        if error is None:
            request.future.set_result(result)
        else:
            request.future.set_exception(error)

    def abandon_request(self, request: Request, cause: CurlewError) -> None:
        """Fails a request that has no stored outcome."""
        # A refusal covers one attempt only, so it stands for the call only if no attempt may have run.
        if request.may_have_committed and cause.outcome != "unknown":
            cause = CurlewError("outcome_unknown", f"the call may have committed ({cause})", "unknown")
        self.finish_request(request, error=cause)
        if request.kind == "mutate":
            # The next mutation named this one as its `previous`, and still waits for it.
            for other in self._pending.values():
                if other.id > request.id and other.kind == "mutate":
                    self._set_ready(other, True)
                    break

    def schedule_retry(self, request: Request, delay_s: float) -> None:
        self._set_ready(request, False)
        self._retrying.add(request)
        if request.kind != "mutate":
            request.retry_timer.start(delay_s, lambda: self._set_ready(request, True))
        elif not self._mutation_retry_timer.is_running:
            self._mutation_retry_timer.start(delay_s, self._release_mutations)

    def reset_connection(self) -> None:
        """Queues every pending request for the next connection."""
        self.unanswered_count = 0
        self._mutation_retry_timer.cancel()
        self._mutation_credit = math.inf
        for request in self._pending.values():
            request.failure_count = 0
            self._set_ready(request, True)

    def take_frames(self, context: SendContext) -> Iterator[tuple[RequestKind, Fields]]:
        """Yields the frames of the ready requests that fit the window, in order of id.

        A request that waits for its retry keeps its slot. Otherwise later mutations, which cannot run
        before it, could fill the window and block the retry.
        """
        previous = lowest = held_count = 0
        for request in self._pending.values():
            slot_count = self.unanswered_count + len(self._retrying) + held_count
            if self._ready_count == held_count or slot_count >= WINDOW_SIZE:
                break
            is_mutation = request.kind == "mutate"
            if is_mutation:
                lowest = lowest or request.id
            if is_mutation and (self._mutation_credit == 0 or self._mutation_retry_timer.is_running):
                held_count += request.is_ready
            elif request.is_ready and not (context.is_resuming and request.kind == "join"):
                self._set_ready(request, False)
                self.unanswered_count += 1
                request.unrefused_attempt_count += 1
                fields = {"id": request.id, **request.fields}
                if is_mutation:
                    self._mutation_credit -= 1
                    if lowest == request.id:
                        # Its `lowest` frees every earlier outcome.
                        self.acknowledgement.clear()
                    if request.first_sent_ms is None:
                        request.first_sent_ms = context.cluster_time_ms
                    fields.update(session=context.session, epoch=context.epoch, firstSentMs=request.first_sent_ms)
                    fields.update(previous=previous, lowest=lowest)
                else:
                    fields["after"] = context.after
                yield request.kind, fields
            if is_mutation:
                previous = request.id
        if self.acknowledgement.is_due:
            yield from self._take_acknowledgement(context)

    def _take_acknowledgement(self, context: SendContext) -> Iterator[tuple[RequestKind, Fields]]:
        """Yields a mutation that awaits no earlier one, if none is awaited. Its reply finds no request."""
        is_window_full = self.unanswered_count + len(self._retrying) >= WINDOW_SIZE
        if is_window_full or any(request.kind == "mutate" for request in self._pending.values()):
            return
        self.acknowledgement.clear()
        self.unanswered_count += 1
        request_id = self.allocate_id()
        fields: Fields = {"id": request_id, "name": ACKNOWLEDGE_PROCEDURE, "previous": 0, "lowest": request_id}
        fields.update(session=context.session, epoch=context.epoch, firstSentMs=context.cluster_time_ms)
        yield "mutate", fields

    def _release_mutations(self) -> None:
        self._mutation_credit = RETRY_CREDIT
        for request in [request for request in self._retrying if request.kind == "mutate"]:
            self._set_ready(request, True)
        self._on_ready()

    def _set_ready(self, request: Request, is_ready: bool) -> None:
        request.retry_timer.cancel()
        self._retrying.discard(request)
        self._ready_count += is_ready - request.is_ready
        request.is_ready = is_ready
        if is_ready:
            self._on_ready()
