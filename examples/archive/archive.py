"""Keeps every edit of the wagons' documents in SQLite, long after the depots have trimmed it.

A wagon is a document such as {"status": "in service", "parts": {"BP-4471": {"kind": "brake pad"}}}.

    archive.py FILE follow         keeps the archive up to date, until Ctrl-C
    archive.py FILE update         does so once
    archive.py FILE who PART       who fitted or removed this part?
    archive.py FILE where PART     which wagons have it?

It needs the Python client, and DEPOT_URL and DEPOT_TOKEN in the environment. Keep it at
one member, and start that with a --keep-changes longer than the archive is ever stopped.
"""

import os
import sqlite3
import sys

from depot_ledger import Client, DepotError
from depot_ledger.spelling import dumps, loads

PREFIX = "wagon/"

SCHEMA = """
    create table if not exists edits (dot text primary key, wagon, op, patch, member, author, time);
    create table if not exists wagons (wagon text primary key, doc);
    create table if not exists gaps (noticed);
    create table if not exists position (only integer primary key check (only = 1), next);
"""

EDITS = "select op, patch, author, wagon, member, time from edits order by rowid"
WHERE = "select wagon from wagons, json_each(doc, '$.parts') part where part.key = ? order by wagon"


def save_wagon(db, wagon):
    db.execute("replace into wagons values (?, ?)", (wagon.key, dumps(wagon.doc)))


def start_afresh(db, depot):
    """Copies the wagons as they are. The position is taken first, so that no edit falls between the two."""
    position = depot.changes("now").next
    db.execute("delete from wagons")
    for wagon in depot.scan_docs(PREFIX, page_size=1000):
        save_wagon(db, wagon)
        db.execute("insert into edits (wagon, op, patch) values (?, 'found', ?)", (wagon.key, dumps(wagon.doc)))
    return position


def take_page(db, depot, position, wait):
    page = depot.changes(position, prefix=PREFIX, limit=10_000, wait=wait, include_docs=True)
    edits = [c for c in page.changes if c.op in ("patch", "delete_doc")]
    for c in edits:
        row = c.dot, c.key, c.op, dumps(c.value), c.member, c.author, c.time.isoformat()
        db.execute("insert or ignore into edits values (?, ?, ?, ?, ?, ?, ?)", row)
    # Concurrent patches do not simply apply in turn, so the depot merges them.
    for key, wagon in {c.key: c.document for c in edits}.items():
        save_wagon(db, wagon or depot.get_doc(key))
    return page.next, page.more


def update(db, depot, wait=0):
    more = True
    while more:
        with db:  # a page and its position are saved together, so a crash repeats nothing and misses nothing
            saved = db.execute("select next from position").fetchone()
            try:
                position, more = take_page(db, depot, saved[0], wait) if saved else (start_afresh(db, depot), True)
            except DepotError as error:
                if error.code != "position_gone":
                    raise
                db.execute("insert into gaps values (datetime('now'))")
                position = start_afresh(db, depot)
            db.execute("replace into position values (1, ?)", (position,))


def who(db, part):
    """Yields each edit that fitted, changed or removed a part. A null removes it, and so does a removal of all the parts, or of the wagon."""
    fitted = set()  # the wagons that have it
    for op, patch, author, wagon, member, when in db.execute(EDITS):
        parts = None if op == "delete_doc" else loads(patch).get("parts", {})
        if isinstance(parts, dict) and op != "found" and part not in parts:
            continue
        has = isinstance(parts, dict) and parts.get(part) is not None
        if op != "found" and (isinstance(parts, dict) or wagon in fitted):
            yield author, "removed" if not has else "changed" if wagon in fitted else "fitted", wagon, member, when
        (fitted.add if has else fitted.discard)(wagon)


def main(file, command, part=None):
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
