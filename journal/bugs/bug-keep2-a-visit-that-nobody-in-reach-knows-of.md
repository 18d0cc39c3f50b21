# Keep2: An empty site fills across a cut, if nobody in reach knows of its last visit

2027-01-09. Open. Found by the model that fixed [Yard5b](bug-yard5b-last-parent-out-of-reach.md), as the case that its fix leaves.

**How it showed.** In a test. During a cut, a tablet began to follow York and saved. It was closed and evicted, reached only Leeds, and showed the stock without its save (B17). A repeat would count twice (G29).
An edge does so only if no member in its reach has ever heard of it, or if it moved during the cut to a parent on release 2.0, which cannot be asked.

**Cause.** Leeds and the empty tablet are in the same state in two histories. In one, the tablet has been at York since the cut began, and must wait. In the other it is new, or has followed only Leeds, and must be served, since a cut-off depot goes on working.

**What failed.** Waiting is safe in both, and was built for edges. A new edge then never filled while any listed parent was down, which failed both tests of a first fill, and brought back [Last3](bug-last3-restart-during-the-first-fill.md).
The parent in reach cannot end that wait, since it must first reach every member. A tablet has no operator to end it either. That is a refusal after one ordinary fault, in place of a wrong answer after three, so it was not kept.

**Test.** `TestATabletThatMovedAcrossACutAndWasEvictedWhileClosedShowsNothingOlder` is expected to fail.
So is this bug's scene, which was Yard5b's at first.
