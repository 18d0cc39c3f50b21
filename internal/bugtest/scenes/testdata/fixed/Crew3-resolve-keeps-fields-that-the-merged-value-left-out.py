"""`depot resolve` says "saved", and stores another value than the merged one that was typed.

Promise: its help ("asks which to keep or for a merged value. Only the siblings that were shown are replaced"), and B5.

Trigger: across a cut York sets /defect to an object, and Leeds to a string. At the prompt the operator types the merged value
{"kind": "flat"}. The document then also has the object's other field, "stop": true, which the operator had left out.

Cause: settle (internal/cli/records/document.go) sends the typed value as a merge patch, with no nulls for the shown
object's other fields.

BUG_CONTROL=1 has York write a string too.
"""

import pty

from rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, leeds = c.start()
        c.cut([leeds])
        york.patch("wagon/7", {"defect": "crack" if CONTROL else {"kind": "crack", "stop": True}})
        leeds.patch("wagon/7", {"defect": "flat"})
        c.heal()
        wait(lambda: york.get("wagon/7", "docs")[1]["conflicts"], 20, "the conflict")
        ours, its = pty.openpty()
        os.write(ours, b'm\n{"kind": "flat"}\n')
        command = [DEPOT, "resolve", "wagon/7", "--url", york.url, "--token", c.token]
        done = c.must(subprocess.run(command, stdin=its, capture_output=True, text=True, env=ENV, timeout=20))
        doc = york.get("wagon/7", "docs")[1]["doc"]
        return doc == {"defect": {"kind": "flat"}}, f"{done.stdout.splitlines()[-1]!r}; the document is {doc}"


run(main)
