# Clients8: After a sleep JavaScript could repeat a write that had been made unseen

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** With a `timeoutMs` of over five minutes. A write was made, a proxy's repeat of it got 503, and the tablet slept for twenty minutes while the client's own retry was connecting. That then went to a member which had forgotten the key.
A browser could do the same with the first attempt, by sending it again as the tablet woke.

**Cause.** [Clients5's limit](bug-clients5-sleep-while-connecting.md) on an attempt applied only after a lost answer, and not to [a refusal that may hide a write](bug-clients7-repeat-after-a-token-ends.md).

**Fix.** It applies after those too. In a browser the first attempt has a limit as well.

**Test.** `TestJavaScriptEndsARetryThatSleptWhateverItsTimeout` has both scenes.

**Cost.** In a browser, a write that needs over seven minutes ends with `outcome_unknown`.
