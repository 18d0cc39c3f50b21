# Shunt2: A restart with a pending write dropped an edge's spares

2027-01-09. Fixed. Found by an independent tester, a model. The fix of [Halt3](bug-halt3-an-edges-own-writes-keep-it-full.md) had caused it.

**How it showed.** An edge with room to spare was restarted with one write pending. Every member was restored, and its earlier delete was undone (D64).

**Cause.** A start took the whole outbox for pending, spares too, and kept back room for it by dropping them.

**Fix.** A start weighs the pending writes.

**Test.** `TestARestartWithAPendingWriteKeepsAnEdgesSpares`.

**Cost.** A start reads those once more.
