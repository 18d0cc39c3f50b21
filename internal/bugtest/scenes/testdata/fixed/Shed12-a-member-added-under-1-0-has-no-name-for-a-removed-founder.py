"""D5, G52: every member gives a sibling with the same member.

Trigger: under release 1.0 a founder is removed, and then a member is added. After the upgrade the newcomer alone calls the
founder's writes "member-3", though the others know the name.
Cause: Roster.Unrecorded is recorded only by AddMember and listUndeclared, and nothing does so after a migration.
The control adds the member after the upgrade.
"""

from ops_rig import *


def main():
    with Cluster(["york", "leeds", "hull"], FAST, release("1.0")) as c:
        york, leeds, hull = c.start()
        hull.put("wagon/7", "fit to run")
        c.level(c.members)
        c.must(york.cli("member", "remove", "hull"))
        hull.kill()
        if CONTROL:
            install(c, DEPOT, [york, leeds])
            c.level([york, leeds])
        members = [york, leeds, c.add("derby", york).start()]
        c.level(members)
        install(c, DEPOT, members)
        c.level(members)

        def names():
            return [m.get("wagon/7")[1]["siblings"][0]["member"] for m in members]

        return bool(wait(lambda: set(names()) == {"hull"}, 15)), f"York, Leeds and Derby say that it was written at {names()}"


run(main)
