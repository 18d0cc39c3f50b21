# Known16: Two salvages at once doubled every value

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of known issues.

**How it showed.** Copies of one folder were salvaged at two members at the same time. Both succeeded, and each key had two siblings.

**Cause.** Each copy bans the original's dot, but not the other copy, and neither run took notice of the other.

**Fix.** A run claims the lost edits' members in a reserved record before it waits for the others, and checks under the write lock that it still holds the claim. A rival has then either written before the claim reached it, so that its copies are seen, or is refused.

**Test.** `TestAFolderThatIsSalvagedAtTwoMembersAtOnceIsEnteredOnce`.

**Cost.** One small record for each member whose edits have been salvaged. Two runs with `--force` on either side of a cut can still both write.

**What else was tried or weighed.** Giving the edits to the first member for good was built first. It refused to finish an interrupted salvage at another member, which the differential test does.

**What it left.** [Known16b](bug-known16b-forced-salvages-across-a-cut.md).
