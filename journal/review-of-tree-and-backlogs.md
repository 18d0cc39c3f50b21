# Second review: pace only recent backlogs, and fold by a durable watermark

2027-01-04. In force.

In this entry, to *fold* is to merge a record's stored changes.

This is the second [independent review](independent-review.md).

A second reader, who had also written none of it, read all that changed from `eff62ef` to `579a63c`: the tree that replaced
Pebble, the HTTP loop, backlogs and second sources. They read the API, the console and the peer port again.
**No lost write, wrong value or way past a token was found.** Each defect has a test that failed before its fix.

## Defects

**Two backlogs held each other to 2,000 edits a second after all writes had stopped.** A backlog is paced while others write, and
each looked like writing to whoever pulled the other. Twelve simulated members, two of them back with 50,000 edits each, took 25
rounds, and more edits would have taken longer. That broke promise 4. Only edits of the last 24 rounds now count (515bdad).
`TestTwoBacklogsDoNotSlowEachOtherOnceWritesHaveStopped` failed three runs of four before: it depends on who asks first.

**Ancestors were dropped by a watermark that was only in memory.** A compaction could outlive that watermark in a crash, or get into a
snapshot without it, against R10. A replica that is behind could then show an overwritten value for longer. Flushes and compactions now
go by the watermark that is durable with them (a067ace). `TestNoAncestorIsDroppedByAWatermarkThatACrashWouldLose`

**A body that was read after a long call had no deadline,** so a refused digest could keep its connection for good (16fd598).
`TestABodyThatIsReadAfterALongCallMustStillCome`

**A manifest with partitions out of order was accepted,** and a read then disagreed with a scan. Only a file made by hand, with a
good checksum, can be like that (5677361). `FuzzManifest`

## Promises that nothing held

| promise | now |
| --- | --- |
| a watch can be resumed. The check left out one that never came back | it fails the run (a1640a1). Load, faults, seeds and limits are as they were |
| the bound, with more than one backlog | the story above |
| a start shows no flush that a power cut could take back. No test of the store failed without that sync | `TestAStartMakesTheManifestThatItFindsDurable` |
| every decoder is fuzzed | `FuzzManifest`, `FuzzSummary`, and `FuzzWhereRequestsEnd`, which compares our loop with net/http's |
| a busy peer ends a replay after 100,000 edits; after a state delta, the author is asked first | **still no test.** Both only choose where a gap comes from |
| a backup's archive is checked | **not fuzzed.** The standard library parses it, and the store's files in it are fuzzed |

The other new promises have named tests, and the outside check sees none of them: the limit on siblings' bytes, another cluster's backup,
an old store's format, beats under a clock that is set back, second sources. Its stores are also too small to split a partition.

## Tests that were changed

| test | is it as strict? |
| --- | --- |
| the simulated disk fails writes of the manifest too | Stricter |
| `TestAPowerCutWhileTheStoreChangesManifestDamagesNothing` names our files | Yes. It fails without the sync before the manifest |
| `TestAStartThatFailsLeavesNoCompactionRunning`, likewise | Yes. It fails if the store is not closed, or does not wait for its workers |
| the mutation "R10 trimming" | No: it had stopped covering records that are rewritten whole. **Added:** "R10 tidying", and "R10 folding" for the new path |
| the traps "ingest lost" and "deleting merger" went; "empty record" and "manifest first" came | Yes. The first two were Pebble's. These and the other rewritten patches were run, and caught |
| `trim_test.go` no longer counts empty records | Yes, with `TestACompactionDropsEmptyRecordsAndForgottenReceipts`, since a walk cannot see them now |
| `TestClientsThatDoNotReadCannotShutOutSmallCalls` gives the node more memory | Yes. The record and the API's budget are the same |
| the store's tests, `TestLimit`, and the callers of `Restore` and `Offer` | Yes. They follow the code's shape; the test of formats gained a case |
| the kernel may import `strconv`; the test disk locks around a link; the patch "R9 own pending removals" builds again | Yes. The first does no I/O, the second hides no fault, and the third is caught |
| the benchmarks' timing of a delete allows 100 ms between clocks (45fc11f) | Slightly looser: a change in the 100 ms before a delete can be taken for it, if its ancestors had gone already. The check does not use this |
| `TestSteadyEditsCostBoundedSpaceAndWrites` (745701b) | **No, a trade:** space may be 1.85 times the values, from 1.7, and writes 2.4, from 2.8. It records a tuning, and is no fault test |

## What was run

Nothing here failed, and nothing was run again to make it pass.

- The outside check, a minute each: seed 9101 on `d5138e8`; on `a067ace`, 9102 with 12 members, 9103 on 10 Mbit/s, and 9104 with the race detector;
  on `8dbccbf`, 9105 and 9106 with 10 and 12 members; on `579a63c`, 9107 with 10. That is 430,798 operations, and at most 3 rounds to agree.
- 1,500 schedules from seed 910000 on `6b74335`, 1,000 from 920000 on `8dbccbf`, and 500 from 930000 on `579a63c`.
- 1,500 lives of a tree with readers and compactions beside it, each ended by a power cut or an I/O error at a random call, under the
  race detector. None lost a flush, read wrongly or left a file open. This was just before `5677361`.
- Three real members at `--memory 32MiB` on `6b74335`, twice: 3.7 million edits and 113 SIGKILLs in all. Every member ended with exactly
  what had been acknowledged. A bit flipped in a table was refused, and the store refilled.

## Left as it is

- Every table is kept open, and again by each snapshot being sent. Those members peaked at 5,489 descriptors with 250 MB of records.
  Running out would stop the store as a failed disk does, so [the guide](../docs/deploy.md) now gives a limit.
- A stranger can keep a connection busy for 15 s at a time, by promising `/healthz` a body or by not reading. Enough of them fill the
  API's connections at little cost. This was seen by reading, and not tried.
- A table's checksums do not say which table it is, so a sound one under another's name would be believed. No fault that we model does that.
- Real power cuts, and a real full disk, were not tried.
