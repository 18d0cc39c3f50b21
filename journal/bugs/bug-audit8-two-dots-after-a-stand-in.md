# Audit8: A write that a stand-in has made has two dots

2027-01-09. Open. Found by an independent tester, a model.

**How it showed.** A cut-off home made an edge's write, and another parent stood in a minute later. Each gave it its own dot (B14, D5). When the cut healed, its dot and ETag changed at the stand-in, and an `If-Match` got 412 though nobody had written.

**Cause.** A member's reads and ETags go by the dot of the making, and not by the label.

**To avoid it.** After a 412, read again.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.

**Not yet tried.** Reads and ETags could go by the label. That would change those of every edge's write, and members on 2.0 would disagree.
