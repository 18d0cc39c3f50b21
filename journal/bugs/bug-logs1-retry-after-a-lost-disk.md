# Logs1: A retry wrote again after its first attempt had come back from a peer

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A write reached a peer, and its member's disk was then replaced, restored or rolled back, or had only pretended to sync it. The member caught up, showed the write, and made it again for a retry. The schedules exempted these cases.

**Cause.** Idempotency records never leave their disk, and only damage put them in doubt.

**Fix.** An own edit that arrives with no record puts them in doubt too, unless a log that was set aside is known to have held it. That is noted with the edit, or before the state delta, so no crash parts the two.
A disk that answers before the edit has come back [cannot know](bug-p14-disk-with-no-trace.md).

**Test.** `TestARetryOfAWriteThatHasComeBackFromAPeerWritesNothing`. The schedules of losses now retry in those cases, once the write is back.

**Cost.** Ten to twenty minutes of `retries_in_doubt` after a refill or a restore, in which imports and keys that a program chooses must wait. The schedules and the outside check now mark their first attempts, as the clients do, so that they go on writing there.
