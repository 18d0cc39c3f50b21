"""HTTP to one replica: its session, and retries that never write twice."""

from __future__ import annotations

import contextlib
import http.client
import os
import random
import re
import selectors
import socket
import ssl
import threading
import time
import uuid
import zlib
from collections.abc import Callable, Iterator
from typing import Any, Union
from urllib.parse import quote, urlsplit

from .answers import InDoubt, check_session_answer, read_answer
from .errors import DepotError, OutcomeUnknown
from .session import merge_sessions
from .spelling import loads

# A replica remembers an idempotency key for ten minutes. Retrying for half of
# that leaves room for a last attempt that is slow to arrive.
RETRY_SECONDS_MAX = 300

# What a connection that breaks, or an answer that is cut short, raises.
BROKEN = (OSError, http.client.HTTPException, ValueError, EOFError, zlib.error)

# The calls that are POSTs and write nothing.
READ_PATH, QUERY_PATH, VALIDATE_PATH = "/v1/read", "/v1/query", "/v1/validate"

Token = Union[str, Callable[[], str]]


class NotSent(DepotError):
    """The request never left."""


def backoff(failures: int, error: DepotError) -> float:
    """Returns a wait with jitter, so that clients refused together do not return together."""
    return error.retry_after + min(0.025 * 2.0 ** min(failures, 16), 2) * random.uniform(0.5, 1)


def _countdown(seconds: float) -> Callable[[], float]:
    """Returns a function that says how many are left, by whichever clock has fewer.

    The monotonic one stands still while a laptop sleeps, as the replica's ten minutes do not, and the wall clock can be set back.
    """
    wall, monotonic = time.time(), time.monotonic()
    return lambda: seconds - max(time.time() - wall, time.monotonic() - monotonic)


def worth_retrying(error: DepotError) -> bool:
    if error.code == "unreachable":  # a redirect, or a proxy's refusal of this very request, would only come again
        return not 300 <= error.status < 500 or error.status in (404, 408, 429)
    return error.status >= 500 and error.code != "undecodable"


def _may_have_landed(error: DepotError) -> bool:
    if error.code == "unreachable":
        return not isinstance(error, NotSent)
    return isinstance(error, InDoubt) or (error.status >= 500 and error.status != 503)


# Held while a session is compared and replaced. A child process must not inherit it held.
_keeping = threading.Lock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_keeping.acquire, after_in_parent=_keeping.release, after_in_child=_keeping.release)


def _check_headers(headers: dict[str, str]) -> None:
    """Refuses what http.client cannot send, with an error that says that nothing was. It never shows a token."""
    for name, value in headers.items():
        if bad := re.search(r"[^\t\x20-\x7e\x80-\xff]", value):
            raise NotSent("bad_request", f"the header {name} cannot hold the character U+{ord(bad[0]):04X}")


def _closed_by_peer(idle: socket.socket) -> bool:
    """A replica sends nothing between answers, so an idle connection that can be read has ended."""
    with selectors.DefaultSelector() as selector:
        selector.register(idle, selectors.EVENT_READ)
        return bool(selector.select(0))


class Transport:
    """Keeps one connection for each thread of each process."""

    def __init__(self, url: str, token: Token, ca: str | None, retry_for: float, timeout: float) -> None:
        self.url = urlsplit(url)
        if self.url.scheme not in ("http", "https") or not self.url.netloc:
            raise ValueError(f"{url!r} is not a URL like http://127.0.0.1:7400")
        self.base_path = quote(self.url.path.rstrip("/"), safe="/%:@!$&'()*+,;=")
        self.token = token
        # With no line between, compressing a page only takes time.
        self.coding = "identity" if re.fullmatch(r"localhost|::1|127(\.\d+){3}", self.url.hostname or "") else "gzip"
        self.tls = ssl.create_default_context(cafile=ca) if self.url.scheme == "https" else None
        self.retry_for = min(retry_for, RETRY_SECONDS_MAX)
        self.timeout = timeout
        self.session = ""
        self.behind: float | None = None
        self.local = threading.local()

    def call(
        self, method: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None, held: float = 0,
        parse: Callable[[bytes], Any] = loads, harmless: bool = False, retry_for: float | None = None,
    ) -> tuple[Any, http.client.HTTPMessage]:
        """Sends a request until it is answered, refused for good, or out of time.

        ``held`` is how many seconds the replica is asked to wait, which count against no limit.
        A ``harmless`` call changes no record, and may be repeated freely.
        """
        headers = {"Accept-Encoding": self.coding, **(headers or {})}
        write = not harmless and method != "GET" and path not in (READ_PATH, QUERY_PATH, VALIDATE_PATH)
        if write and not headers.get("Idempotency-Key"):
            headers["Idempotency-Key"] = uuid.uuid4().hex
            headers["Idempotency-First-Attempt"] = "true"
        left = _countdown((self.retry_for if retry_for is None else retry_for) + held)
        failures, in_doubt, renewed = 0, False, False
        while True:
            try:
                return self._attempt(method, path, body, headers, left if in_doubt else None, held, parse)
            except DepotError as error:
                # A refusal speaks only for its own attempt, so doubt is never cleared.
                in_doubt = in_doubt or write and _may_have_landed(error)
                if in_doubt:
                    headers.pop("Idempotency-First-Attempt", None)
                wait, failures = backoff(failures, error), failures + 1
                renew = not renewed and self.may_renew(error)
                renewed = renewed or renew
                if (renew or worth_retrying(error)) and wait < left():
                    time.sleep(wait)
                    if left() > 0:
                        continue
                if in_doubt:
                    raise OutcomeUnknown(f"the write may have been made: {error}", headers["Idempotency-Key"]) from error
                raise

    def may_renew(self, error: DepotError) -> bool:
        """Returns whether asking for a token again could cure an error."""
        return callable(self.token) and error.code == "unauthenticated"

    def _authorized(self, headers: dict[str, str]) -> dict[str, str]:
        try:
            token = (self.token() if callable(self.token) else self.token).strip()
        except Exception as error:
            raise NotSent("unauthenticated", f"cannot get a token: {error}") from error
        return {"Authorization": f"Bearer {token}", **headers}

    def _attempt(
        self, method: str, path: str, body: bytes | None, headers: dict[str, str], left: Callable[[], float] | None,
        held: float, parse: Callable[[bytes], Any],
    ) -> tuple[Any, http.client.HTTPMessage]:
        headers = self._authorized(headers)  # first, since it may take long
        connection = self._own_connection()
        try:
            self._connect(connection)
            connection.sock.settimeout(self.timeout + held)
            if left and left() <= 0:  # a pause may also come while a connection is being made
                raise NotSent("unreachable", "it is too late to send the write again")
            began = self.session
            response = self._send(connection, method, path, body, {"Depot-Session": began, **headers})
            data = parse(read_answer(method, path, response))
            self._keep_session(began, response)
            return data, response.headers
        except BaseException as error:
            connection.close()
            if isinstance(error, BROKEN):
                raise DepotError("unreachable", f"no answer from {self.url.netloc}: {error}") from error
            raise

    def lines(self, path: str, headers: dict[str, str], silence: float) -> Iterator[str]:
        """Yields a stream's whole lines, on a connection of its own. It ends only by raising."""
        headers, connection = self._authorized(headers), self._new_connection(silence)
        try:
            self._connect(connection)
            began = self.session
            response = self._send(connection, "GET", path, None, {"Depot-Session": began, **headers})
            check_session_answer("GET", response)
            for number, line in enumerate(response):
                if number == 0:
                    self._keep_session(began, response)
                if line.endswith(b"\n"):
                    yield line.decode().rstrip("\r\n")
            raise DepotError("unreachable", f"{self.url.netloc} ended the stream")
        except BROKEN as error:
            raise DepotError("unreachable", f"the stream from {self.url.netloc} broke: {error}") from error
        finally:
            connection.close()

    @contextlib.contextmanager
    def stream(self, path: str, headers: dict[str, str]) -> Iterator[http.client.HTTPResponse]:
        """Makes one attempt at a GET whose body is read bit by bit. Meanwhile the thread's other calls use another connection."""
        headers = self._authorized({"Accept-Encoding": "identity", **headers})
        connection = self._own_connection()
        self.local.connection, response = self._new_connection(self.timeout), None
        try:
            self._connect(connection)
            began = self.session
            response = self._send(connection, "GET", path, None, {"Depot-Session": began, **headers})
            check_session_answer("GET", response)
            self._keep_session(began, response)
            yield response
        except BROKEN as error:
            raise DepotError("unreachable", f"the answer of {self.url.netloc} broke off: {error}") from error
        finally:
            if response and response.isclosed() and not response.length and self._own_connection().sock is None:
                self.local.connection = connection
            else:
                connection.close()

    def _own_connection(self) -> http.client.HTTPConnection:
        if getattr(self.local, "process", None) != os.getpid():  # a child that shared its parent's would read others' answers
            self.local.connection, self.local.process = self._new_connection(self.timeout), os.getpid()
        connection: http.client.HTTPConnection = self.local.connection
        return connection

    def close(self) -> None:
        if connection := getattr(self.local, "connection", None):
            connection.close()

    def _new_connection(self, timeout: float) -> http.client.HTTPConnection:
        if self.tls:
            return http.client.HTTPSConnection(self.url.netloc, timeout=timeout, context=self.tls)
        return http.client.HTTPConnection(self.url.netloc, timeout=timeout)

    def _connect(self, connection: http.client.HTTPConnection) -> None:
        try:
            if connection.sock is not None and _closed_by_peer(connection.sock):
                connection.close()
            if connection.sock is None:
                connection.connect()
        except ssl.SSLCertVerificationError as error:
            raise NotSent("untrusted", f"the certificate of {self.url.netloc} is not trusted: {error}") from error
        except BROKEN as error:
            raise NotSent("unreachable", f"cannot connect to {self.url.netloc}: {error}") from error

    def _send(
        self, connection: http.client.HTTPConnection, method: str, path: str, body: bytes | None, headers: dict[str, str]
    ) -> http.client.HTTPResponse:
        headers = {k: v for k, v in headers.items() if v}
        _check_headers(headers)
        try:
            connection.request(method, self.base_path + path, body, headers)
        except (ConnectionError, ssl.SSLEOFError):
            pass  # a replica that refuses a token hangs up without reading the body, and its answer is waiting
        return connection.getresponse()

    def _keep_session(self, began: str, response: http.client.HTTPResponse) -> None:
        """Needs some of the body to have come, since http.client takes a connection's end for that of the headers."""
        if session := response.headers.get("Depot-Session"):
            behind = response.headers.get("Depot-Behind")
            self.behind = None if behind is None else float(behind)
            self.merge_session(session, began)

    def merge_session(self, given: str, sent: str = "") -> None:
        with _keeping:
            self.session = merge_sessions(self.session, sent, given)
