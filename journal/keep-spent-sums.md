# Keep a deleted counter's sums, and stay in format 3

2027-01-09. Replaced by [dropping those of origins that have ended](drop-spent-sums.md).

**The problem.** A deleted document keeps its running sums and their offsets for good ([Guide1](bugs/bug-guide1-deleted-counters.md)), and a live one a sum for each start ([Audit6](bugs/bug-audit6-a-counter-keeps-a-sum-for-each-start.md)).

**The model.** `TestWhichWaysOfDroppingASpentSumAreExact` searches every history of one origin, two increments and one delete. Two members make the watermark. A third site is outside it, and stands for an expired member, a backup, a folder to be salvaged or an edge's view.
It is a model of the table alone, and runs none of the product's code.

| rule | result | shortest wrong history |
| --- | --- | --- |
| never drop | exact | |
| drop once the origin's own disk has retired it | 8 for 3 | Add 5, image the disk, add 3, and back up. Boot the image, delete, and drop. The backup returns |
| drop after a clean stop | exact | |
| the same, beside a member of 2.0 | 5 for 0 | That member has the sum alone, and resyncs after the drop |
| the start after a clean stop continues the sum | 3 for 8 | Add 5 while cut off. Boot the stopped disk's image, and add 3 |

Each rule that drops also has a join take a sum as spent if the other side's clock covers it and its table lacks it.

**After a crash no rule is exact.** Take "add 5, add 3" and "add 6, add 2". In each, only a backup has the second increment, the disk goes back to the first, and a delete replaces that. Once the pair is dropped, the members hold the same in both histories, and so does the backup: 8.
The right totals are 3 and 2. Until the backup returns, neither history differs from a plain crash after the first increment. Only keeping each increment apart would tell, which grows faster.

**No start may continue a sum,** whether it is a member's, an edge's or a tablet's. A copy of a cleanly stopped disk looks the same, and both must take writes with no link (B13).

**The ban of a lost write must stay** likewise. Nothing shows that a write is lost, and not in a backup, and without the ban it would come back (B10).

**After a clean stop a cure exists, and is not built.** It needs format 4, since a member of 2.0 would bring the count back. It also changes state deltas, repair, salvage, digests, the summaries in contexts, and what an edge takes for a lost edit.
[Folds](undo-folding.md) gave wrong totals in seven ways, and this one would save only space. A fold of the live sums of such origins may be exact too, and was not modelled. Both bugs stay open.
