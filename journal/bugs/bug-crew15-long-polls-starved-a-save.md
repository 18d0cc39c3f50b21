# Crew15: Four watches and two long polls starved a save

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the clients.

**How it showed.** The save ended as `OutcomeUnknown` after 30 seconds.

**Cause.** A long poll holds one of a browser's six connections, and was not counted, so no watch made room.

**Fix.** Any call that asks to be held is counted.

**Test.** `TestAWatchFinishesItsEventBeforeItMakesRoom`.

**Cost.** Four watches now reconnect beside a quiet poll, as five did. Six long polls still take every connection, which the client's guide says.
