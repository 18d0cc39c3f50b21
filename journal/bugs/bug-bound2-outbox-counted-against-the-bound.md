# Bound2: The recorder counts an edge's outbox against the bound

2027-01-09. In force. Neither the store nor the judge was changed, so such a run still fails.

**How it shows.** `depot-lab record --faults all --duration 3m --seed 752706319`, on eight cores of its own, took 32 rounds to be level at survey 6 (B9, D40). It broke no other check.

| seconds | what the record and the logs show |
| --- | --- |
| 51.8 | m2, the home of e2's writes, loses its disk. It takes no writes until it has caught up with every member (W17) |
| 55.5 to 77.0 | `stock` cuts off m5, so that wait goes on, and e2's outbox grows |
| 77.0 to 78.2 | m5 has its full resync, and the others take its edits: 12 rounds |
| 78.0 | m2 is ready, the clients stop, and the recorder begins to count |
| 78.0 to 81.2 | m2 enters 26 seconds of e2's writes: about 1,530 edits, or 48 a round, with no stall |
| 79.1 | m3 has fallen behind those, and catches up by a state delta |
| 81.20 to 81.26 | Each member's watches give their last event, m2's first |

**Cause.** The recorder counts from the end of its clients, but a member was making new edits until the last round. B8 and B9 count from when writes stop, and D67 sets no time for an outbox.
W15 does not name outboxes, though, so a reader who counts from the last write that an edge acknowledged would call this a miss. [Earlier runs](../twenty-rounds.md#edges-outboxes) met the same.

The pace is probably that of the recorder's log of 16 KiB, whose segments each cost several syncs. The run was not profiled. On fake time, with five members, an outbox of 700 writes took these rounds, at the worst of five runs:

| a sync takes | 2 ms | 8 ms | 16 ms |
| --- | --- | --- | --- |
| with a log of 16 KiB | 7.5 | 44.8 | 83.6 |
| with a log of 1 MiB | 0.0 | 0.4 | 0.8 |

In all thirty runs the members were level within a round of the last write. In 100 more of the slowest case, the worst took 1.2 rounds.

**Test.** `TestMembersAreLevelWithinTheBoundOfALongOutboxsLastWrite`.
