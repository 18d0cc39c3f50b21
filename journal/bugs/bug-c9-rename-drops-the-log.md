# C9: A rename drops the only good copy of unsent writes

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

A member that merely held a branch had to rename it, and that emptied its log. A damaged block in its store then took writes that had reached nobody.

A rename now first reads the records, and applies the log again to any that are damaged. And the member's own unstable edits stay in its log, unless they are of the renamed branch. They no longer depend on that branch's versions,
and their removals find those by their marks.

`TestARenameKeepsTheOnlyGoodCopyOfUnsentWrites` and `TestTheLogKeepsUnsentWritesThroughARename` show it.

**Cost.** A rename now reads the records twice, and copies those edits.
The renamed branch itself, and an origin's edits from the first that offsets one of its sums, still have only the store until they have been sent.
