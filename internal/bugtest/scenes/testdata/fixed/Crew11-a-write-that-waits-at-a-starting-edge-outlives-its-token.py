"""A linked edge makes a write under a token that it has already heard is revoked.

Promise: D49, and edges.md, which excuses a revoked token only while the edge is cut off. Access8 (a waiting call is
made after its token's revocation) is called fixed.

Trigger: a token is revoked while the edge is off. The edge starts with its link up, and the parent's answer takes two seconds.
A keyed write with that token waits for that answer, which brings the revocation. It is then made, and spreads.

Cause: Edge.Write calls awaitGreeting after the token's check, and nothing checks it again under the write lock.

BUG_CONTROL=1 sends the write just after that answer.
"""

from edge_rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, _ = c.start()
        with Edge(c, "quarry", ["wagon/"], [york]) as edge:
            headers = {"Authorization": "Bearer " + edge.new_token("leaver"), "Idempotency-Key": os.urandom(8).hex()}
            edge.fill().stop()
            (row,) = (line for line in york.cli("token", "list").stdout.splitlines() if " leaver " in line)
            c.must(york.cli("token", "revoke", row.split()[0]))
            edge.lines[york].hold_pulls = True
            edge.start()
            threading.Timer(2, edge.heal).start()
            time.sleep(3 if CONTROL else 0)
            began = time.time()
            code = edge.write("PUT", "wagon/7", "fit", headers=headers)[0]
            took, after = time.time() - began, edge.get("wagon/7", headers=headers)[0]
            made = wait(lambda: values(york, "wagon/7"), 3)
            return not made, f"the write got {code} after {took:.1f} s, and the next call {after}; York has {made}"


run(main)
