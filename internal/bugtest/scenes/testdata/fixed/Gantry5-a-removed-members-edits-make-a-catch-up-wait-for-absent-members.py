"""Two linked members never agree while others are down, because of edits of a member that has been removed.

Promise: B9, D40 ("any connected set converges"), G43 (a depot that was away catches up by itself).

Trigger: Hull is down. Derby writes a record, which York and Crewe get, and then more than --log-limit, which Leeds gets by a state delta.
Crewe goes down too. Derby dies, and is removed with --force. York's link to Leeds returns.
Seen: York says hashes_awaited, serves its old records, and takes none of Leeds' until Crewe returns, or both expire or are excused.
No machine was resumed.

Cause: consultKeepers in internal/replication/fork/keepers.go now asks the keepers of a removed member's origins, and weighPoll awaits them.

BUG_CONTROL=1 brings Hull and Crewe back.
"""

import time

import known_rig
import rig


def main():
    with rig.Cluster(["york", "leeds", "derby", "hull", "crewe"], ("--gossip-interval", "200ms", "--log-limit", "1MiB")) as c:
        york, leeds, derby, hull, crewe = c.start()
        derby.put("zero", "x")
        c.level(c.members)
        hull.kill()
        c.cut([leeds])
        derby.put("first", "x")
        c.level([york, derby, crewe])
        c.cut([york])
        known_rig.stock(derby, "part/", 400, 40000)
        c.level([derby, crewe])
        time.sleep(3)
        c.heal()
        c.cut([york])
        c.level([derby, leeds], 60)
        crewe.kill()
        derby.kill()
        c.must(leeds.cli("member", "remove", "derby", "--force"))
        if rig.CONTROL:
            hull.start()
            crewe.start()
        c.heal()
        level = c.level([york, leeds], 30, None)
        return bool(level), f"York answers {york.get('part/000001')[0]} for a record that Leeds has, and says {york.conditions().get('hashes_awaited')}"


rig.run(main)
