"""Taking a key or a prefix off every member's disk."""

from __future__ import annotations

from dataclasses import dataclass
from datetime import datetime
from urllib.parse import urlencode

from .records import Json, optional_time
from .spelling import encode
from .transport import Transport

_PATH = "/v1/erasures"
# How long a member may take to ask all the others, and to delete.
_HELD_SECONDS = 120


@dataclass(frozen=True)
class Erased:
    """What an erasure has deleted, or would."""

    applied: bool
    records: int
    keys: list[str]  # up to 20 of them
    unheard: list[str]  # the members that may have earlier edits: erase again when they are back


@dataclass(frozen=True)
class ErasureFinding:
    """One reason why a site is not clear."""

    place: str
    detail: str
    sure: bool  # the bytes have been seen there
    passing: bool  # it should end with no help


@dataclass(frozen=True)
class ErasureSite:
    """A member or an edge."""

    name: str
    edge: bool
    state: str  # "clear", "holds" or "may_hold"
    findings: list[ErasureFinding]


@dataclass(frozen=True)
class Erasure:
    """Where the erased bytes may still be."""

    author: str
    time: datetime | None
    done: bool  # every site is clear
    passing: bool  # some finding should end with no help, so it is worth asking again
    sites: list[ErasureSite]
    later: list[str]  # up to 20 keys that are live, by edits that the erasure had not seen
    not_covered: list[str]


class EraseCalls:
    """A part of :class:`Client`. Both calls need the admin right."""

    _transport: Transport

    # apply is off since nothing undoes an erasure. Turn it on once the count looks right. See journal/switches.md.
    def erase(
        self, key: str | None = None, *, prefix: str | None = None, apply: bool = False, at_most: int | None = None
    ) -> Erased:
        """Deletes the values, documents, seals and files of a key or a prefix, and has every member purge them.

        Without ``apply`` it only counts them. A prefix needs ``at_most`` too: if it has more live records, the code is
        ``conflict``, and nothing is erased. If it fails midway, call it again.
        """
        body = encode(_given({"key": key, "prefix": prefix, "apply": apply, "at_most": at_most}))
        data = self._transport.call("POST", _PATH, body, held=_HELD_SECONDS, harmless=not apply)[0]
        return Erased(data["applied"], data["records"], data["keys"], data["unheard"])

    def erasure(self, key: str | None = None, *, prefix: str | None = None) -> Erasure:
        """Asks every member about the last erasure of just that key or prefix."""
        query = urlencode(_given({"key": key, "prefix": prefix}))
        data = self._transport.call("GET", f"{_PATH}?{query}", held=_HELD_SECONDS)[0]
        time, sites = optional_time(data, "time"), [_site(site) for site in data["sites"]]
        return Erasure(data["author"], time, data["done"], data["passing"], sites, data["later"], data["not_covered"])


def _given(terms: Json) -> Json:
    return {name: value for name, value in terms.items() if value is not None}


def _site(data: Json) -> ErasureSite:
    findings = [ErasureFinding(f["place"], f["detail"], f["sure"], f["passing"]) for f in data["findings"]]
    return ErasureSite(data["name"], data["edge"], data["state"], findings)
