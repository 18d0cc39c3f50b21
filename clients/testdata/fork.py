"""Reads a key, forks a child that reads another, and reads again."""

import os
import sys

from depot_ledger import Client

depot = Client(sys.argv[1], "token")
depot.get("parent")
if os.fork() == 0:
    depot.get("child")
    os._exit(0)
os.wait()
depot.get("parent")
