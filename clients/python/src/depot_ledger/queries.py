"""Indexes, and the groups and totals that a query counts."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, fields
from decimal import Context, Decimal
from re import fullmatch

from .errors import DepotError
from .records import Json
from .spelling import dumps, loads


@dataclass(frozen=True)
class Index:
    """A declared index, as the replica that was asked has it."""

    name: str
    prefix: str
    fields: list[str]
    state: str  # "building" or "ready"
    progress: float  # from 0 to 1
    documents: int  # that the present or last build has read
    bytes: int
    failing: bool  # it could not be read or saved, and has saved nothing since
    lag_seconds: int  # since it had followed every edit


@dataclass(frozen=True)
class Group:
    """How many documents have one value in a field."""

    value: bool | int | float | str
    count: int


@dataclass(frozen=True)
class Total:
    """What the numbers in one field of some documents add up to."""

    value: bool | int | float | str | None  # of their group, if they are in one
    count: int  # of the documents, skipped or not
    sum: Decimal  # exact
    skipped: int  # whose field is missing, is in conflict, or is no number of at most 38 digits


# A sum has at most 38 digits on each side of its point, and a few more for the number of its documents.
_EXACT = Context(prec=100)


def parse_index(data: Json) -> Index:
    return Index(*(data[field.name] for field in fields(Index)))


def named_path(kind: str, name: str) -> str:
    """Admits no name that a proxy could turn into another path."""
    if not fullmatch(r"[a-zA-Z0-9][a-zA-Z0-9._-]*", name):
        raise DepotError("bad_request", f"{name!r} is not a name of letters, digits, dots, dashes and underscores")
    return f"/v1/{kind}/{name}"


def path_list(paths: Iterable[str]) -> list[str]:
    if isinstance(paths, str):  # or each letter would be a path
        raise TypeError("fields is a list of paths")
    return list(paths)


def add_groups(parts: Iterable[Json]) -> list[Group]:
    """Adds up the parts of an answer by each value's JSON, since to Python True equals 1."""
    counts: Counter[str] = Counter()
    for part in parts:
        counts.update({dumps(group["value"]): group["count"] for group in part["groups"]})
    groups = map(Group, loads("[" + ",".join(counts) + "]"), counts.values())
    return sorted(groups, key=_order)


def add_totals(parts: Iterable[Json]) -> list[Total]:
    """Adds up the groups of an answer's parts, or the parts themselves if they have no groups."""
    totals: dict[str, Total] = {}
    for part in parts:
        name, amount = dumps(part.get("value")), Decimal(dumps(part["sum"]))
        total = Total(part.get("value"), part["count"], amount, part["skipped"])
        if old := totals.get(name):
            total = Total(old.value, old.count + total.count, _EXACT.add(old.sum, amount), old.skipped + total.skipped)
        totals[name] = total
    return sorted(totals.values(), key=_order)


def _order(group: Group | Total) -> tuple[bool, bool, object]:
    return not isinstance(group.value, bool), isinstance(group.value, str), group.value


def checked_path(name: str, path: str) -> str:
    """Refuses an empty path, which would ask for something else."""
    if not path:
        raise DepotError("bad_request", f"{name} needs a path, such as /status")
    return path
