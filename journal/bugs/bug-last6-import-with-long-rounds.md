# Last6: With long rounds, an import in a large cluster never begins

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of Probe2.

**How it showed.** Seven sound members had two neighbours each, and rounds of three seconds. `depot import` was still waiting in silence after a minute.

**Cause.** A confirmation takes nine rounds there, and a call may wait for 20 seconds. Each retry begins the wait again.

**Fix.** The cure of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md) takes the place of the confirmation.

**Test.** This bug's scene.
