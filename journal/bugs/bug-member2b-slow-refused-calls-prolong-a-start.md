# Member2b: A removed member's slow calls prolong a restart's wait

2027-01-09. Open. Found by the model that fixed [Member2](bug-member2-refused-calls-prolong-a-start.md), as a case that its fix leaves.

**How it showed.** In a test. A member restarted while its one neighbour was silent, and a removed member called it at 500 bytes a second. It waited for ten rounds or more, where D32 of release 2.0 promised five.

**Cause.** A call that lasts for over half a timeout counts as a sign of a slow line, even if it is then refused.

**To avoid it.** Stop a removed member once its status says that its disk may go.

**Test.** `TestARemovedMembersSlowCallsDoNotProlongARestartsWait` is expected to fail.
