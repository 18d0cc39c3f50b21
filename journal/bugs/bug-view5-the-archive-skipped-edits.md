# View5: After a gap, the archive skipped edits that the feed still had

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries and feeds.

**How it showed.** It lost 21 edits.

**Cause.** It went on from "now", and not from the refusal's `resume`.

**Fix.** It goes on from `resume`, and copies the wagons once it has caught up. That a copy is due is saved with the position.

**Test.** The script `changes.txtar`.

**Cost.** One more column, which is added to an older archive when that is opened.

**Rejected.** Copying first would make each later fitting look like a change to a part that was there.
