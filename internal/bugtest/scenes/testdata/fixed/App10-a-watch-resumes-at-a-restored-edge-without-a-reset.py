"""A watch that resumes at a restored edge gets no reset, so its mirror keeps a record that exists nowhere.

Promise: D17 and G10: watch, scan, and a scan at each reset give a true mirror, if one reconnects with the last event's id.
A member gives a reset for the same steps.

Steps: a copy is made of a running edge's folder. While its line is down, a batch writes two keys. A program that mirrors the
prefix takes the first event, notes its id, and is stopped. The edge's disk fails, and the copy is put in its place. The line is
up again. The program resumes from that id.

Expected: a reset, or a change that says that the key has gone.
Seen: only `ready`. The mirror shows a booking for good, which the edge and the member both lack.

Cause: watcher.Next in internal/edge/watch.go shows each key as it is now, but gives every event except a round's last the
position w.done, from before the change. So the id says nothing of what was shown, and the old disk has passed it. A member's
id also has the Mark of the moment that it shows (Watcher.take). Client13's cure would not help: the id itself is too old.

Cure: put the position that was shown in the id too, and reset if this disk has not passed that.

BUG_CONTROL=1 stops the program after the second event.
"""

from client_rig import *
from depot_ledger import Client
from edge_rig import Edge, batch, values


def main():
    with Cluster(["york"]) as c:
        (york,) = c.start()
        with Edge(c, "quarry", ["bay/"], [york]) as quarry:
            quarry.fill().put("bay/0", "free")
            wait(lambda: values(york, "bay/0"), 20, "the first write to arrive")
            quarry.cut()
            time.sleep(1)
            watch = Client(quarry.url, quarry.token).watch("bay/")
            next(watch)
            with quarry.paused():
                tool(["cp", "-a", quarry.data, "copy"], c.root)
            batch(quarry, [{"op": "put", "key": key, "value": "booked"} for key in ("bay/1", "bay/2")])
            taken = [next(watch) for _ in range(2 if CONTROL else 1)]
            mirror = {"bay/0"} | {event.record.key for event in taken}
            watch.close()

            quarry.lose_disk()
            os.rename(c.root + "/copy", quarry.data)
            quarry.heal()
            quarry.fill()
            york.put("bay/9", "free")
            wait(lambda: values(quarry, "bay/9"), 30, "the edge to follow York")
            kinds = []
            for event in Client(quarry.url, quarry.token).watch("bay/", after=taken[-1].id):
                kinds.append(event.kind)
                if event.kind == "reset":
                    mirror = set(quarry.keys("bay/"))
                elif event.kind == "change":
                    (mirror.add if event.record.siblings else mirror.discard)(event.record.key)
                if "bay/9" in mirror:
                    break
            held = quarry.keys("bay/")
            return sorted(
                mirror
            ) == held, f"the resumed watch gave {kinds}; the mirror has {sorted(mirror)}, and the edge {held}"


run(main)
