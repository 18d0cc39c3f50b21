# Forks9: A resumed machine that loses its log, and then its store, drops its writes

2027-01-05. Open.

**How it shows.** A machine is resumed from a snapshot of its memory, past the trails, and takes writes while it is cut off. Its log is damaged and set aside, and its store is then lost too, before it has met a peer.
Edit recovery can read those writes, and takes them for the first life's. The member logs that.

**Cause.** Since [Forks8](bug-forks8-doubt-after-ordinary-faults.md), recovery does not doubt what the store had when a log was set aside, because a meeting will compare that. It goes on sparing those edits once that store is gone.

**What was tried.** Without that rule the writes are kept, but one damaged log then brings deleted values back, which is far likelier. A cure would record those edits apart from the ones that a recovery has finished with,
and forget them when the store is set aside. That was not built.

`TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesItsLogAndThenItsStore` is expected to fail.
