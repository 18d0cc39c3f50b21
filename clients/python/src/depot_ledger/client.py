"""The client's calls."""

from __future__ import annotations

import copy
import re
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any
from urllib.parse import quote, urlencode

from . import records
from .erase import EraseCalls
from .errors import DepotError, OutcomeUnknown
from .expiry import ExpiryCalls
from .files import FileCalls
from .history import HistoryCalls
from .patch import clone, diff, sets, touches
from .queries import Group, Index, Total, add_groups, add_totals, checked_path, named_path, parse_index, path_list
from .records import Changes, Document, Event, Item, Json, Op, Records, Written
from .resolve import ResolveCalls
from .seals import SealCalls
from .spelling import encode, loads
from .transport import QUERY_PATH, READ_PATH, Token, Transport, backoff, worth_retrying
from .undo import UndoCalls

# A quiet watch carries a comment every 15 seconds, so a longer silence is a dead connection.
WATCH_SILENCE_SECONDS = 45

# The keys that have nothing for a proxy to tidy: no slashes to merge or strip, no dots to resolve,
# no case to fold and no escapes to decode.
PLAIN_KEY = re.compile(r"[a-z0-9_-]+(/[a-z0-9_-]+)*")

# Saves round trips once a scan has proved long. Unless the caller chooses, its first page has 100 keys.
LATER_PAGE_SIZE = 1000


class Client(EraseCalls, ExpiryCalls, FileCalls, HistoryCalls, ResolveCalls, SealCalls, UndoCalls):
    """A client that is pinned to one replica.

    It carries the replica's session from call to call, so it reads its own writes. Failed calls are
    retried for ``retry_for`` seconds, and a retry never makes a second version. Threads may share it.
    ``ca`` is the path of the cluster authority's certificate, for an https URL.

    ``token`` may be a function, which is asked before each request. It should keep its token, and renew that shortly before
    it expires. A call whose token is refused asks once more. A watch that has begun goes on asking for ``retry_for``.

    Every write takes these options:

    * ``idempotency_key`` names it, so that it can be sent again after :class:`OutcomeUnknown`.
    * ``copies`` waits up to five seconds for that many disks to hold it. See ``Written.copies``.
    * ``if_match`` (a record's ``etag``) or ``if_absent`` makes it conditional, at this replica only.
    """

    def __init__(self, url: str, token: Token, *, ca: str | None = None, retry_for: float = 30, timeout: float = 30) -> None:
        self._transport = Transport(url, token, ca, retry_for, timeout)

    @property
    def session(self) -> str:
        """The latest session that the replica gave. Keep it across restarts of the program."""
        return self._transport.session

    @session.setter
    def session(self, session: str) -> None:
        self._transport.session = session

    @property
    def behind(self) -> float | None:
        """The seconds by which the replica last said that it was behind, or None if it was current."""
        return self._transport.behind

    def close(self) -> None:
        """Closes the calling thread's connection."""
        self._transport.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    # Documents

    def get_doc(self, key: str) -> Document:
        """Reads a document. One that does not exist is not an error: its ``doc`` is None."""
        return records.parse_document(self._read("docs", key))

    def patch(self, key: str, patch: Json, context: str = "", **options: Any) -> Written:
        """Applies a JSON merge patch. With no context it may only add fields, or increment."""
        return self._write("PATCH", _path("docs", key), encode(patch), context, **options)

    def update(self, key: str, change: Callable[[Json], object], **options: Any) -> Written | None:
        """Reads a document, lets ``change`` edit it in place, and sends only the fields that changed.

        It returns None if none did, and then awaits no ``copies``, but a precondition must still hold.
        To add to a number, set the field to ``inc(n)``. A field in conflict
        is missing from what ``change`` sees. Setting it raises ``unseen_conflict``, since that would
        discard values that nobody was shown: resolve it with :meth:`get_doc` and :meth:`patch`.
        It raises ``partial`` for a document that is too large to read whole.

        Sent again with its ``idempotency_key``, an update that was made is a different patch. It then raises an
        :class:`OutcomeUnknown` whose cause is ``idempotency_mismatch``, which says that the first write with that key was made.
        """
        read = self.get_doc(key)
        after = clone(read.doc or {})
        if not read.partial:
            change(after)
        refusal = None
        try:
            patch = _patch_for(read, after)
        except DepotError as error:
            if not options.get("idempotency_key"):
                raise
            patch, refusal = {}, error
        if not patch:
            matches = (None,) if read.doc is None else (None, "*", read.etag)
            if not refusal and options.get("if_match") in matches and (read.doc is None or not options.get("if_absent")):
                return None
            # The replica refuses this, and knows whether an earlier attempt was made.
            options = {**options, "if_match": '""', "if_absent": False}
        try:
            return self.patch(key, patch, read.context, **options)
        except DepotError as error:
            if refusal and error.code == "precondition_failed":
                raise refusal from None
            if error.code != "idempotency_mismatch":
                raise
            detail = "a write with this idempotency key has been made, so if that was this update, do not send it again"
            raise OutcomeUnknown(detail, options["idempotency_key"]) from error

    def delete_doc(self, key: str, context: str, **options: Any) -> Written:
        """Removes the fields that the context had seen. A concurrent change survives."""
        return self._write("DELETE", _path("docs", key), None, context, **options)

    def scan_docs(
        self, prefix: str = "", *, after: str = "", until: str = "", reverse: bool = False,
        conflicts: bool = False, page_size: int | None = None, contexts: bool = True,
    ) -> Iterator[Document]:
        """Yields documents as :meth:`scan` does values."""
        chosen = _query(prefix=prefix, until=until, reverse=reverse, conflicts=conflicts, contexts=_unless(contexts))
        return map(records.parse_document, self._scan("docs", after, chosen, page_size))

    # Indexes and queries

    # scan is off since it reads every document. Turn it on for a question that is asked once. See journal/indexes.md.
    def query(
        self, prefix: str = "", where: Json | None = None, *, fields: Iterable[str] | None = None, reverse: bool = False,
        scan: bool = False, index: str = "", page_size: int = 100, contexts: bool = True,
    ) -> Iterator[Document]:
        """Yields each document that matches once, in its index's order, fetching pages as they are needed.

        ``where`` is like ``{"/batch": "B0042", "/due": {"$lt": "2027-02-01"}}``. A field in conflict matches by every one
        of its values. ``fields`` leaves each document only those paths, and no context. If no index is ready it raises
        ``no_index`` or ``index_building``, unless ``scan`` lets it read every document, which takes minutes among millions.
        If the caller spends over two minutes on one page, it may raise ``position_gone``, and must begin again.
        """
        shape = {"fields": None if fields is None else path_list(fields), "reverse": reverse, "limit": page_size, "contexts": contexts}
        pages = self._parts(prefix=prefix, where=where, scan=scan, index=index, **shape)
        return (records.parse_document(item) for page in pages for item in page["items"])

    def count(self, prefix: str = "", where: Json | None = None, *, scan: bool = False, index: str = "") -> int:
        """Returns how many documents :meth:`query` would yield."""
        return sum(part["count"] for part in self._parts(prefix=prefix, where=where, scan=scan, index=index, count=True))

    def groups(self, prefix: str = "", where: Json | None = None, *, by: str, scan: bool = False, index: str = "") -> list[Group]:
        """Counts those documents by their booleans, numbers and strings at a path. A conflict counts under each value."""
        return add_groups(self._parts(prefix=prefix, where=where, scan=scan, index=index, group=checked_path("by", by)))

    def sum(self, prefix: str = "", where: Json | None = None, *, of: str, scan: bool = False, index: str = "") -> Total:
        """Adds up those documents' numbers at a path. It is quick if one index has that field and those of ``where``."""
        return add_totals(self._parts(prefix=prefix, where=where, scan=scan, index=index, sum=checked_path("of", of)))[0]

    def sums(self, prefix: str = "", where: Json | None = None, *, of: str, by: str, scan: bool = False, index: str = "") -> list[Total]:
        """Does as :meth:`sum` for each of the :meth:`groups`."""
        parts = self._parts(prefix=prefix, where=where, scan=scan, index=index, sum=checked_path("of", of), group=checked_path("by", by))
        return add_totals(group for part in parts for group in part["groups"])

    def csv(
        self, prefix: str = "", where: Json | None = None, *, fields: Iterable[str] | None = None, count: bool = False,
        by: str = "", of: str = "", reverse: bool = False, scan: bool = False, index: str = "",
    ) -> bytes:
        """Returns a whole answer as a file for a spreadsheet, in which no text is taken for a formula, a number or a date.

        It has a row for each document and a column for each of ``fields``, or else the totals of :meth:`count`, :meth:`groups`,
        :meth:`sum` or :meth:`sums`. Those come only once the replica has them all, so a long scan may need a longer timeout.
        """
        shape = {"fields": None if fields is None else path_list(fields), "count": count, "group": by, "sum": of, "reverse": reverse}
        query = {"prefix": prefix, "where": where, "scan": scan, "index": index, "format": "csv", **shape}
        return bytes(self._transport.call("POST", QUERY_PATH, encode(query), parse=bytes)[0])

    def create_index(self, name: str, fields: Iterable[str], *, prefix: str = "") -> Index:
        """Declares an index, which every replica then builds. It needs admin rights, and may be repeated."""
        return parse_index(self._transport.call("PUT", named_path("indexes", name), encode({"prefix": prefix, "fields": path_list(fields)}))[0])

    def indexes(self) -> list[Index]:
        """Lists the declared indexes, and how far this replica has built each."""
        return list(map(parse_index, self._transport.call("GET", "/v1/indexes")[0]["indexes"]))

    def delete_index(self, name: str) -> None:
        """Removes an index from every replica. It needs admin rights."""
        self._transport.call("DELETE", named_path("indexes", name), parse=bytes)
        try:  # that answer is a bare 204, which a proxy could have sent
            if any(index.name == name for index in self.indexes()):
                raise DepotError("unreachable", f"the delete was answered, but the index {name} is still listed")
        except DepotError as error:
            raise OutcomeUnknown(f"the write may have been made: {error}", "") from error

    # Values

    def get(self, key: str) -> Item:
        """Reads a key. One with no value is not an error: it has no siblings."""
        return records.parse_item(self._read("kv", key))

    def put(self, key: str, value: bytes | str, context: str = "", **options: Any) -> Written:
        """Stores a value in place of exactly those that the context had seen."""
        return self._write("PUT", _path("kv", key), records.as_bytes(value), context, **options)

    def delete(self, key: str, context: str, **options: Any) -> Written:
        """Removes exactly the values that the context had seen."""
        return self._write("DELETE", _path("kv", key), None, context, **options)

    def scan(
        self, prefix: str = "", *, after: str = "", until: str = "", reverse: bool = False,
        conflicts: bool = False, page_size: int | None = None, contexts: bool = True,
    ) -> Iterator[Item]:
        """Yields keys in byte order, fetching pages as they are needed. It is not a snapshot.

        It begins after the key ``after``, and ends with the key ``until``. ``reverse`` goes from the greatest to the least.
        ``contexts=False`` leaves the contexts empty. Use it for a scan that only reads: it makes a page
        several times smaller while a member is long away. See journal/long-absence.md.
        """
        chosen = _query(prefix=prefix, until=until, reverse=reverse, conflicts=conflicts, contexts=_unless(contexts))
        return map(records.parse_item, self._scan("kv", after, chosen, page_size))

    # Both

    def read(self, *, docs: Iterable[str] = (), values: Iterable[str] = ()) -> Records:
        """Reads up to 1,000 keys at one moment, so it shows all of a batch or none."""
        if isinstance(docs, str) or isinstance(values, str):  # or each letter would be read
            raise TypeError("docs and values are lists of keys")
        data, _ = self._transport.call("POST", READ_PATH, encode({"docs": list(docs), "values": list(values)}))
        return Records(list(map(records.parse_document, data["docs"])), list(map(records.parse_item, data["values"])))

    def scan_keys(
        self, prefix: str = "", *, docs: bool = False, after: str = "", until: str = "", reverse: bool = False,
        conflicts: bool = False, page_size: int = 1000,
    ) -> Iterator[str]:
        """Yields only the keys of what :meth:`scan` would, or :meth:`scan_docs`."""
        chosen = _query(prefix=prefix, until=until, reverse=reverse, conflicts=conflicts, keys_only=True)
        return (item["key"] for item in self._scan("docs" if docs else "kv", after, chosen, page_size))

    def batch(self, ops: Iterable[Op], **options: Any) -> list[Written]:
        """Makes writes to distinct keys, all or none. Every replica shows them all at once."""
        data, copies = self._send("POST", "/v1/batch", encode({"ops": [op.encoded for op in ops]}), "", **options)
        return [records.parse_written(result, copies) for result in data["results"]]

    def watch(self, prefix: str = "", *, docs: bool = False, after: str = "", contexts: bool = True) -> Iterator[Event]:
        """Yields changes for ever, from now or after an earlier event's ID. It reconnects by itself.

        To mirror a prefix, scan it at ``"ready"`` and at each ``"reset"``. ``contexts`` is as in :meth:`scan`.
        """
        path = "/v1/watch?" + _query(prefix=prefix, docs=docs, contexts=_unless(contexts))
        parse: Callable[[Json], Item | Document] = records.parse_item
        if docs:
            parse = records.parse_document
        announced, failures = False, 0
        refused_at: float | None = None  # when its token was first refused, since the last event
        while True:
            try:
                for fields in _events(self._transport.lines(path, {"Last-Event-ID": after}, WATCH_SILENCE_SECONDS)):
                    kind, after, failures, refused_at = fields["event"], fields.get("id", after), 0, None
                    # A change's ID begins with a session that covers it. Another event's may only echo one of a lost disk.
                    if kind == "change" and fields.get("id"):
                        self._transport.merge_session(re.split(r"[.~]", after)[0])
                    if kind != "ready" or not announced:
                        announced = True
                        yield Event(kind, after, parse(loads(fields["data"])) if kind == "change" else None)
            except DepotError as error:
                if not self._transport.may_renew(error):
                    if not worth_retrying(error):
                        raise
                elif refused_at is None:
                    refused_at = time.monotonic()
                elif not announced or time.monotonic() - refused_at >= self._transport.retry_for:
                    raise
                time.sleep(backoff(failures, error))
                failures += 1

    # include_docs saves a read for each edit. It is off since a page then took 10 ms, and not 2.3. Turn it on to keep a
    # copy of the documents. See journal/reads-and-the-feed.md.
    def changes(
        self, after: str = "now", *, prefix: str = "", limit: int = 1000, wait: float = 0, include_docs: bool = False,
    ) -> Changes:
        """Returns a page of every edit after a position. An empty position is the oldest edit still kept.

        If there is none, it waits for one for ``wait`` seconds, up to 60. ``include_docs`` sets ``Change.document``.
        """
        data = self._changes(after, prefix, limit, wait, include_docs, loads)
        changes = [records.parse_change(change) for change in data["changes"]]
        return Changes(changes, data["next"], data["more"], records.optional_time(data, "gone_before"))

    def changes_json(
        self, after: str = "now", *, prefix: str = "", limit: int = 1000, wait: float = 0, include_docs: bool = False,
    ) -> str:
        """Returns the page of :meth:`changes` as the API's JSON, for a database that parses it faster than Python can."""
        text: str = self._changes(after, prefix, limit, wait, include_docs, bytes.decode)
        return text

    def status(self) -> Json:
        """Returns the replica's account of itself. It answers while syncing too."""
        status: Json = self._transport.call("GET", "/v1/status")[0]
        return status

    def _changes(self, after: str, prefix: str, limit: int, wait: float, include_docs: bool, parse: Callable[[bytes], Any]) -> Any:
        extras = {"wait": f"{wait:f}s" if wait else "", "include": "doc" if include_docs else ""}
        query = _query(after=after, prefix=prefix, limit=limit, **extras)
        return self._transport.call("GET", "/v1/changes?" + query, held=max(wait, 0), parse=parse)[0]

    def _parts(self, where: Json | None, **query: Any) -> Iterator[Json]:
        query["where"] = {} if where is None else copy.deepcopy(where)  # every page must ask the same
        while True:
            part, _ = self._transport.call("POST", QUERY_PATH, encode(query))
            yield part
            if not part.get("next"):
                return
            query["after"] = part["next"]

    def _read(self, space: str, key: str) -> Json:
        data: Json = self._transport.call("GET", _path(space, key))[0]
        if data.get("key", key) != key:
            raise DepotError("bad_key", f"asked for {key!r}, and a proxy answered for {data['key']!r}")
        return data

    # conflicts finds them by an index: reading all took 12 s for 40 million values. It is off so that nothing is left out unasked.
    # Turn it on to list what needs resolving. See journal/conflict-index.md.
    def _scan(self, space: str, after: str, chosen: str, page_size: int | None) -> Iterator[Json]:
        while True:
            query = "&".join(filter(None, [chosen, _query(after=after, limit=page_size)]))
            page, _ = self._transport.call("GET", f"/v1/{space}?{query}")
            yield from page["items"]
            if not (after := page.get("next", "")):
                return
            page_size = page_size or LATER_PAGE_SIZE

    # if_absent orders one replica's writers; that gain was not measured. It is off since most writes replace something.
    # Turn it on to claim a key. See journal/conditional-writes-and-copies.md.
    def _write(self, method: str, path: str, body: bytes | None, context: str, **options: Any) -> Written:
        return records.parse_written(*self._send(method, path, body, context, **options))

    def _send(
        self, method: str, path: str, body: bytes | None, context: str, *,
        idempotency_key: str = "", copies: int = 0, if_match: str | None = None, if_absent: bool = False,
        content_type: str = "",
    ) -> tuple[Json, int]:
        if if_match == "":  # or the write would be made unconditionally
            raise ValueError("if_match needs the etag of a record that exists")
        data, headers = self._transport.call(method, path, body, {
            "Content-Type": content_type,
            "Depot-Context": context,
            "Idempotency-Key": idempotency_key,
            "Depot-Copies": str(copies or ""),
            "If-Match": if_match or "",
            "If-None-Match": "*" if if_absent else "",
        })
        return data, int(headers.get("Depot-Copies", 1))


def _patch_for(read: Document, after: Json) -> Json:
    """Returns the patch that turns a document into ``after``, unless that would replace something that was not shown."""
    if read.partial:
        raise DepotError("partial", f"{read.key} is too large to read whole")
    before = read.doc or {}
    patch = diff(before, after)
    spelled = loads(encode(after)) if read.conflicts else {}  # with the name 3 as "3"
    for conflict in read.conflicts:
        if touches(patch, conflict.path) or sets(before, spelled, conflict.path):
            raise DepotError("unseen_conflict", f"{conflict.path} of {read.key} has values that were not shown")
    return patch


def _path(space: str, key: str) -> str:
    """Puts any key that is not plain in the query, which proxies pass on as it is."""
    return f"/v1/{space}/" + (key if PLAIN_KEY.fullmatch(key) else "?key=" + quote(key, safe=""))


def _query(**parameters: str | int | bool | None) -> str:
    return urlencode({name: "true" if value is True else value for name, value in parameters.items() if value})


def _unless(wanted: bool) -> str:
    """Spells a parameter that is true by default."""
    return "" if wanted else "false"


def _events(lines: Iterator[str]) -> Iterator[dict[str, str]]:
    """Groups the lines of a stream of server-sent events."""
    fields: dict[str, str] = {}
    for line in lines:
        if line:
            name, _, value = line.partition(":")
            fields[name] = value.removeprefix(" ")
        else:
            if "event" in fields:
                yield fields
            fields = {}
