"""In a healthy cluster with rounds of 3 s, no import goes ahead where most members are not neighbours.

Promise: api.md: `confirm=true` takes "nine [rounds] where most members are not its neighbours"; D20. guarantees.md advises longer
rounds for slow lines. The journal's entry of Probe2 admits this cost, but no guide does. New with that fix.

Trigger: plain use. Seven members, --neighbours 2 (for a large cluster), --gossip-interval 3s, and `depot import`.

Cause: SurelyInTouchAt takes eight rounds off, and confirmBehind waits only for a call's fixed deadline. Each retry begins afresh.

BUG_CONTROL=1 has rounds of 1 s.
"""

from rig import *


def main():
    flags = ("--gossip-interval", "1s" if CONTROL else "3s", "--neighbours", "2")
    with Cluster([f"depot{i}" for i in range(7)], flags) as c:
        york, *_ = [m.start() for m in c.members]
        c.level(c.members, 60)
        york.put("wagon/7", "fit")
        c.level(c.members, 60)
        time.sleep(20)
        path = Path(c.root, "export.jsonl")
        path.write_text(c.must(york.cli("export")).stdout.replace("wagon/7", "wagon/8"))
        try:
            done = york.cli("import", str(path), timeout=60)
            said = f"exited with {done.returncode}: {done.stderr.strip()}"
        except subprocess.TimeoutExpired as e:
            said = f"is still waiting after 20 rounds, and has said {e.stderr}"
        code, _, headers = york.get("wagon/8")
        return code == 200, f"import {said}; Depot-Behind is {headers['Depot-Behind']}, and the conditions are {york.conditions()}"


run(main)
