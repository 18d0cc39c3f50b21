# Review the tests that changed for version 1, and restore what was weakened

2027-01-05. In force, as a record of that release.

A fault test that changes must stay [as strict](replace-wrong-tests.md), and someone else must check that. The reviewer wrote none of the changes.
The review read every change from `00cc468` to `9b3e537` in `internal/sim`, the outside check and the lab's stories, and each changed test function elsewhere but the console's.
It compared the names of the tests, of which 59 of 550 had gone, and of the mutations. Where a change looked lenient, the old demand was put back and run.

A change is *justified* if it follows a changed rule, or if the test demanded what was never promised.

## Weakened, and restored

All of these pass.

| test | what had been lost | now |
| --- | --- | --- |
| the schedules' oracle | a wrong answer was ignored if the power went just after it was heard | only if the retired origins, which are needed to judge it, can no longer be read |
| the same | `context_required` and `not_a_counter` were allowed in any schedule | only in those with documents |
| the same, `mayHaveForgotten` | any two disk faults excused a lost session or a doubled retry, even ones that never struck | two must have struck tables, where the two copies are |
| the checker `values` | "listed twice" compared whole siblings, where it had compared dots | it compares dots, or writes for a field |
| `TestGarbageAndHugeFramesOnThePeerPortChangeNothing` | it still wrote the old frame header, and compressed frames that nothing unpacks any more | it writes today's header. `TestAValueDecodesToNoMoreThanItDeclares` has the decompression bomb |
| `tls.txtar` | it stopped refusing plain HTTP on loopback, rightly. But allowing plain HTTP on *every* address then passed the tests of the API and of the command | `TestOnlyAClientOnLoopbackMayChoosePlainHTTP`, which that mistake fails |
| `TestAGatheringWireStillFailsWhenItsPeerIsSilent` | it went with gathering, though the timeout stayed | `TestAWireFailsWhenItsPeerIsSilent` |

The authors had already undone three excuses in the schedules of reverted machines (`ca30a43`). None is left.

## Justified

| change | why | with the old demand |
| --- | --- | --- |
| two long replays have a repair rate of 48 KiB/s, not 4 (`cc57574`) | frames are no longer compressed as a whole, so these empty edits take six bytes each. The bound allows for bytes | 14,000 of 137,000 edits arrive in 20 rounds, which is the full rate |
| two empty disks are "refilled", not "ready", in 68 rounds | R16: one sender is no majority. The story now also demands their silence | both hold every edit, and wait |
| an expired member stays silent when cut off; it, the refilled leavers and a schedule use `--accept-stale-data`; a story of salvage has four members | R16 | |
| a founder with no edits may be `syncing` until its first answer | R16. It must still be ready within the bound | 4 of 1,834 schedules fail |
| `damageStore` spoils the manifests, not a table; a missing or misnamed table is a hole | R13. Tables have stories of their own, with every file spoilt in five ways | |
| the loss of edits that cannot leave a damaged member is accepted before convergence, whose bound then starts again | R14. The member must say `no_good_copy`, and all that had a good copy must survive. Sound members must take no hole, which is new | 4 of 300 schedules fail |
| other members' rosters say who was removed, while the first has a hole | otherwise a removed member is expected to converge | seed 120 fails 25 times in 30 |
| rotting schedules of slow transfers keep their smaller values (`755b9f0`) | 12 KiB/s cannot carry the larger ones within limits that ignore bytes. This change of workload had not been recorded | 2 of 100 run out of time. With 60 rounds for repairs and up to 100 for transfers, all of 300 pass |
| schedules of uneven members let queued bytes go when links are mended | the model kept them at the old rate | 1 of 1,300 misses the bound |
| a lost session or a doubled retry after two tables are spoilt | both copies may be gone, as the protocol and the promises say | 1 of 400 fails |
| rotting logs look for good copies after a start too (`26c9d48`) | the start can set off a misdirected write. Only what is in neither the log nor the store is excused | |
| the checker demands a field's ancestors only of a patch's context | R21. Values are checked as before. It is a real limit: a false conflict may show until a patch arrives, though nothing is lost | |
| the checker allows 428 on a retry across a lost disk, and `damaged` after a flipped bit | the first attempt may have come back from a peer; a checker of its own bounds `damaged` | |
| a context of 1,024 siblings may take 22 KiB, not 20 | R15 adds two bytes to each, which is exactly the difference | |
| `TestNothingHoldsAWholeRecordInMemory` lets its trails expire | it measures what is left of replaced values, and trails are kept on purpose | |

## As strict

- The outside check keeps its seeds, plans and limits, and only gains clients and checkers.
- All 53 mutations remain. Some were respelled or renamed to follow the code, and over 100 were added.
- Stories that now wait for a compaction or for dead links before their fault, and `monitoring_test.go`, whose members have distinct addresses, demand what they did.
- The deleted tests were of deleted mechanisms: the HTTP parser, phrase books, packed frames and tables, rests, stretched lingers, heap warming, turns for bulky reads, the search of logs, the second store format and the example's merge.
  The rest have successors, and that for damage to a log is stricter. No story or schedule was deleted.

## What the review found in the system

Seed 848 of the rotting disks failed once in 1,500 schedules, and never in 60 more runs: a write had left out a version that its context had seen, with no fork anywhere.
[The marks](trails-and-marks.md) kept 20 bits of each dot's hash. This dot's were all zero, so an empty slot passed for another edit under the same dot.
About one in a million writes over a version that the replica did not hold would have spared it. The slots now keep 51 bits, and take up to 4 MiB where they took 2.

## Left

- The mutations were not run for this review. They were only checked to apply.
- Two schedules in three, and most stories, keep unsent edits within the log's limit, as a disk that is short of room does. So the usual setting gets the smaller share.
- A peer's failure is now forgotten when a run of repairs ends, not after a time, and no test of its own says so.
- The checker allows `damaged` at any member after a flip at any other. Only the schedules hold a sound member to R14.

## The second review

Another reviewer, who also wrote none of the changes, read those from `9b3e537` to `4e97dfb`, the first reviewer's among them, and the last few before.
Only the checkers' stories and the tutorial's test were run. The other verdicts come from reading.

| change | verdict | why |
| --- | --- | --- |
| the README's two depots moved to the tutorial (`1394f21`) | **weakened, and restored** | the old test demanded both crews' values in the conflict. The new one demanded only York's, since its "stopped" came from the write that resolves it. It now demands each, with its member, and passes. Siblings of plain values are in `conflict.txtar` |
| the checker `syncing` excuses a founder that has yet to hold an edit (`e84f535`) | looser, and justified | R16, third row. The excuse ends at the member's first edit, or at the first survey. Only the first limit had a doctored history, and now both have. Taking either away fails its story |
| the checkers follow a set's context back through patches (`7e8b96c`) | justified, and in one way stricter | R4: a member need not have an element that a carried context names. It now counts as having one that it showed, even if another member passed the context on. Two new doctored histories of the feed hold both sides. The old checker fails each, one by a false alarm and one by a miss, and so does a checker that excuses every patch's context |
| `scripts/test` runs real processes apart from the simulations (`c94c7e0`) | justified | this followed a failure: on two starved cores, convergence took 25 and 37 rounds. The bound is not promised under overload, and no limit, seed or load of the test changed. The cause was inferred from one run that passed alone |
| it gives each test of the schedules a process (`2c5be7e`) | as strict | every test is still run under the race detector, and a failure in any part fails the script |
| `TestASecondRepairKeepsWhatTheFirstPutBack` holds back compactions (`94f2a44`) | as strict | a compaction replaced the table that was to rot, so there was no damage to repair. Compactions resume before the second repair |
| `TestALargeDocumentIsDraftedWhileOtherKeysAreWritten` drafts its last increment late too (`6fdfee2`) | stricter | the totals are the same, and a wrong dot now shows in the last |
| the garbage test sends 1 MiB of zeros for its compressed frames (`a2ea768`) | as strict | the transport unpacks nothing. The old header's extra length was read as payload. The noise, the huge frame and the limits stay, and the zeros are small enough to reach the decoders |
| the first reviewer's changes to the oracle and to `values` (`518cce0`) | stricter | each narrows an excuse |
| the outside check judges conditions, copies, the feed and authors (`9dd8121`) | stricter | 412 is allowed only to a conditional write, and 410 only to the feed. A write with several copies is owed through more lost disks |
| simulated disks are short of room unless told otherwise (`9b3e537`) | as strict | the stories keep the behaviour that they had. The schedules that now spare unsent edits have the same demands |
| a lying replica answers a write as a member does (`2d883b4`); the test of past clocks sums each once (`1a66024`); the console's test waits for its list (`3c02ba5`) | as strict | the same inputs and demands, and the console's has one more |
| mutations that were moved or respelled, and the stamp in the tests of sessions | as strict | they follow the code. None was removed |

Left:

- The excuse for a founder does not ask whether it was restarted, since only lost disks and flipped bits excuse anything in a record. So a founder that turned to `syncing` for no reason, before its first edit, would pass.
- `go test ./...` still runs real processes beside the simulations, so on a small machine it can miss the bound where `scripts/test` does not.
- The test that holds back compactions knows them by a name in their stack. If that name changes, its race will come back.

## The third review

A third reviewer, who wrote none of the changes, read those from `7539535` to `943b254`, and `b5f7d99`. The review went commit by commit too, since a test that is added and then cut back leaves no trace in the sum.
The outside check did not change. No limit of a schedule or a story changed, and no seed was taken out.

### Weakened, and restored

All of these pass. Only the excuses in the first row, and the 300 writes, had been declared.

| test | what had been lost | now |
| --- | --- | --- |
| the judge of both models of documents (`696480c`) | it excused a `null` in any field. The model of real replicas, which folds nothing, **passed with every counter shown as unknown.** The other excused a depot that merely lacked a fold, which R28 does not, and a wipe or a copy even with no fold | it is exact, except for a counter after a fold and a fault. The mutation "R28 no fold" holds it to that. Over 5,000 histories of careful depots needed no excuse |
| the same (`696480c`, `15d88fc`) | steps that had nothing to fold or to find took the place of others | they are skipped |
| `TestAPatchsContextKeepsWhatItsReplicaNeverHad` | it was not changed, but a new rule (`f523c82`) kept its tombstone for another reason, so its mutation passed | it has a case in which the delete is not the writer's own, and its mutation names it |
| `TestAWriteWithTheContextOfAnotherBranchSpreadsAsAnyOther` (`c30f5fa`) | the restart went, in the commit after which a write asks only the marks in memory | it runs with and without, and writes again with the context that came back |
| `TestDisksFromBeforeAnAcceptedLossTakeItsResult` (`f42e907`, `0b1f45b`) | each new case took the place of the last, so disks no longer came back at once, or while the log was kept | it has four cases |
| `TestAResumedMemberRefusesASessionOfItsOtherLifeThoughItsLogIsAsLong` (`1317b10`) | every case made 300 more writes first, so the session was never tried at once | that is a case again |
| `TestPatchesOfAVersionThatHasNotArrivedDoNotPileUpInMemory` (`1a274be`) | its successor bounds the whole heap, but makes its edits by hand. So no client sent such patches, or used the document afterwards | `TestLargePatchesOfAVersionThatHasNotArrivedLeaveTheDocumentUsable` |
| `TestAFieldThatIsRemovedAndSetAgainIsNeverShownBesideItsOldValue` (`d0635bf`) | a delete took the place of a lone `null` | it has both |
| the mutation "R28 loose offsets" (`943b254`) | it was respelled to a like line of another function, where its test did not catch it | it breaks the rule that it names, and is caught |
| the mutation "R13 missed removals" (found later, at `90195d6`) | it named no test, and none caught it any more. What hid it was not traced. The rule is still needed: without it a repair brings back a replaced value | `TestABackdatedRepairBringsBackNothingThatAStateDeltaReplacedInTheHole`, which failed in 20 runs of 20 with it |

### Justified, or as strict

| change | why |
| --- | --- |
| a write's ancestors may name another branch's version (`8dbc504`) | the old demand fails, and restated a mechanism: an ancestor has a mark. `TestAnAncestorFromALostLifeRemovesNothingThatTheNextWrote` now demands what it stood for |
| the oracle moves a write past an `owing/` record (`67afde9`) | the prediction was wrong. It moves only past those that the log shows, and the dots must still be exact |
| the oracle knows a leaver's roster record after the log has dropped it (`b901c6a`) | the old check took that dot for a refused client's, as in seed 6008038. It excuses only a dot that the leaver's stored `stopped/` or `drained/` record bears, which no client's write can, and a read that fails excuses nothing |
| the schedules read the current roster before they start members | a member reads it in each round anyway. More members are held to the audit |
| a second revert spares only writes whose head a peer has been through (`4bc221d`) | the first revert's rule and the older schedules' draws are the same |
| `refilledInIgnorance` waits for the cut links to close (`6636f04`) | its stories need a peer that has heard nothing, which it now checks. Their demands are the same |
| one step in eight of the schedules of documents is a fold (`696480c`) | those have an eighth fewer requests, and the schedules of counters add half as many again. Their oracle allows no `null` |
| the test of the log's ring of stamps is gone | so is the ring. Its successor tries every position, through crashes |
| a compaction leaves one more entry; the damaged table is the records'; compaction's share is 0.12; a hook holds compactions | they follow the code |
| three mutations are gone: "R6 other pending keys", "R15 ended sums" and "R23 ending a series" | so are their mechanisms |
| 40 older mutations were respelled, or now name a test | each was run, with 40 schedules of a kind in place of 300, and 38 were caught. One of the others is above. "R13 meanwhile" had only ever been caught by a lucky seed, and now has a test |

### Crowded members have fewer neighbours

`b5f7d99` **lightened the large benchmarks after they had failed,** with 8 neighbours and a longer linger. It touches no test and not the outside check, and the lab and the guides say that it is done.
But the overload was not all the machine's: routes kept changing and added to it, which came to light only when `storm` was run with the defaults again (`f887070`).
It stays, since 600 members on 32 cores have a twentieth of a core each. Such a run is no evidence about the real overlay, and [the guide](../docs/testing.md#the-lab) now says how to ask for that.

### Left

- The small model of depots now keeps its own pending removals, and ignores their marks. Only the tests of real replicas reach the product's.
- The schedules of reverted machines check the number in their counter, and do not ask whether it is in conflict.
- Of the mutations that did not change, only those of folding and nine others of documents and forks were run. All were caught, but a new rule can hide any of the rest, as one did here.
