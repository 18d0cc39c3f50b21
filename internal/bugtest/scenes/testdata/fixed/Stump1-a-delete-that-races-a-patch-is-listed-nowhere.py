"""A delete that races a patch leaves a stump, such as {"hours": 2}, which no list of conflicts has.

Trigger: a schema requires /wagon. Across a cut York deletes three orders, while Leeds patches one and increments
another.

BUG_CONTROL=1 has York delete nothing.
"""

from rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, leeds = c.start()
        command = [DEPOT, "schema", "set", "orders", "--prefix", "order/", "--url", york.url, "--token", c.token]
        c.must(subprocess.run(command, input='{"required": ["wagon"]}', capture_output=True, text=True, env=ENV, timeout=20))
        keys = ["order/counted", "order/deleted", "order/patched", "order/whole"]
        for key in keys:
            york.patch(key, {"wagon": "9"})
        wait(lambda: leeds.get(keys[-1], "docs")[0] == 200, 20, "the orders")
        c.cut([leeds])
        for key in [] if CONTROL else keys[:3]:
            york.delete(key, "docs")
        leeds.patch("order/counted", {"visits": {"$inc": 1}})
        leeds.patch("order/patched", {"hours": 2})
        leeds.patch("order/whole", {"hours": 2})
        c.heal()
        wanted = {} if CONTROL else {"order/counted": ["/wagon"], "order/patched": ["/wagon"]}
        for member in york, leeds:
            wait(lambda m=member: "hours" in m.get("order/whole", "docs")[1]["doc"], 20, "the patches")
            wait(lambda m=member: CONTROL or m.get("order/deleted", "docs")[0] == 404, 20, "the deletes")
            items = member.call("GET", "/v1/docs?conflicts=true")[1]["items"]
            if (listed := {item["key"]: item.get("missing") for item in items}) != wanted:
                return False, f"a member lists {listed}"
        return True, "both members list both stumps, and nothing else"


run(main)
