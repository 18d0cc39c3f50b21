"""Sessions, which let a replica notice that it has gone back in time."""

from __future__ import annotations

import base64
import struct


def merge_sessions(held: str, sent: str, given: str) -> str:
    """Returns a list, with commas between, of the latest session of each incarnation.

    The given session replaces those that were sent, since the replica has checked them. Any other came from an
    overlapping call. If that is of another incarnation, a restore may have undone either, so both are kept.
    """
    kept = []
    for session in held.split(","):
        if not session or session in sent.split(","):
            continue
        (position, incarnation), (given_position, given_incarnation) = _moment(session), _moment(given)
        if incarnation != given_incarnation:
            kept.append(session)
        elif position > given_position:
            given = session
    return ",".join([*kept, given])


def _moment(session: str) -> tuple[int, int]:
    """Returns a session's position and incarnation, or zeros if it is malformed."""
    try:
        position, incarnation = struct.unpack_from(">QQ", base64.urlsafe_b64decode(session[12:36]))
    except (ValueError, struct.error):
        return 0, 0
    return position, incarnation
