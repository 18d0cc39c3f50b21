# Logs4: A page was told that a write was refused, though it had been made

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A save was made, and its connection closed with no answer. Chromium [sent it again by itself](bug-logs2-browser-repeats-a-first-attempt.md), and that got 503. The console showed a plain refusal, and saving again made a second version. The JavaScript client threw an error that means "not made".

**Cause.** Both took a refusal to speak for the only attempt.

**Fix.** In a browser, `session_lost` and a 503 leave the outcome unknown, since the member makes them without looking for the key. `disk_full` was [wrongly excepted](bug-logs7-full-disk-refuses-a-repeat.md).

**Tests.** `TestASaveIsInDoubtThoughTheBrowsersRepeatOfItIsRefused`, and `retries` in the clients' suite. That demanded `overloaded` of a browser too, which cannot know it.

**Cost.** A page gets `OutcomeUnknown` for some writes that were never made.

A token that ends, or a member that is removed, between a request and its repeat is [Clients7](bug-clients7-repeat-after-a-token-ends.md).
