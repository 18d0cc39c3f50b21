# Known17b: A restored disk passes on the edits of a member that was removed by force

2027-01-09. Open. Found by the model that fixed [Known17](bug-known17-a-new-disk-copies-a-thief.md), as a case that its fix leaves.

**How it showed.** In a test. A stolen depot was removed by force, and then deleted a record. Another member was restored with a backup and an identity from before the removal, and reached the thief first. The delete then spread to the others (D46).

**Cause.** Nothing on that machine tells of the removal, and edits that it has taken are not withdrawn when it learns of that. Known17's entry has the cure that was tried.

**To avoid it.** After a forced removal, restore a member only with its present identity from the cluster's folder.

**Test.** `TestARestoredDiskPassesOnNothingOfAMemberThatWasRemovedByForce` is expected to fail.
