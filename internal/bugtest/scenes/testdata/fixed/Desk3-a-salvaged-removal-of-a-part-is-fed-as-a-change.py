"""After a salvage the feed never says that a part was removed, and the archive says that its remover "changed" it.

Promise: the feed lists every edit (api.md Changes); what the fix of Ops9 claims: "the feed has the net change".

Trigger: Bob takes a part off at cut-off Leeds with {"parts": {"BP-1": null}}, and the folder is salvaged as the runbook says.
The feed has {"parts": {"BP-1": {"kind": null}}}, which by RFC 7396 leaves BP-1 on the wagon. The store has removed it.

Cause: the salvage spelled a null for each leaf that was cut, and none for an object of which nothing stays.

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
        edit(york, "ann", {"status": "fit", "parts": {"BP-1": {"kind": "brake pad"}}})
        c.level([york, leeds])
        archive("update")
        c.cut([leeds])
        edit(leeds, "bob", {"parts": {"BP-1": None}})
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
        return who[-1] == "bob removed", f"the wagon is {york.get('wagon/7', 'docs')[1]['doc']}; the archive says {who}; the feed {feed[1:]}"


run(main)
