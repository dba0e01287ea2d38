"""The pending queries, mutations and joins, and the order in which they are sent."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, Literal

from ._acknowledgement import ACKNOWLEDGE_PROCEDURE, Acknowledgement
from ._backoffs import Backoffs
from ._errors import CurlewError, is_skipped_by_leader, refuses_only_attempt
from ._protocol import MAX_REQUEST_BYTES, MAX_REQUESTS_PER_CONNECTION, Fields, encode_value
from ._timing import Timer

# An upper bound on a frame's bytes apart from its names, rooms and arguments.
FRAME_OVERHEAD_BYTES = 256
# One of the connection's requests is reserved for the resume.
WINDOW_SIZE = MAX_REQUESTS_PER_CONNECTION - 1
# The most held mutations that a new one releases. A longer queue is a backlog, which each new call would resend.
MAX_RELEASED_MUTATIONS = 4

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
    can_retry: bool
    # Whether it fails when the retry budget is spent, unless it may have committed.
    needs_budget: bool
    first_sent_ms: int | None = None
    # Whether it is to be sent as soon as the window allows.
    is_ready: bool = False
    # The attempts, on any connection, that were not refused as `not_executed`.
    unrefused_attempt_count: int = 0
    # The attempts that the current connection has yet to answer.
    unanswered_attempt_count: int = 0
    # The transient errors on the current connection.
    failure_count: int = 0
    last_error: CurlewError | None = None
    deadline_timer: Timer = field(default_factory=Timer)

    @property
    def procedure(self) -> str:
        """The name of its backoff. The joins without a query share one."""
        call = self.fields["query"] if self.kind == "join" else self.fields
        return str(call["name"]) if call else ""

    @property
    def is_awaited_by_successor(self) -> bool:
        """Whether the next mutation names this one as its `previous`."""
        return self.kind == "mutate" and self.can_retry

    @property
    def may_have_committed(self) -> bool:
        return self.kind == "mutate" and self.unrefused_attempt_count > 0

    def settle_future(self, result: object, error: CurlewError | None) -> None:
        if self.future.done():
            return
        if error is None:
            self.future.set_result(result)
        else:
            self.future.set_exception(error)


@dataclass(frozen=True)
class SendContext:
    """What a frame takes from the connection and the session at the moment of its send."""

    session: str
    epoch: str
    cluster_time_ms: int
    after: str | None
    # Joins wait while this is set, because a resume needs a connection that is in no room.
    is_resuming: bool


def check_request_bytes(fields: Fields) -> int:
    """Returns the encoded size of `fields`, unless a node would refuse their frame."""
    byte_count = len(encode_value(fields))
    frame_bytes = byte_count + FRAME_OVERHEAD_BYTES
    if frame_bytes > MAX_REQUEST_BYTES:
        message = f"the request has {frame_bytes} bytes, and the limit is {MAX_REQUEST_BYTES}"
        raise CurlewError("request_too_large", message)
    return byte_count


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
        # The ready queries and joins.
        self._ready_read_count = 0
        # They run only in order, so the backoff of the first holds all of them.
        self._ready_mutation_count = 0
        self.backoffs = Backoffs(self._release_requests)
        # The frames that the current connection has yet to answer, those of ended requests included.
        self.unanswered_count = 0
        self.acknowledgement = Acknowledgement(on_ready)
        # The total time for which large messages were moving. It does not count towards any timeout.
        self.transfer_s = 0.0

    @property
    def pending_count(self) -> int:
        return len(self._pending)

    def allocate_id(self) -> int:
        self._last_id += 1
        return self._last_id

    def get_request(self, request_id: int) -> Request | None:
        return self._pending.get(request_id)

    def list_requests(self) -> list[Request]:
        return list(self._pending.values())

    def insert_request(
        self, kind: RequestKind, fields: Fields, timeout_s: float, future: asyncio.Future[Any], *, can_retry: bool
    ) -> None:
        byte_count = check_request_bytes(fields)
        max_count, max_bytes = self._max_pending_requests, self._max_pending_bytes
        if len(self._pending) >= max_count or self._pending_bytes + byte_count > max_bytes:
            limits = f"max_pending_requests is {max_count}, max_pending_bytes is {max_bytes}"
            raise CurlewError("overloaded", f"the client's queue is full ({limits})")
        needs_budget = kind != "join" and timeout_s < math.inf
        request = Request(self.allocate_id(), kind, fields, byte_count, future, can_retry, needs_budget)
        self._check_backoff(request)
        if request.is_awaited_by_successor:
            self._release_held_mutations(request.procedure)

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
        self.remove_request(request)
        request.settle_future(result, error)

    def remove_request(self, request: Request) -> None:
        self._set_ready(request, False)
        request.deadline_timer.cancel()
        del self._pending[request.id]
        self._pending_bytes -= request.byte_count

    def record_admission(self, request: Request) -> None:
        """Records that the query or mutation `request` has run."""
        if held_id := self.backoffs.record_admission(request.procedure):
            self._set_ready(self._pending[held_id], True)

    def abandon_request(self, request: Request, cause: CurlewError) -> None:
        """Fails a request that has no stored outcome."""
        # A refusal covers one attempt only, so it stands for the call only if no attempt may have run.
        error = cause
        if request.may_have_committed and refuses_only_attempt(cause):
            error = CurlewError("outcome_unknown", f"the call may have committed ({cause})", "unknown")
        self.finish_request(request, error=error)
        if request.is_awaited_by_successor and not is_skipped_by_leader(cause):
            # The next mutation named this one as its `previous`, and still waits for it.
            for other in self._pending.values():
                if other.id > request.id and other.is_awaited_by_successor:
                    self._set_ready(other, True)
                    break

    def schedule_retry(self, request: Request, error: CurlewError) -> bool:
        """Starts the backoff of a request that has got `error`. Returns whether it waits for that, or must fail."""
        # A mutation behind a refused one is refused for that reason, which says nothing of its procedure.
        is_behind_refusal = self._find_earlier_ready_mutation(request) is not None
        if not is_behind_refusal:
            self.backoffs.start_backoff(request.procedure, error, request.failure_count)
            request.failure_count += 1
        is_free = is_behind_refusal or not request.needs_budget or request.may_have_committed
        is_retried = request.can_retry and (is_free or self.backoffs.pay_for_wait(request.procedure))
        if is_retried:
            self._set_ready(request, True)
        return is_retried

    def reset_connection(self) -> None:
        """Queues every pending request for the next connection, or fails it if it cannot be sent again."""
        self.unanswered_count = 0
        self.backoffs.cancel_backoffs(keeps_overload=True)
        for request in self.list_requests():
            if request.can_retry or request.unanswered_attempt_count == 0:
                request.failure_count = request.unanswered_attempt_count = 0
                self._set_ready(request, True)
            else:
                message = "the connection was lost, and the call has retry=False"
                self.abandon_request(request, CurlewError("unavailable", message))

    def take_frames(self, context: SendContext) -> Iterator[tuple[RequestKind, Fields]]:
        """Yields the frames of the ready requests that no backoff holds and that fit the window, in order of id."""
        previous = lowest = 0
        is_mutation_held = False
        for request in self._pending.values():
            sendable_count = self._ready_read_count + (0 if is_mutation_held else self._ready_mutation_count)
            if sendable_count == 0 or self.unanswered_count >= WINDOW_SIZE:
                break
            is_mutation = request.kind == "mutate"
            if is_mutation:
                lowest = lowest or request.id
            must_wait = is_mutation_held if is_mutation else context.is_resuming and request.kind == "join"
            if request.is_ready and not must_wait:
                if self.backoffs.take_permit(request.procedure):
                    yield request.kind, self._start_attempt(request, context, previous, lowest)
                elif is_mutation:
                    is_mutation_held = True
                else:
                    self._set_ready(request, False)
                    self.backoffs.hold_request(request.procedure, request.id)
            if request.is_awaited_by_successor:
                previous = request.id
        if self.acknowledgement.is_due:
            yield from self._take_acknowledgement(context)

    def _start_attempt(self, request: Request, context: SendContext, previous: int, lowest: int) -> Fields:
        self._set_ready(request, False)
        self.unanswered_count += 1
        request.unrefused_attempt_count += 1
        request.unanswered_attempt_count += 1
        fields = {"id": request.id, **request.fields}
        if request.kind != "mutate":
            return {**fields, "after": context.after}
        if lowest == request.id:
            # Its `lowest` frees every earlier outcome.
            self.acknowledgement.clear()
        if request.first_sent_ms is None:
            request.first_sent_ms = context.cluster_time_ms
        fields.update(session=context.session, epoch=context.epoch, firstSentMs=request.first_sent_ms)
        return {**fields, "previous": previous, "lowest": lowest}

    def _release_held_mutations(self, procedure: str) -> None:
        """Lets the mutations that an overload holds go ahead of a new one of `procedure`, on the credit of that one."""
        if not 0 < self._ready_mutation_count <= MAX_RELEASED_MUTATIONS or self.backoffs.is_running(procedure):
            return
        for request in self._pending.values():
            if request.is_ready and request.kind == "mutate" and not self.backoffs.grant_permit(request.procedure):
                return

    def _check_backoff(self, request: Request) -> None:
        """Refuses a new request that would have to wait for a backoff, and may not."""
        if not request.can_retry:
            queue_head = self._find_earlier_ready_mutation(request) or request
            if self.backoffs.is_running(request.procedure) or self.backoffs.is_running(queue_head.procedure):
                raise CurlewError("overloaded", "the call would wait for a backoff, and has retry=False")
        elif request.needs_budget and not self.backoffs.pay_for_wait(request.procedure):
            raise CurlewError("overloaded", "the procedure is in a backoff, and the client's retry budget is spent")

    def _find_earlier_ready_mutation(self, request: Request) -> Request | None:
        """Returns the first ready mutation, if `request` is a later mutation."""
        if request.kind != "mutate" or self._ready_mutation_count == 0:
            return None
        first = next(other for other in self._pending.values() if other.is_ready and other.kind == "mutate")
        return first if first.id < request.id else None

    def _take_acknowledgement(self, context: SendContext) -> Iterator[tuple[RequestKind, Fields]]:
        """Yields a mutation that awaits no earlier one, if none is awaited. Its reply finds no request."""
        is_window_full = self.unanswered_count >= WINDOW_SIZE
        if is_window_full or any(request.kind == "mutate" for request in self._pending.values()):
            return
        self.acknowledgement.clear()
        self.unanswered_count += 1
        request_id = self.allocate_id()
        fields: Fields = {"id": request_id, "name": ACKNOWLEDGE_PROCEDURE, "previous": 0, "lowest": request_id}
        fields.update(session=context.session, epoch=context.epoch, firstSentMs=context.cluster_time_ms)
        yield "mutate", fields

    def _release_requests(self, held_ids: list[int]) -> None:
        for request_id in held_ids:
            self._set_ready(self._pending[request_id], True)
        self._on_ready()

    def _set_ready(self, request: Request, is_ready: bool) -> None:
        self.backoffs.forget_request(request.procedure, request.id)
        if request.kind == "mutate":
            self._ready_mutation_count += is_ready - request.is_ready
        else:
            self._ready_read_count += is_ready - request.is_ready
        request.is_ready = is_ready
        if is_ready:
            self._on_ready()
