"""JSON merge patches (RFC 7396), with increments."""

from __future__ import annotations

import json

from .records import Json


def inc(amount: int) -> Json:
    """Returns a field's value in a patch that adds to it. Increments never conflict."""
    return {"$inc": amount}


def diff(before: Json, after: Json) -> Json:
    """Returns the patch that names only the fields that differ."""
    patch: Json = {name: None for name in before if name not in after}
    for name, new in after.items():
        old = before.get(name)
        if isinstance(old, dict) and isinstance(new, dict):
            if inner := diff(old, new):
                patch[name] = inner
        elif json.dumps(old) != json.dumps(new):  # since 1 == True in Python
            patch[name] = new
    return patch


def touches(patch: Json, pointer: str) -> bool:
    """Reports whether a patch names the field at a JSON pointer, or replaces an object around it."""
    for escaped in pointer.split("/")[1:]:
        name = escaped.replace("~1", "/").replace("~0", "~")
        if name not in patch:
            return False
        if not isinstance(patch[name], dict):
            return True
        patch = patch[name]
    return True
