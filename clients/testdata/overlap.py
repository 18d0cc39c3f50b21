"""Makes one call that overlaps another, and then two more."""

import sys
import threading

from depot_ledger import Client

depot = Client(sys.argv[1], "token")
slow = threading.Thread(target=depot.get, args=["slow"])
slow.start()
depot.get("quick")
Client(sys.argv[1], "token").get("release")
slow.join()
depot.get("last")
depot.get("afresh")
