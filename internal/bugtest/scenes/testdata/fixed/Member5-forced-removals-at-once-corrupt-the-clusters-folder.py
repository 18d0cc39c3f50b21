"""Forced removals of different depots that run at the same time corrupt identities in the operator's folder, and sometimes admin/cluster.json.

Promises: B19's demand (no command may overwrite the cluster's keys), and D46 (the bans that the commands note overwrite each other).

Steps: in a cluster of 100, depots that never opened are removed with --force, four at a time, as by `xargs -P4`.

Expected: as in release 2.0, every command succeeds and the folder stays whole.
Seen: the commands exit with 1 ("rename cluster.json.new: no such file"), and cluster.json of depots that stay is no longer JSON, so no machine can be
rebuilt from there. Once admin/cluster.json is hit, the commands fail with exit 6, since the authority cannot be loaded. Running them again mends nothing.

Cause: the fix of Known17. identity.Ban reads, changes and replaces every cluster.json with no lock, and replaceFiles always writes the same
NAME.new with O_TRUNC. Two writers share that inode, and the shorter text keeps the tail of the longer.
Possible cure: lock the folder for every command that changes it, and use a temporary name of one's own.

BUG_CONTROL=1 runs them one after the other.
"""

import glob
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import *


def unreadable(folder):
    for path in glob.glob(folder + "/**/cluster.json", recursive=True):
        try:
            json.loads(Path(path).read_text())
        except ValueError:
            yield os.path.relpath(path, folder).split("/")[0]


def main():
    with Cluster(["york"] + ["d" + "x" * (i % 4 * 3) + str(i) for i in range(99)], ()) as c:
        york = c.members[0].start("--accept-stale-data")
        wait(york.ready, 20, "York")
        codes, broken = [], []
        for i in range(1, 49, 4):
            codes += ThreadPoolExecutor(1 if CONTROL else 4).map(
                lambda m: york.cli("member", "remove", m.name, "--force").returncode, c.members[i : i + 4]
            )
            if broken := sorted(unreadable(c.hollin)):
                break
        if not broken:
            return True, f"{len(codes)} commands, {sum(map(bool, codes))} failed, and every cluster.json is whole"
        again = [york.cli("member", "remove", m.name, "--force").returncode for m in c.members[i : i + 4]]
        name = broken[-1]
        said = (
            york.cli("status")
            if name == "admin"
            else c.cli(
                "serve",
                "--dir",
                os.path.join(c.hollin, name),
                "--listen",
                york.ip + ":7410",
                "--peer-listen",
                york.ip + ":7412",
                timeout=20,
            )
        ).stderr.strip()
        return (
            False,
            "the commands exited with {}, and again one by one with {}; cluster.json is corrupt for {}; with {}'s: {}".format(
                codes, again, sorted(unreadable(c.hollin)), name, said.replace(c.root, "").split("\n")[0]
            ),
        )


run(main)
