"""G38, D53: an interrupted command exits with 130.

Trigger: `cluster rotate` waits, in silence, for the folder's lock, which another command holds (here the script does, as a
`member add` does while its member is slow). The operator presses Ctrl-C. The command waits on, and then rotates the keys, with exit 0.
Cause: identity.Lock blocks in flock, and clusterRotateCmd.Run takes no context. `--finish` and `member renew` do the same.
The control's command, `member list` against a silent port, waits for the network instead.
"""

import fcntl

from rig import *


def main():
    with Cluster(["york"]) as c, socket.create_server((c.members[0].ip, 7400)):
        lock = os.open(os.path.join(c.hollin, "admin"), os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX)
        words = ["member", "list", "--url", c.members[0].url] if CONTROL else ["cluster", "rotate"]
        command = subprocess.Popen([DEPOT, *words, "--cluster", c.hollin], env=ENV, stdout=subprocess.DEVNULL)
        time.sleep(1.5)
        command.send_signal(signal.SIGINT)
        time.sleep(3)
        os.close(lock)
        code, rotated = command.wait(20), os.path.exists(os.path.join(c.hollin, "admin", "next"))
        return code == 130 and not rotated, f"after Ctrl-C the command exits with {code}; keys rotated: {rotated}"


run(main)
