# Pledge4: An edge's writes wait a minute too long if its home hangs just after an outage

2027-01-10. Open. Found by an independent tester, a model.

**How it showed.** An edge's lines were down for three seconds. As soon as a write had got through, its home was paused. The next write took 157 s to be entered by the other parent, against about 90 s with no outage before (G21, G22). It ends by itself, and nothing is lost or wrong.

**Cause.** It has not been traced. In the simulation the wait is 157 s if the home hangs before the pull has begun again, and at most 97 s otherwise.
The tester's guess is that a push goes to the hung home just before the edge moves. `pusher.noteLink` spares a push that young, and the stand-in's minute begins only once it has timed out.

**Fix.** None has been tried. It was found in the last hour before the release.

**Test.** `TestAWriteLeavesInTwoMinutesThoughItsHomeHangsJustAfterAnOutage` is expected to fail.
