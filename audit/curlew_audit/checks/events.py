"""Checks that each listener received exactly the journal's events for its rooms, in order."""

from collections import defaultdict
from collections.abc import Iterator

from curlew_audit.checks.calls import is_committed_head
from curlew_audit.history import Finding, History, StreamFrame
from curlew_audit.model import get_event_rooms

# Half of the documented event history. A stream that was silent for less must not get a gap notice.
MAX_RESUME_AGE_S = 300


def check_streams(history: History) -> Iterator[Finding]:
    events = [(entry["position"], room) for entry in history.journal for room in get_event_rooms(entry)]
    streams = defaultdict(list)
    for frame in history.frames:
        streams[frame.listener].append(frame)
    for listener, frames in streams.items():
        yield from check_stream(history, events, listener, frames)


def check_stream(
    history: History, events: list[tuple[int, str]], listener: str, frames: list[StreamFrame]
) -> Iterator[Finding]:
    """`events` holds every committed `(position, room)` in commit order."""
    start_positions = {
        room: each.body["position"] for each in frames if each.kind == "started" for room in each.body["rooms"]
    }
    expected = [event for event in events if event[0] > start_positions.get(event[1], len(history.journal))]
    indexes = {event: index for index, event in enumerate(expected)}
    next_index = 0
    gap_rooms: set[str] = set()
    last_event_s = frames[0].received_s
    for frame in frames:
        if frame.kind == "gap":
            gap_rooms.update(frame.body["rooms"])
            if frame.received_s - last_event_s < MAX_RESUME_AGE_S:
                yield Finding("history", f"a gap notice inside the history's retention: {frame}")
        if frame.kind != "event":
            continue
        last_event_s = frame.received_s
        index = indexes.get((frame.body["data"]["position"], frame.body["room"]))
        if not is_committed_head(history, frame.body["data"]):
            yield Finding("committed_events", f"an event's cause never committed: {frame}")
        elif index is None or index < next_index:
            yield Finding("event_order", f"an event is repeated, reordered or outside the subscription: {frame}")
        else:
            if missing := [event for event in expected[next_index:index] if event[1] not in gap_rooms]:
                yield Finding("no_silent_gap", f"{len(missing)} events from {missing[0]} are missing before {frame}")
            gap_rooms.discard(frame.body["room"])
            next_index = index + 1
    if next_index < len(expected) and expected[next_index][0] <= history.drained_position:
        yield Finding("no_silent_gap", f"{listener} never received {expected[next_index]}")
