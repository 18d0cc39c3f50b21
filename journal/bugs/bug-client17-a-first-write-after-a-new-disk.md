# Client17: A new Node client could not write for minutes after a refill

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** Its first write ended as `OutcomeUnknown` while the member said `retries_in_doubt`.

**Cause.** It marked a first attempt with its session, and had none yet.

**Fix.** With Node's own `fetch`, which repeats nothing, it says `true` then, as Go and Python do. In a browser, or with a `fetch` of the caller's, a new client must still read something first.

**Test.** `retries` in `TestEveryClientPassesTheSuite`.

**Cost.** None.

**Fixed later.** [Client17b](bug-client17b-first-write-with-own-fetch.md).
