# Member2b: A removed member's slow calls prolong a restart's wait

2027-01-09. Fixed. Found by the model that fixed [Member2](bug-member2-refused-calls-prolong-a-start.md), as a case that its fix leaves.

**How it showed.** In a test. A member restarted while its one neighbour was silent, and a removed member called it at 500 bytes a second. It waited for ten rounds or more, where D32 of release 2.0 promised five.

**Cause.** A call that lasts for over half a timeout counts as a sign of a slow line, even if it is then refused.

**Tried first.** A removed member's bytes stopped counting once its certificate had named it. That left nine rounds.

**Fix.** A caller offers its ID as a second protocol in its TLS hello, within the first 512 bytes. A removed member's bytes stop counting there. The name is not proved, so it is used for nothing else. No peer chooses that protocol.

**Cost.** About 25 bytes in each hello, and the caller's number can be read on the line. A caller on release 2.0 gives no name, so it is still known only by its certificate.
A start on a line that needs over five rounds to bring a clock still waits for it (D32): until then an old image and a sound disk have had the same bytes, and B17 forbids the one to answer.

**Test.** `TestARemovedMembersSlowCallsDoNotProlongARestartsWait`.
