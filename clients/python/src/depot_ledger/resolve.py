"""Settling many conflicts by one rule."""

from __future__ import annotations

import base64
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Literal

from .records import Json
from .spelling import encode
from .transport import Transport
from .undo import PAGE_SECONDS


@dataclass(frozen=True)
class Side:
    """One of a conflict's values."""

    value: object  # a field's value, or a plain value's bytes
    member: str
    author: str
    time: datetime  # when it was saved, at its edge if it has one


@dataclass(frozen=True)
class Decision:
    """What a rule makes of one conflict."""

    key: str
    path: str | None  # None for a plain value
    kept: Side | None  # None if the conflict stays
    dropped: list[Side]
    left: str  # why it stays


@dataclass(frozen=True)
class ResolvePage:
    """Decisions by key, documents first. It may be empty before the last."""

    applied: bool  # what is kept has been written
    decisions: list[Decision]
    next: str


class ResolveCalls:
    """A part of :class:`Client`."""

    _transport: Transport

    # apply is off since a rule discards values that a person should see first. Turn it on once the dry run looks right.
    # See journal/switches.md.
    def resolve(
        self,
        prefix: str,
        prefer: str,
        *,
        fields: Sequence[str] = (),
        only: Literal["docs", "values"] | None = None,
        apply: bool = False,
        page_size: int = 1000,
        after: str = "",
    ) -> Iterator[ResolvePage]:
        """Settles conflicts a page at a time, and leaves those that the rule does not decide.

        ``prefer`` is "member:NAME", "author:NAME", "greatest", "least", or by the sites' clocks "latest" or "earliest".
        ``fields`` chooses only documents' conflicts at or inside some paths, such as "/status". It writes only with
        ``apply``, and only as far as its pages are taken. A page whose answer is lost is asked for again, and then
        lacks what was settled.
        """
        if isinstance(fields, str):
            raise TypeError("fields must be a list")
        body = {"prefix": prefix, "prefer": prefer, "fields": list(fields), "apply": apply, "limit": page_size}
        while True:
            request = encode({**body, "after": after, **({"only": only} if only else {})})
            data = self._transport.call("POST", "/v1/resolve", request, held=PAGE_SECONDS, harmless=not apply)[0]
            after = data.get("next", "")
            yield ResolvePage(data["applied"], [_decision(decision) for decision in data["decisions"]], after)
            if not after:
                return


def _decision(data: Json) -> Decision:
    path = data.get("path")
    kept = _side(data["kept"], path) if "kept" in data else None
    dropped = [_side(side, path) for side in data.get("dropped", [])]
    return Decision(data["key"], path, kept, dropped, data.get("left", ""))


def _side(data: Json, path: str | None) -> Side:
    if "value_base64" in data:
        value = base64.b64decode(data["value_base64"])
    else:
        value = data["value"].encode() if path is None else data["value"]
    return Side(value, data["member"], data["author"], datetime.fromisoformat(data["time"].replace("Z", "+00:00")))
