# Member8: An unforced removal found an earlier member of the same name

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes in the area of networks and membership.

**How it showed.** Asked at a member that knew only an earlier Derby, `depot member remove derby` printed "removed derby", and the new Derby stayed a member.

**Cause.** The fix of Tool4 looked at the folder only with `--force`.

**Fix.** That of [Member1](bug-member1-forced-removal-of-a-replacement.md), which serves both kinds of removal.

**Test.** `cmd/depot/testdata/removed_namesake.txtar`.

**Cost.** One more call, for the list. Without the folder the command cannot know of the later member, and says which one had been removed before.
