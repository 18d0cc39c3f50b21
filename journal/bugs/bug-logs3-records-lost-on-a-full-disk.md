# Logs3: A full disk lost the idempotency records of a log that was set aside

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member with a damaged log started on a nearly full disk, and lost power before there was room. A retry then wrote again.

**Cause.** Only the start that set the log aside read its records, and noted any doubt. A start does not wait for its flush on a full disk, so both could be lost.

**Fix.** Such a start applies nothing until it has flushed. So `standing.json` notes where the new log begins, and each start that finds nothing applied since then reads the records again. Release 1.0 ignores that field.

**Test.** `TestARetryGetsItsFirstAnswerThoughTheDiskWasFullWhenItsLogWasSetAside`.

**Cost.** A start may read that log once more.
