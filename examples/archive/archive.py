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

from depot_ledger import Client, DepotError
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
    create temp table page (dot, wagon, op, patch, member, author, time, doc, doc_omitted);
"""

# SQLite takes a page of the feed apart several times faster than Python does, and keeps each number's digits.
READ_PAGE = """
    insert into page select
        json_extract(value, '$.dot'), json_extract(value, '$.key'), json_extract(value, '$.op') as op,
        json_extract(value, '$.value'), json_extract(value, '$.member'), ifnull(json_extract(value, '$.author'), ''),
        json_extract(value, '$.time'), json_extract(value, '$.doc'), json_extract(value, '$.doc_omitted')
    from json_each(?, '$.changes') where op in ('patch', 'delete_doc')
"""
PAGE_END = "select json_extract(:page, '$.next'), json_extract(:page, '$.more')"
SAVE_EDITS = "insert or ignore into edits select dot, wagon, op, patch, member, author, time from page order by rowid"
# Concurrent patches do not simply apply in turn, so the depot merges them, and sends the result.
SAVE_WAGONS = """
    insert into wagons select wagon, doc from page order by wagon, rowid
    on conflict (wagon) do update set doc = excluded.doc
"""

EDITS = "select op, patch, author, wagon, member, time from edits order by rowid"
WHERE = "select wagon from wagons, json_each(doc, '$.parts') part where part.key = ? order by wagon"


def start_afresh(db: sqlite3.Connection, depot: Client) -> str:
    """Copies the wagons as they are. The position is taken first, so that no edit falls between the two."""
    position = depot.changes("now").next
    wagons = depot.scan_docs(PREFIX, page_size=1000, contexts=False)
    db.execute("delete from wagons")
    db.executemany("insert into wagons values (?, ?)", ((wagon.key, dumps(wagon.doc)) for wagon in wagons))
    db.execute("insert into edits (wagon, op, patch) select wagon, 'found', doc from wagons")
    return position


def save_page(db: sqlite3.Connection, depot: Client, page: str) -> None:
    db.execute("delete from page")
    db.execute(READ_PAGE, (page,))
    db.execute(SAVE_EDITS)
    db.execute(SAVE_WAGONS)
    for (key,) in db.execute("select distinct wagon from page where doc_omitted"):
        db.execute("replace into wagons values (?, ?)", (key, dumps(depot.get_doc(key).doc)))


def update(db: sqlite3.Connection, depot: Client, wait: float = 0) -> None:
    """Takes pages until there are no more. The depot makes each while the one before it is being saved."""
    fetch = partial(depot.changes_json, prefix=PREFIX, limit=10_000, include_docs=True)
    (position,) = db.execute("select next from position").fetchone() or ("",)
    ahead: Future[str] | None = None
    more = True
    with ThreadPoolExecutor(1) as fetcher:
        while more:
            with db:  # a page and its position are saved together, so a crash repeats nothing and misses nothing
                try:
                    page = ahead.result() if ahead else position and fetch(position, wait=wait)
                except DepotError as error:
                    if error.code != "position_gone":
                        raise
                    db.execute("insert into gaps values (datetime('now'))")
                    page = ""
                if page:
                    position, more = db.execute(PAGE_END, {"page": page}).fetchone()
                    ahead = fetcher.submit(fetch, position) if more else None
                    save_page(db, depot, page)
                else:
                    position, ahead = start_afresh(db, depot), None
                db.execute("replace into position values (1, ?)", (position,))


def who(db: sqlite3.Connection, part: str) -> Iterator[tuple[str, ...]]:
    """Yields each edit that fitted, changed or removed a part.

    A null removes it, and so does a removal of all the parts, or of the wagon.
    """
    fitted: set[str] = set()  # the wagons that have it
    for op, patch, author, wagon, member, when in db.execute(EDITS):
        parts = None if op == "delete_doc" else loads(patch or "{}").get("parts", {})
        if isinstance(parts, dict) and op != "found" and part not in parts:
            continue
        has = isinstance(parts, dict) and parts.get(part) is not None
        if op != "found" and (isinstance(parts, dict) or wagon in fitted):
            yield author, "removed" if not has else "changed" if wagon in fitted else "fitted", wagon, member, when
        (fitted.add if has else fitted.discard)(wagon)


def main(file: str, command: str, part: str = "") -> None:
    db = sqlite3.connect(file)
    db.executescript(SCHEMA)
    if command == "who":
        for row in who(db, part):
            print("{} {} it on {}, at {}, {}".format(*row))
        for (noticed,) in db.execute("select noticed from gaps"):
            print(f"some edits from before {noticed} are missing")
    elif command == "where":
        for (wagon,) in db.execute(WHERE, (part,)):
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
