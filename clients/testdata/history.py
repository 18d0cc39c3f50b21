"""Declares an archive, reads a record's past from it, undoes an edit, and settles conflicts."""

import sys
import time
import unittest
from datetime import datetime, timedelta

from depot_ledger import Client, DepotError, Difference, UndoOp

check = unittest.TestCase()
depot = Client(sys.argv[1], sys.argv[2])
key = "py/wagon 7&+"

check.assertRaisesRegex(DepotError, "not_archived", depot.get_doc_at, key, datetime.now().astimezone())
check.assertEqual(depot.set_archives(["leeds"], prefixes=["py/"], keep="7d")["keep"], "7d")
while depot.archives()["archives"][0]["state"] != "keeping":
    time.sleep(0.005)
time.sleep(0.005)
context = depot.patch(key, {"tread": 31}).context
depot.put(key, "photo")
time.sleep(0.005)
then = datetime.now().astimezone()
time.sleep(0.005)
depot.patch(key, {"tread": 30}, context)

pages = list(depot.history(key, diffs=True, page_size=1))
changes = [change for page in pages for change in page.changes]
check.assertEqual([c.change.op for c in changes], ["patch", "patch", "put"])
check.assertEqual((changes[0].diff, changes[0].replaces), ([Difference("/tread", [31], [30])], [changes[1].change.dot]))
document, coverage = depot.get_doc_at(key, then)
check.assertEqual((document.doc, coverage.archive, coverage.gaps), ({"tread": 31}, "leeds", []))
check.assertEqual(depot.get_at(key, then)[0].values, [b"photo"])
check.assertEqual(next(depot.history(prefix="")).coverage.prefixes, ["py/"])
check.assertRaisesRegex(DepotError, "history_gone", depot.get_doc_at, key, then - timedelta(days=1))

author = changes[0].change.author
for apply in False, True:
    undone = list(depot.undo(author=author, prefix="py/", since=then, apply=apply, page_size=1))
    ops = [op for page in undone for op in page.ops]
    check.assertEqual(ops, [UndoOp("patch", key, [Difference("/tread", [30], [31])])])
    check.assertEqual((undone[0].applied, undone[0].edits, undone[0].left), (apply, 1, []))
    check.assertEqual(depot.get_doc(key).doc, {"tread": 31 if apply else 30})
check.assertRaisesRegex(DepotError, "bad_request", next, depot.undo(author=author, since=then))

time.sleep(0.005)
depot.patch(key, {"tread": 29}, context)
depot.put(key, b"\xff")
decisions = [decision for page in depot.resolve("py/", "latest", apply=True) for decision in page.decisions]
kept = [(d.path, d.kept.value, [side.value for side in d.dropped]) for d in decisions]
check.assertEqual(kept, [("/tread", 29, [31]), (None, b"\xff", [b"photo"])])
check.assertEqual(depot.get_doc(key).doc, {"tread": 29})
depot.delete_archives()
check.assertEqual(depot.archives()["members"], [])
