# Crew2: An evicted tablet took a member that it had only tried for its last parent

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A tablet tried cut-off Leeds during a short drop of its line, and was evicted. It filled from Leeds, and showed a record that it had shown deleted (B17).

**Cause.** A tablet reports to each parent that it tries, and a report counted as a visit.

**Fix.** Only a pull is a visit. A member that has had only a report passes on whom the edge last followed. That missed the ranking by time: [Van7](bug-van7-report-still-passes-for-a-visit.md).

**Test.** `TestAReportIsNoVisit`.

**Cost.** One optional field in an edge's status.
