# View3: Declaring an equal index wrote nothing

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries, feeds and watches.

**How it showed.** An application declared its indexes at each start, and got 200. An earlier delete at a cut-off member then removed them.

**Cause.** With no edit, there was nothing that the delete could have failed to see.

**Fix.** The declaration is always written, and replaces the versions that are there. An equal index is not built again.

**Test.** `TestDeclaringAnIndexAgainSurvivesAConcurrentDelete`.

**Cost.** One small edit for each declaration. A member with a full disk now refuses it, as it does any write.

The recorder declared its indexes before each try at a survey that followed a give-up, so the clocks never stood still, and `--faults all` failed on seed 131130550. It now declares only those that are missing, which makes the edits that it made before.
