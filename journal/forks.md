# Find a fork and stop, and leave the mending to salvage

2027-01-08. In force.

**The problem.** A machine that is resumed from a snapshot of its memory may use its dots twice. Release 1.1 (`884e4637`) mended that by itself, by [renaming a branch](rename-forked-branches.md).
That took [trails and marks](trails-and-marks.md) of 1.3 to 25 GB at each member, a hash on every version, twins, clues and doubts. Nine bugs in it were still open, and most lost writes or counted them twice without a word.

**The decision.** A member now ends its origin at any gap in time, so a fork needs a resume that no clock shows. That is rare enough for an operator. Members only find it and stay apart, and `depot salvage` keeps the writes of both lives.
[The protocol](../docs/protocol.md#a-dot-that-is-used-twice) has the rules. They take about 1,200 lines, where the files that were deleted for renames had over 3,000.

## A disk image must need no operator

An image of a running member's disk is, bit for bit, the disk of a machine that was resumed just before its last writes. Once the peers' logs have dropped those writes, something else must tell the two apart.
The sizes are by arithmetic, for 25,000 edits a second among 600 members, and a week.

| option | size | verdict |
| --- | --- | --- |
| Each member keeps only its own hashes | 100 MB | The image has lost just those, so nearly every image of a busy depot asks the operator. |
| Judge the last edits by the peers' records | none | A write that has been replaced leaves nothing to compare, and is the one that must not come back. |
| Trust edits that a peer had acknowledged | none | An image always ends in some that none had yet. |
| Go by time | none | A resumed clock runs through the same milliseconds again. |
| Every member keeps every hash | 60 GB | The trails again. |
| Every neighbour keeps them | 1.7 GB | More copies than the question needs. |
| **The two neighbours on the first ring keep them** | 380 MB, with the member's own | An image asks only if both have lost them, or had those edits by a state delta. In a cluster of up to eight, all keep all. |

The hashes are a table of the store, so they are as durable as the clock, and travel in backups. They are only evidence, and are neither repaired nor sent in a state delta.

## What failed

The first two were found by stories, and the rest by random schedules of reverts.

- **A retired origin had no head.** A second life that was longer than its retired first went on from that end unjudged. We first sent the short hash from the table, which a refilled member lacks. A retirement now carries each end's hash, for seven bytes.
- **Two holders met with no keeper between them,** in a cluster of five, and a state delta joined the branches. Small clusters now keep all hashes. In a large one this stays a limit.
- **A context of a lost life was taken elsewhere,** and banned dots that the next life then used. A ban on dots that a member has yet to make now ends its origin. Writes made before the ban arrives stay exposed.
- **A member vouched for a branch that it had left.** A state delta had moved it to the other, and its old hashes told the machine that all was well. Hashes from before an unjudged head now confirm nothing.
- **Its watermark made the second life look stable,** so neither the machine nor salvage doubted it. Closing the machine's links did not help, since the watermark had come with the news.
  The machine now goes by its watermark from before that, and salvage compares the hash at a folder's watermark.
- **A member that had just found a fork took a state delta across it,** from a sender that had no hashes. Another sent one to an asker that was ahead, which dropped its own branch's writes. Both now refuse.

## What it costs

The machine answers 503 until an operator comes, and a counter that both lives changed must be corrected by hand. [The limits](../docs/guarantees.md#what-is-not-promised) are wider than in 1.1 in two ways.
A context of one life can remove the other's write at a member that cannot judge its mark, which only a hash beside every dot would prevent. And a state delta brings no hashes, so its asker cannot judge what it skipped.
The schedules allow for those two losses, for an only copy in a hole, and for the removals that salvage leaves out on purpose.
With that, 1,500 fresh schedules passed, in 647 of which a fork was salvaged.

## The old tests

The scenes are now tables in `sim/stories`. Each must find the fork before it spreads, and then show or list every write of both lives once.

| old tests | successor, or reason |
| --- | --- |
| the reverts of `forks`, `hashes`, `renames` and `horizon`: lives of any length, logs gone, origins retired, clocks corrected, restarts, lost logs and stores, refilled and restored peers | `TestAForkIsFoundBeforeItSpreadsAndSalvageKeepsBothLives` |
| branches that have both spread, or lie on full and read-only disks (`forks`, `long_trails`, `shadow`, `unwritable`) | `TestHoldersOfTwoBranchesStayApartWithoutTheirAuthor` |
| branches that arrive together | `TestAMemberThatMeetsBothBranchesAtOnceTakesOnlyOne`, `TestTwoBranchesThatArriveAtOnceOverOpenLinksAreFound` |
| a fork past the trails (Forks4) | `TestAHeadThatAStateDeltaHasPassedIsShownToItsAuthor`; the rest is a stated limit |
| a power cut at any step of a rename | `TestAPowerCutAtAnyStepAfterAForkLetsNothingSpread` |
| a revert that writes nothing | `TestAResumeThatLeavesOneBranchNeedsNoOperator` |
| many lives, and twins (`lives`, `two_lives`; Forks10, Stranded7, Stranded12) | `TestEachOfManyLivesIsFoundAndSalvaged`, `TestSchedulesOfTroubledReverts` |
| `TestRandomRevertsLoseNoWriteAndShowNoneTwice`, `TestTwoLivesAndADamagedLogAtRandom` | the three kinds of schedules of reverts |
| images, old disks and false syncs (`horizon`, `needless_doubts`; Forks16, Forks19) | `images_test.go` |
| the operator's time (Forks1) | `TestASecondLifeThatNoPeerCanJudgeWaitsAndSpreadsToNobody`: there is no time to give |
| contexts, sets and sessions of another life (`forks`, `lives`, `carried`, `ancestors`, `resume`, `stamps`; Forks12) | `marks_test.go`. Salvage revokes the contexts that a rename had to honour |
| sums that two lives share (`old_names`, `counters`; Forks26) | Salvage lists such a counter and guesses nothing, which every scene above checks |
| a call that is cut during its meeting | kept |
| fetching trails, old names under damage, copies that follow a rename, and `replica`'s `rename`, `marks`, `pieces` and `survey` | The insides of mechanisms that have gone |

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

A machine that is resumed from a snapshot of its memory, or cloned, may go on with an origin that has gone on without it. Until it has a sign (R1), it gives
used dots to new edits. That is a **fork**, and the origin then has two **branches**, which no clock can tell apart. Members find it and keep the branches apart.
[The operator](../docs/runbook.md#a-machine-was-reverted-or-cloned) then salvages one side, which keeps the writes of both.

Each batch has a hash that covers the hash of its origin's batch before, so one hash vouches for a whole branch. A **head** is a batch's last dot and its hash. A member can judge these:

| heads | of whose origins | for how long |
| --- | --- | --- |
| each origin's last | all | always, retired origins too |
| those in its log | all | until the log drops them |
| every batch's, by four bytes of the hash | its own and those of its two neighbours on the first ring; everyone's, in a cluster of up to eight | the retention, and at least a week, within a sixteenth of the store or 4 MiB |

- **R15. A link or a transfer carries nothing until its ends have compared heads, and a batch that does not follow its origin's head is refused.** The end that is ahead judges the other's.
  If they differ, the two stay apart and say `dots_used_twice`. A member that finds a fork in an origin of its own links with nobody, and answers nothing about keys.

A transfer compares heads after its sender has taken the snapshot and its asker has stopped delivery, so neither can gain a branch afterwards.
If the end that is ahead cannot judge a head there, the asker keeps that head on its disk, and shows it to each member that keeps the origin's hashes when they next link. It drops the head once one confirms it, or once it is stable and the origin's own member cannot judge it.
Until then its older hashes of that origin confirm nothing. But if the end whose head it is already knows of a fork in that origin, it refuses the state delta.
If the end that is ahead should have had those hashes, the asker first gives the other members that keep them three rounds to show a fork.
A member whose log was set aside shows that log's own heads to its peers in the same way.
Before it removes that log, it has the log's last head of each origin judged, by its own hashes or by their keepers. If one is of another branch the log stays, and the member says `dots_used_twice`.
A head that nobody has judged keeps the log while a keeper is out of reach or behind, or if its origin is known to have forked.

**A head in doubt.** A peer may be ahead on one of a member's own origins, and unable to judge its head. That member's disk is then either an old image, which is harmless, or holds a second branch,
and the two may be alike bit for bit. So it says `edits_in_doubt` and links with nobody, until it meets a peer that can judge the head, or has [the operator's word](../docs/runbook.md#a-member-says-edits_in_doubt).
There is no doubt if the head is stable, or if a restore, a copied folder or damage explains what the disk lacks.

**Marks.** A context and a session each carry a **mark**, the head of the last durable batch that a client wrote at their issuer. A member refuses either if the mark is its own and it lacks that batch,
or if it knows another hash for that dot. So what a client saw in one life removes nothing that the other wrote. A context is taken all the same if, for each own origin that it covers, the member has no edit of that origin or has since had its disk or log replaced. [The limits](../docs/guarantees.md#what-is-not-promised).
