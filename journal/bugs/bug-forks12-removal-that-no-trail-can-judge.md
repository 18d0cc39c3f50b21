# Forks12: A removal of another life's write is dropped where no trail can judge it

2027-01-06. Replaced by [finding forks](../forks.md). Found by its developer while fixing Forks1, in seed 4472 of `TestSchedulesOfTroubledReverts`.

**How it showed.** A client reads a resumed machine's write, and replaces it at another member. The machine loses its store, and a flipped bit takes the trails of its first life.
Once its edits have been recovered, the machine shows the replaced value and the other member does not, under equal clocks.

**Cause.** The removal names a dot that has come as the first life's. The member that took it still had that edit's mark in memory, saw that they differ, and kept the removal pending.
The machine had neither the mark nor a trail. It took the removal for one whose version had already gone, and dropped it.

**Fix.** A removal that nothing can judge stays pending if its dot is in one of the member's own logs that were set aside. A start looks at those logs before it reviews the removals.
`TestRecoveryBringsBackNoWriteWhoseRemovalNoTrailCouldJudge` shows it. The seed then met [Forks13](bug-forks13-own-removals-in-doubt.md), and now passes in `TestTroubledRevertsThatNeedTheOperator`.

**Cost.** Such a removal that meant nothing more stays until the first start after that log has gone.

**What failed.** Keeping every removal that nothing can judge. That happens with no fault at all, after a state delta that brought no trail, so they piled up for good. The model of transfers found it at once.

**What is left.** Any other member has no sign that the dot was used twice. Each case has a test that is expected to fail.

- A bystander drops the removal, and differs from the rest: `TestABystanderKeepsARemovalOfAnotherLifesWriteThatNoTrailCanJudge`.
- The member that takes the write cannot judge it either, so the value comes back everywhere: `TestADeleteTakesAnotherLifesWriteThoughItsOwnMemberCannotJudgeThat`.
