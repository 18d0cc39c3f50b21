"""The calls for files, and for their keepers."""

from __future__ import annotations

import contextlib
import hashlib
import io
import uuid
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import IO, Any, Union
from urllib.parse import quote, urlencode

from . import records
from .access import AccessCalls
from .download import FileReader
from .errors import DepotError, OutcomeUnknown
from .queries import named_path
from .records import Json, Op, Upload, Written
from .transport import Transport

# A file of up to this size is saved in one call, as a value is.
_SMALL_BYTES = 1 << 20
# This much of a larger one is held in memory, and sent in one call.
_PIECE_BYTES = 4 << 20

Source = Union[bytes, bytearray, memoryview, IO[bytes]]
Progress = Callable[[int], object]


@dataclass(frozen=True)
class File:
    """One save of a file. Its record is at every member, and its bytes are at a few."""

    id: str  # new with each save
    size: int
    sha256: str
    type: str
    here: bool  # the member that answered has the bytes, and needs no link to give them
    context: str  # has seen this sibling and no other; empty for a key that has over 32
    member: str
    author: str
    time: datetime


@dataclass(frozen=True)
class FileItem:
    """A file's key: it has no siblings if there is no such file, and several after concurrent saves."""

    key: str
    context: str
    siblings: list[File]
    etag: str = ""


class FileCalls(AccessCalls):
    """A part of :class:`Client`. Files have keys of their own, as documents do."""

    # These are the client's.
    _write: Callable[..., Written]
    _scan: Callable[[str, str, str, int | None], Iterator[Json]]
    batch: Callable[..., list[Written]]

    def put_file(
        self,
        key: str,
        data: Source,
        context: str = "",
        *,
        type: str = "",
        progress: Progress | None = None,
        **options: Any,
    ) -> Written:
        """Saves bytes, or the rest of a binary file, in place of exactly the files that the context had seen.

        It returns once the bytes and the record are on the member's disk, link or no link. It sends a large file in
        pieces, and goes on from where a connection broke. ``progress`` is told how many bytes have arrived.
        """
        source = _readable(data)
        start = _fill(source, _SMALL_BYTES + 1)
        if len(start) <= _SMALL_BYTES:
            written = self._write("PUT", _file_path(key), start, context, content_type=type, **options)
            if progress:
                progress(len(start))
            return written
        conditions = {name: options.pop(name) for name in ("if_match", "if_absent") if name in options}
        upload = _Uploader(self._transport, "", key, progress).run(source, start)
        try:
            op = Op.put_file(key, upload, context, type=type)
            if conditions.get("if_match") is not None:
                op = op.if_match(conditions["if_match"])
            return self.batch([op.if_absent() if conditions.get("if_absent") else op], **options)[0]
        except Exception as error:
            if not isinstance(error, OutcomeUnknown):
                _abandon(self._transport, upload.name)
            raise

    def upload(self, data: Source, *, name: str = "", key: str = "", progress: Progress | None = None) -> Upload:
        """Sends a file's bytes, for :meth:`Op.put_file` to save in a batch with other writes, within a week.

        With the ``name`` of an upload that has failed, even in another run of the program, it goes on from there. If
        the bytes differ it raises ``upload_mismatch``. With the ``key``, the member refuses at once what it would
        otherwise refuse at the end.
        """
        return _Uploader(self._transport, name, key, progress).run(_readable(data), b"")

    def delete_upload(self, name: str) -> None:
        """Gives an upload's room back. One that does not exist is no error."""
        try:
            self._transport.call("DELETE", _upload_path(name), parse=bytes, harmless=True)
        except DepotError as error:
            if error.code != "not_found":
                raise

    def open_file(self, key: str, *, id: str = "", offset: int = 0, length: int | None = None) -> FileReader:
        """Begins to read a file, or a part of it. ``id`` chooses among siblings, which otherwise raise ``conflict``.

        A member that lacks the bytes fetches them as they are read, or raises ``file_unavailable``.
        """
        return FileReader(self._transport, _file_path(key), id, offset, length)

    def get_file(self, key: str, *, id: str = "", offset: int = 0, length: int | None = None) -> bytes:
        """Returns all that :meth:`open_file` gives."""
        with self.open_file(key, id=id, offset=offset, length=length) as reader:
            return reader.readall()

    def stat_file(self, key: str) -> FileItem:
        """Reads a file's record, and none of its bytes."""
        return _parse_item(self._transport.call("GET", _file_path(key) + "&meta=true")[0])

    def scan_files(
        self, prefix: str = "", *, after: str = "", conflicts: bool = False, page_size: int | None = None
    ) -> Iterator[FileItem]:
        """Yields the records of files as :meth:`scan` does values."""
        chosen = urlencode({"prefix": prefix, "conflicts": "true" if conflicts else "false"})
        return map(_parse_item, self._scan("files", after, chosen, page_size))

    def delete_file(self, key: str, context: str, **options: Any) -> Written:
        """Removes exactly the files that the context had seen."""
        return self._write("DELETE", _file_path(key), None, context, **options)

    def put_keepers(
        self, name: str, members: Iterable[str], *, prefix: str = "", copies: int = 0, keep_deleted: str = ""
    ) -> Json:
        """Declares which members keep the files under a prefix. The defaults are two copies, and "30d"."""
        if isinstance(members, str):  # or each letter would be a member
            raise TypeError("members is a list of names")
        body = {"prefix": prefix, "members": list(members), "copies": copies, "keep_deleted": keep_deleted}
        return self._declare("keepers", name, body)

    def keepers(self) -> list[Json]:
        return self._declarations("keepers")

    def delete_keepers(self, name: str) -> None:
        self._transport.call("DELETE", named_path("keepers", name), parse=bytes)


class _Uploader:
    def __init__(self, transport: Transport, name: str, key: str, progress: Progress | None) -> None:
        self.transport, self.progress, self.named = transport, progress, bool(name)
        self.name = name or uuid.uuid4().hex
        self.query = "?" + urlencode({"for": key}) if key else ""
        self.hash = hashlib.sha256()  # of the bytes that have been read
        self.has: Json = {"received": 0}  # as the member last said

    def run(self, source: IO[bytes], start: bytes) -> Upload:
        try:
            if self.named:
                self._resume(source)
            piece = start + _fill(source, _PIECE_BYTES - len(start))
            while piece or "sha256" not in self.has:
                self.hash.update(piece)
                self._send(piece)
                self._confirm()
                piece = _fill(source, _PIECE_BYTES)
        except Exception:
            if not self.named:
                _abandon(self.transport, self.name)
            raise
        return Upload(self.name, self.has["received"], self.has["sha256"])

    def _ask(self) -> None:
        self.has = self.transport.call("GET", _upload_path(self.name))[0]

    def _resume(self, source: IO[bytes]) -> None:
        try:
            self._ask()
        except DepotError as error:
            if error.code == "not_found":
                return
            raise
        for offset in range(0, self.has["received"], _PIECE_BYTES):
            self.hash.update(_fill(source, min(_PIECE_BYTES, self.has["received"] - offset)))
        self._confirm()

    def _confirm(self) -> None:
        if self.has["sha256"] != self.hash.hexdigest():
            raise DepotError("upload_mismatch", f"the upload {self.name} has other bytes than these")
        if self.progress:
            self.progress(self.has["received"])

    def _send(self, piece: bytes) -> None:
        """The member keeps whatever part of a piece arrives, so even a line too slow for a whole one gets it there."""
        began = self.has["received"]
        end = began + len(piece)
        while True:
            first = self.has["received"]
            headers = {"Content-Range": f"bytes {first}-{end - 1}/*" if piece else ""}
            try:
                path = _upload_path(self.name) + self.query
                self.has = self.transport.call("PUT", path, piece[first - began :], headers, harmless=True)[0]
                return
            except DepotError as error:
                if error.code == "unreachable":
                    with contextlib.suppress(DepotError):
                        self._ask()
                if self.has["received"] <= first:
                    raise
                if self.has["received"] >= end:
                    return


def _abandon(transport: Transport, name: str) -> None:
    """Tries once to delete an upload. If that fails, the upload goes after a week."""
    with contextlib.suppress(DepotError):
        transport.call("DELETE", _upload_path(name), parse=bytes, harmless=True, retry_for=0)


def _readable(data: Source) -> IO[bytes]:
    if isinstance(data, (bytes, bytearray, memoryview)):
        return io.BytesIO(data)
    if not hasattr(data, "read"):  # a str could be meant as a path or as the contents
        raise TypeError('a file is bytes, or is opened as by open(path, "rb")')
    return data


def _fill(source: IO[bytes], size: int) -> bytes:
    """Reads so many bytes, or all that are left. A pipe may give fewer at a time."""
    parts: list[bytes] = []
    while size > 0:
        part = source.read(size)
        if not isinstance(part, bytes):
            raise TypeError("a file must be opened in binary mode, and must block")
        if not part:
            break
        parts.append(part)
        size -= len(part)
    return b"".join(parts)


def _file_path(key: str) -> str:
    """Puts the key in the query, which proxies pass on as it is."""
    return "/v1/files/?key=" + quote(key, safe="")


def _upload_path(name: str) -> str:
    return "/v1/uploads/" + quote(name, safe="")


def _parse_item(data: Json) -> FileItem:
    siblings = [
        File(s["id"], s["size"], s["sha256"], s["type"], s["here"], s.get("context", ""), *records.accepted(s))
        for s in data["siblings"]
    ]
    return FileItem(data["key"], data.get("context", ""), siblings, data.get("etag", ""))
