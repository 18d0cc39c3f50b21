# Last2: An import at an edge doubles a count just after its parent is cut off

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of Probe2.

**How it showed.** With rounds of two seconds, an edge's parent and one neighbour were cut off in silence. An import at the edge exited with 0, and a count of 10 became 20 (D54). At the default round it took a chain of four members.

**Cause.** An edge allows its parent a fixed five seconds to notice a cut. The parent should tell it the time that it is sure of.

**Fix.** The cure of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md) takes the place of the confirmation.

**Test.** This bug's scene.
