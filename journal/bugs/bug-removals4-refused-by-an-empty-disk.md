# Removals4: A removed member said that its disk could go after an empty disk had turned it away

2027-01-06. Fixed.

Found by an independent tester of the fixes for Trust15 and Removals2.

**How it showed.** York was drained from a cluster of two, and left on. Leeds lost its disk and was started empty. York called it, and went on showing the line that lets its disk go.
Its `unsent` line was no help, since every removed member had had one since [Removals2](bug-removals2-last-copy-of-anothers-edits.md).

**Cause.** Only the refusal of a member that knows of the removal decided whether York owed edits. And a removed member has nobody in reach, so it counted all its edits as unshared.

**Fix.** A stale disk's refusal makes it owe, until a member that holds everything answers. A drained member that owes nothing has no unshared edits.
Leeds still takes York's records only on the operator's word, since it cannot tell how old they are. The runbook now says so.

**Test.** `TestARemovedMemberThatAnEmptyDiskTurnsAwayMayNotGo`, in both formats.

**Cost.** While a stale member that has not heard of the removal is among those that it calls, the line may come and go. No format changes.
