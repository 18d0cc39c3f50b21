# Edge13: An export dropped the writes after a damaged one, and exited with 0

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** With one of 20 writes damaged in both streams, the export had one, and said that all was well.

**Cause.** The recovery stopped at the first gap, and skipped its check when it was only reading.

**Fix.** The replay goes on, and notes the loss. The export names each lost label, and fails. The edge starts, and pushes an empty operation in place of each, so later ones go.

**Test.** `TestAWriteWithNoGoodCopyIsNamedAndHoldsUpNoOther`.

**Cost.** After such a loss the edge refuses records until it has compared, and ends earlier sessions and contexts. A lost write that was its stream's last is reported, but has no label to give.
