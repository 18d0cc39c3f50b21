"""After a salvage the feed and the archive name the wrong person as having taken a part off a wagon.

Promise: D5 (the author is the name in the token; a salvaged write keeps its author).

Trigger: at cut-off Leeds, Bob removes BP-1 from a set, and then Cat adds BP-2. The folder is salvaged as the runbook says.
The feed gives the removal of BP-1 with the author cat, and the archive prints "cat removed it".

Cause: the salvage guessed a removal's author from the versions that the folder still has. Cat's patch has
replaced all that was left of Bob's, so she seems to be the only writer.

BUG_CONTROL=1 heals the link in place of the salvage. Run it in a checkout.
"""

import os
import sys

from client_rig import finish, launch
from rig import CONTROL, Cluster, Setup, run


def main():
    with Cluster(["york", "leeds"], ("--gossip-interval", "200ms", "--keep-changes", "1h")) as c:
        york, leeds = c.start()

        def archive(*words):
            command = [sys.executable, "-B", "examples/archive/archive.py", c.root + "/a.db", *words]
            code, said, errors = finish(launch(command, york.url, c.token), 30)
            if code != 0:
                raise Setup(errors)
            return said

        def edit(m, name, patch):
            token = c.must(c.cli("token", "create", "--name", name, "--rights", "read,write")).stdout.strip()
            m.patch("wagon/7", patch, {"Authorization": "Bearer " + token, "Depot-Context": m.get("wagon/7", "docs")[1]["context"]})

        archive("update")
        edit(york, "ann", {"status": "fit", "parts": {"BP-1": True}})
        c.level([york, leeds])
        archive("update")
        c.cut([leeds])
        edit(leeds, "bob", {"parts": {"BP-1": None}})
        edit(leeds, "cat", {"parts": {"BP-2": True}})
        if not CONTROL:
            leeds.stop()
            os.rename(leeds.data, leeds.data + ".old")
            leeds.start()
        c.heal()
        c.level([york, leeds])
        if not CONTROL:
            c.must(leeds.cli("salvage", "data.old", "--list", c.root + "/list.jsonl"))
            c.level([york, leeds])
        archive("update")
        who = [line.split(" it on")[0] for line in archive("who", "BP-1").splitlines()]
        feed = [(e["author"], e["value"]) for e in york.call("GET", "/v1/changes?prefix=wagon/")[1]["changes"]]
        return "cat removed" not in who, f"the wagon is {york.get('wagon/7', 'docs')[1]['doc']}; the archive says {who}; the feed {feed[1:]}"


run(main)
