# Let a roll share its write's sync

2027-01-10. In force.

**The problem.** CI failed `TestARecordedRunKeepsThemThroughLostDisksAndExpiry`: the members took 104 rounds to agree, where the test allows 100. It had passed here every time.

**Wrong guess.** 100 rounds are 10 s, and links had just become [cursors with credit](cursors-and-credit.md), so we looked for a timer or a back-off. There is none. A scratch build that sleeps in each sync, with the disks in memory, showed the fault at once: 69 rounds with syncs of 25 ms.

## What the trace showed

The members were within a few edits of each other two seconds after the healing. For the next eight, two of them were still entering their edges' outboxes, at about 20 writes a second each. Clocks differ for as long as that lasts.

That seed's log holds 16 KiB, so a segment has 1 KiB, which is three of an edge's writes. The log's writer was in a sync nearly all the time. These are the syncs of eight members in 14 s.

| what for | syncs |
| --- | --- |
| sealing a segment | 905 |
| the next segment's file, and its folder, at once | 1,815 |
| dropping a segment | 952 |
| the entries themselves | 844 |
| the node state | 1,124 |
| the store's flushes | 929 |

The node state was written twice as often as intended. Each report cleared a member's sighting, and every fifth round set it again, so even an idle member wrote it twice in five rounds.

## What changed

| change | rounds for an outbox of 700, with syncs of 16 ms | syncs that 600 own edits wait for |
| --- | --- | --- |
| none | 119 to 121 | 422 |
| A write may overrun its segment by 3 KiB. Its own sync seals the segment, and the next write's makes the new name durable. Room is free once a segment is unlinked | 37 to 39 | 213 to 219 |
| Only a stream's next drop waits for the sync of the last | 30 to 32 | 98 to 114 |

Both are on fake time: `TestMembersAreLevelWithinTheBoundOfALongOutboxsLastWrite`, and `TestABurstOfOwnEditsSharesItsSyncsInTheSmallestLog`. With a log of any size, a save that fills a segment now waits for one sync, and not for three.

Nothing that is stored has changed. A name still vouches that the segments before it are synced and whole, and no entry counts as synced before its file's name is.

## Not built

- **A limit that writers may pass** while the log is being dropped. It would remove the last waits, and weaken D42.
- **Larger segments.** [They were rejected before](twenty-rounds.md#edges-outboxes). An overrun makes them larger only during a burst, so a quiet log keeps as much history as it did.
- **Disks in memory for the test.** That would hide the fault.
