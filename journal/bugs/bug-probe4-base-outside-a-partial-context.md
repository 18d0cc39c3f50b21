# Probe4: A partial read shows a counter's base, and its context does not cover that

2027-01-09. Open. Found by an independent tester, a model, that was trying to break the fix of View10c.

**How it showed.** A read that said `partial` showed a counter as 101. Removing it with that context left 100, and setting it gave a conflict with 100 (D27).

**Cause.** The read takes the base from a patch that it has not merged. A context covers a patch whole, so it cannot cover that one without the fields that were not shown. The fix is kept, since the read showed 1 before.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
