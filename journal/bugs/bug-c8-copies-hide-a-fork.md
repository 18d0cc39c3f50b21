# C8: Copies hide a fork, and each side drops the other's write

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

A machine's first life recovered an edit as a copy. The machine was then resumed from an earlier snapshot, and gave that dot to a new write. No digest disagreed, since the others had the first branch only as a copy, and each replica dropped whichever came second.

In format 2 a copy has its original's hash, so its trail is the original's. A link's ends say how far their copies go, and the holder of originals asks about those dots, and renames its branch if they differ.
A replica refuses a batch that it would take for a duplicate of another edit. Copies keep their names in a rename, so a stretch that spans a fork needs no cutting.

`TestWritesSurviveThoughCopiesCarryTheirDots` and `TestACopyAndAnotherLifesEditUnderOneDotAreBothKept` show it. It costs a byte at each link's start, and needs format 2: edits that were made in format 1 are not covered.
