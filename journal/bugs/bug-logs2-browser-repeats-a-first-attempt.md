# Logs2: A browser repeated a write that called itself a first attempt

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A save from the console was made, and its member lost its log and restarted. Chromium found its connection closed, and sent the request again by itself, with `Idempotency-First-Attempt: true`. It was made twice.

**Cause.** A page cannot see such a repeat, and nor can a client behind a proxy. Go's and Python's stacks make none, as those clients use them.

**Fix.** The JavaScript client and the console send the session that they held when they drew the key. If this incarnation gave that, no earlier one can have seen the key. `true` is ignored on a request that shows a proxy.

**Tests.** `TestASaveThatTheBrowserRepeatsIsNotMadeTwiceByAMemberThatHasForgottenIt`, in a real browser, and `TestOnlyAFirstAttemptIsTakenWhileKeysMayBeForgotten`.

**Cost.** While a member is in doubt, a page that has read nothing since that restarted has one write refused. The Go and Python clients must wait if they are behind a proxy.

**Limits.** A proxy that repeats requests must show itself by one of the usual headers. And a session does not tell of records that are lost later in its own incarnation, which takes a flush and damage to two tables between a request and its repeat.
