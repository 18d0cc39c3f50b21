"""`archive.py follow` dies with a traceback when its member is refilled, and archives nothing more until someone starts it.

Promise: its help ("keeps the archive up to date, until Ctrl-C"), D18. View13 (session_lost kills the archive) is called fixed.

Trigger: York takes an edit while cut off, loses its disk, and fills again from Leeds within seconds.

Cause: the client's session is of the lost disk, so the feed answers session_lost and not position_gone. update() handles only the latter.

BUG_CONTROL=1 only kills and restarts York.
"""

from client_rig import *


def main():
    with Cluster(["york", "leeds"], ("--gossip-interval", "200ms", "--keep-changes", "10m")) as c:
        york, leeds = c.start()
        command = [sys.executable, "-B", "examples/archive/archive.py", c.root + "/archive.db"]
        follower = launch([*command, "follow"], york.url, c.token)
        time.sleep(2)
        c.cut([york])
        york.patch("wagon/1", {"status": "fit"})
        time.sleep(1)
        (york.kill if CONTROL else york.lose_disk)()
        c.heal()
        york.start()
        c.level(c.members)
        leeds.patch("wagon/2", {"parts": {"BP-1": True}})
        code, _, errors = finish(follower, 8)
        found = finish(launch([*command, "where", "BP-1"], york.url, c.token), 20)[1]
        return code is None and found == "wagon/2", f"exit {code}, {errors.splitlines()[-1:]}; BP-1 is on {found!r}"


run(main)
