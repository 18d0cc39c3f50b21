# Seed2: A disk that was refilled from a member stays apart after that member's forced removal

2027-01-09. Fixed. Found by the random schedules.

**How it showed.** `TestSchedulesOfAgingClusters` does not converge at seed 9146, against promise 4. While a was cut off, b lost its disk and d was put back to a copy. Both caught up from c, and waited for a.
Then a removed c by force. When the cut healed, b and d said `copied_removed_member`, and refused a and each other.

**Cause.** The fix of [Known17b](bug-known17b-a-restored-disk-copies-a-thief.md). A waiting disk refuses a peer that lacks edits which it took from a member that was removed by force (`checkTaint`), and only it could bring them.
[Siding3](bug-siding3-advice-wiped-the-only-copy.md) made the advice safe, but the refusal still ends only by an operator.

**Why it is open.** The members hold the same edits whether c wrote before its removal or after it, so to link here would also pass on a thief's edits.

**Tried, and undone.** 65b5d810 let a disk link if its wait began before the removal, since it cannot have forgotten that. Seed 9146 then passed 40 plays of 40. But only wall clocks give that order across a cut, and a wrong one let a thief's delete spread: [Gantry1](bug-gantry1-wrong-clock-lets-a-thief-in.md).
It also left the refill that begins after the removal, which was listed as Seed2b.

**Not chosen.** A peer could say whether this member had ever reported the removal. That lets a thief in by way of a member that was down at the removal, and is restored later.
Such a member has never reported it, so it would link as if there were no check. With the check taken out, this bug's test passed, and the thief's delete spread in all four cases of Gantry1's test, whose member was down in just that way.

**The likely cure** has the disk set its folder aside, refill and salvage that unasked, without the removed member's edits. It has not been built. It would also only list what the removed member wrote before its removal, which this bug's test wants entered.

**Fix, 2027-01-10.** The order comes from two spans, and from no wall clock. At level 4 the remover's introduction says how long ago it made the removal, by its monotonic clock. The disk knows by its own how long it has had the removed member's edits. If that is longer, by more than the clocks' rates can differ, those edits were made before the removal and may spread (`replication/removalages.go`).
A pause shortens the disk's span, which is safe. It would shorten the remover's too, so a remover that has seen a gap in time says nothing. All above is how it stood before.

**Tests.** `TestADiskThatWasRefilledFromAMemberBeforeItsForcedRemovalConverges`, `TestARemoverWhoseTimeHasJumpedVouchesForNoAge` and `TestADiskThatIsRefilledAfterAForcedRemovalPassesOnNothingOfTheThief`. Gantry1's test passes as it was.

**Still open.** [Seed2b](bug-seed2b-removal-of-unknown-age.md).
