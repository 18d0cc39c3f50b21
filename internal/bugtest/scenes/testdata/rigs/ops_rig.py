"""What the scripts about upgrades and salvages share. The old releases come from $DEPOT_1_0 and $DEPOT_1_1."""

import glob
from pathlib import Path

from rig import *

FAST = ("--gossip-interval", "100ms")


def release(number):
    name = "DEPOT_" + number.replace(".", "_")
    if not os.environ.get(name):
        raise Setup(f"set ${name} to the program of release {number}")
    return os.environ[name]


def install(c, program, members=None):
    """Restarts some members, or all, with another program."""
    c.program = program
    for m in members or c.members:
        m.stop()
        if m.start().proc.poll() is not None:
            raise Setup(f"{m.name} did not start: {Path(m.log).read_text().splitlines()[-1]}")


def doc(m, key):
    return m.get(key, "docs")[1].get("doc")


def edit(m, key, patch):
    """Patches a document with the context of a fresh read."""
    m.patch(key, patch, {"Depot-Context": m.get(key, "docs")[1]["context"]})


def generation(c, m):
    """Returns what the new release's check prints for a member of an old one, or None if it refuses the folder."""
    m.cli("backup", os.path.join(c.root, "flush.tar"))  # which saves what is stable
    done = c.cli("migrate", "--check", "--json", "--dir", m.dir, program=DEPOT)
    return json.loads(done.stdout)["generation"] if done.returncode == 0 else None


def await_fold(c, key):
    """Waits until release 1.0 has folded a counter, which it does by itself, and every member's check agrees."""

    def folded():
        doc(c.members[0], key)
        found = {generation(c, m) for m in c.members}
        return len(found) == 1 and found.pop() not in (None, "0")

    wait(folded, 60, "release 1.0 to fold the counter")


def set_aside(m):
    """Step 1 of the runbook's salvage, without the start."""
    m.stop()
    os.rename(m.data, m.data + ".old")


def salvage(c, m):
    """Steps 3 and 4, without the import. It returns the report, and the lines of the list."""
    path = os.path.join(c.root, "salvaged.jsonl")
    done = m.cli("salvage", "data.old", "--list", path, "--json")
    if done.returncode:
        return {"refused": done.stderr.strip()}, []
    return json.loads(done.stdout), [
        json.loads(line) for line in Path(path).read_text().splitlines(True)
    ] if os.path.exists(path) else []


def flip(m, value):
    """Flips one bit of a value, in a table of a stopped member's store."""
    for path in glob.glob(os.path.join(m.data, "store", "*.sst")):
        with open(path, "r+b") as table:
            if (at := table.read().find(value)) >= 0:
                table.seek(at)
                table.write(bytes([value[0] ^ 1]))
                return
    raise Setup("no table has the value")


def await_stable(c, author):
    """Waits until every member knows a member's edits to be stable. Until then, its own log can repair their damage."""
    author.put("probe", "x")
    author.delete("probe")
    c.level(c.members)
    wait(lambda: all(m.status()["tombstones"] == 0 for m in c.members), 60, "the edits to be stable")
