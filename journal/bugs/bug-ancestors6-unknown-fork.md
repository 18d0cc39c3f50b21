# Ancestors6: A delete left an older value at a machine that had used its dots twice

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A tablet read a wide record after three overwrites. The machine that had made them was resumed from an earlier snapshot, and wrote other keys. It took the tablet's delete, and went on showing the value from before those three.

**The cause.** [R29](bug-c14-older-value-shows.md) took a dot that the clock covered for the edit that the context saw, unless the fork was already known.
That was meant to cure two refusals, in real runs, of a context that had just been read at the same member. But those were the check's own mistake. Each context had since been through a patch that set a counter at another member, and the record named only the source of the fields that were written.

**The fix.** A version counts as missing whenever the trails show another edit under its dot. The check records every call that a document's context came through.

**The test.** `TestAResumedMachineRefusesADeleteOverALongLineOfItsLostLife`, for plain values, fields and counters.

**The cost.** Such a write is refused. A fork that no trail reaches is still not noticed here, as it is not elsewhere ([Forks4](bug-forks4-branch-without-its-author.md)).
