# Run a quarter of a million schedules, and every mutation, on the final code

2027-01-05. In force.

**The problem.** The suite plays about 1,500 schedules, on the same seeds each time. Faults that meet once in ten thousand need many more.

## The schedules

All 13 families were played at `a1aba96` on 100 machines, from seed 1,000,000. On the 97 that finished, **248,136 passed.** The other three were stopped part way, and their passes are not counted.
28 are known to have failed, on all the machines together. The script that counted them cut a family's log short at a binary byte seven times, so a few more failures may be hidden, and those logs' later passes are not counted either.

| failures | what happened | outcome |
| --- | --- | --- |
| 19 | A member stopped with `disk_failed`. Three attempts at one table had each met a write that went astray. | **Fixed.** A flush or compaction now tries 16 times. Seventeen of the seeds were played five times each: each failed before, and none after. Another passed ten plays after it, and the last one's seed was cut from its log. |
| 1 | After a machine was reverted, two replicas differed with equal clocks. | **Open,** and not traced. It fails 18 plays of 20. |
| 1 | A value could not be decoded, with a rotting disk. | **Open,** and not traced. It fails 1 play of 10. |
| 3 | A loss could not be accepted, since a member did not answer. | **Open.** They fail most plays. |
| 3 | Trimming did not catch up in 40 rounds. In the one that we read, it waited for a member that had been admitted and never started. | **Open.** That wait is right, so the test may be at fault. |
| 1 | A write was answered with the dot after the one that the oracle had predicted. Its member had just met a removed one, and probably wrote that into the roster first. | **Open.** The test was not changed. |

[The promises](../docs/promises.md#checks-that-fail-today) list the open seeds. The whole run was not repeated after the fix.

## The mutations

@MUT@
