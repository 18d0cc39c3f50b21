# Review the new logs, repair, forks and salvage, and their pairs

2027-01-08. In force.

**Problem.** [Two copies of own edits](two-copies-of-own-edits.md), the repair of holes, [finding forks](forks.md) and [salvage](salvage.md) were written in one day, each with tests of its own.
Somebody who had written none of them read the code, guessed at ways to break it, and kept what a story or real processes could show.

## What broke

Each story is in `salvage_pairs_test.go`, and was seen to fail before its fix.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| A salvage deleted an acknowledged write of the cluster's, and skipped one of the folder's | The folder's watermark was past the cluster's head of a forked origin. Nobody judged that head, so the fork's first dots counted as certain | The folder judges each such head | `TestASalvageOfTheLongerBranchKeepsBothLivesThoughItsForkIsStable` |
| Replicas differed under equal clocks, by 21 records | A founder with no records took up a generation, and replayed the giver's log, with edits in the emptied range. No watermark refused it, since nothing had ever been stable | Giving up makes its own edits stable, so whoever lacks them takes a full resync | `TestAFounderThatFirstStartsAfterAGiveUpReplaysNothingThatWasGivenUp` |
| A delete or an overwrite in a forked folder was neither made nor listed | It was under a later origin, and removed a suspect dot, which no salvage cuts | The key is still entered, and is listed too | `TestASalvageListsARemovalThatItCannotMake` |
| With `--force`, a deleted value came back. Without, the salvage waited for ever and named nobody | A member with a full disk answers polls, and cannot take the edit that revokes contexts. Only the watermark stood for that, and `--force` skipped it | Each member in reach must report that edit, and is named until it does | `TestASalvageWaitsForAMemberInReachWhoseDiskIsFullAndNamesIt` |
| After any give-up, the salvage of a log entered nothing in the emptied range, and listed a value that the cluster had deleted | A log has no roster, so it seemed older than every generation | A log is of its data folder's generation, and the copy that a give-up keeps has the logs that were set aside | `TestALogFromAfterAGiveUpIsEnteredInTheEmptiedRangeToo` |
| In a cluster of one, the salvage of a damaged log waited for a whole retention, and said nothing | That member must be told to answer, and its watermark then stands still | The salvage no longer waits for the watermark, but only for the members' reports | `TestALogFromBeforeAGiveUpStillListsWhatTheEmptiedRangeHad` |
| The list had a value from before the fork, which the cluster had deleted | [Salvage1](bugs/bug-salvage1-common-past-is-listed.md) | made later | see there |

The second could have been fixed at the member that takes up the generation, by counting it as refused. But two such members would then fill each other with nothing, over and over.

## The runbook, on real processes

Three members on loopback went through a log with both copies of an edit damaged, a range damaged on every disk, and a fork. The fork came from a copied folder and a build that takes its origin from the environment, so no memory was resumed.
Each ended with the records that the guides foretell. These steps misled:

| step | what was wrong |
| --- | --- |
| after salvaging a log | The command said to delete the folder once no edits are unsent. The folder's own edits count as unsent until it is deleted, so that never came |
| a fork's step 2 | It set the members aside one by one, so the first could be refilled from the second |
| a fork's step 4 | It did not say where to import, and at the refilled member the import saved nothing in 25 seconds. Nor did it say that the second life's deletes are left to the operator |
| `edits_in_doubt` | "That loses nothing" did not say that the list may have values which were deleted since |

A member that has forked also says `stale_disk`, whose advice ends with `--accept-stale-data`. That was left.

## Wrong guesses

- **The bans of a salvage get lost,** so that a second run brings back what was deleted since. They outlast a refill, a retirement, a repair, a restore and an expired image: `TestWhatWasSalvagedAndThenDeletedNeverComesBack`.
- **A repair trims a ban that only the copy has,** before the log brings its version. One story tried that, and the ban held.
- **Two salvages at once write a value twice.** Ten timings did not show it. The [limits](../docs/guarantees.md#what-is-not-promised) allow it.

Reading found nothing to try in the two streams of the log, the gap rule or the planner of repairs.

## Suspected, and not tried

- A call for a range compares no heads first. Among more than eight members, a join of two copies from different branches may pass, if no hash or log here can judge the shorter.
- A member that has lost its retirements, and has pruned its own hashes, may refuse the contexts that it issues, since it cannot judge its own last mark.
