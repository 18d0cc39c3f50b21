# Transfers20: A peer that became slow during a call was not asked to call back

2027-01-06. Fixed. Found by the random schedules. The fix of [Transfers18](bug-transfers18-stalled-peer-held-repair.md) had missed it, and it was never released.

**How it showed.** `TestSchedulesOfUnevenMembers` at seed 30, which is in the default suite, missed the bound of 20 rounds in about one play of 30. Nothing was lost.

**Cause.** An asker wanted a state delta from a peer behind NAT. A cut held up the call back until the asker had given it up, and its stalled handshake made the peer count as slow.
So the direct call that followed, which NAT drops, was borne for 30 rounds. The twin: a call asked only at its start whether the peer was slow, so the other way was not begun beside it if that changed.

**Fix.** While the second way to a slow peer lasts, the first is tried again. Whether the peer is slow is asked for as long as the call lasts.

**Test.** `TestAPeerThatBecomesSlowDuringACallIsAskedToCallBack`. The seed passed 121 plays of 121.

**Cost.** Some more calls to a slow peer, one at a time each way.
