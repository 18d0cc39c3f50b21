# Ancestors5: A depot refuses a context that is too far ahead of it

2027-01-05. Fixed. [Headers](../headers-and-ranges.md) ended it on 2027-01-08. A write bans what its replica lacks, so only a member that lacks stable edits refuses a context. Found by the promise check.

**How it showed.** A counter was set at one depot and read at a second. A third, which was cut off, answered a delete with that context with 428 `context_required`.
That breaks [D3](../../docs/guarantees.md), by which a context is good at any member, and B13 for that write. A recorded run with faults refused 10 of about 5,250 writes.

**The cause.** It is the price of [C14's fix](bug-c14-older-value-shows.md). The depot could hide what the context saw, but not every older value, so it changes nothing. [The protocol](../../docs/protocol.md#causality) lists the cases.
It is also the price of [D2's](bug-d2-set-across-a-fork.md): a set or delete of a counter is refused until every increment of it that the context saw has come.

**How long it lasts.** Until the edits come. If they are lost with a disk, that context stays refused. So it does after a fork, if what it saw has been replaced and the trails have expired. One from a read at the same depot is always taken.
A patch's answer has all that the patch's own context had, so a depot may refuse the context that it has just given to a patch, if the one before was carried there.

**What is no longer refused,** all in format 2:

| the context saw | why it was refused | now | test |
| --- | --- | --- | --- |
| a version that a mended fork renamed, and that has been replaced | only the record was asked for its new name, so a level cluster refused it for good | the trails are asked too | `TestAContextFromAResumedMachineIsTakenOnceTheForkIsMended`, `TestASetAfterAForkIsMendedReplacesWhatItSawAtAnyStepOfEitherLife` |
| a set of a counter | nothing said which sums it had replaced, so a write to any field was refused | the context has its offsets | `TestASetOverOneThatHasNotComeIsExact` |
| a patch that was made with a carried context | its line could not name a parent that its readers had not seen | the line has that parent, with the paths that were cut | `TestAContextOfAPatchThatWasMadeAheadReplacesOnlyWhatThatCut` |

Refusals in `depot-lab record --faults cut,pause --members 4 --rate 300 --duration 50s`, on busy cores. Real runs differ each time.

| seed | before | after | of those, for increments that had not come |
| --- | --- | --- | --- |
| 2 | 30 in 5,278 writes | 4 in 4,018 | 2 |
| 3 | 31 in 4,381 | 7 in 3,563 | 1 |

Those figures are with longer lines, which have been [undone](bug-ancestors10-lines-too-long.md). With the old room of 128 for a record, 12 and 22 were left, and the rest of the undoing has not been measured. Most runs still have some, so the suite still excuses them.

**The cost.** A context has up to 4 KiB of offsets. An ancestor takes 16 more bytes of memory. Format 2's lines and contexts have changed, and format 1's have not.

**What was tried, and not kept.** C14's entry has the first designs. Those that never refuse either lose writes across a fork, or put a line of any length in every edit and context. A second attempt had these too, and left 2 refusals in the first run above:

- *Marked offsets, for sums that have not come.* Each version kept where its sums had stood before it, so that a line had every step of a series. A set left an offset for each step, with its hash, which counted only where that step had come.
  Every read of such a document then had to ask the trails, and housekeeping had to write the answer down before they expired. That was over 400 lines, by which a total depended on more than its record, and it was never shown to be exact across forks.
  It still refused a set that saw more increments than a line holds, which is any busy counter after a long cut.
- *Tracing a patch that was made ahead* through all that it cut, so that a third depot could take its context. The line takes the edit's word that it names every parent of each ancestor.
  But a patch leaves out an ancestor whose dot its depot holds as another life's, and the edit cannot say so. An older value could then show.
- *Lines of 128 of any breadth, also in a patch's answer, and 512 for a record.* They spared a context with a few conflicts, many fields, or over 16 patches with no read, and had good batches refused with 413 (Ancestors10).
- *Lines of 250, and 900 names in a context.* That only moves the limit.

**The tests.** `TestADepotThatIsCutOffTakesAnyContext`, `TestADepotThatIsCutOffTakesAContextWithABroadPast`, `TestAContextOfAPatchThatWasMadeAheadIsTakenAtAThirdDepot` and `TestAContextFromAResumedMachineIsTakenThoughTheTrailsHaveExpired` are expected to fail. The recorder reports each refusal under this name. It and `depot-lab check` fail one that has no such cause:
where the context has been at no other disk, or the two have been level since. The schedules and models know what each member has, and allow it only if a version is missing there, and so is one at which its line ends, or the write replaces its sum.
