# Holes12: A pass over the log skipped a member's own edits when the window was empty

2027-01-06. Fixed. Found by a developer of the transport, beside the work on slow lines.

**How it showed.** As [Holes11](bug-holes11-head-taken-on-trust.md) did: replicas differed for good under equal clocks. The member with damaged trails, on a read-only disk, had made a write larger than its log's limit, which left its window empty.

**The cause.** Four passes over the log ran while their cursor's position was not past the head. Own edits that have left the window have no position, so with an empty window none was read.
The same loop filled the trails, listed a branch's steps, learned its counters for a rename, and recalled a lost roster. Some of them also gave up, or skipped a segment, if that left the window during the pass.

**The fix.** All four use `wal.Log.Pass`, which reads the own edits first whatever the window holds, and begins again if entries are dropped ahead of it.

**Tests.** `TestAForkIsFoundInOwnEditsThatHaveAllLeftTheLogsWindow`, and `TestAPassMissesNoOwnEditThoughTheWindowIsDroppedAheadOfIt`.

**Cost.** A pass that is overtaken reads the log again.
