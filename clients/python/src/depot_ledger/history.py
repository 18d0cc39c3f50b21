"""The calls about the past, which any member passes on to an archive."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from urllib.parse import urlencode

from . import records
from .errors import DepotError
from .records import Change, Document, Item, Json
from .spelling import encode
from .transport import Transport

_ARCHIVES_PATH = "/v1/archives"
# How long a member may wait for the archives' statuses.
_STATUSES_SECONDS = 10


@dataclass(frozen=True)
class Gap:
    """Consecutive edits of one member that an archive lacks. They may be of any keys."""

    member: str
    edits: int
    first: str  # the dot of the first
    since: datetime | None
    until: datetime | None


@dataclass(frozen=True)
class Coverage:
    """What an answer about the past may lack."""

    archive: str  # the member that answered
    begins: datetime  # how far back that has these keys
    gaps: list[Gap]  # that may affect the answer
    more_gaps: int  # that are not listed
    awaited: list[str]  # the members whose edits of that time may have yet to reach it
    behind: bool  # anyone's may
    prefixes: list[str]  # empty, unless only these parts of the prefix that was asked about are being archived

    @property
    def complete(self) -> bool:
        """Whether the answer lacks nothing since ``begins``."""
        return not (self.gaps or self.awaited or self.behind or self.prefixes)


@dataclass(frozen=True)
class Difference:
    """One field's values just before an edit, and after. Several are a conflict. A plain value has the empty path."""

    path: str
    before: list[object]
    after: list[object]


@dataclass(frozen=True)
class PastChange:
    """An edit as an archive has it. Its time never puts it before an edit that it replaced."""

    change: Change
    replaces: list[str]  # the dots of the edits that it removed or took fields from
    entered_as: str  # what names an edge's write among those
    stamp: datetime | None  # what its member's clock said, if that is not its time
    lost: bool  # the cluster no longer has it, as after every member has been restored from a backup
    diff: list[Difference] | None  # with diffs, if it could be worked out


@dataclass(frozen=True)
class HistoryPage:
    """Edits by key, documents first, and each key's from the latest back. It may be short or empty before the last."""

    changes: list[PastChange]
    next: str
    coverage: Coverage


class HistoryCalls:
    """A part of :class:`Client`. A time with no zone is local."""

    _transport: Transport

    # diffs gives each edit what it changed. It is off since the archive must then work out the record before each edit.
    # Turn it on to show edits to a person. See journal/archives.md.
    def history(
        self,
        key: str | None = None,
        *,
        prefix: str | None = None,
        author: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
        diffs: bool = False,
        page_size: int = 1000,
        after: str = "",
    ) -> Iterator[HistoryPage]:
        """Yields pages of the past edits of one key, or of a prefix. Look at each page's ``coverage``."""
        times = {name: spell_time(time) for name, time in (("since", since), ("until", until)) if time}
        include = "diff" if diffs else None
        chosen = {"key": key, "prefix": prefix, "author": author, "include": include, "limit": page_size}
        query = {name: value for name, value in chosen.items() if value is not None} | times
        while True:
            data = self._transport.call("GET", "/v1/history?" + urlencode({**query, "after": after}))[0]
            after = data.get("next", "")
            yield HistoryPage([_past_change(change) for change in data["changes"]], after, parse_coverage(data))
            if not after:
                return

    def get_doc_at(self, key: str, at: datetime) -> tuple[Document, Coverage]:
        """Returns the merge of a document's edits that had been made by a time, at any site. It has no context."""
        data = self._read_at("docs", key, at)
        return records.parse_document(data), parse_coverage(data)

    def get_at(self, key: str, at: datetime) -> tuple[Item, Coverage]:
        """As :meth:`get_doc_at`, for a key's values."""
        data = self._read_at("kv", key, at)
        return records.parse_item(data), parse_coverage(data)

    def set_archives(self, members: Sequence[str], *, prefixes: Sequence[str] = ("",), keep: str = "90d") -> Json:
        """Declares the cluster's archives, in place of any others. Like the next two, it needs the admin right."""
        if isinstance(members, str) or isinstance(prefixes, str):
            raise TypeError("members and prefixes must be lists")
        body = encode({"members": list(members), "prefixes": list(prefixes), "keep": keep})
        archives: Json = self._transport.call("PUT", _ARCHIVES_PATH, body, held=_STATUSES_SECONDS)[0]
        return archives

    def archives(self) -> Json:
        """Returns the declaration, which has no members if there is none, and asks each archive how it stands."""
        archives: Json = self._transport.call("GET", _ARCHIVES_PATH, held=_STATUSES_SECONDS)[0]
        return archives

    def delete_archives(self) -> None:
        """Ends the archives. Their files stay on their disks."""
        self._transport.call("DELETE", _ARCHIVES_PATH, parse=bytes)

    def _read_at(self, space: str, key: str, at: datetime) -> Json:
        data: Json = self._transport.call("GET", f"/v1/{space}/?" + urlencode({"key": key, "at": spell_time(at)}))[0]
        if data["key"] != key:
            raise DepotError("bad_key", f"asked for {key!r}, and a proxy answered for {data['key']!r}")
        return data


def spell_time(time: datetime) -> str:
    return (time if time.tzinfo else time.astimezone()).isoformat()


def parse_coverage(data: Json) -> Coverage:
    time = records.optional_time
    gaps = [Gap(g["member"], g["edits"], g["first"], time(g, "since"), time(g, "until")) for g in data["gaps"]]
    begins = datetime.fromisoformat(data["begins"].replace("Z", "+00:00"))
    behind, prefixes = data.get("behind", False), data.get("prefixes", [])
    return Coverage(data["archive"], begins, gaps, data.get("more_gaps", 0), data["awaited"], behind, prefixes)


def parse_diff(data: list[Json]) -> list[Difference]:
    return [Difference(d["path"], d["before"], d["after"]) for d in data]


def _past_change(data: Json) -> PastChange:
    diff = parse_diff(data["diff"]) if "diff" in data else None
    stamp, lost = records.optional_time(data, "stamp"), data.get("lost", False)
    return PastChange(records.parse_change(data), data["replaces"], data.get("entered_as", ""), stamp, lost, diff)
