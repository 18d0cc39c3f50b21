# Disk3: A damaged edge.json stopped the edge and its export

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** Neither command would touch the folder, though its store and log were whole.

**Cause.** Both demanded that one file.

**Fix.** The state has the owner too, and a start writes the file again if that agrees. The export needs no owner.

**Test.** `TestNoDamageToOneFileOfAnEdgeCostsAWriteThoughItsRecoveryIsCutAtEveryStep`, `TestAnEdgeRefusesAnothersFolderThoughItsOwnerFileIsGone`.

**Cost.** None.
