# Seed2: A disk that was refilled from a member stays apart after that member's forced removal

2027-01-09. Fixed. Found by the random schedules.

**How it showed.** `TestSchedulesOfAgingClusters` does not converge at seed 9146, against promise 4. While a was cut off, b lost its disk and d was put back to a copy. Both caught up from c, and waited for a.
Then a removed c by force. When the cut healed, b and d said `copied_removed_member`, and refused a and each other.

**Cause.** The fix of [Known17b](bug-known17b-a-restored-disk-copies-a-thief.md). A waiting disk refuses a peer that lacks edits which it took from a member that was removed by force (`checkTaint`), and only it could bring them.
[Siding3](bug-siding3-advice-wiped-the-only-copy.md) made the advice safe, but the refusal still ends only by an operator.

**Fix.** A disk cannot have forgotten a removal that was made after its wait began. It is then like any member that had yet to hear of it (W21), so it links. The record of a forced removal now has a time, and an introduction gives its age.
The disk compares that with the age of its own wait, so a clock that is steadily wrong at the disk does no harm. If either age is unknown, or a clock has been set from a plainly wrong date, the disk stays apart as before.

**Not chosen.** A peer could say whether this member had ever reported the removal. That needs no clock, but a restart loses the reports, and it lets a thief in by way of a member that was down at the removal and is restored later.

**Cost.** A few bytes for each forced removal in a link's first frames. A thief's edits pass a disk that was already waiting at the removal, as they pass a sound member that has not heard of it.
They also pass one that overstates its wait: its clock stepped forward by more than the time from the removal to its start, or it was put back to an image from an earlier wait. A remover's clock that is ahead of the peer's has the same effect.

**Tests.** `TestADiskThatWasRefilledFromAMemberBeforeItsForcedRemovalConverges`, and `TestADiskThatIsRestoredAfterAForcedRemovalPassesOnNothingWhateverItsClock` for the other side. Seed 9146 passed 40 plays of 40.

**Still open.** [Seed2b](bug-seed2b-refill-after-a-forced-removal.md).
