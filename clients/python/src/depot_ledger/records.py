"""What the API sends and takes, as Python values."""

from __future__ import annotations

import base64
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from .spelling import dumps, loads

Json = dict[str, Any]


@dataclass(frozen=True)
class Sibling:
    """One value that nothing has overwritten. Member, author and time decide nothing."""

    dot: str
    value: bytes
    member: str
    author: str
    time: datetime
    saved_at: datetime | None = None  # at an edge, by its clock; time is then when a member entered it


@dataclass(frozen=True)
class Item:
    """A key's values: none if it has no value, and several if it was edited concurrently."""

    key: str
    context: str
    siblings: list[Sibling]
    etag: str = ""
    partial: bool = False  # the context has seen only the first of the siblings, so a write with it leaves some

    @property
    def values(self) -> list[bytes]:
        return [sibling.value for sibling in self.siblings]


@dataclass(frozen=True)
class FieldValue:
    """One of a field's conflicting values."""

    value: Any
    member: str
    author: str
    time: datetime
    saved_at: datetime | None = None  # at an edge, by its clock; time is then when a member entered it


@dataclass(frozen=True)
class Conflict:
    """A field with different concurrent values. The path is a JSON pointer."""

    path: str
    values: list[FieldValue]


@dataclass(frozen=True)
class Document:
    """A document. ``doc`` is None if there is none, and leaves out the fields in ``conflicts``."""

    key: str
    context: str
    doc: Json | None
    conflicts: list[Conflict]
    etag: str = ""
    partial: bool = False  # concurrent patches have made it too large to read at once, and some of them are left out
    missing: tuple[str, ...] = ()  # the paths of the fields that its schemas require, and that it lacks
    sealed: bool = False  # it has been signed, and its field _seal is the hash of what was
    amended: bool = False  # an edit that the signer had not seen has changed it since


@dataclass(frozen=True)
class Records:
    """The documents and values of one moment, in the order asked, missing ones included."""

    docs: list[Document]
    values: list[Item]


@dataclass(frozen=True)
class Written:
    """A write that is on the replica's disk. Its context has seen it, and nothing concurrent."""

    context: str
    dot: str = ""
    siblings: int = 0  # that a put left; more than one is a conflict
    copies: int = 1  # disks known to hold it


@dataclass(frozen=True)
class Event:
    """One report from a watch: ``"ready"``, ``"change"`` with a record, or ``"reset"``."""

    kind: str
    id: str
    record: Item | Document | None = None


@dataclass(frozen=True)
class Change:
    """One edit from the feed. The value is bytes for a put, and JSON for a patch."""

    key: str
    dot: str
    op: str
    value: Any
    member: str
    author: str
    time: datetime
    batch: str = ""  # shared by the edits that were made as one; no page splits those
    # With include_docs, the edited document as it is now, with no context. It is None for a value's edit,
    # and for a document that did not fit in the page or cannot be decoded: read that by itself.
    document: Document | None = None
    saved_at: datetime | None = None


@dataclass(frozen=True)
class Changes:
    """A page of the feed. Ask again from ``next``: at once if there is ``more``, and otherwise with a ``wait``."""

    changes: list[Change]
    next: str
    more: bool
    # On a page from the start, if the replica has had edits that its feed no longer has: about when the feed now begins.
    gone_before: datetime | None = None


@dataclass(frozen=True)
class Upload:
    """Bytes that one member holds for their sender, for a week, until :meth:`Op.put_file` uses them up."""

    name: str
    size: int
    sha256: str


@dataclass(frozen=True)
class Op:
    """One write in a batch. Make it with a class method."""

    encoded: Json

    @classmethod
    def put(cls, key: str, value: bytes | str, context: str = "") -> Op:
        data = base64.b64encode(as_bytes(value)).decode()
        return cls._make("put", key, context, value_base64=data)

    @classmethod
    def delete(cls, key: str, context: str = "") -> Op:
        return cls._make("delete", key, context)

    @classmethod
    def patch(cls, key: str, patch: Json, context: str = "") -> Op:
        return cls._make("patch", key, context, patch=loads(dumps(patch)))  # a copy, which the caller cannot change

    @classmethod
    def delete_doc(cls, key: str, context: str = "") -> Op:
        return cls._make("delete_doc", key, context)

    @classmethod
    def put_file(cls, key: str, upload: Upload, context: str = "", *, type: str = "") -> Op:
        return cls._make("put_file", key, context, upload=upload.name, sha256=upload.sha256, type=type)

    @classmethod
    def delete_file(cls, key: str, context: str = "") -> Op:
        return cls._make("delete_file", key, context)

    def if_match(self, etag: str) -> Op:
        """Returns the op with a condition: the whole batch fails unless the replica still holds that record."""
        if not etag:
            raise ValueError("if_match needs the etag of a record that exists")
        return Op({**self.encoded, "if_match": etag})

    def if_absent(self) -> Op:
        """Returns the op with a condition: the whole batch fails unless the replica holds nothing for its key."""
        return Op({**self.encoded, "if_none_match": "*"})

    @classmethod
    def _make(cls, op: str, key: str, context: str, **rest: Any) -> Op:
        return cls({"op": op, "key": key, **({"context": context} if context else {}), **rest})


def as_bytes(value: bytes | str) -> bytes:
    """Raises TypeError for a file or an iterator, which a second attempt would find spent, or an array of numbers."""
    if isinstance(value, str):
        return value.encode()
    view = memoryview(value)
    if view.itemsize != 1:
        raise TypeError("a value must be a str or bytes")
    return bytes(view)


def _value(data: Json) -> bytes:
    return base64.b64decode(data["value_base64"]) if "value_base64" in data else as_bytes(data["value"])


def accepted(data: Json) -> tuple[str, str, datetime]:
    return data["member"], data.get("author", ""), datetime.fromisoformat(data["time"].replace("Z", "+00:00"))


def _saved_at(data: Json) -> datetime | None:
    return optional_time(data, "saved_at")


def optional_time(data: Json, name: str) -> datetime | None:
    return datetime.fromisoformat(data[name].replace("Z", "+00:00")) if name in data else None


def parse_item(data: Json) -> Item:
    siblings = [Sibling(s["dot"], _value(s), *accepted(s), _saved_at(s)) for s in data["siblings"]]
    return Item(data["key"], data.get("context", ""), siblings, data.get("etag", ""), data.get("partial", False))


def parse_document(data: Json) -> Document:
    conflicts = [
        Conflict(c["path"], [FieldValue(v.get("value"), *accepted(v), _saved_at(v)) for v in c["values"]])
        for c in data.get("conflicts") or []
    ]
    etag, partial, missing = data.get("etag", ""), data.get("partial", False), tuple(data.get("missing", ()))
    sealed, amended = data.get("sealed", False), data.get("amended", False)
    return Document(data["key"], data.get("context", ""), data.get("doc"), conflicts, etag, partial, missing, sealed, amended)


def parse_written(data: Json, copies: int) -> Written:
    return Written(data["context"], data.get("dot", ""), data.get("siblings", 0), copies)


def parse_change(data: Json) -> Change:
    value = data.get("value") if data["op"] == "patch" or not {"value", "value_base64"} & data.keys() else _value(data)
    document = parse_document(data) if "doc" in data else None
    batch, saved_at = data.get("batch", ""), _saved_at(data)
    return Change(data["key"], data["dot"], data["op"], value, *accepted(data), batch, document, saved_at)
