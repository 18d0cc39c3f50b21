"""D54, D26: an import doubles no counter. api.md: `confirm=true` "accounts for any cut from before the call". Lead5b still shows.

Trigger: Hull reaches the others only through Selby, as in Member3. Selby's lines go silent. A count of 10 is made and exported at
York, on the side of the majority, and imported at Hull at once, with default settings. Import exits with 0, and the count becomes 20.
Cause: confirmBehind trusts Core.CaughtUpAt, where majoritySentAt credits every member beyond a neighbour with the time of that
neighbour's last message. Selby tells no lateness for a silent line, so its next summary "confirms" Hull.
MESH=1 begins with every link up, and parts two members from three. That shows it in some runs.
The control silences Hull's own line instead.
"""

from rig import *


class Silent(dict):
    """Stands in for the rig's rates, and holds the bytes of a pair that is in it."""

    def get(self, pair, default=None):
        while pair in self:
            time.sleep(0.05)
        return default


def main():
    with Cluster(["york", "leeds", "derby", "selby", "hull"], flags=()) as c:
        c.rates = Silent()
        york, leeds, derby, selby, hull = c.start()
        far = [york, leeds, derby]
        if not os.environ.get("MESH"):
            c.cut([hull], far)
        time.sleep(10 + random.random())
        wait(lambda: not hull.get("x")[2]["Depot-Behind"], 20, "Hull to be level")
        near = [hull] if CONTROL else [selby, hull]
        c.rates.update({frozenset((a.ip, b.ip)): 0 for a in c.members if a not in near for b in near})
        york.patch("stock/pads", {"count": {"$inc": 10}})
        path = Path(c.root, "export.jsonl")
        path.write_text(c.must(york.cli("export")).stdout)
        done = hull.cli("import", str(path))
        c.rates.clear()
        c.heal()
        c.level(c.members, 60)
        count = york.get("stock/pads", "docs")[1]["doc"]["count"]
        return count == 10, f"import exited with {done.returncode}, and the count of 10 is now {count}"


run(main)
