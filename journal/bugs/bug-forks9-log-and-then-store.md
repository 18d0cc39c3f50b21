# Forks9: A resumed machine that loses its log, and then its store, drops its writes

2027-01-05. Fixed, on 2027-01-06. Found after Forks8 had been fixed, as a cost of that. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A machine is resumed from a snapshot of its memory, past the trails, and takes writes while it is cut off. Its log is damaged and set aside, and its store is then lost too, before it has met a peer.
Edit recovery could read those writes, and took them for the first life's.

**Cause.** Since [Forks8](bug-forks8-doubt-after-ordinary-faults.md), recovery does not doubt what the store had when a log was set aside, because a meeting will compare that. It went on sparing those edits once that store is gone.

**Fix.** The member records those edits apart from the ones that a recovery has finished with, and forgets them with the store. They are then in doubt like any others ([Forks1](bug-forks1-trail-out-of-reach.md)). It costs one more field of `standing.json`, which release 1.0 passes over.

`TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesItsLogAndThenItsStore` shows it.
