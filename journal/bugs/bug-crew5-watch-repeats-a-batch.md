# Crew5: Beside a long poll, a watch never got to the end of a batch

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [User6](bug-user6-long-poll-starves-watches.md).

**How it showed.** A page had five watches and a long poll, at 512 kbit/s. After a batch of 300 records, a watch got the first 113 again and again, and nothing later.

**Cause.** The watch made room between any two events. But all of a batch's events except the last resume from before it, so each connection began the batch again.

**Fix.** It does not hang up after a change whose ID would resume from where this connection did. The first attempt compared the IDs as text, and failed: an ID also has a session, which does move.

**Test.** `TestAWatchFinishesItsEventBeforeItMakesRoom`.

**Cost.** If every watch is in the middle of a batch, a call waits for the first to end.
