"""Applies the patches of live queries, which `docs/protocol.md` specifies."""

from typing import Any

from ._protocol import Fields


def apply_patch(old: object, patch: Fields) -> Any:
    """Returns the new value, which shares its unchanged parts with `old`.

    Raises:
        ValueError: If `patch` does not fit `old`.
    """
    match patch, old:
        case {"set": value}, _:
            return value
        case {"items": list() as steps}, list() as items:
            return [item for step in steps for item in apply_step(items, step)]
        case {"fields": dict() as changes}, dict() as fields:
            merged = fields | {key: apply_patch(fields.get(key), change) for key, change in changes.items()}
            removed_keys = set(patch.get("remove", ()))
            keys = patch.get("keys", merged)
            if all(key in merged for key in keys):
                return {key: merged[key] for key in keys if key not in removed_keys}
    raise ValueError("a patch does not fit the previous result")


def apply_step(items: list[Any], step: object) -> list[Any]:
    match step:
        case [int() as start, int() as count] if 0 <= start <= start + count <= len(items):
            return items[start : start + count]
        case {"from": int() as index} if 0 <= index < len(items) and isinstance(step, dict):
            return [apply_patch(items[index], step)]
        case {"set": value, **other_fields} if not other_fields:
            return [value]
    raise ValueError(f"a step of a patch does not fit an array of {len(items)} items")
