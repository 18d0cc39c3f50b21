# Trust17: Edits counted as unsent while their holder was sending a snapshot

2027-01-06. Fixed.

Found by the promise check.

**How it showed.** While one of three members refilled another, the third said `edits_not_leaving` of a write that was confirmed on two disks, until the transfer ended. No data was at risk.

**Cause.** A member that holds a lease reports no more than its snapshot, and names the rest apart ([Trust8](bug-trust8-edits-that-a-lease-withholds.md)). Only a poll read that.

**Fix.** Those edits count as held too. But the same list has the edits that a disk which takes no writes cannot prove to be synced, and all of a shadow's. A flag in the report now says so, and then none of the list counts.

**Tests.** `TestEditsThatALeaseHolderHasAreNotUnsent` and `TestWithheldEditsAreHeldUnlessTheyAreUnproven`.

**Cost.** One more flag in format 2. Format 1 has no such list, so there the false alarm stays.
