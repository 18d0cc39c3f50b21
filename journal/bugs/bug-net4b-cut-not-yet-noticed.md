# Net4b: A cut that had not yet been noticed threw a transfer away

2027-01-09. Fixed. Found by a model, which played Net4's scene again on a loaded machine after that bug's fix.

**How it showed.** Behind NAT, 2 of 54 short cuts made a resync begin again, with "no progress while other peers answer".

**Cause.** `fillIncoming` gives up after a call that began and failed while others were answering. They counted as answering until a cut was noticed, which takes up to three rounds, and a dial fails in 1.9.
So if the transfer had not resumed since one cut, a call that failed early in the next was charged to the sender. `progress.Watch` has no part in it.

A transfer can take that long to resume. On real processes, two calls in a row each waited five rounds for a call back that NAT rules out. The second failed about 3 s into the next cut.

**Fix.** Before it gives up, the asker must receive a byte from some peer after the failure (`lineWorks` in `delta/line.go`). If none comes in two rounds, it calls again.

**Test.** `TestAResyncIsNotGivenUpAsItsOwnLineIsCutAgain` failed in all of 10 runs without the fix, and in none of 30 with it.
Real processes showed no restart in 54 cuts with the fix, but none in 324 without it either. So it is an inference that the two restarts had this cause.

**Cost.** Leaving a dead sender waits for the next byte from another peer, which a working link brings in every round.

**Not tried.** The waits for a call back remain. A sender is still given up if it cannot be reached for over six rounds in which others answer. A cut so short that it ends within two rounds of the failed call is [Net4c](bug-net4c-very-short-cut.md).
