# Keep a counter as a running sum for each origin

2027-01-05. In force.

**The problem.** In a trial at a single depot, 200 concurrent decrements of a stock of 1,000, each a read and a write, left 949. An increment must count exactly once everywhere,
and a stocktake must replace the increments that it had seen and no others.

## The choice

| option | outcome |
| --- | --- |
| Keep each increment as a part | It is exact, but grows with every increment for as long as nobody sets the field. Not built |
| A running sum for each origin, which a set cuts | A sum of 5, set to 100 while its origin adds 1, gives 106: the new sum brings the 5 back |
| **Running sums, and an offset for each sum that a set has seen** | That case gives 101 (R22, R23) |

An origin's first increment is an ordinary part, so a counter that each depot touches once needs no offsets. Totals are added without a limit on their size, and so never wrap.

## A quiet counter is not folded

The plan was to fold stable sums, so that a quiet counter would be one number. That has not been done. A reader sees one number, but the record keeps up to two versions for each origin.

A context works however old it is. A set with an old context must subtract exactly the increments that it saw, and two concurrent sets must not subtract the same ones twice.
After a fold, nothing says which origins' amounts are in the total, or whether an earlier set had already taken them out. And stability is not enough to fold by:
an expired member comes back with edits that are concurrent with stable ones. A fold needs a way to refuse old contexts, and a rule for those edits. Until it has both, a large counter is better than a wrong one.

After four increments from each origin, before any compression:

| origins | versions | record | context | then set to a value: record | context |
| --- | --- | --- | --- | --- | --- |
| 6 | 12 | 494 B | 223 B | 123 B | 16 B |
| 600 | 1,200 | 49 kB | 22 kB | 11 kB | 16 B |

Each restart of a depot is a new origin. So a counter that every depot changes grows by about 80 bytes for each restart, until it is set. What a set leaves is an offset
for each origin, and only that origin can drop it.

## The storm

`depot-lab bench storm --documents` has 600 members increment one counter 200 times a second. It was run twice, on 32 cores that other benchmarks were using too, with a load average of 700 to 900.
So its latencies say nothing of counters, and it should be run again on a quiet machine.

| seed | other load | outcome |
| --- | --- | --- |
| 100940175 | 1,000 edits a second on 20,000 records | The 65 s of load took 226 s, and then a digest timed out. It has no figures |
| 813082563 | 100 edits a second on 2,000 records | The total was right for 4,036 acknowledged increments from 579 members. Nothing was lost, and the replicas were equal |

In the second, a read of the counter took 10 ms and its context was 29,902 bytes. No member had over 58 MiB resident. 84 edits failed, and one of 274 samples was not seen everywhere in time.
Other keys' p99 was 38 s over the run, and 26 s before the storm began.
