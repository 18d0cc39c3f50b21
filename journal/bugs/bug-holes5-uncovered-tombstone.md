# Holes5: A tombstone that damage had uncovered was counted for ever

2027-01-05. Fixed. Found by the promise check.

**How it showed.** In [the check of release 1.1](../check-of-release-1-1.md) one member counted a tombstone for 300 quiet rounds, across restarts. It had been restored from an old backup, and its log shows a full resync that came with holes.

**The cause.** Damage can take the trimming of a tombstone, which is then among the remnants again, though its origin has been retired. A state delta sent it, and the asker queued it.
An asker that never had that origin puts it straight among the retired, so no watermark ever reached the entry. The repair dropped the tombstone, and left the entry.
That run's disks were not kept, so this is the cause that fits its logs, and that gives the same count.

**The fix.** A state delta adds no tombstone of an origin that has left its sender's clock, and a start drops such entries.
`TestATombstoneThatDamageUncoversIsNotQueuedForEverWhereItIsSent` and `TestAStartDropsTheQueuedTombstonesOfRetiredOrigins` show it. It costs nothing.
