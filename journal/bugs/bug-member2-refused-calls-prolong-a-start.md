# Member2: A removed member's calls tripled a restart's wait

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes in the area of networks and membership.

**How it showed.** With its one neighbour paused, and a removed member still calling, a restarted member answered after 17 s instead of 5.

**Cause.** The fix of Known19 took any byte from anybody as a sign that the neighbour's answer was queued on a slow line.

**Fix.** The bytes of a connection that was closed within half a timeout do not count (`Traffic.Lasting`). That covers other refusals, knocks and port probes too. D32 states the bounds of the wait.

**Test.** `TestARemovedMembersCallsDoNotProlongARestartsWait`.

**Cost.** A brief call that is under way just as the five rounds end adds two rounds. A removed member whose own calls take over two and a half rounds still causes the 17 s.

**Rejected.** Counting a connection only once it is old. A slow hello that has just begun would be missed, and an old image would answer.

**What is left.** [Member2b](bug-member2b-slow-refused-calls-prolong-a-start.md) is open.
