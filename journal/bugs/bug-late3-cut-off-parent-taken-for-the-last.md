# Late3: A refilled edge took a cut-off parent for its last

2027-01-09. Fixed. Found by a new independent tester, a model, that was trying to break this round's fixes in the area of edges.

**How it showed.** An edge went from York to cut-off Leeds and back, and lost its disk. It filled from Leeds, and showed a record that it had shown deleted (B17). Release 2.0 did not.

**Cause.** [Yard5's fix](bug-yard5-refilled-edge-shows-a-deleted-record.md) ranked parents by the number of the edge's visit. Each side of a cut counts its own.

**Fix.** The numbers are no longer used for this. Each parent says how long ago the edge last called it, at least and at most, since a restart leaves only the recorded status.
A parent is ruled out only if the edge has surely called another since. News of a call to another member, whose clock may differ, can keep a parent in, but rules none out. Tablets have the same rule.

It left a restarted parent to [Yard5b](bug-yard5b-last-parent-out-of-reach.md). The times are as of each answer, so a slow answer can misorder calls that were seconds apart.

**Test.** `TestARefilledEdgeKnowsItsLastParentAfterAVisitAcrossACut`.

**Cost.** An edge's status has one more optional field, `heard`.

**What failed.** Two plans were not built. To compare times where both parents have one, and numbers otherwise, can rule out all of three parents. To record every return costs a write to all members at each flap of a line.
