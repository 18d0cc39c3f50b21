# Audit6: A counter's context grows with each start that changes it

2027-01-09. Open. Found by an independent tester, a model, that checked a record against every promise.

**How it showed.** After one increment in each of 40 starts, with every edit stable, the document's context had grown from 84 to 1,098 bytes (B15, B20). W16 admits this.

**Cause.** It is that of [Guide1](bug-guide1-deleted-counters.md): no live sum is ever folded. From level 4 a set [frees those of cleanly stopped starts](../drop-spent-sums.md). In [a model](../keep-spent-sums.md), a start that continues the last one's sum loses increments. A fold of cleanly stopped origins has not been tried: an old context's offset could not say whether the fold has its sum.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
