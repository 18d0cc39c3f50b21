"""B10, B5, W3: a given-up key that has been written since is only listed, so a salvage undoes no delete. New with Rescue1.

Trigger: the runbook's "No member has a good copy", in its order, while Hull is away: give up, salvage, import from a backup.
A crew then deletes an imported record. Hull returns, is refilled, and its folder is salvaged with the others, as step 4 says.
The deleted record is back at every member, and is in no list. The build before only listed it.
Cause: salvage/givenup.go weighGiveUp takes a key for untouched if its record is empty now. Hull's refill has let the tombstone be trimmed.
The control replaces the record in place of deleting it, so that its record is not empty.
"""

from known_rig import *
from ops_rig import FAST, await_stable, set_aside


def main():
    with Cluster(["york", "leeds", "hull"], flags=FAST) as c:
        york, leeds, hull = c.start()
        value, saved = os.urandom(3000), os.path.join(c.root, "saved.jsonl")
        stock(york, "a/", 200)
        stock(york, "z/", 200)
        york.put("wagon/7", value)
        await_stable(c, york)
        wait(lambda: not any(m.status()["log_bytes"] for m in c.members), 60, "the logs, which would repair the damage, to go")
        c.must(york.cli("export", saved, "--prefix", "wagon/"))  # as from a backup
        for m in c.members:
            c.must(m.cli("backup", os.path.join(c.root, m.name + ".tar")))  # which writes the tables
            m.stop()
        for m in (york, leeds):
            damage_value(m, value)
            wait(m.start().ready, 10, m.name)
            m.cli("scrub", "--wait", "0s")
            m.stop()
        c.must(c.cli("damage", "give-up", "--dir", york.dir, "--data-loss"))
        york.start("--accept-stale-data")

        def refill_and_salvage(m, *more):
            set_aside(m)
            os.rename(m.data + ".old", os.path.join(york.dir, m.name + ".old"))
            m.start()
            if m is leeds:
                c.must(m.cli("member", "excuse", "hull", "--accept-stale-data"))
            c.level([york, m])
            if m is hull:
                wait(lambda: york.status()["tombstones"] == 0, 40, "the trimming")
            path = Path(c.root, m.name + ".jsonl")
            done = c.must(york.cli("salvage", "data.damaged", m.name + ".old", *more, "--json", "--list", str(path)))
            return done.stdout.strip(), path.exists() and "wagon/7" in path.read_text()

        refill_and_salvage(leeds, "--force")
        c.must(york.cli("import", saved))
        if york.get("wagon/7")[0] != 200:
            raise Setup("the import did not bring the record back")
        if CONTROL:
            york.put("wagon/7", "new", context(york, "wagon/7"))
        else:
            york.delete("wagon/7")
        report, listed = refill_and_salvage(hull, "leeds.old")
        c.level(c.members)
        back = [m.name for m in c.members if any("value_base64" in s for s in m.get("wagon/7")[1]["siblings"])]
        return not back, f"the removed value is back at {back}; listed: {listed}; the salvage says {report}"


run(main)
