# Stamp a session with a hash of the log, and keep that in the trails

2027-01-05. Replaced by [finding forks](forks.md).

**The problem.** A machine that is resumed from a snapshot of its memory uses the positions of its log again. [A stamp](trails-and-marks.md#sessions-of-the-other-life) told its two lives' sessions apart,
but stamps were 16 bits of a time, in a ring in memory. After a restart, after a million entries, or once in 65,536 times, a client could miss its own write.

| option | why not |
| --- | --- |
| write the ring to the disk | a crash loses its end, and the time of an append cannot be worked out again |
| put the member's own head and digest in the session | it keeps a client's own writes, but not what it has read of other members' |
| a hash of only the entry at the position | both lives may well get the same edit of a peer's there |
| a running hash, kept for every entry | it would nearly double the trails |
| **a running hash, kept for every commit** | chosen: five bytes for each frame or local write, and the trails' own code stores it and lets it expire |

The hash is the sum of those that the digests already take of each batch, and of the clock of each state delta. So a replay of the log comes to the same stamps.
A replay cannot tell where the commits had ended, so it keeps the stamp of every entry, and a session says where its commit ended. That makes a session six bytes longer.

The ring of 2 MiB is gone, and so is a reading of the time at each append.

**Wrong guess.** At first a session that was older than the open trail, a fifth of a second at full load, was looked up in the tree. That took 6 to 11 µs in a small store, but a walk of a real one takes some 300 µs,
which is more than the request. So the last minute of commits is cached, in 1 MiB.

A stamp that has expired with its trail, or was damaged, contradicts nothing.

## Sessions that stood still

One of 219,000 schedules at `f9489c7`, seed 3153497 of the rotting disks, had a member answer a pinned client from before what it had seen. We suspected the stamps, and were wrong.
A member that starts on a full disk cannot record its new incarnation, so its sessions name the end of the one before, until a flush succeeds. But it took edits as soon as there was room.
Here the flush hung for eight seconds, the client read those edits under the old session, and the disk was then rolled back to a copy that held that session too.

Such a member now takes no edit that a client could read until the flush is done, and writes wait for it. It still takes a revocation.
To let the old incarnation's sessions move on instead, we would have had to record its end a second time, and a crash between the two records would have disowned them.
`TestAfterAStartOnAFullDiskNoEditIsShownUnderAnOldSession`
