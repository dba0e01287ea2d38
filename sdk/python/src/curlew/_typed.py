"""Calls and room addresses that carry their types. Generated code returns them."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Generic, TypeVar

Result_co = TypeVar("Result_co", covariant=True)
Event_co = TypeVar("Event_co", covariant=True)


@dataclass(frozen=True)
class QueryCall(Generic[Result_co]):
    """A query's name and arguments. The type parameter is its result."""

    name: str
    args: Mapping[str, object] = field(default_factory=dict)


@dataclass(frozen=True)
class MutationCall(Generic[Result_co]):
    """A mutation's name and arguments. The type parameter is its result."""

    name: str
    args: Mapping[str, object] = field(default_factory=dict)


@dataclass(frozen=True)
class Room(Generic[Event_co]):
    """A room's address, such as `zone:42`. The type parameter is the union of its `Event` types."""

    address: str
