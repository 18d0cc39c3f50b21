"""Erases a key and a prefix, and asks how those stand."""

import sys
import unittest

from depot_ledger import Client, DepotError, Erased

check = unittest.TestCase()
depot = Client(sys.argv[1], sys.argv[2])
key, prefix = "py/staff/a b&c", "py/staff/"
for name in key, prefix + "2", prefix + "3":
    depot.put(name, b"Patel")

check.assertRaisesRegex(DepotError, "not_found", depot.erasure, key)
check.assertEqual(depot.erase(key), Erased(False, 1, [key], []))
check.assertTrue(depot.erase(key, apply=True).applied)
erasure = depot.erasure(key)
check.assertEqual((erasure.later, erasure.sites[0].name), ([], "york"))
check.assertIn("keys and authors", erasure.not_covered)

check.assertRaisesRegex(DepotError, "bad_request", depot.erase, prefix=prefix, apply=True)
check.assertRaisesRegex(DepotError, "bad_request", depot.erase, prefix="", apply=True, at_most=9)
check.assertRaisesRegex(DepotError, "conflict", depot.erase, prefix=prefix, apply=True, at_most=1)
check.assertEqual(depot.erase(prefix=prefix, apply=True, at_most=2).records, 2)
check.assertEqual(depot.erasure(prefix=prefix).later, [])
check.assertEqual(depot.get(prefix + "2").values, [])
