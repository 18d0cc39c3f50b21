# Clients26: A retry that waited in a paused member's socket counted twice

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. An increment's answer was lost, an era of idempotency records ended, and the member was stopped for ten minutes with the retry in its socket. The counter then read 2, for 80 keys of 80.

**Cause.** An era's age was the time since it began, which includes a pause. Housekeeping ended the next era as the member resumed, before the retries were looked up.

**Fix.** Each round of housekeeping adds its own length to the age, and at most a round and ten seconds.
A pause cannot be told from a round's sleep, so no round counts as more than a quarter of an era, however long the `--gossip-interval`.

**Test.** `TestAPauseCutsNoIdempotencyRecordsLifeShort`, `TestNoRoundIsSoLongThatAPauseInItEndsAnEra`.

**Cost.** Records are kept, and `retries_in_doubt` lasts, longer by the time for which a member is paused or its housekeeping is held up.
