# Shunt3: After a start, a retry waited for a silent parent

2027-01-09. Fixed. Found by an independent tester, a model. The fix of [Vow1](bug-vow1-greeting-ends-with-one-parent.md) had caused it.

**How it showed.** An edge restarted while one of two parents was frozen. Keyed writes waited for 15 or 45 seconds.

**Cause.** Any parent's answer made a retry wait for the pull, and it also waited for the whole question to the others.

**Fix.** Past five seconds, it waits only for its own parent, and only if that has answered.

**Test.** `TestARetryWaitsBrieflyForAFrozenParentAfterAStart`.

**Cost.** Another parent's answer that takes longer comes too late for the first retries.
