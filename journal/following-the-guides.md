# Follow the guides as a newcomer, and mend what trips them

2027-01-05. In force.

Someone who had not seen the code followed the README, the tutorial, both clients' READMEs, and the guides to documents, deploying and the runbook, on three real members on loopback.

| where | what tripped them | what changed |
| --- | --- | --- |
| runbook, undoing a mistake | **`depot import` added a backup's count to a live counter.** 8 and 3 became 11, with no conflict, since a set that has seen no increments leaves them counting | import leaves counters alone, and says so: `TestACountIsNeverAddedToACounter` |
| runbook | it had no procedure for adding a member or taking a backup, showed little output, and used trimming, tombstone, dot and trail unexplained | numbered steps with their output, and a list of words |
| runbook, lost disk | it did not say where `identity/` comes from, that any member's backup will do, or that the user `depot` cannot read a backup as it is written | it does now |
| runbook, damage | `depot damage accept` was silent for as long as it worked | it says that it has begun |
| documents | step 3 failed with 428, since nothing set `$context`; the setup was on another page; `uuidgen` was not installed | the page runs as written |
| tutorial | it said that every read ends with a context, but only one with a conflict does; no read showed its output | corrected, with output |
| deploying | a member that listens on loopback has no TLS, so `https` failed in a trial on one machine | the guide and the flag's entry say so |
| Python client | `pip install` downloads setuptools, so it fails with no index | the README gives a way without pip |

Import leaves a counter, and does not set it, because it promises to replace nothing. It costs one more read for each existing document that the file would change.

**Left as it is:** accepting a loss repairs a few keys at a time. With over half of a 15 MiB store overwritten on all three members, on a busy machine, it took 85 s for one range of 35,000 keys. That has [since been cured](accepted-losses.md#the-time-that-it-takes).

**Not followed:** the packages, systemd and Docker steps; an upgrade to a second release; a machine resumed from a snapshot of its memory; `removal_incomplete`; `log_damaged`; and two replicas that really differ.
