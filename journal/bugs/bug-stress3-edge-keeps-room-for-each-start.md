# Stress3: An edge kept 2 MiB for each restart

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of stress.

**How it showed.** After 100 restarts, an edge with 100 bytes of records took 206 MiB, while `log_bytes` said 0.2 MB.

**Cause.** Each start begins two segments, and sets 1 MiB aside beyond the end of each. Nothing gave that back.

**Fix.** A segment is truncated to its size when it is sealed, and when a start finishes it. The same steps now take 3 MiB.

**Test.** `TestOnlyTheLastSegmentsHoldUnusedBlocks`.

**Cost.** One more system call for each segment. Those that release 2.0 finished keep their room until the log drops them.
