# Attack the newest code before version 1

2027-01-05. In force, as a record of that release.

The project claims that no fault of one disk, link or client loses a write or gives a wrong answer, and that nothing a member accepts can exhaust or stall it.
Someone who had written none of the code, and had not read this journal, tried to refute that. The method was to read the newest parts for places where
two of them meet, and to write a test for each suspicion before changing anything. The tests drive real replicas and the real HTTP server, in one process. None was run on separate processes.

## What did not hold

Each of these failed its new test, and is fixed.

| what went wrong | cause | test |
| --- | --- | --- |
| **Lost update.** A write with the `ETag` of `?limit=1` removed the siblings that were never shown | the tag was made before the limit was applied | `TestAReadOfSomeSiblingsHasNoTagThatWouldReplaceTheRest` |
| **Lost update.** A tag matched another edit under a dot that was used twice | it left out marks | `TestATagDoesNotMatchAnotherEditUnderTheSameDot` |
| **Lost write.** A backdated repair removed what an earlier repair had put back | a change that removes and adds one dot was read as a removal | `TestASecondRepairKeepsWhatTheFirstPutBack` |
| **Lost write.** A repair from a stranger that held another branch dropped this one's versions | only links and transfers compared digests | `TestAHoleIsNotRepairedFromAnotherBranch` |
| **Lost write.** A repair dropped a value whose origin arrived, and was retired, while the copy was on its way | a retiring origin was assumed of a clock from the past | `TestARepairKeepsAValueWhoseOriginIsRetiredMeanwhile` |
| **Resurrection.** A backdated repair brought back an overwritten value | the same | `TestABackdatedRepairBringsBackNoValueOfARetiringOrigin` |
| **Resurrection.** The same, for an origin that a state delta brought already retired | no clock says when it came, and its removal cancelled out with it | `TestABackdatedRepairKeepsJustWhatIsLeftOfAnOriginThatCameRetired` |
| **Divergence.** Siblings that an accepted loss brought back could not be replaced again | the cache of recent removals outlived the repair | `TestSiblingsThatAnAcceptedLossBroughtBackCanBeReplacedAgain` |
| A watch at another member never heard that a value had been lost | only the accepting member marked its log | `TestAWatchIsResetWhenAnotherMemberAcceptsALossThatItShares` |
| A crash took back the value that a 412 had spoken of | refusals did not wait for the sync | `TestACrashDoesNotTakeBackTheEditThatARefusalSpokeOf` |
| A token with no right to read was shown 40 bytes of any field | a refused increment quoted the value | `TestARefusedIncrementShowsNoValueToATokenThatCannotRead` |
| Patches of 640 kB made a batch of 50 MB, which no link carries | cuts spell out whole paths | `TestASmallRequestCannotMakeABatchThatNoLinkCarries` |
| Forty patches of 7 kB left a pending removal of 20 MB, and more would have added to it | descriptions added up with no bound | replaced when [pending removals moved to the disk](pending-removals-on-disk.md) |
| A batch of 200 documents held up a write of another key for 1.8 s | each was small enough to draft with the write lock | `TestABatchOfManyDocumentsIsDraftedWhileOtherKeysAreWritten` |
| A faulty peer's patch that was no JSON read as `disk_failed`, with no context that would delete it | only envelopes were treated as undecodable | `TestAPatchThatCannotBeParsedCostsOnlyItsDocumentUntilItIsDeleted` |

The delete of a counter also made a page of the feed invalid JSON. The outside check found that at the same time, and its fix came first.

Six of the eight in bold are in range repair, where it meets something else that is rare: a retirement, a fork, or another repair. Each part had its own schedules, and all passed.
The lesson is that an invariant such as "a dot is added once" or "a retired origin is covered" was relied on in places that the later part did not know of.

## Choices

- **A version whose origin comes retired is staged with a removal of its own dot,** which a later removal cannot cancel. That costs about ten bytes a version until the next compaction, and nothing at an empty member.
  The alternative was to refuse to backdate past such a state delta. It is simpler, but a depot that was expired and damaged would then always need an operator.
- **A range's copy carries its sender's digests.** A whole meeting before each part would have cost three more round trips, and would not have seen a branch that came while the part was on its way.
- **Patches are bounded by what they draft to,** and not by a lower limit on paths. The cost also grows with the context, so no limit on the text alone would bound it.

## What held

These were only read, and no fault was seen: token prefixes in scans, digests, watches and the feed; the feed's positions across restarts, restores and state deltas; paging of the conflict index;
backup and restore, with formats; the two steps of an upgrade; the count of copies; the waits of an empty or old disk; counters' offsets; and the dictionaries' dependencies.
Storage below the store, the log and the routing were not attacked.

## What is not promised

The list should keep only what no design could promise, and what the five promises never claimed. These parts of it failed that test on this date:

| item | why it fails |
| --- | --- |
| two lives of one machine: trails that are not repaired, or that a state delta cuts short; marks that agree once in 65,536; the cases still open | these lose writes, and are limits of this design's sizes. Only a fork older than any bounded record is beyond every design |
| a rollback: a resumed machine answers its other life's session after a restart, after a million entries, or once in 65,536 | the session is a trace, so promise 3 claims it, and a longer one would show it |
| a damaged only copy: the member's other edits "that have left its log wait" for the operator | those are acknowledged, sound, and on a reachable disk, so promise 1 claims them |
| a removed member's edits: writes that a leaver took after it forgot its drain | it acknowledged them, and could have learned that it was leaving before it did |
| trimming: a pending removal is kept for good, and past 4,096 every state delta is a full resync | it breaks none of the five, but is a defect with a cure, and not a stall that safety needs |

The rest pass. "An overwritten value is hidden at once" does so only because promise 2 forbids a missing value, and not an extra one.
