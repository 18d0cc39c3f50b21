# Siding6: A salvage of a lost salvage doubled values

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A cut-off member salvaged a folder, and then its own was set aside. Once both had been salvaged in turn, every value showed twice.

**Cause.** Doubles were swept only if two runs' receipts named the same lost edit. The last run's named the copies, and not their originals.

**Fix.** A receipt names no edits, and every run that writes is followed by a sweep. That also covers one run over two folders that each hold a copy.

**Test.** `TestAFolderThatHoldsALostSalvageDoublesNothing`, and this bug's scene.

**Cost.** After such a run, each member may read its store once in the background. Doubles show until the first has.
