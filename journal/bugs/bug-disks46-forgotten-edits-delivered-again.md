# Disks46: a rebuilt table took forgotten edits again from an old disk

2027-01-06. Fixed.

**How it showed.** Found by its developer while fixing Disks41. A member had [rebuilt its retired origins](bug-disks1-retired-origins-lost-twice.md). The only peer in reach had gone back to an old image, and offered its own edits of that time as unsent. The member took them, and showed values that had been deleted.

**Cause.** Only state deltas were vetted. Delivery went on until a whole peer was linked.

**Fix.** While the table is partial, no peer's edit is delivered whose origin may have been in a lost page. The resync brings those that are new.

**Test.** `TestAMemberThatHasLostItsRetiredOriginsTakesNoEditAgainFromAnOldDisk`.

**Cost.** Until its resync such a member may lack a peer's new edits too.
