# Known17b: A restored disk passes on the edits of a member that was removed by force

2027-01-09. Fixed. Found by the model that fixed [Known17](bug-known17-a-new-disk-copies-a-thief.md), as a case that its fix leaves.

**How it showed.** In a test. A stolen depot was removed by force, and then deleted a record. Another member was restored with a backup and an identity from before the removal, and reached the thief first. The delete then spread to the others (D46).

**Cause.** Nothing on that machine tells of the removal, and edits that it has taken are not withdrawn when it learns of that. Known17's entry has the cure that was tried.

**Fix.** Each link of a stale disk begins with the peer's list of forced removals (`replication/introductions.go`), and the disk hangs up on those members. It notes whom it has met during its wait, and its clock before that.
If it may have taken edits of theirs that the peer lacks, it opens no link, and says `copied_removed_member`. The operator then salvages it ([Siding3](bug-siding3-advice-wiped-the-only-copy.md)). Nothing waits for a third member, so a connected pair still converges.

**Not chosen.** Starting again unasked could delete the only copy of what the backup held.

**Cost.** That salvage, and a few writes of `standing.json` in each wait. A disk that has met another stale one cannot tell where such edits came from, and stays apart from a peer until that has them too.

**Its limits.** Both ends must be newer than release 2.0. The check goes by origins, so a changed program that forges other members' edits passes it. A member that has not heard of the removal takes the thief's edits, as it always could (W21).

**Test.** `TestARestoredDiskPassesOnNothingOfAMemberThatWasRemovedByForce`.
