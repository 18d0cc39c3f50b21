# Van7: A tablet's report still passed for a visit, at the first parent in its list

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break [Crew2's fix](bug-crew2-a-report-counted-as-a-visit.md).

**How it showed.** As Crew2, with the cut-off parent listed first. The evicted tablet filled from it, and showed a deleted record (B17).

**Cause.** A report records the tablet as connected, and the member took that for a visit that might have lasted until now. Crew2's test listed the true last parent first.

**Fix.** [Van6's](bug-van6-restart-passes-for-a-visit.md): only the times of pulls rank parents.

**Test.** `TestAnEmptyEdgeFindsItsLastParentWhereverThatIsInItsList`, which tries both orders, and `TestAnEmptyTabletPassesOverAFirstParentThatWasNotItsLast`.

**Cost.** None beyond Van6's.
