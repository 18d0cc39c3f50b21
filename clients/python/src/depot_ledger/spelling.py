"""JSON whose numbers are written back as they were read, though a float rounds and Python limits an integer's digits."""

from __future__ import annotations

import json
import math
from json.encoder import encode_basestring
from typing import Any

# The fewest digits that sys.set_int_max_str_digits can limit int() to.
DIGITS_MAX = 640

_encode = json.JSONEncoder(ensure_ascii=False, allow_nan=False).encode


class _Spelled:
    """A number that Python would not write as it is stored."""

    text: str

    def __repr__(self) -> str:
        return self.text


class _Float(_Spelled, float):
    pass


class _Integer(_Spelled, int):
    pass


def _spelled(number: _Spelled, text: str) -> _Spelled:
    number.text = text
    return number


def _float(text: str) -> object:
    number = float(text)
    return number if repr(number) == text else _spelled(_Float(number), text)


def _integer(text: str) -> object:
    if len(text) <= DIGITS_MAX and text != "-0":
        return int(text)
    return _spelled(_Integer(-_digits(text[1:]) if text[0] == "-" else _digits(text)), text)


def _digits(text: str) -> int:
    if len(text) <= DIGITS_MAX:
        return int(text)
    low = len(text) // 2
    return int(_digits(text[:-low]) * 10**low + _digits(text[-low:]))


def loads(text: str | bytes) -> Any:
    """Parses JSON. Its numbers are floats and ints, which remember their text where that matters."""
    return json.loads(text, parse_float=_float, parse_int=_integer)


def dumps(value: Any) -> str:
    """Writes JSON, with each number from :func:`loads` as it was read."""
    if isinstance(value, str):
        return encode_basestring(value)
    if type(value) is int:
        return str(value)
    if type(value) is float and math.isfinite(value):
        return repr(value)
    if isinstance(value, _Spelled):
        return value.text
    if isinstance(value, (list, tuple)):
        return "[" + ",".join(map(dumps, value)) + "]"
    if isinstance(value, dict):
        members = {_name(name): dumps(member) for name, member in value.items()}
        if len(members) < len(value):
            raise ValueError('a dict has two keys that are one name in JSON, as 1 and "1" are')
        return "{" + ",".join(f"{name}:{member}" for name, member in members.items()) + "}"
    return _encode(value)


def _name(name: Any) -> str:
    """Writes a name as json does, which takes a number for its text."""
    return encode_basestring(name) if isinstance(name, str) else _encode({name: 0})[1 : -len(": 0}")]


def encode(value: object) -> bytes:
    return dumps(value).encode()
