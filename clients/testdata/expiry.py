"""Counts overdue documents, has them deleted, and is refused a patch."""

import sys
import time
import unittest

from depot_ledger import Client, DepotError

check = unittest.TestCase()
depot = Client(sys.argv[1], sys.argv[2])
prefix, old = "py/permit/", {"expires": "2001-01-01T00:00:00Z"}
depot.patch(prefix + "old", old)
depot.patch(prefix + "current", {"expires": "2999-01-01T00:00:00Z"})

count = depot.count_overdue(prefix=prefix, field="/expires")
check.assertEqual((count.documents, count.overdue, count.keys), (2, 1, [prefix + "old"]))
check.assertRaisesRegex(DepotError, "bad_request", depot.put_expiry, "py", prefix=prefix, field="/expires", by=[])
check.assertEqual(depot.put_expiry("py", prefix=prefix, field="/expires", grace="1h")["by"], ["york"])
give_up = time.monotonic() + 120
while depot.expiries()[0]["deleted"] == 0 and time.monotonic() < give_up:
    time.sleep(0.05)
check.assertEqual(depot.count_overdue(prefix=prefix, field="/expires").documents, 1)

with check.assertRaisesRegex(DepotError, r"\boverdue\b") as refused:
    for attempt in range(5):  # a sweep may delete one between its two writes
        depot.patch(f"{prefix}{attempt}", old)
        depot.patch(f"{prefix}{attempt}", {"note": "too late"})
check.assertEqual(refused.exception.code, "overdue")
depot.delete_expiry("py")
check.assertEqual(depot.expiries(), [])
