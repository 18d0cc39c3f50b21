# Clients5: The console and JavaScript could still repeat a write after a sleep

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** An answer was lost, and the tablet slept for twenty minutes while the retry was connecting. The retry then went out, to a member that had forgotten the first. These are twins of [A9](bug-a9-retry-after-a-pause.md).

**Cause.** The console looked at its clocks only before an attempt. The JavaScript client ended an attempt only at `timeoutMs`, which may be set to any length.

**Fix.** The console reads its clocks during an attempt too. JavaScript gives two minutes at most to an attempt that repeats a write in doubt.

**Tests.** `TestASaveInDoubtIsNotSentOnAConnectionThatWasMadeTooLate` and `TestJavaScriptEndsARetryThatSleptWhateverItsTimeout`. Both move the wall clock.

**Cost.** On a line that needs over two minutes for one request, JavaScript's retry of it ends with `outcome_unknown`.
