# Kiosk5: A tablet's one remake made every later save in doubt too

2027-01-10. Fixed. Found by an independent tester, a model. Release 2.0 has it too.

**How it showed.** Two saves were in doubt after a give-up. One `unblock({remake: true})` made both, and the second undid a delete (B10, D65).

**Cause.** The home ended the doubt of the whole stream. That suited an edge's `--remake`, which is for all its writes.

**Fix.** A tablet's remake is for one operation, and the receipt stays in doubt. An edge's, which has hashes, is still for all: see [Wicket5](bug-wicket5-a-remake-sent-the-backlog-for-each-write.md).

**Tests.** `TestATabletsRemakeLeavesItsNextSaveInDoubt`. `TestAnEdgesRemakeMakesEveryWriteInDoubt` shows that an edge's still makes them all.

**Cost.** None.
