"""The connection's rooms, which subscriptions share."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from typing import Any

from ._errors import CurlewError
from ._subscription import Event, Gap, Item, Removal, Subscriber


@dataclass
class RoomState:
    # The subscriptions whose `joined` has arrived.
    subscribers: set[Subscriber] = field(default_factory=set)
    # The unanswered joins and resumes that name the room. A `leave` sent meanwhile could take effect before
    # or after them, so none is sent until they are answered.
    pin_count: int = 0
    # Whether the node has the connection in the room.
    is_member: bool = False


class Rooms:
    def __init__(self, max_buffered_items: int, send_leave: Callable[[list[str]], None]) -> None:
        self._max_buffered_items = max_buffered_items
        self._send_leave = send_leave
        self._rooms: dict[str, RoomState] = {}
        # The rooms of each unanswered join or resume, abandoned ones included.
        self._pins: dict[int, list[str]] = {}

    @property
    def has_pins(self) -> bool:
        return bool(self._pins)

    def count_with(self, addresses: list[str]) -> int:
        """Returns the number of rooms after a join of the distinct `addresses`."""
        return len(self._rooms) + sum(address not in self._rooms for address in addresses)

    def list_addresses(self) -> list[str]:
        return list(self._rooms)

    def pin_rooms(self, request_id: int, addresses: list[str]) -> None:
        self._pins[request_id] = addresses
        for address in addresses:
            self._rooms.setdefault(address, RoomState()).pin_count += 1

    def unpin_rooms(self, request_id: int, is_accepted: bool) -> None:
        addresses = self._pins.pop(request_id, [])
        for address in addresses:
            self._rooms[address].pin_count -= 1
            self._rooms[address].is_member |= is_accepted
        self._leave_unused_rooms(addresses)

    def add_subscriber(self, subscriber: Subscriber) -> None:
        """Its rooms must be pinned."""
        for address in subscriber.rooms:
            self._rooms[address].subscribers.add(subscriber)

    def remove_subscriber(self, subscriber: Subscriber) -> None:
        for address in subscriber.rooms:
            self._rooms[address].subscribers.discard(subscriber)
        self._leave_unused_rooms(subscriber.rooms)

    def deliver_record(self, events: list[Event[str, Any]]) -> None:
        """Delivers all events of one record, and marks each subscription's last."""
        last_events = {subscriber: event for event in events for subscriber in self._list_subscribers(event.room)}
        for event in events:
            for subscriber in self._list_subscribers(event.room):
                is_last = event is last_events[subscriber]
                self._deliver_item(subscriber, event if is_last else replace(event, is_record_end=False))

    def deliver_gap(self, gap: Gap) -> None:
        addresses_by_subscriber: dict[Subscriber, list[str]] = {}
        for address in gap.rooms:
            for subscriber in self._list_subscribers(address):
                addresses_by_subscriber.setdefault(subscriber, []).append(address)
        for subscriber, addresses in addresses_by_subscriber.items():
            self._deliver_item(subscriber, Gap(addresses, gap.reason, gap.seq))

    def evict_rooms(self, addresses: list[str], error: CurlewError) -> None:
        """Records that the node removed the connection from the rooms."""
        for address in addresses:
            if room := self._rooms.get(address):
                for subscriber in room.subscribers:
                    subscriber.push_item(Removal(address, error))
                room.subscribers.clear()
                room.is_member = False
                self._leave_unused_rooms([address])

    def reset_connection(self) -> None:
        """Forgets the lost connection's requests, which leaves exactly the rooms to resume."""
        self._pins.clear()
        for room in self._rooms.values():
            room.pin_count = 0
            room.is_member = False
        self._leave_unused_rooms(self.list_addresses())

    def _list_subscribers(self, address: str) -> list[Subscriber]:
        room = self._rooms.get(address)
        return list(room.subscribers) if room else []

    def _deliver_item(self, subscriber: Subscriber, item: Item) -> None:
        """Never waits for the application, whose next step may be to await a reply."""
        if len(subscriber.items) < self._max_buffered_items:
            subscriber.push_item(item)
            return
        message = f"the subscription has max_buffered_items ({self._max_buffered_items}) unread items"
        self.remove_subscriber(subscriber)
        for address in list(subscriber.rooms):
            subscriber.push_item(Removal(address, CurlewError("overloaded", message)))

    def _leave_unused_rooms(self, addresses: Iterable[str]) -> None:
        addresses_to_leave = []
        for address in addresses:
            room = self._rooms[address]
            if not room.subscribers and room.pin_count == 0:
                del self._rooms[address]
                if room.is_member:
                    addresses_to_leave.append(address)
        if addresses_to_leave:
            self._send_leave(addresses_to_leave)
