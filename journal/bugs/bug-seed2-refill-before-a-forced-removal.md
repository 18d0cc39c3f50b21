# Seed2: A disk that was refilled from a member stays apart after that member's forced removal

2027-01-09. Open. Found by the random schedules.

**How it showed.** `TestSchedulesOfAgingClusters` does not converge at seed 9146, against promise 4. While a was cut off, b lost its disk and d was put back to a copy. Both caught up from c, and waited for a.
Then a removed c by force. When the cut healed, b and d said `copied_removed_member`, and refused a and each other.

**Cause.** The fix of [Known17b](bug-known17b-a-restored-disk-copies-a-thief.md). A waiting disk refuses a peer that lacks edits which it took from a member that was removed by force (`checkTaint`), and only it could bring them.
[Siding3](bug-siding3-advice-wiped-the-only-copy.md) made the advice safe, but the refusal still ends only by an operator.

**Why it is open.** No cure has been tried. The members hold the same edits whether c wrote before its removal or after it, so to link here would also pass on a thief's edits.

**Test.** `TestADiskThatWasRefilledFromAMemberBeforeItsForcedRemovalConverges` is expected to fail.
