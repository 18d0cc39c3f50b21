"""A depot behind a tunnel that drops full-size packets in silence never links, and nothing names the cause.

Promise: B2 and D52. A ping answers and the port opens, so the line looks sound.

Trigger: packets of over 1,400 bytes between the members are dropped, with no ICMP. A TLS handshake fills one.
"""

from tunnel_rig import *


def main():
    with Cluster(["york", "leeds"], flags=("--accept-stale-data",)) as c:
        began = time.time()
        york, leeds = (m.start() for m in c.members)
        wait(york.ready, 60, "york to be ready")
        york.put("wagon/7", os.urandom(100_000).hex())
        arrived = wait(lambda: leeds.get("wagon/7")[0] == 200, 60)
        said = [m.conditions().get("packets_dropped") for m in (york, leeds)]
        return bool(arrived and any(said)), f"arrived: {arrived}, after {time.time() - began:.1f} s; they say {said}"


enter_tunnel("tcp dport 7401", "tcp sport 7401")
run(main)
