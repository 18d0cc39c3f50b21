"""The calls that sign documents, and read what was signed. Only a member offers them."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any
from urllib.parse import quote, urlencode

from .records import Json, Written, accepted
from .spelling import encode


@dataclass(frozen=True)
class Seal:
    """A document as somebody signed it. No write changes or removes one. In a scan, the last two are None."""

    key: str
    doc: Json
    member: str
    author: str
    time: datetime
    in_force: bool | None  # false once the document has been deleted, or sealed again with other content
    differs: list[str] | None  # the paths at which the document is not as it was signed


class SealCalls:
    """A part of :class:`Client`."""

    # These are the client's.
    _read: Callable[[str, str], Json]
    _write: Callable[..., Written]
    _scan: Callable[[str, str, str, int | None], Iterator[Json]]

    def seal(self, key: str, patch: Json | None = None, **options: Any) -> Written:
        """Signs a document as a patch leaves it. Later patches and deletes raise ``sealed``.

        Give ``if_match`` the etag of the read that the signer was shown, or ``if_absent`` to create the document.
        It needs the seal right, and a patch needs edit too, or create. Signing other content than a seal in force
        needs amend.
        """
        body = encode({} if patch is None else {"patch": patch})
        return self._write("POST", "/v1/seals/?key=" + quote(key, safe=""), body, "", **options)

    def seals(self, key: str) -> list[Seal]:
        """Returns all that has been signed under a key, even if its document has been deleted."""
        return _parse(self._read("seals", key))

    def scan_seals(self, prefix: str = "", *, after: str = "", page_size: int | None = None) -> Iterator[Seal]:
        """Yields the seals of every key that has a prefix, in the order of the keys."""
        for item in self._scan("seals", after, urlencode({"prefix": prefix}), page_size):
            yield from _parse(item)

    def delete_sealed(self, key: str, context: str, **options: Any) -> Written:
        """Deletes a document that may be sealed. It needs the amend right too. The seals stay."""
        return self._write("DELETE", "/v1/docs/?amend=true&key=" + quote(key, safe=""), None, context, **options)


def _parse(item: Json) -> list[Seal]:
    return [Seal(item["key"], s["doc"], *accepted(s), s.get("in_force"), s.get("differs")) for s in item["seals"]]
