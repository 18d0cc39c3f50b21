# Van6: An empty edge took a restarted former parent for its last

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break [Yard5b's fix](bug-yard5b-last-parent-out-of-reach.md).

**How it showed.** York was killed. Its edge moved to Leeds, showed a delete, and lost its disk. York came back cut off. The edge filled from York, and showed the deleted record (B17).

**Cause.** A parent passed unless it was surely not the last, and the first listed of those won. York said that the edge might have stayed until its restart, so nothing ruled it out.
[Van7](bug-van7-report-still-passes-for-a-visit.md) and [Van4](bug-van4-last-parent-cannot-be-asked.md) are other doubts that the list's order decided.

**Fix.** A parent records the start of every pull durably, and no longer guesses how long the edge stayed. The last parent's arrival is later than any other's pull. If times overlap, a member that says `here` outranks one that says `elsewhere`.

**What failed.** Recording only comparisons, as before. An edge broke off a comparison at Leeds, and resumed at York. After York's restart, Leeds had the later visit.

**Test.** `TestAnEmptyEdgeFindsItsLastParentWhereverThatIsInItsList`, `TestARestartedParentRemembersThatItsEdgeCameBackFromABrokenMove`, and this bug's scene.

**Cost.** Each reconnection of an edge or a tablet costs the cluster one edit, and waits for one sync at the parent. A parent that can write nothing remembers a visit only until it restarts.
