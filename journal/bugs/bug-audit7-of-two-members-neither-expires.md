# Audit7: Of two members, one that is away past the retention is not refused

2027-01-09. Open. Found by an independent tester, a model, that checked a record against every promise.

**How it showed.** It returned after five retentions, and agreed again with no full resync (B12). No answer was wrong, since trimming had waited. W14 admits this.

**Cause.** Only a member that hears a majority expires another. Each of two cannot tell whether it or the other is the one that is away. If both trimmed, each would demand that the other resync from it.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
