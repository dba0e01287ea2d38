"""The encoding and limits of the WebSocket protocol, and the checks of what the application passes in.

A node closes a connection that sends a malformed frame, which would fail every other request too.
"""

import json
import math
from collections.abc import Mapping
from typing import Any

import msgpack

from ._errors import CurlewError

PROTOCOL_VERSION = 2
FEATURES = {"moves": True, "progress": True, "recordEnds": True}
MAX_REQUEST_BYTES = 4 * 1024 * 1024
MAX_NESTING_DEPTH = 64
MAX_NAME_BYTES = 128
MAX_ROOM_ADDRESS_BYTES = 256
MAX_ROOMS_PER_CONNECTION = 4096
MAX_REQUESTS_PER_CONNECTION = 1024
BIGINT_EXTENSION_TYPE = 1
BIGINT_BYTES = 8

Fields = dict[str, Any]


def encode_value(value: object) -> bytes:
    message: bytes = msgpack.packb(value)
    return message


def decode_extension(extension_type: int, data: bytes) -> int:
    if extension_type != BIGINT_EXTENSION_TYPE or len(data) != BIGINT_BYTES:
        raise ValueError(f"extension type {extension_type} with {len(data)} bytes is not a bigint")
    return int.from_bytes(data, "big", signed=True)


def decode_frame(message: str | bytes) -> tuple[str, Fields]:
    """Returns the frame's name and fields."""
    # A gateway that refuses a connection before `hello` cannot know its encoding, and sends JSON.
    frame = json.loads(message) if isinstance(message, str) else msgpack.unpackb(message, ext_hook=decode_extension)
    [(name, fields)] = frame.items()
    return name, fields


class FrameAssembler:
    """Decodes one socket's messages, and joins those that follow a `parts` frame."""

    def __init__(self) -> None:
        self._part_count = 0
        self._parts: list[bytes] = []

    def decode_message(self, message: str | bytes) -> tuple[str, Fields]:
        """Returns the frame that `message` holds or completes, or `progress` for any earlier part."""
        if self._part_count > 0:
            if isinstance(message, str):
                raise TypeError("a part is a text message, expected a binary one")
            self._parts.append(message)
            if len(self._parts) < self._part_count:
                return "progress", {}
            message, self._parts = b"".join(self._parts), []
        name, fields = decode_frame(message)
        self._part_count = fields["count"] if name == "parts" else 0
        return name, fields


def check_identifier(parameter: str, text: str, max_bytes: int) -> str:
    try:
        byte_count = len(str.encode(text))
    except (TypeError, UnicodeEncodeError):
        raise CurlewError("malformed_request", f"{parameter} must be a well-formed string") from None
    if byte_count > max_bytes:
        raise CurlewError("request_too_large", f"{parameter} has {byte_count} bytes, and the limit is {max_bytes}")
    return text


def copy_call(name: str, args: Mapping[str, object] | None) -> Fields:
    return {
        "name": check_identifier("name", name, MAX_NAME_BYTES),
        "args": copy_value({} if args is None else args, "args"),
    }


def is_plain_scalar(value: object) -> bool:
    """Returns True for the common values that need neither a copy nor a path for an error."""
    if type(value) is str:
        return value.isascii()
    if type(value) is int:
        return -(2**63) <= value < 2**63
    return math.isfinite(value) if type(value) is float else value is None or type(value) is bool


def copy_value(value: object, path: str, depth: int = 0) -> object:
    """Returns a deep copy, so that a resend has the same arguments even if the application changes them."""
    if type(value) is dict and depth < MAX_NESTING_DEPTH and all(type(key) is str and key.isascii() for key in value):
        return {
            key: item if is_plain_scalar(item) else copy_value(item, f"{path}.{key}", depth + 1)
            for key, item in value.items()
        }
    match value:
        case int() if not -(2**63) <= value < 2**63:
            problem = "is out of range, expected a signed 64-bit integer"
        case float() if not math.isfinite(value):
            problem = f"is {value}, expected a finite number"
        case None | int() | float():
            return value
        case str():
            try:
                value.encode()
                return value
            except UnicodeEncodeError:
                problem = "has an unpaired surrogate"
        case bytes() | bytearray() | memoryview():
            return bytes(value)
        case list() | tuple() | Mapping() if depth == MAX_NESTING_DEPTH:
            problem = f"is nested deeper than {MAX_NESTING_DEPTH} levels"
        case list() | tuple():
            return [
                item if is_plain_scalar(item) else copy_value(item, f"{path}[{index}]", depth + 1)
                for index, item in enumerate(value)
            ]
        case Mapping() if all(isinstance(key, str) for key in value):
            return {
                copy_value(key, f"a key of {path}"): copy_value(item, f"{path}.{key}", depth + 1)
                for key, item in value.items()
            }
        case Mapping():
            problem = "has a key that is not a string"
        case _:
            problem = f"has type {type(value).__name__}, which cannot be sent"
    raise CurlewError("invalid_arguments", f"{path} {problem}")
