"""A file's bytes as a stream that outlasts broken connections."""

from __future__ import annotations

import base64
import hashlib
import http.client
import io
import re
import time
from collections.abc import Generator
from typing import Any
from urllib.parse import quote

from .errors import DepotError
from .transport import Transport, backoff, worth_retrying


class FileReader(io.RawIOBase):
    """Reads a file, and goes on from where a connection broke. Close it, as by ``with``.

    If it has read the whole file, it ends only once it has checked the hash. ``context`` has seen this file, and no
    sibling of it.
    """

    id: str
    size: int  # of the whole file
    sha256: str
    type: str
    context: str

    def __init__(self, transport: Transport, path: str, id: str, offset: int, length: int | None) -> None:
        self._chunks: Generator[bytes, None, None] | None = None
        if offset < 0 or (length is not None and length <= 0):
            raise ValueError("the offset cannot be negative, and a length must be above zero")
        self._transport, self._path, self.id, self.context = transport, path, id.lower(), ""
        # It has yet to fetch the bytes from _offset up to _end.
        self._offset, self._end = offset, None if length is None else offset + length
        self._chunks = self._fetch()
        self._pending = memoryview(next(self._chunks, b""))  # which raises any refusal now
        self._ended = False

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if not self._pending and not self._ended:
            self._pending = memoryview(self._next())
        view = memoryview(buffer).cast("B")
        size = min(len(view), len(self._pending))
        view[:size], self._pending = self._pending[:size], self._pending[size:]
        return size

    def readall(self) -> bytes:
        start, self._pending = bytes(self._pending), memoryview(b"")
        return b"".join([start, *iter(self._next, b"")])

    def close(self) -> None:
        if self._chunks:
            self._chunks.close()
        self._chunks = None
        super().close()

    def _next(self) -> bytes:
        if self._chunks is None:  # a generator that has raised would seem to have ended
            raise ValueError("the file is closed, or reading it has failed")
        try:
            chunk = next(self._chunks, b"")
        except BaseException:
            self._chunks = None
            raise
        self._ended = not chunk
        return chunk

    def _fetch(self) -> Generator[bytes, None, None]:
        first, digest = self._offset, hashlib.sha256()
        failures, renewed, moved_at = 0, False, time.monotonic()
        while True:
            try:
                for chunk in self._attempt():
                    digest.update(chunk)
                    yield chunk
                    failures, renewed, moved_at = 0, False, time.monotonic()
                break
            except DepotError as error:
                wait, renew = backoff(failures, error), not renewed and self._transport.may_renew(error)
                if failures == 0:  # the time is for retries, however long the silence was that ended the attempt
                    moved_at = time.monotonic()
                late = time.monotonic() + wait - moved_at >= self._transport.retry_for
                if late or not (renew or worth_retrying(error)):
                    raise
                failures, renewed = failures + 1, renewed or renew
                time.sleep(wait)
        if first == 0 and self._offset == self.size and digest.hexdigest() != self.sha256:
            raise DepotError("damaged", "the file was changed on its way from the member")

    def _attempt(self) -> Generator[bytes, None, None]:
        path = self._path + ("&id=" + quote(self.id, safe="") if self.id else "")
        wanted = f"bytes={self._offset}-{self._end - 1 if self._end else ''}" if self._offset or self._end else ""
        with self._transport.stream(path, {"Range": wanted}) as response:
            at, end = self._describe(response)
            while self._offset < end:
                chunk = response.read(min(256 << 10, end - at))
                if not chunk:
                    raise DepotError("unreachable", f"the file broke off after {self._offset} bytes")
                at, chunk = at + len(chunk), chunk[max(self._offset - at, 0) :]  # a proxy may drop a Range
                if chunk:
                    self._offset = at
                    yield chunk

    def _describe(self, response: http.client.HTTPResponse) -> tuple[int, int]:
        """Takes in an answer's headers. Returns where its bytes begin, and where those that are wanted end."""
        headers = response.headers
        digest = re.fullmatch(r"sha-256=:(\S{44}):", headers.get("Repr-Digest", ""))
        first = re.match(r"bytes (\d+)-", headers.get("Content-Range", "") if response.status == 206 else "bytes 0-")
        id, size = headers.get("Depot-File-Id", ""), headers.get("Depot-File-Size", "")
        if not (digest and first and size.isdecimal()) or int(first[1]) > self._offset or id != (self.id or id):
            raise DepotError("unreachable", "the answer is not the file", response.status)
        self.id, self.size, self.sha256 = id, int(size), base64.b64decode(digest[1]).hex()
        self.type, self.context = headers.get("Content-Type", ""), self.context or headers.get("Depot-Context", "")
        return int(first[1]), min(self._end or self.size, self.size)
