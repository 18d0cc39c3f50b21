# Known12: A removal overtook the leaver's edits

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the known issues.

**How it showed.** A member on a slow line heard of a removal long before it had the leaver's 3,000 writes, and shut the leaver out. The member that had taken them lost its disk. The runbook allowed the last copy to be wiped.

**Cause.** The record of a removal depended on nothing.

**Fix.** Its edit waits (R3) for the whole clock of the member that makes it. So whoever lists a member as removed has what it handed over, and any other still takes its calls. Release 2.0 obeys such a wait too.

**Test.** `TestARemovalReachesNoMemberAheadOfTheLeaversEdits`. `TestARemovedMemberThatStillHoldsWritesIsDrainedWhenTheOperatorSays` still shows that a removed member cannot let itself in.

**Cost.** One more origin for each removal, until it is retired. A member whose disk is full refuses to finish an unforced removal.

**Rejected.** Under the remover's usual origin, its later writes and revocations would wait too, and would need a side channel. Letting a removed member hand over what its drain names would let in a thief, since a drain names no hashes.
