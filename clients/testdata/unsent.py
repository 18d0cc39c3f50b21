"""Makes writes that cannot leave. None may be in doubt. It is given a member that stops when it is asked for "stop"."""

import array
import select
import sys
import unittest

from depot_ledger import Client, DepotError, Op

url = sys.argv[1]
check = unittest.TestCase()


def refused(code: str, depot: Client, idempotency_key: str = "") -> None:
    with check.assertRaises(DepotError) as raised:
        depot.put("k", "v", idempotency_key=idempotency_key)
    check.assertEqual(raised.exception.code, code)
    check.assertNotIn("secret", str(raised.exception))


refused("bad_request", Client(url, "\ufeffsecret"))
refused("bad_request", Client(url, "secret\nsecret"))
depot = Client(url, "secret", retry_for=0)
refused("bad_request", depot, "Łódź")

check.assertRaises(TypeError, depot.put, "k", array.array("H", [256]))
check.assertRaises(ValueError, depot.update, "k", lambda doc: doc.update({1: "a", "1": "b"}))
patch = {"n": 1}
op = Op.patch("k", patch)
patch["n"] = 2
check.assertEqual(op.encoded["patch"], {"n": 1})

depot.get("stop")
select.select([depot._transport.local.connection.sock], [], [])  # until the member's close has arrived
refused("unreachable", depot)
