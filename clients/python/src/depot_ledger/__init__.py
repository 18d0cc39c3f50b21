"""A client for one Depot Ledger replica. Start with :class:`Client`."""

from .client import Client
from .errors import DepotError, OutcomeUnknown, SessionLost
from .patch import inc, maximum, minimum
from .queries import Group, Index
from .records import Change, Changes, Conflict, Document, Event, FieldValue, Item, Op, Records, Sibling, Written

__all__ = [
    "Change", "Changes", "Client", "Conflict", "DepotError", "Document", "Event", "FieldValue", "Group", "Index",
    "Item", "Op", "OutcomeUnknown", "Records", "SessionLost", "Sibling", "Written", "inc", "maximum", "minimum",
]
