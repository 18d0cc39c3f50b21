"""A member whose only neighbour is on a slow line gives answers that are 60 rounds old with no Depot-Behind, while that neighbour sends it.

Promises: D16, and api.md ("over five gossip rounds late").

Steps: Hull can reach only Selby. Selby's lines to the other three are slowed below the rate of York's writes.

Expected: Hull, which has no more than Selby, sends Depot-Behind too. Seen: it never does.

Cause: protocol/caughtup.go, majorityHeardAt, credits every member behind a link with the time of that link's last message, and the
arrears count only what a neighbour already has. The fixes of Lead27 (own slow line) and Net2 (a pair) miss the case between them.

BUG_CONTROL=1 leaves the lines fast.
"""

from rig import *


def main():
    with Cluster(["hull", "selby", "york", "leeds", "crewe"]) as c:
        hull, selby, *rest = c.start()
        sent = [time.time()]
        rest[0].put("k/00000", b"first")
        c.level(c.members)
        c.cut([hull], rest)
        time.sleep(3)
        for m in () if CONTROL else rest:
            c.slow(selby, m, 30000)
        began = time.time()
        while time.time() - began < 13:
            rest[0].put(f"k/{len(sent):05d}", os.urandom(10000).hex())
            sent.append(time.time())
            time.sleep(0.05)
        seen = {}
        for m in (hull, selby):
            _, page, headers = m.call("GET", "/v1/kv?prefix=k/&reverse=true&limit=1")
            lacked = sent[int(page["items"][0]["key"][2:]) + 1 :]
            seen[m.name] = (round(time.time() - lacked[0], 1) if lacked else 0, headers.get("Depot-Behind"))
        late, header = seen["hull"]
        return late < 4 or header is not None, f"(seconds late, Depot-Behind): {seen}"


run(main)
