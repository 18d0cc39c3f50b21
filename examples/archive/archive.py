"""Keeps every edit of the wagons' documents in SQLite, long after the depots have trimmed it.

A wagon is a document such as {"status": "in service", "parts": {"BP-4471": {"kind": "brake pad"}}}.

    archive.py FILE follow         keeps the archive up to date, until Ctrl-C
    archive.py FILE update         does so once
    archive.py FILE who PART       who fitted or removed this part?
    archive.py FILE where PART     which wagons have it?

It needs the Python client, and DEPOT_URL and DEPOT_TOKEN in the environment. Keep it at
one member, and start that with a --keep-changes longer than the archive is ever stopped.
"""

from __future__ import annotations

import os
import sqlite3
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any

from depot_ledger import Client, DepotError, Document, SessionLost
from depot_ledger.spelling import dumps, loads

PREFIX = "wagon/"

# A power cut may undo the last few transactions. Each has its position, so their edits are fetched again.
SCHEMA = """
    pragma journal_mode = wal; -- so that it can be read while it follows
    pragma synchronous = normal;
    pragma temp_store = memory;
    create table if not exists edits (dot text primary key, wagon, op, patch, member, author, time);
    create table if not exists wagons (wagon text primary key, doc);
    create table if not exists gaps (noticed);
    create table if not exists position (only integer primary key check (only = 1), next);
    create temp table page (dot, wagon, op, patch, member, author, time, doc, conflicts, doc_omitted);
"""
# An edit's outcome is its wagon as the depot then had it. The wagons are stale until they have been copied, and after a gap.
SCHEMA_2 = """
    begin immediate;
    alter table edits add outcome;
    alter table wagons add conflicts;
    alter table position add stale default true;
    pragma user_version = 2;
    commit;
"""

# SQLite takes a page of the feed apart several times faster than Python does, and keeps each number's digits.
READ_PAGE = """
    insert into page select
        json_extract(value, '$.dot'), json_extract(value, '$.key'), json_extract(value, '$.op') as op,
        json_extract(value, '$.value'), json_extract(value, '$.member'), ifnull(json_extract(value, '$.author'), ''),
        json_extract(value, '$.time'), json_extract(value, '$.doc'), json_extract(value, '$.conflicts'),
        json_extract(value, '$.doc_omitted')
    from json_each(?, '$.changes') where op in ('patch', 'delete_doc')
"""
PAGE_END = "select json_extract(:page, '$.next'), json_extract(:page, '$.more')"
SAVE_EDITS = "insert or ignore into edits select dot, wagon, op, patch, member, author, time, null from page order by rowid"
# Concurrent patches do not simply apply in turn, so the depot merges them, and sends the result.
SAVE_WAGONS = """
    insert into wagons select wagon, doc, conflicts from page order by wagon, rowid
    on conflict (wagon) do update set doc = excluded.doc, conflicts = excluded.conflicts
"""
STATE = "json_object('doc', json(doc), 'conflicts', json(conflicts))"
# A null or a delete takes only what its author had seen, so only the merged wagon shows what it did.
SAVE_OUTCOMES = f"""
    update edits set outcome = (select {STATE} from wagons where wagon = edits.wagon)
    where dot in (select dot from page where rowid in (
        select max(rowid) from page group by wagon having max(op = 'delete_doc' or patch like '%null%')
    ))
"""

EDITS = "select op, patch, outcome, author, wagon, member, time from edits order by rowid"
WAGONS = f"select wagon, {STATE} from wagons"
WHERE = f"""
    {WAGONS} where json_array_length(conflicts) or exists (select 1 from json_each(doc, '$.parts') where key = ?)
    order by wagon
"""

Row = tuple[str, ...]


def as_row(wagon: Document) -> Row:
    conflicts = [{"path": c.path, "values": [{"value": v.value} for v in c.values]} for c in wagon.conflicts]
    return wagon.key, dumps(wagon.doc), dumps(conflicts)


def copy_wagons(db: sqlite3.Connection, depot: Client) -> None:
    """Copies the wagons as they are. The position has been taken first, so that no edit falls between the two."""
    db.execute("delete from wagons")
    db.executemany("insert into wagons values (?, ?, ?)", map(as_row, depot.scan_docs(PREFIX, page_size=1000, contexts=False)))
    db.execute(f"""
        insert into edits (wagon, op, patch, outcome)
        select wagon, 'found', doc, iif(json_array_length(conflicts), {STATE}, null) from wagons
    """)


def save_page(db: sqlite3.Connection, depot: Client, page: str, more: bool) -> None:
    db.execute("delete from page")
    db.execute(READ_PAGE, (page,))
    db.execute(SAVE_EDITS)
    db.execute(SAVE_WAGONS)
    for (key,) in db.execute("select distinct wagon from page where doc_omitted"):
        db.execute("replace into wagons values (?, ?, ?)", as_row(depot.get_doc(key)))
    if not more:  # or the wagons would show later edits too
        db.execute(SAVE_OUTCOMES)


def update(db: sqlite3.Connection, depot: Client, wait: float = 0) -> None:
    """Brings the archive up to date, even if its member's disk has gone back in time."""
    while True:
        try:
            return take_pages(db, depot, wait)
        except SessionLost:
            depot.session = ""  # the feed then says whether there is a gap
            with db:
                db.execute("update position set stale = true")  # the wagons may show edits that were lost


def take_pages(db: sqlite3.Connection, depot: Client, wait: float) -> None:
    """Takes pages until there are no more. The depot makes each while the one before it is being saved."""
    fetch = partial(depot.changes_json, prefix=PREFIX, limit=10_000, include_docs=True)
    position, stale = db.execute("select next, stale from position").fetchone() or (depot.changes("now").next, True)
    ahead: Future[str] | None = None
    more = True
    with ThreadPoolExecutor(1) as fetcher:
        while more:
            with db:  # a page and its position are saved together, so a crash repeats nothing and misses nothing
                try:
                    page = ahead.result() if ahead else fetch(position, wait=0 if stale else wait)
                except DepotError as error:
                    if error.code != "position_gone":
                        raise
                    db.execute("insert into gaps values (datetime('now'))")
                    position, stale, ahead = error.resume or depot.changes("now").next, True, None
                else:
                    position, more = db.execute(PAGE_END, {"page": page}).fetchone()
                    ahead = fetcher.submit(fetch, position) if more else None
                    save_page(db, depot, page, more)
                if stale and not more:  # only now, so that the copy comes after the edits that it shows
                    copy_wagons(db, depot)
                    stale = False
                db.execute("replace into position values (1, ?, ?)", (position, stale))


def has_part(wagon: dict[str, Any], part: str) -> bool:
    """Reports whether a wagon has a part. Its ``doc`` leaves out whatever is in conflict."""
    pointer = "/parts/" + part.replace("~", "~0").replace("/", "~1")
    conflicts = wagon.get("conflicts") or []
    sets = [(wagon["doc"] or {}).get("parts"), *(v["value"] for c in conflicts if c["path"] == "/parts" for v in c["values"])]
    contested = any(f"{c['path']}/".startswith(f"{pointer}/") for c in conflicts)
    return contested or any(isinstance(parts, dict) and part in parts for parts in sets)


class History:
    """The edits that fitted, changed or removed one part."""

    def __init__(self) -> None:
        self.rows: list[list[str]] = []  # author, verb, wagon, member and time
        self.fitted: set[str] = set()  # the wagons that last were known to have it
        self.removals: dict[str, list[list[str]]] = {}  # the rows that may have taken it off each since

    def fit(self, author: str, wagon: str, *rest: str) -> None:
        had = not self.removals.pop(wagon, None) and wagon in self.fitted
        self.rows.append([author, "changed" if had else "fitted", wagon, *rest])
        self.fitted.add(wagon)

    def remove(self, author: str, wagon: str, *rest: str) -> None:
        self.rows.append([author, "may have removed", wagon, *rest])
        self.removals.setdefault(wagon, []).append(self.rows[-1])

    def observe(self, wagon: str, has: bool) -> None:
        """Settles a wagon's removals by whether the part was there after them."""
        removals = self.removals.pop(wagon, [])
        if has or len(removals) == 1:
            for row in removals:
                row[1] = "" if has else "removed"
        (self.fitted.add if has else self.fitted.discard)(wagon)


def who(db: sqlite3.Connection, part: str) -> Iterator[list[str]]:
    """Yields each edit that fitted, changed or removed a part.

    A null may remove it, and so may a removal of all the parts, or of the wagon.
    """
    history = History()
    for op, patch, outcome, author, wagon, *rest in db.execute(EDITS):
        parts = None if op == "delete_doc" else loads(patch or "{}").get("parts", {})
        if op == "found":
            history.removals.pop(wagon, None)  # a gap lies between, so this cannot settle them
            history.observe(wagon, isinstance(parts, dict) and part in parts)
        elif isinstance(parts, dict) and parts.get(part) is not None:
            history.fit(author, wagon, *rest)
        elif wagon in history.fitted and (not isinstance(parts, dict) or part in parts):
            history.remove(author, wagon, *rest)
        if outcome:
            history.observe(wagon, has_part(loads(outcome), part))
    for wagon in list(history.removals):
        for _, state in db.execute(f"{WAGONS} where wagon = ?", (wagon,)):
            history.observe(wagon, has_part(loads(state), part))
    return (row for row in history.rows if row[1])


def main(file: str, command: str, part: str = "") -> None:
    db = sqlite3.connect(file)
    db.executescript(SCHEMA)
    if db.execute("pragma user_version").fetchone()[0] < 2:
        db.executescript(SCHEMA_2)
    if command == "who":
        for row in who(db, part):
            print("{} {} it on {}, at {}, {}".format(*row))
        for (noticed,) in db.execute("select noticed from gaps"):
            print(f"some edits from before {noticed} are missing")
    elif command == "where":
        for wagon, state in db.execute(WHERE, (part,)):
            if has_part(loads(state), part):
                print(wagon)
    else:
        depot = Client(os.environ["DEPOT_URL"], os.environ["DEPOT_TOKEN"])
        update(db, depot)
        while command == "follow":
            update(db, depot, wait=30)


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[2] not in ("follow", "update", "who", "where"):
        sys.exit(__doc__)
    main(*sys.argv[1:])
