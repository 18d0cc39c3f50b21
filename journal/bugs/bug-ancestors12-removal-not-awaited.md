# Ancestors12: A removed field showed in conflict with a patch that had seen it removed

2027-01-06. Fixed. Found by the promise check, on real processes. Release 1.0 has it too.

**How it showed.** One depot sent `{"fault":null,"km":0}`. A crew at a second read that, and saved 20 fields with a new fault. A third depot got the second patch first,
and showed the old fault in conflict with the new until the first came. So it did after a patch of one field, if 8 or more had been cleared, and after an increment of a field whose text had been cleared.

**The cause.** An edit waited only for the versions that it cut. A null leaves no part to cut, so nothing tied the second patch to the first.
Small patches were saved by chance, since they repeat their ancestors' cuts [as far as 256 bytes go](bug-ancestors9-repeats-without-bounds.md).

**The fix.** A patch waits for the last version of each other origin that its context has seen, unless that is stable or the patch waits for it anyway. For a version that came as a copy it waits for the copy.
A wait is a cut that describes nothing, so neither format changes, and release 1.0 obeys it. It is not stored, and takes no room in a line. A recovered patch that must cut such a version puts the cut in the wait's place.
An independent tester of the fix found a delete that was not awaited, since a patch at a depot that lacked it had replaced its tombstone. So a patch also waits for its context's ancestors that have come and gone.

Larger repeats were rejected: they cannot name an ancestor that the line has lost. So was waiting only where a repeat is left out, since lines have too many ways to be incomplete.

**The tests.** `TestAPatchWaitsForADeleteWhoseTombstoneWasReplacedBeforeItCame`, `TestAPatchWaitsForOneThatItSawClearItsField`, `TestAPatchWaitsOnlyForTheLastThatItSawOfEachOriginAndIsNoLargerToItsBatch` and `TestARecoveredPatchCutsAVersionThatItHadOnlyWaitedFor`.

**The cost.** A patch with a context now waits for recent patches of other fields too, as a put waits for the value that it replaces, and its origin's later edits wait behind it.
It is about 25 bytes longer for each such origin: 15 kB if 600 depots have patched the document while a member is away. That is less than the context took in the request, so a batch still fits a frame, and it counts towards no limit.
