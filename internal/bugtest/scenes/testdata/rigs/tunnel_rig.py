"""A network of the scene's own for rig.py, whose loopback drops large packets in silence. It needs ip and nft."""

import os
import subprocess
import sys

from rig import *


def enter_tunnel(*rules):
    """Runs the scene again in a new network. There packets of over 1,400 bytes are dropped if they match a rule."""
    if os.environ.get("OWN_NETWORK") != "1":
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", sys.argv[0]], {**os.environ, "OWN_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"], check=True)
    drops = "".join(f"{rule} ip length > 1400 drop; " for rule in rules)
    subprocess.run(["nft", f"table ip tunnel {{ chain in {{ type filter hook input priority 0; {drops}}}; }}"], check=True)
