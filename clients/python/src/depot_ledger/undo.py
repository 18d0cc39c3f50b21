"""Taking back one author's edits."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime

from .history import Coverage, Difference, parse_coverage, parse_diff, spell_time
from .records import Json
from .spelling import encode
from .transport import Transport

# How long a member may take to plan and write one page.
PAGE_SECONDS = 20


@dataclass(frozen=True)
class UndoOp:
    """The write that puts one record right."""

    op: str  # "put", "delete", "patch" or "delete_doc"
    key: str
    diff: list[Difference]


@dataclass(frozen=True)
class LeftField:
    """A field that an undo leaves for a person."""

    key: str
    document: bool
    path: str
    now: list[object]
    old: list[object]  # which stay away
    reason: str  # "overwritten", "order_unknown", "was_conflict", "too_large", "changing", or a refused write's code
    detail: str


@dataclass(frozen=True)
class UndoPage:
    """What an undo does to some records, by key and documents first. It may be empty before the last."""

    applied: bool  # the ops have been made
    edits: int  # counts the chosen edits of the page's records
    ops: list[UndoOp]
    left: list[LeftField]
    next: str
    coverage: Coverage


class UndoCalls:
    """A part of :class:`Client`. A time with no zone is local."""

    _transport: Transport

    # apply is off since a wrong author or time would take back good edits: turn it on once the dry run looks right.
    # Turn despite_gaps on only for a gap that will never be filled. See journal/switches.md and journal/undo.md.
    def undo(
        self,
        key: str | None = None,
        *,
        author: str,
        since: datetime,
        until: datetime | None = None,
        prefix: str | None = None,
        apply: bool = False,
        despite_gaps: bool = False,
        page_size: int = 1000,
        after: str = "",
    ) -> Iterator[UndoPage]:
        """Takes back an author's edits of one key, or of a prefix, a page at a time. It keeps everybody else's.

        It writes only with ``apply``, and only as far as its pages are taken. To finish one that has stopped, run it
        again: nothing is written twice. ``despite_gaps`` goes on though the archive lacks edits, and so may bring back
        a value that one of those removed.
        """
        times = {"since": spell_time(since), "until": until and spell_time(until)}
        chosen = {"author": author, "key": key, "prefix": prefix, "limit": page_size, **times}
        body = {name: value for name, value in chosen.items() if value is not None}
        while True:
            request = encode({**body, "apply": apply, "despite_gaps": despite_gaps, "after": after})
            page = _page(self._transport.call("POST", "/v1/undo", request, held=PAGE_SECONDS, harmless=not apply)[0])
            yield page
            after = page.next
            if not after:
                return


def _page(data: Json) -> UndoPage:
    ops = [UndoOp(op["op"], op["key"], parse_diff(op["diff"])) for op in data["ops"]]
    left = [
        LeftField(f["key"], f["document"], f["path"], f["now"], f["old"], f["reason"], f["detail"])
        for f in data["left"]
    ]
    return UndoPage(data["applied"], data["edits"], ops, left, data.get("next", ""), parse_coverage(data))
