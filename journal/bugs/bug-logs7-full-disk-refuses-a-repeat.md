# Logs7: A page took disk_full for proof that its write was not made

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** As [Logs4](bug-logs4-refusal-of-a-repeat.md) did, when the browser's repeat was answered `disk_full`. Saving again made a second version.

**Cause.** That refusal was thought to follow the look for the key. But on a full disk it is also the answer to any write that runs out of time before that.

**Fix.** In a browser every 503 leaves the outcome unknown.

**Tests.** `TestASaveIsInDoubtThoughTheBrowsersRepeatOfItIsRefused`, and `retries` in the clients' suite.

**Cost.** On a full disk the console locks its form after a save, and a page gets `OutcomeUnknown`.
