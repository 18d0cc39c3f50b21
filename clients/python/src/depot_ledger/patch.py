"""JSON merge patches (RFC 7396), with increments."""

from __future__ import annotations

from collections import Counter
from typing import Any

from .errors import DepotError
from .records import Json
from .spelling import dumps, loads

OPERATORS = {"$inc", "$max", "$min"}


def inc(amount: int) -> Json:
    """Returns a field's value in a patch that adds to it. Increments never conflict. An array cannot hold one."""
    return {"$inc": amount}


def maximum(value: float | str) -> Json:
    """Returns a field's value in a patch that keeps the greater of this and what the field holds. It needs no context."""
    return {"$max": value}


def minimum(value: float | str) -> Json:
    """Is like :func:`maximum`, and keeps the lesser."""
    return {"$min": value}


def diff(before: Json, after: Json) -> Json:
    """Returns the patch that names only the fields that differ, as JSON has them: the name 3 is "3", and 1 is not True."""
    if all(isinstance(name, str) for name in after):  # or another name might spell that of an untouched field
        same = {name for name, new in after.items() if name in before and _untouched(before[name], new)}
        before, after = ({name: value for name, value in doc.items() if name not in same} for doc in (before, after))
    return _diff(before, loads(dumps(after)))


def clone(value: Any) -> Any:
    """Copies parsed JSON. Its strings and numbers cannot change, so they are shared."""
    if isinstance(value, dict):
        return {name: clone(member) for name, member in value.items()}
    return [clone(element) for element in value] if isinstance(value, list) else value


def _untouched(old: Any, new: Any) -> bool:
    """Reports whether ``new`` is still a :func:`clone` of ``old``, which is far quicker than writing both."""
    if type(old) is dict is type(new):
        return list(old) == list(new) and all(map(_untouched, old.values(), new.values()))
    if type(old) is list is type(new):
        return len(old) == len(new) and all(map(_untouched, old, new))
    return old is new


def _diff(before: Json, after: Json) -> Json:
    patch: Json = {name: None for name in before if name not in after}
    for name, new in after.items():
        old = before.get(name)
        if isinstance(new, dict) and new.keys() & OPERATORS:
            patch[name] = new  # as it is, so that the replica refuses a bad operand
        elif isinstance(new, dict):
            inner = _diff(old if isinstance(old, dict) else {}, new)
            if inner or not isinstance(old, dict):
                patch[name] = inner
        elif dumps(old) != dumps(new):
            if (added := _operators(new)) and added - _operators(old):
                raise DepotError("bad_request", f"{name} is an array, which is one value and cannot hold a counter, $max or $min")
            patch[name] = new
    return patch


def _operators(value: Any) -> Counter[str]:
    """Counts what looks like an operator inside a value. An array may hold such text as data."""
    if isinstance(value, dict) and value.keys() & OPERATORS:
        return Counter([dumps(value)])
    inner = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return Counter(text for element in inner for text in _operators(element).elements())


def sets(before: Json, after: Json, pointer: str) -> bool:
    """Reports whether a field that a document lacked has been given a value, even None, which no patch would show."""
    return not touches(before, pointer) and touches(after, pointer)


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
