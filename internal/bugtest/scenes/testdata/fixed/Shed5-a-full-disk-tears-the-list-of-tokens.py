"""D49 and the runbook's "A token has leaked": find the token's ID in `depot token list`, and revoke it.

Trigger: one `token create` fails part-way because the operator's disk is full (here, a limit on the file's size).
From then on `token list` lists nothing, though `token create` works again, so no token can be found to be revoked.
The next token's entry is glued to the torn line, so deleting the line that the error names also hides a live token.
Cause: Authority.Token appends to admin/tokens.jsonl, and neither undoes a short write nor starts a new line; Grants fails on any bad line.
"""

import resource

from rig import *


def main():
    with Cluster(["york"]) as c:
        (york,) = c.start()
        if not CONTROL:
            room = os.path.getsize(os.path.join(c.hollin, "admin", "tokens.jsonl")) + 20
            subprocess.run(
                [DEPOT, "token", "create", "--cluster", c.hollin],
                env=ENV,
                capture_output=True,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (room, room)),
            )
        c.must(c.cli("token", "create", "--name", "leaked"))
        done = york.cli("token", "list")
        return "leaked" in done.stdout, f"token list exits with {done.returncode} {done.stderr.replace(c.root, '').strip()}"


run(main)
