"""What a call raises."""

from __future__ import annotations

from typing import Any


class DepotError(Exception):
    """A call failed. A write that raises this was not made, unless it is an :class:`OutcomeUnknown`.

    Branch on ``code``: it is one of the API's codes, or ``"unreachable"`` if no answer came from a replica, though a proxy may have sent its own.
    With ``"position_gone"``, ``resume`` is the first position in the feed after the gap.
    With ``"no_index"``, ``declare`` has the arguments for a ``create_index`` that would serve the query, if any would.
    With ``"invalid"``, ``key`` is the document, and ``path`` a JSON Pointer to what its schema does not allow.
    """

    def __init__(self, code: str, detail: str, status: int = 0, retry_after: float = 0) -> None:
        super().__init__(f"{detail} ({code})")
        self.code = code
        self.status = status
        self.retry_after = retry_after
        self.resume = self.key = self.path = ""
        self.declare: dict[str, Any] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        """Lets a worker process hand the error to its parent. The default would call ``__init__`` with only the message."""
        return type(self).__new__, (type(self), *self.args), self.__dict__


class OutcomeUnknown(DepotError):
    """A write may or may not have been made.

    To find out, send it again with ``idempotency_key``: to the same replica, within ten minutes.
    """

    def __init__(self, detail: str, idempotency_key: str) -> None:
        super().__init__("outcome_unknown", detail)
        self.idempotency_key = idempotency_key


class SessionLost(DepotError):
    """The replica's disk went back in time. Set ``client.session = ""``, and read again what you depend on."""
