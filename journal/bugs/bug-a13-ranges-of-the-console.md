# A13: Requests for ranges took a member past its memory

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** Strangers asked for 3,900 ranges of one of the console's files on each connection, and did not read. An empty member reached 367 MiB, where the guide allows 256.

**Cause.** The console honoured `Range`, and each unread answer held over 250 kB.

**Fix.** It ignores that header. The same flood now takes 152 MiB.

**Test.** `TestAFileIsNeverSentInRanges`.

**Cost.** The console's files can no longer be fetched in parts.
