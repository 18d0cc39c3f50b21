"""Signs a document, amends it, and reads back what was signed."""

import sys
import unittest

from depot_ledger import Client, DepotError

check = unittest.TestCase()
depot = Client(sys.argv[1], sys.argv[2])
key = "py/order 2&+"

depot.patch(key, {"tread": 31})
check.assertRaisesRegex(DepotError, "context_required", depot.seal, key)
signed = depot.seal(key, if_match=depot.get_doc(key).etag)
read = depot.get_doc(key)
check.assertEqual((read.sealed, read.amended), (True, False))
check.assertRaisesRegex(DepotError, "sealed", depot.patch, key, {"tread": 22}, signed.context)
check.assertRaisesRegex(DepotError, "sealed", depot.delete_doc, key, signed.context)
amended = depot.seal(key, {"tread": 30}, if_match=read.etag)
seals = [(seal.doc, seal.member, seal.in_force, seal.differs) for seal in depot.seals(key)]
check.assertEqual(seals, [({"tread": 31}, "york", False, ["/tread"]), ({"tread": 30}, "york", True, [])])
depot.delete_sealed(key, amended.context)
depot.seal("py/cert", {"mm": 2**60 + 1}, if_absent=True)
listed = [(seal.key, seal.doc) for seal in depot.scan_seals("py/", page_size=1)]
check.assertEqual(listed, [("py/cert", {"mm": 2**60 + 1}), (key, {"tread": 31}), (key, {"tread": 30})])
