# View6: The archive named a remover of a part that was never removed

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries and feeds.

**How it showed.** A clerk had cleared the parts with a read from before the part was fitted.

**Cause.** `who` applied patches in turn, though a null takes only what its context had seen.

**Fix.** A removal is checked against the merged wagon that next came. Where that cannot settle it, as with two removals or a new fitting between, `who` says "may have removed".

**Test.** The script `changes.txtar`.

**Cost.** A copy of the wagon for each page in which it has a removal.
