# A4: Watches of documents stopped for good

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** Twenty watches of 200 documents reported nothing for as long as they were left, sent keep-alives, and took the whole core.

**Cause.** A watch had one second to wait for changes, read them and sync. If that ran out, it threw away what it had read, and began again. A disk with slow syncs did the same to a watch of one busy key.

**Fix.** The second bounds only the wait. A watch sends what it has read after a tenth of a second, or when the next key must wait. If a record has too many readers, it tries again and does not end.

**Tests.** `TestAWatchKeepsWhatItHasReadWhenTheNextKeyMustWait` and `TestAWatchReportsThoughEachReadTakesOverASecond`.

**Cost.** A busy watch sends more and smaller batches.
