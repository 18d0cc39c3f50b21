"""A client for one Depot Ledger replica. Start with :class:`Client`."""

from .client import Client
from .download import FileReader
from .erase import Erased, Erasure, ErasureFinding, ErasureSite
from .errors import DepotError, OutcomeUnknown, SessionLost
from .expiry import OverdueCount
from .files import File, FileItem
from .history import Coverage, Difference, Gap, HistoryPage, PastChange
from .patch import inc, maximum, minimum
from .queries import Group, Index, Total
from .records import Change, Changes, Conflict, Document, Event, FieldValue, Item, Op, Records, Sibling, Upload, Written
from .resolve import Decision, ResolvePage, Side
from .seals import Seal
from .undo import LeftField, UndoOp, UndoPage

__all__ = [
    "Change", "Changes", "Client", "Conflict", "Coverage", "DepotError", "Difference", "Document", "Event",
    "FieldValue", "Gap", "Group", "HistoryPage", "Index", "Item", "Op", "OutcomeUnknown", "PastChange", "Records",
    "SessionLost", "Sibling", "Written", "inc", "maximum", "minimum",
    "File", "FileItem", "FileReader", "Seal", "Total", "Upload",
    "Decision", "ResolvePage", "Side", "LeftField", "UndoOp", "UndoPage",
    "Erased", "Erasure", "ErasureFinding", "ErasureSite", "OverdueCount",
]
