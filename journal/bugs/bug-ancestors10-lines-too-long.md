# Ancestors10: Longer lines had good batches refused while any member was away

2027-01-06. Fixed. Found by an independent tester of the narrowing of [Ancestors5](bug-ancestors5-context-refused.md), on real processes. No release had it.

**How it showed.** One member was down, so nothing was stable. A client that had patched 1,000 documents of 50 fields 32 times went on at a depot that was one edit behind, and its batch of under 2 MB got 413.
So did the 299th batch of a client that read 1,000 documents of four fields at one depot, and changed one field of each. Its contexts had 8.3 kB each and grew to 13.7 kB, where they used to stop at 3.7 kB. The log grew four times as fast.

**The cause.** That change gave a patch's answer 128 ancestors in place of 16, and a record's versions 512 in place of 128. A patch cuts every ancestor of a version that has not come, each with all its paths, and those count towards the batch.
It also let a broad line, of many conflicts, be as long as a narrow one. That had the same effect on the context of a read, as its developer found while fixing this.

**The fix.** All three are undone, so a line has the same room in both formats. A context still carries offsets, and the parents of a patch that was made ahead.
To keep the long lines and cut only their nearest ancestors was rejected: a third depot may still hold one of the others, and would show it (C14).

**The tests.** `TestAPatchAtADepotThatIsJustBehindFitsAFullBatch` and `TestAContextStaysSmallWhileNothingIsStable`.

**The cost.** Three cases of Ancestors5 are back: a carried context gets 428 at a depot that lacks a few conflicts, the overwrites of many fields, or over 16 patches with no read between them.
`TestADepotThatIsCutOffTakesAContextWithABroadPast` is expected to fail for each.
