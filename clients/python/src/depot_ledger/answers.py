"""The one test of whether a replica sent an answer."""

from __future__ import annotations

import gzip
import http.client
from typing import Any

from .errors import DepotError, SessionLost
from .spelling import loads

# All the codes that a replica refuses with. A gateway's problem document has another, or none.
_CODES = """
    bad_request bad_key bad_context no_index unauthenticated forbidden member_removed not_found method_not_allowed
    conflict too_many_siblings not_a_counter not_comparable session_lost position_gone precondition_failed
    not_archived history_gone history_incomplete archive_unreachable overdue
    too_large unsupported_encoding not_held member_only idempotency_mismatch invalid context_required
    outcome_unknown internal compare_required behind home_unreachable syncing index_building overloaded damaged
    disk_full disk_failed undecodable upgrade_required no_keepers upload_mismatch bad_range file_unavailable
    sealed
"""

# The resources under /v1 whose answers need have no session. Each answer has one of these fields.
_SESSIONLESS = {
    "blocks": {"blocks", "person"},
    "indexes": {"indexes", "fields"},
    "issuers": {"issuers", "issuer", "concurrent"},
    "keepers": {"keepers", "members"},
    "roles": {"roles", "grants", "concurrent"},
    "schemas": {"schemas", "schema", "concurrent"},
    "status": {"clock_digest"},
    "validate": {"invalid"},
}

# This keeps a proxy's error page from filling memory.
_PROBLEM_BYTES_MAX = 8 << 20


class InDoubt(DepotError):
    """The replica refused a write that a proxy may have sent before."""


def read_answer(method: str, path: str, response: http.client.HTTPResponse) -> bytes:
    """Returns the body of a replica's success, or raises as :func:`check_session_answer` does."""
    fields = _SESSIONLESS.get(path.split("/")[2])
    if not fields or response.status // 100 != 2 or response.headers.get("Depot-Session"):
        check_session_answer(method, response)
        return _body(response)
    body = _body(response)
    index_deleted = method == "DELETE" and response.status == 204 and path.startswith("/v1/indexes/")  # which delete_index then checks
    if fields & _object(body).keys() or index_deleted:
        return body
    raise _foreign(response)


def check_session_answer(method: str, response: http.client.HTTPResponse) -> None:
    """Passes a success that has a session, and raises a replica's refusal. Anything else is ``unreachable``."""
    kind = response.headers.get_content_type()
    absent = method == "GET" and response.status == 404 and kind == "application/json"
    if (response.status // 100 == 2 or absent) and response.headers.get("Depot-Session"):
        return
    problem = _object(_body(response, _PROBLEM_BYTES_MAX)) if kind == "application/problem+json" else {}
    code = problem.get("code", "")
    if problem.get("status") != response.status or code not in _CODES.split():
        raise _foreign(response)
    make = InDoubt if problem.get("in_doubt") else SessionLost if code == "session_lost" else DepotError
    error = make(code, problem.get("detail") or response.reason, response.status, _retry_after(response))
    error.resume, error.declare = problem.get("resume", ""), problem.get("declare")
    error.key, error.path = problem.get("key", ""), problem.get("path", "")
    raise error


def _foreign(response: http.client.HTTPResponse) -> DepotError:
    detail = f"HTTP {response.status} {response.reason} is not a member's answer"
    return DepotError("unreachable", detail, response.status, _retry_after(response))


def _retry_after(response: http.client.HTTPResponse) -> int:
    wait = response.headers.get("Retry-After", "")
    return int(wait) if wait.isdecimal() else 0


def _body(response: http.client.HTTPResponse, most: int | None = None) -> bytes:
    body = response.read(most)
    return gzip.decompress(body) if response.headers.get("Content-Encoding") == "gzip" else body


def _object(body: bytes) -> dict[str, Any]:
    """Returns a JSON object's fields, and none for any other text."""
    try:
        parsed = loads(body)
    except ValueError:
        return {}
    return parsed if isinstance(parsed, dict) else {}
