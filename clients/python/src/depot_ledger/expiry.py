"""Deleting documents once the time in a field has passed."""

from __future__ import annotations

from dataclasses import dataclass
from datetime import datetime

from .queries import named_path
from .records import Json, optional_time
from .spelling import encode
from .transport import Transport

_KEYS_SHOWN = 20


@dataclass(frozen=True)
class OverdueCount:
    """What an expiry would make of its documents."""

    cutoff: datetime | None  # the member's time, less the grace
    documents: int
    overdue: int  # those that would be deleted
    sealed: int  # those that would be, but for their seals
    undated: int  # those with no time in the field
    keys: list[str]  # up to 20 of the overdue


class ExpiryCalls:
    """A part of :class:`Client`. Expiries are the API's own JSON objects. Every call needs the admin right."""

    _transport: Transport

    def put_expiry(self, name: str, *, prefix: str, field: str, grace: str = "", by: list[str] | None = None) -> Json:
        """Has the documents under a prefix deleted once the time in ``field``, a JSON Pointer, is over ``grace`` old.

        With no ``grace`` it keeps the one that it has, or else takes "7d".
        It begins at once. The first of the members ``by`` that is in reach does the deleting: by default, this one.
        """
        body: Json = {"prefix": prefix, "field": field, "grace": grace}
        if by is not None:
            body["by"] = by
        stored: Json = self._transport.call("PUT", named_path("expiries", name), encode(body))[0]
        return stored

    def expiries(self) -> list[Json]:
        """Lists them by name, each with its ``state`` and how many documents it has ``deleted``."""
        listed: list[Json] = self._transport.call("GET", "/v1/expiries")[0]["expiries"]
        return listed

    def delete_expiry(self, name: str) -> None:
        """Ends an expiry, and its refusal of patches."""
        self._transport.call("DELETE", named_path("expiries", name), parse=bytes)

    def count_overdue(self, *, prefix: str, field: str, grace: str = "7d") -> OverdueCount:
        """Reads every document under the prefix, and changes nothing. No expiry need be declared."""
        pages: list[Json] = []
        while not pages or pages[-1].get("next"):
            body = {"prefix": prefix, "field": field, "grace": grace, "after": pages[-1]["next"] if pages else ""}
            pages.append(self._transport.call("POST", "/v1/overdue", encode(body), harmless=True)[0])
        documents, overdue, sealed, undated = (
            sum(page[count] for page in pages) for count in ("documents", "overdue", "sealed", "undated")
        )
        keys = [key for page in pages for key in page["keys"]][:_KEYS_SHOWN]
        return OverdueCount(optional_time(pages[-1], "cutoff"), documents, overdue, sealed, undated, keys)
