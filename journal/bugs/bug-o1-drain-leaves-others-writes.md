# O1: A drained member said that its disk could go while it had the only copy of another's writes

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** Crewe's 500 writes were on its own disk and on York's. Crewe lost its disk, and York was closed by the runbook. York said that it had nothing to hand over, was wiped, and the writes were gone.

**Cause.** A drain named only the edits of members that were leaving or removed, and the removed member judged its debts by the same subset.

**Fix.** A drain names the leaver's whole clock. A member that is refused as removed first stops its writes, and then sends its whole clock. The peer answers with the part that is not on its disk.
The peer must do that comparison, since origins go on leaving its clock for a table that the leaver no longer gets. Nor does the leaver say that it may go while it has a link, which could bring it more.

**Tests.** `TestADrainHandsOverTheWritesOfAMemberWhoseDiskWasLost`, in both formats; `TestARemovedMemberSaysThatItHoldsWritesWhichCameAfterItsDrain`; `TestARemovedMemberOwesNothingOfOriginsThatHaveSinceBeenRetired`.

**Cost.** A removal waits until the member that was asked has all that the leaver has. Each drain's record holds a whole clock, at about 15 bytes an origin, for good.
The exchange after a refusal needs format 2. Until that is in use, other members' edits that reach the leaver after its drain are not asked about. A leaver that still runs release 1.0 has the bug, whoever removes it.
