# Gantry3: Forced salvages of two folders across a cut bring a deleted value back

2027-01-09. Open. Found by an independent tester, a model.

**How it showed.** Two folders had a lost write, and the later one had deleted it. Each was salvaged with `--force` on its own side of a cut. Both exited with 0, and after the cut the value was back everywhere (D36, B10).

**Cause.** The later folder's salvage bans the lost dots that it had removed, but not the labels of the other side's copies.

**The likely cure,** which has not been tried. It could ban those labels too. No clock covers a label, so each such ban would stay for good, and it must spare the copies that are live.

**To avoid it.** Salvage all the folders of one accident together. Salvaging the later folder again, after the cut, removes the value.

**Test.** `TestSalvagesOfAnEarlierAndALaterFolderAcrossACutUndoNoDelete` is expected to fail.
