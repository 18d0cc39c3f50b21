# Last6: With long rounds, an import in a large cluster never begins

2027-01-09. Open. Found by an independent tester, a model, that was trying to break the fix of Probe2.

**How it showed.** Seven sound members had two neighbours each, and rounds of three seconds. `depot import` was still waiting in silence after a minute.

**Cause.** A confirmation takes nine rounds there, and a call may wait for 20 seconds. Each retry begins the wait again. The fix is kept, since the old bug doubled counts.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
