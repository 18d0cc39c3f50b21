# Member2b: A removed member's slow calls prolong a restart's wait

2027-01-09. Open. Found by the model that fixed [Member2](bug-member2-refused-calls-prolong-a-start.md), as a case that its fix leaves.

**How it showed.** In a test. A member restarted while its one neighbour was silent, and a removed member called it at 500 bytes a second. It waited for ten rounds or more, where D32 of release 2.0 promised five.

**Cause.** A call that lasts for over half a timeout counts as a sign of a slow line, even if it is then refused.

**Tried, and kept.** A removed member's bytes no longer count once its handshake has named it, and the start then stops waiting. The test's longest wait is now nine rounds.

**Why the rest stays.** Until that handshake ends, the caller may be the neighbour, with the clock that shows this disk to be an old image. So the bound of release 2.0 and the fix of Known19 cannot both hold.
The same goes for any restart on a line that needs over five rounds to bring a clock: until then an old image and a sound disk have had the same bytes, and B17 forbids the one to answer.

**To avoid it.** Stop a removed member once its status says that its disk may go.

**Test.** `TestARemovedMembersSlowCallsDoNotProlongARestartsWait` is expected to fail.
