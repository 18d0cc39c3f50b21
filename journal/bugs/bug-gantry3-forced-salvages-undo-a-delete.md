# Gantry3: Forced salvages of two folders across a cut bring a deleted value back

2027-01-10. Fixed. Found by an independent tester, a model.

**How it showed.** Two folders had a lost write, and the later one had deleted it. Each was salvaged with `--force` on its own side of a cut. Both exited with 0, and after the cut the value was back everywhere (D36, B10).

**Cause.** The later folder's salvage banned the lost dots that it had removed, but not the labels of the other side's copies.

**Fix.** A salvage also bans those labels: whole for a version that its folders have dropped, and at each path for one that they have cut. It spares the labels of live copies, since the edit that wrote a copy removed its original too.

**Not chosen.** The pass that drops doubles could cut the survivor down to what both copies have. But a client may replace the rest of the smaller copy before the cut ends, and then nothing is left to compare.

**Tests.** `TestSalvagesOfAnEarlierAndALaterFolderAcrossACutUndoNoDelete`, and `TestSalvagesOnBothSidesOfACutGiveWhatDeliveryWouldHave`, which plays random histories. 33 of 200 went wrong before the fix, and none after.

**Cost.** A key from which a folder had removed a lost write keeps those bans for good, in its record and its contexts. That is one range for each origin in most cases, and at most 32 KiB for each salvage.

**What is left** is [Gantry3b](bug-gantry3b-a-removal-that-no-folder-can-name.md).
