"""B13, D3, D47: a member takes the context of its own read, cut off or not, also beside members of release 2.0.

Trigger: a rolling upgrade, in which Leeds is still on 2.0, and one cut. Two programs write one key by turns at the cut-off York,
80 times, with their answers' contexts. One then deletes the document (or puts the value) at Leeds, which answers 200.
From then on Hull, on this version, answers 428 "read here" to every client, even for the context that it has just given.
That lasts as long as the cut. LOSE=1 has York lose its disk, and looks again after the healing and Leeds's upgrade.
New with Shed8's fix: the build before it answers 200.
Cause: the joined span travels as the ban "~~". Release 2.0 does not ignore it: a delete or put copies it into the record.
Each read's context repeats the record's bans, so NewDraft takes it for a joined span (lacksJoined).
The control takes 40 turns.
"""

from rig import *


def main():
    with Cluster(["york", "leeds", "hull"], program=os.environ["DEPOT_2_0"]) as c:
        york, leeds, hull = c.start()
        for m in (york, hull):
            m.stop()
            m.start(program=DEPOT)
        c.level(c.members)
        c.cut([york])
        docs, plain = {}, {}
        for turn in range(40 if CONTROL else 80):
            for who in "ab":
                docs[who] = {"Depot-Context": york.patch("w", {who: turn}, docs.get(who))[1]["context"]}
                plain[who] = {"Depot-Context": york.put("w", f"{who}{turn}", plain.get(who))[1]["context"]}
        if leeds.write("DELETE", "w", None, "docs", docs["b"])[0] != 200:
            raise Setup("Leeds refused the delete")
        leeds.put("w", "at leeds", plain["b"])
        c.level([leeds, hull])

        def read_and_write():
            return [
                hull.write(method, "w", '{"x":1}', space, {"Depot-Context": hull.get("w", space)[1]["context"]})[0]
                for method, space in (("PATCH", "docs"), ("DELETE", "docs"), ("PUT", "kv"), ("DELETE", "kv"))
            ]

        codes = read_and_write()
        if os.environ.get("LOSE"):
            york.lose_disk()
            c.heal()
            york.start(program=DEPOT)
            c.level(c.members)
            leeds.stop()
            leeds.start(program=DEPOT)
            c.level(c.members)
            time.sleep(60)
            codes = read_and_write()
        return set(codes) == {200}, f"patch, delete, put and delete at Hull, each with the context of a fresh read there: {codes}"


run(main)
