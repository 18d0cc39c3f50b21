# Disks53: a refilled member answered without a write that a read-only start held back

2027-01-06. Fixed. It came with the fix of [Disks52](bug-disks52-sent-from-memory-alone.md), and was never released.

**How it showed.** Found by an independent reader of that fix, and then shown in the simulation. A write was acknowledged at one member, and shown by another, which then lost its disk.
A power cut brought back the first one's note that the write was pending, and it started read-only. The other was refilled, and answered without the write, against promise 3.

**Cause.** What a read-only start holds back was left out of its reports altogether, so a poll (R16) did not know of it. That went for other members' edits in the same sync too.

**Fix.** The report names them as unproven, as it did before they were held. So they count as no copy, and a poll waits for them.
An independent tester showed that a report of format 1 cannot name them, so nothing is held back there. Disks52 is then as it was, which is [Upgrade1](bug-upgrade1-before-the-finalization.md).

**Test.** `TestARefilledMemberWaitsForWhatAReadOnlyStartHoldsBack`, `TestARefilledMemberGetsWhatAReadOnlyStartCallsPendingBeforeTheUpgradeIsFinalized`.

**Cost.** A member that polls may wait up to ten minutes from such a start. Each read-only restart begins the ten minutes again, since that disk can keep no note of them, so leave it running. No format changes.
