"""Indexes, and the groups that a query counts."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, fields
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
    return sorted(groups, key=lambda g: (not isinstance(g.value, bool), isinstance(g.value, str), g.value))
