"""D20, D45: a name that is taken gets 409, and members can be added.

Trigger: POST /v1/members with the name YORK, beside york. It gets 200, and every later `depot member add`, of any name,
fails with 'two members are called "YORK"' until that member is removed by force.
Cause: Node.AddMember compares names exactly, and identity.checkMembers ignores case. The control's name is selby.
"""

from rig import *


def main():
    with Cluster(["york"]) as c:
        (york,) = c.start()
        member = {"id": 9, "name": "selby" if CONTROL else "YORK", "address": c.net + ".240:7401"}
        code = york.call("POST", "/v1/members", json.dumps(member))[0]
        done = york.cli("member", "add", "crewe", c.net + ".241:7401")
        return done.returncode == 0, f"the POST got {code}, and member add exits with {done.returncode} {done.stderr.strip()}"


run(main)
