# Wicket7: An edge loses a `$max` that it sends again, if a member had beaten the better ones

2027-01-10. Open. Found by an independent tester, a model. It is the remainder of [Kiosk12b](bug-kiosk12b-an-edge-thinned-for-orphans.md).

**How it showed.** Readings of 400 and 300 were in batches that a lost prefix had emptied, and a member's 700 had replaced them. Every member was restored, and the edge sent 200 and 100 again. The field read 100 (D63, D64).

**Cause.** The write of 100 thins 200. That is undone only if the view has an orphan of the same stream and key, and an emptied spare keeps no keys.

**Not tried.** Noting the keys when a spare is emptied. Kiosk12b says why not all thins are dropped.

**Test.** `TestAnExtremeIsNotThinnedForEmptiedOnesThatAMemberHadBeaten` is expected to fail.
