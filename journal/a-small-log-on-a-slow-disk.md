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

## The recorded run

These are the test's own flags, with syncs of 25 ms on five cores of which the host took up to half. The builds ran in turn, three times each, and each run has two surveys after faults. The later build also delivers edits during a state delta.

| build | rounds to be level and sound, which fail the test at 100 | rounds to be level, which are promised within 20 |
| --- | --- | --- |
| before | 39, 38, 63, 37, 53, 65 | 61, 75, 76, 53, 70, 78 |
| after | 35, 5, 7, 45, 13, 42 | 32, 8, 9, 41, 13, 38 |

**So on such a disk the bound is still missed in half of the surveys.** The one that we traced had two causes.

- A home now enters about 50 of an edge's writes a second. A log of 16 KiB has room for four between two syncs, and the store is flushed for every sixteen. The judge leaves out only one round for each look that finds new writes, and its limit of 100 leaves out none.
- While anybody writes, a member that has taken a state delta soon needs another. One takes a second, in some 27 syncs, and no log holds a second's edits.

With syncs of 60 ms, and two runs at once on those cores, the eight surveys of the later build took 20 to 52 of the 100 rounds. With syncs of 50 ms and eleven other real-time tests on the same cores, this run took 70 and that of roles and schemas 89.
A load of files was then added to every run, and under such crowding this one took 99. Those two now have the workload that they had.

The package's tests also linked eighteen copies of two programs as they began, which is about a gigabyte on the disk that the members sync. They now share one of each. We do not know that this is what made CI's disk slow.

## Two earlier misses

- **Seed 815191872** took 33 rounds after the fault `away`. Its logs show three state deltas of 12 to 17 MB, about a second each, beside a scrub at every member. The returning member needed a full resync, and its 4,926 edits then went to the other three as state deltas, of which it sends only two at a time. They compress so well that the judge allowed one round for them, so this is the time for reading that W15 puts on top.
- **Seed 593712463** left no record.

## Not built

- **A limit that writers may pass** while the log is being dropped. It would remove the last waits, and weaken D42.
- **Larger segments.** [They were rejected before](twenty-rounds.md#edges-outboxes). An overrun makes them larger only during a burst, so a quiet log keeps as much history as it did.
- **Flushing the store ahead of the drops,** once a writer has waited. The outbox of 700 took 27 to 29 rounds, against 30. Dropping three segments further ahead gained nothing.
- **Disks in memory for the test.** That would hide the fault.
