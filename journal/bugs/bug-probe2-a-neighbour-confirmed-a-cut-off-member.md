# Probe2: A cut-off member was confirmed by its one neighbour

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** Two of five members were cut off in silence. An import at one of them exited with 0, and doubled a count (Lead5b again).

**Cause.** A neighbour's message counted for all the members beyond it, though it had yet to notice their silence.

**Fix.** Unless a majority have spoken for themselves, the confirmation waits until such a silence would have been noticed and reported.

**Test.** This bug's scene.

**Cost.** An import in a large cluster waits about nine rounds. With rounds of over two seconds that is longer than a call may wait, so it needs `--allow-behind`.

**Replaced** by the cure of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md).
