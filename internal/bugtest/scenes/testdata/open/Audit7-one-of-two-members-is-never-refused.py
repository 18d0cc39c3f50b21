"""B12: a replica gone past the retention limit is refused until it completes a full resync. W14 admits this.

Trigger: one of two members is down for five times the retention. It returns, and counts no full resync.
Cause: expiry needs a majority, which one of two is not. No answer is wrong, since trimming stalled instead.
BUG_CONTROL=1 has three members.
"""

from edge_rig import *


def main():
    names = ["york", "leeds", "crewe"][: 3 if CONTROL else 2]
    with Cluster(names, ("--gossip-interval", "200ms", "--retention", "2s")) as c:
        york, leeds, *_ = c.start()
        york.put("k", "v")
        c.level(c.members)
        leeds.kill()
        york.delete("k")
        time.sleep(10)
        leeds.start()
        c.level(c.members)
        time.sleep(1)
        none = b"\ndepot_full_resyncs_total 0" in leeds.call("GET", "/metrics")[1]
        return not none, f"after five retentions away, leeds agrees again with {'no' if none else 'a'} full resync"


run(main)
